"""Runs a local cluster to its final release, and writes the run's outputs."""

import asyncio
import re
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import BrokenExecutor, ProcessPoolExecutor
from contextlib import AbstractAsyncContextManager, contextmanager, nullcontext, suppress
from functools import partial
from itertools import pairwise
from math import inf
from multiprocessing import get_context
from pathlib import Path

import torch

from ringvet.consortium.acknowledged_commands import (
    is_superseded,
    list_undone_actions,
    load_commands,
    store_entry,
)
from ringvet.consortium.config import BankConfig
from ringvet.consortium.expiry import has_expired
from ringvet.consortium.status import describe_blocked_vote, fetch_status
from ringvet.dashboard.page import write_report
from ringvet.errors import RingvetError
from ringvet.logs import configure_logging
from ringvet.model.export import MODEL_FILE_NAME, InvalidModelError, load_manifest
from ringvet.model.threads import count_usable_cores
from ringvet.protocol.commands import (
    Action,
    Command,
    FlagBanks,
    FlagCheckpoint,
    ResumeRing,
    SetLapCount,
    SetMemberStatus,
)
from ringvet.protocol.decisions import is_run_complete
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.records import CandidateSealed, CommandApplied, RingPaused
from ringvet.protocol.state import RingState
from ringvet.protocol.summary import LedgerSummary
from ringvet.serving.assembly import export_release
from ringvet.serving.model_card import delete_model_card
from ringvet.serving.release_download import select_parts
from ringvet.simulation.amendments import advance_amendment
from ringvet.simulation.cluster import ClusterSpec, LocalCluster
from ringvet.simulation.etcd_startup import EtcdStartupCheck
from ringvet.simulation.idle_training import wait_for_idle_training
from ringvet.simulation.processes import attach_to_simulator
from ringvet.simulation.report import ExportWarnings, RunReport, create_report
from ringvet.simulation.run_directory import (
    EXTENSION_FILE,
    START_TIMES_FILE,
    RunExtension,
    claim_run_directory,
)
from ringvet.simulation.startup import start_banks_then_replicas
from ringvet.storage.buffers import retain_freed_memory
from ringvet.storage.files import choose_archive_path, write_atomically
from ringvet.storage.locks import lock_directory
from ringvet.transport.client import ClusterUnavailableError, RequestRefusedError, RingClient

POLL_INTERVAL_SECONDS = 0.5
"""Each poll interrupts the leader's training steps for several milliseconds."""
STALL_CHECK_INTERVAL_SECONDS = 3.0
STALL_WARNING_SECONDS = 30.0
MAX_MISSED_ROUND_COUNT = 2
MAX_CONCURRENT_EXPORT_COUNT = 8

ProgressCallback = Callable[[LedgerSummary], None]
Disturbance = Callable[[LocalCluster], AbstractAsyncContextManager[object]]
"""Entered once the processes run and left once the run is complete, such as a fault runner."""


class RunError(RingvetError):
    """A simulation cannot start or finish."""


@contextmanager
def lock_run(directory: Path) -> Iterator[list[float]]:
    """Exclude other simulations from directory, and yield the time of each start in it so far."""
    claim_run_directory(directory)
    with (
        lock_directory(directory, RunError(f"another simulation is running in {directory}")),
        (directory / START_TIMES_FILE).open("a+") as file,
    ):
        print(time.time(), file=file, flush=True)
        file.seek(0)
        # A crash may have cut a line short, and the next start then continued it.
        yield [float(match[0]) for line in file if (match := re.search(r"\d{10}\.\d+$", line))]


class RunMonitor:
    """Follows and verifies the ledger as an operator, and keeps RUN/ledger.jsonl current."""

    def __init__(
        self,
        cluster: LocalCluster,
        on_progress: ProgressCallback | None,
        actions: Sequence[Action] = (),
    ) -> None:
        self.summary = LedgerSummary()
        self.expert_blocking_banks: tuple[str, ...] = ()
        self._cluster, self._on_progress = cluster, on_progress
        self._entries: list[LedgerEntry] = []
        self._actions, schema = list(actions), cluster.spec.settings.data_schema
        self._grown_schema = schema if schema.columns[-1].is_added else None
        self._handled_actions: set[Action] = set()
        self._initial_round_count: float = inf
        self._has_set_lap_count = self._are_outputs_stale = False
        self._start_unix_seconds, self._last_warning = time.time(), ""
        path = cluster.directory / "ledger.jsonl"
        self._initial_length = path.read_bytes().count(b"\n") if path.exists() else 0
        self._progress_time = self._stall_check_time = time.monotonic()

    async def wait_for_completion(self) -> RingState:
        startup_check = EtcdStartupCheck()
        identity = self._cluster.operator_config.load_credentials().identity
        async with self._cluster.create_operator_client() as client:
            while True:
                self._cluster.raise_failure()
                try:
                    if await self._poll(client) and self.summary.state:
                        return self.summary.state
                except ClusterUnavailableError:  # The cluster is starting, or electing a leader.
                    if has_expired(identity):
                        raise RunError(
                            "the run's certificates have expired. Check the clock, renew them "
                            "(docs/deployment.md), or choose another --output."
                        ) from None
                    if not self._entries:
                        await startup_check.raise_failure(client)
                if time.monotonic() - self._progress_time >= STALL_WARNING_SECONDS:
                    await self._warn_if_unavailable(client)
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _poll(self, client: RingClient) -> bool:
        # These are loaded first, so that the state is later than each of them.
        stored_commands = load_commands(self._cluster.operator_config)
        for last_entry in self._entries[-1:]:
            if last_entry not in await client.read_entries(last_entry.index, 1, timeout_seconds=0):
                raise RunError(
                    f"the ledger no longer has entry {last_entry.index}, as after a forced "
                    "recovery. The same command resumes the run."
                )
        while entries := await client.read_entries(len(self._entries), timeout_seconds=0):
            for entry in entries:
                self.summary.add_entry(entry)
                self._entries.append(entry)
                assert self.summary.state is not None
                is_flag = self.summary.state.last_flag_index == entry.index > 0
                self._are_outputs_stale |= is_flag or isinstance(entry.record, CommandApplied)
                match entry.record:
                    case CommandApplied(command=Command(action=SetLapCount())):
                        self._has_set_lap_count |= self._is_new_entry(entry)
            self._progress_time = self._stall_check_time = time.monotonic()
            if self._on_progress and not self._are_outputs_stale:
                self._on_progress(self.summary)
        state, lap_count = self.summary.state, self._cluster.spec.rules.lap_count
        if state is None:
            return False
        extension_path, extension = self._cluster.directory / EXTENSION_FILE, None
        if lap_count and (state.lap_count or 0) < lap_count and not self._has_set_lap_count:
            if state.lap_count is None:  # A run without a limit keeps the laps that it has planned.
                lap_count = max(lap_count, state.highest_lap)
            # Before ledger.jsonl is replaced, which after a recovery alone has lap_count.
            write_atomically(extension_path, RunExtension(lap_count=lap_count).to_bytes())
            extension = SetLapCount(lap_count=lap_count)
        if self._are_outputs_stale:
            self.store_outputs()  # Before a flag is shown, since a signal may end the run at once.
            self._are_outputs_stale = False
            if self._on_progress:
                self._on_progress(self.summary)
        if self._actions:
            await self._submit_action(client, action := self._actions[0])
            is_resumed = isinstance(action, FlagBanks) and state.pause_reason is not None
            self._actions[:1] = [ResumeRing()] if is_resumed else []
            return False
        undone_actions = await list_undone_actions(client, stored_commands, state)
        for index, action in enumerate(undone_actions):
            if action in self._handled_actions or any(
                is_superseded(action, later_action) for later_action in undone_actions[index + 1 :]
            ):
                self._handled_actions.add(action)  # An operator may repeat later_action meanwhile.
                continue
            # Any other command could undo a later flag, or be refused.
            is_repeated = isinstance(action, FlagBanks | FlagCheckpoint) or (
                isinstance(action, SetMemberStatus)
                and action.status != "active"
                and action.name in state.members
                and state.members[action.name].status != "removed"
            )
            advice = (
                "Repeating it." if is_repeated else "Repeat it in the run's operator/ directory."
            )
            print(f"Warning: the ledger has lost {action!r}. {advice}", file=sys.stderr)
            if is_repeated:
                try:
                    await self._submit_action(client, action)
                    return False
                except RequestRefusedError as error:
                    if not isinstance(action, SetMemberStatus):
                        raise  # The exports would have flagged turns.
                    print(f"Warning: the repetition was refused: {error}", file=sys.stderr)
            self._handled_actions.add(action)
        if self._grown_schema:  # Before the extension, whose turns are to train the new columns.
            if await advance_amendment(self._cluster, client, self._grown_schema):
                self._grown_schema = None
            return False
        if extension:
            await self._submit_action(client, extension)
            return False
        extension_path.unlink(missing_ok=True)
        self._has_set_lap_count = True
        records = (entry.record for entry in reversed(self._entries))
        if state.pause_reason and RingPaused(reason=state.pause_reason) in records:
            raise RunError(
                f"the ring paused itself: {state.pause_reason}. For a simulation, repeat the "
                "command with --flag-bank BANK or --reset-reference."
            )
        self._initial_round_count = min(self._initial_round_count, state.missed_round_count)
        if state.missed_round_count >= self._initial_round_count + MAX_MISSED_ROUND_COUNT:
            raise RunError(
                "the run is not complete: most banks keep missing their turns. `ringvet report` on "
                "its ledger.jsonl shows why. Free the machine's cores, or use a smaller model. The "
                "same command resumes the run."
            )
        if time.monotonic() - self._stall_check_time >= STALL_CHECK_INTERVAL_SECONDS:
            await self._raise_if_votes_are_blocked(client)
        return is_run_complete(state)

    async def _submit_action(self, client: RingClient, action: Action) -> None:
        await client.submit_command(action)
        self._handled_actions.add(action)
        await store_entry(self._cluster.operator_config, client, action)

    def _is_new_entry(self, entry: LedgerEntry) -> bool:
        """Neither bound is enough: the clock can step back, and ledger.jsonl can be behind."""
        return (
            entry.index >= self._initial_length and entry.unix_seconds >= self._start_unix_seconds
        )

    async def _warn_if_unavailable(self, client: RingClient) -> None:
        """The run goes on waiting, since `replica recover` needs its replicas."""
        statuses = list(filter(None, (await client.get_statuses()).values()))
        statuses.sort(key=lambda item: not item.is_leader)
        if statuses and not any(
            item.is_leader and item.is_ready and not item.lost_checkpoint_ids for item in statuses
        ):
            warning = (
                f"Warning: {statuses[0].name} is awaiting {statuses[0].activity.awaiting}\n"
                f"`ringvet status` in {self._cluster.directory / 'operator'} shows every cause."
            )
            if warning != self._last_warning:
                print(warning, file=sys.stderr)
            self._last_warning = warning

    async def _raise_if_votes_are_blocked(self, client: RingClient) -> None:
        """A bank that could not load its file gets startup_timeout_seconds to repeat the load."""
        status, now = await fetch_status(client), time.monotonic()
        banks, self._stall_check_time = status.vote_blocking_banks, now
        is_final = set(status.expert_blocking_banks).isdisjoint(status.rejected_data_banks)
        self.expert_blocking_banks = status.expert_blocking_banks if is_final else ()
        is_loading = not set(banks).isdisjoint(status.rejected_data_banks)
        timeout_seconds = self._cluster.spec.timeouts.startup_timeout_seconds if is_loading else 0
        if banks and now - self._progress_time >= timeout_seconds:
            raise RunError(
                f"{describe_blocked_vote(', '.join(banks))} Check their data files and log.jsonl. "
                "The same command resumes the run."
            )

    def count_active_seconds(self, start_times: list[float]) -> float:
        """Return the run's duration, without the gaps between a stop and the next start."""
        seconds = time.time() - start_times[-1]
        for start, end in pairwise(start_times):
            times = [
                item.unix_seconds for item in self._entries if start <= item.unix_seconds < end
            ]
            seconds += max(times, default=start) - start
        return seconds

    def store_outputs(self) -> None:
        self.write_ledger()
        delete_flagged_models(self._cluster, self.summary, self._entries)

    def write_ledger(self) -> None:
        """Keep the file of an earlier start if this one has read only a prefix of it."""
        path = self._cluster.directory / "ledger.jsonl"
        lines = b"".join(entry.to_bytes() + b"\n" for entry in self._entries)
        stored_lines = path.read_bytes() if path.exists() else b""
        if not stored_lines.startswith(lines):
            if not lines.startswith(stored_lines):
                write_atomically(choose_archive_path(path, "abandoned"), stored_lines)
            write_atomically(path, lines)


def get_model_path(cluster: LocalCluster, bank: str) -> Path:
    return cluster.directory / "banks" / bank / "model"


def delete_flagged_models(
    cluster: LocalCluster, summary: LedgerSummary, entries: Sequence[LedgerEntry]
) -> None:
    """Delete an earlier start's exports with a part flagged since, and the reports on them."""
    flagged_ids = {attempt.id for attempt in summary.attempts.values() if attempt.is_flagged}
    experts = summary.state.experts if summary.state else {}
    flagged_authors = {bank for bank, expert in experts.items() if expert.status == "withdrawn"}
    if not (summary.state and (flagged_ids or flagged_authors)):
        return
    refused_ids = {item.id for item in summary.attempts.values() if item.outcome == "refused"}
    # The file is read, because entries may be a prefix.
    lines = (cluster.directory / "ledger.jsonl").read_bytes().splitlines()
    flag_epoch = entries[summary.state.last_flag_index].epoch
    for bank in cluster.bank_configs:
        with suppress(InvalidModelError):
            manifest = load_manifest(path := get_model_path(cluster, bank))
            release_id, digest = map(manifest.release.get, ("checkpoint_id", "digest"))
            is_flagged = release_id in flagged_ids
            sealed_ids = _list_sealed_ids(lines, str(digest))
            if release_id in refused_ids or release_id not in sealed_ids:
                # A recovery abandoned the release. It may have any turn of an earlier epoch.
                is_flagged = any(
                    item in sealed_ids or entries[item].epoch < flag_epoch for item in flagged_ids
                )
            if is_flagged or flagged_authors & manifest.expert_digests.keys():
                for name in ("report.html", "report.json"):
                    (cluster.directory / name).unlink(missing_ok=True)
                _delete_model(path)


def _list_sealed_ids(ledger_lines: Sequence[bytes], digest: str) -> list[int]:
    """After a recovery, the ring may seal the same weights under another id."""
    records = (
        LedgerEntry.from_bytes(line).record for line in ledger_lines if digest.encode() in line
    )
    return [item.attempt_id for item in records if isinstance(item, CandidateSealed)]


def _delete_model(path: Path) -> None:
    delete_model_card(path)
    (path / MODEL_FILE_NAME).unlink()
    with suppress(OSError):  # It may be a link, or hold a user's files.
        path.rmdir()


def initialize_exporter() -> None:
    attach_to_simulator()
    configure_logging("exporter", minimum_level="error")
    torch.set_num_threads(1)
    retain_freed_memory()


def export_bank_model(config: BankConfig, path: Path, expert_directory: Path) -> tuple[str, ...]:
    return asyncio.run(export_release(config, path, expert_directory=expert_directory)).warnings


async def export_models(cluster: LocalCluster, names: Sequence[str]) -> ExportWarnings:
    """Export in processes, since threads spent most of their time waiting for the GIL."""
    export = partial(export_bank_model, expert_directory=cluster.directory / "experts")
    worker_count = min(count_usable_cores(), MAX_CONCURRENT_EXPORT_COUNT)
    with ProcessPoolExecutor(worker_count, get_context("forkserver"), initialize_exporter) as pool:
        futures = [
            pool.submit(export, cluster.bank_configs[name], get_model_path(cluster, name))
            for name in names
        ]
        # Every export ends before a failure is raised, so that none overwrites a later one.
        results = await asyncio.gather(*map(asyncio.wrap_future, futures), return_exceptions=True)
    warnings: ExportWarnings = {}
    for name, result in zip(names, results, strict=True):
        if isinstance(result, BrokenExecutor):
            raise RunError("an export process was killed. The same command resumes the run.")
        if isinstance(result, BaseException):
            raise result
        for warning in result:
            warnings.setdefault(warning, []).append(name)
    return warnings


async def train_and_export(
    cluster: LocalCluster, monitor: RunMonitor, disturb: Disturbance | None
) -> ExportWarnings:
    async def list_live_banks() -> list[str]:
        state = await monitor.wait_for_completion()
        names = filter(state.is_active, cluster.bank_configs)
        return [name for name in names if cluster.children[name].should_run]

    async with disturb(cluster) if disturb else nullcontext():
        await monitor.wait_for_completion()
    if (settings := cluster.spec.settings).has_experts:
        await wait_for_idle_training(
            cluster.bank_configs,
            settings.data_schema,
            list_live_banks,
            lambda: monitor.expert_blocking_banks,
        )
    state = await monitor.wait_for_completion()
    # A flag that lands during the exports withdraws a part of them, and the run goes on.
    while True:
        exported_digests, failure = select_parts(state, None).list_digests(), None
        exported_release = state.release
        try:
            names = list(filter(state.is_active, cluster.bank_configs))
            warnings = await export_models(cluster, names)
        except RingvetError as error:
            failure = error
        state = await monitor.wait_for_completion()
        digests = select_parts(state, None).list_digests()
        if state.release is exported_release and digests == exported_digests:
            break
    if failure:
        raise failure
    return warnings


def run_simulation(
    directory: Path,
    spec: ClusterSpec,
    on_progress: ProgressCallback | None = None,
    disturb: Disturbance | None = None,
    actions: Sequence[Action] = (),
    loop: asyncio.AbstractEventLoop | None = None,
) -> RunReport:
    """Train until the final release, resuming if directory holds a run. Leaves nothing running.

    actions are an operator's commands, applied once the cluster has started. Concurrent runs must
    share a loop that runs on another thread: gRPC has one completion queue for the process, and
    one loop raises an exception if it takes a completion for another that has been closed.
    """
    torch.set_num_threads(1)  # The cores belong to the children.
    with (
        lock_run(directory) as start_times,
        LocalCluster(directory, spec, starts_processes=False) as cluster,
    ):
        monitor = RunMonitor(cluster, on_progress, actions)
        try:
            start_banks_then_replicas(cluster)
            training = train_and_export(cluster, monitor, disturb)
            if loop:
                warnings = asyncio.run_coroutine_threadsafe(training, loop).result()
            else:
                warnings = asyncio.run(training)
        except KeyboardInterrupt:
            raise RunError("interrupted. The same command resumes the run.") from None
        finally:
            monitor.store_outputs()
    elapsed_seconds = monitor.count_active_seconds(start_times)
    report = create_report(cluster, monitor.summary, elapsed_seconds, warnings)
    write_atomically(directory / "report.json", report.model_dump_json(indent=1).encode())
    write_report(monitor.summary, directory / "report.html")
    return report
