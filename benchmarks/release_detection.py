"""Measure how often the release check refuses a worse model: the tables in docs/results.md.

DATA_DIRECTORY has sparkov/ and handbook/, each with banks/*.parquet and test.parquet.
CACHE_DIRECTORY stores every bank's figures. Empty it after a change to training or measurement.
"""

import argparse
import math
import random
import statistics
from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from functools import cache
from itertools import product
from pathlib import Path

import torch

from ringvet.bench.plain_ring import create_scorer
from ringvet.bench.rollback import SCORING_BANK_COUNT, RollbackCase, load_case_data
from ringvet.bench.tables import format_table
from ringvet.bench.workers import create_worker_pool
from ringvet.data.dataset import Dataset
from ringvet.data.inference import infer_schema
from ringvet.data.schema import save_schema
from ringvet.model.metrics import compute_pr_auc
from ringvet.model.weights import Weights
from ringvet.protocol.document import Document
from ringvet.protocol.order import select_verifiers
from ringvet.protocol.state import RingState
from ringvet.settings import LearningSettings
from ringvet.simulation.attacks.verifiers import invent_audit
from ringvet.simulation.attacks.workload import GENERATOR_PREVALENCE
from ringvet.simulation.in_process import InProcessRing
from ringvet.simulation.planning import plan_learning
from ringvet.storage.files import write_atomically
from ringvet.vetting.context import FINDING_COUNT, AuditFigures, Evidence, TriggerFinding
from ringvet.vetting.evidence import History, Report, VettedUpdate
from ringvet.vetting.participant import Participant
from ringvet.vetting.policies import create_policy
from ringvet.vetting.release import DELAYED_AUDIT_COUNT

FILE_DATA_NAMES = ("sparkov", "handbook")
RINGS = (
    ("sparkov", 20),
    ("handbook", 20),
    ("segments", 40),
    ("transactions", 40),
    ("segments", 240),
    ("transactions", 240),
    ("sparkov", 240),
    ("handbook", 240),
)
LOSS_PERCENTS = (5, 10, 20)
NOISE_DRAW_COUNT = 3
PR_AUC_RELATIVE_TOLERANCE = 0.002
MAX_BISECTION_STEP_COUNT = 30
SEQUENCE_COUNT = 200
MAX_AUDIT_COUNT = 13
"""The first audit, and one every 8 of the 96 extra turns before the ring pauses."""


@dataclass(frozen=True)
class Case:
    data_name: str
    bank_count: int
    seed: int
    data_directory: Path
    cache_directory: Path

    def get_cache_path(self, is_baseline: bool) -> Path:
        role = "baseline" if is_baseline else "proposal"
        return self.cache_directory / f"{self.data_name}-{self.bank_count}-{self.seed}-{role}.json"


class ModelFigures(Document):
    loss_percent: int
    test_pr_auc: float
    bank_figures: dict[str, AuditFigures]


class RingFigures(Document):
    state: RingState
    median_held_out_fraud_count: int
    models: list[ModelFigures]
    """The final release, then its noisy copies."""


def add_noise(
    weights: Weights, seed: int, target_pr_auc: float, measure_pr_auc: Callable[[Weights], float]
) -> tuple[Weights, float]:
    """Bisect the scale of Gaussian noise for target_pr_auc. Return the weights and their PR-AUC."""
    noise = torch.randn(len(weights), generator=torch.Generator().manual_seed(seed))
    low, high, scale = 0.0, math.inf, float(weights.float().std()) / 2
    for _ in range(MAX_BISECTION_STEP_COUNT):
        noisy_weights = (weights.float() + scale * noise).to(weights.dtype)
        pr_auc = measure_pr_auc(noisy_weights)
        if math.isclose(pr_auc, target_pr_auc, rel_tol=PR_AUC_RELATIVE_TOLERANCE):
            return noisy_weights, pr_auc
        low, high = (scale, high) if pr_auc > target_pr_auc else (low, scale)
        scale = min(2 * scale, (low + high) / 2)
    raise RuntimeError(f"noise seed {seed} gives PR-AUC {pr_auc}, expected {target_pr_auc}")


def measure_ring(case: Case, is_baseline: bool) -> None:
    """Train a ring, and cache every bank's figures of its final release.

    The baseline's ring lacks the last bank, which measures it as a newly admitted bank would.
    """
    if case.get_cache_path(is_baseline).exists():
        return
    has_files = case.data_name in FILE_DATA_NAMES
    schema, bank_rows, (test_rows, test_labels) = load_case_data(
        RollbackCase(
            data=str(case.data_directory / case.data_name) if has_files else case.data_name,
            schema_path=case.cache_directory / f"{case.data_name}.toml" if has_files else None,
            bank_count=case.bank_count,
            seed=case.seed,
            target="one bank",
        )
    )
    datasets = {f"bank-{i:03d}": Dataset.from_tensors(*rows) for i, rows in enumerate(bank_rows)}
    names = list(datasets)[:-1] if is_baseline else list(datasets)
    settings, rules = plan_learning([datasets[n].row_count for n in names], schema, seed=case.seed)
    banks = {name: Participant(name, settings, item, case.seed) for name, item in datasets.items()}
    ring = InProcessRing(settings, rules, {name: banks[name] for name in names}, case.seed)
    ring.run()
    if not ring.state.is_complete():
        raise RuntimeError(f"{case} has no final release: {ring.state.pause_reason}")
    release_id = ring.state.release.id
    end_layers = dict.fromkeys(banks, ring.load_end_layers(names[0], None))
    end_layers |= {name: ring.get_end_layers(name, release_id) for name in names}

    def measure_pr_auc(weights: Weights) -> float:
        return statistics.median(
            compute_pr_auc(
                create_scorer(settings.model, weights, end_layers[name])(test_rows),
                test_labels,
                None if has_files else GENERATOR_PREVALENCE,
            )
            for name in names[:: case.bank_count // SCORING_BANK_COUNT]
        )

    def measure_model(loss_percent: int, weights: Weights, pr_auc: float) -> ModelFigures:
        figures = {name: banks[name].measure_quality(end_layers[name], weights) for name in banks}
        return ModelFigures(loss_percent=loss_percent, test_pr_auc=pr_auc, bank_figures=figures)

    release = ring.get_weights(release_id)
    models = [measure_model(0, release, measure_pr_auc(release))]
    for percent, draw in product(() if is_baseline else LOSS_PERCENTS, range(NOISE_DRAW_COUNT)):
        seed, target = (
            NOISE_DRAW_COUNT * case.seed + draw,
            models[0].test_pr_auc * (1 - percent / 100),
        )
        models.append(measure_model(percent, *add_noise(release, seed, target, measure_pr_auc)))
    fraud_counts = [bank.held_out.fraud_count for bank in banks.values()]
    result = RingFigures(
        state=ring.state,
        median_held_out_fraud_count=statistics.median_low(fraud_counts),
        models=models,
    )
    write_atomically(case.get_cache_path(is_baseline), result.to_bytes())


@cache
def load_figures(case: Case, is_baseline: bool) -> RingFigures:
    return RingFigures.model_validate_json(case.get_cache_path(is_baseline).read_bytes())


def create_reports(model: ModelFigures, served: ModelFigures | None) -> dict[str, Report]:
    """Return each bank's honest report of model, as if its search had found no trigger."""
    reports = {}
    for name, figures in model.bank_figures.items():
        reference = served.bank_figures[name] if served else AuditFigures()
        audit = AuditFigures(
            miss_rates=(0, 0),
            quality=figures.quality,
            reference_quality=reference.quality,
            training_quality=figures.training_quality,
            reference_training_quality=reference.training_quality,
        )
        evidence = Evidence(
            findings=(TriggerFinding(probes=(), effect=0),) * FINDING_COUNT, audit=audit
        )
        reports[name] = Report.from_score(0, evidence.to_bytes())
    return reports


def count_refusals(case: Case, loss_percent: int, is_flagged: bool, has_liars: bool) -> list[int]:
    """Return the number of refused audits in each of SEQUENCE_COUNT random sequences.

    Liars support a noisy proposal, oppose the noise-free one, and do the opposite for the baseline.
    """
    baseline, proposal = load_figures(case, True), load_figures(case, False)
    policy = create_policy(LearningSettings.model_validate_json(proposal.state.settings))
    empty_history = History([], b"", proposal.state.tip.height, None, case.bank_count)
    context = policy.build_context(empty_history)
    empty_audit = VettedUpdate(1, "release", None, "refused", context, Report.from_score(0), {})
    baseline_reports = create_reports(baseline.models[0], None)
    reports_by_draw = [
        create_reports(model, None if is_flagged else baseline.models[0])
        for model in proposal.models
        if model.loss_percent == loss_percent
    ]

    def select_reports(
        ring: RingFigures, seed: str, reports: Mapping[str, Report]
    ) -> dict[str, Report]:
        return {
            name: reports[name]
            for name in select_verifiers(ring.state, None, (), seed, is_release=True)
        }

    def replay_sequence(index: int) -> int:
        generator = random.Random(f"{case.seed} {index}")
        liars = generator.sample(sorted(baseline_reports), case.bank_count // 10)
        baseline_lies, proposal_lies = (
            dict.fromkeys(liars if has_liars else (), invent_audit(passed))
            for passed in (loss_percent == 0, loss_percent > 0)
        )
        baseline_seed = generator.randbytes(32).hex()
        record = replace(
            empty_audit,
            status="flagged" if is_flagged else "released",
            reports=select_reports(baseline, baseline_seed, baseline_reports | baseline_lies),
        )
        updates = [record]
        proposal_reports = reports_by_draw[index % len(reports_by_draw)] | proposal_lies
        for refusal_count in range(MAX_AUDIT_COUNT):
            panel_seed = baseline_seed if is_flagged else generator.randbytes(32).hex()
            reports = select_reports(proposal, panel_seed, proposal_reports)
            history = replace(empty_history, updates=updates, releases=[record])
            if policy.check_release(history, context, reports) is None:
                return refusal_count
            updates.append(replace(empty_audit, attempt_id=len(updates) + 1, reports=reports))
        return MAX_AUDIT_COUNT

    return [replay_sequence(index) for index in range(SEQUENCE_COUNT)]


def format_percent(refusal_counts: list[int], min_refusal_count: int) -> str:
    """Return the percentage of sequences with at least min_refusal_count refusals, unrounded."""
    return f"{100 * statistics.fmean(count >= min_refusal_count for count in refusal_counts):g}"


def measure_detection_row(case: Case, is_flagged: bool) -> list[str]:
    counts = {
        percent: [count_refusals(case, percent, is_flagged, liars) for liars in (False, True)]
        for percent in (0, *LOSS_PERCENTS)
    }
    audit_count = DELAYED_AUDIT_COUNT if is_flagged else MAX_AUDIT_COUNT
    columns = [*product(LOSS_PERCENTS, [audit_count]), (0, 1), (0, audit_count)]
    cells = [
        " / ".join(format_percent(item, min_refusal_count) for item in counts[percent])
        for percent, min_refusal_count in columns
    ]
    return [case.data_name, str(case.bank_count), "Flagged" if is_flagged else "Served", *cells]


def format_ring_row(case: Case) -> list[str]:
    baseline, proposal = load_figures(case, True), load_figures(case, False)
    old_pr_auc, new_pr_auc = (ring.models[0].test_pr_auc for ring in (baseline, proposal))
    return [
        case.data_name,
        str(case.bank_count),
        str(len(select_verifiers(proposal.state, None, (), panel_seed="", is_release=True))),
        str(proposal.median_held_out_fraud_count),
        f"{old_pr_auc:.3f}",
        f"{new_pr_auc:.3f} ({new_pr_auc / old_pr_auc - 1:+.1%})",
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", metavar="DATA_DIRECTORY", type=Path)
    parser.add_argument("cache_directory", metavar="CACHE_DIRECTORY", type=Path)
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--workers", type=int, help="process count; the default is one a core")
    options = parser.parse_args()
    options.cache_directory.mkdir(parents=True, exist_ok=True)
    for name in FILE_DATA_NAMES:
        paths = sorted(options.data_directory.glob(f"{name}/banks/*.parquet"))
        if not paths:
            parser.error(f"{options.data_directory} has no {name}/banks/*.parquet")
        schema = infer_schema(paths, "is_fraud").schema
        save_schema(schema, options.cache_directory / f"{name}.toml")
    directories = options.data_directory, options.cache_directory
    cases = [Case(name, bank_count, options.seed, *directories) for name, bank_count in RINGS]
    with create_worker_pool(options.workers) as pool:
        # The largest rings take longest, so they start first.
        jobs = product(reversed(cases), (False, True))
        for future in [pool.submit(measure_ring, *job) for job in jobs]:
            future.result()
        rows = [pool.submit(measure_detection_row, *job) for job in product(cases, (False, True))]
    header = ["Data", "Banks", "Panel", "Held-out fraud rows, median bank"]
    header += ["Baseline PR-AUC", "Proposal PR-AUC"]
    print(format_table(header, map(format_ring_row, cases)), end="\n\n")
    header = ["Data", "Banks", "Baseline", *(f"{percent}% loss" for percent in LOSS_PERCENTS)]
    header += ["No noise, delayed", "No noise, blocked"]
    print(format_table(header, (row.result() for row in rows)))


if __name__ == "__main__":
    main()
