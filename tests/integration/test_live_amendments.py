"""Amendments on real processes: a running ring, and a simulation that 0.4.0 stored."""

import json
import shutil
import tarfile
from pathlib import Path

import numpy as np
import polars as pl
import pytest
from sklearn.metrics import roc_auc_score

from ringvet.bank.experts.privacy_budget import BudgetStore
from ringvet.bank.experts.spent_rows import RowMatcher
from ringvet.bank.rows.bank_rows import load_bank_rows
from ringvet.bench.history.amendment_checks import check_amendments
from ringvet.bench.history.ledger_checks import check_ledger
from ringvet.consortium.amendments import AmendmentError, amend_charter
from ringvet.consortium.bank_settings import load_bank_settings
from ringvet.consortium.config import load_bank_config
from ringvet.consortium.connection import call_ring, submit_command
from ringvet.data.schema import NumericColumn, load_schema, save_schema
from ringvet.model.export import load_manifest
from ringvet.model.schedule import TurnPlan
from ringvet.protocol.amendments.documents import AmendCharter, AmendmentEnacted
from ringvet.protocol.records import AttemptRefused, CandidateSealed
from ringvet.serving.scorer import Scorer
from ringvet.simulation.idle_training import is_training
from ringvet.transport.client import RequestRefusedError
from tests.support import commands
from tests.support.amendments import add_device_risk_and_wallet, add_new_pattern
from tests.support.commands import wait_until
from tests.support.live_cluster import (
    TIMEOUT_SECONDS,
    create_cluster,
    get_state,
    list_log_events,
    list_records,
    run_as_bank,
    run_as_operator,
    run_command,
    wait_for,
)
from tests.support.stored_archives import STORED_DIRECTORY, assign_free_ports

HOLDERS, REFUSER = ("bank-000", "bank-001"), "bank-002"


def wait_for_adoption(cluster, bank, column_count):
    """Return once bank reads that many columns, and its local model has been trained on them."""
    wait_until(
        lambda: (
            list_log_events(cluster, bank, "settings_loaded")[-1]["column_count"] == column_count
            and not is_training(cluster.bank_configs[bank], cluster.spec.settings.data_schema)
        )
    )


def predict_parts(cluster, bank, file_name="test.csv"):
    model, output = cluster.directory / "model", cluster.directory / "scores.csv"
    run_as_bank(cluster, bank, "export", "--output", model, "--allow-no-floor")
    arguments = (model, cluster.directory / file_name, "--output", output)
    run_command("predict", *arguments, "--parts", "--allow-mismatch")
    return pl.read_csv(output)


def amend(cluster, *arguments):
    return run_as_operator(cluster, "consortium", "amend", "--timeout", TIMEOUT_SECONDS, *arguments)


def list_spent_shares(config):
    budget = BudgetStore(config.state_directory)
    matcher = RowMatcher(load_bank_rows(config, load_bank_settings(config).data_schema))
    shares = matcher.compute_spent_shares(budget.list_current_entries())
    return (shares + matcher.compute_pattern_shares(budget.list_current_records())).tolist()


def assert_valid_history(cluster):
    async def read_entries(client):
        return [json.loads(entry.to_bytes()) async for entry in client.iterate_entries()]

    entries = call_ring(cluster.operator_config, read_entries)
    assert not [*check_ledger(entries)[1], *check_amendments(entries)]


def test_added_column_changes_no_score_until_consenting_banks_have_learnt_it(tmp_path):
    cluster = create_cluster(tmp_path, bank_count=3, lap_count=6, model="small", replica_count=1)
    for seed, name in enumerate([*cluster.bank_configs, "test"]):
        path = tmp_path / f"{name}.csv"
        add_new_pattern(pl.read_csv(path), seed, share=0.02).write_csv(path)
    test = pl.read_csv(tmp_path / "test.csv")
    test.drop("device_risk").write_csv(tmp_path / "old-client.csv")
    is_compared = test["channel"].ne_missing("wallet").to_numpy()
    schema, column_count = (
        cluster.spec.settings.data_schema,
        len(cluster.spec.settings.data_schema.columns),
    )

    def measure_auc(scores):
        """On the fraud that only device_risk shows, against the legitimate rows."""
        is_risky = (test["device_risk"] > 2).to_numpy()
        is_used = is_compared & (is_risky | (test["is_fraud"] == 0).to_numpy())
        return roc_auc_score(is_risky[is_used], scores["backbone_score"].to_numpy()[is_used])

    with cluster:
        wait_for(cluster, "complete")
        for bank in cluster.bank_configs:
            wait_for_adoption(cluster, bank, column_count)
        expected, budgets = (
            predict_parts(cluster, HOLDERS[0]),
            list_spent_shares(cluster.bank_configs[HOLDERS[0]]),
        )
        run_as_operator(cluster, "consortium", "settings", "--schema-output", tmp_path / "v1.toml")
        assert load_schema(tmp_path / "v1.toml") == schema
        save_schema(add_device_risk_and_wallet(schema), tmp_path / "v2.toml")
        assert "'device_risk'" in amend(cluster, "--schema", tmp_path / "v2.toml", "--dry-run")
        assert not get_state(cluster).amendments.latest_id

        assert "no consent yet: bank-000" in amend(cluster, "--schema", tmp_path / "v2.toml")

        for file_name in ("test.csv", "old-client.csv"):
            actual = predict_parts(cluster, HOLDERS[0], file_name)
            np.testing.assert_allclose(actual, expected, rtol=0, atol=1e-6)
        prompt = run_as_bank(cluster, REFUSER, "consent", "--dry-run")
        assert "'wallet'" in prompt
        assert "the leader can read an added column" in prompt
        for bank in HOLDERS:
            run_as_bank(cluster, bank, "consent", "--yes")
        for bank in HOLDERS:
            wait_for_adoption(cluster, bank, column_count + 2)
        consented = predict_parts(cluster, HOLDERS[0])
        np.testing.assert_allclose(
            consented["backbone_score"], expected["backbone_score"], atol=1e-6
        )
        assert list_spent_shares(cluster.bank_configs[HOLDERS[0]]) == budgets

        run_as_operator(cluster, "consortium", "set-laps", get_state(cluster).lap_count + 10)
        progress = wait_for(cluster, "complete")["progress"]

        assert progress["unconsenting_banks"] == [REFUSER]
        assert measure_auc(expected) < 0.7
        assert measure_auc(predict_parts(cluster, HOLDERS[0])) > 0.9
        row = test.drop("device_risk").row(0, named=True)
        scorer = Scorer.load(tmp_path / "model")
        assert scorer.score_row(row) == scorer.score_row(row | {"device_risk": None})
        refuser_scores = predict_parts(cluster, REFUSER)
        assert refuser_scores.equals(predict_parts(cluster, REFUSER, "old-client.csv"))
        paths = cluster.get_state_directory(REFUSER).glob("rows/*.parquet")
        assert not any("device_risk" in pl.read_parquet_schema(path) for path in paths)

        cluster.kill(HOLDERS[1], restart=False)
        shutil.rmtree(cluster.get_state_directory(HOLDERS[1]))
        cluster.start(HOLDERS[1])
        config = cluster.bank_configs[HOLDERS[1]]
        wait_until(lambda: load_bank_settings(config).data_schema.optional_source_names)
        assert_valid_history(cluster)


def test_running_ring_changes_its_settings_and_with_all_consents_its_kind_of_turn(tmp_path):
    cluster = create_cluster(tmp_path, bank_count=3, lap_count=1000, replica_count=3)
    *first_banks, last_bank = cluster.bank_configs

    def wait_for_turns(count):
        """Return the opening and the sealing of the newest accepted turn."""
        height = get_state(cluster).tip.height + count
        wait_until(lambda: get_state(cluster).tip.height >= height)
        tip_id, records = get_state(cluster).list_updates()[-1], list_records(cluster)
        sealings = (item for item in records if isinstance(item, CandidateSealed))
        return records[tip_id], next(item for item in sealings if item.attempt_id == tip_id)

    with cluster:
        wait_for(cluster, "running")
        wait_for_turns(2)
        flagged_id = get_state(cluster).tip.id
        invalid = AmendCharter(previous_id=0, changes=(("training.damping", "7"),))
        with pytest.raises(RequestRefusedError, match="damping"):
            submit_command(cluster.operator_config, invalid)

        values = ("training.backbone_learning_rate=0.05", "rules.standby_count=0")
        assert "is in force" in amend(cluster, "--set", values[0], "--set", values[1])
        assert "already has" in amend(cluster, "--set", values[0])
        assert "consent of bank-000" in amend(cluster, "--set", "turn_kind=local")
        with pytest.raises(AmendmentError, match="is pending"):
            amend_charter(cluster.operator_config, values={"training.damping": 0.5})
        for bank in first_banks:
            assert "split -> local" in run_as_bank(cluster, bank, "consent", "--yes")
        opening, sealing = wait_for_turns(2)
        assert TurnPlan.model_validate_json(opening.plan).backbone_learning_rate == 0.05
        assert sealing.stream
        assert f"awaits the consent of {last_bank}" in run_as_operator(cluster, "status")

        run_as_bank(cluster, last_bank, "consent", "--yes")
        wait_until(lambda: get_state(cluster).amendments.pending is None)
        cluster.kill(wait_for(cluster, "running")["leader"])
        wait_for(cluster, "healthy")
        run_as_operator(cluster, "checkpoint", "flag", flagged_id)
        opening, sealing = wait_for_turns(3)

        assert TurnPlan.model_validate_json(opening.plan).backbone_learning_rate == 0.05
        assert sealing.stream is None
        assert get_state(cluster).rules.standby_count == 0
        amend(cluster, "--set", "turn_kind=split")
        amend(cluster, "--withdraw")
        assert get_state(cluster).amendments.pending is None
        records = list_records(cluster)
        assert sum(isinstance(item, AmendmentEnacted) for item in records) == 2
        reasons = {item.reason for item in records if isinstance(item, AttemptRefused)}
        assert not reasons & {"declined", "malformed", "wrong_shape"}
        assert_valid_history(cluster)


def test_simulate_amends_a_run_of_the_previous_release(tmp_path):
    with tarfile.open(Path(__file__).parents[1] / "stored/version-4/bank-run.tar.xz") as archive:
        archive.extractall(tmp_path, filter="tar")
    directory = tmp_path / "stored"
    for path in directory.rglob("*.toml"):
        path.write_text(path.read_text().replace(STORED_DIRECTORY, str(tmp_path)))
    assign_free_ports(directory / "run")
    for path in directory.glob("banks/*.csv"):
        rows = pl.read_csv(path, infer_schema=False)
        rows.with_columns(risk=pl.col("id").cast(int) % 7).write_csv(path)
    schema = load_schema(directory / "schema.toml")
    arguments = ("simulate", "--data", "banks", "--schema", "v2.toml", "--output", "run")
    save_schema(schema.model_copy(update={"columns": schema.columns[1:]}), directory / "v2.toml")
    assert "is removed" in commands.run_command(*arguments, cwd=directory, expected_exit_code=1)
    columns = (*schema.columns, NumericColumn(name="risk", center=3, scale=2))
    save_schema(schema.model_copy(update={"columns": columns}), directory / "v2.toml")

    commands.run_command(*arguments, cwd=directory)

    manifest = load_manifest(directory / "run/banks/east/model")
    assert manifest.data_schema.optional_source_names == ("risk",)
    ledger = (directory / "run/ledger.jsonl").read_text()
    enactment_index = next(i for i, x in enumerate(ledger.splitlines()) if "amendment_enacted" in x)
    assert manifest.release["end_layer_attempt_id"] > enactment_index
    config = load_bank_config(directory / "run/banks/east/bank.toml")
    assert len(BudgetStore(config.state_directory).entries) == 1
    assert set(list_spent_shares(config)) == {1}
    rows = load_bank_rows(config, manifest.data_schema)
    held_out = rows.create_dataset().split_rows(0.1)[1].get_first_rows(700, 700)[0]
    np.testing.assert_allclose(held_out[:, :-1], np.load(directory / "held-out.npy"), atol=1e-6)
    commands.run_command("ledger", "verify", "run/ledger.jsonl", cwd=directory)
