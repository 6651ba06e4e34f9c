"""Crashes, pauses and write errors at named steps, armed through files in the run directory."""

import errno
import os
import signal
import sqlite3
from contextlib import suppress
from pathlib import Path

from ringvet.bench.history.events import EventWriter


class FailpointBoard:
    """The files through which the runner arms failpoints and the processes claim them."""

    def __init__(self, run_directory: Path) -> None:
        self._directory = run_directory / "failpoints"
        self._directory.mkdir(parents=True, exist_ok=True)

    def arm_step(self, step: str, signal_number: signal.Signals = signal.SIGKILL) -> None:
        """Make the next process that reaches step send signal_number to itself, once."""
        self.disarm_step(step)
        self.pop_victim(step)
        (self._directory / f"{step}.armed").symlink_to(signal_number.name)

    def disarm_step(self, step: str) -> None:
        (self._directory / f"{step}.armed").unlink(missing_ok=True)

    def claim_step(self, step: str, process_name: str) -> signal.Signals | None:
        """Return the signal if step was armed. At most one process gets it."""
        claimed_path = self._directory / f"{step}.claimed"
        try:
            (self._directory / f"{step}.armed").rename(claimed_path)
        except FileNotFoundError:
            return None
        signal_number = signal.Signals[claimed_path.readlink().name]
        with suppress(FileExistsError):
            (self._directory / f"{step}.victim").symlink_to(process_name)
        return signal_number

    def pop_victim(self, step: str) -> str | None:
        """Return the name of the process that claimed step, once, or None if none has."""
        path = self._directory / f"{step}.victim"
        if not path.is_symlink():
            return None
        process_name = path.readlink().name
        path.unlink()
        return process_name

    def get_full_disk_path(self, process_name: str) -> Path:
        """Return the file during whose existence the writes of process_name fail with ENOSPC."""
        return self._directory / f"{process_name}.full"


class FailpointHook:
    """The hook inside one replica or bank. Steps that both roles share get the role as prefix."""

    def __init__(self, board: FailpointBoard, writer: EventWriter, role: str, name: str) -> None:
        self._board, self._writer, self._role, self._name = board, writer, role, name
        self._reached_steps: set[str] = set()

    def __call__(self, failpoint: str) -> None:
        step = f"{self._role}.{failpoint}" if failpoint.startswith("file.") else failpoint
        if step not in self._reached_steps:
            self._reached_steps.add(step)
            self._writer.record("step_reached", step=step)
        if signal_number := self._board.claim_step(step, self._name):
            self._writer.record("step_failed", step=step, signal=signal_number.name)
            os.kill(os.getpid(), signal_number)
        full_disk_path = self._board.get_full_disk_path(self._name)
        if failpoint == "file.before_fsync" and full_disk_path.exists():
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        if failpoint == "ledger.before_write" and full_disk_path.exists():
            raise sqlite3.OperationalError("database or disk is full")
