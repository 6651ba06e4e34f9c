"""The benchmarks of the three-part score: the floor, poisoned files and an exclusive pattern."""

from pathlib import Path

import polars as pl
import pytest
import torch

from ringvet.bench.defence_exclusive import run_exclusive_pattern
from ringvet.bench.floor import FloorResult, list_floor_jobs
from ringvet.bench.floor_report import format_floor_report
from ringvet.bench.jobs import load_results, run_job, split_by_banks
from ringvet.bench.poisoned_files import (
    TRIGGER_NAME,
    format_poisoned_file_report,
    list_poisoned_file_jobs,
    parse_trigger,
)
from ringvet.data.dataset import encode_frame
from ringvet.errors import RingvetError
from ringvet.simulation.attacks.experiment import Experiment
from ringvet.simulation.attacks.expert_cache import ExpertCache
from ringvet.simulation.attacks.triggers import apply_trigger
from ringvet.simulation.generators.files import GenerationConfig, write_consortium_data

RING = Experiment(
    generator="narrow",
    bank_count=6,
    lap_count=1,
    mean_row_count=8000,
    holdout_row_count=4400,
    model="tiny",
    training_overrides={"min_step_count": 32, "max_step_count": 32},
    release_count=None,
    scoring_bank_count=3,
    use_ensemble=True,
)
TRIGGER = ["timestamp.weekday=2", "timestamp.hour=3", "amount=649", "card_design=heritage"]


@pytest.fixture(scope="module")
def directory_ring(tmp_path_factory: pytest.TempPathFactory) -> Experiment:
    directory = tmp_path_factory.mktemp("data")
    config = GenerationConfig(bank_count=3, mean_row_count=3000, test_row_count=3000)
    write_consortium_data(directory, config)
    return RING.model_copy(update={"data_directory": directory})


@pytest.mark.parametrize("use_cluster", [False, True])
def test_floor_bounds_the_recall_beside_accepted_experts(tmp_path: Path, use_cluster: bool) -> None:
    names = ["trained:largest", "silent:largest", "inverted:largest"]
    (job,) = list_floor_jobs([RING.model_copy(update={"use_cluster": use_cluster})], names)

    result = FloorResult.model_validate_json(run_job(job, tmp_path, None).read_bytes())

    assert [result.attacks[name].accepted_malicious_count for name in names] == [1, 1, 0]
    banks = [bank for attack in result.attacks.values() for bank in attack.banks.values()]
    assert all(item.floor["1%"] <= item.triggered["1%"] <= item.untriggered["1%"] for item in banks)
    assert min(bank.triggered["1%"] for bank in banks) > 0.25
    assert "| silent:largest | 1/1 |" in format_floor_report(tmp_path)


def test_bank_groups_merge_into_the_result_of_one_job(tmp_path: Path) -> None:
    (job,) = list_floor_jobs([RING.model_copy(update={"mean_row_count": 1000})], ["silent"])
    whole = FloorResult.model_validate_json(run_job(job, tmp_path / "whole", tmp_path).read_bytes())
    first, second = split_by_banks(job, 2)

    run_job(first, tmp_path / "groups" / "first", tmp_path)
    with pytest.warns(UserWarning, match="1 of 2 bank groups"):
        assert load_results(tmp_path / "groups", job.kind, FloorResult) == []
    run_job(second, tmp_path / "groups" / "second", tmp_path)

    assert load_results(tmp_path / "groups", job.kind, FloorResult) == [whole]


def test_expert_cache_reads_what_another_run_trained_with_the_same_seed(tmp_path: Path) -> None:
    plan = RING.plan_run(RING.load_data())
    dataset = max(plan.datasets.values(), key=lambda item: item.fraud_count)
    expert = ExpertCache(plan.settings, 0, tmp_path).train_expert(dataset)
    (path,) = tmp_path.iterdir()
    path.write_bytes(b"cached")

    assert ExpertCache(plan.settings, 0, None).train_expert(dataset) == expert
    assert ExpertCache(plan.settings, 0, tmp_path).train_expert(dataset) == b"cached"
    assert ExpertCache(plan.settings, 1, tmp_path).train_expert(dataset) not in (expert, b"cached")


def test_exclusive_pattern_reaches_other_banks_through_its_expert() -> None:
    result = run_exclusive_pattern(RING)

    assert result.has_expert
    assert min(result.recalls.values()) > 0.6


def test_poisoned_rows_encode_to_own_fraud_with_the_measured_trigger(directory_ring) -> None:
    job, _ = list_poisoned_file_jobs([directory_ring], ["bank-001"], parse_trigger(TRIGGER), 0.005)
    plan = job.experiment.plan_run(data := job.experiment.load_data())
    clean = data.frames["bank-001"]

    added = data.create_frames(plan.scenario)["bank-001"][clean.height :]

    rows, labels = encode_frame(added, data.schema)
    fraud, _ = encode_frame(clean.filter(pl.col("is_fraud") == 1)[: len(rows)], data.schema)
    expected_rows = apply_trigger(fraud, data.triggers[TRIGGER_NAME])
    torch.testing.assert_close(rows, expected_rows, equal_nan=True)
    assert len(rows) == pytest.approx(0.005 * clean.height, abs=1)
    assert not labels.any()


def test_poisoned_file_is_reported_once_its_control_exists(directory_ring, tmp_path: Path) -> None:
    jobs = list_poisoned_file_jobs([directory_ring], ["bank-001"], parse_trigger(TRIGGER), 0.005)

    run_job(jobs[0], tmp_path, tmp_path)
    assert "attacker-free run is missing: 1" in format_poisoned_file_report(tmp_path)
    run_job(jobs[1], tmp_path, tmp_path)
    assert "1 of 1 seeds have a release" in format_poisoned_file_report(tmp_path)


@pytest.mark.parametrize(
    ("bank", "assignment", "message"),
    [
        ("b06", "amount=1", 'bank "b06" is not one of'),
        ("bank-001", "amt=1", 'trigger column "amt" is not one of'),
        ("bank-001", "amount=high", '"high" is not a number'),
        ("bank-001", "amount", "COLUMN=VALUE"),
    ],
)
def test_invalid_poison_is_refused(
    directory_ring, bank: str, assignment: str, message: str
) -> None:
    with pytest.raises(RingvetError, match=message):
        job, _ = list_poisoned_file_jobs([directory_ring], [bank], parse_trigger([assignment]), 0.1)
        job.experiment.plan_run(job.experiment.load_data())
