"""Loads the --output directories of a run, which may have been stopped or still be running."""

import json
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from ringvet.bench.ring.figures import Event
from ringvet.bench.ring.machine import MACHINE_FILE
from ringvet.bench.ring.messages import MachineDescription
from ringvet.bench.ring.operator import LEDGER_FILE, RUN_FILE, RunDescription
from ringvet.bench.ring.sampler import SAMPLE_FILE
from ringvet.bench.ring.turns import TurnLog
from ringvet.bench.ring.workload import plan_ring
from ringvet.errors import RingvetError
from ringvet.logs import read_log_events
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.records import RunStarted
from ringvet.settings import LearningSettings

Series = NDArray[np.float64]


def read_complete_lines(path: Path) -> list[bytes]:
    """Leave out a last line that was being written when the file was copied."""
    return path.read_bytes().split(b"\n")[:-1] if path.exists() else []


class MachineSamples:
    """The counters of one machine, with one value for each sampling interval."""

    def __init__(self, directory: Path) -> None:
        content = (directory / MACHINE_FILE).read_bytes()
        self.description = MachineDescription.model_validate_json(content)
        self.samples = [json.loads(line) for line in read_complete_lines(directory / SAMPLE_FILE)]
        if len(self.samples) < 2:
            raise RingvetError(f"{directory / SAMPLE_FILE} has fewer than 2 samples")
        self.times = np.array([sample["time"] for sample in self.samples])
        self.durations = np.diff(self.times, prepend=2 * self.times[0] - self.times[1]).clip(1e-3)

    def get_counter(self, name: str) -> Series:
        return np.array([sample.get(name, 0) for sample in self.samples], float)

    def get_process_milliseconds(self, member: str) -> Series:
        return np.array([item.get("processes", {}).get(member, 0) for item in self.samples], float)

    def compute_mean(self, cumulative: Series, start: float, end: float) -> float:
        """Return the mean rate from start to end of a series that is cumulative over times."""
        first, last = np.interp((start, end), self.times, cumulative)
        return float(last - first) / max(end - start, 1e-6)


class Recording:
    def __init__(self, directories: Sequence[Path]) -> None:
        origin = next((path for path in directories if (path / RUN_FILE).exists()), None)
        if origin is None:
            raise RingvetError(f"no directory has {RUN_FILE}. Name the --output of machine 0.")
        self.run = RunDescription.model_validate_json((origin / RUN_FILE).read_bytes())
        self.log = self._load_ledger(origin / LEDGER_FILE)
        self.turns = self.log.list_measured_turns()
        if not self.turns:
            raise RingvetError(f"{origin / LEDGER_FILE} has no turn after the warm-up")
        paths = [path / "run" for path in directories if (path / "run" / MACHINE_FILE).exists()]
        self.machines = {
            member: machine
            for machine in map(MachineSamples, paths)
            for member in machine.description.members
        }
        """By the name of each member."""
        indexes = {machine.description.index for machine in self.machines.values()}
        if missing := sorted(set(range(len(self.run.workload.hosts))) - indexes):
            raise RingvetError(f"the --output directories of the machines {missing} are missing")
        self.events_by_member: dict[str, list[Event]] = defaultdict(list)
        self._events_by_name: dict[str, list[Event]] = defaultdict(list)
        events = (
            event
            for path in paths
            for log_path in path.glob("*/*/log.jsonl")
            for event in read_log_events(log_path)
        )
        for event in sorted(events, key=lambda event: event["unix_seconds"]):
            self.events_by_member[event["process"]].append(event)
            self._events_by_name[event["event"]].append(event)
        self._indexes: dict[tuple[str, str | None], dict[object, dict[str, Event]]] = {}

    def _load_ledger(self, path: Path) -> TurnLog:
        entries = [LedgerEntry.from_bytes(line) for line in read_complete_lines(path)]
        if not (entries and isinstance(record := entries[0].record, RunStarted)):
            raise RingvetError(f"{path} has no entries, so the ring never started")
        settings = LearningSettings.model_validate_json(record.charter.settings)
        plan = replace(plan_ring(self.run.workload), settings=settings, rules=record.charter.rules)
        log = TurnLog(plan)
        for entry in entries:
            log.add_entry(entry)
        return log

    def list_events(self, name: str) -> list[Event]:
        return self._events_by_name[name]

    def find_events(
        self, name: str, key: str | None = None, value: object = None
    ) -> dict[str, Event]:
        """Return each member's first event of that name whose field key has value."""
        if (name, key) not in self._indexes:
            index = self._indexes[name, key] = defaultdict(dict)
            for event in self.list_events(name):
                index[key and event.get(key)].setdefault(event["process"], event)
        return self._indexes[name, key].get(value, {})

    def find_times(
        self, name: str, key: str | None = None, value: object = None
    ) -> dict[str, float]:
        events = self.find_events(name, key, value)
        return {member: event["unix_seconds"] for member, event in events.items()}

    def find_training(self, attempt_id: int) -> Event | None:
        """Return the leader's training_finished event, unless the turn ended before that."""
        events = self.find_events("training_finished", "attempt_id", attempt_id)
        return next(iter(events.values()), None)
