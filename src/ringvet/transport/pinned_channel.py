"""A gRPC channel whose address and trust anchor can change."""

import asyncio
from collections.abc import Callable
from functools import cache, partialmethod
from typing import Any, Self

import grpc


class PinnedChannel(grpc.aio.Channel):
    """Starts each call on a connection to the current address, with the current trust anchor.

    Earlier calls run to their end: closing their channel would cancel the callers' tasks. Whoever
    holds a stream without a timeout must end it when the anchor changes.
    """

    def __init__(
        self,
        get_address_and_anchor: Callable[[], tuple[str, str]],
        open_channel: Callable[[str, str], grpc.aio.Channel],
    ) -> None:
        self._get_key, self._open_channel = get_address_and_anchor, open_channel
        self._channels: dict[tuple[str, str], grpc.aio.Channel] = {}

    def _get_channel(self) -> grpc.aio.Channel:
        if (key := self._get_key()) not in self._channels:
            self._channels[key] = self._open_channel(*key)
        return self._channels[key]

    def _create_method(self, call_type: str, *arguments: Any, **options: Any) -> Any:
        get_method = cache(lambda channel: getattr(channel, call_type)(*arguments, **options))
        return lambda *args, **kwargs: get_method(self._get_channel())(*args, **kwargs)

    unary_unary: Any = partialmethod(_create_method, "unary_unary")
    unary_stream: Any = partialmethod(_create_method, "unary_stream")
    stream_unary: Any = partialmethod(_create_method, "stream_unary")
    stream_stream: Any = partialmethod(_create_method, "stream_stream")

    def get_state(self, try_to_connect: bool = False) -> grpc.ChannelConnectivity:
        return self._get_channel().get_state(try_to_connect)

    async def wait_for_state_change(self, last_observed_state: grpc.ChannelConnectivity) -> None:
        await self._get_channel().wait_for_state_change(last_observed_state)

    async def channel_ready(self) -> None:
        await self._get_channel().channel_ready()

    async def close(self, grace: float | None = None) -> None:
        await asyncio.gather(*(channel.close(grace) for channel in self._channels.values()))

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()
