"""Makes a command independent of the locale, standard streams and working directory of its job."""

import gc
import io
import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager

_STANDARD_ERROR_DESCRIPTOR = 2


def prepare_environment() -> None:
    """Call before the process opens a file or starts a child."""
    os.environ.setdefault("GRPC_VERBOSITY", "NONE")  # Its errors also arrive as call statuses.
    # Child interpreters start with -c or -m, and would import modules from the working directory.
    os.environ["PYTHONSAFEPATH"] = "1"
    # A file that got the descriptor of a closed standard stream would receive that stream's output.
    while (null_descriptor := os.open(os.devnull, os.O_RDWR)) <= _STANDARD_ERROR_DESCRIPTOR:
        os.set_inheritable(null_descriptor, True)
    os.close(null_descriptor)
    sys.stdout = sys.stdout or os.fdopen(1, "w")
    sys.stderr = sys.stderr or os.fdopen(2, "w")
    for stream in (sys.stdout, sys.stderr):
        if isinstance(stream, io.TextIOWrapper):
            stream.reconfigure(errors="backslashreplace")


@contextmanager
def freeze_imports() -> Iterator[None]:
    """Keep the garbage collector from scanning the modules imported inside, then or at exit."""
    gc.disable()
    try:
        yield
    finally:
        gc.freeze()
        gc.enable()
