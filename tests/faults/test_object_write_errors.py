"""Replicas that cannot write to objects/, while their ledgers are writable."""

import asyncio
import errno
import os
import time
from functools import partial
from unittest.mock import Mock

import pytest

from ringvet.concurrency import ComputeThread
from ringvet.consortium.status import fetch_status, wait_for_status
from ringvet.model.config import MODEL_PRESETS
from ringvet.replica.store import MIN_PROBE_BYTES, CheckpointStore
from ringvet.storage import objects
from tests.support.expert_cluster import create_cluster, run_scenario
from tests.support.ledger_cluster import run_in_event_loop
from tests.support.scripted_bank import TIMEOUT_SECONDS


@run_in_event_loop
async def test_write_error_stays_until_a_write_of_its_size_succeeds(tmp_path, monkeypatch):
    log, write = Mock(**{"fold.objects.open_objects": set()}), objects.write_atomically
    log.fold.objects.required = set()
    store = CheckpointStore(log, objects.ObjectStore(tmp_path), Mock(), MODEL_PRESETS["tiny"])

    def write_unless_large(path, data):
        if len(data) > MIN_PROBE_BYTES:
            raise OSError("I/O error")
        write(path, data)

    monkeypatch.setattr(objects, "write_atomically", write_unless_large)
    with pytest.raises(OSError, match="I/O error"):
        await store.store_upload(bytes(2 * MIN_PROBE_BYTES), ComputeThread("large"))
    await store.store_upload(b"small", ComputeThread("small"))
    await store.probe_write()
    assert store.write_error == "I/O error"

    monkeypatch.undo()
    await store.probe_write()
    assert store.write_error is None
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [b"small"]


def fail_object_writes(directory, _role, name):
    write = objects.write_atomically

    def write_unless_marked(path, data):
        if (directory / f"{name}.unwritable").exists():
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        while (directory / f"{name}.frozen").exists():
            time.sleep(0.1)
        write(path, data)

    objects.write_atomically = write_unless_marked


def test_write_errors_are_reported_and_a_writable_follower_takes_the_uploads(tmp_path):
    cluster = create_cluster(tmp_path, 4, 3, initializer=partial(fail_object_writes, tmp_path))
    markers = {name: tmp_path / f"{name}.unwritable" for name in cluster.spec.replica_names}

    async def wait_for_healthy_leader(ring):
        status = await wait_for_status(ring.operator, "healthy", TIMEOUT_SECONDS)
        assert status.has_reached("healthy")
        return status.leader

    async def check_outage(ring, bank, names):
        for name in names:
            markers[name].touch()
        publication, status = asyncio.create_task(ring.publish_sample(bank)), None
        reason = f"{', '.join(sorted(names))} cannot write to objects/"
        while not (status and status.phase == "unavailable" and reason in status.activity.awaiting):
            await asyncio.sleep(0.2)
            status = await fetch_status(ring.operator)
        for name in names:
            markers[name].unlink()
        assert (await publication).status == "accepted"

    async def scenario(ring):
        await check_outage(ring, "bank-000", markers.keys() - {await wait_for_healthy_leader(ring)})
        await wait_for_healthy_leader(ring)
        await check_outage(ring, "bank-001", markers)

        leader = await wait_for_healthy_leader(ring)
        markers[leader].touch()
        assert (await ring.publish_sample("bank-002")).status == "accepted"
        status = None
        while not (status and os.strerror(errno.EIO) in status.activity.awaiting):
            status = (await ring.operator.get_statuses())[leader]

    with cluster:
        run_scenario(cluster, scenario)


def test_leader_whose_object_writes_block_is_replaced_and_recovers(tmp_path):
    cluster = create_cluster(tmp_path, 4, 3, initializer=partial(fail_object_writes, tmp_path))

    async def publish_during_freeze(ring):
        leader = (await wait_for_status(ring.operator, "healthy", TIMEOUT_SECONDS)).leader
        marker = tmp_path / f"{leader}.frozen"
        marker.touch()
        try:
            assert (await ring.publish_sample("bank-000")).status == "accepted"
            status = None
            while status is None:
                status = (await ring.operator.get_statuses())[leader]
            assert not status.is_ready
            assert "objects does not complete" in status.activity.awaiting
        finally:
            marker.unlink()
        status = await wait_for_status(ring.operator, "healthy", TIMEOUT_SECONDS)
        assert status.has_reached("healthy")

    with cluster:
        run_scenario(cluster, publish_during_freeze)
