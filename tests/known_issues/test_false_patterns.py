"""A malicious bank's pattern takes the false positives that all patterns share."""

from ringvet.model.experts.expert import Expert
from tests.known_issues.marks import BROKEN_PROMISE
from tests.support.model_ensemble import LATER_LEVEL, LAYOUT
from tests.support.patterns import (
    PATTERN,
    TEST_LABELS,
    TEST_ROWS,
    WAVE,
    create_level_pattern,
    fit_bank,
    measure_recall,
)

pytestmark = BROKEN_PROMISE


def test_pattern_that_floods_later_rows_does_not_displace_an_honest_one():
    rows = TEST_ROWS.clone()
    rows[-1200:, 3] = LATER_LEVEL

    ensemble = fit_bank(create_level_pattern(LATER_LEVEL), PATTERN)

    assert measure_recall(ensemble, WAVE, 0.01, rows) > 0.8, (
        "promise: one bank cannot hide a pattern"
    )


def test_confirmed_pattern_that_floods_later_rows_costs_at_most_two_points_of_recall():
    rows = TEST_ROWS.clone()
    rows[-1200:, 3] = LATER_LEVEL
    honest, flood = (
        Expert.from_bytes(item, LAYOUT) for item in (PATTERN, create_level_pattern(LATER_LEVEL))
    )
    malicious = Expert(honest.weights + 0.1 * flood.weights, honest.biases).to_bytes()

    recalls = [
        measure_recall(fit_bank(item, own_wave_count=4), rows[TEST_LABELS], 0.01, rows)
        for item in (PATTERN, malicious)
    ]

    assert recalls[1] > recalls[0] - 0.02, "promise: patterns cost at most 2 points of recall"
