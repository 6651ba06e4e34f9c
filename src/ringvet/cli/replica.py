"""`ringvet replica`: run a replica, and back up, restore or replace its state."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from ringvet.cli.member_options import ConfigOption, YesOption
from ringvet.model.openmp import REPLICA_SPIN_COUNT, limit_spin_count

if TYPE_CHECKING:
    from ringvet.consortium.config import ReplicaConfig
    from ringvet.replica.recovery.backup_files import BackupManifest

app = typer.Typer(help="Run a replica, and back up or restore its state.", no_args_is_help=True)


def load_config(path: Path | None) -> "ReplicaConfig":
    from ringvet.consortium.config import find_config_path, load_replica_config
    from ringvet.protocol.identity import Role

    return load_replica_config(find_config_path(path, Role.REPLICA))


def describe_backup(manifest: "BackupManifest") -> str:
    object_count = len(manifest.object_digests) + manifest.older_object_count
    text = f"{manifest.ledger_length:,} ledger entries and {object_count:,} objects"
    if manifest.first_local_id:
        text += f". Other checkpoints below {manifest.first_local_id} need the archives"
    return text


@app.command("run")
def run_replica(config: ConfigOption = None) -> None:
    """Serve the ring until SIGTERM or Ctrl-C. Logs JSON lines to standard error."""
    limit_spin_count(REPLICA_SPIN_COUNT)
    replica_config = load_config(config)
    from ringvet.consortium.service import run_service
    from ringvet.replica import service

    run_service(replica_config, service.run_replica)


@app.command("backup")
def back_up_replica(
    output_directory: Annotated[
        Path, typer.Argument(help="A new directory, or an earlier backup to extend.")
    ],
    verifies_everything: Annotated[
        bool, typer.Option("--verify", help="Also read and repair what an earlier backup wrote.")
    ] = False,
    config: ConfigOption = None,
) -> None:
    """Copy the ledger and the checkpoints. The replica may be running."""
    from ringvet.replica.recovery.backup import create_backup

    manifest = create_backup(
        load_config(config),
        output_directory,
        lambda text: print(f"warning: {text}", file=sys.stderr),
        verifies_everything,
    )
    print(f"{output_directory} holds {describe_backup(manifest)}.")


@app.command("restore")
def restore_replica(backup_directory: Path, config: ConfigOption = None) -> None:
    """Verify a backup, and add what it holds to the state directory of a stopped replica."""
    from ringvet.replica.recovery.operations import restore_backup

    manifest = restore_backup(load_config(config), backup_directory)
    print(f"Restored {describe_backup(manifest)}.\nNext: ringvet replica run")
    print("Unless a quorum of replicas kept their disks, then run: ringvet replica recover")


@app.command("verify-archives")
def verify_replica_archives(
    is_quick: Annotated[
        bool, typer.Option("--quick", help="Check that each object exists, without reading it.")
    ] = False,
    repairs: Annotated[
        bool, typer.Option("--repair", help="Replace damaged copies from an intact one.")
    ] = False,
    backup_directory: Annotated[
        Path | None,
        typer.Option("--repair-from", help="Like --repair, and read this replica backup too."),
    ] = None,
    config: ConfigOption = None,
) -> None:
    """Verify each archived object in each archive, and list what they hold. It may be running."""
    from ringvet.replica.archiving.verification import verify_archives

    repairs |= backup_directory is not None
    report = verify_archives(load_config(config), is_quick, repairs, backup_directory)
    print("\n".join(report.describe()))
    if not report.is_intact():
        raise typer.Exit(1)


@app.command("replace")
def replace_replica(config: ConfigOption = None) -> None:
    """Archive a stopped replica's state, so that it copies everything from its peers."""
    from ringvet.replica.recovery.operations import discard_replica_state

    archive_directory = discard_replica_state(load_config(config))
    print(f"Moved the state to {archive_directory}.\nNext: ringvet replica run")


@app.command("recover")
def recover_cluster(
    abandoned_replicas: Annotated[
        list[str] | None,
        typer.Option("--without", help="A lost replica not to wait for. May be repeated."),
    ] = None,
    is_empty_ledger_allowed: Annotated[
        bool, typer.Option("--allow-empty", help="Start the run again if no replica has a ledger.")
    ] = False,
    yes: YesOption = False,
    config: ConfigOption = None,
) -> None:
    """Continue from the longest ledger among the replicas, abandoning later entries."""
    from ringvet.replica.recovery.operations import request_recovery

    replica_config = load_config(config)
    if not yes:
        typer.confirm("Abandon the entries that only absent replicas hold?", abort=True)
    request_recovery(replica_config, tuple(abandoned_replicas or ()), is_empty_ledger_allowed)
    print("The recovery begins once this replica runs and reaches a majority of the replicas.")
    print("It first gives absent ones the time to start; `ringvet status` shows how long.")
