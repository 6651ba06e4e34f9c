"""The evidence on which a follower replaces a leader that still answers."""

import asyncio
import itertools
import math
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from ringvet.protocol.decisions import decide_vote
from ringvet.protocol.order import get_max_unavailable_count
from ringvet.protocol.timeouts import Timeouts
from ringvet.protocol.voting import Outcome
from ringvet.replica.log import RingLog
from ringvet.replica.recovery.admission import PeerStatus, Severity
from ringvet.replica.recovery.health import HealthMonitor
from ringvet.replica.recovery.peers import MAX_FAILURE_COUNT, Peers
from ringvet.replica.sessions import BankConnection, SessionRegistry
from ringvet.simulation.in_process_links import MemoryLeadership
from tests.support.ledger_cluster import run_in_event_loop
from tests.support.ring_driver import REPLICAS, RingDriver, get_member


@pytest.mark.parametrize(
    ("is_leader_impaired", "is_follower_impaired", "expected_seconds"),
    [
        pytest.param(lambda _: True, lambda _: False, 6, id="leader without banks"),
        pytest.param(lambda _: True, lambda _: True, None, id="all banks down"),
        pytest.param(lambda _: False, lambda _: True, None, id="follower without banks"),
        pytest.param(lambda time: time % 6 < 5, lambda _: False, None, id="banks flap at leader"),
        pytest.param(lambda _: True, lambda time: time % 5 < 1, None, id="banks flap at follower"),
        pytest.param(
            lambda time: time % 20 < 15,
            lambda time: 4 < time % 20 < 11,
            None,
            id="banks flap everywhere and for longer at leader",
        ),
    ],
)
def test_takeover_needs_a_continuous_difference(
    is_leader_impaired, is_follower_impaired, expected_seconds
):
    clock = SimpleNamespace(seconds=0.0)
    peers = SimpleNamespace(
        list_disconnected_names=lambda _: [],
        count_callers=lambda *_, **__: 2,
        list_latest_statuses=lambda: [
            PeerStatus(
                name="a",
                severity=Severity.NO_TURNS if is_leader_impaired(clock.seconds) else Severity.NONE,
            )
        ],
    )
    monitor = HealthMonitor(
        "b", 3, None, peers, lambda: not is_follower_impaired(clock.seconds), lambda: True, 2
    )
    takeover_times = []

    for check_count in range(1, 500):
        clock.seconds = check_count / 5
        monitor.compare_replicas()
        if monitor.is_healthier_than("a"):
            takeover_times.append(clock.seconds)

    assert min(takeover_times, default=None) == expected_seconds


def test_disconnection_is_confirmed_without_any_status_but_only_if_continuous():
    disconnected_names = ["a", "c"]
    peers = SimpleNamespace(
        list_disconnected_names=lambda _: disconnected_names,
        list_latest_statuses=list,
        count_callers=lambda *_, **__: 0,
    )
    monitor = HealthMonitor("b", 3, None, peers, lambda: True, lambda: True, 2)

    for _ in range(2):
        for _ in range(30):
            assert not monitor.is_disconnection_confirmed()
            monitor.compare_replicas()
        assert monitor.is_disconnection_confirmed()
        disconnected_names.remove("c")
        monitor.compare_replicas()
        disconnected_names.append("c")


@patch("ringvet.replica.recovery.peers.time", SimpleNamespace(monotonic=lambda: 100.0))
def compare_three_replicas(unwritable="", without_banks="", blocked_calls="", dropped_replies=""):
    """Return the monitors of a, b and c after 60 exchanges. The call "ab" is from a to b."""
    peers = {
        name: Peers(name, dict.fromkeys("abc".replace(name, "")), None, None, 2) for name in "abc"
    }
    monitors = {
        name: HealthMonitor(
            name,
            3,
            None,
            peers[name],
            lambda name=name: name not in without_banks,
            lambda name=name: name not in unwritable,
            2,
        )
        for name in peers
    }

    def get_status(name):
        return PeerStatus(
            name=name,
            severity=monitors[name].get_severity(),
            can_write_objects=name not in unwritable,
            reachable_peers=peers[name].list_reachable_names(),
            answering_peers=peers[name].list_answering_names(2),
        )

    for source, target in itertools.permutations("abc", 2):
        peers[source]._peers[target].failure_count = MAX_FAILURE_COUNT
    for _ in range(60):
        for source, target in itertools.permutations("abc", 2):
            callee, caller = peers[source]._peers[target], peers[target]._peers[source]
            if source + target in blocked_calls:
                continue
            caller.record_request(get_status(source), target)
            if source + target not in dropped_replies:
                callee.status = get_status(target)
                callee.request_time, callee.failure_count = math.inf, 0
        for monitor in monitors.values():
            monitor.compare_replicas()
    return monitors


CALLS_OF_C = "ac ca bc cb"


@pytest.mark.parametrize(
    ("faults", "expected_successors"),
    [
        ({"unwritable": "a"}, "bc"),
        ({"unwritable": "abc"}, ""),
        ({"unwritable": "ab"}, ""),
        ({"unwritable": "a", "without_banks": "bc"}, ""),
        ({"unwritable": "a", "without_banks": "abc"}, ""),
        ({"unwritable": "b", "without_banks": "ac"}, "b"),
        ({"unwritable": "a", "blocked_calls": CALLS_OF_C}, ""),
        ({"unwritable": "b", "blocked_calls": CALLS_OF_C}, ""),
        ({"blocked_calls": "ba ca ab cb"}, "c"),
        ({"blocked_calls": "ba ca ab cb", "without_banks": "c"}, ""),
        ({"blocked_calls": "ab cb ac bc"}, ""),
        ({"blocked_calls": f"ba {CALLS_OF_C}"}, "b"),
        ({"blocked_calls": f"ab {CALLS_OF_C}"}, ""),
        ({"blocked_calls": f"ba {CALLS_OF_C}", "dropped_replies": "ab"}, ""),
        ({"blocked_calls": "ab bc ca"}, ""),
        ({"dropped_replies": "ba ca"}, "bc"),
        ({"dropped_replies": "ba"}, ""),
        ({"blocked_calls": "ba", "unwritable": "c"}, "bc"),
        ({"blocked_calls": "ba", "unwritable": "b"}, ""),
        ({"blocked_calls": "ab", "unwritable": "c"}, ""),
    ],
    ids=str,
)
def test_only_a_replica_that_can_do_more_work_replaces_the_leader(faults, expected_successors):
    monitors = compare_three_replicas(**faults)

    successors = "".join(name for name in "bc" if monitors[name].is_healthier_than("a"))

    assert successors == expected_successors


@pytest.mark.parametrize(
    ("faults", "expected_names"),
    [
        ({"unwritable": "b"}, None),
        ({"unwritable": "bc"}, "b, c"),
        ({"unwritable": "b", "blocked_calls": CALLS_OF_C}, "b"),
    ],
)
def test_storage_outage_is_reported_only_without_a_writable_majority(faults, expected_names):
    reason = compare_three_replicas(**faults)["a"].find_storage_outage()

    assert reason == (expected_names and f"an operator: {expected_names} cannot write to objects/")


@run_in_event_loop
async def test_bank_quorum_counts_connections_and_ignores_missed_heartbeats():
    ring = RingDriver(bank_count=5)
    log = RingLog(ring.entries[0].record.charter, get_member(REPLICAS[0]))
    timeouts = Timeouts(heartbeat_interval_seconds=0.01, heartbeat_timeout_seconds=0.02)
    registry = SessionRegistry(log, timeouts)
    ring.accept_attempts(1)
    for entry in ring.entries:
        await log.append(MemoryLeadership(), entry.record)

    for bank in ring.banks[:4]:
        assert not registry.has_quorum()
        registry.open_session(BankConnection(bank, row_count=1))
    assert registry.has_quorum()

    informing = asyncio.create_task(registry.inform_banks())
    await log.changes.wait_until(lambda: not registry.list_connected_banks())
    informing.cancel()
    assert registry.has_quorum()


def has_bank_quorum(ring, connected_banks):
    log = RingLog(ring.entries[0].record.charter, get_member(REPLICAS[0]))
    log.fold.state = ring.state
    registry = SessionRegistry(log, Timeouts())
    for bank in connected_banks:
        registry.open_session(BankConnection(bank, row_count=1))
    return registry.has_quorum()


def can_pass_vote(ring, absent_banks, is_panel):
    """Seat the other banks first, as a leader does, and count their passing verdicts."""
    if len(absent_banks) > get_max_unavailable_count(ring.state):
        return False
    ring.append(ring.build_verifier_selection(is_panel, absent_banks))
    verdicts = ring.build_verdicts(silent=absent_banks)
    return decide_vote(ring.state, ring.attempt, verdicts) is Outcome.PASSED


@pytest.mark.parametrize("bank_count", [*range(2, 18), 40])
@pytest.mark.parametrize("committee_size", [4, 7])
def test_bank_quorum_holds_exactly_if_the_vote_on_a_turn_can_pass(bank_count, committee_size):
    ring = RingDriver(bank_count, order="shuffled", committee_size=committee_size)
    banks = [slot.bank for slot in ring.state.slots[:bank_count]]
    ring.open_vote()
    expected = dict.fromkeys(range(1, bank_count + 1), True)
    for is_panel in (False, True):  # Beside a panel, the next turn still needs its committee.
        for count in expected:
            expected[count] &= can_pass_vote(ring, banks[count:], is_panel)
            assert has_bank_quorum(ring, banks[:count]) == expected[count], (count, is_panel)


@pytest.mark.parametrize("is_last_release", [False, True])
def test_audit_counts_for_the_bank_quorum_only_if_turns_wait_for_it(is_last_release):
    ring = RingDriver(12, lap_count=1)
    ring.accept_attempts(12 if is_last_release else 3)
    ring.open_vote(release=True)

    assert not can_pass_vote(ring, ring.banks[6:], is_panel=True)
    assert has_bank_quorum(ring, ring.banks[:6]) != is_last_release
    assert has_bank_quorum(ring, ring.banks[:7])


@pytest.mark.parametrize(
    ("bank_count", "healthy_count", "are_idle_banks_healthy", "expected"),
    [
        (40, 1, True, False),
        (40, 0, True, False),
        (40, 1, False, True),
        (40, 0, False, True),
        (6, 1, True, True),
        (12, 0, True, True),
    ],
)
@run_in_event_loop
async def test_link_outage_needs_the_silence_of_most_connected_banks(
    monkeypatch, bank_count, healthy_count, are_idle_banks_healthy, expected
):
    ring, clock = RingDriver(bank_count=bank_count), SimpleNamespace(seconds=0)
    monkeypatch.setattr("ringvet.replica.sessions.monotonic", lambda: clock.seconds)
    log = RingLog(ring.entries[0].record.charter, get_member(REPLICAS[0]))
    registry = SessionRegistry(log, Timeouts())
    for entry in ring.entries:
        await log.append(MemoryLeadership(), entry.record)
    registry._is_leading, outages = True, []

    for clock.seconds in (0, 100, 1000):
        for bank in ring.banks:
            registry.open_session(BankConnection(bank, row_count=1))
        healthy_banks = list(registry._subscribed)[:healthy_count]
        if are_idle_banks_healthy:
            healthy_banks += set(ring.banks) - registry._subscribed.keys()
        for _ in range(5):
            registry._send_heartbeats()
            for bank in healthy_banks:
                registry.record_heartbeat(registry.get_session(bank))
        outages.append(registry.has_link_outage())

    assert outages == [expected] * 3


@run_in_event_loop
async def test_loss_of_every_bank_but_the_trainer_is_no_link_outage():
    ring = RingDriver(bank_count=5)
    ring.append(ring.build_opening())
    log = RingLog(ring.entries[0].record.charter, get_member(REPLICAS[0]))
    registry = SessionRegistry(log, Timeouts())
    for entry in ring.entries:
        await log.append(MemoryLeadership(), entry.record)
    registry._is_leading = True
    for bank in ring.banks:
        registry.open_session(BankConnection(bank, row_count=1))

    for _ in range(5):
        registry._send_heartbeats()
        registry.record_heartbeat(registry.get_session(ring.attempt.slot.bank))

    assert len(registry.list_dead_banks()) == 4 and not registry.has_link_outage()
