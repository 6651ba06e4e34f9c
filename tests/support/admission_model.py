"""Replicas reduced to their Raft logs, admitted by the real rule from statuses of any age."""

import random
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import cache
from itertools import combinations, product
from pathlib import Path
from tempfile import TemporaryDirectory

from ringvet.bench.faults.torn_writes import tear_raft_log
from ringvet.ledger.etcd_wal import LogPosition, read_log_position
from ringvet.protocol.voting import get_majority
from ringvet.replica.recovery.admission import PeerStatus, Start, decide_start
from ringvet.replica.recovery.witnesses import WitnessSummary
from tests.support.etcd_segments import create_entry_record, write_segment

NO_OBJECTION = WitnessSummary(3, [], is_grace_over=True, newest=None)
"""Every bank has connected, and none shows an entry."""
FIRST_LOG = (1, 2)

Log = tuple[int, ...]
"""The term of each entry."""
Rule = Callable[[PeerStatus, list[PeerStatus], list[str], WitnessSummary], Start | str]


class EntryLostError(Exception):
    """Some quorum of the running members could elect a leader without a committed entry."""


def get_position(log: Log) -> LogPosition:
    return LogPosition(log[-1], len(log)) if log else LogPosition()


@cache
def read_torn_position(intact: LogPosition, torn: LogPosition) -> LogPosition:
    """Return what the real reader finds in a log that ends with a torn entry."""
    with TemporaryDirectory() as name:
        write_segment(Path(name), [create_entry_record(*intact[:2])])
        tear_raft_log(Path(name), torn, random.Random(hash(torn)))
        return read_log_position(Path(name))


@dataclass
class ModelReplica:
    name: str
    log: Log = FIRST_LOG
    torn_position: LogPosition | None = None
    """What the replica reads after a torn write, until its member starts and truncates the log."""
    is_log_discarded: bool = False
    is_damaged: bool = False
    """From the loss of data until the member has caught up. The rule never sees it."""
    phase: str = "running"
    """stopped, announced, joining, admitted or running."""
    has_quorum: bool = False
    statuses: dict[str, PeerStatus] = field(default_factory=dict)
    snapshots: list[tuple[Log, bool]] = field(default_factory=lambda: [((), False)])

    def get_status(self) -> PeerStatus:
        position = self.torn_position or get_position(self.log)
        return PeerStatus(
            name=self.name,
            is_member_running=self.phase not in ("stopped", "joining"),
            has_quorum=self.has_quorum,
            position=None if self.phase == "joining" else position,
            is_log_discarded=self.is_log_discarded,
        )


class ClusterModel:
    """Any step may be delayed indefinitely. Fewer than a quorum are damaged at a time."""

    def __init__(
        self, replica_count: int, seed: int, rule: Rule = decide_start, read_torn=read_torn_position
    ) -> None:
        self._read_torn, self._tear_generator = read_torn, random.Random(f"tear {seed}")
        self.replicas = [ModelReplica(str(index)) for index in range(replica_count)]
        self.quorum = get_majority(replica_count)
        self.committed: Log = FIRST_LOG
        self.resume_count = 0
        self._term, self._generator, self._rule = FIRST_LOG[-1], random.Random(seed), rule

    def list_running(self) -> list[ModelReplica]:
        return [replica for replica in self.replicas if replica.phase == "running"]

    def run_random_steps(self, step_count: int) -> None:
        steps = [self.poll, self.advance, self.replicate, self.crash]
        for index in range(step_count):
            # Long pauses of one kind of step on one replica reach the rare interleavings.
            if index % 60 == 0:
                choices = list(product(steps, self.replicas))
                weights = [
                    weight * self._generator.choice((1, 1, 0.01))
                    for weight, _ in product((8, 6, 2, 1), self.replicas)
                ]
            ((step, replica),) = self._generator.choices(choices, weights)
            step(replica)
            self.check_quorums()

    def check_quorums(self) -> None:
        for members in combinations(self.list_running(), self.quorum):
            best = max((member.log for member in members), key=get_position)
            if best[: len(self.committed)] != self.committed:
                raise EntryLostError(f"{members} lack {self.committed}")

    def poll(self, replica: ModelReplica, peer: ModelReplica | None = None) -> None:
        peer = peer or self._generator.choice(self.replicas)
        if peer is not replica and replica.phase != "running":
            replica.statuses[peer.name] = peer.get_status()

    def advance(self, replica: ModelReplica) -> None:
        if replica.phase == "admitted":
            replica.phase, replica.torn_position = "running", None
        elif replica.phase == "joining":
            replica.phase = "stopped"
            if len(self.list_running()) >= self.quorum:
                self.append_entry(self._generator.sample(self.list_running(), self.quorum))
                replica.log, replica.is_log_discarded, replica.is_damaged = (), True, False
                replica.phase = "admitted"
        elif replica.phase != "running":
            self._decide(replica)

    def _decide(self, replica: ModelReplica) -> None:
        names, peers = [item.name for item in self.replicas], list(replica.statuses.values())
        decision = self._rule(replica.get_status(), peers, names, NO_OBJECTION)
        if decision is Start.ANNOUNCE:
            replica.phase, replica.statuses = "announced", {}
        elif decision is Start.JOIN:
            replica.phase = "joining"
        elif isinstance(decision, Start):
            replica.phase = "admitted"
            self.resume_count += 1
        elif len(peers) == len(names) - 1:
            replica.phase = "stopped"

    def replicate(self, replica: ModelReplica) -> None:
        """A quorum elects a leader, whose entry reaches all of it or only a part."""
        replica.has_quorum = False
        if len(running := self.list_running()) >= self.quorum:
            voters = self._generator.sample(running, self.quorum)
            self.append_entry(voters, self._generator.choice((1, self.quorum, self.quorum)))

    def append_entry(self, voters: list[ModelReplica], copy_count: int | None = None) -> None:
        self._term += 1
        voters.sort(key=lambda voter: get_position(voter.log), reverse=True)
        log = (*voters[0].log, self._term)
        for voter in voters[:copy_count]:
            voter.snapshots.append((voter.log, voter.is_log_discarded))
            voter.log = log
        if len(voters[:copy_count]) == self.quorum:
            self.committed = log
            for voter in voters:
                voter.is_damaged, voter.is_log_discarded, voter.has_quorum = False, False, True

    def crash(self, replica: ModelReplica) -> None:
        """A torn write was never acknowledged, so any number of replicas may have one."""
        if replica.phase == "running" and replica.log and self._tear_generator.random() < 0.5:
            newest = max(get_position(item.log) for item in self.replicas)
            intact = get_position(replica.log)
            torn = max(newest, intact._replace(raft_index=intact.raft_index + 1))
            replica.torn_position = self._read_torn(intact, torn)
        replica.phase, replica.has_quorum, replica.statuses = "stopped", False, {}
        other_damage_count = sum(item.is_damaged for item in self.replicas if item is not replica)
        if other_damage_count + 1 < self.quorum and self._generator.random() < 0.7:
            replica.log, replica.is_log_discarded = self._generator.choice(replica.snapshots)
            replica.is_damaged, replica.torn_position = True, None

    def run_without_faults(self, round_count: int) -> None:
        for _ in range(round_count):
            for replica in self.replicas:
                replica.has_quorum = replica.phase == "running" and (
                    len(self.list_running()) >= self.quorum
                )
            for replica in self.replicas:
                for peer in self.replicas:
                    self.poll(replica, peer)
                self.advance(replica)
                self.check_quorums()
