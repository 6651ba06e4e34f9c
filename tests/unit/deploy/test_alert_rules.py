"""promtool checks the rules, and that each fault fires exactly its alerts."""

import subprocess
import sys
from pathlib import Path

import pytest
import yaml

from tests.support.deploy_files import RULES_PATH, list_dashboard_queries, load_alert_rules

PROMTOOL = Path(sys.executable).with_name("promtool")
DAY = 86_400
REPLICA_UP, BANK_UP, SCORER_UP = (
    f'up{{job="ringvet-{role}"}}' for role in ("replica", "bank", "scorer")
)
FLAGS = "ringvet_last_flag_index"

# A value is a constant, or promtool's notation with one sample every 5 minutes from time 0.
HEALTHY_SERIES = {
    REPLICA_UP: 1,
    BANK_UP: 1,
    SCORER_UP: 1,
    "ringvet_is_leader": 1,
    "ringvet_is_ready": 1,
    "ringvet_is_paused": 0,
    "ringvet_lost_deltas": 2,
    "ringvet_lost_experts": 0,
    "ringvet_archive_problems": 0,
    "ringvet_archive_is_deleting": 1,
    "ringvet_active_banks": 40,
    "ringvet_connected_banks": 39,
    'ringvet_attempts_total{kind="train", outcome="accepted"}': "0+10x400",
    'ringvet_attempts_total{kind="train", outcome="timeout"}': "0+1x400",
    FLAGS: 1,
    "ringvet_retraining_turns": 0,
    "ringvet_failed_audits": 1,
    "ringvet_refused_bank_processes_total": 1,
    'ringvet_certificate_expiry_timestamp_seconds{role="bank"}': 40 * DAY,
    "ringvet_bank_connected_replicas": 2,
    "ringvet_bank_ring_contact_timestamp_seconds": "0+300x400",
    "ringvet_bank_held_imports": 0,
    "ringvet_bank_newest_row_timestamp_seconds": -2 * DAY,
    "ringvet_bank_import_timestamp_seconds": 0,
    "ringvet_bank_local_model_timestamp_seconds": -DAY,
    "ringvet_bank_release_timestamp_seconds": -DAY,
    'ringvet_bank_turns_total{outcome="accepted"}': "0x3 1x400",
    'ringvet_bank_turns_total{outcome="timeout"}': "0x3 1x400",
    'ringvet_bank_turns_total{outcome="interrupted"}': "0+1x400",
    "ringvet_bank_privacy_unspent_share": 0.1,
    "ringvet_bank_certificate_expiry_timestamp_seconds": 40 * DAY,
    "ringvet_model_ready": 1,
    "ringvet_model_has_backbone": 1,
    "ringvet_knowledge_age_seconds": 1.5,
    "ringvet_follower_problem": 0,
    'ringvet_score_requests_total{status="200"}': "0+1000x400",
    'ringvet_score_requests_total{status="503"}': "0+1x400",
    'ringvet_score_duration_seconds_bucket{le="0.1"}': "0+999x400",
    'ringvet_score_duration_seconds_bucket{le="0.5"}': "0+1000x400",
    'ringvet_score_duration_seconds_bucket{le="+Inf"}': "0+1000x400",
    "ringvet_input_errors": 0,
    "ringvet_flooding_parts": 0,
}

# The changed series, and the alerts that fire after 2 hours.
CASES = [
    ({}, ""),
    ({REPLICA_UP: "1x23 0", "ringvet_is_ready": "1x22 0 0", BANK_UP: "1x23 0"}, ""),
    ({REPLICA_UP: 0, "ringvet_is_leader": "_"}, "ReplicaDown NoLeader"),
    ({"ringvet_is_leader": 0}, "NoLeader"),
    ({"ringvet_is_ready": 0}, "ReplicaNotReady"),
    ({"ringvet_is_paused": 1}, "Paused"),
    ({"ringvet_lost_deltas": "2x20 3x5"}, "DeltaLost"),
    ({"ringvet_lost_experts": 1}, "ExpertLost"),
    ({"ringvet_archive_problems": 1}, "ArchiveProblem"),
    ({"ringvet_archive_is_deleting": 0}, "ArchiveProblem"),
    ({"ringvet_connected_banks": 35}, "BanksDisconnected"),
    ({'ringvet_attempts_total{kind="train", outcome="accepted"}': "_"}, "TurnsRefused"),
    ({FLAGS: "1x20 2x5"}, "CheckpointFlagged"),
    ({FLAGS: "0x20 1x5"}, "CheckpointFlagged"),
    ({FLAGS: "_x20 1x5"}, ""),  # A new Prometheus server.
    ({"ringvet_retraining_turns": 7}, "Retraining"),
    ({"ringvet_failed_audits": 3}, "AuditsFailing"),
    ({"ringvet_refused_bank_processes_total": "0x20 1x5"}, "DuplicateBankProcess"),
    ({'ringvet_certificate_expiry_timestamp_seconds{role="bank"}': DAY}, "CertificateExpiring"),
    ({BANK_UP: 0}, "BankDown"),
    ({"ringvet_bank_connected_replicas": 0}, "BankDisconnected"),
    ({"ringvet_bank_ring_contact_timestamp_seconds": 0}, "BankDisconnected"),
    ({"ringvet_bank_held_imports": 1}, "BankImportHeld"),
    ({"ringvet_bank_newest_row_timestamp_seconds": -4 * DAY}, "BankDataStale"),
    ({"ringvet_bank_local_model_timestamp_seconds": -7 * DAY}, "BankLocalModelStale"),
    ({"ringvet_bank_release_timestamp_seconds": -7 * DAY}, "BankReleaseStale"),
    ({'ringvet_bank_turns_total{outcome="timeout"}': "0x3 3x400"}, "BankTurnsRefused"),
    ({"ringvet_bank_privacy_unspent_share": 0}, ""),
    ({"ringvet_bank_certificate_expiry_timestamp_seconds": DAY}, "BankCertificateExpiring"),
    ({SCORER_UP: 0}, "ScorerDown"),
    ({"ringvet_model_ready": 0}, "ScorerHasNoModel"),
    ({"ringvet_model_has_backbone": 0}, "ScorerHasNoBackbone"),
    ({"ringvet_knowledge_age_seconds": 61}, "ScorerNotFollowing"),
    ({"ringvet_follower_problem": 1}, "ScorerNotFollowing"),
    ({'ringvet_score_requests_total{status="503"}': "0+20x400"}, "ScorerRequestsFailing"),
    ({'ringvet_score_duration_seconds_bucket{le="0.1"}': "0+900x400"}, "ScorerSlow"),
    ({"ringvet_input_errors": 1}, "ScorerInputMismatch"),
    ({"ringvet_flooding_parts": 1}, "ScorerAlertFlood"),
]
DAY_CASES = [({}, ""), ({"ringvet_bank_privacy_unspent_share": 0}, "BankBudgetSpent")]
"""The same after 25 hours."""

pytestmark = pytest.mark.skipif(not PROMTOOL.exists(), reason="promtool is not installed")


def run_promtool(*arguments):
    result = subprocess.run([PROMTOOL, *arguments], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def create_test_group(changed_series, expected_alerts, evaluation_time):
    expected_samples = [
        {"labels": f'{{alertname="Ringvet{name}"}}', "value": 1} for name in expected_alerts.split()
    ]
    return {
        "name": str(changed_series),
        "interval": "5m",
        "input_series": [
            {"series": name, "values": value if isinstance(value, str) else f"{value}+0x400"}
            for name, value in (HEALTHY_SERIES | changed_series).items()
        ],
        "promql_expr_test": [
            {
                "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
                "eval_time": evaluation_time,
                "exp_samples": expected_samples,
            }
        ],
    }


def test_configuration_and_rules_are_valid():
    run_promtool("check", "config", RULES_PATH.with_name("prometheus.yml"))
    run_promtool("check", "rules", RULES_PATH)


def test_dashboard_queries_are_valid(tmp_path):
    queries = enumerate(list_dashboard_queries())
    rules = [{"record": f"query_{index}", "expr": query} for index, query in queries]
    (path := tmp_path / "rules.yml").write_text(
        yaml.safe_dump({"groups": [{"name": "dashboard", "rules": rules}]})
    )
    run_promtool("check", "rules", path)


def test_each_fault_fires_exactly_its_alerts(tmp_path):
    groups = [create_test_group(*case, "2h") for case in CASES]
    groups += [create_test_group(*case, "25h") for case in DAY_CASES]
    document = {"rule_files": [str(RULES_PATH)], "evaluation_interval": "5m", "tests": groups}
    (path := tmp_path / "test.yml").write_text(yaml.safe_dump(document))
    run_promtool("test", "rules", path)

    tested_names = {f"Ringvet{name}" for _, names in CASES + DAY_CASES for name in names.split()}
    assert tested_names == {rule["alert"] for rule in load_alert_rules()}
