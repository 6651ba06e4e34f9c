"""Crashes and bad input during the upload of a local turn, checked against every promise."""

import time
from dataclasses import replace
from functools import partial
from pathlib import Path

from ringvet.bench.faults import steps
from ringvet.bench.faults.scenarios import run_scenario
from ringvet.bench.faults.session import FaultSession
from ringvet.bench.faults.workload import create_workload_spec
from ringvet.bench.history.recorder import wrap_attribute
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.records import AttemptRefused
from ringvet.protocol.timeouts import Timeouts
from ringvet.transport import upload
from ringvet.transport.compression import CHUNK_BYTES, compress_chunk

SMALL_CHUNK_BYTES = 1024
"""An upload of the tiny model then has several chunks."""
TIMEOUTS = Timeouts(step_timeout_seconds=10, turn_timeout_seconds=10)


def delay_chunk(chunk: bytes) -> bytes:
    time.sleep(0.8 * TIMEOUTS.step_timeout_seconds)
    return chunk


DEFECTS = {
    "malformed": lambda chunk: chunk[::-1],
    "oversized": lambda chunk: compress_chunk(bytes(CHUNK_BYTES)),
    "timeout": delay_chunk,
}
"""Edits of every chunk but the first, by the reason for which the leader must refuse them."""


def edit_uploads_on_request(trigger_directory: Path, role: str, name: str) -> None:
    """Apply a defect to the upload of the next bank that finds a file with the defect's name."""
    upload.CHUNK_BYTES = SMALL_CHUNK_BYTES

    @wrap_attribute(upload, "iterate_upload_chunks")
    def iterate_upload_chunks(original, update):
        chunks = original(update)
        yield next(chunks)
        for path in trigger_directory.iterdir():
            path.unlink()
            chunks = map(DEFECTS[path.name], chunks)
        yield from chunks


def test_failed_uploads_break_no_promise(tmp_path):
    async def fail_uploads(session: FaultSession) -> None:
        observer = session.observer
        await observer.wait_for_turns(4)
        for step in steps.UPLOAD_STEPS:
            assert await session.fail_at_step(step), f"no process reached {step}"
            await observer.wait_for_replicas(spec.replica_names)
            await observer.wait_for_turns(2)
        for name in DEFECTS:
            (trigger_directory / name).touch()
            await observer.wait_until(name, lambda: not any(trigger_directory.iterdir()))
            await observer.wait_for_turns(2)

    spec = create_workload_spec(tmp_path, 5, attack_name="no_attack", turn_kind="local")
    (trigger_directory := tmp_path / "triggers").mkdir()
    initializer = partial(edit_uploads_on_request, trigger_directory)
    spec = replace(spec, timeouts=TIMEOUTS, process_initializer=initializer)

    assert run_scenario(tmp_path, spec, fail_uploads).violations == []

    lines = (tmp_path / "ledger.jsonl").read_bytes().splitlines()
    records = [LedgerEntry.from_bytes(line).record for line in lines]
    reasons = {record.reason for record in records if isinstance(record, AttemptRefused)}
    assert reasons >= {"interrupted", "disconnected", *DEFECTS}
