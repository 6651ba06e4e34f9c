"""How Linux shares a core between a worker and the processes of lower priority."""

import ctypes
import os
import platform
import struct
from contextlib import suppress

from ringvet.storage.exec_child import bind_to_parent

WORKER_SLICE_NANOSECONDS = 500_000
_SCHED_SETATTR_NUMBERS = {"x86_64": 314, "aarch64": 274}
_SCHED_ATTR = struct.Struct("IIQiIQQQ")


def request_short_slice() -> None:
    """Let this thread preempt others when it wakes, instead of waiting up to 4 ms for their slice.

    Its share of the core stays the same. Linux before 6.12 ignores this, and Python has no binding.
    """
    number = _SCHED_SETATTR_NUMBERS.get(platform.machine())
    if number and platform.system() == "Linux" and os.sched_getscheduler(0) == os.SCHED_OTHER:
        fields = _SCHED_ATTR.size, os.SCHED_OTHER, 0, os.nice(0), 0, WORKER_SLICE_NANOSECONDS, 0, 0
        ctypes.CDLL(None).syscall(number, 0, _SCHED_ATTR.pack(*fields), 0)


def fork_idle_process() -> None:
    """Continue in a child of idle priority, which dies with this process.

    A worker preempts such a process at once, unlike one of any nice value. On busy cores its exit
    takes 45 s, so the supervisor waits for this process instead.
    """
    parent_pid = os.getpid()
    if child_pid := os.fork():
        os.waitpid(child_pid, 0)
        os._exit(1)
    if not bind_to_parent(parent_pid):
        os._exit(1)
    with suppress(OSError):
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
