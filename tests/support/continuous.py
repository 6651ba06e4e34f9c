"""Drives a continuous ring's ledger through the laps that new rows start."""

from ringvet.protocol.continuous import find_next_lap
from ringvet.protocol.records import LapStarted
from tests.support.ring_driver import RingDriver, create_digest


def finish_laps(ring):
    """Accept every queued turn and a release, and return the attempts of the turns."""
    attempts = []
    while not ring.state.is_complete():
        state = ring.state
        is_release = state.tip.id in state.window and not state.list_pending_slots()
        attempts.append(ring.open_vote(release=is_release))
        ring.append(ring.build_acceptance())
    return [attempt for attempt in attempts if attempt.slot]


def create_idle_ring(bank_count=20, **rules):
    """Its laps are partial, unless rules has has_full_laps."""
    rules = {"lap_count": 1, "is_continuous": True, "has_full_laps": False, **rules}
    rules.setdefault("order", "shuffled")
    ring = RingDriver(bank_count, **rules)
    ring.data_revisions = dict.fromkeys(ring.banks, 1)
    finish_laps(ring)
    return ring


def build_lap_start(ring, claimants, seed=0):
    lap = find_next_lap(ring.state)
    return LapStarted(lap=lap, seed=create_digest(seed, lap), claimants=tuple(claimants))


def import_rows(ring, claimants, seed=0):
    """Give claimants a new batch each, and start their lap."""
    for bank in claimants:
        ring.data_revisions[bank] += 1
    ring.append(build_lap_start(ring, claimants, seed))
