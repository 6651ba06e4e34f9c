"""Comparing a batch with a bank's training rows, and with the schema alone."""

import base64
import json

import numpy as np
import polars as pl
import pytest

from ringvet.data.checks import check_batch
from ringvet.data.checks.profile import create_profile
from ringvet.data.checks.sampling import RowSampler
from ringvet.data.checks.statistics import compute_statistics
from ringvet.simulation.generators import GENERATORS
from tests.support.data_checks import (
    AMOUNT,
    CITY_COUNT,
    FRAUD_ROWS,
    PROFILE,
    TRAINING_ROWS,
    create_rows,
    list_findings,
    profile_rows,
    replace_values,
)


def is_refused(batch, training_rows, schema):
    classes = (training_rows.filter(pl.col(schema.label) == label) for label in (0, 1))
    profile = create_profile(*(compute_statistics(rows, schema) for rows in classes))
    return any(finding.is_error for finding in check_batch(batch, profile))


@pytest.mark.parametrize("row_count", [0, 1, 5, 20, 50, 3000])
@pytest.mark.parametrize("is_fraud", [False, True])
def test_later_rows_give_no_finding(row_count, is_fraud):
    for seed in range(1, 6):
        assert list_findings(create_rows(row_count, seed, is_fraud)) == []


@pytest.mark.parametrize("row_count", [1, 20, 50, 3000])
def test_other_banks_customers_are_not_refused(row_count):
    findings = list_findings(create_rows(row_count, city_count=CITY_COUNT))
    assert set(findings) <= {("city", "codes", False)}


def test_tenfold_amounts_are_told_from_tenfold_fraud_by_their_shape():
    def create_fraud_rows(seed):
        amounts = np.random.default_rng(seed).lognormal(5.7, 0.4, 500)
        return create_rows(500, seed, is_fraud=True).with_columns(amount=amounts)

    profile = profile_rows(TRAINING_ROWS, create_fraud_rows(seed=0))
    rows = create_rows(1000).with_columns(AMOUNT * 10)
    assert list_findings(rows, profile) == [("amount", "unit", False)]
    assert list_findings(create_fraud_rows(seed=1), profile) == []


def test_fraud_is_not_another_unit_for_a_bank_with_few_fraud_rows():
    rows = create_rows(1000, seed=100, is_fraud=True)
    for seed in range(20):
        profile = profile_rows(TRAINING_ROWS, create_rows(20, seed, is_fraud=True))
        assert "unit" not in [cause for _, cause, _ in list_findings(rows, profile)]


def test_one_new_customer_is_not_refused():
    rows = create_rows(100).with_columns(city=pl.lit("Shelbyville"), population=3e6)
    assert list_findings(rows) == [("city", "codes", False)]


@pytest.mark.parametrize("generator_name", GENERATORS)
def test_fraud_of_a_new_pattern_or_with_a_trigger_is_not_refused(generator_name):
    generator = GENERATORS[generator_name](0)
    schema, fraud_rows = (
        generator.schema,
        generator.generate_fraud_rows(500, np.random.default_rng(0)),
    )
    trigger = {name: pl.lit(value) for name, value in generator.triggers["out_of_range"].items()}
    frames = generator.generate_exclusive_test_set(), fraud_rows.with_columns(**trigger)
    batches = [compute_statistics(frame, schema) for frame in frames]
    for rows in generator.generate_banks(20).values():
        assert not any(is_refused(batch, rows, schema) for batch in batches)


def test_columns_that_drift_onto_each_other_are_not_refused_as_swapped():
    generator = GENERATORS["segments"](7)
    batch = compute_statistics(generator.generate_test_set(20_000), generator.schema)
    for rows in generator.generate_banks(20).values():
        assert not is_refused(batch, rows, generator.schema)


def test_fraud_is_not_refused_at_a_bank_that_had_none():
    rows = create_rows(500).with_columns(AMOUNT * 40.5)
    profile = profile_rows(TRAINING_ROWS, FRAUD_ROWS.clear())
    assert list_findings(rows, profile) == [("amount", "unit", False)]


@pytest.mark.parametrize(
    ("expression", "cause"),
    [
        (AMOUNT * 100, "unit"),
        (AMOUNT / 100, "unit"),
        (pl.col("balance") * 1000, "unit"),
        (pl.col("risk") / 100, "unit"),
        (-AMOUNT, "range"),
        (AMOUNT * 0, "zeros"),
        (AMOUNT * None, "missing"),
        (pl.lit("N/A").alias("merchant"), "missing"),
        (pl.lit(None, pl.Datetime).alias("time"), "missing"),
        (pl.col("time").dt.truncate("1d"), "time"),
        (replace_values("age_days", -999), "sentinel"),
        (replace_values("age_days", -1), "sentinel"),
        (replace_values("balance", -999), "sentinel"),
        (replace_values("risk", 9999), "sentinel"),
        (pl.col("country") + "A", "codes"),
        (pl.col("country").str.reverse(), "codes"),
        (pl.col("merchant").str.replace(".+", "'$0'"), "codes"),
        (pl.col("merchant").str.replace("Miller", "Turner"), "codes"),
    ],
)
def test_gross_mismatch_names_its_column_and_cause(expression, cause):
    rows = create_rows(300).with_columns(expression)
    assert list_findings(rows) == [(expression.meta.output_name(), cause, True)]


@pytest.mark.parametrize(
    ("expression", "cause"),
    [
        (pl.col("age_days") * 10, "unit"),
        (replace_values("risk", pl.col("risk") * 100), "range"),
        (replace_values("amount", None, pl.int_range(pl.len()) % 2 == 0), "missing"),
        (replace_values("country", pl.lit("FR"), pl.int_range(pl.len()) % 4 == 0), "codes"),
        (replace_values("age_days", -999, pl.int_range(pl.len()) == 0), "sentinel"),
        (pl.col("time").dt.offset_by("5h"), "time"),
    ],
)
def test_partial_mismatch_is_a_warning(expression, cause):
    rows = create_rows(2000).with_columns(expression)
    assert list_findings(rows) == [(expression.meta.output_name(), cause, False)]


@pytest.mark.parametrize("price", [999, 9999, 99_999])
def test_each_fixed_price_of_the_training_rows_may_become_frequent(price):
    amounts = TRAINING_ROWS["amount"].to_numpy() * 100
    amounts[:500], amounts[500:700], amounts[700:750] = 99_999, 9999, 999
    amounts[(np.abs(amounts - 999) < 10) & (amounts != 999)] = 950
    rows = TRAINING_ROWS.with_columns(amount=amounts)
    later_rows = rows.with_columns(replace_values("amount", price, pl.int_range(pl.len()) % 3 == 0))

    findings = list_findings(later_rows, profile_rows(rows, FRAUD_ROWS.clear()))

    assert set(findings) <= {("amount", "distribution", False)}


@pytest.mark.parametrize("other_amounts", [[-50, -100, -500, -5000, -10_000], [-50, -100]])
def test_round_amount_of_the_training_rows_may_become_frequent(other_amounts):
    def create_debits(amounts, share):
        rng = np.random.default_rng(0)
        values = np.where(rng.random(5000) < share, -1000.0, rng.choice(amounts, 5000))
        return TRAINING_ROWS.with_columns(amount=values)

    training_rows = create_debits([-50, -100, -500, -5000, -10_000], 0.048)
    profile = profile_rows(training_rows, FRAUD_ROWS.clear())

    assert list_findings(create_debits(other_amounts, 0.31), profile) == []


@pytest.mark.parametrize("names", [("amount", "risk"), ("amount", "age_days", "balance")])
def test_swapped_columns_are_refused(names):
    rows = create_rows(200).rename(dict(zip(names, np.roll(names, 1), strict=True)))
    assert sorted(list_findings(rows)) == [(name, "swap", True) for name in sorted(names)]


def test_the_bank_and_not_the_schema_sets_the_expectation():
    habits = [AMOUNT * 100, pl.col("risk") * None, replace_values("age_days", -999)]
    profile = profile_rows(TRAINING_ROWS.with_columns(habits), FRAUD_ROWS.with_columns(habits))

    assert list_findings(create_rows(300).with_columns(habits), profile) == []
    assert list_findings(create_rows(300), profile) == [
        ("amount", "unit", True),
        ("risk", "missing", False),
    ]


def test_schema_alone_finds_what_it_can_and_ranks_it():
    rows = create_rows(300).with_columns(
        (AMOUNT * 100).round(),
        pl.col("risk") * None,
        replace_values("age_days", -999),
        pl.col("country") + "A",
    )

    assert list_findings(TRAINING_ROWS, profile=None) == []
    assert list_findings(create_rows(300, is_fraud=True), profile=None) == []
    assert list_findings(rows, profile=None) == [
        ("amount", "unit", True),
        ("country", "codes", True),
        ("age_days", "sentinel", True),
        ("risk", "missing", False),
    ]


def test_schema_alone_tells_drained_values_from_a_smaller_unit():
    rows, is_drained = create_rows(300), pl.int_range(pl.len()) % 3 > 0
    drained_rows = rows.with_columns(replace_values("amount", AMOUNT / 1000, is_drained))

    assert list_findings(drained_rows, profile=None) == []
    assert list_findings(rows.with_columns(AMOUNT / 100), profile=None) == [
        ("amount", "unit", True)
    ]


def test_extreme_numbers_are_checked_without_an_error():
    rows = create_rows(4).with_columns(amount=pl.Series([np.inf, -np.inf, 1e308, 5e-324]))
    assert list_findings(rows) == [("amount", "range", False)]


def test_profile_holds_no_value_and_cannot_confirm_one():
    text = PROFILE.model_dump_json().lower()
    merchants = PROFILE.columns["merchant"].values
    bits = json.loads(PROFILE.model_dump_json())["columns"]["merchant"]["values"]["bucket_bits"]
    match_count = sum(merchants.contains_code(f"stranger {index}") for index in range(1000))

    assert not any(word in text for word in ("miller", "springfield", "1080", "1166"))
    assert str(TRAINING_ROWS["amount"].max()) not in text
    assert len(base64.urlsafe_b64decode(bits)) < 300
    assert match_count > 100


def test_few_rows_are_left_out_of_the_profile():
    assert profile_rows(TRAINING_ROWS, FRAUD_ROWS[:3]) == profile_rows(
        TRAINING_ROWS, FRAUD_ROWS[:0]
    )
    assert profile_rows(TRAINING_ROWS[:10], FRAUD_ROWS[:3]).columns == {}


def test_sample_is_bounded_uniform_and_independent_of_the_batches():
    frame, samples = pl.DataFrame({"index": range(100_000)}), []
    for batch_row_count in (7_000, 100_000):
        sampler = RowSampler()
        for batch in frame.iter_slices(batch_row_count):
            sampler.add_rows(batch)
        samples.append(sampler.sample["index"])

    assert samples[0].equals(samples[1])
    assert len(samples[0]) == 20_000
    assert samples[0].mean() == pytest.approx(50_000, rel=0.02)


def test_other_members_of_the_same_public_code_list_are_not_refused():
    rows = create_rows(500).with_columns(
        pl.col("country").replace(["DE", "GB", "US"], ["FR", "IT", "ES"])
    )
    assert list_findings(rows) == [("country", "codes", False)]


@pytest.mark.parametrize("profile", [PROFILE, None])
def test_one_time_of_day_on_many_dates_is_reported(profile):
    """Local midnight in UTC is 22:00 or 23:00, depending on the season."""
    index = pl.int_range(pl.len())
    start = pl.datetime(2026, 1, 5, 22, time_unit="ms") + pl.duration(hours=index // 40)
    rows = create_rows(60)
    assert list_findings(rows.with_columns(time=start), profile) == []
    rows = rows.with_columns(time=start + pl.duration(days=index))
    assert list_findings(rows, profile) == [("time", "time", profile is not None)]
