"""What a follower tells the processes that score, and the file through which it does."""

import math
import os
import struct
import time
from pathlib import Path
from typing import IO

from blake3 import blake3
from pydantic import Field

from ringvet.protocol.document import Document

_HEADER = struct.Struct("<32sI")
_HEARTBEAT = struct.Struct("<d")
_SLOT_BYTES = 1 << 20
SLOT_COUNT = 2
"""One for the follower, and one for its standby."""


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
    shadow: ModelSource | None = None
    flag_times: dict[str, float] = {}  # noqa: RUF012
    """By the key of each flagged part, a read_clock() at which it was not yet flagged."""
    confirmation_time: float | None = None
    """A read_clock() before which every flag is in flag_times. None if the ring never answered."""
    ledger_position: tuple[int, int] = (0, 0)
    """The epoch and the length of the ledger at confirmation_time."""
    max_age_seconds: float | None = None
    """The age of confirmation_time from which no backbone scores. None is no limit."""
    problem: str | None = None
    """Why the model may be absent or out of date."""

    def get_recency(self) -> tuple[tuple[int, int], float, float]:
        """Of two plans, the one with the greater result knows every flag of the other."""
        confirmation_time = -math.inf if self.confirmation_time is None else self.confirmation_time
        return self.ledger_position, confirmation_time, self.creation_time


class PlanFile:
    """Each slot has one writer. It is overwritten in place, so a full disk cannot delay a flag."""

    def __init__(self, file: IO[bytes], slot_index: int = 0) -> None:
        self._file, self._descriptor, self.slot_index = file, file.fileno(), slot_index
        self._latest: list[tuple[bytes, ServingPlan | None]] = [(b"", None)] * SLOT_COUNT

    def reserve_space(self) -> None:
        os.posix_fallocate(self._descriptor, 0, SLOT_COUNT * _SLOT_BYTES)

    def write_plan(self, plan: ServingPlan) -> None:
        data = plan.to_bytes()
        data = _HEADER.pack(blake3(data).digest(), len(data)) + data
        if _HEARTBEAT.size + len(data) > _SLOT_BYTES:
            raise OSError(f"a plan with {len(plan.flag_times)} flags exceeds {_SLOT_BYTES} bytes")
        os.pwrite(self._descriptor, data, self.slot_index * _SLOT_BYTES + _HEARTBEAT.size)

    def read_plan(self) -> ServingPlan | None:
        """Return the most recent plan that was read whole, or None before the first."""
        plans = filter(None, map(self._read_slot, range(SLOT_COUNT)))
        return max(plans, key=ServingPlan.get_recency, default=None)

    def write_heartbeat(self) -> None:
        os.pwrite(self._descriptor, _HEARTBEAT.pack(read_clock()), self.slot_index * _SLOT_BYTES)

    def read_heartbeat_time(self) -> float:
        data = os.pread(self._descriptor, _HEARTBEAT.size, self.slot_index * _SLOT_BYTES)
        return float(_HEARTBEAT.unpack(data)[0])

    def _read_slot(self, slot_index: int) -> ServingPlan | None:
        offset = slot_index * _SLOT_BYTES + _HEARTBEAT.size
        header = os.pread(self._descriptor, _HEADER.size, offset)
        if header != self._latest[slot_index][0]:
            digest, byte_count = _HEADER.unpack(header)
            data = os.pread(self._descriptor, byte_count, offset + _HEADER.size)
            if blake3(data).digest() == digest:
                self._latest[slot_index] = header, ServingPlan.model_validate_json(data)
        return self._latest[slot_index][1]
