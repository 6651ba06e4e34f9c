"""Pruning, failover and a flag during a release's audit, on real processes."""

import asyncio
import sys
from dataclasses import replace
from functools import partial

import pytest

from ringvet.bench.faults.plan import FaultKind
from ringvet.bench.faults.scenarios import run_scenario
from ringvet.bench.faults.workload import create_workload_spec
from ringvet.consortium.connection import create_client
from ringvet.protocol.commands import FlagCheckpoint
from ringvet.storage.files import write_atomically
from ringvet.transport.client import RequestRefusedError
from tests.faults import patches
from tests.support.audit_beside_training import wait_for_audit
from tests.support.commands import run_command


async def assert_not_served(session, digest):
    async with create_client(session.cluster.bank_configs["bank-000"]) as client:
        with pytest.raises(RequestRefusedError, match="pruned, flagged"):
            await client.fetch_object(digest)


def test_audit_survives_pruning_and_failover_and_the_next_is_cancelled_by_a_flag(tmp_path):
    permit_path = tmp_path / "last-permitted-audit"

    def permit_audits(last_id):
        write_atomically(permit_path, str(last_id).encode())

    async def disturb_audits(session):
        observer, operator, cluster = session.observer, session.operator, session.cluster
        audit = await wait_for_audit(session, turn_count=spec.rules.window_size)
        await assert_not_served(session, observer.state.checkpoints[audit.opening.parent_id].digest)
        output = await asyncio.to_thread(run_command, "status", cwd=cluster.kits.operator.parent)
        assert f"release {audit.id} is in its audit" in output
        assert f"awaiting verdicts on attempt {audit.id} from bank-" in output

        async with session.injector.hold_fault(FaultKind.KILL, observer.get_leader()):
            permit_audits(audit.id)
            await observer.wait_until(
                "decision", lambda: audit.id not in observer.state.open_attempts
            )
        # Every bank has trained since, and the checker compares the exported end layers.
        for bank in ("bank-000", "bank-001"):
            assert await operator.export_release(bank) == audit.id

        cancelled = await wait_for_audit(session, turn_count=1)
        await operator.apply_command(FlagCheckpoint(checkpoint_id=cancelled.opening.parent_id))
        await assert_not_served(session, cancelled.candidate.digest)
        permit_audits(sys.maxsize)
        await observer.wait_until("release", lambda: observer.state.release.id > cancelled.id)
        assert cancelled.id not in observer.state.checkpoints

    permit_audits(0)
    spec = create_workload_spec(
        tmp_path, 6, attack_name="no_attack", release_interval_turns=16, generator_name="narrow"
    )
    spec = replace(spec, process_initializer=partial(patches.block_audits, permit_path))

    assert run_scenario(tmp_path, spec, disturb_audits).violations == []
