"""A forged fold snapshot with a valid checksum runs no code."""

import pickle

import pytest
from blake3 import blake3

from ringvet.replica.fold_snapshot import CODE_DIGEST, get_snapshot_path, load_fold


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
