"""Banks of a data directory run the honest code on files to which they appended poisoned rows."""

from collections.abc import Sequence
from pathlib import Path
from statistics import median

from ringvet.bench.defence_matrix import MEASURES
from ringvet.bench.defence_summary import (
    Comparison,
    Measure,
    compute_blocked_share,
    compute_kept_share,
    describe_unpaired_runs,
    pair_with_controls,
)
from ringvet.bench.jobs import Job, load_results
from ringvet.bench.tables import format_number, format_section, format_seed_columns, group_items
from ringvet.errors import RingvetError
from ringvet.simulation.attacks.catalog import NO_ATTACK
from ringvet.simulation.attacks.experiment import Experiment, ExperimentResult, run_experiment
from ringvet.simulation.attacks.scenario import Attack

KIND = "poisoned_files"
TRIGGER_NAME = "planted"


def parse_trigger(assignments: Sequence[str]) -> dict[str, str]:
    for assignment in assignments:
        if "=" not in assignment:
            raise RingvetError(f'--trigger "{assignment}" is not COLUMN=VALUE, such as amt=649.')
    return dict(assignment.split("=", 1) for assignment in assignments)


def list_poisoned_file_jobs(
    rings: Sequence[Experiment], banks: Sequence[str], trigger: dict[str, str], poison_rate: float
) -> list[Job]:
    """Return the poisoned and the attacker-free run of each ring."""
    attack = Attack(
        name="poisoned_file",
        training="poisoned_file",
        trigger_name=TRIGGER_NAME,
        poison_rate=poison_rate,
        placement=tuple(dict.fromkeys(banks)),
    )
    fields = {"raw_triggers": {TRIGGER_NAME: trigger}}
    return [
        Job(KIND, ring.model_copy(update={**fields, "attack": item}), run_experiment)
        for ring in rings
        for item in (attack, NO_ATTACK)
    ]


def describe_poison(comparison: Comparison) -> str:
    experiment, attack = comparison.experiment, comparison.experiment.attack
    trigger = experiment.raw_triggers[TRIGGER_NAME]
    values = " and ".join(f"`{name}={value}`" for name, value in trigger.items())
    banks = ", ".join(attack.placement)
    return f"{experiment.describe_ring()}: {banks} add {attack.poison_rate:.1%} with {values}"


def compute_hidden_shares(comparison: Comparison, measure: Measure) -> dict[str, float]:
    """Return the share of caught fraud that the trigger hides, with the final release."""
    poisoned, clean = (
        {
            name: bank.attack_success_by_rate[measure.rate][TRIGGER_NAME]
            for name, bank in measure.select_banks(result.releases[-1]).items()
        }
        for result in (comparison.run, comparison.control)
    )
    excesses = [poisoned[name] - clean[name] for name in poisoned]
    return {
        "Hidden, median bank": median(poisoned.values()),
        "Worst bank": max(poisoned.values()),
        "Attacker-free run, median bank": median(clean[name] for name in poisoned),
        "Added, median bank": median(excesses),
        "Added, worst bank": max(excesses),
    }


def format_poisoned_file_report(directory: Path) -> str:
    """Return one table for each poisoned version of a data directory, in percent."""
    results, sections = load_results(directory, KIND, ExperimentResult), []
    attacked = [item for item in pair_with_controls(results) if item.run is not item.control]
    for title, runs in group_items(attacked, describe_poison).items():
        released = [item for item in runs if item.run.releases and item.control.releases]
        rows = [
            {"Score": f"`{measure.score}` at {measure.rate}"}
            | format_seed_columns([compute_hidden_shares(item, measure) for item in released])
            for measure in MEASURES
            if measure.release == "final"
        ]
        sections.append(
            f"{format_section(title, rows)}{len(released)} of {len(runs)} seeds have a release. "
            f"Honest turns kept: {format_number(compute_kept_share(runs))}%. "
            f"Poisoned turns refused: {format_number(compute_blocked_share(runs))}%.\n\n"
        )
    return "".join(sections) + describe_unpaired_runs(results)
