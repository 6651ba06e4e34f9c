"""Wide files, and the limits on a schema's size."""

import re
from functools import partial

import numpy as np
import polars as pl
import pytest

from ringvet.consortium.authority import Authority
from ringvet.consortium.documents import EnrolmentError
from ringvet.consortium.founding import found_consortium
from ringvet.consortium.kits import PrivateKeys
from ringvet.data import inference
from ringvet.data.errors import SchemaError
from ringvet.data.inference import infer_schema
from ringvet.data.inference.vocabulary import VocabularyLimits
from ringvet.data.schema import CategoricalColumn, Schema, load_schema, save_schema
from ringvet.ledger.ledger import MAX_ENTRY_BYTES
from ringvet.protocol.identity import Role
from ringvet.protocol.rules import RingRules

LONG_LEVELS = tuple(f"{index} {'x' * 1000}" for index in range(2200))


@pytest.mark.parametrize(
    ("values", "shared"), [(LONG_LEVELS, ["shop"]), ([f"s{i}" for i in range(9000)], [])]
)
def test_inference_refuses_an_oversized_schema(tmp_path, values, shared):
    pl.DataFrame({"shop": values}).with_columns(y=0).write_parquet(tmp_path / "a.parquet")
    limits = VocabularyLimits(max_level_count=10**6, min_level_row_count=1)

    with pytest.raises(SchemaError, match=r"too large.*--max-levels"):
        infer_schema(
            [tmp_path / "a.parquet"], "y", categorical=["shop"], shared=shared, limits=limits
        )


@pytest.mark.parametrize("fields", [{"levels": LONG_LEVELS}, {"bucket_count": 10**12}])
def test_oversized_schema_file_is_refused(tmp_path, fields):
    schema = Schema(version=2, label="y", columns=(CategoricalColumn(name="shop", **fields),))
    save_schema(schema, tmp_path / "schema.toml")

    with pytest.raises(SchemaError, match=r"schema\.toml is too large.*--max-levels"):
        load_schema(tmp_path / "schema.toml")


def test_charter_that_the_ledger_cannot_hold_is_refused():
    requests = [PrivateKeys().create_request(name, Role.BANK, None) for name in "ab"]
    requests.append(PrivateKeys().create_request("r", Role.REPLICA, "127.0.0.1:1"))
    settings_json = "x" * (MAX_ENTRY_BYTES - 1000)

    with pytest.raises(EnrolmentError, match=r"too large.*--max-levels"):
        found_consortium(Authority.create(), requests, RingRules(lap_count=1), settings_json, 0)


def test_too_many_founders_are_told_how_many_fit():
    keys = PrivateKeys()
    requests = [keys.create_request("r", Role.REPLICA, "127.0.0.1:1")]
    requests += (keys.create_request(f"bank-{index}", Role.BANK, None) for index in range(3000))
    found = partial(found_consortium, rules=RingRules(lap_count=1), settings_json="{}", seed=0)

    with pytest.raises(EnrolmentError, match=r"3,001 members.*member admit") as failure:
        found(Authority.create(), requests)

    max_count = int(re.search(r"at most (\d+),(\d+)", str(failure.value)).expand(r"\1\2"))
    assert len(found(Authority.create(), requests[:max_count])[1]) == max_count >= 2000


def test_sample_and_buckets_of_a_wide_file_are_bounded(tmp_path, monkeypatch):
    rng = np.random.default_rng(0)
    frame = pl.DataFrame(np.char.mod("shop %d", rng.integers(0, 100, (2000, 40))))
    frame.with_columns(y=pl.Series(rng.random(2000) < 0.5)).write_csv(tmp_path / "a.csv")
    sample_file, samples = inference.sample_file, []

    def record_sample(*arguments):
        samples.append(sample_file(*arguments))
        return samples[-1]

    monkeypatch.setattr(inference, "SAMPLE_CELL_COUNT", 20_000)
    monkeypatch.setattr(inference, "sample_file", record_sample)
    schema = infer_schema([tmp_path / "a.csv"], "y").schema

    assert 15_000 < np.prod(samples[0].batch.frame.shape) < 25_000
    assert len(schema.columns) == 40
    assert {column.bucket_count for column in schema.columns} == {32}


def test_parquet_file_read_in_passes_gives_the_schema_of_its_csv_copy(tmp_path, monkeypatch):
    rng = np.random.default_rng(0)
    frame = pl.DataFrame(rng.lognormal(size=(2000, 70)).round(2))
    frame = frame.with_columns(y=pl.Series(rng.random(2000) < 0.1))
    frame.write_csv(tmp_path / "a.csv")
    frame.write_parquet(tmp_path / "a.parquet")
    monkeypatch.setattr(inference, "SAMPLE_ROW_COUNT", 300)

    assert infer_schema([tmp_path / "a.parquet"], "y") == infer_schema([tmp_path / "a.csv"], "y")


def test_rare_values_count_toward_the_bucket_budget_unless_their_column_is_left_out(tmp_path):
    values = ["common"] * 300 + [f"rare {index}" for index in range(700)]
    frame = pl.DataFrame({"a": values, "b": values, "c": values}).with_row_index("memo")
    frame.with_columns(pl.format("note {}", "memo").alias("memo"), y=0).write_csv(
        tmp_path / "a.csv"
    )

    schema = infer_schema([tmp_path / "a.csv"], "y").schema
    assert [column.bucket_count for column in schema.columns] == [128] * 3
