"""A run's history on disk: RUN/history/NAME.jsonl, one JSON event a line.

RUN/history/objects holds the tensors with which the checker scores releases.
"""

import json
import os
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from ringvet.bench.history.membership import Json

HISTORY_DIRECTORY_NAME = "history"
OBJECT_DIRECTORY = Path(HISTORY_DIRECTORY_NAME, "objects")


class EventWriter:
    """Appends each event with one system call, so that SIGKILL loses none. Thread-safe."""

    def __init__(self, run_directory: Path, process_name: str) -> None:
        path = run_directory / HISTORY_DIRECTORY_NAME / f"{process_name}.jsonl"
        self._object_directory = run_directory / OBJECT_DIRECTORY
        self._object_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._process_name = process_name
        self._file = path.open("ab", buffering=0)

    def record(self, event: str, **fields: object) -> None:
        header = {"event": event, "process": self._process_name, "pid": os.getpid()}
        self._file.write(json.dumps({**header, "time": time.time(), **fields}).encode() + b"\n")

    def store_object(self, name: str, data: bytes) -> None:
        """Call before recording the event that names the object, since a crash may cut it short."""
        (self._object_directory / name).write_bytes(data)

    def close(self) -> None:
        self._file.close()


def read_json_lines(path: Path) -> Iterator[Json]:
    """Yield the objects in path. A line that a crash cut short is skipped."""
    with path.open("rb") as file:
        for line in file:
            with suppress(ValueError):
                yield json.loads(line)


@dataclass(frozen=True)
class RecordedHistory:
    """The exported ledger, and the events of all processes by type, each list in time order."""

    entries: list[Json]
    events: defaultdict[str, list[Json]]

    @classmethod
    def from_events(cls, entries: Iterable[Json], events: Iterable[Json]) -> "RecordedHistory":
        events_by_type = defaultdict(list)
        for event in sorted(events, key=lambda event: event["time"]):
            events_by_type[event["event"]].append(event)
        return cls(list(entries), events_by_type)


def load_history(run_directory: Path) -> RecordedHistory:
    paths = (run_directory / HISTORY_DIRECTORY_NAME).glob("*.jsonl")
    return RecordedHistory.from_events(
        read_json_lines(run_directory / "ledger.jsonl"),
        (event for path in paths for event in read_json_lines(path)),
    )
