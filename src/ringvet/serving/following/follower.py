"""A program that polls the ring and publishes a ServingPlan, until its standard input ends.

It is a process of its own, so that neither gRPC nor calibration shares an interpreter with scoring.
A second one is the standby, which polls only while the plan is out of date.
After the start, threads do all I/O on the kit and the state directory, whose disk may hang.
"""

import asyncio
import math
import os
import random
import sys
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import structlog
from pydantic import ValidationError

from ringvet.concurrency import ChangeNotifier, Result, run_in_daemon_thread, run_until_signalled
from ringvet.consortium.config import ClientConfig, load_bank_config, load_config
from ringvet.consortium.connection import create_client
from ringvet.errors import RingvetError
from ringvet.logs import configure_logging
from ringvet.protocol.document import Document
from ringvet.protocol.model_status import ModelStatus, SharedParts
from ringvet.serving import flags
from ringvet.serving.following.builds import BuildScheduler
from ringvet.serving.following.plan import ModelSource, PlanFile, ServingPlan, read_clock
from ringvet.serving.following.process import FollowedExport, FollowerTask
from ringvet.serving.following.store import (
    FALLBACK_DIRECTORY,
    LATEST,
    ModelRecord,
    ModelStore,
    get_file_version,
    select_served_record,
)
from ringvet.serving.following.withdrawal_grace import WithdrawalGrace
from ringvet.storage.files import DiskFullError, create_directory, write_atomically
from ringvet.transport.client import RingClient
from ringvet.transport.credentials import IDENTITY_FILE

logger = structlog.get_logger()

POLL_INTERVAL_SECONDS, RETRY_INTERVAL_SECONDS = 1.5, 0.5
STANDBY_AGE_SECONDS = 2.5
"""The age of the plan's confirmation_time at which the standby polls."""
CONFIRMATION_FILE, CONFIRMATION_WRITE_INTERVAL_SECONDS = "confirmation.json", 5.0
REMEMBERED_MODEL_COUNT = 16
DISK_TIMEOUT_SECONDS = 0.5
"""How long a due poll waits for a file operation."""


class Confirmation(Document):
    """The latest answer of the ring, from which a restarted follower continues."""

    unix_seconds: float
    position: flags.LedgerPosition


class StoredModels(NamedTuple):
    """The content of a bank's model store when it was last read."""

    records: Sequence[ModelRecord] = ()
    intact_records: Sequence[ModelRecord] = ()
    pinned_id: str | None = None
    shadow_id: str | None = None


class RingKnowledge:
    """Which parts are flagged, and as of when."""

    def __init__(self, config: ClientConfig) -> None:
        self.reasons = flags.load_known_flags(config)
        self.flag_times = dict.fromkeys(self.reasons, 0.0)
        self.confirmation_time: float | None = None
        self.position = 0, 0
        self.failure: str | None = None
        self.witnessed_position: flags.LedgerPosition | OSError = 0, 0
        """While the bank's witness is unreadable, no answer counts."""
        self._stored_reasons: dict[str, str] | None = None
        self.withdrawal_grace: WithdrawalGrace | None = None
        self._config = config

    def merge_plan(self, plan: ServingPlan) -> None:
        """Learn from the other follower or a replaced one, whose flags may be stored nowhere."""
        if plan.get_recency()[:2] > (self.position, self.confirmation_time or -math.inf):
            reasons = {key: flags.describe_flag(key) for key in plan.flag_times} | self.reasons
            self.reasons, self.flag_times = reasons, self.flag_times | plan.flag_times
            self.confirmation_time, self.position = plan.confirmation_time, plan.ledger_position

    async def poll_ring(
        self, client: RingClient, models: Sequence[SharedParts], requires_same_run: bool = False
    ) -> ModelStatus | None:
        start_time = read_clock()
        try:
            if isinstance(self.witnessed_position, OSError):
                raise self.witnessed_position
            status = await flags.fetch_model_status(
                client, models, max(self.position, self.witnessed_position)
            )
            if requires_same_run:
                flags.require_same_run(models, status)
        except (*flags.RING_ERRORS, OSError) as error:
            if self.failure is None:
                logger.warning("ring_unavailable", error=str(error))
            self.failure = f"the ring gives no status: {error}"
            return None
        if self.failure:
            logger.info("ring_available")
        if self.withdrawal_grace:
            status = self.withdrawal_grace.defer_flags(status, start_time)
        reasons = {k: v for parts in models for k, v in status.find_flagged_parts(parts).items()}
        for key in reasons.keys() - self.reasons.keys():
            logger.warning("part_flagged", detail=reasons[key])
        self.reasons, self.failure = reasons, None
        unflagged_time = self.confirmation_time or 0.0
        self.flag_times = {key: self.flag_times.get(key, unflagged_time) for key in reasons}
        self.confirmation_time, self.position = start_time, (status.epoch, status.ring.length)
        return status

    def store_flags(self, models: Sequence[SharedParts], reasons: dict[str, str]) -> bool:
        """Return whether reasons would survive a restart."""
        if reasons != self._stored_reasons:
            keys = {key for parts in models for key in flags.list_part_keys(parts)}
            is_stored = flags.store_known_flags(self._config, keys, reasons)
            self._stored_reasons = reasons if is_stored else None
        return reasons == self._stored_reasons


class Follower:
    def __init__(self, config: ClientConfig, plan_file: PlanFile) -> None:
        self._member, self._plan_file = config, plan_file
        self._knowledge = RingKnowledge(config)
        self._merge_plan()
        self._wake_up, self._has_read_files = ChangeNotifier(), False

    async def follow_ring(self) -> None:
        """Connect anew whenever the member's key is rotated or renewed."""
        identity_path = self._member.kit_directory / IDENTITY_FILE
        while True:
            version, client = get_file_version(identity_path), create_client(self._member)
            client.prefer_replica(random.choice(client.replica_names))  # Spreads the banks' polls.
            async with client:
                while await self._access_disk(client, get_file_version, identity_path) == version:
                    self._plan_file.write_heartbeat()
                    await self._wake_up.wait(await self._poll_if_due(client))

    async def _access_disk(
        self, client: RingClient, function: Callable[..., Result], *arguments: object
    ) -> Result:
        """Run function in a thread. While it hangs, keep polling about the models already read."""
        call = asyncio.ensure_future(run_in_daemon_thread(function, *arguments))
        due_age = STANDBY_AGE_SECONDS if self._plan_file.slot_index else POLL_INTERVAL_SECONDS
        while not (await asyncio.wait([call], timeout=DISK_TIMEOUT_SECONDS))[0]:
            self._plan_file.write_heartbeat()  # A replacement could not start on that disk.
            self._merge_plan()
            if self._has_read_files and self._get_age_seconds() >= due_age:
                await self._publish_plan(client)
        return call.result()

    def _get_age_seconds(self) -> float:
        confirmation_time = self._knowledge.confirmation_time
        return math.inf if confirmation_time is None else read_clock() - confirmation_time

    async def _poll_if_due(self, client: RingClient) -> float:
        """Return the seconds until the next call."""
        self._merge_plan()
        if self._plan_file.slot_index and self._get_age_seconds() < STANDBY_AGE_SECONDS:
            await self._read_files(client)  # It verifies and remembers the models for a takeover.
            return STANDBY_AGE_SECONDS - self._get_age_seconds()
        await self._update_plan(client)
        return RETRY_INTERVAL_SECONDS if self._knowledge.failure else POLL_INTERVAL_SECONDS

    def _merge_plan(self) -> None:
        self._knowledge.merge_plan(self._plan_file.read_plan() or ServingPlan())

    async def _update_plan(self, client: RingClient) -> None:
        await self._read_files(client)
        if status := await self._publish_plan(client):
            await self._store_knowledge(client, status)

    async def _read_files(self, client: RingClient) -> None:
        knowledge, load_position = self._knowledge, flags.load_witnessed_position
        try:
            knowledge.witnessed_position = await self._access_disk(
                client, load_position, self._member
            )
        except OSError as error:
            knowledge.witnessed_position = error
        self._has_read_files = True

    async def _publish_plan(self, client: RingClient) -> ModelStatus | None:
        """Poll the ring and write the plan, without reading a file."""
        raise NotImplementedError

    async def _store_knowledge(self, client: RingClient, status: ModelStatus) -> None:
        raise NotImplementedError


class ExportFollower(Follower):
    """Withdraws one export once a part of it is flagged."""

    def __init__(self, config_path: Path, plan_file: PlanFile, export: FollowedExport) -> None:
        super().__init__(load_config(config_path), plan_file)
        self._export, self._keys = export, flags.list_part_keys(export.parts)

    async def _publish_plan(self, client: RingClient) -> ModelStatus | None:
        knowledge = self._knowledge
        status = await knowledge.poll_ring(client, [self._export.parts], requires_same_run=True)
        reasons = {key: knowledge.reasons[key] for key in self._keys if key in knowledge.reasons}
        plan = ServingPlan(
            model=None if reasons else ModelSource(directory=self._export.directory),
            flag_times=dict.fromkeys(reasons, 0.0),  # No replacement is being loaded.
            confirmation_time=knowledge.confirmation_time,
            ledger_position=knowledge.position,
            problem="; ".join(reasons.values()) or knowledge.failure,
        )
        self._plan_file.write_plan(plan)
        return status

    async def _store_knowledge(self, client: RingClient, status: ModelStatus) -> None:
        knowledge, models = self._knowledge, [self._export.parts]
        await self._access_disk(client, knowledge.store_flags, models, knowledge.reasons)


class BankFollower(Follower):
    """Selects among the bank's stored models, and keeps the newest of them current."""

    def __init__(self, config_path: Path, plan_file: PlanFile) -> None:
        self._config = load_bank_config(config_path)
        super().__init__(self._config, plan_file)
        self._knowledge.withdrawal_grace = WithdrawalGrace()
        self._store, self._models = ModelStore(self._config.state_directory), StoredModels()
        self._builds = BuildScheduler(self._config, config_path)
        self._build_task: asyncio.Task[None] | None = None
        self._planned_parts = deque[SharedParts](maxlen=REMEMBERED_MODEL_COUNT)
        """A worker may still score with these after their files are deleted."""
        self._next_write_time = 0.0
        if self._knowledge.confirmation_time is None:
            self._load_confirmation()

    async def _read_files(self, client: RingClient) -> None:
        def read_models() -> StoredModels:
            records = (store := self._store).list_records()
            intact = list(filter(store.is_intact, records))
            return StoredModels(
                records, intact, store.get_alias("pinned"), store.get_alias("shadow")
            )

        self._models = await self._access_disk(client, read_models)
        self._create_plan()  # It remembers the parts.
        await super()._read_files(client)

    def _list_parts(self) -> list[SharedParts]:
        return [*(record.parts for record in self._models.records), *self._planned_parts]

    async def _publish_plan(self, client: RingClient) -> ModelStatus | None:
        status = await self._knowledge.poll_ring(client, self._list_parts())
        self._plan_file.write_plan(self._create_plan())
        return status

    async def _store_knowledge(self, client: RingClient, status: ModelStatus) -> None:
        knowledge, models = self._knowledge, self._list_parts()
        reasons, position = knowledge.reasons, knowledge.position
        unix_seconds = time.time() - self._get_age_seconds()
        is_stored = await self._access_disk(client, knowledge.store_flags, models, reasons)
        confirmation = Confirmation(unix_seconds=unix_seconds, position=position)
        await self._access_disk(client, self._store_confirmation, confirmation, is_stored)
        if self._build_task is None or self._build_task.done():
            if self._build_task:
                self._build_task.result()
            self._build_task = asyncio.create_task(self._update_model(status))

    async def _update_model(self, status: ModelStatus) -> None:
        if await self._builds.update_model(status.ring.selection_digest):
            self._wake_up.notify()

    def _create_plan(self) -> ServingPlan:
        knowledge, flagged_keys = self._knowledge, self._knowledge.flag_times
        _, records, pinned_id, shadow_id = self._models
        served = select_served_record(records, pinned_id, flagged_keys)
        is_pinned = served is not None and served.model_id == pinned_id
        fallback = served if is_pinned else next(iter(records), None)
        shadow = next((item for item in records if shadow_id in (item.model_id, LATEST)), None)
        for record in filter(None, (served, fallback)):
            if record.parts not in self._planned_parts:
                self._planned_parts.append(record.parts)
        if shadow and (shadow is served or shadow.has_flagged_part(flagged_keys)):
            shadow = None
        return ServingPlan(
            model=self._get_source(served),
            fallback=self._get_source(fallback, FALLBACK_DIRECTORY),
            shadow=self._get_source(shadow),
            flag_times=flagged_keys,
            confirmation_time=knowledge.confirmation_time,
            ledger_position=knowledge.position,
            max_age_seconds=self._config.max_knowledge_age_seconds,
            problem=knowledge.failure or self._builds.problem,
        )

    def _get_source(self, record: ModelRecord | None, subdirectory: str = "") -> ModelSource | None:
        """Return the model or its fallback, if the record has one."""
        if record is None:
            return None
        subdirectory = subdirectory if record.parts.release_id is not None else ""
        digests = {Path(name).parent: digest for name, digest in record.file_digests.items()}
        if (digest := digests.get(Path(subdirectory))) is None:
            return None
        directory = self._store.directory / record.model_id / subdirectory
        return ModelSource(directory=directory, file_digest=digest)

    def _load_confirmation(self) -> None:
        with suppress(OSError, ValidationError):
            data = (self._store.directory / CONFIRMATION_FILE).read_bytes()
            stored = Confirmation.model_validate_json(data)
            self._knowledge.position = stored.position
            if (age_seconds := time.time() - stored.unix_seconds) >= 0:
                self._knowledge.confirmation_time = read_clock() - age_seconds

    def _store_confirmation(self, confirmation: Confirmation, are_flags_stored: bool) -> None:
        path, now = self._store.directory / CONFIRMATION_FILE, read_clock()
        if not are_flags_stored:  # A restart would lose a flag, so it must not use a backbone.
            with suppress(OSError):
                path.unlink()
        elif now >= self._next_write_time:
            self._next_write_time = now + CONFIRMATION_WRITE_INTERVAL_SECONDS
            with suppress(DiskFullError, OSError):  # A restart then overstates the age.
                create_directory(self._store.directory, 0o700)
                write_atomically(path, confirmation.to_bytes())


def exit_at_end_of_input() -> None:
    while os.read(sys.stdin.fileno(), 1):
        pass
    os._exit(0)


def main() -> None:
    task = FollowerTask.model_validate_json(sys.stdin.buffer.readline())
    configure_logging("follower-standby" if task.slot_index else "follower", task.log_level)
    threading.Thread(target=exit_at_end_of_input, daemon=True).start()
    plan_file = PlanFile(os.fdopen(task.plan_descriptor, "r+b"), task.slot_index)
    try:
        follower = (
            ExportFollower(task.config_path, plan_file, task.export)
            if task.export
            else BankFollower(task.config_path, plan_file)
        )
        run_until_signalled(follower.follow_ring())
    except (RingvetError, OSError) as error:
        logger.error("follower_failed", error=str(error))
        plan = plan_file.read_plan() or ServingPlan()
        plan_file.write_plan(
            plan.model_copy(update={"problem": str(error), "creation_time": read_clock()})
        )
        sys.exit(1)


if __name__ == "__main__":
    main()
