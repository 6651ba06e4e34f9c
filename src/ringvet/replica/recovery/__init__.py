"""Opening a replica's ledger safely, whatever has happened to its disk. See docs/storage.md."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager

import grpc

from ringvet.consortium.config import ConfigError, ReplicaConfig
from ringvet.protocol.identity import Role, parse_certificate
from ringvet.protocol.records import Charter
from ringvet.replica.recovery.abandoned import log_undone_commands
from ringvet.replica.recovery.embedded import EmbeddedLedger
from ringvet.replica.recovery.layout import StateLayout
from ringvet.replica.recovery.ledger import ReplicaLedger
from ringvet.replica.recovery.replicated import ReplicatedLedger
from ringvet.replica.recovery.witnesses import StateGetter, Witnesses
from ringvet.storage.entry_log import EntryLogError, archive_database, open_entry_log
from ringvet.storage.etcd_binary import require_etcd
from ringvet.storage.etcd_client import CHANNEL_OPTIONS, EtcdClient
from ringvet.storage.etcd_ledger import LedgerDivergedError
from ringvet.storage.etcd_settings import EtcdSettings
from ringvet.storage.ledger import LedgerRewoundError
from ringvet.transport.access import AccessControl
from ringvet.transport.channels import create_channel
from ringvet.transport.credentials import Credentials
from ringvet.transport.witnessing import create_witness_handler

__all__ = ["ReplicaLedger", "open_ledger"]

ELECTION_TIMEOUT_FRACTION = 0.3
"""etcd's election timeout, relative to heartbeat_timeout_seconds."""
_LOOPBACK_BY_WILDCARD = {"0.0.0.0": "127.0.0.1", "[::]": "[::1]"}


def create_etcd_settings(config: ReplicaConfig, credentials: Credentials) -> EtcdSettings:
    name = credentials.identity.name
    timeout_seconds = config.timeouts.heartbeat_timeout_seconds
    return EtcdSettings(
        program=require_etcd(),
        name=name,
        state_directory=config.state_directory,
        peer_addresses={replica.name: replica.etcd_peer_address for replica in config.replicas},
        client_addresses={replica.name: replica.etcd_client_address for replica in config.replicas},
        peer_bind_address=config.etcd_peer_bind_address,
        client_bind_address=config.etcd_client_bind_address,
        identity_path=credentials.identity_path,
        get_trusted_pem=credentials.roster.get_trusted_pem,
        election_timeout_seconds=ELECTION_TIMEOUT_FRACTION * timeout_seconds,
    )


async def _connect_members(
    stack: AsyncExitStack, config: ReplicaConfig, credentials: Credentials
) -> dict[str, EtcdClient]:
    addresses = {replica.name: replica.etcd_client_address for replica in config.replicas}
    host, _, port = config.etcd_client_bind_address.rpartition(":")
    addresses[credentials.identity.name] = f"{_LOOPBACK_BY_WILDCARD.get(host, host)}:{port}"
    clients = {}
    for name, address in addresses.items():
        channel = create_channel(address, credentials, name, CHANNEL_OPTIONS)
        clients[name] = EtcdClient(await stack.enter_async_context(channel))
    return clients


async def _connect_peers(
    stack: AsyncExitStack, config: ReplicaConfig, credentials: Credentials
) -> dict[str, grpc.aio.Channel]:
    return {
        peer.name: await stack.enter_async_context(
            create_channel(peer.address, credentials, peer.name)
        )
        for peer in config.replicas
        if peer.name != credentials.identity.name
    }


def _check_replica_names(config: ReplicaConfig, charter: Charter, name: str) -> None:
    """A replica that counted a quorum among too few replicas would fork the ledger."""
    identities = map(parse_certificate, charter.certificates)
    expected = sorted(identity.name for identity in identities if identity.role is Role.REPLICA)
    if sorted(replica.name for replica in config.replicas) != expected or name not in expected:
        raise ConfigError(
            f"the [[replicas]] of {name!r} must be those of the charter: {', '.join(expected)}"
        )


@asynccontextmanager
async def open_ledger(
    config: ReplicaConfig,
    credentials: Credentials,
    charter: Charter,
    server: grpc.aio.Server,
    access: AccessControl,
    get_state: StateGetter,
    has_bank_quorum: Callable[[], bool],
    can_write_objects: Callable[[], bool],
) -> AsyncIterator[ReplicaLedger]:
    """Yield the ledger at once. It stays closed until get_wait_reason returns None.

    Enter this before server starts. get_state returns the caller's fold of the ledger. Raises
    LedgerRewoundError if entries that the caller has read turn out to be abandoned, and
    RepairFailedError if the ledger is corrupt and its intact entries cannot be copied.
    """
    _check_replica_names(config, charter, credentials.identity.name)
    layout = StateLayout(config.state_directory)
    with layout.lock():
        try:
            async with AsyncExitStack() as stack:
                log = await stack.enter_async_context(open_entry_log(layout.ledger_path))
                witnesses = Witnesses(charter, get_state, config.timeouts.heartbeat_timeout_seconds)
                ledger: ReplicaLedger
                if len(config.replicas) == 1:
                    ledger = EmbeddedLedger(credentials.identity, layout, log, witnesses)
                else:
                    settings = create_etcd_settings(config, credentials)
                    clients = await _connect_members(stack, config, credentials)
                    channels = await _connect_peers(stack, config, credentials)
                    ledger = ReplicatedLedger(
                        config,
                        credentials.identity,
                        charter.run_id,
                        log,
                        witnesses,
                        settings,
                        clients,
                        channels,
                        has_bank_quorum,
                        can_write_objects,
                    )
                    ledger.peers.add_to_server(server, access)
                server.add_generic_rpc_handlers(
                    [create_witness_handler(access, ledger.record_witness)]
                )
                tasks = await stack.enter_async_context(asyncio.TaskGroup())
                stack.callback(tasks.create_task(ledger.supervise()).cancel)
                stack.callback(
                    tasks.create_task(log_undone_commands(layout, ledger, get_state)).cancel
                )
                yield ledger
        except ExceptionGroup as group:
            error: Exception = group
            while isinstance(error, ExceptionGroup):
                error = error.exceptions[0]
            if isinstance(error, LedgerDivergedError):
                archive_path = archive_database(layout.ledger_path, "abandoned")
                raise LedgerRewoundError(f"{error}; it was renamed to {archive_path}") from error
            if isinstance(error, EntryLogError) and log.corruption_found.is_set():
                raise log.repair_error or LedgerRewoundError(str(error)) from error
            raise error from error.__cause__
