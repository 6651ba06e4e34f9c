"""A continuous ring on real processes idles, and wakes for imported rows and labels."""

import json
import time

import polars as pl

from ringvet.consortium.settings import choose_default_settings
from ringvet.data.options import InputOptions
from ringvet.data.revisions import get_batch_number
from ringvet.protocol.continuous import get_trained_revision
from ringvet.protocol.records import AttemptOpened, LapStarted
from ringvet.simulation.cluster import ClusterSpec, LocalCluster
from ringvet.simulation.generators import GENERATORS
from tests.support import live_cluster as live

FIRST_ROW_COUNT, DAILY_ROW_COUNT = 3000, 300


def create_cluster(directory, frames, schema):
    settings, rules = choose_default_settings(schema, "tiny", [FIRST_ROW_COUNT] * len(frames), 2)
    training = settings.training.model_copy(update={"min_step_count": 16, "max_step_count": 32})
    # Honest banks' short turns and noisy audits must not decide this test.
    settings = settings.model_copy(update={"training": training, "policy": "none"})
    rules = rules.model_copy(update={"is_continuous": True, "lap_interval_seconds": 1.0})
    for name, frame in frames.items():
        frame.head(FIRST_ROW_COUNT).write_csv(directory / f"{name}.csv")
    spec = ClusterSpec(
        {name: directory / f"{name}.csv" for name in frames},
        settings,
        rules,
        replica_count=1,
        input_options=dict.fromkeys(frames, InputOptions(id_columns=("id",))),
    )
    return LocalCluster(directory, spec)


def wait_until_trained(cluster, revisions):
    deadline = time.monotonic() + live.TIMEOUT_SECONDS
    while True:
        state = live.get_state(cluster)
        trained = {
            bank: get_batch_number(get_trained_revision(state, bank) or 0) for bank in revisions
        }
        if trained == revisions and state.is_complete():
            return state
        assert time.monotonic() < deadline, trained
        time.sleep(0.2)


def test_imports_wake_an_idle_ring_and_a_restart_does_not(tmp_path):
    generator = GENERATORS["transactions"](0)
    frames = generator.generate_banks(4, FIRST_ROW_COUNT + DAILY_ROW_COUNT, zipf_exponent=0)
    frames = {name: frame.with_row_index("id") for name, frame in frames.items()}
    first, second, *_ = frames
    frames[first].tail(DAILY_ROW_COUNT).write_csv(rows_path := tmp_path / "day.csv")
    labels = pl.DataFrame({"id": [1, 2, 3], generator.schema.label: 1})
    labels.write_csv(labels_path := tmp_path / "labels.csv")
    revisions = dict.fromkeys(frames, 1)

    with create_cluster(tmp_path, frames, generator.schema) as cluster:
        live.wait_for(cluster, "connected")
        states = [wait_until_trained(cluster, revisions)]
        live.run_as_bank(cluster, first, "import", rows_path)
        states.append(wait_until_trained(cluster, revisions := revisions | {first: 2}))

    with create_cluster(tmp_path, frames, generator.schema) as cluster:
        live.wait_for(cluster, "connected")
        time.sleep(2)
        assert live.get_state(cluster).length == states[-1].length
        assert "new rows or labels at any bank" in live.run_as_operator(cluster, "status")
        live.run_as_bank(cluster, second, "import-labels", labels_path)
        states.append(wait_until_trained(cluster, revisions | {second: 2}))
        records = live.list_records(cluster)

    assert len({state.release.id for state in states}) == 3
    claimants = [record.claimants for record in records if isinstance(record, LapStarted)]
    assert claimants[-2:] == [(first,), (second,)]
    plans = {
        record.bank: json.loads(record.plan)
        for record in records[states[1].length :]
        if isinstance(record, AttemptOpened) and record.bank
    }
    assert plans.keys() == frames.keys()
    assert {plan["step_count"] for plan in plans.values()} == {16}
    assert [bank for bank, plan in plans.items() if "trained_revision" in plan] == [second]
