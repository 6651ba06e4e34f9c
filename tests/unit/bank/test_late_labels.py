"""Unlabelled rows count as legitimate once they are old, and recent fraud teaches only fraud."""

from datetime import timedelta

import numpy as np
import polars as pl
import pytest
import torch
from pydantic import ValidationError

from ringvet.bank.doctor import check_settled_rows
from ringvet.bank.local_model_store import load_or_train_local_model
from ringvet.bank.rows import store
from ringvet.data.encoding import encode_features
from ringvet.model.ensemble.local_model import LocalModel, train_local_model
from tests.support.bank_rows import SCHEMA, StoredBank, generate_days

DELAY_DAYS = 20


@pytest.fixture
def bank(tmp_path):
    return StoredBank(tmp_path, label_delay_days=DELAY_DAYS)


def test_unlabelled_rows_count_as_legitimate_after_the_delay(bank):
    bank.import_rows((rows := generate_days(0, 30)).drop("fraud"))
    mature_count = (rows["time"] <= rows["time"].max() - timedelta(DELAY_DAYS)).sum()
    assert bank.load_rows().create_dataset().legitimate_count == mature_count

    bank.import_rows(generate_days(30 + DELAY_DAYS).drop("fraud"))
    assert bank.load_rows().create_dataset().legitimate_count == rows.height


def test_confirmed_fraud_counts_at_once_and_pending_rows_measure_no_quality(bank):
    bank.import_rows((rows := generate_days(0, 40)).drop("fraud"))
    bank.import_labels(rows.filter(fraud=1), 1)
    stored = bank.load_rows()
    dataset, settled = stored.create_dataset(), stored.create_settled_dataset()

    assert dataset.fraud_count == settled.fraud_count == rows["fraud"].sum()
    assert settled.legitimate_count == stored.index.filter("is_mature")["label"].null_count()
    assert (
        dataset.split_rows(0.5)[1].legitimate_count == settled.split_rows(0.5)[1].legitimate_count
    )
    assert len(stored.select_recent(300)[1]) == 300


def test_value_that_only_recent_rows_have_is_not_learnt_as_fraud(bank):
    """Shop c opens during the delay, and has the same fraud rate as the others."""
    old, recent = generate_days(0, 40), generate_days(40, DELAY_DAYS)
    rows = pl.concat([old.with_columns(pl.col("shop").replace("c", "a")), recent])
    bank.import_rows(rows.drop("fraud"))
    bank.import_labels(rows.filter(fraud=1), 1)
    later = generate_days(60, 10)

    def compute_excess_logit(dataset):
        model = train_local_model(dataset, SCHEMA.level_counts)
        logits = model.compute_logits(torch.from_numpy(encode_features(later, SCHEMA))).numpy()
        is_new = (later["shop"] == "c").to_numpy()
        return logits[is_new].mean() - logits[~is_new].mean()

    assert abs(compute_excess_logit(bank.load_rows().create_dataset())) < 1
    assert compute_excess_logit(bank.load_rows().create_settled_dataset()) > 3


def test_unreported_fraud_of_a_known_pattern_is_not_trained_as_legitimate(bank):
    """Every large amount is fraud, and a third of the recent ones are not reported yet."""
    rows = generate_days(0, 60).with_columns(fraud=pl.col("amount") > 100)
    is_reported = (pl.int_range(pl.len()) < 40 * 200) | (pl.col("age") > 38)
    bank.import_rows(rows.drop("fraud"))
    bank.import_labels(rows.filter("fraud", is_reported), 1)
    stored = bank.load_rows()

    values, is_fraud = stored.create_dataset().get_first_rows(10**6, 10**6)

    assert rows.filter(stored.index["is_control"])["fraud"].sum() > 20
    assert values[~is_fraud, 0].max() <= values[is_fraud, 0].min() + 0.1


NEW_FEATURES = {
    "noise_column": lambda is_new, day: pl.when(is_new).then(pl.col("age")),
    "new_code": lambda is_new, day: pl.when(is_new).then(80).otherwise(20),
    "growing_counter": lambda is_new, day: pl.when(is_new).then(day).otherwise(day % 60),
}
"""Each replaces the age, which says nothing about fraud."""


def generate_noisy_days(first_day, day_count, burst_period):
    """Fraud is likelier at a high amount, and only on every burst_period-th day: 2% in all."""
    rows = generate_days(first_day, day_count, rows_per_day=300)
    rng = np.random.default_rng([first_day, 1])
    days = first_day + np.arange(rows.height) // 300
    is_fraud = (rng.random(rows.height) < 0.02 * burst_period) & ((days - 1) % burst_period == 0)
    amounts = rng.lognormal(3 + 2 * is_fraud, 1).round(2)
    return rows.with_columns(day=days, amount=amounts, fraud=is_fraud.astype(int))


@pytest.mark.parametrize("burst_period", [1, 5], ids=["steady_fraud", "bursts_of_fraud"])
@pytest.mark.parametrize("create_feature", NEW_FEATURES.values(), ids=NEW_FEATURES)
def test_new_feature_keeps_the_false_positive_rate(
    tmp_path, monkeypatch, create_feature, burst_period
):
    monkeypatch.setattr(store, "load_id_key", lambda _: bytes(32))  # It selects the control rows.
    bank, day = StoredBank(tmp_path, label_delay_days=40), pl.col("day")
    rows = generate_noisy_days(0, 100, burst_period)
    rows = rows.with_columns(age=create_feature(day >= 60, day))
    bank.import_rows(rows.drop("fraud", "day"))
    bank.import_labels(rows.filter(fraud=1), 1)
    later = generate_noisy_days(100, 100, burst_period).filter(fraud=0)

    model = LocalModel.from_bytes(load_or_train_local_model(bank.config, SCHEMA).model)

    old, new = (
        model.compute_logits(encode_features(later.with_columns(age=feature), SCHEMA))
        for feature in (create_feature(pl.lit(is_new), 60 + day % 60) for is_new in (False, True))
    )
    assert 0.01 / 1.5 < (new > np.quantile(old, 0.99)).mean() < 0.01 * 1.5


def test_retention_under_which_no_row_matures_is_refused(tmp_path):
    with pytest.raises(ValidationError, match=r"retention_days = 90 .* label_delay_days = 90"):
        StoredBank(tmp_path, retention_days=90)


def test_doctor_names_the_label_delay_until_enough_rows_are_settled(bank):
    bank.import_rows((rows := generate_days(0, DELAY_DAYS)).drop("fraud"))
    bank.import_labels(rows.filter(fraud=1), 1)
    (finding,) = check_settled_rows(bank.config)
    assert finding.cause == "rows_unsettled"
    assert f"label_delay_days = {DELAY_DAYS}" in finding.message

    bank.import_rows(generate_days(DELAY_DAYS + 6).drop("fraud"))
    assert not list(check_settled_rows(bank.config))
