"""What machine 0 exchanges with every machine, in order. No message has a key or a command."""

from typing import Any

from ringvet.consortium.documents import Grant, SigningRequest
from ringvet.protocol.document import Digest, Document


class Registration(Document):
    machine_index: int
    plan_digest: Digest
    requests: tuple[SigningRequest, ...]


class Admission(Document):
    """One grant for each request, in order, unless the run cannot start."""

    grants: tuple[Grant, ...] = ()
    failure: str | None = None


class Conclusion(Document):
    failure: str | None = None


class Hardware(Document):
    """Measured with the device, threads and number format of the machine's replica."""

    processor: str
    thread_count: int
    compute_dtype: str
    matrix_gigaflops: float
    int8_gigaflops: float | None = None
    """If the replica trains in int8."""
    memory_gigabytes_per_second: float


class Network(Document):
    megabits_per_second: float
    round_trip_seconds: float


class MachineDescription(Document):
    """Written beside a machine's logs when it starts, and never sent."""

    index: int
    started_at: float
    core_count: int
    members: tuple[str, ...]
    hardware: Hardware | None


class MachineReport(Document):
    """The answer to the Conclusion. If it comes before that, it has a failure and ends the run."""

    failure: str | None = None
    hardware: Hardware | None = None
    used_memory_peak_bytes: int = 0
    peak_memory_bytes: dict[str, int] = {}  # noqa: RUF012
    disk_bytes: dict[str, int] = {}  # noqa: RUF012
    """A replica's objects, or a bank's data file and state."""
    events: tuple[dict[str, Any], ...] = ()
