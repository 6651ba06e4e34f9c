"""Every reachable state of three replicas under an admission rule, with statuses of any age.

The model allows more than a real cluster does: no status reports a quorum, a join or an
announcement may begin at any time, and no empty log counts as lost. A member runs as soon as it is
admitted, which covers a later start, because a running member need not take part in any commit.
"""

from collections.abc import Iterator
from functools import cache
from itertools import combinations
from typing import NamedTuple

from ringvet.replica.recovery.admission import PeerStatus, Start
from tests.support.admission_model import NO_OBJECTION, EntryLostError, Rule, get_position

NAMES = ["a", "b", "c"]
Report = tuple[bool, int | None] | None
"""Whether a member is running or announced, and its log length."""
NO_REPORTS: tuple[Report, ...] = (None,) * len(NAMES)


class Replica(NamedTuple):
    length: int
    is_damaged: bool = False
    phase: str = "running"
    reports: tuple[Report, ...] = NO_REPORTS

    def get_report(self) -> Report:
        return (False, None) if self.phase == "joining" else (self.phase != "stopped", self.length)


class State(NamedTuple):
    committed_length: int
    replicas: tuple[Replica, ...]

    def replace_replica(self, index: int, *fields) -> "State":
        replicas = (*self.replicas[:index], Replica(*fields), *self.replicas[index + 1 :])
        return State(self.committed_length, replicas)

    def commit(self, quorum: tuple[int, ...], length: int) -> "State":
        replicas = (Replica(length) if i in quorum else old for i, old in enumerate(self.replicas))
        return State(length, tuple(replicas))

    def list_quorums(self) -> list[tuple[int, ...]]:
        running = [index for index, item in enumerate(self.replicas) if item.phase == "running"]
        return list(combinations(running, 2))


@cache
def is_admitted(rule: Rule, index: int, own: Report, reports: tuple[Report, ...]) -> bool:
    def create_status(name: str, is_running: bool, length: int | None) -> PeerStatus:
        position = None if length is None else get_position((2,) * length)
        return PeerStatus(
            name=name, is_member_running=is_running, position=position, is_log_discarded=True
        )

    peers = [create_status(name, *item) for name, item in zip(NAMES, reports, strict=True) if item]
    decision = rule(create_status(NAMES[index], *own), peers, NAMES, NO_OBJECTION)
    return decision in (Start.RESUME, Start.BOOTSTRAP)


def iterate_successors(state: State, rule: Rule, max_length: int) -> Iterator[State]:
    quorums = state.list_quorums()
    for quorum in quorums:
        yield state.commit(quorum, state.committed_length)
        yield state.commit(quorum, min(state.committed_length + 1, max_length))
    for index, replica in enumerate(state.replicas):
        length, is_damaged, phase, reports = replica
        peers = {i: peer for i, peer in enumerate(state.replicas) if i != index}
        yield state.replace_replica(index, length, is_damaged, "stopped")
        if not any(peer.is_damaged for peer in peers.values()):
            yield from (state.replace_replica(index, old, True, "stopped") for old in range(length))
        if phase == "joining" and quorums:
            yield state.commit(quorums[0], state.committed_length).replace_replica(index, 0)
        if phase in ("joining", "running"):
            continue
        yield state.replace_replica(index, length, is_damaged, "joining")
        yield state.replace_replica(index, length, is_damaged, "announced")
        for i, peer in peers.items():
            new_reports = (*reports[:i], peer.get_report(), *reports[i + 1 :])
            if is_admitted(rule, index, replica.get_report(), new_reports):
                yield state.replace_replica(index, length, is_damaged, "running")
            elif reports == NO_REPORTS:
                yield state.replace_replica(index, length, is_damaged, phase, new_reports)


def search_states(rule: Rule, max_length: int = 2) -> int:
    """Return the number of states, or raise EntryLostError."""
    states = [State(1, (Replica(1),) * len(NAMES))]
    visited = set(states)
    for state in states:
        for quorum in state.list_quorums():
            if all(state.replicas[index].length < state.committed_length for index in quorum):
                raise EntryLostError(str(state))
        new_states = set(iterate_successors(state, rule, max_length)) - visited
        visited |= new_states
        states += new_states
    return len(states)
