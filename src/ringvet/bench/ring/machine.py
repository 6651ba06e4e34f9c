"""One machine's replicas and banks. Their private keys never leave it."""

import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

import psutil

from ringvet.bank.service import run_bank
from ringvet.bench.links import LinkConditions, LinkEmulator
from ringvet.bench.ring.bank_cache import BankCache
from ringvet.bench.ring.leader_failure import arm_leader_failure
from ringvet.bench.ring.messages import Hardware, MachineDescription, MachineReport
from ringvet.bench.ring.roofline import measure_hardware
from ringvet.bench.ring.sampler import SAMPLE_FILE, Sampler
from ringvet.bench.ring.workload import PORTS_PER_REPLICA, RingPlan
from ringvet.consortium.config import load_bank_config, load_replica_config
from ringvet.consortium.documents import Grant, SigningRequest
from ringvet.consortium.enrolment import install_grant, write_request
from ringvet.ledger.etcd_binary import require_etcd
from ringvet.logs import read_log_events
from ringvet.model.openmp import BANK_SPIN_COUNT, limit_spin_count
from ringvet.model.threads import count_usable_cores
from ringvet.protocol.identity import Role
from ringvet.protocol.timeouts import Timeouts
from ringvet.replica.service import run_replica
from ringvet.simulation.attacks.attacker import create_attacker
from ringvet.simulation.attacks.multiprocess_run import create_expert
from ringvet.simulation.cluster import find_free_address
from ringvet.simulation.idle_training import lock_training_slot
from ringvet.simulation.processes import Child, Supervisor

MACHINE_FILE = "machine.json"
MAX_RELAY_PROCESS_COUNT = 4
STARTUP_TIMEOUT_SECONDS = 1800
"""The replicas start while the banks' files are generated, and wait for every bank."""
REPORTED_EVENTS = ("object_fetched", "training_finished", "leader_killed")


class Machine(ExitStack):
    """Call create_requests, then start_members. Leaving the context stops every process."""

    def __init__(self, plan: RingPlan, index: int, directory: Path, cache_directory: Path) -> None:
        super().__init__()
        self.plan, self.index, self._directory = plan, index, directory
        self._caches = {
            name: BankCache(cache_directory, plan, name) for name in plan.list_banks(index)
        }
        self._directories = {
            name: directory / ("banks" if name in self._caches else "replicas") / name
            for name in (*plan.list_replicas(index), *self._caches)
        }
        thread_counts = plan.choose_thread_counts(index, count_usable_cores())
        self._replica_thread_count, self._bank_thread_count = thread_counts
        self._hardware: Hardware | None = None
        initialize = None
        if turn := plan.workload.leader_failure_turn:
            turn += plan.workload.warmup_turn_count
            initialize = partial(
                arm_leader_failure, directory, turn, plan.workload.is_leader_frozen
            )
        if not plan.list_replicas(index):  # Members share a fork server and its spin count.
            limit_spin_count(BANK_SPIN_COUNT)
        self._supervisor = Supervisor(directory / "processes.json", initialize)
        self._sampler = Sampler(directory / SAMPLE_FILE, self._list_pids)

    def create_requests(self) -> tuple[SigningRequest, ...]:
        if self.plan.list_replicas(self.index) and self.plan.workload.replica_count > 1:
            require_etcd()
        for cache in self._caches.values():
            self.enter_context(cache.lock_directory())
        return tuple(map(self._create_request, self._directories))

    def start_members(self, grants: Sequence[Grant]) -> None:
        plan, workload = self.plan, self.plan.workload
        self.enter_context(self._sampler)
        if plan.list_replicas(self.index):
            self._hardware = measure_hardware(
                plan.settings, workload.device, self._replica_thread_count
            )
        description = MachineDescription(
            index=self.index,
            started_at=time.time(),
            core_count=count_usable_cores(),
            members=tuple(self._directories),
            hardware=self._hardware,
        )
        (self._directory / MACHINE_FILE).write_bytes(description.to_bytes())
        with ThreadPoolExecutor(count_usable_cores()) as executor:
            list(executor.map(BankCache.prepare_directory, self._caches.values()))
        link_count = sum(plan.get_link(name) != LinkConditions() for name in self._caches)
        links = self.enter_context(
            LinkEmulator(min(link_count, MAX_RELAY_PROCESS_COUNT), workload.hosts)
        )
        self.callback(self._supervisor.stop)
        for name, grant in zip(self._directories, grants, strict=True):
            if name in self._caches:
                self._supervisor.add_child(self._create_bank(name, grant, links))
            else:
                self._supervisor.add_child(self._create_replica(name, grant))
            self._supervisor.start(name)

    def poll_members(self) -> None:
        """Raise ProcessFailedError if a member has failed."""
        self._supervisor.raise_failure()

    def _list_pids(self) -> dict[str, int]:
        children = list(self._supervisor.children.values())
        return {item.name: pid for item in children if (pid := item.process and item.process.pid)}

    def create_report(self, failure: str | None) -> MachineReport:
        children = self._supervisor.children
        directories = {name: self._directories[name] / "state" / "objects" for name in children}
        directories |= {name: cache.directory for name, cache in self._caches.items()}
        return MachineReport(
            failure=failure,
            hardware=self._hardware,
            used_memory_peak_bytes=self._sampler.used_memory_peak_bytes,
            peak_memory_bytes={
                name: read_peak_memory_bytes(self._supervisor.get_pid(name)) for name in children
            },
            disk_bytes={name: count_file_bytes(path) for name, path in directories.items()},
            events=tuple(
                event
                for child in children.values()
                if child.log_path.exists()
                for event in read_log_events(child.log_path)
                if event["event"] in REPORTED_EVENTS
            ),
        )

    def _create_request(self, name: str) -> SigningRequest:
        workload, role, address = self.plan.workload, Role.REPLICA, None
        if name in self._caches:
            role = Role.BANK
        elif workload.port:
            port = workload.port + 1 + PORTS_PER_REPLICA * workload.replica_names.index(name)
            address = f"{workload.hosts[self.index]}:{port}"
        else:
            address = find_free_address()
        return write_request(self._directories[name], name, role, address)[0]

    def _create_replica(self, name: str, grant: Grant) -> Child:
        path = install_grant(self._directories[name], grant, None, None).config_path
        changes = {
            "device": self.plan.workload.device,
            "thread_count": self._replica_thread_count,
            "timeouts": Timeouts(startup_timeout_seconds=STARTUP_TIMEOUT_SECONDS),
        }
        config = load_replica_config(path).model_copy(update=changes)
        serve, pid_path = partial(run_replica, config), config.state_directory / "etcd.pid"
        return Child("replica", name, serve, path.with_name("log.jsonl"), pid_path)

    def _create_bank(self, name: str, grant: Grant, links: LinkEmulator) -> Child:
        cache, scenario, replicas = self._caches[name], self.plan.scenario, grant.replicas
        if (link := self.plan.get_link(name)) != LinkConditions():
            links.set_conditions(name, link)
            replicas = tuple(
                replica.model_copy(update={"address": links.add_route(name, replica.address)})
                for replica in replicas
            )
        path = install_grant(self._directories[name], grant, cache.data_path, None).config_path
        changes = {
            "state_directory": cache.state_directory,
            "replicas": replicas,
            "device": self.plan.workload.bank_device,
            "thread_count": self._bank_thread_count,
        }
        slot_index = len(self._supervisor.children)
        serve = partial(
            run_bank,
            load_bank_config(path).model_copy(update=changes),
            partial(create_attacker, scenario) if name in scenario.attacker_names else None,
            partial(create_expert, scenario, cache_directory=cache.directory),
            partial(lock_training_slot, self._directory / "training-slots", slot_index),
        )
        return Child("bank", name, serve, path.with_name("log.jsonl"))


def read_peak_memory_bytes(pid: int | None) -> int:
    """Return the peak resident memory of a process, shared libraries included. Linux only."""
    with suppress(OSError):
        for line in Path(psutil.PROCFS_PATH, str(pid), "status").read_text().splitlines():
            if line.startswith("VmHWM:"):
                return 1024 * int(line.split()[1])
    return 0


def count_file_bytes(directory: Path) -> int:
    byte_count = 0
    for path in directory.rglob("*"):
        with suppress(FileNotFoundError):  # The member is still running.
            byte_count += path.stat().st_size
    return byte_count
