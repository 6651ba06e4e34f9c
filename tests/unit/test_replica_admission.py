from itertools import combinations

import pytest
from hypothesis import given
from hypothesis import strategies as st

from ringvet.replica.recovery.admission import PeerStatus, Start, decide_start
from ringvet.replica.recovery.layout import Epoch
from ringvet.replica.recovery.member import identify_members
from ringvet.replica.recovery.witnesses import WitnessSummary
from ringvet.storage.etcd_client import EtcdMember
from ringvet.storage.etcd_wal import LogPosition
from ringvet.storage.ledger import LedgerUnavailableError

CONFIRMED = WitnessSummary(3, [], has_majority=True, is_grace_over=True, newest=None)
positions = st.sampled_from([(0, 0), (2, 5), (2, 9), (3, 7)])


@given(st.sampled_from([3, 5, 7]).flatmap(lambda n: st.lists(positions, min_size=n, max_size=n)))
def test_admitted_members_form_a_quorum_and_every_quorum_holds_a_best_log(log_ends):
    statuses = [
        PeerStatus(
            name=str(index),
            public_key="",
            epoch=Epoch(),
            ledger_length=0,
            position=LogPosition(*end),
        )
        for index, end in enumerate(log_ends)
    ]
    names, quorum = [status.name for status in statuses], len(statuses) // 2 + 1

    admitted = [
        own.position[:2]
        for own in statuses
        if isinstance(decide_start(own, [s for s in statuses if s != own], names, CONFIRMED), Start)
    ]

    assert len(admitted) >= quorum
    assert all(max(log_ends) in members for members in combinations(admitted, quorum))


def test_members_are_identified_without_a_published_name_or_after_a_move():
    members = [EtcdMember(1, "", ["a:1"]), EtcdMember(2, "b", ["b:1"]), EtcdMember(3, "", ["c:1"])]
    expected = dict(zip("abc", members, strict=True))

    assert identify_members(members, {"a": "a:1", "b": "b:1", "c": "c:1"}) == expected
    assert identify_members(members, {"a": "a:1", "b": "b:2", "c": "c:2"}) == expected
    with pytest.raises(LedgerUnavailableError, match="etcd_peer_address"):
        identify_members(members, {"a": "a:2", "b": "b:1", "c": "c:2"})
