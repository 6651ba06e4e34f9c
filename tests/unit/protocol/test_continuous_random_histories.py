"""A continuous ring always becomes idle again, whatever operators and absent banks do."""

import random
from contextlib import suppress

import pytest

from ringvet.bench.history.lap_checks import check_started_laps
from ringvet.bench.history.ledger_checks import check_ledger
from ringvet.bench.history.rollback_checks import check_rollbacks
from ringvet.protocol.commands import FlagBanks, FlagCheckpoint, SetMemberStatus
from ringvet.protocol.continuous import get_trained_revision
from ringvet.protocol.identity import Role
from ringvet.protocol.validation import InvalidRecordError
from tests.support.continuous import build_lap_start
from tests.support.requeueing_driver import RequeueingDriver


def start_lap(ring):
    """Return whether a bank had new rows."""
    state = ring.state
    claimants = [
        bank
        for bank in state.list_members(Role.BANK)
        if bank not in ring.absent_banks
        and get_trained_revision(state, bank) != ring.data_revisions[bank]
    ]
    if claimants:
        ring.append(build_lap_start(ring, claimants, state.length))
    return bool(claimants)


def disturb_ring(ring, rng):
    state, bank = ring.state, rng.choice(ring.banks)
    ring.absent_banks = set(rng.sample(ring.banks, rng.randrange(3)))
    status = "suspended" if state.is_active(bank) else "active"
    actions = [
        FlagCheckpoint(checkpoint_id=rng.choice(state.lineage[-rng.choice((3, 10, 40)) :])),
        FlagCheckpoint(checkpoint_id=state.releases[-1] if state.releases else 0),
        SetMemberStatus(name=bank, status=status),
        FlagBanks(names=(bank,)),
    ]
    (action,) = rng.choices(actions, (4, 1, 2, 1))
    if len(state.list_members(Role.BANK)) < 9:
        name = next(name for name in ring.banks if not state.is_active(name))
        action = SetMemberStatus(name=name, status="active")
    with suppress(InvalidRecordError):  # The checkpoint is already flagged, or the initial one.
        ring.append(ring.build_command(action))


@pytest.mark.parametrize("has_full_laps", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_every_claim_is_trained_in_the_end_and_the_checker_finds_nothing(seed, has_full_laps):
    rng = random.Random(seed)
    rules = {"order": "shuffled", "max_retraining_laps": 2, "rollback_horizon": 32}
    ring = RequeueingDriver(
        12, lap_count=2, is_continuous=True, has_full_laps=has_full_laps, **rules
    )
    ring.data_revisions = dict.fromkeys(ring.banks, 1)
    for _ in range(250):
        if rng.random() < 0.04:
            disturb_ring(ring, rng)
        elif not ring.run_step():
            for bank in rng.sample(ring.banks, rng.choice((1, 1, 3, 12))):
                ring.data_revisions[bank] += 1
            start_lap(ring)

    ring.absent_banks = set()
    for _ in range(4):  # A flag may have removed a claimant's turn of the next lap.
        ring.complete_run()
        start_lap(ring)

    assert not start_lap(ring)
    entries = ring.parse_entries()
    assert sum(entry["record"]["type"] == "lap_started" for entry in entries) >= 3
    violations = [*check_ledger(entries)[1], *check_rollbacks(entries)]
    assert [*violations, *check_started_laps(entries)] == []
