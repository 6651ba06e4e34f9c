"""The data directory of a simulation: which entry belongs to which bank, and what has changed."""

import re
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from ringvet.consortium.documents import load_document
from ringvet.data.errors import DataError
from ringvet.data.tables.sources import compute_source_digest, is_parquet_file, list_source_files
from ringvet.logs import read_log_events
from ringvet.protocol.document import Digest, Document
from ringvet.protocol.validation import MINIMUM_BANK_COUNT
from ringvet.simulation.report import TurnReport
from ringvet.simulation.run import RunError
from ringvet.storage.files import write_atomically

TRAINED_DATA_FILE = "trained-data.json"

_DATA_SUFFIX_PATTERN = re.compile(r"\.(?:csv|tsv|parquet|pq)(?:\.(?:gz|gzip|bz2|xz))?$", re.I)


@dataclass(frozen=True)
class DataDirectory:
    """Each bank's data and options file by its name, and the reason for skipping other entries."""

    bank_files: dict[str, Path]
    option_files: dict[str, Path]
    skip_reasons: list[str]


class TrainedData(Document):
    """The content of each bank's file at its newest turn in the model of a complete run."""

    lap_count: int
    digests: dict[str, Digest]


def scan_data_directory(directory: Path) -> DataDirectory:
    """Assign the entries of directory to banks. A bank's name is the entry's without suffixes."""
    if not directory.is_dir():
        raise RunError(f"{directory} is not a directory. --data names one file per bank inside it.")
    files: dict[str, Path] = {}
    reasons: dict[Path, str] = {}
    for path in sorted(directory.iterdir()):
        if reason := _find_skip_reason(path):
            reasons[path] = reason
            continue
        name = _DATA_SUFFIX_PATTERN.sub("", path.name)
        if other := files.get(name):
            raise RunError(f"{other} and {path} both belong to bank {name!r}. Remove one.")
        files[name] = path
    option_files = {name: path for name in files if (path := directory / f"{name}.toml").is_file()}
    skip_reasons = [reason for path, reason in reasons.items() if path not in option_files.values()]
    if len(files) < MINIMUM_BANK_COUNT:
        raise RunError(
            f"{directory} holds {len(files)} CSV or Parquet files. A ring needs at least "
            f"{MINIMUM_BANK_COUNT} banks, so that one can vet the other."
            + "".join(f"\nSkipped {reason}" for reason in skip_reasons)
        )
    return DataDirectory(files, option_files, skip_reasons)


def describe_data(bank_files: Mapping[str, Path], lap_count: int) -> TrainedData:
    """A file that has become unreadable is omitted: its bank has trained on the accepted copy."""
    digests = {}
    for name, path in bank_files.items():
        with suppress(DataError, OSError):
            digests[name] = compute_source_digest(path)
    return TrainedData(lap_count=lap_count, digests=digests)


def list_untrained_banks(data: TrainedData, trained: TrainedData) -> list[str]:
    """Return the banks whose file in data differs from the one in trained."""
    return [name for name, digest in data.digests.items() if trained.digests[name] != digest]


def record_trained_data(
    run_directory: Path, data: TrainedData, turns: Sequence[TurnReport]
) -> TrainedData:
    """Store and return the content that turns trained on. Call once the run is complete."""
    attempt_ids = {turn.bank: turn.attempt_id for turn in turns if turn.in_final_model}
    previous = _load_record(run_directory)
    digests = data.digests | (previous.digests if previous else {})
    for name in data.digests:
        log_path = run_directory / "banks" / name / "log.jsonl"
        if digest := _find_turn_digest(log_path, attempt_ids.get(name)):
            digests[name] = digest
    trained = TrainedData(lap_count=data.lap_count, digests=digests)
    write_atomically(run_directory / TRAINED_DATA_FILE, trained.to_bytes())
    return trained


def count_trained_laps(run_directory: Path) -> int:
    trained = _load_record(run_directory)
    return trained.lap_count if trained else 0


def _load_record(run_directory: Path) -> TrainedData | None:
    path = run_directory / TRAINED_DATA_FILE
    return load_document(TrainedData, path) if path.exists() else None


def _find_turn_digest(log_path: Path, attempt_id: int | None) -> str | None:
    """Return the digest of the file that a bank had loaded at attempt_id, or for None its first.

    The log spans every start, however it ended. One of 0.3.0 or earlier has no digests.
    """
    digests: dict[int | None, str | None] = {}
    loaded_digest = None
    for event in read_log_events(log_path) if log_path.exists() else ():
        if event["event"] == "data_loaded":
            digests.setdefault(None, loaded_digest := event.get("content_digest"))
        elif event["event"] == "turn_started":
            digests[event["attempt_id"]] = loaded_digest
    return digests.get(attempt_id)


def _find_skip_reason(path: Path) -> str | None:
    if path.name.startswith((".", "~$")):
        return f"{path}: a hidden or temporary file."
    if _DATA_SUFFIX_PATTERN.search(path.name):
        return None
    if path.is_dir():
        try:
            list_source_files(path)
        except DataError as error:
            return str(error)
    elif path.suffix == ".toml":
        return f"{path}: no bank is named {path.stem!r}, so these are no bank's input options."
    elif path.suffix or not path.is_file() or not is_parquet_file(path):
        return (
            f"{path}: a bank's file ends in .csv, .tsv, .parquet or .pq, which .gz, .bz2 or .xz "
            "may follow."
        )
    return None
