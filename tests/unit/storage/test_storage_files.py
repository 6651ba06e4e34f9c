import asyncio
import errno
import fcntl
import os
import subprocess
import sys

import pytest

from ringvet.ledger.entry_log import VERIFIED_TAIL_LENGTH, EntryLogError, open_entry_log
from ringvet.storage.failpoints import set_failpoint_hook
from ringvet.storage.files import DiskFullError, open_atomically, write_atomically
from ringvet.storage.objects import ObjectStore, ObjectUnavailableError


@pytest.mark.parametrize("step", ["file.before_write", "file.before_fsync", "file.before_rename"])
def test_full_disk_keeps_the_old_content(tmp_path, step):
    def fail_at_step(name):
        if name == step:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    write_atomically(tmp_path / "file", b"old")
    set_failpoint_hook(fail_at_step)
    try:
        with pytest.raises(DiskFullError, match="Free space"):
            write_atomically(tmp_path / "file", b"new")
    finally:
        set_failpoint_hook(None)

    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == {"file": b"old"}


def test_corrupt_object_is_set_aside_and_can_be_stored_again(tmp_path):
    store = ObjectStore(tmp_path)
    digest = store.put(b"content")
    store.get_path(digest).write_bytes(b"contend")

    with pytest.raises(ObjectUnavailableError, match="does not match"):
        store.get(digest)
    assert store.list_digests() == []
    assert bytes(store.get(store.put(b"content"))) == b"content"


def test_object_name_must_be_a_digest(tmp_path):
    (tmp_path / "other").write_bytes(b"not an object")

    with pytest.raises(ObjectUnavailableError, match="not a BLAKE3 digest"):
        ObjectStore(tmp_path / "objects").get("../other")


def test_corrupt_entry_log_keeps_its_intact_prefix(tmp_path):
    path, entries = tmp_path / "ledger.sqlite", [b"entry-%d" % index for index in range(10)]

    async def corrupt_and_reopen():
        async with open_entry_log(path) as log:
            await log.append(0, entries)
            with pytest.raises(EntryLogError, match="the length is 10"):
                await log.append(9, [b"overwrite"])
        path.write_bytes(path.read_bytes().replace(b"entry-7", b"entry-x"))
        async with open_entry_log(path) as log:
            return log.length, await log.read(0, 10)

    assert asyncio.run(corrupt_and_reopen()) == (7, entries[:7])
    assert (tmp_path / "ledger.sqlite.corrupt-1").exists()


@pytest.mark.parametrize("is_read_directly", [False, True])
def test_corrupt_entry_before_the_tail_is_found_after_the_log_opens(tmp_path, is_read_directly):
    path = tmp_path / "ledger.sqlite"
    entries = [b"entry-%d;" % index for index in range(VERIFIED_TAIL_LENGTH + 200)]

    async def corrupt_and_reopen():
        async with open_entry_log(path) as log:
            await log.append(0, entries)
        path.write_bytes(path.read_bytes().replace(b"entry-197;", b"entry-xxx;"))
        async with open_entry_log(path) as log:
            assert (log.length, await log.read(3, 1)) == (len(entries), [entries[3]])
            with pytest.raises(EntryLogError, match="entry 197 is missing or does not match"):
                await (log.read(197, 1) if is_read_directly else log.verify_old_entries())
        async with open_entry_log(path) as log:
            return await log.read(0, len(entries))

    assert asyncio.run(corrupt_and_reopen()) == entries[:197]
    assert (tmp_path / "ledger.sqlite.incomplete").exists()


def test_repeated_write_deletes_the_temporary_file_of_a_killed_process(tmp_path):
    program = (
        "import os, pathlib; from ringvet.storage.files import open_atomically\n"
        "with open_atomically(pathlib.Path('output')): os._exit(0)"
    )
    subprocess.run([sys.executable, "-c", program], cwd=tmp_path, check=True)

    write_atomically(tmp_path / "output", b"new")

    assert [path.name for path in tmp_path.iterdir()] == ["output"]


def test_write_keeps_the_temporary_file_of_a_running_writer_and_other_files(tmp_path):
    (tmp_path / ".notes.partial").touch()
    program = (
        "import pathlib; from ringvet.storage.files import write_atomically\n"
        "write_atomically(pathlib.Path('other'), b'')"
    )

    with open_atomically(tmp_path / "output") as file:
        file.write(b"new")
        subprocess.run([sys.executable, "-c", program], cwd=tmp_path, check=True)

    assert (tmp_path / "output").read_bytes() == b"new"
    assert {path.name for path in tmp_path.iterdir()} == {".notes.partial", "other", "output"}


def test_write_keeps_the_unlocked_temporary_file_of_an_earlier_release(tmp_path):
    (path := tmp_path / ".scores.csv.50f072de.partial").touch()

    write_atomically(tmp_path / "output", b"new")

    assert path.exists()


def test_write_uses_a_new_temporary_file_if_the_first_is_deleted_before_its_lock(
    tmp_path, monkeypatch
):
    flock = fcntl.flock

    def delete_then_lock(file, operation):
        monkeypatch.setattr(fcntl, "flock", flock)
        next(tmp_path.iterdir()).unlink()
        flock(file, operation)

    monkeypatch.setattr(fcntl, "flock", delete_then_lock)

    write_atomically(tmp_path / "output", b"new")

    assert [(path.name, path.read_bytes()) for path in tmp_path.iterdir()] == [("output", b"new")]
