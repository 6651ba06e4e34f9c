"""A replica that no quorum answers cannot know that its last entries were abandoned."""

from contextlib import closing, suppress

from ringvet.protocol.commands import FlagBanks
from ringvet.protocol.records import LedgerRecovered
from ringvet.replica.recovery.operations import BackupError, create_backup, load_manifest
from ringvet.storage.entry_log import connect_database, get_incomplete_marker_path, insert_entries
from tests.known_issues.marks import BROKEN_PROMISE
from tests.unit.test_replica_backup import StoppedReplica


@BROKEN_PROMISE
def test_stale_backup_does_not_block_later_backups_into_its_directory(tmp_path):
    replica = StoppedReplica(tmp_path)
    replica.accept_turns(2)
    ring, path = replica.ring, replica.layout.ledger_path
    length = create_backup(replica.config, replica.backup).ledger_length
    abandoned = ring.build_entry(ring.build_command(FlagBanks(names=(ring.banks[0],))))
    with closing(connect_database(path)) as connection:
        insert_entries(connection, length, [abandoned.to_bytes()])
    get_incomplete_marker_path(path).touch()
    with suppress(BackupError):
        create_backup(replica.config, replica.backup)

    get_incomplete_marker_path(path).unlink()
    with closing(connect_database(path)) as connection, connection:
        connection.execute("DELETE FROM entries WHERE entry_index = ?", (length,))
    ring.append_entry(ring.build_entry(LedgerRecovered(), epoch=7))
    replica.store_ring()
    try:
        create_backup(replica.config, replica.backup)
    except BackupError as error:
        if "does not extend" not in str(error):
            raise

    head_hash = load_manifest(replica.backup).head_hash
    assert head_hash == ring.state.head_hash, "promise: a backup can be repeated on any replica"
