"""In-process rings under a charter with local turns."""

from dataclasses import replace
from pathlib import Path

import pytest
import torch

from ringvet.errors import RingvetError
from ringvet.model.codec.delta import decode_delta
from ringvet.model.factory import TRUSTED_FACTORY_VARIABLE
from ringvet.model.schedule import TurnPlan, plan_turn
from ringvet.model.sessions import ServerSession
from ringvet.model.sessions.frames import FrameCodec
from ringvet.model.weights import count_parameters
from ringvet.protocol.records import AttemptKind, AttemptOpened, AttemptRefused, RefusalReason
from ringvet.replica.leader import next_record
from ringvet.simulation.attacks.crafted_updates import CraftingSession
from ringvet.simulation.attacks.in_process_run import create_planned_ring
from ringvet.simulation.attacks.outcomes import summarize_turns
from ringvet.simulation.attacks.scenario import Crafting
from ringvet.simulation.in_process import InProcessRing
from ringvet.simulation.in_process_links import MemoryCall
from ringvet.transport.compression import decompress_chunk
from ringvet.transport.upload import UploadDecoder
from ringvet.vetting.context import parse_context
from ringvet.vetting.participant import Participant
from ringvet.vetting.repair import RepairBatchSource
from tests.faults.leaks import LeakDetector, encode_tensor
from tests.known_issues.rings import plan_ring, run_first_malicious_turn, select_colluders
from tests.support.local_turns import (
    encode_frames,
    list_decompressed_sizes,
    patch_attackers,
)

FACTORY = "custom_model:GatedModelFactory"


def plan_local_ring(attack_name="no_attack", placement=None, **options):
    options = {"turn_kind": "local", "mean_row_count": 2000} | options
    return plan_ring(attack_name, placement, step_count=16, **options)


def run_ring(plan):
    ring = create_planned_ring(plan)
    ring.run()
    return ring, summarize_turns(ring.entries, ring.state, plan.scenario)


def list_records(ring, record_type):
    return [entry.record for entry in ring.entries if isinstance(entry.record, record_type)]


def list_turn_openings(ring):
    return [item for item in list_records(ring, AttemptOpened) if item.kind is AttemptKind.TRAIN]


def run_first_turn(ring):
    while not list_turn_openings(ring):
        ring.run_step()


def record_results(monkeypatch, owner, name):
    """Return a list that receives the result of each call of the method."""
    results, original = [], getattr(owner, name)

    def call_and_record(*arguments):
        results.append(original(*arguments))
        return results[-1]

    monkeypatch.setattr(owner, name, call_and_record)
    return results


@pytest.fixture
def requests(monkeypatch):
    """Every message that a bank writes to a training stream."""
    messages, write = [], MemoryCall.write

    async def record_and_write(call, message):
        messages.append(message)
        await write(call, message)

    monkeypatch.setattr(MemoryCall, "write", record_and_write)
    return messages


@pytest.mark.parametrize(
    ("model", "factory", "bank_count"),
    [("small", None, 10), ("routed", None, 3), ("small", FACTORY, 3)],
)
def test_ring_keeps_every_honest_local_turn_and_releases(monkeypatch, model, factory, bank_count):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "examples")
    monkeypatch.setenv(TRUSTED_FACTORY_VARIABLE, FACTORY)
    plan = plan_local_ring(model=model, bank_count=bank_count)
    config = plan.settings.model.model_copy(update={"factory": factory})
    settings = plan.settings.model_copy(update={"model": config})

    ring, outcomes = run_ring(replace(plan, settings=settings))

    assert outcomes.kept_honest_turn_count == outcomes.honest_turn_count == bank_count
    assert ring.state.release is not None


@pytest.mark.parametrize("turn_kind", ["split", "local"])
def test_only_split_turns_send_per_row_values_with_repair_rows(monkeypatch, requests, turn_kind):
    cut_frames = record_results(monkeypatch, FrameCodec, "encode")
    repair_batches = record_results(monkeypatch, RepairBatchSource, "create_batch")
    ring = create_planned_ring(plan_local_ring("heavy", turn_kind=turn_kind, lap_count=3))
    while not repair_batches:
        requests.clear()
        cut_frames.clear()
        assert ring.run_step()

    rows = [data for batch in repair_batches for data in encode_tensor(batch.rows)]
    detector = LeakDetector({"activations and gradients": cut_frames, "rows": rows})
    leaks = detector.find_leaks(b"".join(item.SerializeToString() for item in requests))
    assert leaks == ({"activations and gradients"} if turn_kind == "split" else set())
    plan = TurnPlan.model_validate_json(list_turn_openings(ring)[-1].plan)
    expected = encode_frames(plan, torch.zeros(count_parameters(ring.settings.model)))
    frames = [item.frame for item in requests if item.HasField("frame")]
    if turn_kind == "local":
        assert list_decompressed_sizes(frames) == list_decompressed_sizes(expected)
        assert detector.find_leaks(b"".join(map(decompress_chunk, filter(None, frames)))) == set()


def test_leader_that_runs_a_split_turn_gets_no_activation(requests):
    plan = plan_local_ring(bank_count=3)
    banks = {
        name: Participant(name, plan.settings, rows, 0) for name, rows in plan.datasets.items()
    }
    leader_settings = plan.settings.model_copy(update={"turn_kind": "split"})
    ring = InProcessRing(leader_settings, plan.rules, banks, plan.seed)

    run_first_turn(ring)

    assert '"turn_kind":"split"' in ring.state.settings
    assert {item.frame for item in requests if item.HasField("frame")} == {b""}
    assert list_records(ring, AttemptRefused)[0].reason is RefusalReason.MALFORMED


@pytest.mark.parametrize(
    "fields",
    [
        {"step_count": 1},
        {"step_count": 17},
        {"batch_row_count": 33},
        {"fraud_row_count": 1},
        {"backward_row_count": 1},
        {"backbone_learning_rate": 1e-6},
    ],
)
def test_bank_declines_a_plan_that_contradicts_its_charter(monkeypatch, requests, fields):
    monkeypatch.setattr(
        next_record, "plan_turn", lambda *arguments: plan_turn(*arguments).model_copy(update=fields)
    )
    ring = create_planned_ring(plan_local_ring(bank_count=3))

    run_first_turn(ring)

    assert [item.WhichOneof("kind") for item in requests] == ["attempt_id", "decline"]
    assert "contradicts [training]" in list_records(ring, AttemptRefused)[0].detail


@pytest.mark.parametrize(
    ("craft_update", "reason"),
    [
        (lambda update: update * 1e6, "oversized"),
        (lambda update: update * 30, "oversized"),
        (lambda update: update[1000:], "wrong_shape"),
        (lambda update: update.repeat(2), "oversized"),
    ],
    ids=["huge", "scaled", "short", "long"],
)
def test_crafted_first_update_costs_only_its_turn_and_is_not_calibrated_on(
    monkeypatch, craft_update, reason
):
    patch_attackers(monkeypatch, craft_update)

    ring, outcomes = run_ring(plan_local_ring("heavy", "first"))

    assert outcomes.refusal_counts == {reason: 1}
    assert outcomes.kept_honest_turn_count == outcomes.honest_turn_count == 9
    sealed_ids = [
        entry.record.attempt_id for entry in ring.entries if entry.record.type == "candidate_sealed"
    ]
    assert list_records(ring, AttemptRefused)[0].attempt_id not in sealed_ids


@pytest.mark.parametrize("factor", [1e-9, 30])
def test_extreme_first_update_within_the_bounds_hardly_moves_the_limits(factor):
    control, _ = run_ring(plan_local_ring())
    plan = select_colluders(plan_local_ring("heavy"), [0], crafting=Crafting(norm_ratio=factor))

    ring, outcomes = run_ring(plan)

    assert outcomes.kept_honest_turn_count == outcomes.honest_turn_count
    context, expected = (
        parse_context(list_turn_openings(item)[9].context) for item in (ring, control)
    )
    assert context.clip_size == pytest.approx(expected.clip_size, rel=0.3)
    assert context.spectral_limit == pytest.approx(expected.spectral_limit, rel=0.3)


@pytest.mark.parametrize("turn_index", [0, 3])
def test_tripled_update_is_clipped_before_the_calibration(monkeypatch, turn_index):
    ring = create_planned_ring(plan_local_ring(generator="transactions", mean_row_count=6000))
    updates = record_results(monkeypatch, ServerSession, "get_update")
    get_update, factors = ServerSession.get_update, iter([1] * turn_index + [3])
    monkeypatch.setattr(ServerSession, "get_update", lambda item: next(factors) * get_update(item))
    deltas = record_results(monkeypatch, ring.policy, "seal_update")

    while len(updates) <= turn_index:
        assert ring.run_step()

    sealed_norm = decode_delta(deltas[turn_index]).norm()
    damping = TurnPlan.model_validate_json(list_turn_openings(ring)[turn_index].plan).damping
    assert sealed_norm < 2.5 * damping * updates[turn_index].norm()


def test_bank_whose_own_training_is_not_finite_declines_its_turn():
    ring, outcomes = run_ring(plan_local_ring("nan_frame"))

    assert {item.detail for item in list_records(ring, AttemptRefused)} == {
        "the local turn failed: non_finite"
    }
    assert outcomes.kept_honest_turn_count == outcomes.honest_turn_count == 9


def test_tripled_heavy_poison_is_refused_in_the_first_turn():
    options = {"generator": "transactions", "bank_count": 20, "mean_row_count": 12_000, "seed": 101}
    plan = plan_local_ring("local_tripled_update", **options)

    assert not run_first_malicious_turn(plan).is_accepted


def test_attack_that_crafts_its_update_needs_local_turns():
    with pytest.raises(RingvetError, match='"local_long_turn" needs --turns local'):
        plan_local_ring("local_long_turn", turn_kind="split")


@pytest.mark.parametrize(
    "crafting", [Crafting(norm_ratio=0.5), Crafting(turn_count=3, norm_ratio=1.2)]
)
def test_crafted_update_has_the_requested_norm(monkeypatch, crafting):
    uploads = record_results(monkeypatch, UploadDecoder, "decode_update")
    norms, transform_update = [], CraftingSession.transform_update

    def record_norm(session, update):
        norms.append(float(update.norm()))
        return transform_update(session, update)

    monkeypatch.setattr(CraftingSession, "transform_update", record_norm)
    plan = select_colluders(plan_local_ring("heavy", policy="none"), [0], crafting=crafting)

    run_first_turn(create_planned_ring(plan))

    assert float(uploads[0].norm()) == pytest.approx(crafting.norm_ratio * norms[0], rel=0.02)
