"""A defect in the added rows holds a file, however its old rows were exported."""

import numpy as np
import polars as pl
import pytest

from ringvet.bank.rows.configured_files import import_configured_files
from ringvet.data.checks import check_batch
from ringvet.data.checks.profile import create_file_profile
from ringvet.data.checks.statistics import compute_statistics
from ringvet.data.schema import CategoricalColumn, NumericColumn, Schema
from tests.support import bank_data_watcher
from tests.support.bank_data_watcher import config  # noqa: F401
from tests.support.bank_rows import list_hold_reasons

# ruff: noqa: F811

SCHEMA = Schema(
    label="fraud",
    columns=(
        *(
            NumericColumn(name=name, center=20, log_threshold=1)
            for name in ("amount", "balance", "distance")
        ),
        NumericColumn(name="age", center=500, scale=300),
        CategoricalColumn(name="shop", levels=("a", "b", "c")),
    ),
)
SETTINGS = bank_data_watcher.SETTINGS.model_copy(update={"data_schema": SCHEMA})


def generate_rows(row_count):
    rng = np.random.default_rng(row_count)
    names = ("amount", "balance", "distance")
    columns = dict(zip(names, rng.lognormal(3, 1, (3, row_count)).round(2), strict=True))
    age, shop = rng.integers(1, 1000, row_count), rng.choice(["a", "b", "c"], row_count)
    return pl.DataFrame(columns | {"age": age, "shop": shop, "fraud": rng.random(row_count) < 0.05})


OLD_ROWS, ADDED_ROWS = generate_rows(6000), generate_rows(50)
EXPORTS = {
    "parquet": pl.col("amount"),
    "float32": pl.col(pl.Float64).cast(pl.Float32),
    "recomputed": pl.col("age") + 30,
    "rounded": pl.col("balance", "distance").round(),
}


def list_reasons(config, old_rows, new_rows):
    old_rows.write_csv(config.data_path)
    import_configured_files(config, SCHEMA)
    new_rows.write_parquet(config.data_path)
    return list_hold_reasons(config, SCHEMA)


@pytest.mark.parametrize("export", EXPORTS)
@pytest.mark.parametrize("factor", [1, 100])
def test_added_cents_are_held_after_another_export_of_the_old_rows(config, export, factor):
    rows = pl.concat([OLD_ROWS, ADDED_ROWS.with_columns(pl.col("amount") * factor)])
    reasons = list_reasons(config, OLD_ROWS, rows.with_columns(EXPORTS[export]))

    assert ['added rows, column "amount"' in reason for reason in reasons] == [True] * (factor > 1)


@pytest.mark.parametrize("old_sentinel_count", [0, 2])
def test_added_rows_with_a_sentinel_are_held(config, old_sentinel_count):
    added_rows = ADDED_ROWS.with_columns(amount=-999.0)
    old_rows = pl.concat(
        [OLD_ROWS, added_rows.head(old_sentinel_count).with_columns(age=pl.col("age") + 1)]
    )

    (reason,) = list_reasons(config, old_rows, pl.concat([old_rows, added_rows]))
    assert "added rows" in reason and "exactly -999" in reason


@pytest.mark.parametrize(
    ("value", "training_count", "is_refused"),
    [(-999, 1, True), (-999, 5000, False), (9999, 50, False)],
)
def test_column_full_of_a_sentinel_is_refused_if_that_was_rare_in_training(
    config, value, training_count, is_refused
):
    sentinel_rows = generate_rows(5000).with_columns(amount=float(value))
    pl.concat([OLD_ROWS.head(2000), sentinel_rows.head(training_count)]).write_csv(config.data_path)
    profile = create_file_profile(config.data_path, SCHEMA, config.input)

    findings = check_batch(compute_statistics(sentinel_rows, SCHEMA), profile)

    assert any(finding.is_error for finding in findings) == is_refused


@pytest.mark.parametrize("removed_count", [0, 100])
@pytest.mark.parametrize("value", [None, 0.0])
def test_added_rows_with_an_emptied_column_are_held(config, value, removed_count):
    added_rows = generate_rows(500).with_columns(balance=pl.lit(value, pl.Float64))

    (reason,) = list_reasons(config, OLD_ROWS, pl.concat([OLD_ROWS[removed_count:], added_rows]))
    assert reason.startswith('in its added rows, column "balance": 100% of the values are')


@pytest.mark.parametrize("value", [None, 0.0])
@pytest.mark.parametrize("change", ["erased", "one_customer", "recurring"])
def test_valid_rows_with_an_empty_column_are_loaded(config, change, value):
    def empty_column(rows):
        return rows.with_columns(balance=pl.lit(value, pl.Float64))

    partly_empty = pl.concat([empty_column(OLD_ROWS[:500]), OLD_ROWS[500:]])
    old_rows, parts = {
        "erased": (OLD_ROWS, [partly_empty]),
        "one_customer": (OLD_ROWS, [OLD_ROWS, empty_column(generate_rows(150))]),
        "recurring": (partly_empty, [partly_empty, empty_column(generate_rows(500))]),
    }[change]

    assert list_reasons(config, old_rows, pl.concat(parts)) == []


@pytest.mark.parametrize(
    ("defect", "removed_count"), [({"balance": None}, 500), ({"shop": pl.lit("0001")}, 0)]
)
def test_recoded_added_rows_and_emptied_ones_in_a_rolling_window_are_held(
    config, defect, removed_count
):
    parts = OLD_ROWS[removed_count:], generate_rows(500).with_columns(**defect)

    assert list_reasons(config, OLD_ROWS, pl.concat(parts, how="vertical_relaxed"))
