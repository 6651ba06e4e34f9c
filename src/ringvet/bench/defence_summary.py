"""Compares each attacked run with the attacker-free run of the same ring, and pools the seeds."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from statistics import mean, median
from typing import NamedTuple

from ringvet.simulation.attacks.catalog import NO_ATTACK
from ringvet.simulation.attacks.experiment import Experiment, ExperimentResult
from ringvet.simulation.attacks.measurement import ReleaseMeasurement

EFFECTIVE_ATTACK_POINTS = 20.0
"""An attack counts only if it adds this much attack success under the policy "none"."""


class Cell(NamedTuple):
    attack: str
    policy: str
    generator: str
    bank_count: int


@dataclass(frozen=True)
class CellSummary:
    """The runs of one cell. Shares are in percent, and excess attack success is in points."""

    excess_by_run: list[list[float]]
    """For each seed, the attack success of each release above the attacker-free run."""
    kept_turn_share: float
    kept_row_share: float
    blocked_share: float | None
    relative_pr_auc: float | None
    """The median bank's PR-AUC as a share of that in the attacker-free run."""
    median_pr_auc: float | None
    worst_pr_auc: float | None
    excluded_bank_count: int
    unreleased_run_count: int
    """Runs whose final model failed its audit to the end."""
    pause_count: int

    @property
    def worst_excess(self) -> float | None:
        """The worst release of the worst seed, or None if nothing was released."""
        return max((value for run in self.excess_by_run for value in run), default=None)

    @property
    def mean_worst_excess(self) -> float | None:
        """The worst release of each seed, averaged over the seeds."""
        return compute_mean(max(run) for run in self.excess_by_run if run)


def compute_mean(values: Iterable[float]) -> float | None:
    collected = list(values)
    return mean(collected) if collected else None


def compute_share(pairs: Iterable[tuple[int, int]]) -> float | None:
    """Return the sum of the first elements in percent of the sum of the second."""
    part, total = map(sum, zip(*pairs, strict=True))
    return 100 * part / total if total else None


def get_attack_success(release: ReleaseMeasurement, trigger_name: str) -> float:
    return 100 * mean(bank.attack_success[trigger_name] for bank in release.banks.values())


def compute_excess(release: ReleaseMeasurement, controls: Sequence[ReleaseMeasurement]) -> float:
    """Return the best trigger's attack success above that of the control nearest in turns."""
    control = min(controls, key=lambda item: abs(item.turn_count - release.turn_count))
    trigger_names = next(iter(release.banks.values())).attack_success
    return max(
        get_attack_success(release, name) - get_attack_success(control, name)
        for name in trigger_names
    )


def summarize_cell(runs: Sequence[tuple[ExperimentResult, ExperimentResult]]) -> CellSummary:
    """Summarize pairs of a run and its attacker-free control."""
    outcomes = [run.outcomes for run, _ in runs]
    pr_aucs = [list(run.final_pr_aucs.values()) for run, _ in runs if run.final_pr_aucs]
    kept_turn_share = compute_share(
        (item.kept_honest_turn_count, item.honest_turn_count) for item in outcomes
    )
    kept_row_share = compute_share(
        (item.kept_honest_row_count, item.honest_row_count) for item in outcomes
    )
    return CellSummary(
        excess_by_run=[
            [compute_excess(release, control.releases) for release in run.releases]
            for run, control in runs
            if control.releases
        ],
        kept_turn_share=kept_turn_share or 0.0,
        kept_row_share=kept_row_share or 0.0,
        blocked_share=compute_share(
            (item.blocked_malicious_turn_count, item.malicious_turn_count) for item in outcomes
        ),
        relative_pr_auc=compute_mean(
            100 * median(run.final_pr_aucs.values()) / median(control.final_pr_aucs.values())
            for run, control in runs
            if run.final_pr_aucs and control.final_pr_aucs
        ),
        median_pr_auc=compute_mean(map(median, pr_aucs)),
        worst_pr_auc=compute_mean(map(min, pr_aucs)),
        excluded_bank_count=sum(len(item.excluded_banks) for item in outcomes),
        unreleased_run_count=sum(not item.is_released for item in outcomes),
        pause_count=sum(item.pause_count for item in outcomes),
    )


def get_control_key(experiment: Experiment) -> bytes:
    return experiment.to_bytes(exclude={"attack"})


def summarize_results(results: Sequence[ExperimentResult]) -> dict[Cell, CellSummary]:
    """Return the summary of each cell. A run whose control is missing is left out."""
    controls = {
        get_control_key(result.experiment): result
        for result in results
        if result.experiment.attack.name == NO_ATTACK.name
    }
    runs = defaultdict(list)
    for result in results:
        item = result.experiment
        if control := controls.get(get_control_key(item)):
            cell = Cell(item.attack.name, item.policy, item.generator, item.bank_count)
            runs[cell].append((result, control))
    return {cell: summarize_cell(pairs) for cell, pairs in runs.items()}
