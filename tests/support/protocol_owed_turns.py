"""Fixtures and helpers that test_protocol_owed_turns.py shares with other tests."""

from ringvet.bench.history.ledger_checks import check_ledger
from ringvet.bench.history.rollback_checks import check_rollbacks
from ringvet.protocol import commands
from tests.support.requeueing_driver import RequeueingDriver

BANK_COUNT = 4
ABSENT_BANK = "bank-02"


def apply_action(ring, action):
    ring.append(ring.build_command(action))


def describe_violations(ring):
    entries = ring.parse_entries()
    return [item.description for item in (*check_ledger(entries)[1], *check_rollbacks(entries))]


def create_ring_with_owed_turns(lap_count=3, **options):
    """Return a ring that retrained without ABSENT_BANK, and its turns but the flagged first one."""
    ring = RequeueingDriver(BANK_COUNT, lap_count=lap_count, **options)
    ring.complete_run()
    turns = ring.list_turns()
    ring.absent_banks = {ABSENT_BANK}
    apply_action(ring, commands.FlagCheckpoint(checkpoint_id=ring.state.lineage[1]))
    ring.complete_run()
    return ring, turns[1:]
