"""Shares one machine among the banks' training of experts and local models, and waits for it."""

import asyncio
import sys
import time
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from ringvet.bank.background_training import is_expert_current, is_local_model_current
from ringvet.bank.rows.configured_files import has_unexamined_files, list_import_errors
from ringvet.bank.rows.manifest import load_manifest
from ringvet.consortium.bank_settings import get_adopted_path, load_bank_settings
from ringvet.consortium.config import BankConfig
from ringvet.consortium.status import describe_blocked_experts
from ringvet.data.errors import DataError
from ringvet.data.schema import Schema
from ringvet.model.threads import count_usable_cores
from ringvet.storage.locks import create_file_lock

POLL_INTERVAL_SECONDS = 0.2
SILENT_SECONDS = 2.0
STALL_TIMEOUT_SECONDS = 600.0


@contextmanager
def lock_training_slot(directory: Path, bank_index: int) -> Iterator[None]:
    """Let half as many banks train as there are cores, to leave memory and cores for the ring."""
    slot_count = max(1, count_usable_cores() // 2)
    directory.mkdir(exist_ok=True)
    with create_file_lock(directory / f"{bank_index % slot_count}.lock"):
        yield


def _get_adopted_schema(config: BankConfig, charter_schema: Schema) -> Schema:
    is_amended = get_adopted_path(config).exists()
    return load_bank_settings(config).data_schema if is_amended else charter_schema.founding_schema


def is_training(config: BankConfig, schema: Schema, awaits_expert: bool = True) -> bool:
    """Return whether a bank has yet to examine a file, or to train on its stored rows."""
    with suppress(DataError, OSError):
        schema = _get_adopted_schema(config, schema)
        if has_unexamined_files(config, schema):
            return True
        if not ((manifest := load_manifest(config.state_directory)) and manifest.batches):
            return False
        key = manifest.compute_data_key(config.label_delay_days)
        is_expert_pending = awaits_expert and not is_expert_current(config, key)
        return is_expert_pending or not is_local_model_current(config, key, schema)
    return False


def _print_load_failures(configs: Mapping[str, BankConfig], schema: Schema) -> None:
    for name, config in configs.items():
        with suppress(DataError, OSError):
            for message in list_import_errors(config, _get_adopted_schema(config, schema)):
                print(f"warning: bank {name}: {message}", file=sys.stderr)


async def wait_for_idle_training(
    configs: Mapping[str, BankConfig],
    schema: Schema,
    list_live_banks: Callable[[], Awaitable[list[str]]],
    list_expert_blocking_banks: Callable[[], Sequence[str]],
) -> None:
    """Return once no live bank is training, or none has finished for STALL_TIMEOUT_SECONDS."""
    names, is_announced = list(configs), False
    start_time = progress_time = time.monotonic()
    while True:
        live_names, previous_count = await list_live_banks(), len(names)
        blocking_banks = list_expert_blocking_banks()
        names = [
            name
            for name in names
            if name in live_names and is_training(configs[name], schema, not blocking_banks)
        ]
        if not names:
            if blocking_banks:
                problem = describe_blocked_experts(", ".join(blocking_banks))
                print(f"warning: {problem} The exports lack the new experts.", file=sys.stderr)
            _print_load_failures(configs, schema)
            return
        now = time.monotonic()
        progress_time = now if len(names) < previous_count else progress_time
        if now - progress_time > STALL_TIMEOUT_SECONDS:
            print(
                f"warning: the expert or local model of {', '.join(names)} was not ready within "
                f"{STALL_TIMEOUT_SECONDS:g} s, so the exports may lack it. See log.jsonl in each "
                "bank's directory. The same command resumes the run.",
                file=sys.stderr,
            )
            return
        if not is_announced and now - start_time > SILENT_SECONDS:
            print(
                f"Waiting for experts and local models: {len(names)} of {len(configs)} banks",
                file=sys.stderr,
            )
            is_announced = True
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
