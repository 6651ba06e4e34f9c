"""A program that polls the ring and publishes a ServingPlan, until its standard input ends.

It is a process of its own, so that neither gRPC nor calibration shares an interpreter with scoring.
A second one is the standby, which polls only while the first is silent.
The task that polls uses only memory and the network. Other tasks read and write files, on threads,
and their errors and delays never reach it.
"""

import asyncio
import math
import os
import sys
import threading
import time
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import structlog
from pydantic import ValidationError

from ringvet.concurrency import run_in_daemon_thread, run_until_first_completes, run_until_signalled
from ringvet.consortium.config import BankConfig, ClientConfig, load_bank_config, load_config
from ringvet.errors import RingvetError
from ringvet.logs import log_in_background
from ringvet.protocol.document import Document
from ringvet.protocol.model_status import ModelStatus, SharedParts
from ringvet.serving import flags
from ringvet.serving.following.builds import BuildScheduler
from ringvet.serving.following.knowledge import RingKnowledge
from ringvet.serving.following.plan import (
    SILENCE_TIMEOUT_SECONDS,
    SLOT_COUNT,
    ModelSource,
    PlanFile,
    ServingPlan,
    read_clock,
)
from ringvet.serving.following.process import FollowedExport, FollowerTask
from ringvet.serving.following.ring_link import RingLink
from ringvet.serving.following.store import (
    FALLBACK_DIRECTORY,
    LATEST,
    LOCAL_MODEL_DIRECTORY,
    ModelRecord,
    ModelStore,
    select_served_record,
)
from ringvet.serving.following.withdrawal_grace import WithdrawalGrace
from ringvet.storage.files import DiskFullError, create_directory, write_atomically

logger = structlog.get_logger()

POLL_INTERVAL_SECONDS, RETRY_INTERVAL_SECONDS = 1.5, 0.5
RETRY_PERIOD_SECONDS = 5.0
"""The age of confirmation_time up to which a failed poll is repeated early, as for an election."""
HEARTBEAT_INTERVAL_SECONDS = 0.25
STALL_TIMEOUT_SECONDS = 30.0
"""Without the end of a poll, after which the heartbeats stop. A silent ring ends one in 5 s."""
STANDBY_AGE_SECONDS, STANDBY_SILENCE_SECONDS = 2.5, 0.75
"""The standby polls once confirmation_time and the follower's heartbeat both have these ages."""
CONFIRMATION_FILE, CONFIRMATION_WRITE_INTERVAL_SECONDS = "confirmation.json", 5.0
REMEMBERED_MODEL_COUNT = 16


class Confirmation(Document):
    """The latest answer of the ring, from which a restarted follower continues."""

    unix_seconds: float
    position: flags.LedgerPosition
    withdrawal_grace: WithdrawalGrace = WithdrawalGrace()
    """Its times are Unix times."""


class StoredModels(NamedTuple):
    """The content of a bank's model store when it was last read."""

    records: Sequence[ModelRecord] = ()
    intact_records: Sequence[ModelRecord] = ()
    pinned_id: str | None = None
    shadow_id: str | None = None


async def _wait_for_event(event: asyncio.Event, timeout_seconds: float) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds):
            await event.wait()
    event.clear()


class Follower:
    def __init__(self, config: ClientConfig, plan_file: PlanFile) -> None:
        self._member, self._plan_file, self._knowledge = config, plan_file, RingKnowledge()
        self._is_poll_due, self._is_file_access_due = asyncio.Event(), asyncio.Event()
        self._has_polled, self._may_publish = asyncio.Event(), asyncio.Event()
        """The first plan must await the attempt to read what a previous run has stored."""
        self._merge_plan()
        self._disk_problem: str | None = None
        self._has_restored_knowledge = self._has_unstored_poll = False
        self._status: ModelStatus | None = None
        """The last confirmed answer, until it is stored."""
        self._stored_reasons: dict[str, str] | None = None
        self._attempt_time = -math.inf
        """When the last poll began that has ended, with or without an answer."""

    async def follow_ring(self, link: RingLink) -> None:
        await run_until_first_completes(
            self._poll_continuously(link),
            self._send_heartbeats(),
            self._access_files_continuously(),
            link.refresh_roster(),
            link.follow_kit(),
        )

    async def _send_heartbeats(self) -> None:
        """After a start or a pause, a flag may have been missed, so a poll must end first."""
        tick_time = resume_time = read_clock()
        while True:
            if (now := read_clock()) - tick_time > SILENCE_TIMEOUT_SECONDS:
                resume_time = now
                self._is_poll_due.set()
            tick_time = now
            if has_plan := self._plan_file.read_plan() is not None:
                self._may_publish.set()
            check_time = max(now - self._get_age_seconds(), self._attempt_time)
            is_current = check_time >= max(resume_time, now - STALL_TIMEOUT_SECONDS)
            if is_current or not has_plan:  # Nothing scores without a plan.
                self._plan_file.write_heartbeat(now)
            await _wait_for_event(self._has_polled, HEARTBEAT_INTERVAL_SECONDS)

    async def _poll_continuously(self, link: RingLink) -> None:
        await link.fetch_roster()
        await self._may_publish.wait()
        while True:
            await _wait_for_event(self._is_poll_due, await self._poll_if_due(link))

    async def _poll_if_due(self, link: RingLink) -> float:
        """Return the seconds until the next call."""
        self._merge_plan()
        if self._plan_file.slot_index and self._get_age_seconds() < STANDBY_AGE_SECONDS:
            return STANDBY_AGE_SECONDS - self._get_age_seconds()
        heartbeat_time = self._plan_file.read_heartbeat_time(0)
        if self._plan_file.slot_index and read_clock() - heartbeat_time < STANDBY_SILENCE_SECONDS:
            self._attempt_time = heartbeat_time  # More polls would only burden a slow ring.
            return HEARTBEAT_INTERVAL_SECONDS
        start_time, models = read_clock(), self._prepare_poll()
        try:
            status = await link.fetch_status(models)
            self._validate_status(status)
            self._knowledge.record_status(status, models, start_time)
            self._status = status
        except flags.RING_ERRORS as error:
            self._knowledge.record_failure(error)
        self._plan_file.write_plan(self._create_plan())
        self._attempt_time, self._has_unstored_poll = start_time, True
        self._has_polled.set()
        self._is_file_access_due.set()
        is_retried = self._knowledge.failure and self._get_age_seconds() < RETRY_PERIOD_SECONDS
        return RETRY_INTERVAL_SECONDS if is_retried else POLL_INTERVAL_SECONDS

    def _get_age_seconds(self) -> float:
        confirmation_time = self._knowledge.confirmation_time
        return math.inf if confirmation_time is None else read_clock() - confirmation_time

    def _merge_plan(self) -> None:
        self._knowledge.merge_plan(self._plan_file.read_plan() or ServingPlan())

    def _create_plan(self) -> ServingPlan:
        """Return a plan without models."""
        knowledge, member = self._knowledge, self._member
        default_age_seconds = BankConfig.model_fields["max_knowledge_age_seconds"].default
        return ServingPlan(
            requires_heartbeat=True,
            flag_times=knowledge.flag_times,
            confirmation_time=knowledge.confirmation_time,
            ledger_position=knowledge.position,
            withdrawal_grace=knowledge.withdrawal_grace,
            max_age_seconds=(
                member.max_knowledge_age_seconds
                if isinstance(member, BankConfig)
                else default_age_seconds
            ),
            is_refused=knowledge.is_refused,
            problem=knowledge.failure or self._disk_problem,
        )

    async def _access_files_continuously(self) -> None:
        while True:
            await self._access_files()
            self._may_publish.set()
            await _wait_for_event(self._is_file_access_due, POLL_INTERVAL_SECONDS + 0.5)

    async def _access_files(self) -> None:
        """After an error, what was read last stays in use."""
        if self._has_unstored_poll:
            self._has_unstored_poll = False
            await self._store_knowledge()
        problem = None
        for access in (self._read_witness, self._restore_knowledge, self._read_models):
            try:
                await access()
            except OSError as error:
                problem = problem or f"the state directory is unreadable: {error}"
        if problem not in (None, self._disk_problem):
            logger.error("state_directory_unreadable", error=problem)
        self._disk_problem = problem

    async def _read_witness(self) -> None:
        position = await run_in_daemon_thread(flags.load_witnessed_position, self._member)
        self._knowledge.witnessed_position = position

    async def _restore_knowledge(self) -> None:
        if not self._has_restored_knowledge and self._knowledge.confirmation_time is None:
            reasons = await run_in_daemon_thread(flags.load_known_flags, self._member)
            self._knowledge.add_flags(reasons)
            await self._restore_confirmation()
        self._has_restored_knowledge = True

    async def _store_flags(self) -> bool:
        """Return whether the flags that are known at the call would survive a restart."""
        if (reasons := self._knowledge.reasons) != self._stored_reasons:
            # Only a confirmed answer can clear a stored flag.
            models = self._list_parts() if self._status else ()
            keys = {key for parts in models for key in flags.list_part_keys(parts)}
            is_stored = await run_in_daemon_thread(
                flags.store_known_flags, self._member, keys, reasons
            )
            self._stored_reasons = reasons if is_stored else None
        return reasons == self._stored_reasons

    def _prepare_poll(self) -> list[SharedParts]:
        """Return the parts to ask about. The next plan may name only models with these."""
        return self._list_parts()

    def _list_parts(self) -> list[SharedParts]:
        raise NotImplementedError

    def _validate_status(self, status: ModelStatus) -> None:
        pass

    async def _read_models(self) -> None:
        pass

    async def _restore_confirmation(self) -> None:
        pass

    async def _store_knowledge(self) -> None:
        await self._store_flags()


class ExportFollower(Follower):
    """Withdraws one export once a part of it is flagged."""

    def __init__(self, config_path: Path, plan_file: PlanFile, export: FollowedExport) -> None:
        super().__init__(load_config(config_path), plan_file)
        self._export, self._keys = export, flags.list_part_keys(export.parts)
        plan = plan_file.read_plan()
        self._is_from_other_ring = bool(plan and plan.is_fixed and plan.max_age_seconds is None)

    def _list_parts(self) -> list[SharedParts]:
        return [self._export.parts]

    def _validate_status(self, status: ModelStatus) -> None:
        self._is_from_other_ring = status.ring.run_id != self._export.parts.run_id
        flags.require_same_run(self._list_parts(), status)

    def _create_plan(self) -> ServingPlan:
        plan, known = super()._create_plan(), self._knowledge.reasons
        reasons = {key: known[key] for key in self._keys if key in known}
        fields = {
            "model": None if reasons else ModelSource(directory=self._export.directory),
            "is_fixed": True,
            "flag_times": dict.fromkeys(reasons, 0.0),  # No replacement is being loaded.
            "max_age_seconds": None if self._is_from_other_ring else plan.max_age_seconds,
            "start_time": self._export.start_time,
            "problem": "; ".join(reasons.values()) or plan.problem,
        }
        return plan.model_copy(update=fields)


class BankFollower(Follower):
    """Selects among the bank's stored models, and keeps the newest of them current."""

    def __init__(self, config_path: Path, plan_file: PlanFile) -> None:
        self._config = load_bank_config(config_path)
        super().__init__(self._config, plan_file)
        self._knowledge.withdrawal_grace = self._knowledge.withdrawal_grace or WithdrawalGrace()
        self._store = ModelStore(self._config.state_directory)
        self._models: StoredModels | None = None
        self._polled_models: StoredModels | None = None
        """The value of _models when the last poll began."""
        self._builds = BuildScheduler(self._config, config_path)
        self._build_task: asyncio.Task[None] | None = None
        own_parts = plan_file.read_parts(plan_file.slot_index)
        self._planned_parts = deque(own_parts, maxlen=REMEMBERED_MODEL_COUNT)
        self._next_write_time = 0.0

    async def _read_models(self) -> None:
        def read_store() -> StoredModels:
            records = (store := self._store).list_records()
            intact = list(filter(store.is_intact, records))
            return StoredModels(
                records, intact, store.get_alias("pinned"), store.get_alias("shadow")
            )

        if (models := await run_in_daemon_thread(read_store)) != self._models:
            self._models = models
            if self._may_publish.is_set():
                self._is_poll_due.set()

    def _prepare_poll(self) -> list[SharedParts]:
        self._polled_models = self._models
        return self._list_parts()

    def _list_parts(self) -> list[SharedParts]:
        records = self._polled_models.records if self._polled_models else ()
        planned = (item for slot in range(SLOT_COUNT) for item in self._plan_file.read_parts(slot))
        return [*(record.parts for record in records), *planned]

    async def _store_knowledge(self) -> None:
        status, knowledge = self._status, self._knowledge
        position, grace = knowledge.position, knowledge.withdrawal_grace or WithdrawalGrace()
        unix_seconds = time.time() - self._get_age_seconds()
        if not await self._store_flags() or knowledge.is_refused:
            # A restart would lose a flag, so it must use no shared part.
            await run_in_daemon_thread(self._delete_confirmation)
        elif status:
            confirmation = Confirmation(
                unix_seconds=unix_seconds,
                position=position,
                withdrawal_grace=grace.shift_times(time.time() - read_clock()),
            )
            await run_in_daemon_thread(self._store_confirmation, confirmation)
        if status is self._status:
            self._status = None
        if status and (self._build_task is None or self._build_task.done()):
            if self._build_task:
                self._build_task.result()
            self._build_task = asyncio.create_task(self._update_model(status))

    async def _update_model(self, status: ModelStatus) -> None:
        if await self._builds.update_model(status.ring.selection_digest):
            self._is_file_access_due.set()

    def _create_plan(self) -> ServingPlan:
        plan = super()._create_plan()
        if self._polled_models:
            fields = self._select_sources(self._polled_models)
        else:  # The store was never readable. The workers judge these models by flag_times.
            previous = self._plan_file.read_plan() or ServingPlan()
            fields = {key: getattr(previous, key) for key in ("model", "fallback", "local_model")}
        return plan.model_copy(update=fields | {"problem": plan.problem or self._builds.problem})

    def _select_sources(self, models: StoredModels) -> dict[str, ModelSource | None]:
        flagged_keys = self._knowledge.flag_times
        _, records, pinned_id, shadow_id = models
        served = select_served_record(records, pinned_id, flagged_keys)
        is_pinned = served is not None and served.model_id == pinned_id
        fallback = served if is_pinned else next(iter(records), None)
        shadow = next((item for item in records if shadow_id in (item.model_id, LATEST)), None)
        for record in filter(None, (served, fallback)):
            if record.parts not in self._planned_parts:
                self._planned_parts.append(record.parts)
                self._plan_file.write_parts(self._planned_parts)
        if shadow and (shadow is served or shadow.has_flagged_part(flagged_keys)):
            shadow = None
        has_release = fallback is not None and fallback.parts.release_id is not None
        return {
            "model": self._get_source(served),
            "fallback": self._get_source(fallback, FALLBACK_DIRECTORY if has_release else ""),
            "local_model": self._get_source(fallback, LOCAL_MODEL_DIRECTORY),
            "shadow": self._get_source(shadow),
        }

    def _get_source(self, record: ModelRecord | None, subdirectory: str = "") -> ModelSource | None:
        """Return the export in subdirectory, if the record has one."""
        if record is None:
            return None
        digests = {Path(name).parent: digest for name, digest in record.file_digests.items()}
        if (digest := digests.get(Path(subdirectory))) is None:
            return None
        directory = self._store.directory / record.model_id / subdirectory
        return ModelSource(directory=directory, file_digest=digest)

    async def _restore_confirmation(self) -> None:
        def load_confirmation() -> tuple[Confirmation, bool]:
            data = (self._store.directory / CONFIRMATION_FILE).read_bytes()
            return Confirmation.model_validate_json(data), os.access(self._store.directory, os.W_OK)

        with suppress(OSError, ValidationError):
            stored, is_writable = await run_in_daemon_thread(load_confirmation)
            if (knowledge := self._knowledge).confirmation_time is None:
                knowledge.position = max(knowledge.position, stored.position)
                # A read-only store keeps this file even after a flag that could not be stored.
                if is_writable and (age_seconds := time.time() - stored.unix_seconds) >= 0:
                    knowledge.confirmation_time = read_clock() - age_seconds
                    offset_seconds = read_clock() - time.time()
                    knowledge.withdrawal_grace = stored.withdrawal_grace.shift_times(offset_seconds)

    def _delete_confirmation(self) -> None:
        with suppress(OSError):
            (self._store.directory / CONFIRMATION_FILE).unlink()

    def _store_confirmation(self, confirmation: Confirmation) -> None:
        if (now := read_clock()) >= self._next_write_time:
            self._next_write_time = now + CONFIRMATION_WRITE_INTERVAL_SECONDS
            with suppress(DiskFullError, OSError):  # A restart then overstates the age.
                create_directory(self._store.directory, 0o700)
                write_atomically(self._store.directory / CONFIRMATION_FILE, confirmation.to_bytes())


def exit_at_end_of_input() -> None:
    while os.read(sys.stdin.fileno(), 1):
        pass
    os._exit(0)


async def run_follower(task: FollowerTask, plan_file: PlanFile) -> None:
    follower = (
        ExportFollower(task.config_path, plan_file, task.export)
        if task.export
        else BankFollower(task.config_path, plan_file)
    )
    await follower.follow_ring(RingLink(load_config(task.config_path)))


def main() -> None:
    task = FollowerTask.model_validate_json(sys.stdin.buffer.readline())
    threading.Thread(target=exit_at_end_of_input, daemon=True).start()
    plan_file = PlanFile(task.plan_descriptor, task.slot_index)
    with log_in_background("follower-standby" if task.slot_index else "follower", task.log_level):
        try:
            run_until_signalled(run_follower(task, plan_file))
        except (RingvetError, OSError) as error:
            logger.error("follower_failed", error=str(error))
            plan = plan_file.read_plan() or ServingPlan()
            plan_file.write_plan(
                plan.model_copy(update={"problem": str(error), "creation_time": read_clock()})
            )
            sys.exit(1)


if __name__ == "__main__":
    main()
