"""Keeps a run away from files that it did not create, and from the processes of its copies."""

import socket
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from ringvet.consortium.config import split_address
from ringvet.consortium.kits import CHARTER_FILE
from ringvet.errors import RingvetError
from ringvet.protocol.document import Document
from ringvet.storage.files import create_directory
from ringvet.storage.outputs import ProtectedPathError

START_TIMES_FILE = "start-times.txt"
"""It also marks a directory as a run's."""
EXTENSION_FILE = "extension.json"
_RUN_ENTRY_NAMES = (
    *("operator", "auditor", "banks", "replicas", CHARTER_FILE),
    *("ledger.jsonl", "report.html", "report.json", "processes.json", "trained-data.json"),
    *("experts", "training-slots", "history", "faults.json", EXTENSION_FILE),
)


class RunExtension(Document):
    """A higher lap count. It is stored until ledger.jsonl has it, so no crash loses it."""

    lap_count: int


def claim_run_directory(directory: Path, extra_names: Iterable[str] = ()) -> None:
    """Mark directory as a run's, unless the run would replace its entries. Call before any write.

    extra_names are the entries that the caller writes beside those of every run.
    """
    if (directory / CHARTER_FILE).exists() and (directory / "operator" / "kit").is_dir():
        return
    # A marked directory without a charter is provisioned again, so no member may have run in it.
    is_marked = (directory / START_TIMES_FILE).exists()
    patterns = ["replicas/*/state"] if is_marked else [*_RUN_ENTRY_NAMES, *extra_names]
    for pattern in patterns:
        for path in directory.glob(pattern):
            raise ProtectedPathError(
                f"{directory} holds no run that can be resumed, and a new run would write over "
                f"{path}. Choose another --output."
            )
    create_directory(directory)
    (directory / START_TIMES_FILE).touch()


@contextmanager
def lock_addresses(directory: Path, addresses: Iterable[str]) -> Iterator[None]:
    """Exclude every other run with one of the replica addresses, such as a copy of directory.

    A copy has the same keys, so each run's replicas would accept the other's commands. A port is
    free while its replica restarts, so the lock is an abstract socket, which has the same scope.
    """
    with ExitStack() as stack:
        for address in addresses:
            try:
                stack.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0ringvet/{address}")
                socket.create_server(split_address(address)).close()
            except OSError as error:
                raise RingvetError(
                    f"{directory} needs {address} for a replica, and the port is in use "
                    f"({error.strerror}). Copies of a run share their ports: run one at a time."
                ) from None
        yield
