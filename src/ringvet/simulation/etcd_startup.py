"""Ends a simulation whose etcd cannot start. A deployed replica waits for its operator instead."""

import time

from ringvet.simulation.processes import ProcessFailedError
from ringvet.transport.client import RingClient

FAILURE_TIMEOUT_SECONDS = 5.0
"""Long enough for the etcd of a killed simulation to release its ports."""
_OPERATOR_PREFIX = "an operator: "


class EtcdStartupCheck:
    def __init__(self) -> None:
        self._first_failure_times: dict[str, float] = {}

    async def raise_failure(self, client: RingClient) -> None:
        """Call repeatedly until the cluster has answered for the first time."""
        for name, status in (await client.get_statuses()).items():
            if status and status.activity.awaiting.startswith(f"{_OPERATOR_PREFIX}etcd "):
                now = time.monotonic()
                if now - self._first_failure_times.setdefault(name, now) > FAILURE_TIMEOUT_SECONDS:
                    cause = status.activity.awaiting.removeprefix(_OPERATOR_PREFIX)
                    raise ProcessFailedError(f"replica {name}: {cause}")
