"""Replaces and moves replicas as an operator would, while other faults continue."""

import asyncio
import multiprocessing
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from ringvet.bench.faults.network import get_etcd_name
from ringvet.bench.faults.session import FaultSession
from ringvet.concurrency import Result
from ringvet.consortium.authority import AUTHORITY_DIRECTORY, DEFAULT_VALIDITY, Authority
from ringvet.consortium.config import (
    ClientConfig,
    ConfigError,
    ReplicaAddress,
    ReplicaConfig,
    load_replica_config,
    save_config,
)
from ringvet.consortium.documents import Grant, load_document
from ringvet.consortium.enrolment import install_grant, write_request
from ringvet.consortium.membership import enrol_member
from ringvet.consortium.replica_changes import change_replica, require_safe_move
from ringvet.protocol.commands import AdmitMember, RotateKey
from ringvet.protocol.identity import Role
from ringvet.simulation.cluster import find_free_address, run_locked_replica
from ringvet.simulation.processes import Child
from ringvet.transport.client import ClusterUnavailableError, RequestRefusedError

HEALTH_TIMEOUT_SECONDS = 30.0
COMMAND_TIMEOUT_SECONDS = 600.0
"""For all repetitions of one command, which other faults can make the ring refuse."""
RETRY_INTERVAL_SECONDS = 1.0


def _change_voters(config: ClientConfig, name: str, is_removal: bool) -> None:
    authority = Authority.load(config.kit_directory.parent / AUTHORITY_DIRECTORY)
    change_replica(config, authority, name, is_removal, HEALTH_TIMEOUT_SECONDS)


async def _run_until_removed(config: ReplicaConfig) -> None:
    """A removed replica refuses to start, which the supervisor would take for a crash loop."""
    try:
        await run_locked_replica(config)
    except ConfigError:
        await asyncio.Future()


class ReplicaChanger:
    """All connections to an added or moved replica share one link, whatever their source."""

    def __init__(self, session: FaultSession) -> None:
        self._session, self._cluster = session, session.cluster

    async def add_replica(self) -> str:
        """Admit and start a new replica, and return its name."""
        name = f"replica-{len(self._cluster.replica_configs)}"
        address = find_free_address()
        grant_path = await self._request_grant(name, address, is_move=False)
        self._session.writer.record("replica_added", target=name)
        self._install_grant(name, address, grant_path)
        return name

    async def promote_replica(self, name: str) -> None:
        await self._run_command(_change_voters, name, False)

    async def remove_replica(self, name: str) -> None:
        cluster = self._cluster
        cluster.children[name].serve = partial(_run_until_removed, cluster.replica_configs[name])
        await self._run_command(_change_voters, name, True)
        self._stop_replica(name)
        self._session.writer.record("replica_removed", target=name)
        self._session.writer.record("fault_injected", kind="replica_replaced", target=name)

    async def move_replica(self, name: str, keeps_disk: bool) -> None:
        address, writer = find_free_address(), self._session.writer
        grant_path = await self._request_grant(name, address, is_move=True)
        self._stop_replica(name)
        if not keeps_disk:
            await asyncio.to_thread(shutil.rmtree, self._cluster.get_state_directory(name))
            writer.record("disk_damaged", kind="replica_moved", target=name, files=["all"])
        self._install_grant(name, address, grant_path)
        writer.record("fault_injected", kind="replica_moved", target=name)

    async def _run_command(self, function: Callable[..., Result], *arguments: object) -> Result:
        """Repeat function until it succeeds, in a process, since it runs its own gRPC loop."""
        deadline, loop = time.monotonic() + COMMAND_TIMEOUT_SECONDS, asyncio.get_running_loop()
        call = partial(function, self._cluster.operator_config, *arguments)
        pool = ProcessPoolExecutor(1, multiprocessing.get_context("forkserver"))
        try:
            while True:
                try:
                    return await loop.run_in_executor(pool, call)
                except (ClusterUnavailableError, RequestRefusedError) as error:
                    self._session.writer.record("replica_change_delayed", error=str(error))
                    if time.monotonic() > deadline:
                        raise
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)
        finally:
            pool.shutdown(wait=False)

    def _get_directory(self, name: str) -> Path:
        return self._cluster.directory / "replicas" / name

    async def _request_grant(self, name: str, address: str, is_move: bool) -> Path:
        request, path = write_request(self._get_directory(name), name, Role.REPLICA, address)
        if is_move:
            await self._run_command(require_safe_move, request)
        arguments = None, path, RotateKey if is_move else AdmitMember, DEFAULT_VALIDITY, is_move
        return (await self._run_command(enrol_member, *arguments)).grant_path

    def _stop_replica(self, name: str) -> None:
        cluster = self._cluster
        self._session.injector.stop_process(name)
        cluster.addresses = tuple(item for item in cluster.addresses if item.name != name)
        self._session.observer.address_changes.notify()

    def _install_grant(self, name: str, address: str, grant_path: Path) -> None:
        """Start the replica behind relays that listen on the ports of address."""
        cluster, network = self._cluster, self._session.network
        grant = load_document(Grant, grant_path)
        path = install_grant(self._get_directory(name), grant, None, None).config_path
        announced, spec = ReplicaAddress(name=name, address=address), cluster.spec
        fields = {
            "bind_address": network.relay_address(name, address),
            "etcd_client_bind_address": network.relay_address(
                get_etcd_name(name), announced.etcd_client_address
            ),
            "etcd_peer_bind_address": network.relay_etcd_peer(name, announced.etcd_peer_address),
            "timeouts": spec.timeouts,
            "archive": spec.archive,
            "limits": spec.limits,
            "thread_count": spec.replica_thread_count,
        }
        save_config(config := load_replica_config(path).model_copy(update=fields), path)
        cluster.replica_configs[name], cluster.kits.replicas[name] = config, config.kit_directory
        serve, pid_path = partial(run_locked_replica, config), config.state_directory / "etcd.pid"
        cluster.add_child(Child("replica", name, serve, path.with_name("log.jsonl"), pid_path))
        cluster.start(name)
        cluster.addresses += (ReplicaAddress(name=name, address=config.bind_address),)
        self._session.observer.address_changes.notify()
