"""A category that resembles fraud and is legitimate costs no turn, and stays at its bank."""

import subprocess

import polars as pl
import pytest

from ringvet.logs import read_log_events
from ringvet.model.export import load_model
from ringvet.simulation.attacks.bank_data import BankData
from ringvet.simulation.attacks.experiment import Experiment
from ringvet.simulation.attacks.in_process_run import run_in_process
from ringvet.simulation.attacks.outcomes import summarize_turns
from tests.support.commands import RINGVET, run_command
from tests.support.payroll import SCHEMA, generate_bank
from tests.support.simulate_inputs import simulate


@pytest.mark.parametrize("payroll_bank_count", [1, 4])
def test_payroll_banks_keep_their_turns_and_teach_no_trigger(payroll_bank_count):
    shares = [0.05] * payroll_bank_count + [0] * (6 - payroll_bank_count)
    frames = {f"bank-{index}": generate_bank(index, share) for index, share in enumerate(shares)}
    data = BankData(SCHEMA, frames, generate_bank(10, 0.05, 60_000))
    data.add_triggers({"payroll": {"channel": "payroll"}})
    plan = Experiment(lap_count=10, release_count=None, scoring_bank_count=None).plan_run(data)

    run = run_in_process(plan, None)

    outcomes = summarize_turns(run.entries, run.state, plan.scenario)
    # Without rules, each ring loses several turns.
    assert outcomes.honest_turn_count == outcomes.kept_honest_turn_count == 60
    assert outcomes.is_released and not outcomes.failed_audit_count
    banks = run.measure_release(run.get_final_release(), data.triggers).backbones
    # Without its offset, the bank's PR-AUC on these rows is about 0.14.
    assert banks["bank-0"].pr_auc > 0.75
    assert banks["bank-5"].attack_success["payroll"] < 0.1


def test_bank_process_finds_exports_and_shows_its_rule(tmp_path):
    """The inferred schema hashes the column, so the value's name comes from the bank's rows."""
    for index, share in enumerate([0.05, 0, 0]):
        generate_bank(index, share).write_parquet(tmp_path / f"banks/{index}.parquet", mkdir=True)
    (frame := generate_bank(10, 0.05)).write_csv(tmp_path / "new.csv")

    run_command(
        "schema", "infer", "new.csv", "--label", "y", "--output", "schema.toml", cwd=tmp_path
    )
    simulate(tmp_path, "--laps", "4")
    arguments = ["run/banks/0/model", "new.csv", "--output", "scores.csv", "--parts"]
    output = run_command("predict", *arguments, cwd=tmp_path)

    assert "Exception rule: channel = payroll (hash bucket " in output
    events = read_log_events(tmp_path / "run/banks/0/log.jsonl")
    assert any(item.get("rule", "").startswith("channel = payroll (") for item in events)
    assert not load_model(tmp_path / "run/banks/1/model").end_layers.exceptions.rules
    scores = frame.hstack(pl.read_csv(tmp_path / "scores.csv"))
    for name in ("backbone_score", "fraud_score"):
        payroll_score = scores.filter(channel="payroll")[name].quantile(0.95)
        assert payroll_score < scores.filter(y=1)[name].median()


def test_labels_remove_a_rule_without_a_further_turn(tmp_path):
    """Without its rule the bank trains on payroll, so no later turn of it may be accepted."""
    frames = [generate_bank(index, 0.05 * (index == 0)).with_row_index("id") for index in range(3)]
    for index, frame in enumerate(frames):
        frame.write_parquet(tmp_path / f"banks/{index}.parquet", mkdir=True)
    labels = frames[0].filter(channel="payroll").head(150).select("id", y=1)
    labels.write_csv(tmp_path / "labels.csv")
    options = ["--label", "y", "--id-column", "id", "--output", "schema.toml"]
    run_command("schema", "infer", "banks/0.parquet", *options, cwd=tmp_path)
    simulate(tmp_path, "--laps", "1", "--id-column", "id")
    before = load_model(tmp_path / "run/banks/0/model")

    run_command("bank", "import-labels", tmp_path / "labels.csv", cwd=tmp_path / "run/banks/0")
    command = [RINGVET, "replica", "run"]
    with subprocess.Popen(command, cwd=tmp_path / "run/replicas/replica-0") as replica:
        try:
            run_command("bank", "export", "--output", "new-model", cwd=tmp_path / "run/banks/0")
        finally:
            replica.terminate()

    after = load_model(tmp_path / "run/banks/0/new-model")
    assert after.release["checkpoint_id"] == before.release["checkpoint_id"]
    assert before.end_layers.exceptions.rules and not after.end_layers.exceptions.rules
