"""A spent row is recognised whichever of its columns were edited, although each has few values."""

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
    return bank.class_counts[1]


@pytest.mark.parametrize("column_indexes", [(2, 4, 6, 8), (0, 3, 7, 10, 13), (3, 5, 7, 9, 11, 13)])
@pytest.mark.parametrize(
    ("edited_count", "current_count"), [(20, ROW_COUNT), (100, ROW_COUNT), (100, 1500), (100, 100)]
)
def test_rows_with_several_recomputed_columns_get_no_new_budget(
    tmp_path, column_indexes, edited_count, current_count
):
    spent, added = SPENT_VALUES % 6, ADDED_VALUES % 6
    current = spent[:current_count].copy()
    current[:edited_count, column_indexes] += 1

    spent_count, added_count = count_second_expert_rows(tmp_path, spent, current, added)

    assert spent_count == 0
    assert added_count > 0.9 * ROW_COUNT


def test_rows_that_are_each_edited_in_other_columns_get_no_new_budget(tmp_path):
    current = SPENT_VALUES.copy()
    current[:300] += mask_random_cells(5)[:300]

    spent_count, added_count = count_second_expert_rows(tmp_path, SPENT_VALUES, current)

    assert spent_count == 0
    assert added_count > 0.99 * ROW_COUNT


@pytest.mark.parametrize("change", ["filled", "inserted", "filled_in_spent_rows_only"])
@pytest.mark.parametrize(
    ("schema", "placeholder"),
    [(CATEGORICAL_SCHEMA, "unknown"), (NUMERIC_SCHEMA, "0")],
    ids=["text", "number"],
)
def test_rows_whose_placeholders_change_get_no_new_budget(tmp_path, schema, placeholder, change):
    def insert_placeholders(values):
        return np.where(mask_random_cells(6)[: len(values)], placeholder, values.astype(str))

    complete = SPENT_VALUES.astype(str)
    incomplete = np.vstack([insert_placeholders(complete[:300]), complete[300:]])
    spent, current = (complete, incomplete) if change == "inserted" else (incomplete, complete)
    added = ADDED_VALUES
    if change == "filled_in_spent_rows_only":
        added = insert_placeholders(added)

    spent_count, added_count = count_second_expert_rows(tmp_path, spent, current, added, schema)

    assert spent_count == 0
    assert added_count > 0.99 * ROW_COUNT


@pytest.mark.parametrize("retained_count", [1, 1500, ROW_COUNT - 10])
def test_added_rows_of_the_customers_of_removed_rows_keep_their_budget(tmp_path, retained_count):
    values = np.vstack([SPENT_VALUES, ADDED_VALUES])
    customer_indexes = np.random.default_rng(3).integers(ROW_COUNT, size=len(values))
    values[:, :9] = generate_values(4)[customer_indexes, :9]
    spent, added = np.split(values, 2)

    _, added_count = count_second_expert_rows(tmp_path, spent, spent[:retained_count], added)

    assert added_count > 0.99 * ROW_COUNT


def test_edited_copies_beside_their_originals_get_no_new_budget(tmp_path):
    current = np.vstack([SPENT_VALUES, (SPENT_VALUES + mask_random_cells(5))[:100]])

    spent_count, added_count = count_second_expert_rows(tmp_path, SPENT_VALUES, current)

    assert spent_count == 0
    assert added_count > 0.99 * ROW_COUNT
