"""A snapshot of ReplicaFold, from which a restart continues. See journal/replica-restart.md.

Run as a program, with the ledger's path and a length, this module advances the snapshot.
"""

import asyncio
import gc
import io
import os
import pickle
import subprocess
import sys
from collections import Counter, OrderedDict, defaultdict, deque
from enum import Enum
from pathlib import Path
from typing import Any, cast

import pydantic
import structlog
from blake3 import blake3

from ringvet.logs import configure_logging
from ringvet.protocol.ledger import LedgerEntry
from ringvet.replica.fold import ReplicaFold
from ringvet.replica.log import RingLog
from ringvet.storage.entry_log import EntryLogError, iterate_entries
from ringvet.storage.exec_child import build_launcher_arguments
from ringvet.storage.files import open_atomically, remove_temporary_files
from ringvet.storage.ledger import CorruptEntryError

logger = structlog.get_logger()

SNAPSHOT_INTERVAL_ENTRIES = 4096
CHECKSUM_BYTES = 32
FOLD_SOURCE_PATTERNS = (
    "errors.py",
    "protocol/**/*.py",
    "replica/counters.py",
    "replica/fold*.py",
    "replica/history.py",
    "replica/object_index.py",
    "vetting/evidence.py",
)
BUILTIN_CLASSES = (Counter, OrderedDict, defaultdict, deque, dict, float, int, list, set, tuple)


class UnusableSnapshotError(Exception):
    """The snapshot is not this program's fold of a prefix of the ledger."""


def list_fold_sources() -> list[Path]:
    root = Path(__file__).parents[1]
    return sorted(path for pattern in FOLD_SOURCE_PATTERNS for path in root.glob(pattern))


def compute_code_digest() -> bytes:
    versions = f"{sys.version_info[:2]} {pydantic.VERSION}".encode()
    return blake3(b"\0".join([versions, *map(Path.read_bytes, list_fold_sources())])).digest()


FOLD_SOURCES = frozenset(list_fold_sources())
CODE_DIGEST = compute_code_digest()
"""Keys the checksum, so that a snapshot from other code is ignored."""


class SharingPickler(pickle.Pickler):
    """Stores the equal strings and sets of field names of all models once, to save memory."""

    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file, pickle.HIGHEST_PROTOCOL)
        self._name_sets: dict[tuple[type, frozenset[str]], set[str]] = {}

    def reducer_override(self, model: Any) -> Any:
        if isinstance(model, Enum):  # Some Python versions use getattr, which is refused.
            return type(model), (model.value,)
        if not isinstance(model, pydantic.BaseModel):
            return NotImplemented
        create, arguments, state, *_ = cast(Any, model).__reduce_ex__(pickle.HIGHEST_PROTOCOL)
        # Only statements read their set, and they are frozen.
        names = model.model_fields_set
        names = self._name_sets.setdefault((type(model), frozenset(names)), names)
        fields = {
            name: sys.intern(value) if type(value) is str else value
            for name, value in vars(model).items()
        }
        return create, arguments, {**state, "__dict__": fields, "__pydantic_fields_set__": names}


class FoldUnpickler(pickle.Unpickler):
    """Loads only classes that hold data. CODE_DIGEST is public, so it proves no authorship."""

    def find_class(self, module: str, name: str) -> Any:
        found = vars(sys.modules[module]).get(name) if module in sys.modules else None
        is_fold_class = (
            isinstance(found, type)
            and found.__module__ == module != __name__
            and Path(getattr(sys.modules[module], "__file__", "")) in FOLD_SOURCES
        )
        if not (is_fold_class or any(found is item for item in BUILTIN_CLASSES)):
            raise UnusableSnapshotError(f"it refers to {module}.{name}, which is not in the fold")
        return found


def get_snapshot_path(ledger_path: Path) -> Path:
    return ledger_path.with_name("fold") / "snapshot"


def read_snapshot(ledger_path: Path) -> ReplicaFold:
    with get_snapshot_path(ledger_path).open("rb") as file:
        checksum, data = file.read(CHECKSUM_BYTES), file.read()
    if checksum != blake3(data, key=CODE_DIGEST).digest():
        raise UnusableSnapshotError("it is corrupt, or another version wrote it")
    gc.disable()  # Collections during the load would traverse millions of live objects.
    try:
        fold: ReplicaFold = FoldUnpickler(io.BytesIO(data)).load()
        gc.freeze()
    finally:
        gc.enable()
    assert fold.last_entry is not None
    if list(iterate_entries(ledger_path, fold.length - 1, 1)) != [fold.last_entry.to_bytes()]:
        raise UnusableSnapshotError(f"{ledger_path} lacks its last entry, {fold.length - 1}")
    return fold


def load_fold(ledger_path: Path) -> ReplicaFold:
    """Return the fold of a prefix of the ledger. Without a usable snapshot, the prefix is empty."""
    try:
        return read_snapshot(ledger_path)
    except FileNotFoundError:
        pass
    except (OSError, UnusableSnapshotError, EntryLogError, CorruptEntryError) as error:
        logger.warning("fold_snapshot_ignored", reason=str(error))
    return ReplicaFold()


def advance_snapshot(ledger_path: Path, length: int) -> None:
    """Store the fold of the first length entries, which the replica must have validated."""
    fold, path = load_fold(ledger_path), get_snapshot_path(ledger_path)
    # One long read transaction would keep SQLite from truncating its write-ahead log.
    for start in range(fold.length, length, SNAPSHOT_INTERVAL_ENTRIES):
        limit = min(SNAPSHOT_INTERVAL_ENTRIES, length - start)
        for entry in map(LedgerEntry.from_bytes, iterate_entries(ledger_path, start, limit)):
            fold.apply_entry(fold.validate_stored_entry(entry), entry)
    SharingPickler(buffer := io.BytesIO()).dump(fold)
    data = buffer.getbuffer()
    remove_temporary_files(path.parent)
    with open_atomically(path, mode=0o600) as file:
        file.write(blake3(data, key=CODE_DIGEST).digest())
        file.write(data)
    logger.info("fold_snapshot_stored", length=fold.length, byte_count=len(data))


async def store_snapshots(log: RingLog, ledger_path: Path, stored_length: int) -> None:
    """Advance the snapshot until cancelled. A child does it, so the event loop never pauses."""
    while True:
        while log.length < stored_length + SNAPSHOT_INTERVAL_ENTRIES:
            await log.changes.wait()
        stored_length = log.length
        command = [sys.executable, "-Pm", __name__, str(ledger_path), str(stored_length)]
        try:
            await run_child([*build_launcher_arguments(), *command])
        except (OSError, subprocess.CalledProcessError) as error:
            logger.warning("fold_snapshot_not_stored", error=str(error))


async def run_child(command: list[str]) -> None:
    """uvloop's subprocesses run fork handlers, which is unsafe beside gRPC's threads."""
    with subprocess.Popen(command, stdin=subprocess.DEVNULL) as child:
        try:
            if exit_code := await asyncio.to_thread(child.wait):
                raise subprocess.CalledProcessError(exit_code, command)
        finally:
            child.kill()


if __name__ == "__main__":
    os.nice(10)
    configure_logging("fold-snapshot")
    advance_snapshot(Path(sys.argv[1]), int(sys.argv[2]))
