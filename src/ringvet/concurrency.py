"""asyncio building blocks that replicas and banks share."""

import asyncio
import signal
import threading
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Container, Coroutine, Iterable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from typing import Any, Generic, ParamSpec, TypeVar

import uvloop

Item = TypeVar("Item")
Result = TypeVar("Result")
Parameters = ParamSpec("Parameters")

CANCEL_INTERVAL_SECONDS = 2.0
"""Longer than a task's clean-up, which a further cancellation would cut short."""


class ChangeNotifier:
    """Wakes tasks that wait for a condition on shared state."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify(self) -> None:
        self._event.set()
        self._event = asyncio.Event()

    async def wait(self, timeout_seconds: float | None = None) -> None:
        """Return at the next change, or after timeout_seconds."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self._event.wait()

    async def wait_until(self, predicate: Callable[[], object]) -> None:
        while not predicate():
            await self._event.wait()


class ComputeThread:
    """Runs blocking calls in order on one thread, so that heartbeats continue meanwhile.

    A call that has started always finishes before the next one, even if its caller is cancelled.
    """

    def __init__(self, name: str) -> None:
        self._executor = ThreadPoolExecutor(1, name)

    async def run(
        self,
        function: Callable[Parameters, Result],
        *args: Parameters.args,
        **kwargs: Parameters.kwargs,
    ) -> Result:
        return await asyncio.wrap_future(self._executor.submit(function, *args, **kwargs))


def run_in_daemon_thread(function: Callable[..., Result], *arguments: object) -> Awaitable[Result]:
    """For a call that may never return, such as one to a hung volume. It cannot prevent an exit."""
    future = Future[Result]()
    future.set_running_or_notify_cancel()

    def run_function() -> None:
        try:
            future.set_result(function(*arguments))
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return asyncio.wrap_future(future)


class AsyncCache(Generic[Result]):
    """A least-recently-used cache whose loads are shared and outlive a cancelled caller.

    The values of list_pinned_keys are neither evicted nor counted against capacity.
    """

    def __init__(
        self, capacity: int, list_pinned_keys: Callable[[], Container[str]] = tuple
    ) -> None:
        self._capacity, self._list_pinned_keys = capacity, list_pinned_keys
        self._values: OrderedDict[str, Result] = OrderedDict()
        self._loads: dict[str, asyncio.Task[Result]] = {}

    def __contains__(self, key: str | None) -> bool:
        return key in self._values or key in self._loads

    def peek(self, key: str) -> Result | None:
        return self._values.get(key)

    def put(self, key: str, value: Result) -> None:
        self._values[key] = value
        self._values.move_to_end(key)
        pinned_keys = self._list_pinned_keys()
        newest_keys = [item for item in reversed(self._values) if item not in pinned_keys]
        for evicted_key in newest_keys[self._capacity :]:
            del self._values[evicted_key]

    async def get(self, key: str, load: Callable[[str], Awaitable[Result]]) -> Result:
        if key in self._values:
            self._values.move_to_end(key)
            return self._values[key]
        if key not in self._loads:
            self._loads[key] = task = asyncio.create_task(self._load(key, load))
            task.add_done_callback(lambda done: done.cancelled() or done.exception())
        return await asyncio.shield(self._loads[key])

    async def read(self, key: str, load: Callable[[str], Awaitable[Result]]) -> Result:
        """Like get, but a value that is loaded is not cached, so it evicts nothing."""
        # As tasks, a long chain of loads that call read cannot reach the recursion limit.
        return await (self.get(key, load) if key in self else asyncio.ensure_future(load(key)))

    def clear(self) -> None:
        self._values.clear()

    async def _load(self, key: str, load: Callable[[str], Awaitable[Result]]) -> Result:
        try:
            value = await load(key)
            self.put(key, value)
            return value
        finally:
            del self._loads[key]


class SharedCall:
    """Runs function at most once in interval_seconds, for all who wait.

    Each caller gets the outcome of a run that began after its own call.
    """

    def __init__(self, function: Callable[[], Awaitable[None]], interval_seconds: float) -> None:
        self._function, self._interval_seconds = function, interval_seconds
        self._next_run: asyncio.Task[None] | None = None
        self._next_time = 0.0

    async def wait_for_run(self) -> None:
        if self._next_run is None:
            self._next_run = asyncio.create_task(self._run_function())
            self._next_run.add_done_callback(lambda done: done.cancelled() or done.exception())
        await asyncio.shield(self._next_run)

    async def _run_function(self) -> None:
        loop = asyncio.get_running_loop()
        await asyncio.sleep(self._next_time - loop.time())
        self._next_run, self._next_time = None, loop.time() + self._interval_seconds
        await self._function()


async def cancel_tasks(tasks: Sequence[asyncio.Task[Any]]) -> None:
    """Cancel tasks repeatedly, until all of them have ended.

    A cancellation can be lost: gather, wait_for, TaskGroup and gRPC report a simultaneous result
    or error in its place, after which a retry loop continues.
    """
    timer: asyncio.TimerHandle

    def request_cancellation() -> None:
        nonlocal timer
        for task in tasks:
            task.cancel()
        timer = asyncio.get_running_loop().call_later(CANCEL_INTERVAL_SECONDS, request_cancellation)

    request_cancellation()
    try:
        await asyncio.gather(*tasks, return_exceptions=True)
    finally:
        timer.cancel()


async def run_until_first_completes(*coroutines: Coroutine[Any, Any, Result]) -> Result:
    """Return the result of the first coroutine to return or raise, and cancel the others."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        await cancel_tasks(tasks)
    return next(task for task in tasks if task in done).result()


async def run_for_each(
    function: Callable[[Item], Coroutine[Any, Any, None]],
    list_items: Callable[[], Iterable[Item]],
    changes: ChangeNotifier,
) -> None:
    """Keep one call of function running for each item, and return when a call returns or raises.

    changes must be notified whenever the result of list_items changes.
    """
    tasks: dict[Item, asyncio.Task[None]] = {}

    async def wait_for_change() -> None:
        await changes.wait_until(lambda: set(list_items()) != tasks.keys())

    async def wait_for_task() -> None:
        await asyncio.wait(
            [*tasks.values(), asyncio.Future[None]()], return_when=asyncio.FIRST_COMPLETED
        )

    try:
        while not (done := [task for task in tasks.values() if task.done()]):
            items = list(list_items())
            if obsolete := [tasks.pop(item) for item in list(tasks) if item not in items]:
                await cancel_tasks(obsolete)
            tasks |= {
                item: asyncio.create_task(function(item)) for item in items if item not in tasks
            }
            await run_until_first_completes(wait_for_change(), wait_for_task())
        done[0].result()
    finally:
        await cancel_tasks(list(tasks.values()))


async def map_concurrently(
    function: Callable[[Item], Awaitable[object]], items: Iterable[Item], limit: int
) -> None:
    """Call function for items in order, limit at a time. An error cancels the other calls."""
    iterator = iter(items)

    async def process_items() -> None:
        for item in iterator:
            await function(item)

    tasks = [asyncio.create_task(process_items()) for _ in range(limit)]
    try:
        await asyncio.gather(*tasks)
    finally:
        await cancel_tasks(tasks)


def run_until_signalled(service: Coroutine[Any, Any, None]) -> None:
    """Run service on a new event loop, and cancel it on SIGTERM or SIGINT."""

    async def run_service() -> None:
        stop_requested = asyncio.Event()
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, stop_requested.set)
        await run_until_first_completes(service, stop_requested.wait())

    uvloop.run(run_service())
