"""Times the turns of a local cluster: real processes, TLS, replication and vetting."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
import psutil
import torch

from ringvet.bench.speed_components import measure_unsplit_rows_per_second
from ringvet.data.schema import load_schema
from ringvet.logs import read_log_events
from ringvet.model.threads import count_usable_cores
from ringvet.protocol.document import Document
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.summary import AttemptSummary, LedgerSummary
from ringvet.protocol.timeouts import Timeouts
from ringvet.simulation.cluster import ClusterSpec, LocalCluster
from ringvet.simulation.generators.files import GenerationConfig, write_consortium_data
from ringvet.simulation.links import LinkConditions, LinkEmulator
from ringvet.simulation.planning import find_bank_files, plan_learning
from ringvet.transport.client import ClusterUnavailableError

POLL_INTERVAL_SECONDS = 0.5
RELAY_PROCESS_COUNT = 4
LINKS = {
    "loopback": None,
    "1gbit": LinkConditions(round_trip_seconds=0.03, bits_per_second=1e9),
    "100mbit": LinkConditions(round_trip_seconds=0.08, bits_per_second=1e8),
}


@dataclass(frozen=True)
class RingWorkload:
    """The options of `ringvet bench ring`, which documents them."""

    model: str
    bank_count: int
    mean_row_count: int
    turn_count: int
    warmup_turn_count: int
    zipf_exponent: float = 0.7
    link: str = "loopback"
    slow_bank_count: int = 0
    replica_count: int = 3
    device: str = "cpu"
    bank_device: str = "cpu"
    thread_count: int | None = None
    seed: int = 0
    includes_unsplit: bool = False
    training_changes: dict[str, int | str] = field(default_factory=dict)
    model_changes: dict[str, int | str] = field(default_factory=dict)


class RingResult(Document):
    """Figures for the turns after the warm-up. Peak memory covers the whole run."""

    turn_count: int
    refused_turn_count: int
    rows_per_turn: float
    seconds_per_turn: float
    kept_rows_per_hour: float
    training_rows_per_second: float
    unsplit_rows_per_second: float | None
    phase_seconds_p50: dict[str, float]
    phase_seconds_p99: dict[str, float]
    megabytes_to_banks_per_turn: float
    disk_megabytes_per_turn: float
    leader_peak_gibibytes: float
    follower_peak_gibibytes: float


def create_cluster_spec(
    directory: Path, workload: RingWorkload, links: LinkEmulator
) -> ClusterSpec:
    """Generate the banks' files under directory, and give each bank a link of its own."""
    generation = GenerationConfig(
        seed=workload.seed,
        bank_count=workload.bank_count,
        mean_row_count=workload.mean_row_count,
        zipf_exponent=workload.zipf_exponent,
        test_row_count=1000,
        file_format="parquet",
    )
    data = write_consortium_data(directory, generation)
    bank_files = find_bank_files(directory / data.bank_directory)
    settings, rules = plan_learning(
        list(data.row_counts.values()),
        load_schema(directory / data.schema_path),
        seed=workload.seed,
        model=workload.model,
    )
    changes = {
        "training": settings.training.model_copy(update=workload.training_changes),
        "model": settings.model.model_copy(update=workload.model_changes),
    }
    slow_banks = list(bank_files)[: workload.slow_bank_count]

    def route_address(source: str, _target: str, address: str) -> str:
        conditions = LINKS["100mbit" if source in slow_banks else workload.link]
        if conditions is None or source not in bank_files:
            return address
        links.set_conditions(source, conditions)
        return links.add_route(source, address)

    core_count = count_usable_cores() if workload.model == "full" else 1
    return ClusterSpec(
        bank_files,
        settings.model_copy(update=changes),
        rules.model_copy(update={"lap_count": None, "release_interval_turns": 1 << 30}),
        workload.replica_count,
        workload.seed,
        Timeouts(startup_timeout_seconds=600),
        device=workload.device,
        bank_device=workload.bank_device,
        replica_thread_count=workload.thread_count
        or max(1, core_count // (2 if workload.device == "cpu" else 4)),
        bank_thread_count=workload.thread_count or max(1, core_count // (rules.committee_size + 1)),
        route_address=route_address,
    )


async def follow_ledger(
    cluster: LocalCluster, turn_count: int
) -> tuple[LedgerSummary, list[LedgerEntry]]:
    """Return the ledger once turn_count turns are decided."""
    summary, entries = LedgerSummary(), list[LedgerEntry]()
    async with cluster.create_operator_client() as client:
        while len(summary.list_turns()) < turn_count:
            cluster.raise_failure()
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            with suppress(ClusterUnavailableError):
                for entry in await client.read_entries(len(entries), timeout_seconds=0):
                    summary.add_entry(entry)
                    entries.append(entry)
    return summary, entries


def read_peak_gibibytes(pid: int | None) -> float:
    """Return the peak resident memory of a process, shared libraries included. Linux only."""
    with suppress(OSError):
        for line in Path(psutil.PROCFS_PATH, str(pid), "status").read_text().splitlines():
            if line.startswith("VmHWM:"):
                return int(line.split()[1]) / 2**20
    return 0.0


def compute_phase_percentiles(turns: Sequence[AttemptSummary], percent: int) -> dict[str, float]:
    phases: dict[str, list[float]] = {}
    for turn in turns:
        for phase, seconds in turn.phase_seconds.items():
            phases.setdefault(phase, []).append(seconds)
    return {phase: float(np.percentile(values, percent)) for phase, values in phases.items()}


def count_fetched_bytes(cluster: LocalCluster, start: float, end: float) -> int:
    return sum(
        event["byte_count"]
        for name in cluster.bank_configs
        for event in read_log_events(cluster.children[name].log_path)
        if event["event"] == "object_fetched" and start <= event["unix_seconds"] < end
    )


def measure_ring(directory: Path, workload: RingWorkload) -> RingResult:
    """Run workload in directory, which keeps the data, the logs and the ledger."""
    last_index = workload.warmup_turn_count + workload.turn_count
    with LinkEmulator(RELAY_PROCESS_COUNT) as links:
        spec = create_cluster_spec(directory / "data", workload, links)
        with LocalCluster(directory / "run", spec) as cluster:
            summary, entries = asyncio.run(follow_ledger(cluster, last_index + 1))
            peaks = {
                name: read_peak_gibibytes(cluster.get_pid(name)) for name in spec.replica_names
            }
    (directory / "ledger.jsonl").write_bytes(b"".join(item.to_bytes() + b"\n" for item in entries))
    all_turns, leader = summary.list_turns(), entries[-1].signer
    turns = all_turns[workload.warmup_turn_count : last_index]
    start, end = (entries[turn.id].unix_seconds for turn in (turns[0], all_turns[last_index]))
    kept_row_count = sum(turn.row_count for turn in turns if turn.outcome == "accepted")
    row_count = sum(turn.row_count for turn in turns)
    training_seconds = sum(turn.phase_seconds.get("train", 0.0) for turn in turns)
    objects = (cluster.get_state_directory(leader) / "objects").iterdir()
    unsplit_rate = None
    if workload.includes_unsplit:
        torch.set_num_threads(spec.replica_thread_count)
        unsplit_rate = measure_unsplit_rows_per_second(spec.settings, workload.device)
    return RingResult(
        turn_count=len(turns),
        refused_turn_count=sum(turn.outcome != "accepted" for turn in turns),
        rows_per_turn=row_count / len(turns),
        seconds_per_turn=(end - start) / len(turns),
        kept_rows_per_hour=kept_row_count / (end - start) * 3600,
        training_rows_per_second=row_count / training_seconds if row_count else 0.0,
        unsplit_rows_per_second=unsplit_rate,
        phase_seconds_p50=compute_phase_percentiles(turns, 50),
        phase_seconds_p99=compute_phase_percentiles(turns, 99),
        megabytes_to_banks_per_turn=count_fetched_bytes(cluster, start, end) / len(turns) / 1e6,
        disk_megabytes_per_turn=sum(path.stat().st_size for path in objects) / len(all_turns) / 1e6,
        leader_peak_gibibytes=peaks.pop(leader),
        follower_peak_gibibytes=max(peaks.values(), default=0.0),
    )
