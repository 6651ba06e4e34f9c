"""Kills or freezes a run's first leader, with its etcd member, in the middle of a turn."""

import signal
import time
from pathlib import Path

import psutil
import structlog

from ringvet.storage.failpoints import set_failpoint_hook

DOWNTIME_SECONDS = 20.0
"""Much longer than a failover, so that the restarted replica has no part in it."""


def arm_leader_failure(
    marker_directory: Path, turn_number: int, is_frozen: bool, role: str, name: str
) -> None:
    """A ProcessInitializer. turn_number is at least 2: the turn before it gives its length."""
    marker_path, frame_counts = marker_directory / f"{name}.killed", list[int]()

    def count_frames(failpoint: str) -> None:
        if failpoint == "leader.after_run_started" or (
            frame_counts and failpoint == "leader.after_attempt_opened.train"
        ):
            frame_counts.append(0)
        elif frame_counts and failpoint == "leader.training_step":
            frame_counts[-1] += 1
            if len(frame_counts) > turn_number and 2 * frame_counts[-1] >= frame_counts[-2]:
                marker_path.touch()
                structlog.get_logger().warning("leader_killed")
                for process in (*psutil.Process().children(), psutil.Process()):
                    process.send_signal(signal.SIGSTOP if is_frozen else signal.SIGKILL)

    if marker_path.exists():
        time.sleep(DOWNTIME_SECONDS)
    elif role == "replica":
        set_failpoint_hook(count_frames)
