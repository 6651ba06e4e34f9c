"""The metrics, the probes and the model card of a running ring, against the files of deploy/."""

import re
import subprocess
import sys
from contextlib import suppress

import httpx
import polars as pl
import pytest

from ringvet.consortium.config import ArchiveLocation, ArchiveSettings
from ringvet.consortium.connection import call_ring
from ringvet.model.export import load_manifest, load_model
from ringvet.protocol.records import CheckpointAccepted
from ringvet.serving.following.plan import ServingPlan
from ringvet.serving.following.switch import LoadedModel, Selection
from ringvet.serving.model_card import CARD_FILE_NAME
from ringvet.serving.scorer import Scorer
from ringvet.serving.server.monitor import WindowMonitor
from ringvet.simulation.cluster import find_free_address
from ringvet.vetting.quality import summarize_quality
from tests.support.commands import wait_until
from tests.support.deploy_files import get_pod_spec, list_dashboard_queries, load_alert_rules
from tests.support.live_cluster import (
    create_cluster,
    get_state,
    list_records,
    read_metrics,
    run_as_bank,
    wait_for,
)
from tests.support.serving import run_server

BANK, REPLICA = "bank-000", "replica-0"

pytestmark = pytest.mark.xdist_group("exported-metrics")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("metrics")
    (directory / "archive").mkdir()
    with create_cluster(
        directory,
        bank_count=3,
        lap_count=2,
        replica_count=1,
        metrics_addresses={name: find_free_address() for name in (BANK, REPLICA)},
        archive=ArchiveSettings(targets=[ArchiveLocation(directory=directory / "archive")]),
    ) as cluster:
        wait_for(cluster, "complete")
        wait_for(cluster, "experts")
        run_as_bank(cluster, BANK, "export", "--output", directory / "model")
        yield cluster


def read_samples(cluster, name):
    """A bank's endpoint may open after the others have completed the run."""
    with suppress(httpx.TransportError, ValueError):
        return read_metrics(cluster.spec.metrics_addresses[name])
    return {}


def test_every_metric_of_the_rules_and_the_dashboard_is_exported(cluster):
    queries = [*list_dashboard_queries(), *(rule["expr"] for rule in load_alert_rules())]
    missing_names = set(re.findall(r"\b(?:ringvet|process)_\w+", " ".join(queries)))
    assert len(missing_names) > 40

    directory, config_path = cluster.directory, cluster.kits.banks[BANK].with_name("bank.toml")
    rows = pl.read_csv(directory / "test.csv").head(100).to_dicts()
    with run_server(directory, "serve", "model", "--workers", 1, "-c", config_path) as server:
        wait_until(lambda: server.post_rows(rows).status_code == 200)
        missing_names -= {name for name, *_ in server.read_metrics()}
    # The server's own monitor has idle priority, and so no deadline on a busy machine.
    model = LoadedModel(None, Scorer(load_model(directory / "model")), None, True)
    gauges = WindowMonitor(0.01).evaluate_rows(Selection(ServingPlan(), model, 0), rows)
    missing_names -= {family.name for family in gauges.collect()}

    def remove_exported_names():
        for member in (BANK, REPLICA):
            missing_names.difference_update(name for name, *_ in read_samples(cluster, member))
        return not missing_names

    with suppress(AssertionError):
        wait_until(remove_exported_names)
    assert not missing_names


def test_metrics_of_a_bank_agree_with_the_ledger(cluster):
    release_id = (state := get_state(cluster)).release.id
    (entry,) = call_ring(cluster.operator_config, lambda client: client.read_entries(release_id, 1))
    expected = {
        ("ringvet_bank_release_timestamp_seconds",): entry.unix_seconds,
        ("ringvet_bank_connected_replicas",): 1,
        ("ringvet_bank_held_imports",): 0,
        # A noisy count of the fraud rows decides whether the bank trains an expert.
        ("ringvet_bank_privacy_unspent_share",): int(state.experts[BANK].status == "empty"),
        ("ringvet_bank_privacy_epsilon",): 8,
    }
    wait_until(lambda: expected.items() <= read_samples(cluster, BANK).items())

    records = list_records(cluster)
    openings = [
        records[item.attempt_id] for item in records if isinstance(item, CheckpointAccepted)
    ]
    accepted_count = sum(item.bank == BANK for item in openings)
    samples = read_samples(cluster, BANK)
    counts = {
        key[1]: value for key, value in samples.items() if key[0] == "ringvet_bank_turns_total"
    }
    assert sum(counts.values()) >= 1
    assert counts["accepted"] <= accepted_count  # A bank that reconnects can miss a decision.


def test_model_card_agrees_with_the_ledger(cluster):
    state, manifest = get_state(cluster), load_manifest(cluster.directory / "model")
    card = (cluster.directory / "model" / CARD_FILE_NAME).read_text()
    accepted = [item for item in list_records(cluster) if isinstance(item, CheckpointAccepted)]
    (verdicts,) = (item.verdicts for item in accepted if item.attempt_id == state.release.id)
    quality = summarize_quality(item.assessment for item in verdicts)

    assert manifest.identity.model_id in card
    assert f"release {state.release.id}," in card
    assert (f"fraud: {quality.pr_auc:.3f}" if quality else "measured no quality") in card
    assert re.search(r"rows from \d{4}-\d\d-\d\d to \d{4}-\d\d-\d\d", card)
    assert all(f"\n- `{bank}`: turns" in card for bank in state.release_turns[state.release.id])


def test_readiness_probe_passes_only_for_a_ready_replica(cluster):
    def run_probe(member):
        port = cluster.spec.metrics_addresses[member].rpartition(":")[2]
        return subprocess.run([sys.executable, option, code.replace("9420", port)]).returncode

    (container,) = get_pod_spec("ringvet-replica")["containers"]
    _, option, code = container["readinessProbe"]["exec"]["command"]
    wait_until(lambda: run_probe(REPLICA) == 0)
    assert run_probe(BANK) == 1  # It answers 200 without ringvet_is_ready.
