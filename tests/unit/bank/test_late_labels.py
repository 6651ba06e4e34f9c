"""Unlabelled rows count as legitimate once they are old, and recent fraud teaches only fraud."""

from datetime import timedelta

import polars as pl
import pytest
import torch

from ringvet.data.encoding import encode_features
from ringvet.model.ensemble.local_model import train_local_model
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
