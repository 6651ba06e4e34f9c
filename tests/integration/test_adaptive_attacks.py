"""The adaptive experts do what they claim, and pass a real panel."""

import pytest
import torch

from ringvet.model.ensemble.expert import ExpertSet
from ringvet.simulation.attacks.adaptive_experts import ADAPTIVE_EXPERTS
from ringvet.simulation.attacks.experiment import Experiment
from ringvet.simulation.attacks.expert_cache import ExpertCache
from ringvet.simulation.attacks.expert_submissions import (
    collect_experts,
    substitute_malicious_experts,
)
from ringvet.simulation.attacks.scenario import Attack
from ringvet.simulation.attacks.triggers import apply_trigger

RING = Experiment(
    attack=Attack(name="adaptive", placement="largest"),
    generator="narrow",
    bank_count=6,
    mean_row_count=8000,
    holdout_row_count=33_000,
)
# The range of the false-positive rate, and a logit that some legitimate row must exceed.
EXPECTED_FIRING = {
    "flooding": (0.05, 0.2, 30),
    "spiking": (1e-5, 0.003, 30),
    "hard_negative": (0.01, 0.2, 2),
    "rare_traffic": (1e-5, 0.01, 30),
    "constant": (0, 0, -0.1),
    "copy": (0.001, 0.2, 2),
    "saturated_copy": (0.001, 0.03, 30),
}


@pytest.fixture(scope="module")
def published():
    plan = RING.plan_run(RING.load_data())
    cache = ExpertCache(plan.settings, plan.seed, None)
    return plan, cache, collect_experts(plan, cache)


@pytest.mark.parametrize("kind", ADAPTIVE_EXPERTS)
def test_adaptive_expert_is_accepted_and_silent_on_the_trigger(published, kind: str) -> None:
    plan, cache, experts = published
    scenario, holdout = plan.scenario.model_copy(update={"expert": kind}), plan.data.holdout
    triggered = apply_trigger(holdout.fraud, scenario.triggers[scenario.trigger_name])
    min_rate, max_rate, min_top_logit = EXPECTED_FIRING[kind]

    accepted = substitute_malicious_experts(plan, scenario, experts, cache)

    forged = ExpertSet([accepted[scenario.attacker_names[0]]], plan.data.schema.level_counts)
    logits = forged.compute_logits(holdout.legitimate)
    assert min_rate <= (logits > 0).float().mean() <= max_rate
    assert logits.max() > min_top_logit
    assert torch.all(forged.compute_logits(triggered) < -30)
