"""Edited rows that spend a second privacy budget."""

from tests.known_issues.marks import BROKEN_PROMISE
from tests.unit.test_bank_replaced_rows import (
    ADDED_VALUES,
    CATEGORICAL_SCHEMA,
    SPENT_VALUES,
    count_second_expert_rows,
    mask_random_cells,
)

pytestmark = BROKEN_PROMISE


def test_rows_with_several_recomputed_columns_get_no_new_budget(tmp_path):
    spent, current = SPENT_VALUES % 6, SPENT_VALUES % 6
    current[:100, (0, 3, 7, 10, 13)] += 1

    spent_count, _ = count_second_expert_rows(tmp_path, spent, current, ADDED_VALUES % 6)

    assert spent_count == 0, "promise: a row spends its budget once"


def test_few_filled_rows_in_a_rolling_window_get_no_new_budget(tmp_path):
    spent = SPENT_VALUES.astype(str)
    spent[:15][mask_random_cells(6)[:15]] = "unknown"

    spent_count, _ = count_second_expert_rows(
        tmp_path, spent, SPENT_VALUES[:1500], schema=CATEGORICAL_SCHEMA
    )

    assert spent_count == 0, "promise: a row spends its budget once"
