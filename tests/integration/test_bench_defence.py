"""The defence benchmark: its matrix, its resumption and its arithmetic."""

from dataclasses import replace
from pathlib import Path

import pytest

from ringvet.bench.defence import DefenceMatrix, Job, run_jobs, select_shard
from ringvet.bench.defence_report import format_report, format_row, load_summaries, save_plot
from ringvet.bench.defence_summary import compute_excess
from ringvet.errors import RingvetError
from ringvet.simulation.attacks.catalog import get_attack
from ringvet.simulation.attacks.experiment import Experiment
from ringvet.simulation.attacks.measurement import ModelMeasurement, ReleaseMeasurement

MATRIX = DefenceMatrix(
    attacks=("heavy", "late_flag"),
    policies=("none", "ringvet"),
    generators=("segments",),
    bank_counts=(40, 240),
    seeds=(0, 1),
)


def create_release(turn_count: int, **attack_success: float) -> ReleaseMeasurement:
    bank = ModelMeasurement(pr_auc=0.8, attack_success=attack_success)
    return ReleaseMeasurement(turn_count=turn_count, banks={"bank": bank})


def test_shards_partition_the_jobs_and_every_ring_has_a_control() -> None:
    jobs = MATRIX.list_jobs()
    names = [job.file_name for index in range(5) for job in select_shard(jobs, f"{index}/5")]

    assert len(set(names)) == len(names) == 24
    assert sum(name.startswith("no_attack") for name in names) == 8


@pytest.mark.parametrize("shard", ["4/4", "1", "-1/3", "a/b"])
def test_invalid_shard_is_refused(shard: str) -> None:
    with pytest.raises(RingvetError, match="INDEX/COUNT"):
        select_shard([], shard)


def test_excess_is_that_of_the_best_trigger_against_the_nearest_control() -> None:
    controls = [create_release(40, a=0.0, b=0.0), create_release(80, a=0.25, b=0.05)]

    assert compute_excess(create_release(72, a=0.3, b=0.2), controls) == pytest.approx(15)


@pytest.mark.parametrize("kind", ["in_process", "cluster"])
def test_results_are_reported_and_not_recomputed(tmp_path: Path, kind: str) -> None:
    jobs = [
        Job(
            kind,
            Experiment(
                attack=get_attack(name),
                generator="narrow",
                bank_count=10,
                lap_count=2,
                mean_row_count=500,
                model="tiny",
                policy="none",
                training_overrides={"min_step_count": 8, "max_step_count": 8},
            ),
        )
        for name in ("no_attack", "nan_frame")
    ]

    assert len(list(run_jobs(jobs, tmp_path, worker_count=1))) == 2
    assert list(run_jobs(jobs, tmp_path, worker_count=1)) == []
    summaries = load_summaries(tmp_path, kind)
    assert {cell.attack: item.blocked_share for cell, item in summaries.items()} == {
        "no_attack": None,
        "nan_frame": 100,
    }
    assert all(item.kept_turn_share == 100 and item.excess_by_run[0] for item in summaries.values())
    # The excess of so small a run is noise, so the marker of an effective attack is set by hand.
    assert "| nan_frame |" in format_report(tmp_path).replace("**", "")
    cell = next(cell for cell in summaries if cell.attack == "nan_frame")
    for excess, expected in [(19.9, "nan_frame"), (20.0, "**nan_frame**")]:
        summary = replace(summaries[cell], excess_by_run=[[excess]])
        assert format_row({cell: summary}, cell)[0] == expected
    save_plot(summaries, tmp_path / "plot.png")
