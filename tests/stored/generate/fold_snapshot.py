"""Writes a fold snapshot of the first 400 entries of version-4/ledger.jsonl.xz, and its root."""

import lzma
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

from ringvet.protocol.ledger import LedgerEntry
from ringvet.replica.fold_snapshot import get_snapshot_path
from tests.support.replica_fold_snapshot import ROOT, advance_snapshot, write_ledger

LEDGER_PATH = Path(__file__).parents[1] / "version-4" / "ledger.jsonl.xz"


def main(output_directory):
    lines = lzma.decompress(LEDGER_PATH.read_bytes()).splitlines()
    with TemporaryDirectory() as directory:
        path = write_ledger(Path(directory), map(LedgerEntry.from_bytes, lines))
        advance_snapshot(path, 400)
        data = get_snapshot_path(path).read_bytes()
    (output_directory / "fold-snapshot.xz").write_bytes(lzma.compress(data))
    (output_directory / "fold-snapshot-root.txt").write_text(ROOT)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
