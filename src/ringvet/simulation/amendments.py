"""Amends the schema of a simulated ring, all of whose banks belong to one user."""

from pathlib import Path

from ringvet.bank.amendments import give_consent
from ringvet.consortium.acknowledged_commands import store_entry
from ringvet.consortium.amendments import plan_amendment, require_no_other_amendment
from ringvet.consortium.connection import create_client
from ringvet.data.schema import Schema
from ringvet.logs import read_log_events
from ringvet.protocol.amendments.rules import list_awaited_banks, list_unconsenting_banks
from ringvet.settings import LearningSettings
from ringvet.simulation.cluster import LocalCluster
from ringvet.transport.client import RingClient


async def give_consents(cluster: LocalCluster, names: list[str]) -> None:
    for name in filter(cluster.bank_configs.__contains__, names):
        async with create_client(config := cluster.bank_configs[name]) as client:
            await give_consent(config, client)


async def advance_amendment(cluster: LocalCluster, client: RingClient, schema: Schema) -> bool:
    """Take the next step towards schema. Return whether the ring and its running banks have it."""
    state = await client.get_state()
    if state.amendments.pending and not list_awaited_banks(state):
        return False
    if (amendment := plan_amendment(state, schema)).columns:
        require_no_other_amendment(state, amendment)
        await client.submit_command(amendment)
        await store_entry(cluster.operator_config, client, amendment)
        return False
    if not state.amendments.pending:  # An operator's own amendment is left to the user.
        await give_consents(cluster, list_unconsenting_banks(state, state.amendments.revealing_id))
    columns = LearningSettings.model_validate_json(state.settings).data_schema.columns
    return bool(state.amendments.pending) or all(
        _count_loaded_columns(cluster.children[name].log_path) == len(columns)
        for name in filter(state.is_active, cluster.bank_configs)
        if cluster.children[name].should_run
    )


def _count_loaded_columns(log_path: Path) -> int:
    events = read_log_events(log_path) if log_path.exists() else ()
    counts = [int(item["column_count"]) for item in events if item["event"] == "settings_loaded"]
    return counts[-1] if counts else 0
