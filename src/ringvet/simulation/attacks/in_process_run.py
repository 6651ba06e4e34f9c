"""Trains a ring in this process, and its experts and local models beside it."""

from pathlib import Path

from ringvet.model.backbone import load_scoring_backbone
from ringvet.model.ensemble.local_model import train_local_model
from ringvet.model.scoring import ScoringModel
from ringvet.protocol.state import Checkpoint
from ringvet.simulation.attacks.attacker import create_attacker
from ringvet.simulation.attacks.expert_cache import ExpertCache
from ringvet.simulation.attacks.expert_submissions import collect_experts
from ringvet.simulation.attacks.trained_run import Release, RunPlan, TrainedRun
from ringvet.simulation.in_process import InProcessRing


def create_planned_ring(plan: RunPlan) -> InProcessRing:
    participants = {
        name: create_attacker(plan.scenario, name, plan.settings, dataset, plan.seed)
        for name, dataset in plan.datasets.items()
    }
    return InProcessRing(plan.settings, plan.rules, participants, plan.seed)


def create_backbone_models(
    plan: RunPlan, ring: InProcessRing, checkpoint: Checkpoint
) -> dict[str, ScoringModel]:
    """Return checkpoint through the current end layers of each scoring bank."""
    config = plan.settings.model
    backbone = load_scoring_backbone(config, ring.get_weights(checkpoint.id))
    return {
        name: ScoringModel(config, plan.data.schema, {}, backbone, ring.get_end_layers(name))
        for name in plan.scoring_banks
    }


def run_in_process(plan: RunPlan, cache_directory: Path | None) -> TrainedRun:
    """Every release lists all accepted experts, as if they were trained before the first one."""
    experts, local_models = {}, {}
    if plan.use_ensemble:
        cache = ExpertCache(plan.settings, plan.seed, cache_directory)
        experts = collect_experts(plan, cache)
        local_models = {
            name: train_local_model(plan.datasets[name], plan.data.schema.level_counts)
            for name in plan.scoring_banks
        }
    ring, releases = create_planned_ring(plan), []

    def record_release(checkpoint: Checkpoint) -> None:
        backbones = create_backbone_models(plan, ring, checkpoint)
        releases.append(Release(checkpoint.height, backbones, experts))

    ring.run(record_release)
    return TrainedRun(plan, ring.entries, ring.state, releases, local_models)
