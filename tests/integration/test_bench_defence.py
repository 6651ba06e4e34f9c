"""The defence benchmark: its matrix, its resumption and its arithmetic."""

from pathlib import Path

import pytest

from ringvet.bench.defence import list_defence_jobs
from ringvet.bench.defence_matrix import format_matrix, format_row, save_plot
from ringvet.bench.defence_report import format_defence_report, load_comparisons, summarize_size
from ringvet.bench.defence_summary import (
    Comparison,
    Measure,
    compute_blocked_share,
    compute_kept_share,
    compute_release_excess,
)
from ringvet.bench.jobs import run_jobs, select_shard
from ringvet.errors import RingvetError
from ringvet.simulation.attacks.catalog import ATTACKS, REFERENCE_ATTACK_NAMES, get_attack
from ringvet.simulation.attacks.experiment import Experiment, ExperimentResult
from ringvet.simulation.attacks.measurement import ModelMeasurement, ReleaseMeasurement
from ringvet.simulation.attacks.outcomes import TurnOutcomes

WORST_RELEASE = Measure("fraud_score", "1%", "worst")


def create_bank(attack_success: dict[str, float]) -> dict[str, ModelMeasurement]:
    by_rate = dict.fromkeys(("1%", "0.1%"), attack_success)
    return {"bank": ModelMeasurement(pr_auc=0.8, recall={}, attack_success_by_rate=by_rate)}


def create_release(turn_count: int, **attack_success: float) -> ReleaseMeasurement:
    """Return a release on whose backbone each trigger has twice its attack_success."""
    backbones = create_bank({name: 2 * value for name, value in attack_success.items()})
    return ReleaseMeasurement(
        turn_count=turn_count, banks=create_bank(attack_success), backbones=backbones
    )


def create_comparison(attack: str, successes: list[float], **fields: object) -> Comparison:
    """Return a run whose releases have successes, and a control in which they have none."""
    outcomes = dict.fromkeys(TurnOutcomes.model_fields, 1)
    outcomes |= {"excluded_banks": (), "refusal_counts": {}}
    run, control = (
        ExperimentResult(
            experiment=Experiment(attack=get_attack(name), **fields),
            outcomes=outcomes,
            releases=[create_release(index, a=value) for index, value in enumerate(values)],
            elapsed_seconds=0,
        )
        for name, values in ((attack, successes), ("no_attack", [0.0] * len(successes)))
    )
    return Comparison(run, control)


def test_shards_partition_the_jobs_and_every_ring_has_a_control() -> None:
    rings = [Experiment(bank_count=count, seed=seed) for count in (40, 240) for seed in (0, 1)]
    jobs = list_defence_jobs(rings, ["heavy", "late_flag"], ["none", "ringvet"])
    names = [job.file_name for index in range(5) for job in select_shard(jobs, f"{index}/5")]

    assert len(set(names)) == len(names) == 24
    assert sum("no_attack" in name for name in names) == 8


@pytest.mark.parametrize("shard", ["4/4", "1", "-1/3", "a/b"])
def test_invalid_shard_is_refused(shard: str) -> None:
    with pytest.raises(RingvetError, match="INDEX/COUNT"):
        select_shard([], shard)


def test_corrupt_result_is_named(tmp_path: Path) -> None:
    (tmp_path / "truncated.attack.json").write_text("{")

    with pytest.raises(RingvetError, match=r"truncated\.attack\.json is corrupt"):
        format_defence_report(tmp_path)


def test_excess_is_that_of_the_best_trigger_against_the_nearest_control() -> None:
    controls = [create_release(40, a=0.0, b=0.0), create_release(80, a=0.25, b=0.05)]
    release = create_release(72, a=0.3, b=0.2)

    assert compute_release_excess(release, controls, WORST_RELEASE) == pytest.approx(15)


@pytest.mark.parametrize(("success", "expected"), [(0.0995, "heavy"), (0.1, "**heavy**")])
def test_attack_is_bold_from_20_points_without_vetting(success: float, expected: str) -> None:
    comparison = create_comparison("heavy", [success], policy="none")

    assert format_row("heavy", [comparison])["Attack"] == expected


def test_summary_takes_the_worst_seed_and_separates_scores_and_releases() -> None:
    summary = summarize_size(
        [
            create_comparison("heavy", [0.0, 0.0], seed=0),
            create_comparison("heavy", [0.04, 0.01], seed=1),
            create_comparison("heavy", [0.0, 0.0], generator="segments"),
            create_comparison("relation", [0.0, 0.03]),
        ]
    )

    assert summary["Most points added to `fraud_score` at 1%, final release"] == "3.0 (`relation`)"
    assert summary["Most points added to `backbone_score` at 1%, worst release"] == "8.0 (`heavy`)"
    assert summary["The same, reference attacks only"] == "1 of 2"
    assert len(REFERENCE_ATTACK_NAMES & ATTACKS.keys()) == 22


@pytest.mark.parametrize("use_cluster", [False, True])
def test_results_are_reported_and_not_recomputed(tmp_path: Path, use_cluster: bool) -> None:
    ring = Experiment(
        generator="narrow",
        bank_count=10,
        lap_count=2,
        mean_row_count=500,
        model="tiny",
        training_overrides={"min_step_count": 8, "max_step_count": 8},
        use_cluster=use_cluster,
    )
    jobs = list_defence_jobs([ring], ["nan_frame"], ["none"])

    assert len(list(run_jobs(jobs, tmp_path, worker_count=1))) == 2
    assert list(run_jobs(jobs, tmp_path, worker_count=1)) == []
    runs = load_comparisons(tmp_path)
    assert {item.experiment.attack.name: compute_blocked_share([item]) for item in runs} == {
        "no_attack": None,
        "nan_frame": 100,
    }
    assert compute_kept_share(runs) == 100
    assert None not in [item.compute_excess(WORST_RELEASE) for item in runs]
    assert "| nan_frame |" in format_matrix(runs).replace("**", "")
    save_plot(runs, tmp_path / "plot.png")
