"""A second defect never makes the verdict milder, in scoring or for a replaced data file."""

import numpy as np
import polars as pl
import pytest

from ringvet.bank.rows.manifest import MANIFEST_FILES, load_manifest, store_manifest
from ringvet.data.checks import check_batch
from ringvet.data.checks.profile import TrainingProfile, create_profile
from ringvet.data.checks.statistics import compute_statistics
from ringvet.data.schema import NumericColumn, Schema
from tests.support.data_checks import (
    AMOUNT,
    FRAUD_ROWS,
    PROFILE,
    SCHEMA,
    TRAINING_ROWS,
    create_rows,
    list_findings,
    profile_rows,
    replace_values,
)
from tests.support.data_combined_defects import (
    BALANCE,
    INDEX,
    TIME,
    accept_rows,
    is_refused,
    label_rows,
    list_hold_reasons,
    select_percent,
)

NUMERIC_NAMES = ("amount", "risk", "age_days", "balance")


def list_first_defects(name, other_name):
    column = pl.col(name)
    return {
        "cents": [column * 100],
        "hundreds": [column / 100],
        "zeros": [column * 0],
        "empty": [column * None],
        "-999": [replace_values(name, -999)],
        "-1": [replace_values("age_days", -1, select_percent(0, 8))],
        "9999": [replace_values("age_days", 9999, INDEX % 80 == 0)],
        "swap": [column.alias(other_name), pl.col(other_name).alias(name)],
        "negated": [-AMOUNT],
        "midnight": [TIME.dt.truncate("1d")],
        "codes": [pl.col("country") + "A"],
    }


def list_second_defects(name, unaffected_name):
    """Each leaves most values of the first defect in the file."""
    unaffected = pl.col(unaffected_name)
    return {
        "one -999": replace_values(name, -999, INDEX == 17),
        "one 999999999": replace_values(name, 999_999_999, INDEX == 17),
        "one outlier": replace_values(name, -5555, INDEX == 17),
        "second sentinel": replace_values(name, 999, select_percent(50, 53)),
        "some zeros": replace_values(name, pl.col(name) * 0, INDEX % 2 == 1),
        "some missing": replace_values(name, None, INDEX % 2 == 1),
        "drift": unaffected * 3,
        "tenfold": unaffected * 10,
        "offset": unaffected + 3 * unaffected.std(),
        "time zone": TIME.dt.offset_by("5h"),
        "new code": replace_values("country", pl.lit("FR"), select_percent(50, 60)),
    }


def iterate_defect_pairs(rows, seed):
    """Yield (description, rows with one gross defect, the same with a second defect)."""
    name, other_name, *names = np.random.default_rng(seed).permutation(NUMERIC_NAMES).tolist()
    for first, expressions in list_first_defects(name, other_name).items():
        changed_name = expressions[0].meta.output_name()
        target_name = changed_name if changed_name in NUMERIC_NAMES else name
        unaffected_name = next(item for item in names if item != changed_name)
        first_rows = rows.with_columns(expressions)
        for second, expression in list_second_defects(target_name, unaffected_name).items():
            description = f"{first} in {changed_name}, {second}"
            yield description, first_rows, first_rows.with_columns(expression)


@pytest.mark.parametrize("seed", range(6))
def test_second_defect_never_lifts_a_refusal(seed):
    clean_rows = create_rows(1000, seed + 1).with_columns(TIME + pl.duration(days=INDEX % 7))
    pairs = list(iterate_defect_pairs(clean_rows, seed))

    assert [description for description, rows, _ in pairs if not is_refused(rows)] == []
    assert [description for description, _, rows in pairs if not is_refused(rows)] == []


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("is_appended", [False, True])
def test_second_defect_never_releases_a_held_file(tmp_path, seed, is_appended):
    previous_rows = label_rows(TRAINING_ROWS[:1000], FRAUD_ROWS[:30])
    config = accept_rows(tmp_path, previous_rows)
    new_rows = label_rows(create_rows(1000, seed + 1), create_rows(30, seed + 1, is_fraud=True))
    retained_rows = previous_rows if is_appended else previous_rows.clear()

    def is_held(rows):
        return bool(list_hold_reasons(config, pl.concat([retained_rows, rows])))

    # The reader rejects a column of midnights, and added rows are checked for units and swaps only.
    pairs = [pair for pair in iterate_defect_pairs(new_rows, seed) if "midnight" not in pair[0]]
    if is_appended:
        pairs = [pair for pair in pairs if pair[0].startswith(("cents", "hundreds", "swap"))]
    assert not is_held(new_rows)
    assert [description for description, _, rows in pairs if not is_held(rows)] == []


@pytest.mark.parametrize("profile", [PROFILE, None])
def test_sentinel_and_unit_of_one_column_are_both_reported(profile):
    rows = create_rows(3000).with_columns((AMOUNT * 100).round())
    rows = rows.with_columns(replace_values("amount", -999, INDEX == 17))
    assert list_findings(rows, profile) == [("amount", "unit", True), ("amount", "sentinel", False)]


def test_price_of_the_training_rows_does_not_hide_a_sentinel():
    price = replace_values("amount", 999, select_percent(0, 20))
    profile = profile_rows(TRAINING_ROWS.with_columns(price), FRAUD_ROWS)
    rows = create_rows(2000).with_columns(price)
    rows = rows.with_columns(replace_values("amount", -999, select_percent(50, 52)))
    assert list_findings(rows, profile) == [("amount", "sentinel", True)]


@pytest.mark.parametrize("profile", [PROFILE, None])
def test_every_sentinel_of_a_column_is_reported(profile):
    rows = create_rows(2000).with_columns(replace_values("amount", 999, select_percent(0, 4)))
    rows = rows.with_columns(replace_values("amount", -999, select_percent(50, 52)))
    profile = profile and profile_rows(TRAINING_ROWS, FRAUD_ROWS.clear())
    expected = [("amount", "sentinel", True), ("amount", "sentinel", False)]
    assert list_findings(rows, profile) == expected


@pytest.mark.parametrize("rare_value", [-999, -5555, -2])
def test_rare_placeholder_does_not_hide_a_frequent_one(rare_value):
    rows = create_rows(2000).with_columns(replace_values("age_days", -1))
    rows = rows.with_columns(replace_values("age_days", rare_value, INDEX == 17))
    assert ("age_days", "sentinel", True) in list_findings(rows)


def test_rare_sentinel_of_the_training_rows_does_not_hide_another():
    rare_sentinel = replace_values("age_days", -999, INDEX == 17)
    profile = profile_rows(TRAINING_ROWS.with_columns(rare_sentinel), FRAUD_ROWS)
    rows = create_rows(2000).with_columns(replace_values("age_days", -999))
    rows = rows.with_columns(replace_values("age_days", 99_999, select_percent(51, 53)))
    assert ("age_days", "sentinel", True) in list_findings(rows, profile)


def test_unit_warning_does_not_hide_values_outside_the_range():
    narrow_risk = pl.col("risk") / 10 + 30
    profile = profile_rows(
        *(rows.with_columns(narrow_risk) for rows in (TRAINING_ROWS, FRAUD_ROWS))
    )
    rows = create_rows(500).with_columns(narrow_risk * 10)
    assert list_findings(rows, profile) == [("risk", "range", True)]


def test_midnights_do_not_hide_shifted_hours():
    rows = create_rows(3000).with_columns(TIME.dt.offset_by("5h"))
    rows = rows.with_columns(replace_values("time", TIME.dt.truncate("1d"), select_percent(0, 30)))
    shift, midnight = check_batch(compute_statistics(rows, SCHEMA), PROFILE)
    assert "+5 hours" in shift.detail
    assert "30% of the times are exactly midnight" in midnight.detail


def test_swap_is_reported_when_every_other_column_has_drifted():
    rows = create_rows(2000).rename({"amount": "risk", "risk": "amount"})
    findings = list_findings(rows.with_columns(pl.col("age_days", "balance") + 20_000))
    assert {name for name, cause, _ in findings if cause == "swap"} == {"amount", "risk"}


@pytest.mark.parametrize(("training_percent", "percent"), [(0, 90), (0, 94), (40, 92)])
def test_mostly_zero_column_is_refused(training_percent, percent):
    zeros = replace_values("balance", 0, select_percent(0, training_percent))
    profile = profile_rows(TRAINING_ROWS.with_columns(zeros), FRAUD_ROWS.with_columns(zeros))
    rows = create_rows(1000).with_columns(replace_values("balance", 0, select_percent(0, percent)))
    assert list_findings(rows, profile) == [("balance", "zeros", True)]


@pytest.mark.parametrize("percent", [60, 95])
@pytest.mark.parametrize(
    ("name", "value", "cause"),
    [
        ("balance", BALANCE * None, "missing"),
        ("balance", BALANCE * 0, "zeros"),
        ("time", TIME.dt.truncate("1d"), "time"),
    ],
)
def test_column_that_is_empty_in_fraud_may_be_empty_in_fraud_only(name, value, cause, percent):
    habit = replace_values(name, value, select_percent(0, percent))
    profile = profile_rows(TRAINING_ROWS, create_rows(500, 0, is_fraud=True).with_columns(habit))

    assert list_findings(create_rows(1000).with_columns(value), profile) == [(name, cause, True)]
    assert list_findings(create_rows(1000, is_fraud=True).with_columns(habit), profile) == []


def test_column_as_empty_as_in_fraud_is_a_warning_if_no_column_shows_the_class():
    profile = profile_rows(TRAINING_ROWS, create_rows(100, 2).with_columns(BALANCE * None))
    rows = create_rows(1000).with_columns(BALANCE * None)
    assert list_findings(rows, profile) == [("balance", "missing", False)]


def store_released_profile(config):
    manifest = load_manifest(config.state_directory)
    profile = TrainingProfile(columns=manifest.summary.profile.columns)
    update = {"summary": manifest.summary.model_copy(update={"profile": profile})}
    store_manifest(config.state_directory, manifest.model_copy(update=update), MANIFEST_FILES[0])


@pytest.mark.parametrize("has_released_profile", [False, True])
def test_replacement_is_held_if_its_legitimate_rows_are_as_empty_as_fraud(
    tmp_path, has_released_profile
):
    rows = label_rows(TRAINING_ROWS, create_rows(100, 2).with_columns(BALANCE * None))
    config = accept_rows(tmp_path, rows)
    if has_released_profile:
        store_released_profile(config)

    assert list_hold_reasons(config, rows.with_columns(BALANCE * None)) == [
        'column "balance": 100% of the values are missing, against 0% in the training rows'
    ]


def test_released_profile_warns_of_a_column_as_empty_as_in_one_class():
    profile = profile_rows(TRAINING_ROWS, create_rows(100, 2).with_columns(BALANCE * None))
    profile, rows = TrainingProfile(columns=profile.columns), create_rows(1000)

    assert list_findings(rows, profile) == []
    expected = [("balance", "missing", False)]
    assert list_findings(rows.with_columns(BALANCE * None), profile) == expected


@pytest.mark.parametrize("has_copy", [True, False])
@pytest.mark.parametrize("is_empty_in_fraud", [True, False])
def test_released_profile_without_a_valid_copy_holds_only_an_emptied_column(
    tmp_path, is_empty_in_fraud, has_copy
):
    def create_file_rows(seed):
        rows = label_rows(create_rows(2000, seed), create_rows(100, seed + 1))
        return rows.with_columns(pl.when(pl.col("fraud") != is_empty_in_fraud).then(BALANCE))

    config = accept_rows(tmp_path, create_file_rows(0))
    store_released_profile(config)
    if not has_copy:
        for path in config.state_directory.glob("rows/*.parquet"):
            path.unlink()

    assert list_hold_reasons(config, create_file_rows(2)) == []
    (reason,) = list_hold_reasons(config, create_file_rows(2).with_columns(BALANCE * None))
    assert reason.startswith('column "balance": 100% of the values are missing')


def test_added_legitimate_rows_in_cents_do_not_pass_for_fraud(tmp_path):
    cents = (AMOUNT * 100).round()
    rows = label_rows(TRAINING_ROWS, create_rows(200, 2).with_columns(cents))
    config, added_rows = accept_rows(tmp_path, rows), create_rows(50).with_columns(fraud=0)

    assert list_hold_reasons(config, pl.concat([rows, added_rows])) == []
    (reason,) = list_hold_reasons(config, pl.concat([rows, added_rows.with_columns(cents)]))
    assert reason.startswith('in its added rows, column "amount"')


@pytest.mark.parametrize(("value", "cause"), [(BALANCE * 0, "zeros"), (BALANCE * None, "missing")])
def test_sparse_column_that_lost_every_value_is_a_warning(value, cause):
    habit = replace_values("balance", value, select_percent(0, 92))
    profile = profile_rows(TRAINING_ROWS.with_columns(habit), FRAUD_ROWS.with_columns(habit))
    rows = create_rows(1000)

    assert list_findings(rows.with_columns(habit), profile) == []
    assert list_findings(rows.with_columns(value), profile) == [("balance", cause, False)]


@pytest.mark.parametrize(("mean", "deviation"), [(35, 13), (100, 10), (1000, 2)])
def test_column_that_moved_by_ten_standard_deviations_is_a_warning(mean, deviation):
    column = NumericColumn(name="risk", center=mean, scale=deviation)
    schema, rng = Schema(label="fraud", columns=(column,)), np.random.default_rng(0)
    legitimate, fraud, later, moved = (
        compute_statistics(pl.DataFrame({"risk": rng.normal(center, deviation, 1000)}), schema)
        for center in (mean, mean, mean + deviation, mean + 10 * deviation)
    )
    profile = create_profile(legitimate, fraud)

    assert check_batch(later, profile) == []
    assert [finding.is_error for finding in check_batch(moved, profile)] == [False]
