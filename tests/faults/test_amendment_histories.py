"""A checked history with an amendment, a rollback past it, and a bank that does not consent."""

from copy import deepcopy

import polars as pl

from ringvet.bench.faults.scenarios import run_scenario
from ringvet.bench.history.checker import check_epoch
from ringvet.bench.history.events import load_history
from ringvet.consortium.amendments import plan_amendment
from ringvet.protocol.commands import FlagCheckpoint
from ringvet.simulation.amendments import give_consents
from tests.support.amendments import add_device_risk_and_wallet
from tests.support.live_cluster import list_log_events
from tests.support.procedures import create_procedure_spec

HOLDERS, REFUSER = ["bank-000", "bank-001"], "bank-002"


def test_amendment_and_a_rollback_past_it_break_no_promise(tmp_path):
    spec = create_procedure_spec(tmp_path, replica_count=1)
    for path in spec.bank_files.values():
        rows = pl.read_parquet(path) if path.suffix == ".parquet" else pl.read_csv(path)
        rows = rows.with_columns(device_risk=pl.int_range(pl.len()) % 7 / 3 - 1)
        rows.write_parquet(path) if path.suffix == ".parquet" else rows.write_csv(path)
    schema = add_device_risk_and_wallet(spec.settings.data_schema)

    async def amend_and_roll_back(session):
        cluster, observer, operator = session.cluster, session.observer, session.operator

        def has_adopted(bank):
            event = list_log_events(cluster, bank, "settings_loaded")[-1]
            return event["column_count"] == len(schema.columns) + 1

        def has_trained(bank):
            return max(observer.state.list_lineage_turns(bank), default=0) > length

        await observer.wait_for_turns(6)
        flagged_id = observer.state.tip.id
        await operator.apply_command(plan_amendment(observer.state, schema))
        await give_consents(cluster, HOLDERS)
        await observer.wait_until("adoption", lambda: all(map(has_adopted, HOLDERS)))
        for action in (None, FlagCheckpoint(checkpoint_id=flagged_id)):
            if action:
                await operator.apply_command(action)
            length = observer.state.length
            await observer.wait_until("turns", lambda: all(map(has_trained, cluster.bank_configs)))
            for bank in cluster.bank_configs:
                await operator.export_release(bank)

    assert run_scenario(tmp_path, spec, amend_and_roll_back).violations == []

    history = load_history(tmp_path)
    started = history.events["turn_started"]
    assert {event["process"] for event in started if event["added_columns"]} == set(HOLDERS)
    index = max(index for index, event in enumerate(started) if event["process"] == REFUSER)
    for field, value, description in [
        ("added_columns", [len(schema.columns)], "without its consent"),
        ("end_layers_digest", started[0]["end_layers_digest"], "out of step"),
    ]:
        planted = deepcopy(history)
        planted.events["turn_started"][index][field] = value
        assert any(description in item.description for item in check_epoch(planted)[1])
