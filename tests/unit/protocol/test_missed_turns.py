"""A run is not complete while most banks have missed their latest turn."""

import pytest

from ringvet.bench.history.missed_turn_checks import check_missed_turns
from ringvet.protocol import commands, transitions
from ringvet.protocol.decisions import is_release_due, is_run_complete
from ringvet.protocol.records import RefusalReason
from ringvet.protocol.summary import LedgerSummary
from tests.support.ledger_cluster import run_in_event_loop
from tests.support.requeueing_driver import RequeueingDriver
from tests.support.ring_driver import RingDriver
from tests.support.slow_owed_turns import create_term


def time_out_turns(ring, count):
    for _ in range(count):
        if is_release_due(ring.state):
            ring.accept_attempts(release=True)
            break
        ring.append(ring.build_opening())
        ring.append(ring.build_refusal(RefusalReason.TIMEOUT))


def list_missed_turns(ring):
    summary = LedgerSummary()
    for entry in ring.entries:
        summary.add_entry(entry)
    return summary.list_missed_turns()


@pytest.mark.parametrize(("version", "is_complete"), [(4, True), (5, False)])
def test_run_is_not_complete_after_every_later_turn_has_timed_out(version, is_complete):
    ring = RingDriver(4, version, lap_count=2)
    ring.accept_attempts(1)
    time_out_turns(ring, 100)

    assert ring.state.tip.height == 1
    assert is_run_complete(ring.state) == is_complete
    assert list(check_missed_turns(ring.parse_entries())) == []


@pytest.mark.parametrize("bank_count", [3, 4, 20])
def test_every_turn_is_trained_once_the_timeouts_end(bank_count):
    ring = RequeueingDriver(bank_count, lap_count=1)
    time_out_turns(ring, 10 * bank_count)
    assert ring.state.missed_round_count > 1
    while ring.state.missed_slots:
        time_out_turns(ring, 1)
    ring.complete_run()

    assert ring.list_turns() == [(1, bank) for bank in ring.banks]
    assert ring.state.missed_round_count == 0
    assert list_missed_turns(ring) == []


def test_queue_stays_bounded_while_every_turn_times_out():
    ring = RingDriver(4)
    time_out_turns(ring, 400)
    slot_count = len(ring.state.slots)
    time_out_turns(ring, 400)

    assert len(ring.state.slots) <= slot_count + len(ring.banks)


def test_half_of_the_banks_do_not_hold_up_the_run_and_their_turns_are_listed():
    ring = RequeueingDriver(6, lap_count=3)
    ring.accept_attempts(6)
    ring.absent_banks = set(ring.banks[:3])
    ring.complete_run()

    assert list_missed_turns(ring) == [(lap, bank) for lap in (2, 3) for bank in ring.banks[:3]]
    assert list(check_missed_turns(ring.parse_entries())) == []


def test_missed_turn_that_a_rollback_gives_back_is_no_longer_listed():
    ring = RequeueingDriver(4, lap_count=5)
    first_id, *_ = ring.accept_attempts(4)
    ring.absent_banks = {ring.banks[3]}
    ring.complete_run()
    ring.absent_banks = set()
    ring.append(ring.build_command(commands.FlagCheckpoint(checkpoint_id=first_id)))
    ring.complete_run()

    all_turns = {(lap, bank) for lap in range(1, 6) for bank in ring.banks}
    assert list_missed_turns(ring) == sorted(all_turns - {(1, ring.banks[0]), *ring.list_turns()})


def test_checker_notices_a_run_that_ends_without_most_banks(monkeypatch):
    monkeypatch.setattr(transitions, "record_missed_turn", lambda *_: [])
    ring = RingDriver(4, lap_count=2)
    ring.accept_attempts(1)
    time_out_turns(ring, 100)

    (violation,) = check_missed_turns(ring.parse_entries())
    assert "4 of 4 banks" in violation.description


@run_in_event_loop
async def test_turn_that_is_queued_again_has_its_whole_timeout():
    ring = RingDriver(2, lap_count=1, max_deferral_count=0)
    term = create_term(ring)
    for bank in ring.banks:
        term.add_waited_seconds((1, bank), 900)
        ring.append(ring.build_opening())
        await term.append(ring.build_refusal(RefusalReason.TIMEOUT))

    assert [term.get_waited_seconds(slot.turn) for slot in ring.state.list_pending_slots()] == [
        0,
        0,
    ]
