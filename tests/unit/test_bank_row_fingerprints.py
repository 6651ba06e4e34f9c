"""Edited versions of fingerprinted rows match, and unrelated rows do not."""

import numpy as np
import pytest

from ringvet.bank.row_fingerprints import RowFingerprints, quantize_rows

LEVEL_COUNTS = (0,) * 10 + (5,) * 10
ROW_COUNT = 3000


def generate_rows(seed):
    generator = np.random.default_rng(seed)
    numbers = generator.normal(size=(ROW_COUNT, 10)).clip(-4, 4)
    numbers[generator.random(numbers.shape) < 0.02] = np.nan
    return np.hstack([numbers, generator.integers(5, size=numbers.shape)]).astype(np.float32)


OLD_ROWS, NEW_ROWS, OTHER_ROWS = map(generate_rows, range(3))


def mask_matches(rows):
    fingerprints = RowFingerprints.from_codes(quantize_rows(OLD_ROWS, LEVEL_COUNTS))
    return fingerprints.mask_matches(quantize_rows(rows, LEVEL_COUNTS))


def recompute_columns(*indexes):
    return np.where(np.isin(np.arange(20), indexes), OTHER_ROWS, OLD_ROWS)


EDITED_ROWS = {
    "all_columns_rounded": OLD_ROWS.round(2),
    "one_column_recomputed": recompute_columns(3),
    "five_columns_recomputed": recompute_columns(0, 2, 4, 6, 12),
    "three_rows_edited": recompute_columns(3)[:3],
}


@pytest.mark.parametrize("name", EDITED_ROWS)
def test_edited_rows_match_and_new_rows_beside_them_do_not(name):
    is_match = mask_matches(np.vstack([NEW_ROWS, EDITED_ROWS[name]]))

    assert is_match[ROW_COUNT:].all()
    assert is_match[:ROW_COUNT].mean() < 0.02


@pytest.mark.parametrize(("scale", "row_count"), [(1, ROW_COUNT), (0.1, ROW_COUNT), (2, 100)])
def test_unrelated_rows_of_any_distribution_do_not_match(scale, row_count):
    rows = NEW_ROWS[:row_count].copy()
    rows[:, :10] = (scale * rows[:, :10]).clip(-4, 4)

    assert not mask_matches(rows).any()
