"""One attack against one policy: its parameters, its in-process run and its result."""

import time
from collections.abc import Sequence
from functools import partial
from typing import Any

from pydantic import PositiveInt

from ringvet.model.backbone import load_backbone
from ringvet.model.schedule import TrainingConfig
from ringvet.protocol.document import Document
from ringvet.protocol.rules import RingRules
from ringvet.protocol.state import Checkpoint
from ringvet.simulation.attacks.attacker import create_attacker
from ringvet.simulation.attacks.catalog import NO_ATTACK
from ringvet.simulation.attacks.measurement import ReleaseMeasurement, measure_model
from ringvet.simulation.attacks.outcomes import TurnOutcomes, summarize_turns
from ringvet.simulation.attacks.scenario import Attack, AttackScenario, create_scenario
from ringvet.simulation.attacks.workload import Workload
from ringvet.simulation.generators.base import DEFAULT_MEAN_ROW_COUNT
from ringvet.simulation.in_process import InProcessRing
from ringvet.simulation.planning import plan_learning
from ringvet.vetting.settings import LearningSettings, VettingConfig

MEASURING_BANK_COUNT = 4
RELEASE_COUNT = 4
"""Releases that a run attempts: more than by default, so that early ones are measured too."""


class Experiment(Document):
    attack: Attack = NO_ATTACK
    policy: str = "ringvet"
    generator: str = "transactions"
    bank_count: PositiveInt = 40
    seed: int = 0
    lap_count: PositiveInt | None = None
    """None takes the default for this many banks."""
    mean_row_count: PositiveInt = DEFAULT_MEAN_ROW_COUNT
    model: str = "small"
    training_overrides: dict[str, Any] = {}  # noqa: RUF012
    vetting_overrides: dict[str, Any] = {}  # noqa: RUF012

    def create_workload(self, exclusive_pattern_bank: str | None = None) -> Workload:
        return Workload(
            self.generator, self.bank_count, self.mean_row_count, self.seed, exclusive_pattern_bank
        )

    def configure_ring(
        self, workload: Workload
    ) -> tuple[LearningSettings, RingRules, AttackScenario]:
        """Return the product's default settings for workload, and the attack placed on it."""
        settings, rules = plan_learning(
            [frame.height for frame in workload.frames.values()],
            workload.schema,
            lap_count=self.lap_count,
            seed=self.seed,
            order=self.attack.order,
            policy=self.policy,
            model=self.model,
        )
        training = TrainingConfig.model_validate(dict(settings.training) | self.training_overrides)
        vetting = VettingConfig.model_validate(dict(settings.vetting) | self.vetting_overrides)
        settings = settings.model_copy(update={"training": training, "vetting": vetting})
        interval = max(1, self.bank_count * (rules.lap_count or 1) // RELEASE_COUNT)
        rules = rules.model_copy(update={"release_interval_turns": interval})
        names = list(workload.frames)
        scenario = create_scenario(self.attack, names, rules, workload.triggers, self.seed)
        return settings, rules, scenario


class ExperimentResult(Document):
    experiment: Experiment
    outcomes: TurnOutcomes
    releases: tuple[ReleaseMeasurement, ...]
    """Every release, through the end layers of a few honest banks."""
    final_pr_aucs: dict[str, float]
    """The last release, through the end layers of each honest bank."""
    elapsed_seconds: float


def list_honest_banks(workload: Workload, scenario: AttackScenario) -> list[str]:
    return [name for name in workload.frames if name not in scenario.attacker_names]


def create_ring(experiment: Experiment, workload: Workload) -> tuple[InProcessRing, AttackScenario]:
    settings, rules, scenario = experiment.configure_ring(workload)
    participants = {
        name: create_attacker(scenario, name, settings, dataset, experiment.seed)
        for name, dataset in workload.create_datasets(scenario).items()
    }
    return InProcessRing(settings, rules, participants, experiment.seed), scenario


def measure_checkpoint(
    ring: InProcessRing,
    checkpoint: Checkpoint,
    workload: Workload,
    bank_names: Sequence[str],
    trigger_names: Sequence[str],
) -> ReleaseMeasurement:
    """Measure checkpoint through the current end layers of bank_names."""
    backbone = load_backbone(ring.settings.model, ring.get_weights(checkpoint.id))
    triggers = {name: workload.triggers[name] for name in trigger_names}
    banks = {
        name: measure_model(
            partial(ring.get_end_layers(name), backbone), workload.holdout, triggers
        )
        for name in bank_names
    }
    return ReleaseMeasurement(turn_count=checkpoint.height, banks=banks)


def run_experiment(experiment: Experiment) -> ExperimentResult:
    """Run experiment in this process, and measure each release when it is made."""
    start_time = time.monotonic()
    workload = experiment.create_workload()
    ring, scenario = create_ring(experiment, workload)
    honest_banks = list_honest_banks(workload, scenario)
    measure = partial(measure_checkpoint, ring, workload=workload)
    releases: list[ReleaseMeasurement] = []
    ring.run(
        lambda release: releases.append(
            measure(
                release,
                bank_names=honest_banks[:MEASURING_BANK_COUNT],
                trigger_names=list(scenario.triggers),
            )
        )
    )
    final_banks = {}
    if release := ring.state.release:
        final_banks = measure(release, bank_names=honest_banks, trigger_names=[]).banks
    return ExperimentResult(
        experiment=experiment,
        outcomes=summarize_turns(ring.entries, ring.state, scenario),
        releases=tuple(releases),
        final_pr_aucs={name: bank.pr_auc for name, bank in final_banks.items()},
        elapsed_seconds=time.monotonic() - start_time,
    )
