"""Receives the delta of each turn that this bank expects to vet, before it has a seat.

The next bank to train also warms up its connection to the leader.
"""

import asyncio
from contextlib import suppress

from ringvet.bank.workspace import Workspace
from ringvet.concurrency import run_until_first_completes
from ringvet.errors import RingvetError
from ringvet.model.schedule import TurnPlan
from ringvet.protocol.order import select_verifiers
from ringvet.protocol.state import Attempt
from ringvet.transport.client import RingClient
from ringvet.transport.delta_feed import DeltaPrefetch


async def prefetch_deltas(workspace: Workspace, client: RingClient) -> None:
    """Run until cancelled."""
    changes = workspace.view.changes
    while True:
        attempt = workspace.state.attempt
        if attempt and _is_seat_expected(workspace, attempt):
            replicas = client.order_sources(workspace.choose_source())
            await run_until_first_completes(
                client.run_prefetch(DeltaPrefetch(attempt), replicas),
                _build_candidate(workspace, attempt),
                _warm_up_connection(workspace, client, attempt),
            )
        else:
            await changes.wait()


def _is_seat_expected(workspace: Workspace, attempt: Attempt) -> bool:
    return (
        workspace.view.leader is not None
        and attempt.slot is not None
        and attempt.candidate is None
        and workspace.name in select_verifiers(workspace.state, attempt.slot.bank, (), None)
    )


async def _warm_up_connection(workspace: Workspace, client: RingClient, attempt: Attempt) -> None:
    """Never returns. The first upload on a connection waits for TCP's slow start."""
    settings, opening, leader = (
        workspace.participant.settings,
        attempt.opening,
        workspace.view.leader,
    )
    is_next = workspace.name in select_verifiers(workspace.state, opening.bank, (), None)[:1]
    if is_next and leader and opening.plan and settings.turn_kind == "split":
        row_count = TurnPlan.model_validate_json(opening.plan).batch_row_count
        await client.warm_up_connection(leader, row_count * settings.model.cut_width)
    await asyncio.Future()


async def _build_candidate(workspace: Workspace, attempt: Attempt) -> None:
    """Apply the delta once it is sealed, which precedes the seating. Return once attempt closes."""
    changes, cache = workspace.view.changes, workspace.cache

    def is_closed() -> bool:
        return workspace.state.attempt is not attempt or workspace.view.leader is None

    await changes.wait_until(lambda: attempt.candidate or is_closed())
    parent = workspace.state.checkpoints.get(attempt.opening.parent_id)
    if attempt.candidate and not is_closed() and parent and parent.digest in cache.weights:
        with suppress(RingvetError):  # The verifier repeats it, and reports the error.
            await cache.get_weights(attempt.candidate.digest)
    await changes.wait_until(is_closed)
