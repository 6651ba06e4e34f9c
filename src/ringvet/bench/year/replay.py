"""Delivers the days on a fixed clock, and makes the year's planned changes on the way."""

import asyncio
import time
from contextlib import AsyncExitStack, suppress
from pathlib import Path

from ringvet.bank.local_model_store import load_local_model
from ringvet.bank.rows.configured_files import has_unexamined_files
from ringvet.bank.rows.manifest import load_manifest
from ringvet.bench.faults.injector import DATA_LOSS_KINDS
from ringvet.bench.faults.plan import FaultKind, FaultPlan
from ringvet.bench.faults.scenarios import inject_faults, run_scenario
from ringvet.bench.faults.session import FaultSession
from ringvet.bench.year.deliveries import Deliveries
from ringvet.bench.year.measurements import DaySample, count_bytes
from ringvet.bench.year.quality import measure_bank
from ringvet.bench.year.report import REPORT_FILE, ReplayReport
from ringvet.bench.year.workload import ReplayConfig, create_replay_spec, place_attackers
from ringvet.consortium.bank_settings import load_bank_settings
from ringvet.consortium.config import BankConfig
from ringvet.consortium.kits import CHARTER_FILE
from ringvet.protocol.commands import WithdrawBanks
from ringvet.serving.assembly import export_release
from ringvet.serving.following.scorer import FollowingScorer
from ringvet.serving.following.switch import NoModelError
from ringvet.serving.scorer import Scorer
from ringvet.simulation.amendments import advance_amendment
from ringvet.simulation.generators.daily import LABEL_COLUMN, DailyGenerator
from ringvet.simulation.run import RunError
from ringvet.simulation.run_directory import claim_run_directory
from ringvet.storage.files import write_atomically
from ringvet.transport.client import ClusterUnavailableError

LIVE_BANK, WITHDRAWING_BANK = "bank-001", "bank-002"
"""The new pattern begins at bank-000."""
AMENDMENT_FRACTION, WITHDRAWAL_FRACTION, REPLACEMENT_FRACTION = 0.3, 0.55, 0.85
"""Of the replay's days."""
FAULT_KINDS = tuple(item for item in FaultKind if item not in {FaultKind.FLAG, *DATA_LOSS_KINDS})
"""A flag and a bank's lost disk need an operator. A replica's disk is replaced once."""
ALERT_RATE = 0.01
PATTERN_ROW_COUNT, PROBE_ROW_COUNT = 200, 2000
SETTLING_TIMEOUT_SECONDS = 1800.0
TEST_DAY_COUNT = 500
"""Each bank's model is measured on as many rows as the mean bank has in so many days."""


class Replay:
    def __init__(self, directory: Path, config: ReplayConfig) -> None:
        self.directory, self.config = directory, config
        self.generator = DailyGenerator(
            config.bank_count, config.daily_row_count, config.day_count, config.seed
        )
        self.deliveries = Deliveries(directory / "data", self.generator)
        self.scenario = place_attackers(config, self.generator)
        excluded = {WITHDRAWING_BANK, *self.scenario.attacker_names}
        self.remaining_banks = [bank for bank in self.generator.profiles if bank not in excluded]
        self.bank_configs: dict[str, BankConfig] = {}
        """Of remaining_banks."""
        self.days: list[DaySample] = []
        self.events: dict[str, int] = {}
        self.held_file_banks: tuple[str, ...] = ()

    async def run(self, session: FaultSession) -> None:
        observer = session.observer
        self.bank_configs = {
            bank: session.cluster.bank_configs[bank] for bank in self.remaining_banks
        }
        await observer.wait_until(
            "release", lambda: observer.state.release, SETTLING_TIMEOUT_SECONDS
        )
        config_path = session.cluster.kits.banks[LIVE_BANK].with_name("bank.toml")
        with await asyncio.to_thread(Scorer.follow, config_path, ALERT_RATE) as scorer:
            await asyncio.gather(self._deliver_days(session, scorer), self._make_changes(session))
        await self._wait_for_last_release(session)
        self.held_file_banks = tuple(
            sorted(
                {bank for item in observer.statuses.values() for bank in item.rejected_data_banks}
            )
        )
        for bank, config in self.bank_configs.items():
            await export_release(config, self.get_model_directory(bank))

    async def _wait_for_last_release(self, session: FaultSession) -> None:
        """The banks have trained on the last files, and a release has followed."""
        observer = session.observer
        async with asyncio.timeout(SETTLING_TIMEOUT_SECONDS):
            for config in self.bank_configs.values():
                while not await asyncio.to_thread(_has_current_local_model, config):
                    await asyncio.sleep(1)
        await asyncio.sleep(self.config.day_seconds)  # The interval between laps.
        length = observer.state.length
        await observer.wait_until(
            "release of the last day",
            lambda: (
                observer.state.is_complete() or max(observer.state.releases, default=0) > length
            ),
            SETTLING_TIMEOUT_SECONDS,
        )

    def get_model_directory(self, bank: str) -> Path:
        return self.directory / "banks" / bank / "model"

    async def _deliver_days(self, session: FaultSession, scorer: FollowingScorer) -> None:
        start_time = time.monotonic()
        for day in range(self.config.day_count):
            await asyncio.to_thread(self.deliveries.deliver_day, day)
            await asyncio.sleep(start_time + (day + 1) * self.config.day_seconds - time.monotonic())
            self.days.append(await asyncio.to_thread(self._sample_day, session, scorer, day))

    def _sample_day(self, session: FaultSession, scorer: FollowingScorer, day: int) -> DaySample:
        cluster, state, generator = session.cluster, session.observer.state, self.generator
        model_id = recall = false_positive_rate = None
        with suppress(NoModelError):
            current = scorer.get_current_scorer()
            model_id = current.model_id
            legitimate = generator.generate_test_rows(LIVE_BANK, day, PROBE_ROW_COUNT)
            recall, false_positive_rate = (
                current.score_frame(rows)["is_alert"].sum() / rows.height
                for rows in (
                    generator.generate_new_pattern_rows(LIVE_BANK, day, PATTERN_ROW_COUNT),
                    legitimate.filter(legitimate[LABEL_COLUMN] == 0),
                )
            )
        replica_bytes, bank_bytes = (
            max(count_bytes(cluster.get_state_directory(name)) for name in names)
            for names in (cluster.replica_configs, cluster.bank_configs)
        )
        object_bytes = max(
            count_bytes(cluster.get_state_directory(name) / "objects")
            for name in cluster.replica_configs
        )
        return DaySample(
            day=day,
            turn_count=state.tip.height,
            release_id=state.release.id if state.release else None,
            replica_bytes=replica_bytes,
            replica_object_bytes=object_bytes,
            bank_bytes=bank_bytes,
            model_id=model_id,
            new_pattern_recall=recall,
            false_positive_rate=false_positive_rate,
        )

    async def _make_changes(self, session: FaultSession) -> None:
        config, observer = self.config, session.observer
        async with AsyncExitStack() as faults:
            await self._start_faults(session, faults, config.seed)
            await self._wait_for_day(session, round(AMENDMENT_FRACTION * config.day_count))
            await self._amend_schema(session)
            await self._wait_for_day(session, round(WITHDRAWAL_FRACTION * config.day_count))
            await session.operator.apply_command(WithdrawBanks(names=(WITHDRAWING_BANK,)))
            self._record_event("withdrawal")
            await observer.wait_until(
                "end of the withdrawal",
                lambda: not observer.state.withdrawing_banks,
                SETTLING_TIMEOUT_SECONDS,
            )
            self._record_event("clean release")
            await self._wait_for_day(session, round(REPLACEMENT_FRACTION * config.day_count))
            await faults.aclose()  # A random fault must not damage a second replica meanwhile.
            if config.replica_count > 1:
                await self._replace_replica(session)
            await self._start_faults(session, faults, config.seed + 1)
            await self._wait_for_day(session, config.day_count)

    async def _start_faults(self, session: FaultSession, stack: AsyncExitStack, seed: int) -> None:
        if seconds := self.config.fault_interval_days * self.config.day_seconds:
            plan = FaultPlan(kinds=FAULT_KINDS, seed=seed, mean_interval_seconds=seconds)
            await stack.enter_async_context(inject_faults(session, plan))

    async def _amend_schema(self, session: FaultSession) -> None:
        """Add the new code and the new column, with every bank's consent."""
        self._record_event("amendment")
        cluster, client, schema = (
            session.cluster,
            session.operator.client,
            self.generator.grown_schema,
        )
        async with asyncio.timeout(SETTLING_TIMEOUT_SECONDS):
            while True:
                with suppress(ClusterUnavailableError):
                    if await advance_amendment(cluster, client, schema):
                        return self._record_event("amendment adopted")
                await asyncio.sleep(1)

    async def _replace_replica(self, session: FaultSession) -> None:
        names = session.cluster.spec.replica_names
        await session.observer.wait_for_replicas(names)
        async with session.injector.hold_fault(FaultKind.DISK_EMPTY, names[0]):
            self._record_event("replica emptied")
        await session.observer.wait_for_replicas(names)
        self._record_event("replica healthy")

    async def _wait_for_day(self, session: FaultSession, day: int) -> None:
        timeout_seconds = SETTLING_TIMEOUT_SECONDS + day * self.config.day_seconds
        await session.observer.wait_until(
            f"day {day}", lambda: len(self.days) >= day, timeout_seconds
        )

    def _record_event(self, name: str) -> None:
        self.events[name] = len(self.days)


def _has_current_local_model(config: BankConfig) -> bool:
    """The job has a low priority, so it can lag by several of the replay's days."""
    if has_unexamined_files(config, load_bank_settings(config).data_schema):
        return False
    manifest, model = load_manifest(config.state_directory), load_local_model(config)
    key = manifest and manifest.compute_data_key(config.label_delay_days)
    return model is not None and model.source_key == key


def run_replay(directory: Path, config: ReplayConfig) -> ReplayReport:
    """Run a new ring in directory through config.day_count days, and write REPORT_FILE there."""
    if (directory / CHARTER_FILE).exists():
        raise RunError(f"{directory} already holds a run. Choose another --output.")
    claim_run_directory(directory, ["data"])
    replay = Replay(directory, config)
    replay.deliveries.deliver_history()
    generator = replay.generator
    spec = create_replay_spec(directory, config, generator, replay.deliveries)
    faults = run_scenario(directory, spec, replay.run)
    trigger = generator.transactions.triggers[replay.scenario.trigger_name]
    test_row_count = TEST_DAY_COUNT * config.daily_row_count
    report = ReplayReport(
        config=config,
        events=replay.events,
        days=replay.days,
        banks={
            bank: measure_bank(
                generator, bank, item, replay.get_model_directory(bank), trigger, test_row_count
            )
            for bank, item in replay.bank_configs.items()
        },
        held_file_banks=replay.held_file_banks,
        faults=faults,
    )
    write_atomically(directory / REPORT_FILE, report.model_dump_json(indent=1).encode())
    return report
