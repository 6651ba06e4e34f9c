"""The last step of a rolling upgrade: the ledger takes the version that every member supports."""

from ringvet.consortium.config import ClientConfig
from ringvet.consortium.connection import call_ring, submit_command
from ringvet.consortium.status import ClusterStatus, fetch_status
from ringvet.consortium.status_warnings import format_names
from ringvet.errors import RingvetError
from ringvet.protocol import records
from ringvet.protocol.commands import UpgradeLedger
from ringvet.protocol.identity import Role
from ringvet.protocol.state import RingState
from ringvet.transport.client import RingClient


def list_unready_members(state: RingState, status: ClusterStatus, version: int) -> list[str]:
    """Return the replicas and active banks that do not report support for version."""
    ready_names, outdated_banks = set[str](), set[str]()
    for name, replica in status.replicas.items():
        if replica and replica.ledger_version >= version:
            ready_names |= {name, *replica.connected_banks}
            outdated_banks.update(replica.outdated_banks)
    names = state.list_members(Role.REPLICA) + state.list_members(Role.BANK)
    return [name for name in names if name not in ready_names or name in outdated_banks]


def upgrade_ledger(config: ClientConfig) -> str:
    """Return what was done. Raises RingvetError, and changes nothing, if a member is not ready."""

    async def fetch_state_and_status(client: RingClient) -> tuple[RingState, ClusterStatus]:
        return await client.get_state(), await fetch_status(client)

    (state, status), version = call_ring(config, fetch_state_and_status), records.LEDGER_VERSION
    if state.version == version:
        return f"The ledger has version {version}, the newest that this release supports."
    if names := list_unready_members(state, status, version):
        raise RingvetError(
            f"the ledger stays at version {state.version}, since these members are not connected "
            f"or do not support version {version}: {format_names(names)}. Upgrade and start them, "
            "or suspend the banks among them."
        )
    submit_command(config, UpgradeLedger(version=version))
    return f"The ledger has version {version}. No member can return to an earlier release."
