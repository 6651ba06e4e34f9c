"""The data directory of a simulation: which entry belongs to which bank."""

import re
from collections.abc import Collection
from dataclasses import dataclass
from pathlib import Path

from ringvet.data.errors import DataError
from ringvet.data.file_lists import list_tables
from ringvet.data.tables.sources import is_parquet_file
from ringvet.protocol.validation import MINIMUM_BANK_COUNT
from ringvet.simulation.run import RunError

_DATA_SUFFIX_PATTERN = re.compile(r"\.(?:csv|tsv|parquet|pq)(?:\.(?:gz|gzip|bz2|xz))?$", re.I)


@dataclass(frozen=True)
class DataDirectory:
    """Each bank's data and options file by its name, and the reason for skipping other entries."""

    bank_files: dict[str, Path]
    option_files: dict[str, Path]
    skip_reasons: list[str]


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


def _is_data_entry(path: Path) -> bool:
    return path.is_dir() or bool(_DATA_SUFFIX_PATTERN.search(path.name))


def scan_label_directory(directory: Path, bank_names: Collection[str]) -> dict[str, Path]:
    """Return each bank's directory or file of labels. A bank may get its directory later."""
    if not directory.is_dir():
        raise RunError(f"{directory} is not a directory. --labels holds one for each bank.")
    paths = {name: directory.absolute() / name for name in bank_names}
    for path in directory.absolute().iterdir():
        name = _DATA_SUFFIX_PATTERN.sub("", path.name)
        if path.name.startswith((".", "_")) or not _is_data_entry(path):
            continue
        if name not in paths or (paths[name] != path and paths[name].exists()):
            raise RunError(
                f"{path} belongs to no bank in --data, or is a bank's second entry. --labels holds "
                "one directory for each bank, with that bank's name."
            )
        paths[name] = path
    return paths


def _find_skip_reason(path: Path) -> str | None:
    if path.name.startswith((".", "~$")):
        return f"{path}: a hidden or temporary file."
    if _DATA_SUFFIX_PATTERN.search(path.name):
        return None
    if path.is_dir():
        try:
            if not any(map(_is_data_entry, list_tables(path))):
                return f"{path}: the directory holds no CSV or Parquet files."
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
