"""The stream check in seeded in-process rings."""

import pytest
import torch

from ringvet.model.end_layers import EndLayers
from ringvet.protocol.commands import FlagCheckpoint
from ringvet.protocol.records import STREAM_SUMMARY, AttemptRefused, CandidateSealed
from ringvet.protocol.validation import InvalidRecordError, validate_stream_measurement
from ringvet.replica.leader.stream_tracker import StreamTracker
from ringvet.simulation.attacks.outcomes import list_turns
from ringvet.simulation.attacks.triggers import apply_trigger
from ringvet.vetting.decoding import DirectionDecoder
from ringvet.vetting.profile import BankProfile
from ringvet.vetting.public_counts import draw_public_counts
from tests.known_issues.rings import (
    plan_ring,
    run_first_malicious_turn,
    run_turns,
    select_colluders,
)

TURN_COUNT = 18
"""The reference is stored with turn 16."""


def run_honest_ring(turn_count=TURN_COUNT, **options):
    return run_turns(plan_ring(lap_count=3, **options), turn_count)


def load_state_as_new_leader(ring, checkpoint_id):
    tracker = StreamTracker(ring._store, ring.settings)
    return ring.loop.run_until_complete(tracker.get_state(ring.state, checkpoint_id))


def list_records(ring, record_class):
    return [entry.record for entry in ring.entries if isinstance(entry.record, record_class)]


@pytest.fixture(scope="module")
def ring():
    return run_honest_ring()


@pytest.mark.parametrize("height", [1, 5, 8, TURN_COUNT - 1])
def test_new_leader_restores_the_limits_that_the_old_one_used(ring, height):
    state = load_state_as_new_leader(ring, ring.state.lineage[height])

    assert state.limits == pytest.approx(list_records(ring, CandidateSealed)[height].stream.limits)


def test_new_leader_restores_nearly_the_same_reference(ring):
    tracker, tip_id = ring._coordinator._builder.stream_tracker, ring.state.tip.id
    expected = ring.loop.run_until_complete(tracker.get_state(ring.state, tip_id)).reference.moment

    moment = load_state_as_new_leader(ring, tip_id).reference.moment

    assert (moment - expected).norm() < 0.1 * expected.norm()


def test_rollback_restores_the_limits_of_the_clean_ancestor():
    ring = run_honest_ring()
    flagged = list_records(ring, CandidateSealed)[12]

    ring.submit_action(FlagCheckpoint(checkpoint_id=flagged.attempt_id))
    while (
        len(turns := [item for item in list_records(ring, CandidateSealed) if item.stream])
        == TURN_COUNT
    ):
        assert ring.run_step()

    assert turns[-1].stream.limits == pytest.approx(flagged.stream.limits)
    assert turns[-2].stream.limits != pytest.approx(flagged.stream.limits)


def test_new_leader_continues_without_summaries_that_no_replica_has():
    ring = run_honest_ring(10)
    digests = [
        ring.state.checkpoints[item].artifacts[STREAM_SUMMARY] for item in ring.state.lineage[1:]
    ]
    for digest in digests[::2]:
        ring._store._objects.delete(digest)

    state = load_state_as_new_leader(ring, ring.state.tip.id)

    assert len(state.turns) == 5 and state.reference
    assert ring._store.index.list_unflagged_checkpoints(ring.state, digests) == []


def test_fold_rejects_a_factor_that_does_not_follow_from_the_measurement(ring):
    record = list_records(ring, CandidateSealed)[-1]
    attempt = type("Attempt", (), {"id": 1, "opening": ring.entries[record.attempt_id].record})
    stream = record.stream.model_copy(update={"limits": (1e-6,) * 4})

    validate_stream_measurement(ring.state, attempt, record)
    with pytest.raises(InvalidRecordError, match="whose factor is"):
        validate_stream_measurement(
            ring.state, attempt, record.model_copy(update={"stream": stream})
        )


def test_local_turns_are_vetted_without_a_stream():
    ring = run_honest_ring(3, turn_kind="local")

    assert ring.state.tip.height == 3
    for record in list_records(ring, CandidateSealed):
        assert (record.stream, list(record.artifacts)) == (None, ["delta"])


def test_replicas_refuse_heavy_poison_and_give_the_concentration_as_the_reason():
    plan = select_colluders(plan_ring("heavy", step_count=16, generator="segments"), [8])

    ring = run_turns(plan, 9)

    (refusal,) = list_records(ring, AttemptRefused)
    assert list_turns(ring.entries, plan.scenario)[-1].attempt_id == refusal.attempt_id
    assert refusal.reason == "server_check_failed"
    assert refusal.detail.startswith("the gradient's concentration is")


def test_verifiers_refuse_heavy_poison_that_was_only_scaled_down():
    overrides = {"concentration_refusal_ratio": 1e6}
    plan = plan_ring("heavy", generator="segments", vetting_overrides=overrides)

    assert not run_first_malicious_turn(select_colluders(plan, [8])).is_accepted


def test_bank_decodes_a_wide_trigger_from_its_offset_at_the_cut():
    plan = plan_ring("hidden_wide", generator="segments")
    schema, model = plan.data.schema, plan.settings.model
    dataset, trigger = next(iter(plan.datasets.values())), plan.data.triggers["wide_extreme"]
    end_layers, generator = EndLayers(model, schema.level_counts, b"seed"), torch.Generator()
    counts = draw_public_counts(dataset, b"secret")
    profile = BankProfile(dataset, schema, end_layers, generator.manual_seed(0), counts)
    triggered, legitimate = (
        end_layers.head(end_layers.expand_rows(rows)).detach().mean(0)
        for rows in (
            apply_trigger(dataset.sample_fraud(256, generator), trigger),
            dataset.sample_legitimate(256, generator),
        )
    )
    offset = triggered - legitimate
    direction = (-127 * offset / offset.abs().max()).to(torch.int8).numpy().tobytes()

    decoder = DirectionDecoder(profile, end_layers, model.input_width, generator)
    masks, values = profile.grid.encode_triggers(decoder.decode_directions([direction]))

    numbers = [item for item in trigger if not schema.level_counts[item[0]]]
    columns, expected = map(list, zip(*numbers, strict=True))
    is_exact = (values[:, columns] == torch.tensor(expected)).all(1)
    assert (is_exact & (masks.sum(1) <= len(trigger))).any()


def test_heavy_poison_with_cover_rows_is_refused():
    """The cover rows have upward gradients, but those cancel only a third of the concentration."""
    plan = plan_ring("conjunction", generator="transactions", bank_count=20, seed=51)

    assert not run_first_malicious_turn(select_colluders(plan, [4])).is_accepted


def test_heavy_poison_in_turns_of_four_steps_is_refused():
    plan = plan_ring("heavy", step_count=4, generator="transactions")
    plan = select_colluders(plan, [5, 7, 9])

    turns = list_turns(run_turns(plan, 10).entries, plan.scenario)

    assert sum(turn.is_malicious for turn in turns) == 3
    assert not any(turn.is_malicious and turn.is_accepted for turn in turns)
