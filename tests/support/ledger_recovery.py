"""Fixtures and helpers that test_ledger_recovery.py shares with other tests."""

import subprocess
import sys

from ringvet.protocol.ledger import LedgerEntry


def corrupt_entry(cluster, name, index):
    """Use a child process, since closing the file in this one would release SQLite's locks."""
    program = (
        "import mmap, sys; file = open(sys.argv[1], 'r+b'); data = mmap.mmap(file.fileno(), 0)\n"
        "data[:] = data[:].replace(sys.argv[2].encode(), b'x' * len(sys.argv[2]))"
    )
    path = cluster.configs[name].state_directory / "ledger.sqlite"
    bank = LedgerEntry.from_bytes(cluster.entries[index]).record.bank
    subprocess.run([sys.executable, "-c", program, path, bank], check=True)
