"""The commands of docs/operations.md in a fault session, with the events that the checker needs."""

import asyncio
import json
import multiprocessing
import time
from concurrent.futures import ProcessPoolExecutor

import polars as pl
from typer.testing import CliRunner

from ringvet.bench.history.events import read_json_lines
from ringvet.bench.history.ledger_model import compute_entry_hash
from ringvet.bench.history.storage_checks import find_intact_objects
from ringvet.cli.main import app
from ringvet.ledger.entry_log import iterate_entries
from ringvet.protocol.archive_status import ArchiveProgress
from ringvet.replica.archiving.progress_file import PROGRESS_FILE
from ringvet.replica.recovery.backup_files import load_manifest
from tests.support import procedures
from tests.support.live_cluster import TIMEOUT_SECONDS


def invoke_command(initialize, arguments):
    if initialize:
        initialize("command", "command")
    result = CliRunner().invoke(app, arguments, catch_exceptions=False)
    return result.exit_code, result.stdout


class RecordedProcedures:
    """Each command runs in its own process, after the process initializer initialize."""

    def __init__(self, session, initialize=None):
        self._cluster, self._observer = session.cluster, session.observer
        self._writer, self._initialize = session.writer, initialize
        self._entries = []

    async def _invoke_command(self, name, *arguments):
        """Run a command as the member name. Return its exit code and its standard output."""
        kits = self._cluster.kits
        kit = {"operator": kits.operator, **kits.replicas, **kits.banks}[name]
        config_path = kit.with_name(f"{name.partition('-')[0]}.toml")
        arguments = list(map(str, (*arguments, "--config", config_path)))
        with ProcessPoolExecutor(1, multiprocessing.get_context("forkserver")) as pool:
            return await asyncio.wrap_future(
                pool.submit(invoke_command, self._initialize, arguments)
            )

    async def run_command(self, name, *arguments):
        exit_code, output = await self._invoke_command(name, *arguments)
        assert exit_code == 0, output

    async def check_health(self, timeout_seconds=TIMEOUT_SECONDS):
        """Return the result of `status --wait healthy`, and record the disks if it succeeds."""
        arguments = ("status", "--json", "--wait", "healthy", "--timeout", timeout_seconds)
        exit_code, output = await self._invoke_command("operator", *arguments)
        status = json.loads(output)
        assert exit_code == 0 or timeout_seconds == 0, output
        for name, replica in status["replicas"].items() if exit_code == 0 else ():
            directory = self._cluster.get_state_directory(name) / "objects"
            digests = [path.name for path in directory.iterdir()]
            progress_path = directory / PROGRESS_FILE
            progress = progress_path.read_bytes() if progress_path.exists() else b"{}"
            fields = {
                "length": replica["ledger_length"],
                "digests": digests,
                "first_local_id": ArchiveProgress.model_validate_json(progress).first_local_id,
            }
            self._writer.record("replica_healthy", process=name, **fields)
        return status

    async def create_backup(self, name, directory):
        start_time = time.time()
        await self.run_command(name, "replica", "backup", directory)
        self._writer.record(
            "backup_created",
            start_time=start_time,
            hashes=list(map(compute_entry_hash, read_json_lines(directory / "ledger.jsonl"))),
            digests=list(find_intact_objects(directory)),
            first_local_id=load_manifest(directory).first_local_id,
        )

    async def restore_backup(self, name, directory):
        await self.run_command(name, "replica", "restore", directory)
        length = len(list(read_json_lines(directory / "ledger.jsonl")))
        self._writer.record("backup_restored", process=name, length=length)

    def stop_replicas(self):
        """Stop every replica, and read the longest ledger before a recovery abandons entries."""
        procedures.stop_processes(self._cluster, *self._cluster.spec.replica_names)
        paths = self._cluster.directory.glob("replicas/*/state/ledger.sqlite")
        ledgers = [list(iterate_entries(path)) for path in paths]
        self._entries = list(map(json.loads, max(ledgers, key=len)))

    def erase_disks(self, *names):
        procedures.erase_disks(self._cluster, *names)
        for name in names:
            self._writer.record("disk_damaged", target=name)

    async def force_recovery(self, *names):
        """Start the replicas names, and recover without the others. Call after stop_replicas."""
        observer, banks = self._observer, set(self._cluster.bank_configs)
        start_time = time.time()
        procedures.start_processes(self._cluster, *names)

        def is_waiting(name):
            """A bank that has connected again has no call of the previous epoch left to record."""
            status = observer.statuses.get(name)
            is_current = status and observer.status_times[name] > start_time
            return is_current and set(status.connected_banks) == banks

        await observer.wait_until("connection of the banks", lambda: all(map(is_waiting, names)))
        observer.latest_state = None  # The next epoch's ledger may be shorter.
        self._writer.record("recovery_requested", replicas=names, entries=self._entries)
        absent_names = sorted(set(self._cluster.spec.replica_names) - set(names))
        options = [f"--without={name}" for name in absent_names]
        await self.run_command(names[0], "replica", "recover", "--yes", *options)
        await observer.wait_for_replicas(list(names))

    def record_data_file(self, bank, start_time):
        """Record that bank has loaded its present file, and was allowed to from start_time on."""
        labels = pl.read_csv(self._cluster.spec.bank_files[bank])[
            self._cluster.spec.settings.data_schema.label
        ]
        fields = {"start_time": start_time, "legitimate_count": len(labels) - labels.sum()}
        self._writer.record("data_file_admitted", process=bank, **fields)
