"""The task of a running bank that prunes its old end layers."""

import asyncio

import structlog

from ringvet.bank.pruned_end_layers import EndLayerBackups
from ringvet.bank.view import RingView
from ringvet.concurrency import run_in_daemon_thread
from ringvet.consortium.config import BankConfig
from ringvet.errors import RingvetError
from ringvet.protocol.state import RingState

logger = structlog.get_logger()

PRUNING_INTERVAL_SECONDS = 5.0


def list_used_turns(state: RingState, bank: str) -> set[int]:
    """Return the turns whose end layers the tip, a served release or the open audit needs."""
    turn_ids = {turns[bank] for turns in state.release_turns.values() if bank in turns}
    for release_id in (None, *state.open_attempts):
        turn_ids.update(state.list_lineage_turns(bank, release_id)[:1])
    return turn_ids


async def prune_continuously(
    config: BankConfig, backups: EndLayerBackups, view: RingView, bank: str
) -> None:
    await view.changes.wait_until(lambda: view.state and config.end_layer_backups)
    last_message = None
    while True:
        try:
            used_ids = list_used_turns(view.state, bank) if view.state else None
            for path in [] if used_ids is None else backups.list_prunable_paths(used_ids):
                await run_in_daemon_thread(backups.prune_version, path)
            last_message = None
        except (OSError, RingvetError) as error:
            if str(error) != last_message:
                logger.error("end_layers_not_pruned", error=(last_message := str(error)))
        await asyncio.sleep(PRUNING_INTERVAL_SECONDS)
