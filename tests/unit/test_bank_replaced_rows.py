"""Edited rows of coarse values get no second privacy budget, and added rows keep theirs."""

import numpy as np
import polars as pl
import pytest

from ringvet.data.schema import CategoricalColumn, NumericColumn, Schema
from tests.unit import test_bank_privacy_budget as budget_tests

ROW_COUNT, COLUMN_COUNT, VALUE_COUNT = 3000, 15, 16
NUMERIC_SCHEMA = Schema(
    label="fraud",
    columns=tuple(NumericColumn(name=f"c{index}", scale=8) for index in range(COLUMN_COUNT)),
)
LEVELS = tuple(map(str, range(1, VALUE_COUNT + 1)))
CATEGORICAL_SCHEMA = Schema(
    label="fraud",
    columns=tuple(
        CategoricalColumn(name=f"c{index}", levels=LEVELS) for index in range(COLUMN_COUNT)
    ),
)


def generate_values(seed):
    return np.random.default_rng(seed).integers(1, VALUE_COUNT + 1, (ROW_COUNT, COLUMN_COUNT))


SPENT_VALUES, ADDED_VALUES = generate_values(0), generate_values(1)


def mask_random_cells(count_per_row):
    row = np.arange(COLUMN_COUNT) < count_per_row
    return np.random.default_rng(2).permuted(np.tile(row, (ROW_COUNT, 1)), axis=1)


def count_second_expert_rows(directory, spent, current, added=ADDED_VALUES, schema=NUMERIC_SCHEMA):
    """Return how many rows of current and of added train an expert, after spent trained one."""

    def create_frame(values, is_fraud):
        columns = {f"c{index}": column for index, column in enumerate(values.astype(str).T)}
        return pl.DataFrame(columns).with_columns(fraud=is_fraud)

    with pytest.MonkeyPatch.context() as patch:
        settings = budget_tests.SETTINGS.model_copy(update={"data_schema": schema})
        patch.setattr(budget_tests, "SETTINGS", settings)
        bank = budget_tests.Bank(directory)
        bank.load_rows(create_frame(spent, True))
        bank.load_rows(create_frame(current, True), create_frame(added, False))
    return bank.class_counts[1] if bank.class_counts[1:] else (0, 0)


def test_rows_with_six_recomputed_columns_get_no_new_budget(tmp_path):
    spent, current = SPENT_VALUES, SPENT_VALUES.copy()
    current[:100, (1, 4, 7, 10, 12, 14)] += 1

    spent_count, _ = count_second_expert_rows(tmp_path, spent, current)

    assert spent_count == 0


def test_rows_whose_text_placeholders_are_filled_get_no_new_budget(tmp_path):
    spent = SPENT_VALUES.astype(str)
    spent[:300][mask_random_cells(6)[:300]] = "unknown"

    spent_count, _ = count_second_expert_rows(
        tmp_path, spent, SPENT_VALUES, schema=CATEGORICAL_SCHEMA
    )

    assert spent_count == 0


def test_added_rows_with_the_weekdays_of_the_removed_rows_keep_their_budget(tmp_path):
    spent, added = SPENT_VALUES.copy(), ADDED_VALUES.copy()
    spent[:1500, 0], spent[1500:, 0], added[:, 0] = 1, 2, 1

    _, added_count = count_second_expert_rows(tmp_path, spent, spent[1500:], added)

    assert added_count > 0.99 * ROW_COUNT
