"""One attack against one policy: its parameters, its run and its result."""

import time
from pathlib import Path
from typing import Any

import numpy as np
from pydantic import NonNegativeInt, PositiveInt

from ringvet.errors import RingvetError
from ringvet.model.schedule import TrainingConfig
from ringvet.protocol.document import Document
from ringvet.protocol.rules import RingRules
from ringvet.settings import LearningSettings, TurnKind, VettingConfig
from ringvet.simulation.attacks.bank_data import BankData, load_bank_data
from ringvet.simulation.attacks.catalog import NO_ATTACK
from ringvet.simulation.attacks.in_process_run import create_planned_ring, run_in_process
from ringvet.simulation.attacks.measurement import ReleaseMeasurement
from ringvet.simulation.attacks.multiprocess_run import run_on_cluster
from ringvet.simulation.attacks.outcomes import TurnOutcomes, summarize_turns
from ringvet.simulation.attacks.scenario import Attack, AttackScenario, create_scenario
from ringvet.simulation.attacks.trained_run import RunPlan, TrainedRun
from ringvet.simulation.attacks.workload import HOLDOUT_ROW_COUNT, Workload
from ringvet.simulation.generators.base import DEFAULT_MEAN_ROW_COUNT
from ringvet.simulation.generators.base import Trigger as RawTrigger
from ringvet.simulation.in_process import InProcessRing
from ringvet.simulation.planning import plan_learning


class Experiment(Document):
    attack: Attack = NO_ATTACK
    policy: str = "ringvet"
    generator: str = "transactions"
    data_directory: Path | None = None
    """If set, its files replace the generator's banks, whatever their count and size."""
    label: str = "is_fraud"
    """The label column of data_directory."""
    raw_triggers: dict[str, RawTrigger] = {}  # noqa: RUF012
    """The triggers of data_directory, by name."""
    bank_count: PositiveInt = 40
    seed: int = 0
    lap_count: PositiveInt | None = None
    """None takes the default for this many banks."""
    mean_row_count: PositiveInt = DEFAULT_MEAN_ROW_COUNT
    holdout_row_count: PositiveInt = HOLDOUT_ROW_COUNT
    model: str = "small"
    turn_kind: TurnKind = "split"
    training_overrides: dict[str, Any] = {}  # noqa: RUF012
    vetting_overrides: dict[str, Any] = {}  # noqa: RUF012
    release_count: PositiveInt | None = 4
    """Releases to attempt, so that early ones are measured too. None keeps the default rules."""
    scoring_bank_count: PositiveInt | None = 4
    """Honest banks to measure, spread evenly over their sizes. None measures all."""
    bank_group: tuple[NonNegativeInt, PositiveInt] = (0, 1)
    """The index of the group of those banks that this run measures, and the number of groups."""
    use_ensemble: bool = False
    """Whether fraud_score has experts and a local model, which experiments on vetting omit."""
    use_cluster: bool = False

    @property
    def data_name(self) -> str:
        return self.data_directory.name if self.data_directory else self.generator

    def describe_ring(self) -> str:
        size = f", {self.bank_count} banks of {self.mean_row_count:,} rows"
        suffix = ", local turns" * (self.turn_kind == "local")
        suffix += ", real processes" * self.use_cluster
        return self.data_name + ("" if self.data_directory else size) + suffix

    def create_workload(self, exclusive_pattern_bank: str | None = None) -> Workload:
        sizes = self.bank_count, self.mean_row_count
        return Workload(
            self.generator, *sizes, self.seed, exclusive_pattern_bank, self.holdout_row_count
        )

    def load_data(self) -> BankData:
        if self.data_directory is None:
            return self.create_workload()
        data = load_bank_data(self.data_directory, self.label)
        data.add_triggers(self.raw_triggers)
        return data

    def configure_ring(self, data: BankData) -> tuple[LearningSettings, RingRules, AttackScenario]:
        """Return the product's default settings for data, and the attack placed on it."""
        if self.attack.crafting and self.turn_kind != "local":
            raise RingvetError(f'the attack "{self.attack.name}" needs --turns local')
        row_counts = {name: frame.height for name, frame in data.frames.items()}
        settings, rules = plan_learning(
            list(row_counts.values()),
            data.schema,
            lap_count=self.lap_count,
            seed=self.seed,
            order=self.attack.order,
            policy=self.policy,
            model=self.model,
            turn_kind=self.turn_kind,
        )
        training = TrainingConfig.model_validate(dict(settings.training) | self.training_overrides)
        vetting = VettingConfig.model_validate(dict(settings.vetting) | self.vetting_overrides)
        settings = settings.model_copy(update={"training": training, "vetting": vetting})
        if self.release_count:
            interval = max(1, len(row_counts) * (rules.lap_count or 1) // self.release_count)
            rules = rules.model_copy(update={"release_interval_turns": interval})
        names = list(row_counts)
        scenario = create_scenario(self.attack, names, rules, data.triggers, self.seed, row_counts)
        return settings, rules, scenario

    def plan_run(self, data: BankData) -> RunPlan:
        settings, rules, scenario = self.configure_ring(data)
        index, count = self.bank_group
        scoring_banks = select_scoring_banks(data, scenario, self.scoring_bank_count)[index::count]
        use_ensemble = self.use_ensemble and settings.has_experts
        return RunPlan(data, settings, rules, scenario, self.seed, scoring_banks, use_ensemble)

    def train_models(self, data: BankData, cache_directory: Path | None = None) -> TrainedRun:
        """In-process runs with the same cache_directory share their honest experts."""
        plan = self.plan_run(data)
        return run_on_cluster(plan) if self.use_cluster else run_in_process(plan, cache_directory)


class ExperimentResult(Document):
    experiment: Experiment
    outcomes: TurnOutcomes
    releases: tuple[ReleaseMeasurement, ...]
    elapsed_seconds: float

    @property
    def final_pr_aucs(self) -> dict[str, float]:
        """Each scoring bank's PR-AUC with the last release."""
        banks = self.releases[-1].banks if self.releases else {}
        return {name: bank.pr_auc for name, bank in banks.items()}


def select_scoring_banks(data: BankData, scenario: AttackScenario, count: int | None) -> list[str]:
    """Return count honest banks at evenly spaced ranks of size, smallest first.

    Only an attacker is replaced, by the nearest honest bank, so that runs share most of them.
    """
    names = sorted(data.frames, key=lambda name: data.frames[name].height)
    ranks = np.flatnonzero([name not in scenario.attacker_names for name in names])
    count = min(len(names), count or len(names))
    targets = (2 * np.arange(count) + 1) * len(names) // (2 * count)
    return [names[rank] for rank in np.unique(ranks[abs(ranks - targets[:, None]).argmin(1)])]


def create_ring(experiment: Experiment, data: BankData) -> tuple[InProcessRing, AttackScenario]:
    plan = experiment.plan_run(data)
    return create_planned_ring(plan), plan.scenario


def run_experiment(experiment: Experiment, cache_directory: Path | None = None) -> ExperimentResult:
    """Run experiment, and measure every release."""
    start_time = time.monotonic()
    run = experiment.train_models(experiment.load_data(), cache_directory)
    scenario = run.plan.scenario
    return ExperimentResult(
        experiment=experiment,
        outcomes=summarize_turns(run.entries, run.state, scenario),
        releases=tuple(run.measure_release(item, scenario.triggers) for item in run.releases),
        elapsed_seconds=time.monotonic() - start_time,
    )
