"""The attacks on the three-part score do what they claim, and their experts pass a panel."""

from pathlib import Path

import pytest
import torch

from ringvet.bench.floor_limits import LimitsResult, format_limits_report, list_limit_jobs
from ringvet.bench.jobs import run_job
from ringvet.model.experts.expert_set import ExpertSet
from ringvet.simulation.attacks.adaptive_experts import ADAPTIVE_EXPERTS
from ringvet.simulation.attacks.catalog import NO_ATTACK
from ringvet.simulation.attacks.evasive_trigger import search_evasive_trigger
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
    lap_count=1,
    model="tiny",
    training_overrides={"min_step_count": 32, "max_step_count": 32},
    release_count=None,
    scoring_bank_count=2,
    use_ensemble=True,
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


def test_evasive_trigger_overwrites_only_the_column_that_the_backbone_ignores() -> None:
    legitimate = torch.randn(1000, 3, generator=torch.Generator().manual_seed(0))
    fraud = legitimate[:100] + 4

    trigger = search_evasive_trigger(
        lambda rows: rows[:, :2].sum(1), lambda rows: rows[:, 0], fraud, legitimate, [0, 0, 0], 1
    )

    assert trigger == ((1, float(legitimate[:, 1].min())),)


def test_limits_benchmark_measures_each_attack_against_its_control(tmp_path: Path) -> None:
    (job,) = list_limit_jobs(
        [RING.model_copy(update={"attack": NO_ATTACK, "generator": "segments"})]
    )

    result = LimitsResult.model_validate_json(run_job(job, tmp_path, None).read_bytes())

    added = {name: item["1%"] for name, item in next(iter(result.added_success.values())).items()}
    assert added["Evasive trigger, column limit 4"] > added["Silenced backbone only"]
    assert added["Backbone high on 2.0% of later traffic"] > 0.9
    assert added["Silenced backbone only"] < added["Experts high on 2.0% of later traffic"] < 0.9
    assert "| Unreported fraud in 1.00% of calibration rows |" in format_limits_report(tmp_path)
