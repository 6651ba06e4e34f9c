"""A consortium on one machine: one process for each replica and each bank, over mutual TLS."""

import asyncio
import random
import socket
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any, Self

from ringvet.bank.experts.training_jobs import ExpertFactory, create_honest_expert
from ringvet.bank.service import ParticipantFactory, run_bank
from ringvet.consortium.acknowledged_commands import import_commands
from ringvet.consortium.config import (
    COMMAND_DIRECTORY,
    ArchiveSettings,
    BankConfig,
    ClientConfig,
    ReplicaAddress,
    ReplicaConfig,
    load_config,
    load_replica_config,
    save_config,
)
from ringvet.consortium.connection import create_client
from ringvet.consortium.kits import CHARTER_FILE
from ringvet.consortium.local import LocalKits, provision_local_consortium
from ringvet.consortium.service import lock_kit
from ringvet.data.options import DEFAULT_INPUT_OPTIONS, InputOptions
from ringvet.errors import RingvetError
from ringvet.ledger.etcd_binary import require_etcd
from ringvet.ledger.ledger_file import restore_encoding
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.rules import RingRules
from ringvet.protocol.timeouts import Timeouts
from ringvet.protocol.validation import InvalidRecordError
from ringvet.replica.service import run_replica
from ringvet.settings import LearningSettings
from ringvet.simulation.idle_training import lock_training_slot
from ringvet.simulation.processes import Child, ProcessInitializer, Supervisor
from ringvet.simulation.run_directory import claim_run_directory, lock_addresses
from ringvet.storage.files import create_directory
from ringvet.transport.access import PeerLimits
from ringvet.transport.client import RingClient

PORT_RANGE = range(10_000, 65_533, 3)
EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")
MAX_RESERVATION_COUNT = 128

_reservations: deque[socket.socket] = deque()

AddressRouter = Callable[[str, str, str], str]
"""Maps a source process, a target replica and the target's address to the address to dial."""


@dataclass(frozen=True)
class ClusterSpec:
    bank_files: Mapping[str, Path]
    settings: LearningSettings
    rules: RingRules
    replica_count: int = 3
    seed: int = 0
    timeouts: Timeouts = field(default_factory=Timeouts)
    input_options: Mapping[str, InputOptions] = field(default_factory=dict)
    """By bank. An absent bank has the default options."""
    row_options: Mapping[str, Mapping[str, Any]] = field(default_factory=dict)
    """By bank, the fields of BankConfig about labels and retention."""
    metrics_addresses: Mapping[str, str] = field(default_factory=dict)
    archive: ArchiveSettings = field(default_factory=ArchiveSettings)
    limits: PeerLimits = field(default_factory=PeerLimits)
    device: str = "cpu"
    bank_device: str = "cpu"
    replica_thread_count: int = 1
    bank_thread_count: int = 1
    create_participant: ParticipantFactory | None = None
    """Must be picklable."""
    create_expert: ExpertFactory = create_honest_expert
    """Must be picklable."""
    process_initializer: ProcessInitializer | None = None
    route_address: AddressRouter | None = None
    relay_etcd_peer: Callable[[str, str], str] | None = None
    """Takes over a replica's advertised etcd peer address, and returns the one that etcd binds."""

    @property
    def replica_names(self) -> list[str]:
        return [f"replica-{index}" for index in range(self.replica_count)]


def list_candidate_ports() -> list[int]:
    """Return PORT_RANGE in random order, with the kernel's ephemeral ports last.

    An outgoing connection can take an ephemeral port while its replica starts or restarts.
    """
    first, last = map(int, EPHEMERAL_RANGE_PATH.read_text().split())
    ports = random.Random().sample(PORT_RANGE, len(PORT_RANGE))
    return sorted(ports, key=lambda port: first - PORT_RANGE.step < port <= last)


def find_free_address() -> str:
    """Return a loopback address whose port and the two after it, for etcd, are free.

    A TCP port also looks free before its server starts and while it restarts. So this process
    keeps the UDP port of the same number bound, which later calls in any process then skip.
    """
    for port in list_candidate_ports():
        reservation = socket.socket(type=socket.SOCK_DGRAM)
        try:
            reservation.bind(("127.0.0.1", port))
            for offset in range(3):
                socket.create_server(("127.0.0.1", port + offset)).close()
        except OSError:
            reservation.close()
            continue
        _reservations.append(reservation)
        if len(_reservations) > MAX_RESERVATION_COUNT:
            _reservations.popleft().close()
        return f"127.0.0.1:{port}"
    raise RingvetError(f"127.0.0.1 has no three consecutive free ports from {PORT_RANGE.start} up")


async def run_locked_replica(config: ReplicaConfig) -> None:
    """Lock the kit as `replica run` does, since the state directory may be deleted."""
    with lock_kit(config.kit_directory):
        await run_replica(config)


class LocalCluster(Supervisor):
    """Provisions directory, or reuses it. As a context manager it runs every process.

    Without starts_processes, the caller starts them once it has entered the context.
    """

    def __init__(self, directory: Path, spec: ClusterSpec, starts_processes: bool = True) -> None:
        self.directory, self.spec = directory.absolute(), spec
        self._starts_processes = starts_processes
        super().__init__(self.directory / "processes.json", spec.process_initializer)
        if spec.replica_count > 1:
            require_etcd()
        claim_run_directory(self.directory)
        self._exit_stack = ExitStack()
        bank_names, replica_names = list(spec.bank_files), spec.replica_names
        if not (self.directory / CHARTER_FILE).exists():
            provision_local_consortium(
                self.directory, bank_names, replica_names, spec.rules, spec.settings, spec.seed
            )
        self.kits = LocalKits.locate(self.directory, bank_names, replica_names)
        self.addresses = tuple(
            ReplicaAddress(name=name, address=self._get_bind_address(name))
            for name in replica_names
        )
        self.replica_configs = {name: self._add_replica(name) for name in replica_names}
        self.bank_configs = {name: self._add_bank(name) for name in bank_names}
        self.operator_config = self._add_operator()

    def __enter__(self) -> Self:
        with ExitStack() as stack:
            addresses = [replica.address for replica in self.addresses]
            stack.enter_context(lock_addresses(self.directory, addresses))
            stack.callback(self.stop)
            for name in self.children if self._starts_processes else ():
                self.start(name)
            self._exit_stack = stack.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._exit_stack.close()

    @property
    def replica_names(self) -> list[str]:
        """Those of spec, until a fault run changes the replicas."""
        return [item.name for item in self.addresses]

    def create_operator_client(self) -> RingClient:
        return create_client(self.operator_config)

    def get_state_directory(self, name: str) -> Path:
        return self.children[name].log_path.with_name("state")

    def _get_bind_address(self, name: str) -> str:
        """etcd stores its members' addresses, so a resumed run keeps them."""
        path = self.kits.replicas[name].with_name("replica.toml")
        return load_replica_config(path).bind_address if path.exists() else find_free_address()

    def _route_addresses(self, source: str) -> Sequence[ReplicaAddress]:
        route = self.spec.route_address
        if route is None:
            return self.addresses
        is_replica = source in self.kits.replicas
        keys = ("address", "etcd_client_address") if is_replica else ("address",)
        return [
            replica.model_copy(
                update={key: route(source, replica.name, getattr(replica, key)) for key in keys}
            )
            for replica in self.addresses
        ]

    def _add_operator(self) -> ClientConfig:
        kit, ledger_path = self.kits.operator, self.directory / "ledger.jsonl"
        path, directory = kit.with_name("operator.toml"), kit.parent / COMMAND_DIRECTORY
        config = ClientConfig(
            kit_directory=kit, command_directory=directory, replicas=self.addresses
        )
        if not (path.exists() and load_config(path).command_directory):  # A new or upgraded run.
            create_directory(directory)
            if ledger_path.exists():
                lines = map(restore_encoding, ledger_path.read_bytes().splitlines())
                with suppress(InvalidRecordError):  # The run rewrites a damaged file.
                    asyncio.run(import_commands(config, [*map(LedgerEntry.from_bytes, lines)]))
        save_config(config, path)
        return config

    def _add_replica(self, name: str) -> ReplicaConfig:
        spec, kit = self.spec, self.kits.replicas[name]
        config = ReplicaConfig(
            kit_directory=kit,
            state_directory=kit.with_name("state"),
            replicas=tuple(self._route_addresses(name)),
            bind_address=next(item.address for item in self.addresses if item.name == name),
            timeouts=spec.timeouts,
            archive=spec.archive,
            limits=spec.limits,
            metrics_address=spec.metrics_addresses.get(name),
            device=spec.device,
            thread_count=spec.replica_thread_count,
        )
        if spec.relay_etcd_peer:
            bind_address = spec.relay_etcd_peer(name, config.etcd_peer_bind_address)
            config = config.model_copy(update={"etcd_peer_bind_address": bind_address})
        save_config(config, kit.with_name("replica.toml"))
        serve, pid_path = partial(run_locked_replica, config), config.state_directory / "etcd.pid"
        self.add_child(Child("replica", name, serve, kit.with_name("log.jsonl"), pid_path))
        return config

    def _add_bank(self, name: str) -> BankConfig:
        spec, kit = self.spec, self.kits.banks[name]
        config = BankConfig(
            kit_directory=kit,
            state_directory=kit.with_name("state"),
            replicas=tuple(self._route_addresses(name)),
            data_path=spec.bank_files[name].absolute(),
            input=spec.input_options.get(name, DEFAULT_INPUT_OPTIONS),
            device=spec.bank_device,
            thread_count=spec.bank_thread_count,
            metrics_address=spec.metrics_addresses.get(name),
            **spec.row_options.get(name, {}),
        )
        save_config(config, kit.with_name("bank.toml"))
        limit_job = partial(
            lock_training_slot, self.directory / "training-slots", len(self.children)
        )
        serve = partial(run_bank, config, spec.create_participant, spec.create_expert, limit_job)
        self.add_child(Child("bank", name, serve, kit.with_name("log.jsonl")))
        return config
