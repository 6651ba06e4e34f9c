"""Structured logging: one JSON object per line on standard error."""

import json
import os
import queue
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import structlog

MAX_QUEUED_EVENT_COUNT, FLUSH_TIMEOUT_SECONDS = 1000, 2.0


class LossyLogger(structlog.WriteLogger):
    """Drops an event that cannot be written, so that a full log disk does not stop the process."""

    def msg(self, message: str) -> None:
        with suppress(OSError):
            super().msg(message)

    debug = info = warning = error = exception = critical = msg


class QueuedLogger:
    """Writes on a daemon thread, so that a hung disk or a full pipe blocks no caller.

    It drops the events beyond MAX_QUEUED_EVENT_COUNT, and those that cannot be written.
    """

    def __init__(self, descriptor: int) -> None:
        self._descriptor, self._messages = descriptor, queue.Queue[str](MAX_QUEUED_EVENT_COUNT)
        threading.Thread(target=self._write_messages, name="log", daemon=True).start()

    def msg(self, message: str) -> None:
        with suppress(queue.Full):
            self._messages.put_nowait(message)

    debug = info = warning = error = exception = critical = msg

    def wait_for_writes(self) -> None:
        (thread := threading.Thread(target=self._messages.join, daemon=True)).start()
        thread.join(FLUSH_TIMEOUT_SECONDS)

    def _write_messages(self) -> None:
        while True:
            data = f"{self._messages.get()}\n".encode()
            with suppress(OSError):
                while data:  # A blocked write to sys.stderr would hold its lock at the exit.
                    data = data[os.write(self._descriptor, data) :]
            self._messages.task_done()


@contextmanager
def log_in_background(process_name: str, minimum_level: str = "info") -> Iterator[None]:
    """Call configure_logging with a QueuedLogger, which a forked child cannot use."""
    configure_logging(process_name, minimum_level, writer := QueuedLogger(sys.stderr.fileno()))
    try:
        yield
    finally:
        writer.wait_for_writes()


def configure_logging(
    process_name: str, minimum_level: str = "info", writer: QueuedLogger | None = None
) -> None:
    """Send every later log event of this process to standard error, tagged with process_name."""
    structlog.configure(
        processors=[
            lambda _logger, _method, event: {"process": process_name, **event},
            structlog.processors.add_log_level,
            structlog.processors.TimeStamper(key="unix_seconds"),
            structlog.processors.format_exc_info,
            structlog.processors.JSONRenderer(),
        ],
        logger_factory=lambda *_: writer or LossyLogger(sys.stderr),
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
