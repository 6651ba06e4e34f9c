"""Keeps a data file that a reader cannot handle from ending a long-running process."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from polars.exceptions import PanicException

from ringvet.data.errors import DataError
from ringvet.errors import RingvetError


@contextmanager
def convert_unexpected_errors(path: Path) -> Iterator[None]:
    """Raise DataError for every exception from reading path but a RingvetError or an OSError."""
    try:
        yield
    except (RingvetError, OSError):
        raise
    except (Exception, PanicException) as error:  # PanicException is only a BaseException.
        raise DataError(f"{path} could not be read: {type(error).__name__}: {error}") from error
