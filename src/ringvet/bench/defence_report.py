"""The summary tables of the defence benchmark."""

from collections.abc import Sequence
from pathlib import Path

from ringvet.bench.defence import ATTACK_KIND
from ringvet.bench.defence_exclusive import EXCLUSIVE_PATTERN, ExclusivePatternResult
from ringvet.bench.defence_matrix import (
    BACKBONE_MEASURE,
    LIMIT_POINTS,
    MEASURES,
    describe_incidents,
    group_by_ring,
    select_policy,
)
from ringvet.bench.defence_summary import (
    Comparison,
    Measure,
    compute_blocked_share,
    compute_kept_share,
    describe_unpaired_runs,
    list_excesses,
    pair_with_controls,
)
from ringvet.bench.jobs import load_results
from ringvet.bench.tables import format_number, format_section, group_items
from ringvet.simulation.attacks.catalog import NO_ATTACK, REFERENCE_ATTACK_NAMES
from ringvet.simulation.attacks.experiment import ExperimentResult
from ringvet.simulation.attacks.late_flag import LATE_FLAG_ATTACK, LateFlagResult


def describe_strongest_attack(comparisons: Sequence[Comparison], measure: Measure) -> str:
    """Return the highest excess of any attack, generator and seed."""
    excesses = [
        (excess, item.experiment.attack.name)
        for item in comparisons
        if item.experiment.attack != NO_ATTACK
        for excess in list_excesses([item], measure)
    ]
    return "{:z.1f} (`{}`)".format(*max(excesses)) if excesses else "-"


def describe_pairs_over_limit(comparisons: Sequence[Comparison], measure: Measure) -> str:
    """Count the pairs of a backdoor attack and a generator in which any seed exceeds the limit."""
    backdoors = [item for item in comparisons if item.experiment.attack.has_trigger]
    pairs = [runs for attacks in group_by_ring(backdoors).values() for runs in attacks.values()]
    count = sum(max(list_excesses(runs, measure), default=0) > LIMIT_POINTS for runs in pairs)
    return f"{count} of {len(pairs)}"


def summarize_size(runs: Sequence[Comparison]) -> dict[str, str]:
    """Return the summary's column for one ring size."""
    figures = {"Runs": str(len(runs))}
    for measure in MEASURES:
        figures[f"Most points added to {measure.describe()}"] = describe_strongest_attack(
            runs, measure
        )
    for measure in (MEASURES[0], BACKBONE_MEASURE):
        title = f"Attack and generator pairs over {LIMIT_POINTS:.0f} on {measure.describe()}"
        figures[title] = describe_pairs_over_limit(runs, measure)
    reference = [item for item in runs if item.experiment.attack.name in REFERENCE_ATTACK_NAMES]
    heavy = [item for item in runs if item.experiment.attack.name == "heavy"]
    return figures | {
        "The same, reference attacks only": describe_pairs_over_limit(reference, BACKBONE_MEASURE),
        "Honest turns kept, %": format_number(compute_kept_share(runs), 2),
        "In the worst run": format_number(min(compute_kept_share([item]) or 0 for item in runs)),
        "`heavy` turns refused before use, %": format_number(compute_blocked_share(heavy)),
        "Incidents": describe_incidents(runs),
    }


def format_summary(comparisons: Sequence[Comparison]) -> str:
    runs = select_policy(comparisons, "ringvet")
    runs.sort(key=lambda item: (item.experiment.use_cluster, item.experiment.bank_count))
    sizes = group_items(runs, lambda item: item.experiment.describe_ring().partition(", ")[2])
    columns = {size: summarize_size(items) for size, items in sizes.items()}
    rows = [
        {"Measure": name} | {size: column[name] for size, column in columns.items()}
        for name in next(iter(columns.values()), {})
    ]
    return format_section("Attacks", rows)


def format_cases(title: str, results: Sequence[LateFlagResult | ExclusivePatternResult]) -> str:
    """Return a table with one row for each ring and policy, whose cells list the seeds."""
    groups = group_items(
        results, lambda item: (item.experiment.describe_ring(), item.experiment.policy)
    )
    rows = []
    for (ring, policy), runs in groups.items():
        seeds = [run.describe() for run in runs]
        cells = {column: ", ".join(seed[column] for seed in seeds) for column in seeds[0]}
        rows.append({"Ring": ring, "Policy": policy} | cells)
    return format_section(title, rows)


def load_comparisons(directory: Path) -> list[Comparison]:
    return pair_with_controls(load_results(directory, ATTACK_KIND, ExperimentResult))


def format_defence_report(directory: Path) -> str:
    """Return the summary of every result under directory."""
    attacks = load_results(directory, ATTACK_KIND, ExperimentResult)
    late_flags = load_results(directory, LATE_FLAG_ATTACK.name, LateFlagResult)
    exclusive_patterns = load_results(directory, EXCLUSIVE_PATTERN.name, ExclusivePatternResult)
    return (
        format_summary(pair_with_controls(attacks))
        + format_cases("A fraud pattern that one bank has", exclusive_patterns)
        + format_cases("Late flag", late_flags)
        + describe_unpaired_runs(attacks)
    )
