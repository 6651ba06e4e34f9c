"""L2: an object whose rename is not synced does not count as stored."""

import asyncio
import errno
import threading
from unittest.mock import AsyncMock, Mock

import pytest

from ringvet.model.config import MODEL_PRESETS
from ringvet.protocol.document import compute_digest
from ringvet.replica.object_index import ObjectIndex
from ringvet.replica.store import CheckpointStore
from ringvet.storage import files
from ringvet.storage.objects import ObjectStore
from tests.support.ledger_cluster import run_in_event_loop

DATA = b"object"
DIGEST = compute_digest(DATA)


def create_store(directory):
    index = ObjectIndex()
    index.derivations[compute_digest(b"initial weights")] = None
    index.required[DIGEST] = 1
    log = Mock(length=0, **{"fold.objects": index})
    peers = Mock(fetch_object=AsyncMock(return_value=DATA))
    return CheckpointStore(log, ObjectStore(directory), peers, MODEL_PRESETS["tiny"])


@pytest.mark.parametrize("method_name", ["store_object", "store_ancestry"])
@pytest.mark.parametrize("is_upload", [False, True])
@run_in_event_loop
async def test_retry_fails_until_a_directory_sync_succeeds(
    tmp_path, monkeypatch, is_upload, method_name
):
    store = create_store(tmp_path)
    retry_write = getattr(store, method_name)
    sync_directory = Mock(side_effect=OSError(errno.EIO, "fsync failed"))
    monkeypatch.setattr(files, "sync_directory", sync_directory)
    with pytest.raises(OSError, match="fsync failed"):
        await (
            store.store_upload(DATA, Mock(run=asyncio.to_thread))
            if is_upload
            else store.store_object(DIGEST)
        )

    with pytest.raises(OSError, match="fsync failed"):
        await retry_write(DIGEST)

    sync_directory.reset_mock(side_effect=True)
    await retry_write(DIGEST)
    await retry_write(DIGEST)
    sync_directory.assert_called_once_with(tmp_path)
    assert store.can_write_objects()


@run_in_event_loop
async def test_store_ancestry_waits_for_a_running_directory_sync(tmp_path, monkeypatch):
    store, sync_started, sync_released = (
        create_store(tmp_path),
        threading.Event(),
        threading.Event(),
    )

    def block_sync(_directory):
        sync_started.set()
        sync_released.wait()

    monkeypatch.setattr(files, "sync_directory", block_sync)
    write_task = asyncio.create_task(store.store_upload(DATA, Mock(run=asyncio.to_thread)))
    assert await asyncio.to_thread(sync_started.wait, 30)
    ancestry_task = asyncio.create_task(store.store_ancestry(DIGEST))
    completed_tasks, _ = await asyncio.wait([ancestry_task], timeout=0.1)
    sync_released.set()
    await asyncio.gather(write_task, ancestry_task)

    assert not completed_tasks
