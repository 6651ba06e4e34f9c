"""A restore as root creates no file in a directory of the service's user."""

import os
import shutil

import pytest

from ringvet.bank.backup import restore_end_layers
from ringvet.errors import RingvetError
from ringvet.replica.recovery.backup import create_backup
from ringvet.replica.recovery.operations import restore_backup
from tests.support.bank_backup import config  # noqa: F401
from tests.support.replica_backup import StoppedReplica

SERVICE_USER_ID = 1000


def assert_restore_is_refused(restore, member_config, backup_directory, monkeypatch):
    directory = member_config.state_directory
    shutil.rmtree(directory)
    get_status = type(directory).stat

    def get_status_with_other_owner(path, **options):
        status = get_status(path, **options)
        is_foreign = path == directory.parent
        return os.stat_result((*status[:4], SERVICE_USER_ID, *status[5:])) if is_foreign else status

    monkeypatch.setattr(type(directory), "stat", get_status_with_other_owner)
    monkeypatch.setattr(os, "geteuid", lambda: 0)
    with pytest.raises(RingvetError, match=f"belongs to user id {SERVICE_USER_ID}"):
        restore(member_config, backup_directory)
    assert not directory.exists()

    monkeypatch.setattr(os, "geteuid", lambda: SERVICE_USER_ID)
    restore(member_config, backup_directory)
    assert directory.exists()


def test_root_cannot_restore_a_replica_of_another_user(tmp_path, monkeypatch):
    replica = StoppedReplica(tmp_path)
    replica.accept_turns(1)
    create_backup(replica.config, replica.backup)

    assert_restore_is_refused(restore_backup, replica.config, replica.backup, monkeypatch)


def test_root_cannot_restore_a_bank_of_another_user(config, tmp_path, monkeypatch):  # noqa: F811
    assert_restore_is_refused(restore_end_layers, config, tmp_path / "backup", monkeypatch)
