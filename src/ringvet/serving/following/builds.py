"""Decides when a bank's model is out of date, and runs the builder."""

import asyncio
import os
import sys
import time
from contextlib import ExitStack, suppress
from importlib.metadata import version
from pathlib import Path

import structlog

from ringvet.backoff import iterate_backoff_delays
from ringvet.concurrency import run_in_daemon_thread
from ringvet.consortium.config import BankConfig
from ringvet.errors import RingvetError
from ringvet.protocol.document import compute_digest, encode_json
from ringvet.serving.following.store import ModelStore, get_file_version, list_end_layer_files
from ringvet.storage.exec_child import build_launcher_arguments
from ringvet.storage.files import create_directory, list_matching_paths
from ringvet.storage.locks import try_lock_directory

logger = structlog.get_logger()

INPUT_PATTERNS = (
    (".", "local-model.bin"),
    ("rows", "manifest.bin"),
    ("alert-samples", "[0-9]*.sample"),
)
"""Directories within the state directory, and the files in them that a model depends on."""
BUILD_TIMEOUT_SECONDS = 3600.0
FIRST_RETRY_SECONDS, MAX_RETRY_SECONDS = 4.0, 120.0
NICE_INCREMENT = 10


class BuildFailedError(RingvetError):
    """The builder stored no model."""


class BuildScheduler:
    """Of all followers of one bank, one builds at a time, and the others use its result."""

    def __init__(self, config: BankConfig, config_path: Path) -> None:
        self.problem: str | None = None
        self._config, self._config_path = config, config_path
        self._store = ModelStore(config.state_directory)
        self._delays = iterate_backoff_delays(FIRST_RETRY_SECONDS, MAX_RETRY_SECONDS)
        self._failed_key, self._retry_time = "", 0.0

    async def update_model(self, selection_digest: str) -> bool:
        """Build a model unless the newest is current. Return whether one was built.

        Threads do the file I/O, since the event loop must deliver flags while the disk hangs.
        """
        key = ""
        try:
            key = await run_in_daemon_thread(self._compute_input_key, selection_digest)
            if key == self._failed_key and time.monotonic() < self._retry_time:
                return False
            await run_in_daemon_thread(create_directory, self._store.directory, 0o700)
            with ExitStack() as stack:
                lock = try_lock_directory(self._store.directory)
                is_locked = await run_in_daemon_thread(stack.enter_context, lock)
                if await run_in_daemon_thread(self._is_current, key) or not is_locked:
                    self.problem = None
                    return False
                await self._run_builder(key)
        except (RingvetError, OSError) as error:
            problem = f"no new model could be assembled: {error}"
            if problem != self.problem:
                logger.error("model_assembly_failed", error=str(error))
            self.problem, self._failed_key = problem, key
            self._retry_time = time.monotonic() + next(self._delays)
            return False
        self.problem = None
        self._delays = iterate_backoff_delays(FIRST_RETRY_SECONDS, MAX_RETRY_SECONDS)
        for record in (await run_in_daemon_thread(self._store.list_records))[:1]:
            logger.info("model_stored", model_id=record.model_id, release=record.parts.release_id)
            for warning in record.warnings:
                logger.warning("model_incomplete", model_id=record.model_id, detail=warning)
        return True

    def _is_current(self, key: str) -> bool:
        """A version of the end layers that appears after a later release was restored."""
        record = next(iter(self._store.list_records()), None)
        if record is None or record.input_key != key:
            return False
        attempt_ids = list_end_layer_files(self._config.state_directory)
        names = {k for k, v in attempt_ids.items() if v < (record.parts.release_id or 0)}
        return names.issubset(record.end_layer_files) and self._store.is_intact(record)

    def _compute_input_key(self, selection_digest: str) -> str:
        versions = {}
        for name, pattern in INPUT_PATTERNS:
            for path in list_matching_paths(self._config.state_directory / name, pattern):
                with suppress(FileNotFoundError):
                    versions[f"{name}/{path.name}"] = get_file_version(path)
        options = compute_digest(self._config_path.read_bytes())
        return compute_digest(encode_json([_VERSION, selection_digest, versions, options]))

    async def _run_builder(self, key: str) -> None:
        """The builder yields to scoring, unless nothing scores until it has stored a model."""
        has_model = await run_in_daemon_thread(self._store.list_records)
        command = [sys.executable, "-Pm", "ringvet.serving.following.builder", self._config_path]
        process = await asyncio.create_subprocess_exec(
            *build_launcher_arguments(),
            *map(str, [*command, key]),
            stdin=asyncio.subprocess.DEVNULL,
            stdout=asyncio.subprocess.PIPE,
        )
        try:
            with suppress(OSError):
                priority = os.getpriority(os.PRIO_PROCESS, 0) + (NICE_INCREMENT if has_model else 0)
                os.setpriority(os.PRIO_PROCESS, process.pid, priority)
            output, _ = await asyncio.wait_for(process.communicate(), BUILD_TIMEOUT_SECONDS)
        except TimeoutError:
            raise BuildFailedError(f"the builder took over {BUILD_TIMEOUT_SECONDS:g} s") from None
        finally:
            with suppress(ProcessLookupError):
                process.kill()
        if process.returncode:
            cause = output.decode(errors="replace").strip()
            raise BuildFailedError(cause or f"the builder exited with status {process.returncode}")


_VERSION = version("ringvet")
