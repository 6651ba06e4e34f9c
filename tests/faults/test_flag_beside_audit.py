"""A flag of a turn after a pending release, on real processes."""

import sys
from dataclasses import replace
from functools import partial

from ringvet.protocol.commands import FlagCheckpoint
from ringvet.simulation.faults.scenarios import run_scenario
from ringvet.simulation.faults.workload import create_workload_spec
from ringvet.storage.files import write_atomically
from tests.faults import patches
from tests.faults.test_audit_beside_training import wait_for_audit


def test_audit_reaches_its_decision_after_the_first_turn_beside_it_is_flagged(tmp_path):
    permit_path = tmp_path / "last-permitted-audit"

    async def flag_later_turn(session):
        observer = session.observer
        audit = await wait_for_audit(session, turn_count=spec.rules.window_size)
        turn_id = next(item for item in observer.state.lineage if item > audit.id)
        await session.operator.apply_command(FlagCheckpoint(checkpoint_id=turn_id))
        assert audit.id in observer.state.open_attempts
        write_atomically(permit_path, str(sys.maxsize).encode())
        await observer.wait_until("decision", lambda: audit.id not in observer.state.open_attempts)
        assert await session.operator.export_release("bank-000") >= audit.id
        assert audit.id in observer.state.checkpoints

    write_atomically(permit_path, b"0")
    spec = create_workload_spec(
        tmp_path, 6, 1, 0, "no_attack", release_interval_turns=16, generator_name="narrow"
    )
    spec = replace(spec, process_initializer=partial(patches.block_audits, permit_path))

    assert run_scenario(tmp_path, spec, flag_later_turn).violations == []
