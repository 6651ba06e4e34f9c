"""Connects a member to the replicas that its configuration and its roster list."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack
from typing import Any, TypeVar

from ringvet.consortium.acknowledged_commands import load_entries, refuse_reused_id, store_entry
from ringvet.consortium.config import ClientConfig
from ringvet.consortium.expiry import RENEWAL_ADVICE, list_expired_names
from ringvet.consortium.replica_addresses import ReplicaAddresses
from ringvet.protocol.commands import Action
from ringvet.protocol.state import RingState
from ringvet.transport.client import COMMAND_TIMEOUT_SECONDS, ClusterUnavailableError, RingClient
from ringvet.transport.credentials import Credentials
from ringvet.transport.witnessing import show_entry_continuously

Result = TypeVar("Result")


def create_client(config: ClientConfig, credentials: Credentials | None = None) -> RingClient:
    """Return a client of every replica but the member itself. Use it as a context manager."""
    credentials = credentials or config.load_credentials()
    name = credentials.identity.name
    return RingClient(ReplicaAddresses(config, credentials.roster, excluded_name=name), credentials)


def _handle_loop_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """Log context, unless it reports the completion of a call that an earlier call_ring cancelled.

    gRPC has one poller for all loops, which passes that completion to the call's closed loop.
    """
    is_from_poller = "PollerCompletionQueue._handle_events" in context["message"]
    if not (is_from_poller and str(context.get("exception")) == "Event loop is closed"):
        loop.default_exception_handler(context)


def call_ring(config: ClientConfig, call: Callable[[RingClient], Awaitable[Result]]) -> Result:
    """Run call on a new event loop, with a client of every replica."""
    credentials = config.load_credentials()

    async def run_call() -> Result:
        asyncio.get_running_loop().set_exception_handler(_handle_loop_exception)
        addresses = ReplicaAddresses(config, credentials.roster)
        async with RingClient(addresses, credentials) as client, AsyncExitStack() as stack:
            for entry in load_entries(config)[-1:]:
                await stack.enter_async_context(
                    show_entry_continuously(addresses, credentials, entry)
                )
            return await call(client)

    try:
        return asyncio.run(run_call())
    except ClusterUnavailableError as error:
        advice = "`ringvet status` shows what is awaited; `ringvet doctor` tests the links."
        if names := ", ".join(list_expired_names(credentials)):
            advice = f"Expired certificates: {names}. {RENEWAL_ADVICE}"
        raise type(error)(f"{error}\n{advice}") from error


def fetch_state(config: ClientConfig) -> RingState:
    return call_ring(config, RingClient.get_state)


def submit_command(
    config: ClientConfig, action: Action, timeout_seconds: float | None = None
) -> bool:
    timeout_seconds = timeout_seconds or COMMAND_TIMEOUT_SECONDS

    async def submit_and_store(client: RingClient) -> bool:
        await refuse_reused_id(config, client, action)
        is_new = await client.submit_command(action, timeout_seconds)
        await store_entry(config, client, action)
        return is_new

    return call_ring(config, submit_and_store)
