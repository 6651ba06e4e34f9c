"""PR-AUC of the vetted ring, against models trained on the pooled rows and at one bank alone."""

import statistics
from collections.abc import Sequence

import polars as pl

from ringvet.bench.defence_report import format_number, format_table
from ringvet.bench.plain_ring import Scorer, create_scorer
from ringvet.bench.quality_baselines import (
    train_boosted_trees,
    train_perceptron,
    train_pooled_model,
)
from ringvet.bench.quality_data import STRESS_CASES, infer_frame_schema
from ringvet.data.dataset import Dataset, encode_frame
from ringvet.data.schema import Schema
from ringvet.model.metrics import compute_pr_auc
from ringvet.protocol.document import Document
from ringvet.protocol.records import AttemptOpened
from ringvet.simulation.generators import GENERATORS
from ringvet.simulation.in_process import InProcessRing
from ringvet.simulation.planning import plan_learning
from ringvet.vetting.participant import Participant

GENERATOR_TEST_ROW_COUNT = 44_000
GENERATOR_TEST_FRAUD_RATE = 1 / 11
GENERATOR_PREVALENCE = 0.01
MAX_SCORED_ROW_COUNT = 11_000_000
"""Limits the banks that score a large test set. 240 banks fit with a generator's."""
ALONE_BANK_COUNT = 3
"""The banks with the most fraud rows, which do best alone, also train a model of their own."""


class QualityCase(Document):
    data: str
    """The name of a generator or of a stress case."""
    bank_count: int
    seed: int
    lap_count: int | None = None
    policy: str = "ringvet"


class QualityResult(Document):
    case: QualityCase
    turn_count: int
    kept_turn_count: int
    bank_pr_aucs: tuple[float, ...]
    """The last release through each bank's end layers. 0 if nothing was released."""
    pooled_pr_aucs: dict[str, float]
    best_alone_pr_auc: float


def list_cases(
    data_names: Sequence[str],
    bank_counts: Sequence[int],
    seeds: Sequence[int],
    lap_count: int | None,
    policy: str,
) -> list[QualityCase]:
    """Return the cases to run. bank_counts applies to generators; a stress case has its own."""
    return [
        QualityCase(data=name, bank_count=count, seed=seed, lap_count=lap_count, policy=policy)
        for name in data_names
        for count in (bank_counts if name in GENERATORS else [STRESS_CASES[name].bank_count])
        for seed in seeds
    ]


def generate_case_data(case: QualityCase) -> tuple[Schema, list[pl.DataFrame], pl.DataFrame]:
    """Return the schema, each bank's rows and the test rows."""
    if case.data in STRESS_CASES:
        frames, test_frame = STRESS_CASES[case.data].generate_frames(case.seed)
        return infer_frame_schema(frames), frames, test_frame
    generator = GENERATORS[case.data](case.seed)
    test_frame = generator.generate_test_set(GENERATOR_TEST_ROW_COUNT, GENERATOR_TEST_FRAUD_RATE)
    return generator.schema, list(generator.generate_banks(case.bank_count).values()), test_frame


def measure_quality(case: QualityCase) -> QualityResult:
    """Run the ring in this process with the default settings, and train the baselines."""
    schema, frames, test_frame = generate_case_data(case)
    test_rows, test_labels = encode_frame(test_frame, schema)
    prevalence = GENERATOR_PREVALENCE if case.data in GENERATORS else None

    def evaluate_scorer(scorer: Scorer) -> float:
        return compute_pr_auc(scorer(test_rows), test_labels, prevalence)

    datasets = [Dataset.from_tensors(*encode_frame(frame, schema)) for frame in frames]
    ring = create_honest_ring(case, schema, datasets)
    ring.run()
    settings, state = ring.settings, ring.state
    bank_pr_aucs = [0.0]
    if state.release:
        weights = ring.get_weights(state.release.id)
        bank_pr_aucs = [
            evaluate_scorer(create_scorer(settings.model, weights, ring.get_end_layers(name)))
            for name in list(ring.participants)[: MAX_SCORED_ROW_COUNT // len(test_rows)]
        ]
    rows, labels = encode_frame(pl.concat(frames), schema)
    baselines = {
        "same model": train_pooled_model(settings, Dataset.from_tensors(rows, labels), case.seed),
        "perceptron": train_perceptron(settings, rows, labels, case.seed),
        "boosted trees": train_boosted_trees(schema.level_counts, rows, labels, case.seed),
    }
    strongest = sorted(datasets, key=lambda dataset: dataset.fraud_count)[-ALONE_BANK_COUNT:]
    openings = (item.record for item in ring.entries if isinstance(item.record, AttemptOpened))
    turns = {(opening.lap, opening.bank) for opening in openings if opening.lap}
    return QualityResult(
        case=case,
        turn_count=len(turns),
        kept_turn_count=state.tip.height,
        bank_pr_aucs=tuple(bank_pr_aucs),
        pooled_pr_aucs={name: evaluate_scorer(item) for name, item in baselines.items() if item},
        best_alone_pr_auc=max(
            evaluate_scorer(train_pooled_model(settings, item, case.seed)) for item in strongest
        ),
    )


def create_honest_ring(
    case: QualityCase, schema: Schema, datasets: Sequence[Dataset]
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


def format_quality_table(results: Sequence[QualityResult]) -> str:
    """Return one row per data set and ring size, with means over seeds."""
    groups: dict[tuple[str, int], list[dict[str, float]]] = {}
    for result in results:
        groups.setdefault((result.case.data, result.case.bank_count), []).append(
            _summarize_result(result)
        )
    names = list(_summarize_result(results[0]))
    rows = [
        [data, str(bank_count)]
        + [format_number(100 * statistics.mean(run[name] for run in runs)) for name in names]
        + [format_number(100 * min(run["Median / best pooled"] for run in runs))]
        for (data, bank_count), runs in groups.items()
    ]
    return format_table(["Data", "Banks", *names, "Its lowest seed"], rows)


def _summarize_result(result: QualityResult) -> dict[str, float]:
    median, best_pooled = (
        statistics.median(result.bank_pr_aucs),
        max(result.pooled_pr_aucs.values()),
    )
    return {
        "Turns kept": result.kept_turn_count / result.turn_count,
        "Median bank": median,
        "Worst bank": min(result.bank_pr_aucs),
        "Best bank alone": result.best_alone_pr_auc,
        **{f"Pooled {name}": value for name, value in result.pooled_pr_aucs.items()},
        "Median / best pooled": median / best_pooled,
    }
