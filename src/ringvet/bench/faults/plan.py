"""The faults that a run may inject, and the seeded sequence in which it draws them."""

import random
from collections.abc import Iterator
from dataclasses import dataclass
from enum import StrEnum
from typing import Self

from pydantic import PositiveFloat, PositiveInt

from ringvet.errors import RingvetError
from ringvet.protocol.document import Document


class FaultKind(StrEnum):
    KILL = "kill"
    PAUSE = "pause"
    PARTITION = "partition"
    PARTITION_INBOUND = "partition_inbound"
    PARTITION_OUTBOUND = "partition_outbound"
    DELAY = "delay"
    THROTTLE = "throttle"
    DISK_OLD = "disk_old"
    DISK_EMPTY = "disk_empty"
    DISK_CORRUPT = "disk_corrupt"
    DISK_FULL = "disk_full"
    CRASH_STEP = "crash_step"
    """SIGKILL at a named step of the commit path, of a rollback or of a release."""
    BLACKOUT = "blackout"
    """SIGKILL of every replica at once."""
    FLAG = "flag"
    """An operator flags a turn or a bank, so that other faults meet a rollback."""
    TORN_WRITE = "torn_write"
    """A power loss of every replica, which tears an unacknowledged write to the logs of one."""


class Target(StrEnum):
    BANK = "bank"
    TRAINER = "trainer"
    VERIFIER = "verifier"
    FOLLOWER = "follower"
    LEADER = "leader"
    ETCD = "etcd"


@dataclass(frozen=True)
class Fault:
    kind: FaultKind
    target: Target = Target.LEADER
    duration_seconds: float = 0.0
    seed: int = 0
    """Selects among the processes that match target, and among the files or steps."""


class InvalidFaultError(RingvetError):
    """A fault specification names an unknown kind or target."""


class FaultPlan(Document):
    kinds: tuple[FaultKind, ...] = tuple(FaultKind)
    targets: tuple[Target, ...] = tuple(Target)
    seed: int = 0
    mean_interval_seconds: PositiveFloat = 2.0
    max_duration_seconds: PositiveFloat = 4.0
    """Twice the heartbeat timeout, so that about half the faults end unnoticed."""
    max_concurrent_count: PositiveInt = 3
    replica_change_interval_seconds: PositiveFloat | None = None
    """The mean pause between two replacements or moves of a replica, beside the other faults.

    It tests the switch between etcd clusters, and needs 3 or more replicas. It is off by default,
    since such a run cannot be resumed.
    """

    @classmethod
    def parse(cls, specification: str, seed: int) -> Self:
        """Parse "all", or comma-separated kinds and targets such as "kill,pause,leader"."""
        words = {word.strip() for word in specification.split(",")} - {"all"}
        if unknown_words := words - {*FaultKind, *Target}:
            raise InvalidFaultError(
                f"--faults has the unknown value {min(unknown_words)!r}. Use all, or any of the "
                f"kinds {', '.join(FaultKind)} and the targets {', '.join(Target)}."
            )
        return cls(
            kinds=tuple(kind for kind in FaultKind if kind in words) or tuple(FaultKind),
            targets=tuple(target for target in Target if target in words) or tuple(Target),
            seed=seed,
        )

    def draw_faults(self) -> Iterator[tuple[float, Fault]]:
        """Yield each fault with the seconds to wait before it. Every kind comes once a round."""
        generator = random.Random(self.seed)
        while True:
            for kind in generator.sample(self.kinds, len(self.kinds)):
                fault = Fault(
                    kind=kind,
                    target=generator.choice(self.targets),
                    duration_seconds=generator.uniform(0, self.max_duration_seconds),
                    seed=generator.getrandbits(32),
                )
                yield generator.expovariate(1 / self.mean_interval_seconds), fault
