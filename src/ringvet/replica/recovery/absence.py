"""How long a forced recovery still waits for a replica that does not answer."""

import asyncio
from collections.abc import Callable, Mapping, Sequence

from ringvet.consortium.config import split_address

PROBE_INTERVAL_SECONDS = 1.0
# Counting probes instead of seconds keeps a pause of this process from ending the wait.
MAX_FAILED_PROBE_COUNT = 30


async def is_port_open(address: str) -> bool:
    """A proxy accepts a connection for a dead replica too, but then closes it."""
    writer = None
    try:
        async with asyncio.timeout(PROBE_INTERVAL_SECONDS):
            reader, writer = await asyncio.open_connection(*split_address(address))
            return bool(await reader.read(1))
    except TimeoutError:
        return writer is not None
    except OSError:
        return False
    finally:
        if writer:
            writer.close()


class AbsenceTimer:
    """A replica that is starting looks like a lost one. An open port shows that it is not lost."""

    def __init__(
        self, addresses: Mapping[str, str], list_absent_names: Callable[[], Sequence[str]]
    ) -> None:
        """list_absent_names returns nothing while no recovery is requested."""
        self._addresses, self._list_absent_names = addresses, list_absent_names
        self._failure_counts: dict[str, int] = {}

    def get_remaining_seconds(self, name: str) -> float:
        return (MAX_FAILED_PROBE_COUNT - self._failure_counts.get(name, 0)) * PROBE_INTERVAL_SECONDS

    async def probe_continuously(self) -> None:
        while True:
            names = self._list_absent_names()
            _, *results = await asyncio.gather(
                asyncio.sleep(PROBE_INTERVAL_SECONDS),
                *(is_port_open(self._addresses[name]) for name in names),
            )
            self._failure_counts = {
                name: self._failure_counts.get(name, 0) + 1
                for name, is_open in zip(names, results, strict=True)
                if not is_open
            }
