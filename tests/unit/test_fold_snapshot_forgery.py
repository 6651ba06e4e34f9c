"""A forged fold snapshot with a valid checksum runs no code."""

import gc
import lzma
import pickle
from pathlib import Path

import pytest
from blake3 import blake3

from ringvet.protocol.ledger import LedgerEntry
from ringvet.replica.fold_snapshot import (
    CODE_DIGEST,
    advance_snapshot,
    get_snapshot_path,
    load_fold,
)
from tests.unit.test_replica_fold_snapshot import write_ledger


@pytest.mark.parametrize(
    ("module", "name"),
    [
        ("os", "mkdir"),
        ("ringvet.replica.fold_snapshot", "os.mkdir"),
        ("logging", "FileHandler"),
    ],
)
def test_snapshot_that_calls_a_function_is_ignored(tmp_path, module, name):
    ledger_path, output_path = tmp_path / "ledger.sqlite", tmp_path / "created"
    call = f"c{module}\n{name}\n(V{output_path}\ntR.".encode()
    data = pickle.PROTO + bytes([pickle.HIGHEST_PROTOCOL]) + call
    (path := get_snapshot_path(ledger_path)).parent.mkdir()
    path.write_bytes(blake3(data, key=CODE_DIGEST).digest() + data)

    assert load_fold(ledger_path).length == 0
    assert not output_path.exists()


@pytest.mark.parametrize("version", [2, 3])
def test_snapshot_of_a_stored_ledger_with_experts_is_loaded(tmp_path, version):
    stored_path = Path(__file__).parents[1] / "stored" / f"version-{version}" / "ledger.jsonl.xz"
    lines = lzma.decompress(stored_path.read_bytes()).splitlines()
    path = write_ledger(tmp_path, map(LedgerEntry.from_bytes, lines))
    try:
        for length in [*range(1, len(lines), 11), len(lines)]:
            advance_snapshot(path, length)
            assert load_fold(path).length == length
    finally:
        gc.unfreeze()
