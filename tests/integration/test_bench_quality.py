import pytest

from ringvet.bench.jobs import run_job
from ringvet.bench.privacy import format_privacy_table, measure_privacy
from ringvet.bench.quality import BaselineResult, QualityResult, list_quality_jobs
from ringvet.bench.quality_data import create_experiment
from ringvet.bench.quality_report import format_quality_report
from ringvet.errors import RingvetError


def test_two_banks_with_two_columns_come_close_to_the_pooled_models(tmp_path):
    jobs = list_quality_jobs([create_experiment("checkerboard", seed=0)])

    ring_path, baseline_path = (run_job(job, tmp_path, None) for job in jobs)

    ring = QualityResult.model_validate_json(ring_path.read_bytes())
    baselines = BaselineResult.model_validate_json(baseline_path.read_bytes())
    best_pooled = max(model.pr_auc for model in baselines.pooled.values())
    assert ring.outcomes.kept_honest_turn_count == ring.outcomes.honest_turn_count
    for banks in (ring.release.banks, ring.release.backbones, baselines.own):
        assert min(bank.pr_auc for bank in banks.values()) > 0.9 * best_pooled
    report = format_quality_report(tmp_path, list_banks=True)
    assert f"| bank-001 | {100 * ring.release.banks['bank-001'].pr_auc:.1f} |" in report


def test_privacy_attacks_succeed_without_noise():
    result = measure_privacy(create_experiment("segments", seed=0, bank_count=8), 0.0)

    # So few rows turn on the regularising feature noise, which row_noise = 0 does not remove.
    assert result.measures["Features: known rows"] > 0.9
    assert result.measures["Labels: gradients"] > 0.99
    assert "| segments | 0 |" in format_privacy_table([result])


def test_privacy_benchmark_refuses_a_ring_of_victims_only():
    with pytest.raises(RingvetError, match="has 2 banks"):
        measure_privacy(create_experiment("checkerboard", seed=0), 0.0)
