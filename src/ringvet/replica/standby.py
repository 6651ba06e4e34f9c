"""Keeps a follower ready to open a turn as soon as it leads."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from ringvet.ledger.entry_log import EntryLogError
from ringvet.ledger.ledger import CorruptEntryError
from ringvet.replica.leader.stream_tracker import StreamTracker
from ringvet.replica.log import RingLog
from ringvet.replica.store import CheckpointStore
from ringvet.vetting.policy import Policy

PREPARATION_INTERVAL_SECONDS = 10.0


async def prepare_vetting_state(
    log: RingLog, store: CheckpointStore, tracker: StreamTracker, policy: Policy
) -> None:
    """Fill the caches from which a leader builds the next turn's context.

    From empty caches that takes seconds, and more in a larger ring, whose opening turns are all
    measured again.
    """
    # The tracker would skip a summary that is absent, and every later state would lack it.
    if not (store.missing or store.lost):
        await tracker.get_suspect_directions(log.state)
    await log.fold.evidence.load_updates()
    await asyncio.to_thread(policy.build_context, log.fold.evidence.build_history(log.state))


async def prepare_continuously(
    log: RingLog,
    store: CheckpointStore,
    tracker: StreamTracker,
    policy: Policy,
    is_leading: Callable[[], bool],
) -> None:
    """Prepare while a turn trains, since a hand-off needs the follower's cores for its receipt."""

    def is_training() -> bool:
        attempt = log.state.attempt if log.length else None
        return attempt is not None and attempt.candidate is None

    while True:
        await asyncio.sleep(PREPARATION_INTERVAL_SECONDS)
        await log.changes.wait_until(lambda: is_training() and not is_leading())
        with suppress(EntryLogError, CorruptEntryError):  # The ledger's own tasks repair its file.
            await prepare_vetting_state(log, store, tracker, policy)
