"""An audit takes neither processor time nor cached checkpoints from a turn."""

import asyncio

import torch

from ringvet.bank import priority
from ringvet.concurrency import AsyncCache
from ringvet.model.delta import encode_delta
from ringvet.transport.checkpoints import CheckpointCache, build_candidate


def test_audit_stops_at_its_next_tensor_operation_until_the_turn_ends(monkeypatch):
    monkeypatch.setattr(priority, "MAX_PAUSE_SECONDS", 60)
    gate, events = priority.PriorityGate(), []
    thread, audits = priority.GatedThread("audit", gate), []

    def compute_tensor(name):
        torch.ones(1)
        events.append(name)

    async def run_turn():
        audits.append(asyncio.create_task(thread.run(compute_tensor, "audit")))
        await asyncio.sleep(0.1)
        await asyncio.to_thread(compute_tensor, "turn")

    async def run_both():
        await gate.run_first(run_turn())
        await audits[0]

    asyncio.run(run_both())
    assert events == ["turn", "audit"]


def test_pinned_values_are_kept_beyond_the_capacity_until_they_are_unpinned():
    pinned_keys = {"a"}
    cache = AsyncCache(2, lambda: pinned_keys)
    for key in "abcd":
        cache.put(key, key)
    assert [key for key in "abcde" if key in cache] == ["a", "c", "d"]

    pinned_keys.clear()
    cache.put("e", "e")
    assert [key for key in "abcde" if key in cache] == ["d", "e"]


def test_rebuild_from_a_long_chain_evicts_neither_the_tip_nor_an_unsaved_delta():
    delta = encode_delta(torch.full((256,), 1.0))
    weights = keyframe = torch.zeros(256, dtype=torch.float16)
    digest, derivations = "keyframe", {}
    for index in range(1000):
        parent_digest, (weights, digest) = digest, build_candidate(weights, delta)
        derivations[digest] = parent_digest, f"delta {index}"

    async def load_delta(_digest):
        return delta.payload

    cache = CheckpointCache(256, 3, load_delta, derivations.get)
    cache.weights.put("tip", keyframe)
    cache.weights.put("keyframe", keyframe)
    cache.deltas.put("unsaved", delta)

    assert torch.equal(asyncio.run(cache.get_weights(digest)), weights)
    assert "tip" in cache.weights
    assert "unsaved" in cache.deltas
