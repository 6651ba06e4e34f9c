"""Loads a bank's file again when it has been replaced."""

import asyncio
from collections.abc import Callable
from pathlib import Path
from typing import Generic, TypeVar

import structlog

from ringvet.data.tables.sources import SourceStatus, get_source_status
from ringvet.errors import RingvetError

logger = structlog.get_logger()

Loaded = TypeVar("Loaded")

POLL_INTERVAL_SECONDS = 2.0


class DataWatcher(Generic[Loaded]):
    """Keeps latest as the result of load for the newest content of path that was valid."""

    latest: Loaded

    def __init__(
        self, path: Path, load: Callable[[], Loaded], on_load: Callable[[Loaded], None]
    ) -> None:
        self._path, self._load, self._on_load = path, load, on_load
        self._attempted_status: SourceStatus | None = None

    async def load_data(self) -> None:
        """Raise whatever load raises. Call once before run."""
        self._attempted_status = await asyncio.to_thread(self._get_status)
        self.latest = await asyncio.to_thread(self._load)
        self._on_load(self.latest)

    async def run(self) -> None:
        """Load each new content once it has been unchanged for one POLL_INTERVAL_SECONDS."""
        previous_status = self._attempted_status
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            status = await asyncio.to_thread(self._get_status)
            if status == previous_status != self._attempted_status:
                try:
                    await self.load_data()
                except (RingvetError, OSError) as error:
                    logger.error(
                        "data_not_reloaded",
                        error=str(error),
                        detail="the bank keeps training on the rows that it loaded before",
                    )
            previous_status = status

    def _get_status(self) -> SourceStatus | None:
        """Return None while path is absent or unreadable; load reports the cause."""
        try:
            return get_source_status(self._path)
        except (RingvetError, OSError):
            return None
