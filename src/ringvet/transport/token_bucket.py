"""A rate limit that permits bursts."""

import asyncio
from time import monotonic


class TokenBucket:
    """The count may be negative, for a cost that is only known afterwards."""

    def __init__(self, tokens_per_second: float, capacity: float) -> None:
        self._tokens_per_second, self._capacity = tokens_per_second, capacity
        self._token_count, self._refill_time = capacity, monotonic()
        self._waiters = asyncio.Lock()
        self.waited_seconds = 0.0
        """The total time for which consume has waited."""

    def get_token_count(self) -> float:
        self.add(0)
        return self._token_count

    def add(self, token_count: float) -> None:
        now = monotonic()
        refill_count = (now - self._refill_time) * self._tokens_per_second
        refilled_count = min(self._capacity, self._token_count + refill_count)
        self._token_count = min(self._capacity, refilled_count + token_count)
        self._refill_time = now

    async def consume(self, token_count: float) -> None:
        """Wait until the count is not negative, then take token_count. Waiters go in order."""
        async with self._waiters:
            if (seconds := -self.get_token_count() / self._tokens_per_second) > 0:
                start_time = monotonic()
                try:
                    await asyncio.sleep(seconds)
                finally:
                    self.waited_seconds += monotonic() - start_time
            self.add(-token_count)
