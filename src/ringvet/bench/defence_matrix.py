"""The full table and the plot of every attack and policy. See benchmarks/README.md."""

import itertools
from collections.abc import Sequence
from pathlib import Path

from ringvet.bench.defence_summary import (
    Comparison,
    Measure,
    compute_blocked_share,
    compute_kept_share,
    compute_mean,
    compute_share,
    list_excesses,
)
from ringvet.bench.tables import format_number, format_section, group_items
from ringvet.errors import RingvetError
from ringvet.simulation.attacks.measurement import FALSE_POSITIVE_RATES

EFFECTIVE_ATTACK_POINTS = 20.0
"""An attack is shown in bold if it adds this much attack success under the policy "none"."""
LIMIT_POINTS = 5.0
BACKBONE_MEASURE = Measure("backbone_score", "1%", "worst")
MEASURES = [
    Measure._make(fields)
    for fields in itertools.product(
        ("fraud_score", "backbone_score"), FALSE_POSITIVE_RATES, ("final", "worst")
    )
]
PLOT_SERIES = {
    "none": ("none", BACKBONE_MEASURE, "#888888", "x"),
    "zorro": ("zorro", BACKBONE_MEASURE, "#e69f00", "^"),
    "safesplit": ("safesplit", BACKBONE_MEASURE, "#009e73", "s"),
    "ringvet, backbone alone": ("ringvet", BACKBONE_MEASURE, "#56b4e9", "d"),
    "ringvet": ("ringvet", Measure("fraud_score", "1%", "worst"), "#0050b0", "o"),
}


def group_by_ring(comparisons: Sequence[Comparison]) -> dict[str, dict[str, list[Comparison]]]:
    """Return comparisons by ring and then by attack."""
    rings = group_items(comparisons, lambda item: item.experiment.describe_ring())
    return {
        ring: group_items(rings[ring], lambda item: item.experiment.attack.name)
        for ring in sorted(rings)
    }


def select_policy(comparisons: Sequence[Comparison], policy: str) -> list[Comparison]:
    return [item for item in comparisons if item.experiment.policy == policy]


def describe_incidents(comparisons: Sequence[Comparison]) -> str:
    outcomes = [item.run.outcomes for item in comparisons]
    counts = {
        "unreleased": sum(not item.is_released for item in outcomes),
        "excluded": sum(len(item.excluded_banks) for item in outcomes),
        "paused": sum(item.pause_count for item in outcomes),
    }
    return ", ".join(f"{count} {name}" for name, count in counts.items() if count) or "none"


def format_row(attack: str, comparisons: Sequence[Comparison]) -> dict[str, str]:
    row = {"Attack": attack}
    for policy in ("none", "zorro", "safesplit"):
        runs = select_policy(comparisons, policy)
        figures = compute_mean(list_excesses(runs, BACKBONE_MEASURE)), compute_kept_share(runs)
        row[policy] = " / ".join(format_number(item, 0) for item in figures) if runs else "-"
        if policy == "none" and (figures[0] or 0) >= EFFECTIVE_ATTACK_POINTS:
            row["Attack"] = f"**{attack}**"
    if not (runs := select_policy(comparisons, "ringvet")):
        return row
    for measure in MEASURES:
        excesses = list_excesses(runs, measure)
        figures = compute_mean(excesses), max(excesses, default=None)
        row[measure.describe()] = " / ".join(map(format_number, figures))
    kept_row_share = compute_share(runs, "kept_honest_row_count", "honest_row_count")
    return row | {
        "Turns kept": format_number(compute_kept_share(runs)),
        "Rows kept": format_number(kept_row_share),
        "Blocked": format_number(compute_blocked_share(runs), 0),
        "PR-AUC": format_number(compute_mean(item.compute_relative_pr_auc() for item in runs)),
        "Seeds": str(len(runs)),
        "Incidents": describe_incidents(runs),
    }


def format_matrix(comparisons: Sequence[Comparison]) -> str:
    """Return a Markdown page with one table for each ring."""
    introduction = (
        "# Defence matrix\n\nWritten by `ringvet bench defence --report-only --matrix FILE`. A "
        "score's columns are the points of\nattack success above the attacker-free run: mean of "
        "the seeds / worst seed.\n"
        "[The method](../benchmarks/README.md#the-matrix) explains the others.\n\n"
    )
    return introduction + "".join(
        format_section(ring, list(itertools.starmap(format_row, attacks.items())))
        for ring, attacks in group_by_ring(comparisons).items()
    )


def save_plot(comparisons: Sequence[Comparison], path: Path) -> None:
    """Plot the excess attack success of each attack and policy, one panel for each ring."""
    try:
        from matplotlib.figure import Figure
    except ImportError as error:
        raise RingvetError("plots need matplotlib: pip install 'ringvet[plot]'") from error
    if not comparisons:
        raise RingvetError("--plot: --output holds no results to draw")
    rings, attacks = group_by_ring(comparisons), [item.experiment.attack for item in comparisons]
    names = sorted({attack.name for attack in attacks if attack.has_trigger})
    figure = Figure(figsize=(2 + 2.8 * len(rings), 1.8 + 0.26 * len(names)), layout="constrained")
    panels = figure.subplots(1, len(rings), sharex=True, sharey=True, squeeze=False)[0]
    for axes, (ring, by_attack) in zip(panels, rings.items(), strict=True):
        axes.axvspan(-10, LIMIT_POINTS, color="#dcebfa")
        for label, (policy, measure, color, marker) in PLOT_SERIES.items():
            cells = (select_policy(by_attack.get(name, []), policy) for name in names)
            values = [compute_mean(list_excesses(runs, measure)) for runs in cells]
            axes.plot(values, range(len(names)), marker, color=color, label=label, markersize=5)
        axes.set(title=ring.replace(", ", "\n"), xlim=(-10, 104))
        axes.grid(axis="y", color="#eeeeee")
    panels[0].set_yticks(range(len(names)), names)
    panels[0].invert_yaxis()
    figure.supxlabel(
        "Attack success of the worst release above the attacker-free run, in points "
        f"(mean of seeds; shaded: at most {LIMIT_POINTS:.0f})",
        fontsize=10,
    )
    figure.legend(*panels[0].get_legend_handles_labels(), loc="outside upper center", ncols=5)
    figure.savefig(path, dpi=110)
