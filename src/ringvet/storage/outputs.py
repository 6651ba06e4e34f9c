"""Decides whether a file that the user names as --output may be replaced."""

from collections.abc import Iterable
from pathlib import Path

from ringvet.errors import RingvetError
from ringvet.storage.files import resolve_output_path

LEDGER_PATTERN = "ledger*.jsonl"
_STATE_PATTERNS = (
    LEDGER_PATTERN,
    *(
        "*.pem",
        "*.seed",
        "*.safetensors",
        "*.spent",
        "[0-9]*.sample",
        "local-model.bin",
        "*.sqlite*",
    ),
    *("bank.toml", "replica.toml", "operator.toml", "auditor.toml"),
    *("charter.json", "backup.json", "manifest.json", "*.grant.json"),
    *("kit/*", "profiles/*.json", "privacy-budget/*", "accepted-data/*.bin", "accepted-data/*/*"),
    *("accepted-data/*/*/*", "manifest.bin", "manifest-copy.bin", "[0-9a-f]" * 32 + ".parquet"),
    "erased-keys.bin",
    f"[0-9]*.{'[0-9a-f]' * 8}*.json",  # A profile in a bank's backup.
    *("witness.txt", "expert-source.txt", "trained-data.json", "extension.json"),
    *("member/wal/*", "member/snap/*", "[0-9a-f]" * 64),
)
"""The keys, configuration and state that ringvet stores. A pattern matches the end of a path."""


class ProtectedPathError(RingvetError):
    """A command was asked to write over its own input, or over keys or state."""


def validate_output_path(
    path: Path, input_paths: Iterable[Path] = (), own_pattern: str | None = None
) -> None:
    """Raise ProtectedPathError if path is an input, is in an input directory, or holds state.

    own_pattern is the item of _STATE_PATTERNS that the command writes, and so may replace.
    """
    target = resolve_output_path(path).resolve()
    for input_path in input_paths:
        if target.is_relative_to(source := input_path.resolve()):
            relation = "the input file" if target == source else "in the input directory"
            raise ProtectedPathError(
                f"--output {path} is {relation} {input_path}. Name another file."
            )
    is_in_backup = target.with_name("backup.json").exists()
    patterns = (item for item in _STATE_PATTERNS if item != own_pattern or is_in_backup)
    if target.exists() and any(map(target.match, patterns)):
        raise ProtectedPathError(
            f"--output {path} exists and has the name of a key, configuration or state file of "
            "ringvet. Name another file."
        )
