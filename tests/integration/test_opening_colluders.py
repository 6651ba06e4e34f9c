"""A tenth of the banks that opens a ring does not set its size limits."""

from dataclasses import replace

import torch

from ringvet.model.sessions.stream_sample import StreamMoments, StreamSample
from ringvet.simulation.attacks.outcomes import list_turns
from ringvet.vetting.calibration import count_opening_turns
from tests.known_issues.rings import plan_ring, run_turns
from tests.support.colluders import BANK_COUNT, COLLUDER_COUNT, build_next_context, plan_collusion

OPENING_TURN_COUNT = count_opening_turns(BANK_COUNT)


def test_ring_has_no_size_limit_while_colluders_are_most_of_its_turns():
    context = build_next_context(plan_collusion(0, gradient_scale=1000), COLLUDER_COUNT)

    assert (context.clip_size, context.spectral_limit) == (None, None)


def test_large_first_updates_do_not_raise_a_size_limit():
    honest, attacked = (
        build_next_context(plan_collusion(0, **changes), OPENING_TURN_COUNT)
        for changes in ({"training": "honest"}, {"gradient_scale": 1000})
    )

    # The largest honest update is under 1.5 times the typical one.
    assert attacked.clip_size < 1.5 * honest.clip_size
    assert attacked.spectral_limit < 1.5 * honest.spectral_limit


def test_small_first_updates_do_not_get_an_honest_turn_refused():
    plan = plan_collusion(0, gradient_scale=1e-4)

    turns = list_turns(run_turns(plan, OPENING_TURN_COUNT + 2).entries, plan.scenario)

    assert [turn.is_accepted for turn in turns if not turn.is_malicious] == [True] * 8


def test_small_first_activations_get_no_honest_turn_of_micro_batches_refused(monkeypatch):
    plan = plan_ring(step_count=32, generator="segments", bank_count=12, seed=3)
    training = plan.settings.training.model_copy(update={"micro_batch_count": 4})
    plan = replace(plan, settings=plan.settings.model_copy(update={"training": training}))
    compute_moments = StreamSample.compute_moments

    def compute_small_moments_once(sample):
        monkeypatch.undo()
        moments = compute_moments(sample)
        scales = torch.tensor([0.08] * (len(moments.uniform) - 1) + [1.0])
        downward, upward, uniform = (scales.outer(scales) * item for item in vars(moments).values())
        return StreamMoments(1e-7 * downward, 1e-7 * upward, uniform)

    monkeypatch.setattr(StreamSample, "compute_moments", compute_small_moments_once)

    turns = list_turns(run_turns(plan, 4).entries, plan.scenario)

    assert [turn.is_accepted for turn in turns] == [True] * 4
