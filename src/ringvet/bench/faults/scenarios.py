"""Runs a cluster under faults from start to finish, and checks its history."""

import asyncio
import math
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, closing
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory

import torch
from torch import Tensor

from ringvet.bench.faults.plan import FaultPlan
from ringvet.bench.faults.resources import summarize_resources
from ringvet.bench.faults.runner import FaultRunner
from ringvet.bench.faults.session import FaultSession, instrument_spec, open_session
from ringvet.bench.history.checker import check_history
from ringvet.bench.history.events import OBJECT_DIRECTORY, EventWriter, load_history
from ringvet.bench.history.ledger_checks import Violation
from ringvet.bench.history.quality_checks import store_test_rows
from ringvet.bench.history.recorder import record_export
from ringvet.consortium.kits import CHARTER_FILE
from ringvet.data.dataset import open_dataset
from ringvet.data.options import DEFAULT_INPUT_OPTIONS
from ringvet.errors import RingvetError
from ringvet.protocol.document import Document
from ringvet.simulation.cluster import ClusterSpec, LocalCluster
from ringvet.simulation.report import RunReport
from ringvet.simulation.run import ProgressCallback, RunError, run_simulation
from ringvet.storage.files import write_atomically

FAULT_REPORT_FILE = "faults.json"
TEST_ROW_COUNT = 4096

Scenario = Callable[[FaultSession], Awaitable[None]]


class PromiseViolatedError(RingvetError):
    """The history of a run breaks a promise."""


class FaultReport(Document):
    """The content of RUN/faults.json."""

    fault_counts: dict[str, int]
    record_counts: dict[str, int]
    """Ledger records by type, with attempts also by kind and refusals by reason."""
    resources: dict[str, dict[str, list[int]]]
    """By role and measure: the median in each quarter of the run, then the peak."""
    release_pr_aucs: dict[int, float]
    """Every accepted release, as the checker scored it."""
    violations: list[Violation]

    def describe(self) -> str:
        lines = [f"faults: {format_counts(self.fault_counts)}"]
        lines.append(f"ledger records: {format_counts(self.record_counts)}")
        for role, measures in self.resources.items():
            lines += [
                f"{role} {name} by quarter, then peak: {values}"
                for name, values in measures.items()
            ]
        if pr_aucs := list(self.release_pr_aucs.values()):
            loss = max([0.0, *(earlier - later for earlier, later in pairwise(pr_aucs))])
            lines.append(
                f"releases: {len(pr_aucs)}, last PR-AUC {pr_aucs[-1]:.3f}, largest loss {loss:.3f}"
            )
        return "\n".join([*lines, f"violations: {len(self.violations)}"])

    def raise_violations(self) -> None:
        if self.violations:
            lines = [f"{item.promise}: {item.description}" for item in self.violations[:20]]
            raise PromiseViolatedError("\n".join([f"{len(self.violations)} violations", *lines]))


def format_counts(counts: dict[str, int]) -> str:
    details = ", ".join(f"{name} {count}" for name, count in sorted(counts.items()))
    return f"{sum(counts.values())} ({details})"


def check_run(directory: Path) -> FaultReport:
    """Check the history of the stopped run in directory, and write the report there."""
    history = load_history(directory)
    records = [entry["record"] for entry in history.entries]
    result = check_history(history, directory)
    report = FaultReport(
        fault_counts=Counter(event["kind"] for event in history.events["fault_injected"]),
        record_counts=Counter(
            f"{record['type']}.{record['reason']}"
            if record["type"] == "attempt_refused"
            else ".".join(filter(None, (record["type"], record.get("kind"))))
            for record in records
        ),
        resources=summarize_resources(history.events["resources_sampled"]),
        release_pr_aucs=result.release_pr_aucs,
        violations=result.violations,
    )
    write_atomically(directory / FAULT_REPORT_FILE, report.model_dump_json(indent=1).encode())
    return report


@asynccontextmanager
async def inject_faults(session: FaultSession, plan: FaultPlan) -> AsyncIterator[FaultRunner]:
    """Run plan in the background during the block, and undo every fault before leaving it."""
    runner = FaultRunner(session, plan)
    try:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(runner.run())
            yield runner
            runner.stop()
    except* RingvetError as errors:
        error: BaseException = errors
        while isinstance(error, BaseExceptionGroup):
            error = error.exceptions[0]
        raise error from None


def run_session(directory: Path, spec: ClusterSpec, scenario: Scenario) -> None:
    """Start a recorded cluster, run scenario once the ring has started, and stop the cluster."""

    async def run_on_cluster(cluster: LocalCluster) -> None:
        async with open_session(cluster, network) as session:
            await session.observer.wait_until("ring state", lambda: True)
            await scenario(session)

    with (
        instrument_spec(directory, spec) as (instrumented_spec, network),
        LocalCluster(directory, instrumented_spec) as cluster,
    ):
        asyncio.run(run_on_cluster(cluster))


def run_scenario(directory: Path, spec: ClusterSpec, scenario: Scenario) -> FaultReport:
    """Run scenario on a new cluster, let the ring settle, and check the history."""

    async def run_and_settle(session: FaultSession) -> None:
        await scenario(session)
        await session.operator.pause_when_settled()
        await session.operator.export_ledger()

    run_session(directory, spec, run_and_settle)
    return check_run(directory)


def sample_bank_rows(spec: ClusterSpec) -> tuple[Tensor, Tensor]:
    """Return an equal share of each bank's rows, for a run on files that have no test rows."""
    samples, row_count = [], math.ceil(TEST_ROW_COUNT / len(spec.bank_files))
    for bank, path in spec.bank_files.items():
        options = spec.input_options.get(bank, DEFAULT_INPUT_OPTIONS)
        with TemporaryDirectory() as cache:
            dataset = open_dataset(path, spec.settings.data_schema, Path(cache), options)
            samples.append(dataset.get_first_rows(math.ceil(row_count / 8), row_count))
    return torch.cat([rows for rows, _ in samples]), torch.cat([labels for _, labels in samples])


def simulate_with_faults(
    directory: Path, spec: ClusterSpec, plan: FaultPlan, on_progress: ProgressCallback | None = None
) -> RunReport:
    """Like run_simulation, under plan. Raises PromiseViolatedError if the history breaks one."""
    if (directory / CHARTER_FILE).exists() and not (directory / OBJECT_DIRECTORY).exists():
        raise RunError(
            f"{directory} holds a run that started without --faults or under an older version, "
            "so it has no history to check. Choose another --output."
        )

    @asynccontextmanager
    async def disturb(cluster: LocalCluster) -> AsyncIterator[None]:
        async with open_session(cluster, network) as session:
            async with inject_faults(session, plan):
                yield
            await session.observer.wait_for_replicas(spec.replica_names)

    with instrument_spec(directory, spec) as (instrumented_spec, network):
        report = run_simulation(directory, instrumented_spec, on_progress, disturb)
    with closing(EventWriter(directory, "runner")) as writer:
        store_test_rows(writer, *sample_bank_rows(spec))
        # The run has ended, so every export must be of its final release.
        for model_directory in directory.glob("banks/*/model"):
            record_export(writer, model_directory.parent.name, model_directory, time.time())
    check_run(directory).raise_violations()
    return report
