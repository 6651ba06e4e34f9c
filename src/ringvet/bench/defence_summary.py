"""Compares each attacked run with the attacker-free run of the same ring, and pools the seeds."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from statistics import mean, median
from typing import Literal, NamedTuple

from ringvet.simulation.attacks.catalog import NO_ATTACK
from ringvet.simulation.attacks.experiment import Experiment, ExperimentResult
from ringvet.simulation.attacks.measurement import ModelMeasurement, ReleaseMeasurement


class Measure(NamedTuple):
    """A way to measure attack success."""

    score: Literal["fraud_score", "backbone_score"]
    rate: str
    """A key of FALSE_POSITIVE_RATES."""
    release: Literal["final", "worst"]

    def select_banks(self, release: ReleaseMeasurement) -> dict[str, ModelMeasurement]:
        return release.banks if self.score == "fraud_score" else release.backbones

    def describe(self) -> str:
        return f"`{self.score}` at {self.rate}, {self.release} release"


@dataclass(frozen=True)
class Comparison:
    """A run, and the attacker-free run with the same policy, data and seed."""

    run: ExperimentResult
    control: ExperimentResult

    @property
    def experiment(self) -> Experiment:
        return self.run.experiment

    def compute_excess(self, measure: Measure) -> float | None:
        """Return the points of success that the attack adds, or None if a run has no release."""
        releases, controls = self.run.releases, self.control.releases
        if not releases or not controls:
            return None
        if measure.release == "final":
            releases, controls = releases[-1:], controls[-1:]
        return max(compute_release_excess(release, controls, measure) for release in releases)

    def compute_relative_pr_auc(self) -> float | None:
        """Return the median bank's final PR-AUC, in percent of that in the control."""
        run, control = self.run.final_pr_aucs, self.control.final_pr_aucs
        return 100 * median(run.values()) / median(control.values()) if run and control else None


def compute_release_excess(
    release: ReleaseMeasurement, controls: Sequence[ReleaseMeasurement], measure: Measure
) -> float:
    """Return the best trigger's points of success above those in the control nearest in turns.

    Success is the mean over the banks that both runs measured or, if there are none, over all.
    """
    control = min(controls, key=lambda item: abs(item.turn_count - release.turn_count))
    common_names = sorted(release.banks.keys() & control.banks.keys())

    def compute_success(item: ReleaseMeasurement, trigger: str) -> float:
        banks = measure.select_banks(item)
        names = common_names or banks
        return mean(banks[name].attack_success_by_rate[measure.rate][trigger] for name in names)

    triggers = next(iter(release.banks.values())).attack_success
    return 100 * max(
        compute_success(release, name) - compute_success(control, name) for name in triggers
    )


def list_excesses(comparisons: Iterable[Comparison], measure: Measure) -> list[float]:
    excesses = (item.compute_excess(measure) for item in comparisons)
    return [excess for excess in excesses if excess is not None]


def compute_mean(values: Iterable[float | None]) -> float | None:
    present = [value for value in values if value is not None]
    return mean(present) if present else None


def compute_share(comparisons: Sequence[Comparison], part: str, total: str) -> float | None:
    """Return the sum of the TurnOutcomes field part, in percent of the sum of the field total."""
    part_sum, total_sum = (
        sum(getattr(item.run.outcomes, name) for item in comparisons) for name in (part, total)
    )
    return 100 * part_sum / total_sum if total_sum else None


def compute_kept_share(comparisons: Sequence[Comparison]) -> float | None:
    return compute_share(comparisons, "kept_honest_turn_count", "honest_turn_count")


def compute_blocked_share(comparisons: Sequence[Comparison]) -> float | None:
    return compute_share(comparisons, "blocked_malicious_turn_count", "malicious_turn_count")


def pair_with_controls(results: Sequence[ExperimentResult]) -> list[Comparison]:
    """Return a comparison for each run whose control is among results."""

    def get_control_key(result: ExperimentResult) -> bytes:
        return result.experiment.to_bytes(exclude={"attack"})

    controls = {
        get_control_key(item): item for item in results if item.experiment.attack == NO_ATTACK
    }
    return [
        Comparison(result, control)
        for result in results
        if (control := controls.get(get_control_key(result)))
    ]


def describe_unpaired_runs(results: Sequence[ExperimentResult]) -> str:
    count = len(results) - len(pair_with_controls(results))
    return f"Left out, because their attacker-free run is missing: {count} runs.\n" * bool(count)
