"""Machine 0's additional job: found the consortium, follow its ledger and end the run."""

import asyncio
import math
import sys
import time
from contextlib import suppress
from pathlib import Path

from ringvet.bench.ring.channel import JOIN_TIMEOUT_SECONDS, Channel, ChannelError
from ringvet.bench.ring.figures import Figures, compute_figures
from ringvet.bench.ring.messages import Admission, Conclusion, MachineReport, Network, Registration
from ringvet.bench.ring.turns import TurnLog
from ringvet.bench.ring.workload import LINKS, RingPlan, RingWorkload
from ringvet.consortium.authority import Authority
from ringvet.consortium.config import ClientConfig, load_config
from ringvet.consortium.connection import create_client
from ringvet.consortium.enrolment import install_grant, write_request
from ringvet.consortium.founding import found_consortium
from ringvet.consortium.local import OPERATOR_NAME
from ringvet.errors import RingvetError
from ringvet.protocol.document import Document, compute_digest
from ringvet.protocol.identity import Role
from ringvet.simulation.etcd_startup import EtcdStartupCheck
from ringvet.transport.client import ClusterUnavailableError, RingClient

POLL_INTERVAL_SECONDS = 0.5
STALL_TIMEOUT_SECONDS = 3600.0
RUN_FILE, LEDGER_FILE = "run.json", "ledger.jsonl"


class RunDescription(Document):
    """Written beside the ledger before the first turn, so that a stopped run can be analysed."""

    workload: RingWorkload
    network: Network
    started_at: float


def compute_plan_digest(plan: RingPlan) -> str:
    documents = plan.workload, plan.settings, plan.rules
    return compute_digest(b"".join(document.to_bytes() for document in documents))


class Operator:
    def __init__(self, plan: RingPlan, directory: Path) -> None:
        self.figures: Figures | None = None
        """Set by run, if any turn was measured."""
        self._plan, self._directory, self._log = plan, directory, TurnLog(plan)
        self._arrivals = asyncio.Queue[Channel]()
        self._channels: list[Channel] = []
        self._machines: dict[int, tuple[Channel, Registration]] = {}

    def add_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Call after a TLS handshake, in which the other machine has proved the secret."""
        self._channels.append(channel := Channel(reader, writer))
        self._arrivals.put_nowait(channel)

    async def run(self) -> None:
        """Run the benchmark. Every machine, this one included, is sent any failure."""
        started_at = time.time()
        try:
            if failure := await self._register_machines():
                for channel in self._channels:
                    channel.send(Admission(failure=failure))
                raise RingvetError(failure)
            config, network = self._found_consortium(), await self._measure_network()
            description = RunDescription(
                workload=self._plan.workload, network=network, started_at=started_at
            )
            (self._directory / RUN_FILE).write_bytes(description.to_bytes())
            reports = await self._collect_reports(config)
            if self._log.list_measured_turns():
                self.figures = compute_figures(self._log, reports, network, started_at)
        finally:
            await asyncio.gather(*(channel.close() for channel in self._channels))

    async def _register_machines(self) -> str | None:
        """Return why the run cannot start, or None."""
        hosts, digest = self._plan.workload.hosts, compute_plan_digest(self._plan)
        with suppress(TimeoutError):
            async with asyncio.timeout(JOIN_TIMEOUT_SECONDS):
                while len(self._machines) < len(hosts):
                    channel = await self._arrivals.get()
                    registration = await channel.receive(Registration)
                    if (index := registration.machine_index) in self._machines:
                        return f"two machines have --machine-index {index}"
                    if registration.plan_digest != digest:
                        return f"machines 0 and {index} differ in their options or ringvet version"
                    self._machines[index] = channel, registration
                return None
        absent = ", ".join(host for index, host in enumerate(hosts) if index not in self._machines)
        return f"{absent} did not connect within {JOIN_TIMEOUT_SECONDS:g} s"

    def _found_consortium(self) -> ClientConfig:
        plan, directory = self._plan, self._directory / "run" / "operator"
        requests = [write_request(directory, OPERATOR_NAME, Role.OPERATOR, None)[0]]
        requests += (request for _, item in self._machines.values() for request in item.requests)
        indexes = {name: index for index, name in enumerate(plan.profiles)}
        requests.sort(key=lambda request: (indexes.get(request.name, -1), request.name))
        settings, seed = plan.settings.model_dump_json(), plan.workload.seed
        _, issued = found_consortium(Authority.create(), requests, plan.rules, settings, seed)
        grants = {request.name: grant for request, grant in zip(requests, issued, strict=True)}
        for channel, item in self._machines.values():
            channel.send(Admission(grants=tuple(grants[request.name] for request in item.requests)))
        return load_config(install_grant(directory, grants[OPERATOR_NAME], None, None).config_path)

    async def _measure_network(self) -> Network:
        """Return the path of a bank that is not slow: the last machine's, with --link added."""
        network = await self._machines[len(self._machines) - 1][0].measure_network()
        link = LINKS[self._plan.workload.link]
        emulated_rate = 1e-6 * (link.bits_per_second or math.inf)
        return Network(
            megabits_per_second=min(network.megabits_per_second, emulated_rate),
            round_trip_seconds=network.round_trip_seconds + link.round_trip_seconds,
        )

    async def _collect_reports(self, config: ClientConfig) -> list[MachineReport]:
        failures = []

        async def receive_report(index: int) -> MachineReport:
            try:
                report = await self._machines[index][0].receive(MachineReport)
            except ChannelError as error:
                report = MachineReport(failure=str(error))
            if report.failure:
                failures.append(f"machine {index}: {report.failure}")
                following.cancel()
            return report

        following = asyncio.create_task(self._follow_ledger(config))
        reports = asyncio.gather(*map(receive_report, self._machines))
        await asyncio.wait([following])
        try:
            following.cancelled() or following.result()
        except RingvetError as error:
            failures.append(str(error))
        for channel, _ in self._machines.values():
            channel.send(Conclusion(failure="; ".join(failures[:1]) or None))
        return await reports

    async def _follow_ledger(self, config: ClientConfig) -> None:
        log, startup_check, progress_time = self._log, EtcdStartupCheck(), time.monotonic()
        async with create_client(config) as client:
            while not self._is_complete():
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
                if await self._read_entries(client):
                    progress_time = time.monotonic()
                elif not log.summary.state:
                    await startup_check.raise_failure(client)
                elif log.summary.state.pause_reason:
                    raise RingvetError(f"the ring paused: {log.summary.state.pause_reason}")
                elif log.summary.state.is_complete():
                    return
                if time.monotonic() - progress_time > STALL_TIMEOUT_SECONDS:
                    raise RingvetError(f"the ledger did not grow for {STALL_TIMEOUT_SECONDS:g} s")

    def _is_complete(self) -> bool:
        return len(self._log.list_measured_turns()) == self._plan.workload.turn_count

    async def _read_entries(self, client: RingClient) -> bool:
        """Return whether the ledger has grown."""
        try:
            entries = await client.read_entries(len(self._log.entries), timeout_seconds=0)
        except ClusterUnavailableError:
            return False
        with (self._directory / LEDGER_FILE).open("ab") as file:
            for entry in entries:
                file.write(entry.to_bytes() + b"\n")
                if not self._is_complete() and self._log.add_entry(entry):
                    print(self._log.describe_last_turn(), file=sys.stderr)
        return bool(entries)
