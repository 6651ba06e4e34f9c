"""A script that becomes the given program, and that Linux kills when its parent dies.

Usage: python exec_child.py PARENT_PID PROGRAM [ARGUMENT...]

Calling prctl between fork and exec in the parent instead is unsafe, because gRPC runs threads.
"""

import ctypes
import os
import signal
import sys

PR_SET_PDEATHSIG = 1


def build_launcher_arguments() -> list[str]:
    """Return what precedes a command that must die with the calling thread."""
    return [sys.executable, "-IS", __file__, str(os.getpid())]


def bind_to_parent(parent_pid: int) -> bool:
    """Have Linux kill this process when its parent dies. Return False if it has died already."""
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    return os.getppid() == parent_pid


if __name__ == "__main__" and bind_to_parent(int(sys.argv[1])):
    os.execv(sys.argv[2], sys.argv[2:])
