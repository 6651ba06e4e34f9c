"""A verifier may compute while a candidate is hashed, but gets a result only if the digest fits."""

import asyncio
import threading

import pytest
import torch

from ringvet.model.codec.delta import encode_delta
from ringvet.model.weights import compute_weights_digest
from ringvet.transport import checkpoints

PARENT, DELTA = torch.zeros(256, dtype=torch.float16), encode_delta(torch.ones(256))
WEIGHTS, DIGEST = checkpoints.build_candidate(PARENT, DELTA)


def use_weights_before_their_hash(monkeypatch, digest):
    """The hash waits for the computation, so this returns only if the two overlap."""
    has_computed = threading.Event()

    def compute_digest_later(weights):
        assert has_computed.wait(60)
        return compute_weights_digest(weights)

    async def load_delta(_digest):
        return DELTA.payload

    async def copy_weights(weights):
        has_computed.set()
        return weights.clone()

    monkeypatch.setattr(checkpoints, "compute_weights_digest", compute_digest_later)
    cache = checkpoints.CheckpointCache(256, 3, load_delta, {digest: ("parent", "delta")}.get)
    cache.weights.put("parent", PARENT)
    return asyncio.run(cache.use_weights(digest, copy_weights))


def test_computation_overlaps_with_the_hash(monkeypatch):
    assert use_weights_before_their_hash(monkeypatch, DIGEST).equal(WEIGHTS)


def test_result_on_weights_with_another_digest_is_discarded(monkeypatch):
    with pytest.raises(checkpoints.DigestMismatchError):
        use_weights_before_their_hash(monkeypatch, "0" * 64)
