"""Keeps the Raft log of one set of voters out of the etcd cluster of another."""

from contextlib import suppress
from pathlib import Path

import structlog
from pydantic import ValidationError

from ringvet.ledger.etcd_process import remove_member_data
from ringvet.ledger.etcd_settings import DATA_DIRECTORY_NAME
from ringvet.ledger.etcd_wal import read_log_position
from ringvet.protocol.replica_set import ReplicaSet
from ringvet.replica.recovery.layout import PREVIOUS_REPLICAS_SUFFIX, StateLayout
from ringvet.storage.failpoints import reach_failpoint
from ringvet.storage.files import create_directory, write_atomically

logger = structlog.get_logger()


def load_stored_set(layout: StateLayout) -> ReplicaSet | None:
    """Return the set to whose cluster etcd/ belongs, or None if the file is corrupt."""
    try:
        return ReplicaSet.model_validate_json(layout.replica_set_path.read_bytes())
    except FileNotFoundError:
        return ReplicaSet()
    except ValidationError:
        logger.error("replica_set_file_corrupt", path=str(layout.replica_set_path))
        return None


def _get_marker_path(layout: StateLayout, replica_set: ReplicaSet) -> Path:
    return layout.directory / DATA_DIRECTORY_NAME / f"cluster-{replica_set.cluster_revision}"


def mark_member_data(layout: StateLayout, replica_set: ReplicaSet) -> None:
    """Name the cluster inside etcd/, which may be restored by itself. Call before each start."""
    if (
        replica_set.cluster_revision
        and not (path := _get_marker_path(layout, replica_set)).exists()
    ):
        create_directory(path.parent, 0o700)
        write_atomically(path, b"")


def enter_cluster(layout: StateLayout, replica_set: ReplicaSet) -> None:
    """Set the stopped member's data aside unless it belongs to the cluster of replica_set.

    PreviousRaftLog copies any entry of it that no local log holds. Call again after a crash.
    """
    stored, data_directory = load_stored_set(layout), layout.directory / DATA_DIRECTORY_NAME
    if stored and stored.cluster_revision == replica_set.cluster_revision:
        if stored.cluster_revision and not _get_marker_path(layout, stored).exists():
            remove_member_data(data_directory, "unmarked")  # Only etcd/ is old. It counts as lost.
        return
    has_log = False
    with suppress(OSError):  # An unreadable log counts as lost data.
        has_log = read_log_position(data_directory).raft_index > 0
    if stored and has_log:
        write_atomically(layout.discarded_log_marker_path, b"")
        write_atomically(layout.replay_marker_path, b"")
    remove_member_data(data_directory, PREVIOUS_REPLICAS_SUFFIX)
    reach_failpoint("replica_set.after_discard")
    write_atomically(layout.replica_set_path, replica_set.to_bytes())
    reach_failpoint("replica_set.after_switch")
