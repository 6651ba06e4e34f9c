"""The checker counts an object as durable exactly when its file and its directory were synced."""

import os
import shutil
import time
from contextlib import closing, contextmanager
from pathlib import Path

import pytest

from ringvet.bench.history.event_checks import find_durable_times
from ringvet.bench.history.events import EventWriter, RecordedHistory, read_json_lines
from ringvet.bench.history.recorder import record_file_operations
from ringvet.storage import files
from ringvet.storage.objects import ObjectStore, hash_object

DATA = b"delta"
DIGEST = hash_object(DATA)


class ProcessKilled(BaseException):
    pass


@contextmanager
def record_process(directory, fsync=os.fsync, replace=os.replace):
    """Yield the store of one process of a replica, whose system calls are fsync and replace."""
    with pytest.MonkeyPatch.context() as patch, closing(EventWriter(directory, "r")) as writer:
        patch.setattr(os, "fsync", fsync)
        patch.setattr(os, "replace", replace)
        record_file_operations(writer)
        yield ObjectStore(directory / "objects")


def find_durable_time(directory):
    events = read_json_lines(directory / "history/r.jsonl")
    return find_durable_times(RecordedHistory.from_events([], events))[DIGEST].get("r")


def kill_during_put(directory, is_renamed):
    def replace_and_die(source, target):
        if is_renamed:
            Path(source).rename(target)
        raise ProcessKilled

    with record_process(directory, replace=replace_and_die) as store, pytest.raises(ProcessKilled):
        store.put(DATA)


@pytest.mark.parametrize("is_renamed", [True, False])
def test_rename_before_a_kill_is_durable_once_the_next_process_syncs(tmp_path, is_renamed):
    kill_during_put(tmp_path, is_renamed)

    with record_process(tmp_path) as store:
        assert find_durable_time(tmp_path) is None
        store.finish_interrupted_writes()

    assert store.is_durable(DIGEST) is is_renamed
    assert (find_durable_time(tmp_path) is not None) is is_renamed


def test_unsynced_rename_is_durable_once_a_copy_of_the_disk_is_synced(tmp_path, monkeypatch):
    with record_process(tmp_path) as store:
        monkeypatch.setattr(files, "sync_directory", lambda directory: None)
        store.put(DATA)
    store.directory.rename(tmp_path / "original")
    shutil.copytree(tmp_path / "original", store.directory)
    assert find_durable_time(tmp_path) is None

    with record_process(tmp_path) as store:
        store.finish_interrupted_writes()

    assert find_durable_time(tmp_path) is not None


@pytest.mark.parametrize("is_renamed_first", [True, False])
def test_slow_sync_of_another_thread_does_not_change_the_durable_time(tmp_path, is_renamed_first):
    """A second fsync of the directory runs and returns while the first one is in progress."""
    overlapping_calls, end_times = [], []

    def sync_slowly(descriptor):
        if overlapping_calls:
            overlapping_calls.pop()()
            end_times.append(time.time())

    def put_without_directory_sync():
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(files, "sync_directory", lambda directory: None)
            store.put(DATA)

    with record_process(tmp_path, fsync=sync_slowly) as store:
        if is_renamed_first:
            put_without_directory_sync()
            overlapping_calls.append(store.finish_interrupted_writes)
        else:
            overlapping_calls.append(put_without_directory_sync)
        files.sync_directory(store.directory)

    if is_renamed_first:
        assert find_durable_time(tmp_path) <= end_times[0]
    else:
        assert find_durable_time(tmp_path) is None


def test_planted_write_without_fsync_is_not_durable_after_a_restart(tmp_path):
    with record_process(tmp_path) as store:
        (store.directory / "partial").write_bytes(DATA)
        (store.directory / "partial").replace(store.get_path(DIGEST))
        files.sync_directory(store.directory)

    with record_process(tmp_path) as store:
        store.finish_interrupted_writes()

    assert find_durable_time(tmp_path) is None


def test_planted_sync_of_another_directory_makes_nothing_durable(tmp_path):
    kill_during_put(tmp_path, is_renamed=True)
    shutil.copytree(tmp_path / "objects", tmp_path / "archive")

    with record_process(tmp_path):
        files.sync_directory(tmp_path / "archive")

    assert find_durable_time(tmp_path) is None
