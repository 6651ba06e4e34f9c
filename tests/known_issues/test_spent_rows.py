"""Edited rows that spend a second privacy budget, although their unchanged columns are unique."""

import pytest

from tests.unit.test_bank_row_pairs import SPENT_VALUES, count_second_expert_rows, mask_random_cells

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see journal/unrecognised-spent-rows.md"
)


def test_rows_that_are_no_more_similar_than_unrelated_ones_get_no_new_budget(tmp_path):
    current = (SPENT_VALUES + mask_random_cells(9))[:100]

    spent_count, _ = count_second_expert_rows(tmp_path, SPENT_VALUES, current)

    assert spent_count == 0
