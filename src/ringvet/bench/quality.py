"""Every bank's quality after an attacker-free run, and that of the models it is compared with."""

from collections.abc import Sequence
from pathlib import Path

import polars as pl

from ringvet.bench.jobs import Job
from ringvet.bench.quality_baselines import (
    train_boosted_trees,
    train_perceptron,
    train_pooled_model,
)
from ringvet.bench.quality_data import load_quality_data
from ringvet.data.dataset import Dataset, encode_frame
from ringvet.data.schema import Schema
from ringvet.protocol.document import Document
from ringvet.simulation.attacks.bank_data import BankData
from ringvet.simulation.attacks.experiment import Experiment
from ringvet.simulation.attacks.measurement import (
    ModelMeasurement,
    ReleaseMeasurement,
    measure_model,
)
from ringvet.simulation.attacks.outcomes import TurnOutcomes, summarize_turns
from ringvet.simulation.in_process import InProcessRing
from ringvet.simulation.planning import plan_learning
from ringvet.vetting.participant import Participant

RING_KIND, BASELINE_KIND = "quality", "baselines"
POOLED_MODEL_NAMES = ("LightGBM", "same model", "perceptron")


class QualityResult(Document):
    experiment: Experiment
    outcomes: TurnOutcomes
    expert_count: int
    release: ReleaseMeasurement


class BaselineResult(Document):
    experiment: Experiment
    pooled: dict[str, ModelMeasurement]
    """By kind of model, each trained on all banks' rows."""
    own: dict[str, ModelMeasurement]
    """By bank: LightGBM on its rows alone."""


def get_baseline_experiment(experiment: Experiment) -> Experiment:
    """Return experiment without the parameters that no baseline depends on."""
    fields = {"use_cluster": False, "policy": "ringvet", "lap_count": None}
    return experiment.model_copy(update=fields)


def list_quality_jobs(experiments: Sequence[Experiment]) -> list[Job]:
    return [Job(RING_KIND, item, measure_quality) for item in experiments] + [
        Job(BASELINE_KIND, get_baseline_experiment(item), measure_baselines) for item in experiments
    ]


def measure_quality(experiment: Experiment, cache_directory: Path | None = None) -> QualityResult:
    run = experiment.train_models(load_quality_data(experiment), cache_directory)
    release = run.get_final_release()
    return QualityResult(
        experiment=experiment,
        outcomes=summarize_turns(run.entries, run.state, run.plan.scenario),
        expert_count=len(release.experts),
        release=run.measure_release(release, {}),
    )


def measure_trees(data: BankData, frame: pl.DataFrame, seed: int) -> ModelMeasurement:
    """Measure LightGBM. The test rows choose between its variants, which favours the baseline."""
    scorers = train_boosted_trees(data.schema.level_counts, *encode_frame(frame, data.schema), seed)
    measurements = (measure_model(scorer, data.holdout, {}) for scorer in scorers)
    return max(measurements, key=lambda item: item.pr_auc)


def measure_baselines(
    experiment: Experiment, cache_directory: Path | None = None
) -> BaselineResult:
    plan = experiment.plan_run(load_quality_data(experiment))
    data, seed, frame = plan.data, plan.seed, pl.concat(plan.data.frames.values())
    rows, labels = encode_frame(frame, data.schema)

    def measure_pooled_model(name: str) -> ModelMeasurement:
        if name == "LightGBM":
            return measure_trees(data, frame, seed)
        if name == "perceptron":
            scorer = train_perceptron(plan.settings, rows, labels, seed)
        else:
            scorer = train_pooled_model(plan.settings, Dataset.from_tensors(rows, labels), seed)
        return measure_model(scorer, data.holdout, {})

    group_index, group_count = experiment.bank_group  # The groups divide the pooled models too.
    pooled_names = POOLED_MODEL_NAMES[group_index::group_count]
    return BaselineResult(
        experiment=experiment,
        pooled={name: measure_pooled_model(name) for name in pooled_names},
        own={name: measure_trees(data, data.frames[name], seed) for name in plan.scoring_banks},
    )


def create_honest_ring(
    case: Experiment, schema: Schema, datasets: Sequence[Dataset]
) -> InProcessRing:
    """Return a ring with the settings that `ringvet simulate` would choose."""
    settings, rules = plan_learning(
        [dataset.row_count for dataset in datasets],
        schema,
        lap_count=case.lap_count,
        seed=case.seed,
        policy=case.policy,
    )
    participants = [
        Participant(f"bank-{index:03d}", settings, dataset, case.seed)
        for index, dataset in enumerate(datasets)
    ]
    return InProcessRing(settings, rules, {item.name: item for item in participants}, case.seed)
