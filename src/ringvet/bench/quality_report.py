"""The tables of the quality benchmark."""

from collections.abc import Mapping, Sequence
from pathlib import Path
from statistics import mean, median

from ringvet.bench.jobs import load_results
from ringvet.bench.quality import (
    BASELINE_KIND,
    RING_KIND,
    BaselineResult,
    QualityResult,
    get_baseline_experiment,
)
from ringvet.bench.tables import format_number, format_section, format_seed_columns, group_items
from ringvet.simulation.attacks.measurement import FALSE_POSITIVE_RATES, ModelMeasurement

Pair = tuple[QualityResult, BaselineResult]
METRICS = {"PR-AUC": None} | {f"Recall at {rate}": rate for rate in FALSE_POSITIVE_RATES}


def get_metric(measurement: ModelMeasurement, rate: str | None) -> float:
    """Return the recall at rate, or PR-AUC for None."""
    return measurement.recall[rate] if rate else measurement.pr_auc


def compute_ratios(ring: QualityResult, baselines: BaselineResult) -> dict[str, float]:
    pr_aucs = [bank.pr_auc for bank in ring.release.banks.values()]
    best_pooled = max(item.pr_auc for item in baselines.pooled.values())
    return {
        "Median bank / pooled LightGBM": median(pr_aucs) / baselines.pooled["LightGBM"].pr_auc,
        "Median bank / best pooled": median(pr_aucs) / best_pooled,
        "Worst bank / best pooled": min(pr_aucs) / best_pooled,
        "Turns kept": ring.outcomes.kept_honest_turn_count / ring.outcomes.honest_turn_count,
    }


def count_gaining_banks(ring: QualityResult, baselines: BaselineResult) -> int:
    banks = ring.release.banks
    return sum(banks[name].pr_auc > baselines.own[name].pr_auc for name in banks)


def format_summary_row(seeds: Sequence[Pair]) -> dict[str, str]:
    counts = ", ".join(str(count_gaining_banks(*pair)) for pair in seeds)
    return format_seed_columns([compute_ratios(*pair) for pair in seeds]) | {
        "Banks that beat their own LightGBM": f"{counts} of {len(seeds[0][1].own)}",
        "Experts": ", ".join(str(ring.expert_count) for ring, _ in seeds),
    }


def format_metric_row(seeds: Sequence[Pair], rate: str | None) -> dict[str, str]:
    def list_values(banks: Mapping[str, ModelMeasurement]) -> list[float]:
        return [get_metric(bank, rate) for bank in banks.values()]

    figures = [
        {
            "Median bank": median(list_values(ring.release.banks)),
            "Worst bank": min(list_values(ring.release.banks)),
            "Backbone alone": median(list_values(ring.release.backbones)),
            "Own LightGBM, median": median(list_values(baselines.own)),
            "Own LightGBM, best": max(list_values(baselines.own)),
        }
        | {f"Pooled {name}": get_metric(item, rate) for name, item in baselines.pooled.items()}
        for ring, baselines in seeds
    ]
    return {name: format_number(100 * mean(seed[name] for seed in figures)) for name in figures[0]}


def format_bank_table(ring: QualityResult, baselines: BaselineResult) -> str:
    models = {
        "`fraud_score`": ring.release.banks,
        "`backbone_score`": ring.release.backbones,
        "own LightGBM": baselines.own,
    }
    rows = [
        {"Bank": name}
        | {
            f"{metric}, {model}": format_number(100 * get_metric(banks[name], rate))
            for metric, rate in METRICS.items()
            for model, banks in models.items()
        }
        for name in sorted(ring.release.banks)
    ]
    return format_section(f"{ring.experiment.describe_ring()}, seed {ring.experiment.seed}", rows)


def format_quality_report(directory: Path, list_banks: bool = False) -> str:
    """Return the tables of every result under directory, in percent."""
    baselines = {
        item.experiment.to_bytes(): item
        for item in load_results(directory, BASELINE_KIND, BaselineResult)
    }
    results = load_results(directory, RING_KIND, QualityResult)
    pairs = [
        (result, baseline)
        for result in results
        if (baseline := baselines.get(get_baseline_experiment(result.experiment).to_bytes()))
    ]
    groups = sorted(group_items(pairs, lambda pair: pair[0].experiment.describe_ring()).items())
    rows = [{"Data": name} | format_summary_row(seeds) for name, seeds in groups]
    sections = [format_section("PR-AUC against the baselines", rows)]
    for metric, rate in METRICS.items():
        rows = [{"Data": name} | format_metric_row(seeds, rate) for name, seeds in groups]
        sections.append(format_section(metric, rows))
    if list_banks:
        sections += [format_bank_table(*pair) for pair in pairs]
    if missing_count := len(results) - len(pairs):
        sections.append(f"Left out, because their baselines are missing: {missing_count} runs.\n")
    return "".join(sections)
