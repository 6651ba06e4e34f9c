"""Starts the follower and its standby, and starts each again if it dies or hangs."""

import os
import subprocess
import sys
import threading
from contextlib import suppress
from pathlib import Path

from pydantic import Field

from ringvet.protocol.document import Document
from ringvet.protocol.model_status import SharedParts
from ringvet.serving.following.plan import SLOT_COUNT, PlanFile, read_clock

CHECK_INTERVAL_SECONDS = 0.5
HANG_TIMEOUT_SECONDS = 60.0
"""Without a heartbeat. It exceeds a start on a busy machine and the verification of every model.
The other follower polls meanwhile, so this delays no flag."""


class FollowedExport(Document):
    directory: Path
    parts: SharedParts
    start_time: float = Field(default_factory=read_clock)


class FollowerTask(Document):
    config_path: Path
    plan_descriptor: int
    log_level: str
    export: FollowedExport | None = None
    """None follows the bank's current model."""
    slot_index: int = 0
    """In the plan file. The follower with a slot other than 0 is the standby."""


class FollowerProcesses:
    def __init__(self, task: FollowerTask) -> None:
        self._owner_pid, self._stopping = os.getpid(), threading.Event()
        self._threads = [
            _FollowerThread(task.model_copy(update={"slot_index": index}), self._stopping)
            for index in range(SLOT_COUNT)
        ]

    def stop(self) -> None:
        """In a forked copy of the owner, this leaves the followers running."""
        if os.getpid() == self._owner_pid:
            self._stopping.set()
            for thread in self._threads:
                thread.join()


class _FollowerThread(threading.Thread):
    def __init__(self, task: FollowerTask, stopping: threading.Event) -> None:
        super().__init__(name="follower", daemon=True)
        self._plan_file = PlanFile(task.plan_descriptor)
        self._task, self._stopping = task, stopping
        self._process = self._start_process()
        self.start()

    def _start_process(self) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(
            [sys.executable, "-Pm", "ringvet.serving.following.follower"],
            stdin=subprocess.PIPE,
            pass_fds=[self._task.plan_descriptor],
            env={"GRPC_VERBOSITY": "NONE", **os.environ},
            process_group=0,  # Ctrl-C reaches only the owner.
        )
        assert process.stdin is not None
        with suppress(BrokenPipeError):
            process.stdin.write(self._task.to_bytes() + b"\n")
            process.stdin.flush()
        return process

    def run(self) -> None:
        start_time = read_clock()
        while not self._stopping.wait(CHECK_INTERVAL_SECONDS):
            heartbeat_time = self._plan_file.read_heartbeat_time(self._task.slot_index)
            silent_seconds = read_clock() - max(start_time, heartbeat_time)
            if self._process.poll() is not None or silent_seconds > HANG_TIMEOUT_SECONDS:
                self._kill_process()
                with suppress(OSError):  # The next check tries again.
                    self._process, start_time = self._start_process(), read_clock()
        self._kill_process()

    def _kill_process(self) -> None:
        with suppress(BrokenPipeError), self._process:
            self._process.kill()
