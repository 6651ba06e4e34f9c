"""What a follower tells the processes that score, and the shared memory through which it does."""

import math
import os
import struct
import time
import weakref
from collections.abc import Sequence
from pathlib import Path
from typing import Generic, TypeVar

from blake3 import blake3
from pydantic import Field

from ringvet.protocol.document import Document
from ringvet.protocol.model_status import SharedParts
from ringvet.serving.following.withdrawal_grace import WithdrawalGrace

_HEADER = struct.Struct("<32sI")
_HEARTBEAT = struct.Struct("<d")
_REGION_BYTES, _SLOT_BYTES = 1 << 23, 3 << 23
"""A slot has a region each for a heartbeat, a plan and parts. Only written pages take memory."""
SLOT_COUNT = 2
"""One for the follower, and one for its standby."""
SILENCE_TIMEOUT_SECONDS = 3.3
"""Without a heartbeat of any follower, after which no shared part scores. Together with the
interval between two polls, it is below the 5 s in which a flag must apply."""

Content = TypeVar("Content", bound=Document)


def read_clock() -> float:
    """Return seconds on a clock that all processes share, and that runs during a suspension."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class ModelSource(Document):
    directory: Path
    file_digest: str = ""
    """Distinguishes two exports that were written to directory."""


class ServingPlan(Document):
    creation_time: float = Field(default_factory=read_clock)
    model: ModelSource | None = None
    fallback: ModelSource | None = None
    """A model without a backbone, which is kept loaded for a flag or for stale knowledge."""
    local_model: ModelSource | None = None
    """A model without any shared part, which is kept loaded for the silence of all followers."""
    shadow: ModelSource | None = None
    is_fixed: bool = False
    """Whether model scores whole or not at all."""
    requires_heartbeat: bool = False
    """Whether SILENCE_TIMEOUT_SECONDS applies."""
    flag_times: dict[str, float] = {}  # noqa: RUF012
    """By the key of each flagged part, a read_clock() at which it was not yet flagged."""
    confirmation_time: float | None = None
    """A read_clock() before which every flag is in flag_times. None if there is no such time."""
    ledger_position: tuple[int, int] = (0, 0)
    """The epoch and the length of the ledger at confirmation_time."""
    withdrawal_grace: WithdrawalGrace | None = None
    """As of confirmation_time, for a follower that takes over."""
    max_age_seconds: float | None = None
    """The age of confirmation_time from which no backbone scores. None is no limit."""
    start_time: float | None = None
    """If set, max_age_seconds counts from this read_clock() while confirmation_time is None."""
    is_refused: bool = False
    """Whether the ring's last answer denied this member, as after its removal."""
    problem: str | None = None
    """Why the model may be absent or out of date."""

    def list_sources(self) -> tuple[ModelSource | None, ...]:
        """Return the models that a worker holds, in the order in which it loads them."""
        return self.fallback, self.model, self.local_model

    def get_recency(self) -> tuple[tuple[int, int], float, float]:
        """Of two plans, the one with the greater result knows every flag of the other."""
        confirmation_time = -math.inf if self.confirmation_time is None else self.confirmation_time
        return self.ledger_position, confirmation_time, self.creation_time


class PlannedParts(Document):
    """The parts of the models that a worker may hold, even after their files are deleted."""

    items: tuple[SharedParts, ...]


class _Region(Generic[Content]):
    """One document that has one writer, and is overwritten in place."""

    def __init__(self, descriptor: int, offset: int, content_type: type[Content]) -> None:
        self._descriptor, self._offset, self._content_type = descriptor, offset, content_type
        self._latest: tuple[bytes, Content | None] = bytes(_HEADER.size), None

    def write_content(self, content: Content) -> None:
        data = content.to_bytes()
        data = _HEADER.pack(blake3(data).digest(), len(data)) + data
        if len(data) > _REGION_BYTES:
            raise OSError(f"{type(content).__name__} has {len(data)} bytes, over {_REGION_BYTES}")
        os.pwrite(self._descriptor, data, self._offset)

    def read_content(self) -> Content | None:
        """Return the last content that was read whole, or None before the first."""
        header = os.pread(self._descriptor, _HEADER.size, self._offset)
        if header != self._latest[0]:
            digest, byte_count = _HEADER.unpack(header)
            data = os.pread(self._descriptor, byte_count, self._offset + _HEADER.size)
            if blake3(data).digest() == digest:
                self._latest = header, self._content_type.model_validate_json(data)
        return self._latest[1]


class PlanFile:
    """A file in memory, so that no disk can delay a flag. Each slot has one writer."""

    def __init__(self, descriptor: int | None = None, slot_index: int = 0) -> None:
        """Open the plan file with descriptor, or for None create one, which this object owns."""
        if descriptor is None:
            descriptor = os.memfd_create("ringvet-plan")
            weakref.finalize(self, os.close, descriptor).atexit = False  # Threads still read it.
            os.ftruncate(descriptor, SLOT_COUNT * _SLOT_BYTES)
        self.descriptor, self.slot_index = descriptor, slot_index
        offsets = range(_REGION_BYTES, SLOT_COUNT * _SLOT_BYTES, _SLOT_BYTES)
        self._plans = [_Region(descriptor, offset, ServingPlan) for offset in offsets]
        self._parts = [_Region(descriptor, item + _REGION_BYTES, PlannedParts) for item in offsets]

    def write_plan(self, plan: ServingPlan) -> None:
        self._plans[self.slot_index].write_content(plan)

    def read_plan(self) -> ServingPlan | None:
        """Return the most recent plan of any slot, or None before the first."""
        plans = filter(None, (region.read_content() for region in self._plans))
        return max(plans, key=ServingPlan.get_recency, default=None)

    def write_parts(self, parts: Sequence[SharedParts]) -> None:
        self._parts[self.slot_index].write_content(PlannedParts(items=tuple(parts)))

    def read_parts(self, slot_index: int) -> Sequence[SharedParts]:
        content = self._parts[slot_index].read_content()
        return content.items if content else ()

    def write_heartbeat(self, heartbeat_time: float) -> None:
        os.pwrite(self.descriptor, _HEARTBEAT.pack(heartbeat_time), self.slot_index * _SLOT_BYTES)

    def read_heartbeat_time(self, slot_index: int | None = None) -> float:
        """Return the last heartbeat in slot_index, or for None in any slot. 0 is none."""
        if slot_index is None:
            return max(map(self.read_heartbeat_time, range(SLOT_COUNT)))
        data = os.pread(self.descriptor, _HEARTBEAT.size, slot_index * _SLOT_BYTES)
        return float(_HEARTBEAT.unpack(data)[0])
