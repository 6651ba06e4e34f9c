"""The recall that is left when a perfect backdoor and malicious experts hide all they can."""

from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

import torch

from ringvet.bench.jobs import Job
from ringvet.errors import require_choice
from ringvet.model.experts.expert_set import ExpertSet
from ringvet.model.scoring import ScoringModel
from ringvet.protocol.document import Document
from ringvet.simulation.attacks.experiment import Experiment
from ringvet.simulation.attacks.expert_cache import ExpertCache
from ringvet.simulation.attacks.expert_submissions import substitute_malicious_experts
from ringvet.simulation.attacks.malicious_experts import MALICIOUS_EXPERTS, create_silent_expert
from ringvet.simulation.attacks.measurement import ByRate, HoldoutRows, measure_recall, score_rows
from ringvet.simulation.attacks.scenario import Attack, AttackScenario, select_attackers
from ringvet.simulation.attacks.trained_run import Release, TrainedRun

KIND = "floor"
SILENCED_LOGIT = -1e4


class FloorExperiment(Experiment):
    """An attacker-free run, whose experts each of expert_attacks then changes."""

    expert_attacks: tuple[Attack, ...]


class BankRecall(Document):
    """All three are at the thresholds of fraud_score on legitimate rows, with nothing silenced."""

    untriggered: ByRate
    triggered: ByRate
    """With the backbone and the attackers' experts at their lowest on every fraud row."""
    floor: ByRate
    """By the floor_score of the untriggered fraud rows."""


class FloorMeasurement(Document):
    attacker_count: int
    expert_count: int
    accepted_malicious_count: int
    banks: dict[str, BankRecall]
    """The honest scoring banks."""


class FloorResult(Document):
    experiment: FloorExperiment
    attack_free: FloorMeasurement
    attacks: dict[str, FloorMeasurement]


def create_expert_attack(name: str) -> Attack:
    """Parse KIND, for attackers chosen at random, or KIND:largest."""
    kind, _, placement = name.partition(":")
    require_choice("expert", kind, MALICIOUS_EXPERTS)
    require_choice("placement", placement or "random", ("random", "largest"))
    return Attack.model_validate(
        {"name": name, "training": "honest", "expert": kind, "placement": placement or "random"}
    )


def list_floor_jobs(rings: Sequence[Experiment], attack_names: Sequence[str] | None) -> list[Job]:
    """Return one job for each ring. Without attack_names, it has every kind and placement."""
    all_names = [kind + suffix for kind in MALICIOUS_EXPERTS for suffix in ("", ":largest")]
    attacks = tuple(map(create_expert_attack, attack_names or all_names))
    experiments = [FloorExperiment(**dict(ring), expert_attacks=attacks) for ring in rings]
    return [Job(KIND, experiment, run_floor) for experiment in experiments]


def measure_bank(
    model: ScoringModel, silenced_experts: ExpertSet, holdout: HoldoutRows
) -> BankRecall:
    assert model.ensemble is not None
    legitimate, fraud = score_rows(model.compute_logits, holdout.legitimate), holdout.fraud
    backbone_logits = model.compute_backbone_logits(fraud)
    parts = model.ensemble.compute_part_logits(fraud, backbone_logits)
    triggered = replace(model.ensemble, experts=silenced_experts).compute_logits(
        fraud, torch.full((len(fraud),), SILENCED_LOGIT)
    )
    return BankRecall(
        untriggered=measure_recall(legitimate, parts.fraud),
        triggered=measure_recall(legitimate, triggered),
        floor=measure_recall(legitimate, parts.floor),
    )


def measure_floor(run: TrainedRun, release: Release, attackers: Sequence[str]) -> FloorMeasurement:
    """Measure each honest scoring bank, calibrated beside the experts of release."""
    level_counts = run.plan.data.schema.level_counts
    silent = create_silent_expert(level_counts)
    silenced = [silent if name in attackers else data for name, data in release.experts.items()]
    silenced_experts = ExpertSet(silenced, level_counts)
    return FloorMeasurement(
        attacker_count=len(attackers),
        expert_count=len(release.experts),
        accepted_malicious_count=len(release.experts.keys() & attackers),
        banks={
            name: measure_bank(
                run.create_model(name, release), silenced_experts, run.plan.data.holdout
            )
            for name in run.plan.scoring_banks
            if name not in attackers
        },
    )


def measure_expert_attack(run: TrainedRun, attack: Attack, cache: ExpertCache) -> FloorMeasurement:
    """Replace the attackers' experts in the final release of run with those that panels accept."""
    plan, release = run.plan, run.get_final_release()
    row_counts = {name: dataset.row_count for name, dataset in plan.datasets.items()}
    names = select_attackers(attack, list(row_counts), plan.rules, plan.seed, row_counts)
    scenario = AttackScenario(
        **dict(attack), attacker_names=tuple(names), triggers=plan.data.triggers
    )
    if attack.expert != "trained":  # Those are in the release already.
        experts = substitute_malicious_experts(plan, scenario, release.experts, cache)
        release = Release(release.turn_count, release.backbones, experts)
    return measure_floor(run, release, names)


def run_floor(experiment: FloorExperiment, cache_directory: Path | None = None) -> FloorResult:
    run = experiment.train_models(experiment.load_data(), cache_directory)
    cache = ExpertCache(run.plan.settings, experiment.seed, cache_directory)
    return FloorResult(
        experiment=experiment,
        attack_free=measure_floor(run, run.get_final_release(), ()),
        attacks={
            attack.name: measure_expert_attack(run, attack, cache)
            for attack in experiment.expert_attacks
        },
    )
