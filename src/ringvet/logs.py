"""Structured logging: one JSON object per line on standard error."""

import json
import sys
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import structlog


class LossyLogger(structlog.WriteLogger):
    """Drops an event that cannot be written, so that a full log disk does not stop the process."""

    def msg(self, message: str) -> None:
        with suppress(OSError):
            super().msg(message)

    debug = info = warning = error = exception = critical = msg


def configure_logging(process_name: str, minimum_level: str = "info") -> None:
    """Send every later log event of this process to standard error, tagged with process_name."""
    structlog.configure(
        processors=[
            lambda _logger, _method, event: {"process": process_name, **event},
            structlog.processors.add_log_level,
            structlog.processors.TimeStamper(key="unix_seconds"),
            structlog.processors.format_exc_info,
            structlog.processors.JSONRenderer(),
        ],
        logger_factory=lambda *_: LossyLogger(sys.stderr),
        wrapper_class=structlog.make_filtering_bound_logger(minimum_level),
    )


def read_log_events(path: Path, byte_offset: int = 0) -> Iterator[dict[str, Any]]:
    """Yield the events in a log file, skipping what libraries printed between them."""
    with path.open(errors="replace") as file:
        file.seek(byte_offset)
        for line in file:
            if line.startswith('{"process"'):
                with suppress(json.JSONDecodeError):
                    yield json.loads(line)
