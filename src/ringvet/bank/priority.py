"""Pauses a bank's audit while the bank trains or verifies, since the ring waits only for those."""

import asyncio
import threading
from collections.abc import Awaitable, Callable
from typing import Any

from torch.overrides import TorchFunctionMode

from ringvet.concurrency import ComputeThread, Parameters, Result

MAX_PAUSE_SECONDS = 1.0
"""For each tensor operation, in case its caller holds a lock that the turn needs."""


class PriorityGate:
    """Open unless a job of run_first is running. Call run_first from one task only."""

    def __init__(self) -> None:
        self.open_for_tasks, self.open_for_threads = asyncio.Event(), threading.Event()
        self._open()

    def _open(self) -> None:
        self.open_for_tasks.set()
        self.open_for_threads.set()

    async def run_first(self, job: Awaitable[None]) -> None:
        self.open_for_tasks.clear()
        self.open_for_threads.clear()
        try:
            await job
        finally:
            self._open()


class GatedThread(ComputeThread):
    """Its calls wait before each tensor operation until gate is open."""

    def __init__(self, name: str, gate: PriorityGate) -> None:
        super().__init__(name)
        self._mode = _GatedOperations(gate)

    async def run(
        self,
        function: Callable[Parameters, Result],
        *args: Parameters.args,
        **kwargs: Parameters.kwargs,
    ) -> Result:
        def call_function() -> Result:
            with self._mode:  # A mode applies only to the thread that enters it.
                return function(*args, **kwargs)

        return await super().run(call_function)


class _GatedOperations(TorchFunctionMode):
    def __init__(self, gate: PriorityGate) -> None:
        super().__init__()
        self._gate = gate

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        self._gate.open_for_threads.wait(MAX_PAUSE_SECONDS)
        return func(*args, **(kwargs or {}))
