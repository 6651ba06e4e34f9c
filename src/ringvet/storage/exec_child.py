"""A script that becomes the given program, and that Linux kills when its parent dies.

Usage: python exec_child.py PARENT_PID PROGRAM [ARGUMENT...]

Calling prctl between fork and exec in the parent instead is unsafe, because gRPC runs threads.
"""

import ctypes
import os
import signal
import sys

PR_SET_PDEATHSIG = 1

if __name__ == "__main__":
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() == int(sys.argv[1]):
        os.execv(sys.argv[2], sys.argv[2:])
