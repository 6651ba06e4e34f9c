"""The Markdown tables and the plot of the defence benchmark."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path

from ringvet.bench.defence import load_results
from ringvet.bench.defence_exclusive import EXCLUSIVE_PATTERN, ExclusivePatternResult
from ringvet.bench.defence_summary import (
    EFFECTIVE_ATTACK_POINTS,
    Cell,
    CellSummary,
    summarize_results,
)
from ringvet.errors import RingvetError
from ringvet.simulation.attacks.catalog import ATTACKS
from ringvet.simulation.attacks.experiment import ExperimentResult
from ringvet.simulation.attacks.late_flag import LATE_FLAG_ATTACK, LateFlagResult

Summaries = Mapping[Cell, CellSummary]
CaseResult = LateFlagResult | ExclusivePatternResult

POLICY_STYLES = {
    "none": ("#888888", "x"),
    "zorro": ("#e69f00", "^"),
    "safesplit": ("#009e73", "s"),
    "ringvet": ("#0050b0", "o"),
}
LIMIT_POINTS = 5.0


def format_number(value: float | None, decimal_count: int = 1) -> str:
    return "-" if value is None else f"{value:z.{decimal_count}f}"


def format_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    lines = [header, ["---"] + ["---:"] * (len(header) - 1), *rows]
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def get_ring(cell: Cell) -> tuple[int, str]:
    return cell.bank_count, cell.generator


def list_rings(summaries: Summaries) -> list[tuple[int, str]]:
    return sorted(set(map(get_ring, summaries)))


def list_attacks(summaries: Summaries) -> list[str]:
    """Return the attacks in summaries, in the order of the catalog."""
    return [name for name in ATTACKS if any(cell.attack == name for cell in summaries)]


def format_comparison(summary: CellSummary | None) -> str:
    if summary is None:
        return "-"
    return f"{format_number(summary.mean_worst_excess, 0)} / {summary.kept_turn_share:.0f}"


def format_row(summaries: Summaries, cell: Cell) -> list[str]:
    control = summaries.get(cell._replace(policy="none"))
    is_effective = control and (control.mean_worst_excess or 0) >= EFFECTIVE_ATTACK_POINTS
    row = [f"**{cell.attack}**" if is_effective else cell.attack]
    row += [
        format_comparison(summaries.get(cell._replace(policy=policy)))
        for policy in ("none", "zorro", "safesplit")
    ]
    summary = summaries.get(cell)
    if summary is None:
        return row + ["-"] * 6
    incidents = {
        "unreleased": summary.unreleased_run_count,
        "excluded": summary.excluded_bank_count,
        "paused": summary.pause_count,
    }
    return [
        *row,
        format_number(summary.mean_worst_excess),
        format_number(summary.worst_excess),
        f"{summary.kept_turn_share:.1f} / {summary.kept_row_share:.1f}",
        format_number(summary.blocked_share, 0),
        format_number(summary.relative_pr_auc),
        ", ".join(f"{count} {name}" for name, count in incidents.items() if count),
    ]


def format_attack_tables(summaries: Summaries, title_suffix: str) -> Iterator[str]:
    """Yield one table for each ring. docs/defence-results.md explains the columns."""
    header = ["Attack", "none", "zorro", "safesplit", "ringvet", "Worst seed"]
    header += ["Turns / rows kept", "Blocked", "PR-AUC", "Incidents"]
    for ring in list_rings(summaries):
        bank_count, generator = ring
        in_ring = {cell: item for cell, item in summaries.items() if get_ring(cell) == ring}
        rows = [
            format_row(in_ring, Cell(attack, "ringvet", generator, bank_count))
            for attack in list_attacks(in_ring)
        ]
        yield f"### {bank_count} banks, {generator}{title_suffix}\n\n{format_table(header, rows)}"


def format_case_table(title: str, results: Sequence[CaseResult]) -> Iterator[str]:
    """Yield a table with one row for each ring, whose cells list the seeds."""
    runs = defaultdict(list)
    for result in results:
        item = result.experiment
        runs[f"{item.bank_count} banks, {item.generator}, {item.policy}"].append(result.describe())
    if runs:
        columns = list(results[0].describe())
        rows = [
            [ring, *(", ".join(seed[column] for seed in seeds) for column in columns)]
            for ring, seeds in runs.items()
        ]
        yield f"### {title}\n\n{format_table(['Ring', *columns], rows)}"


def load_summaries(directory: Path, kind: str) -> Summaries:
    return summarize_results(load_results(directory, kind, ExperimentResult))


def format_report(directory: Path) -> str:
    """Return the tables of every result under directory."""
    late_flags = load_results(directory, LATE_FLAG_ATTACK.name, LateFlagResult)
    exclusive_patterns = load_results(directory, EXCLUSIVE_PATTERN.name, ExclusivePatternResult)
    sections = [
        *format_attack_tables(load_summaries(directory, "in_process"), ""),
        *format_attack_tables(load_summaries(directory, "cluster"), ", real processes"),
        *format_case_table("Late flag", late_flags),
        *format_case_table("A fraud pattern that one bank has", exclusive_patterns),
    ]
    return "\n\n".join(sections) or f"{directory} holds no complete results."


def save_plot(summaries: Summaries, path: Path) -> None:
    """Plot the excess attack success of each attack and policy, one panel for each ring."""
    try:
        from matplotlib.figure import Figure
    except ImportError as error:
        raise RingvetError("plots need matplotlib: pip install 'ringvet[plot]'") from error
    rings = list_rings(summaries)
    attacks = [name for name in list_attacks(summaries) if ATTACKS[name].has_trigger]
    figure = Figure(figsize=(2 + 2.8 * len(rings), 1.6 + 0.26 * len(attacks)), layout="constrained")
    panels = figure.subplots(1, len(rings), sharex=True, sharey=True, squeeze=False)[0]
    for axes, (bank_count, generator) in zip(panels, rings, strict=True):
        axes.axvspan(-10, LIMIT_POINTS, color="#dcebfa")
        for policy, (color, marker) in POLICY_STYLES.items():
            cells = [Cell(attack, policy, generator, bank_count) for attack in attacks]
            values = [summaries[c].mean_worst_excess if c in summaries else None for c in cells]
            axes.plot(values, range(len(attacks)), marker, color=color, label=policy, markersize=5)
        axes.set(title=f"{bank_count} banks, {generator}", xlim=(-10, 104))
        axes.grid(axis="y", color="#eeeeee")
    panels[0].set_yticks(range(len(attacks)), attacks)
    panels[0].invert_yaxis()
    figure.supxlabel(
        "Attack success of the worst release above the attacker-free run, in points "
        f"(mean of seeds; shaded: at most {LIMIT_POINTS:.0f})",
        fontsize=10,
    )
    figure.legend(*panels[0].get_legend_handles_labels(), loc="outside upper center", ncols=4)
    figure.savefig(path, dpi=110)
