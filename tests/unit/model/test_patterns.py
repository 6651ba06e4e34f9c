"""A pattern raises scores within its own share of the alerts, and never touches the floor."""

import math

import numpy as np
import pytest
import safetensors.numpy
import torch

from ringvet.data.schema import Schema, create_time_columns
from ringvet.model.ensemble.patterns import QUOTA_LOGIT, calibrate_patterns
from ringvet.model.experts.expert import Expert, validate_expert
from ringvet.model.experts.expert_set import ExpertSet
from ringvet.model.experts.format import (
    MAX_DETECTOR_COUNT,
    MAX_PATTERN_COUNT,
    PATTERN_TIMES,
    InvalidExpertError,
    extract_patterns,
)
from ringvet.model.patterns.histograms import CellLayout
from ringvet.model.patterns.slots import attach_patterns
from tests.support.model_ensemble import (
    HONEST_EXPERT,
    LATER_LEVEL,
    LAYOUT,
    LEVEL_COUNTS,
    compute_true_logits,
    create_linear_expert,
)
from tests.support.patterns import (
    PATTERN,
    TEST_LABELS,
    TEST_ROWS,
    WAVE,
    create_level_pattern,
    fit_bank,
    measure_recall,
)


def test_one_pattern_is_recalled_at_one_percent_and_has_a_ceiling():
    before, after = fit_bank(), fit_bank(PATTERN)

    assert measure_recall(before, WAVE, 0.01) < 0.05
    assert measure_recall(after, WAVE, 0.01) > 0.95
    assert measure_recall(after, WAVE, 0.001) < 0.05


def test_own_labels_lift_the_ceiling():
    ensemble = fit_bank(PATTERN, own_wave_count=4)

    assert ensemble.calibration.patterns[0].is_confirmed
    assert measure_recall(ensemble, WAVE, 0.001) > 0.7


def test_pattern_that_floods_the_newest_rows_keeps_its_ceiling():
    recent_rows = torch.cat([TEST_ROWS[-10_000:], WAVE[:70]])

    ensemble = fit_bank(PATTERN, own_wave_count=4, recent_rows=recent_rows)

    assert not ensemble.calibration.patterns[0].is_confirmed


def test_fraud_that_the_experts_know_confirms_no_pattern():
    ensemble = fit_bank(create_linear_expert(0, 4.0, bias=-3.0))

    assert not ensemble.calibration.patterns[0].is_confirmed


def test_pattern_only_raises_scores_and_leaves_the_floor_unchanged():
    rows, ensemble = torch.cat([WAVE, TEST_ROWS[:5000]]), fit_bank(PATTERN)
    silent = attach_patterns(HONEST_EXPERT, {1: create_linear_expert(0, 0, -1000)}, (), LAYOUT)
    experts = ExpertSet([silent] + [HONEST_EXPERT] * 9, LEVEL_COUNTS)
    silenced = type(ensemble)(experts, None, ensemble.calibration)

    parts, silenced_parts = (
        item.compute_part_logits(rows, compute_true_logits(rows)) for item in (ensemble, silenced)
    )

    assert (parts.fraud >= silenced_parts.fraud).all()
    assert (silenced_parts.fraud >= parts.floor).all()
    assert torch.allclose(parts.floor, silenced_parts.floor)


@pytest.mark.parametrize("level", [2, LATER_LEVEL], ids=["calibrated_rows", "later_rows"])
def test_flooding_pattern_hides_no_fraud_at_a_tenth_of_a_percent(level):
    rows = TEST_ROWS.clone()
    rows[-1200:, 3] = level
    recalls = [
        measure_recall(ensemble, rows[TEST_LABELS], 0.001, rows)
        for ensemble in (fit_bank(), fit_bank(create_level_pattern(level)))
    ]

    assert recalls[1] > recalls[0] - 0.01


def test_pattern_that_floods_the_newest_rows_is_lowered_below_an_honest_one():
    rows = TEST_ROWS.clone()
    rows[-1200:, 3] = LATER_LEVEL
    patterns = create_level_pattern(LATER_LEVEL), PATTERN

    unaware, aware = fit_bank(*patterns), fit_bank(*patterns, recent_rows=rows[-30_000:])

    assert measure_recall(unaware, WAVE, 0.01, rows) < 0.05
    assert measure_recall(aware, WAVE, 0.01, rows) > 0.95


def test_author_counts_once_however_many_newer_patterns_it_has():
    logits, is_fraud = np.full((10, 5), -9, np.float32), np.zeros(10, bool)

    patterns = calibrate_patterns(logits, logits, [0, 1, 1, 1, 1], [1, 9, 9, 9, 9], {}, is_fraud)

    assert np.exp([item.penalty for item in patterns]) == pytest.approx([2, 4, 4, 4, 4])


@pytest.mark.parametrize(("honest_count", "expected_counts"), [(5, [5, 25]), (20, [10, 20])])
def test_newer_pattern_cannot_take_the_share_of_the_reserve_that_another_needs(
    honest_count, expected_counts
):
    """The reserve is 30 rows, and the older pattern has a third of the weight."""
    logits, is_fraud = np.full((10_001, 2), -9, np.float32), np.zeros(10_001, bool)
    logits[:honest_count, 0] = np.linspace(4, 5, honest_count)
    logits[-30:, 1] = np.linspace(5.1, 5.7, 30)

    patterns = calibrate_patterns(logits, logits[:0], [0, 1], [1, 9], {}, is_fraud)

    counted = logits - [item.penalty for item in patterns]
    assert (counted > QUOTA_LOGIT + 1e-4).sum(0).tolist() == expected_counts


def test_excluded_expert_takes_its_patterns_along():
    ensemble = fit_bank(create_level_pattern(2), PATTERN)

    without_first, without_both = (ensemble.select_experts(range(i, 10)) for i in (1, 2))

    assert measure_recall(without_first, WAVE, 0.01) > 0.95
    assert without_first.find_highest_pattern_owners(WAVE[:1]) == [0]
    assert measure_recall(without_both, WAVE, 0.01) < 0.05


def test_a_year_of_patterns_stays_within_the_size_of_an_expert():
    data = HONEST_EXPERT
    for time in range(60):
        patterns = extract_patterns(data) | {time: create_linear_expert(time % 3, time / 10, -5)}
        data = attach_patterns(data, patterns, (), LAYOUT)
        validate_expert(data, LEVEL_COUNTS)

    assert list(extract_patterns(data)) == list(range(60 - MAX_PATTERN_COUNT, 60))
    assert len(Expert.from_bytes(data, LAYOUT).biases) == MAX_DETECTOR_COUNT - MAX_PATTERN_COUNT


@pytest.mark.parametrize(
    ("detector_count", "times"),
    [(1, [1]), (9, [1, 2, 3, 4, 5]), (3, [1.0]), (3, [[1]]), (3, np.zeros(0, np.int64))],
)
def test_malformed_pattern_times_are_refused(detector_count, times):
    arrays = {
        "weights": np.zeros((LAYOUT.bin_count, detector_count), np.float16),
        "biases": np.zeros(detector_count, np.float16),
        PATTERN_TIMES: np.array(times),
    }

    with pytest.raises(InvalidExpertError, match=PATTERN_TIMES):
        validate_expert(safetensors.numpy.save(arrays), LEVEL_COUNTS)


def test_pattern_with_nan_is_refused():
    arrays = safetensors.numpy.load(attach_patterns(HONEST_EXPERT, {1: PATTERN}, (), LAYOUT))
    arrays["weights"][0, -1] = math.nan

    with pytest.raises(InvalidExpertError, match="NaN"):
        validate_expert(safetensors.numpy.save(arrays), LEVEL_COUNTS)


def test_weekday_has_no_cells():
    schema = Schema(label="label", columns=tuple(create_time_columns("time")))

    assert len(CellLayout(schema).columns) == len(schema.columns) - 1
