from itertools import combinations, product

import pytest
from hypothesis import given
from hypothesis import strategies as st

from ringvet.ledger.etcd_client import EtcdMember
from ringvet.ledger.etcd_membership import identify_members
from ringvet.ledger.etcd_wal import LogPosition
from ringvet.ledger.ledger import LedgerUnavailableError
from ringvet.protocol.voting import get_majority
from ringvet.replica.recovery.admission import PeerStatus, Start, decide_start
from ringvet.replica.recovery.peers import _Peer
from tests.support.admission_model import NO_OBJECTION, ClusterModel, EntryLostError
from tests.support.admission_search import search_states

SEED_COUNT = 300
STEP_COUNT = 600
OLD_LOG, COMMITTED_LOG = (1, 2), (1, 2, 3)
LOGS = {"current": COMMITTED_LOG, "lagging": OLD_LOG, "old": OLD_LOG, "empty": ()}
"""An old or empty disk belongs to a member that had acknowledged COMMITTED_LOG."""
LOG_ENDS = st.sampled_from([(0, 0), (2, 5), (2, 9), (3, 7)])


@given(st.sampled_from([3, 5, 7]).flatmap(lambda n: st.lists(LOG_ENDS, min_size=n, max_size=n)))
def test_admitted_members_form_a_quorum_and_every_quorum_holds_a_best_log(log_ends):
    statuses = [
        PeerStatus(name=str(index), position=LogPosition(*end), is_log_discarded=end == (0, 0))
        for index, end in enumerate(log_ends)
    ]
    names, quorum = [status.name for status in statuses], len(statuses) // 2 + 1

    def is_admitted(own):
        peers = [status for status in statuses if status != own]
        return isinstance(decide_start(own, peers, names, NO_OBJECTION), Start)

    admitted_ends = [status.position[:2] for status in filter(is_admitted, statuses)]

    assert len(admitted_ends) >= quorum
    assert all(max(log_ends) in ends for ends in combinations(admitted_ends, quorum))


@pytest.mark.parametrize("replica_count", [2, 3, 4, 5])
def test_every_combination_of_disks_resumes_without_loss_after_a_power_loss(replica_count):
    quorum, case_count = get_majority(replica_count), 0
    for disks in product(LOGS, repeat=replica_count):
        acknowledged_count = replica_count - disks.count("lagging")
        if acknowledged_count < quorum or acknowledged_count - disks.count("current") >= quorum:
            continue
        model = ClusterModel(replica_count, seed=0)
        model.committed = COMMITTED_LOG
        for replica, disk in zip(model.replicas, disks, strict=True):
            replica.phase, replica.log = "stopped", LOGS[disk]

        model.run_without_faults(round_count=8)

        assert len(model.list_running()) == replica_count, disks
        case_count += 1
    assert case_count > replica_count


@pytest.mark.parametrize("replica_count", [3, 5])
def test_no_member_starts_without_a_quorum_while_a_replica_is_absent(replica_count):
    names = list("abcde"[:replica_count])
    states = [None, *product([LogPosition(), LogPosition(2, 2), LogPosition(3, 3)], (False, True))]
    for combination in product(states, repeat=replica_count):
        present = [
            PeerStatus(name=name, position=state[0], is_member_running=state[1])
            for name, state in zip(names, combination, strict=True)
            if state
        ]
        absent = [name for name, state in zip(names, combination, strict=True) if not state]
        if present and absent:
            decision = decide_start(present[0], present[1:], names, NO_OBJECTION)
            assert str(decision).startswith(f"{', '.join(absent)}:")


@pytest.mark.parametrize("replica_count", [3, 5])
def test_no_interleaving_loses_an_entry_or_blocks_the_restart(replica_count):
    resume_count = 0
    for seed in range(SEED_COUNT):
        model = ClusterModel(replica_count, seed)
        model.run_random_steps(STEP_COUNT)
        resume_count += model.resume_count
        model.run_without_faults(round_count=8)
        assert len(model.list_running()) == replica_count, seed
    assert resume_count > SEED_COUNT


def accept_a_majority(own, peers, names, witnesses):
    present_names = [status.name for status in (own, *peers)]
    is_majority = len(present_names) >= get_majority(len(names))
    return decide_start(own, peers, present_names if is_majority else names, witnesses)


def start_every_member(own, peers, names, witnesses):
    decision = decide_start(own, peers, names, witnesses)
    return Start.RESUME if "is newer" in str(decision) else decision


def skip_announcement(own, peers, names, witnesses):
    decision = decide_start(own, peers, names, witnesses)
    return Start.RESUME if decision is Start.ANNOUNCE else decision


@pytest.mark.parametrize("rule", [accept_a_majority, start_every_member])
def test_random_model_finds_the_loss_under_each_weaker_rule(rule):
    with pytest.raises(EntryLostError):
        for seed in range(SEED_COUNT):
            ClusterModel(3, seed, rule).run_random_steps(STEP_COUNT)


def test_random_model_finds_the_loss_if_a_torn_record_counts():
    with pytest.raises(EntryLostError):
        for seed in range(SEED_COUNT):
            ClusterModel(3, seed, read_torn=lambda _, torn: torn).run_random_steps(STEP_COUNT)


def test_no_reachable_state_of_three_replicas_loses_an_entry():
    assert search_states(decide_start) > 100_000


@pytest.mark.parametrize("rule", [accept_a_majority, start_every_member, skip_announcement])
def test_search_finds_the_loss_under_each_weaker_rule(rule):
    with pytest.raises(EntryLostError):
        search_states(rule)


@pytest.mark.parametrize(("age_seconds", "expected"), [(0.5, LogPosition(2, 2)), (1.5, None)])
def test_position_counts_only_if_it_was_read_after_the_announcement(age_seconds, expected):
    status = PeerStatus(name="a", position=LogPosition(2, 2), position_age_seconds=age_seconds)
    peer = _Peer(channel=None, status=status, request_time=11.0)

    assert peer.get_status(since=10.0).position == expected
    assert peer.get_status(since=12.0) is None


def test_member_that_cannot_run_yields_its_start_to_another_lagging_one():
    best = PeerStatus(name="a", position=LogPosition(3, 3), is_member_running=True)
    failing = PeerStatus(name="b", position=LogPosition(2, 2), is_member_failing=True)
    lagging = PeerStatus(name="c", position=LogPosition(2, 2))

    assert decide_start(lagging, [best, failing], "abc", NO_OBJECTION) is Start.ANNOUNCE
    assert decide_start(failing, [best, lagging], "abc", NO_OBJECTION).startswith("a, whose")


def test_empty_member_resumes_only_if_too_few_members_with_a_log_can_run():
    best = PeerStatus(name="a", position=LogPosition(3, 3))
    empty = PeerStatus(name="b", position=LogPosition())
    for position in (best.position, LogPosition(2, 2)):
        holder = PeerStatus(name="c", position=position)
        assert decide_start(holder, [best, empty], "abc", NO_OBJECTION) is Start.ANNOUNCE
        assert "is newer" in decide_start(empty, [best, holder], "abc", NO_OBJECTION)
        failing = holder.model_copy(update={"is_member_failing": True})
        assert decide_start(empty, [best, failing], "abc", NO_OBJECTION) is Start.ANNOUNCE


def test_members_are_identified_without_a_published_name_or_after_a_move():
    members = [EtcdMember(1, "", ["a:1"]), EtcdMember(2, "b", ["b:1"]), EtcdMember(3, "", ["c:1"])]
    expected = dict(zip("abc", members, strict=True))

    assert identify_members(members, {"a": "a:1", "b": "b:1", "c": "c:1"}) == expected
    assert identify_members(members, {"a": "a:1", "b": "b:2", "c": "c:2"}) == expected
    for order in (members, members[::-1]):
        assert identify_members(order, {"c": "c:2", "b": "b:1", "a": "a:2"}) == expected
    for peer_urls in ({"a": "a:2", "x": "b:2", "c": "c:1"}, {"a": "a:1", "b": "b:1"}):
        with pytest.raises(LedgerUnavailableError, match="etcd_peer_address"):
            identify_members(members, peer_urls)
