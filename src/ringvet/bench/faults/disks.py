"""Damage to the state directory of a stopped process."""

import random
import shutil
from pathlib import Path

CORRUPT_FILE_COUNT = 4
CORRUPT_BYTE_COUNT = 64
# etcd preallocates its files, so only their beginning holds data.
CORRUPTIBLE_PREFIX_BYTES = 256 * 1024
UNCORRUPTED_SUFFIXES = (".log", ".pid")


def copy_directory(source: Path, target: Path) -> None:
    """Make target a copy of source. Call only while no process writes to either."""
    shutil.rmtree(target, ignore_errors=True)
    if source.exists():
        shutil.copytree(source, target)


def corrupt_files(directory: Path, generator: random.Random) -> list[str]:
    """Overwrite some bytes in one file of each of a few subdirectories. Return the files."""
    files_by_directory: dict[Path, list[Path]] = {}
    for path in sorted(directory.rglob("*")):
        if path.is_file() and path.stat().st_size and path.suffix not in UNCORRUPTED_SUFFIXES:
            files_by_directory.setdefault(path.parent, []).append(path)
    groups = list(files_by_directory.values())
    paths = {
        generator.choice(generator.choice(groups)) for _ in range(CORRUPT_FILE_COUNT) if groups
    }
    for path in sorted(paths):
        with path.open("r+b") as file:
            used_bytes = len(file.read(CORRUPTIBLE_PREFIX_BYTES).rstrip(b"\0"))
            file.seek(generator.randrange(max(1, used_bytes - CORRUPT_BYTE_COUNT)))
            file.write(generator.randbytes(min(CORRUPT_BYTE_COUNT, used_bytes)))
    return sorted(str(path.relative_to(directory)) for path in paths)
