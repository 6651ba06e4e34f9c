"""L20: a rebuild reads at most one keyframe interval, also on a replica that is still copying."""

import errno
from contextlib import suppress
from pathlib import Path
from unittest.mock import Mock

import pytest
import torch

from ringvet.model.codec.delta import encode_delta
from ringvet.model.config import MODEL_PRESETS
from ringvet.model.weights import compute_weights_digest, create_initial_weights, serialize_weights
from ringvet.protocol.document import compute_digest
from ringvet.replica.object_index import KEYFRAME_INTERVAL, ObjectIndex
from ringvet.replica.store import CheckpointStore, ObjectNotServedError
from ringvet.storage.objects import ObjectStore
from ringvet.transport.checkpoints import build_candidate
from ringvet.transport.client import ClusterUnavailableError
from tests.support.ledger_cluster import run_in_event_loop

MODEL = MODEL_PRESETS["tiny"]
TURN_COUNT = 2 * KEYFRAME_INTERVAL + 3


def build_lineage(has_keyframes):
    """Return the index of TURN_COUNT turns, a peer's objects by digest, and the tip's digest."""
    index, objects, weights = ObjectIndex(), {}, create_initial_weights(MODEL, 0)
    index.derivations[digest := compute_weights_digest(weights)] = None
    index.required[digest] = 0
    for height in range(1, TURN_COUNT + 1):
        delta = encode_delta(torch.full(weights.shape, height / 1024))
        objects[delta_digest := compute_digest(delta.payload)] = delta.payload
        parent_digest, (weights, digest) = digest, build_candidate(weights, delta)
        index.derivations[digest] = parent_digest, delta_digest
        index.required[delta_digest] = height
        if height % KEYFRAME_INTERVAL == 0:
            index.required[digest] = height
            if has_keyframes:
                objects[digest] = bytearray(serialize_weights(weights))
    return index, objects, digest


@pytest.mark.parametrize(("has_keyframes", "expected_count"), [(True, 4), (False, TURN_COUNT)])
@run_in_event_loop
async def test_keyframe_is_rebuilt_only_if_no_peer_has_it(tmp_path, has_keyframes, expected_count):
    index, objects, tip_digest = build_lineage(has_keyframes)
    fetched_digests = []

    async def fetch_object(digest):
        if digest not in objects:
            raise ClusterUnavailableError(f"no replica served {digest}")
        fetched_digests.append(digest)
        return objects[digest]

    log = Mock(length=0, **{"fold.objects": index, "charter.seed": 0})
    store = CheckpointStore(log, ObjectStore(tmp_path), Mock(fetch_object=fetch_object), MODEL)
    store.missing = dict.fromkeys(index.required)

    assert compute_weights_digest(await store.cache.get_weights(tip_digest)) == tip_digest
    assert len(fetched_digests) == expected_count


@pytest.mark.parametrize("failing_method", ["open", "replace"])
@run_in_event_loop
async def test_damaged_keyframe_that_stays_on_the_disk_is_rebuilt(
    tmp_path, monkeypatch, failing_method
):
    """Its read fails, or its content is corrupt and its rename fails."""
    index, objects, tip_digest = build_lineage(has_keyframes=True)
    disk = ObjectStore(tmp_path)
    for data in objects.values():
        disk.put(data)
    keyframe_digest = [item for item in index.required if item in index.derivations][-1]
    (keyframe_path := disk.get_path(keyframe_digest)).write_bytes(b"corrupt")
    original_method = getattr(Path, failing_method)

    def fail_for_keyframe(path, *arguments, **options):
        if path == keyframe_path:
            raise OSError(errno.EIO, "Input/output error")
        return original_method(path, *arguments, **options)

    monkeypatch.setattr(Path, failing_method, fail_for_keyframe)
    log = Mock(length=0, **{"fold.objects": index, "charter.seed": 0})
    peers = Mock(**{"fetch_object.side_effect": ClusterUnavailableError("no peer")})
    store = CheckpointStore(log, disk, peers, MODEL)
    with suppress(ObjectNotServedError):
        await store.cache.get_weights(tip_digest)

    assert compute_weights_digest(await store.cache.get_weights(tip_digest)) == tip_digest
    assert keyframe_digest in store.missing
