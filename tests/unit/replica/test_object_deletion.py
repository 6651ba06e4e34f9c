"""The deletion of unused objects, which runs in a thread beside their writes."""

import asyncio
import threading
from types import SimpleNamespace

import pytest

from ringvet.concurrency import ComputeThread
from ringvet.ledger.entry_log import archive_database
from ringvet.model.config import MODEL_PRESETS
from ringvet.replica.fold import ReplicaFold
from ringvet.replica.store import CheckpointStore
from ringvet.storage.objects import ObjectStore
from tests.support.ledger_cluster import run_in_event_loop

DATA = b"expert"


def create_store_with_garbage(directory):
    objects, log = (
        ObjectStore(directory / "objects"),
        SimpleNamespace(observers=[], fold=ReplicaFold()),
    )
    store = CheckpointStore(log, objects, None, MODEL_PRESETS["tiny"])
    store.index.garbage.add(digest := objects.put(DATA))
    return store, objects, digest


@pytest.mark.parametrize("has_abandoned_ledger", [False, True])
@run_in_event_loop
async def test_refused_delta_stays_beside_an_abandoned_ledger(tmp_path, has_abandoned_ledger):
    store, objects, digest = create_store_with_garbage(tmp_path)
    if has_abandoned_ledger:
        (tmp_path / "ledger.sqlite").touch()
        archive_database(tmp_path / "ledger.sqlite", "abandoned")

    await store.delete_garbage()

    assert (objects.contains(digest), store.index.garbage) == (has_abandoned_ledger, set())


@run_in_event_loop
async def test_object_that_is_required_again_during_its_deletion_is_written_after_it(tmp_path):
    store, objects, digest = create_store_with_garbage(tmp_path)
    is_deleting, may_delete, delete = threading.Event(), threading.Event(), objects.delete

    def delete_slowly(digest):
        is_deleting.set()
        assert may_delete.wait(60)
        delete(digest)

    objects.delete = delete_slowly
    deletion = asyncio.create_task(store.delete_garbage())
    assert await asyncio.to_thread(is_deleting.wait, 60)
    store.set_experts({digest}, {digest})
    assert digest in store.missing
    upload = asyncio.create_task(store.store_upload(DATA, ComputeThread("upload")))
    await asyncio.wait([upload], timeout=0.5)
    may_delete.set()
    await asyncio.gather(deletion, upload)

    assert bytes(objects.get(digest)) == DATA
    assert not store.missing
