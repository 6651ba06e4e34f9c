"""Opening a replica's ledger safely, whatever has happened to its disk. See docs/storage.md."""

import asyncio
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from contextlib import AsyncExitStack, asynccontextmanager
from functools import cache

import grpc

from ringvet.consortium.config import ConfigError, ReplicaConfig
from ringvet.consortium.replica_addresses import ReplicaAddresses, list_replicas
from ringvet.ledger.entry_log import EntryLogError, archive_database, open_entry_log
from ringvet.ledger.etcd_binary import require_etcd
from ringvet.ledger.etcd_client import CHANNEL_OPTIONS, EtcdClient
from ringvet.ledger.etcd_ledger import LedgerDivergedError
from ringvet.ledger.etcd_settings import EtcdSettings
from ringvet.ledger.ledger import LedgerRewoundError
from ringvet.ledger.segments import SegmentStore
from ringvet.protocol.identity import Role, parse_certificate
from ringvet.protocol.records import Charter
from ringvet.replica.recovery.abandoned import log_undone_commands
from ringvet.replica.recovery.cluster_switch import enter_cluster, load_stored_set
from ringvet.replica.recovery.embedded import EmbeddedLedger
from ringvet.replica.recovery.joining import JoiningLedger, create_length_handler
from ringvet.replica.recovery.layout import StateLayout
from ringvet.replica.recovery.ledger import ReplicaLedger
from ringvet.replica.recovery.peers import JoiningChannels
from ringvet.replica.recovery.replicated import ReplicatedLedger
from ringvet.replica.recovery.witnesses import StateGetter, Witnesses
from ringvet.transport.access import AccessControl
from ringvet.transport.channels import create_channel
from ringvet.transport.credentials import Credentials
from ringvet.transport.roster import ReplicaRoster
from ringvet.transport.witnessing import create_witness_handler

__all__ = ["ReplicaLedger", "open_ledger"]

ELECTION_TIMEOUT_FRACTION = 0.3
"""etcd's election timeout, relative to heartbeat_timeout_seconds."""
_LOOPBACK_BY_WILDCARD = {"0.0.0.0": "127.0.0.1", "[::]": "[::1]"}


def create_etcd_settings(config: ReplicaConfig, credentials: Credentials) -> EtcdSettings:
    name, roster = credentials.identity.name, credentials.roster
    names = _list_voter_names(config, roster)
    timeout_seconds = config.timeouts.heartbeat_timeout_seconds
    return EtcdSettings(
        program=require_etcd(),
        name=name,
        state_directory=config.state_directory,
        peer_addresses=ReplicaAddresses(config, roster, "etcd_peer_address", names),
        client_addresses=ReplicaAddresses(config, roster, "etcd_client_address", names),
        peer_bind_address=config.etcd_peer_bind_address,
        client_bind_address=config.etcd_client_bind_address,
        identity_path=credentials.identity_path,
        get_trusted_pem=credentials.roster.get_trusted_pem,
        election_timeout_seconds=ELECTION_TIMEOUT_FRACTION * timeout_seconds,
    )


async def _connect_members(
    stack: AsyncExitStack, config: ReplicaConfig, credentials: Credentials, settings: EtcdSettings
) -> dict[str, EtcdClient]:
    host, _, port = config.etcd_client_bind_address.rpartition(":")
    own_address = f"{_LOOPBACK_BY_WILDCARD.get(host, host)}:{port}"
    clients = {}
    for name in settings.client_addresses:
        address = own_address if name == settings.name else settings.client_addresses
        channel = create_channel(address, credentials, name, CHANNEL_OPTIONS)
        clients[name] = EtcdClient(await stack.enter_async_context(channel))
    return clients


async def _connect_peers(
    stack: AsyncExitStack, addresses: Mapping[str, str], credentials: Credentials
) -> dict[str, grpc.aio.Channel]:
    return {
        name: await stack.enter_async_context(create_channel(addresses, credentials, name))
        for name in addresses
        if name != credentials.identity.name
    }


def _create_joining_channels(
    stack: AsyncExitStack, config: ReplicaConfig, credentials: Credentials, voters: Sequence[str]
) -> JoiningChannels:
    """Each channel is opened at its first use, and closed with stack."""
    roster = credentials.roster
    addresses = ReplicaAddresses(config, roster)

    def list_names() -> list[str]:
        return [n for n in roster.replica_set.joining_names if n in addresses and n not in voters]

    @cache
    def get_channel(name: str) -> grpc.aio.Channel:
        channel = create_channel(addresses, credentials, name)
        stack.push_async_exit(channel)
        return channel

    return JoiningChannels(list_names, get_channel)


def _list_voter_names(config: ReplicaConfig, roster: ReplicaRoster) -> Sequence[str]:
    return roster.replica_set.voter_names or [replica.name for replica in config.replicas]


def _check_replica_names(config: ReplicaConfig, charter: Charter, credentials: Credentials) -> None:
    """A replica that counted a quorum among too few replicas would fork the ledger."""
    name, roster = credentials.identity.name, credentials.roster
    if roster.is_removed(name):
        raise ConfigError(f"the replica {name!r} was removed from the ring for good. Stop it.")
    identities = map(parse_certificate, charter.certificates)
    founders = (identity.name for identity in identities if identity.role is Role.REPLICA)
    expected = sorted(roster.replica_set.names or founders)
    if (
        sorted(item.name for item in list_replicas(config, roster)) != expected
        or name not in expected
    ):
        source = "ledger" if roster.replica_set.revision else "charter"
        raise ConfigError(
            f"the [[replicas]] of {name!r} must be those of the {source}: {', '.join(expected)}"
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
    archives: SegmentStore | None = None,
) -> AsyncIterator[ReplicaLedger]:
    """Yield the ledger at once. It stays closed until get_wait_reason returns None.

    Enter this before server starts. get_state returns the caller's fold of the ledger. Raises
    LedgerRewoundError if entries that the caller has read turn out to be abandoned, and
    RepairFailedError if the ledger is corrupt and its intact entries cannot be copied.
    """
    layout, identity, roster = (
        StateLayout(config.state_directory),
        credentials.identity,
        credentials.roster,
    )
    if stored_set := load_stored_set(layout):  # The kit may be older than the state directory.
        roster.adopt_replica_set(stored_set)
    _check_replica_names(config, charter, credentials)
    # The roster may change at any await, so everything that depends on its voters comes first.
    replica_set, names = roster.replica_set, _list_voter_names(config, roster)
    addresses = ReplicaAddresses(config, roster, fixed_names=names)
    has_member = len(names) > 1 and identity.name in names
    settings = create_etcd_settings(config, credentials) if has_member else None
    timeout_seconds = config.timeouts.heartbeat_timeout_seconds
    with layout.lock():
        enter_cluster(layout, replica_set)
        try:
            async with AsyncExitStack() as stack:
                log = await stack.enter_async_context(
                    open_entry_log(layout.ledger_path, archives, is_only_copy=len(names) == 1)
                )
                witnesses = Witnesses(charter, get_state, timeout_seconds)
                ledger: ReplicaLedger
                channels = await _connect_peers(stack, addresses, credentials)
                if len(names) == 1:
                    ledger = EmbeddedLedger(identity, layout, log, witnesses)
                elif settings is None:
                    ledger = JoiningLedger(
                        identity, layout, log, witnesses, replica_set, channels, timeout_seconds
                    )
                    ledger.peers.add_to_server(server, access)
                else:
                    clients = await _connect_members(stack, config, credentials, settings)
                    channel_stack = await stack.enter_async_context(AsyncExitStack())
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
                        replica_set,
                        addresses,
                        _create_joining_channels(channel_stack, config, credentials, names),
                    )
                    ledger.peers.add_to_server(server, access)
                    server.add_generic_rpc_handlers([create_length_handler(access, ledger)])
                server.add_generic_rpc_handlers(
                    [create_witness_handler(access, ledger.record_witness)]
                )
                tasks = await stack.enter_async_context(asyncio.TaskGroup())
                stack.callback(tasks.create_task(ledger.supervise()).cancel)
                stack.callback(
                    tasks.create_task(
                        log_undone_commands(layout, ledger, get_state, archives)
                    ).cancel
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
