"""Sampling from the encoded copy of a file."""

import os
import stat

import pytest
import torch
from torch.testing import assert_close

from ringvet.data import cache
from ringvet.data.dataset import Dataset, open_dataset
from ringvet.data.errors import DataError
from ringvet.data.loading import iterate_batches
from ringvet.data.schema import NumericColumn, Schema

SCHEMA = Schema(label="y", columns=(NumericColumn(name="a"), NumericColumn(name="b")))


@pytest.fixture
def path(tmp_path):
    lines = [f"{index / 100},{int(index % 10 == 0)},{int(index % 10 == 0)}" for index in range(200)]
    (tmp_path / "bank.csv").write_text("\n".join(["a,b,y", *lines]))
    return tmp_path / "bank.csv"


@pytest.fixture
def cache_directory(tmp_path):
    return tmp_path / "cache"


def sample_rows(dataset):
    generator = torch.Generator().manual_seed(0)
    return dataset.sample_fraud(500, generator), dataset.sample_legitimate(3000, generator)


@pytest.mark.parametrize("max_mapped_bytes", [0, 1 << 20])
def test_stored_rows_give_the_same_samples_as_rows_in_memory(
    path, cache_directory, monkeypatch, max_mapped_bytes
):
    monkeypatch.setattr(cache, "MAX_MAPPED_BYTES", max_mapped_bytes)
    [(rows, labels)] = iterate_batches(path, SCHEMA)
    dataset = open_dataset(path, SCHEMA, cache_directory)
    fraud_rows, legitimate_rows = sample_rows(dataset)

    assert (dataset.row_count, dataset.fraud_count, dataset.legitimate_count) == (200, 20, 180)
    assert fraud_rows[:, 1].all() and not legitimate_rows[:, 1].any()
    assert len(legitimate_rows[:, 0].unique()) == 180
    assert_close((fraud_rows, legitimate_rows), sample_rows(Dataset.from_tensors(rows, labels)))


@pytest.mark.parametrize(("text", "expected_count"), [("a,b,y\n", 0), ("a,b,y\n1,2,0\n", 3000)])
def test_absent_class_gives_no_rows(path, cache_directory, text, expected_count):
    path.write_text(text)
    fraud_rows, legitimate_rows = sample_rows(open_dataset(path, SCHEMA, cache_directory))
    assert (fraud_rows.shape, legitimate_rows.shape) == ((0, 2), (expected_count, 2))


def test_cache_is_private_and_reused(path, cache_directory):
    open_dataset(path, SCHEMA, cache_directory)
    [entry] = cache_directory.glob("*.rows")
    os.utime(entry, ns=(0, 0))
    open_dataset(path, SCHEMA, cache_directory)

    assert entry.stat().st_mtime_ns == 0
    assert stat.S_IMODE(entry.stat().st_mode) == 0o600
    assert stat.S_IMODE(cache_directory.stat().st_mode) == 0o700


def test_edit_that_keeps_size_and_modification_time_invalidates_the_cache(path, cache_directory):
    old_dataset = open_dataset(path, SCHEMA, cache_directory)
    old_samples, status = sample_rows(old_dataset), path.stat()
    path.write_text(path.read_text().replace(",1,1", ",1,0"))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))

    assert open_dataset(path, SCHEMA, cache_directory).fraud_count == 0
    assert len(list(cache_directory.glob("*.rows"))) == 1
    assert_close(sample_rows(old_dataset), old_samples)


def test_schema_change_invalidates_the_cache(path, cache_directory):
    open_dataset(path, SCHEMA, cache_directory)
    schema = Schema(label="y", columns=(SCHEMA.columns[0], NumericColumn(name="b", scale=2)))
    fraud_rows, _ = sample_rows(open_dataset(path, schema, cache_directory))
    assert (fraud_rows[:, 1] == 0.5).all()


@pytest.mark.parametrize(
    "corrupt",
    [
        lambda data: b"",
        lambda data: data[:-8],
        lambda data: data[:-8] + b"\xff" * 8,
        lambda data: data.replace(b'"legitimate_count":180', b'"legitimate_count":170'),
    ],
)
def test_corrupt_cache_is_rebuilt(path, cache_directory, corrupt):
    expected_samples = sample_rows(open_dataset(path, SCHEMA, cache_directory))
    [entry] = cache_directory.glob("*.rows")
    entry.write_bytes(corrupt(entry.read_bytes()))
    assert_close(sample_rows(open_dataset(path, SCHEMA, cache_directory)), expected_samples)


def test_invalid_file_leaves_no_rows_in_the_cache(path, cache_directory):
    path.write_text("a,b,y\n1,2,maybe\n")
    with pytest.raises(DataError, match="row 2"):
        open_dataset(path, SCHEMA, cache_directory)
    assert [entry.suffix for entry in cache_directory.iterdir()] == [".lock"]


def test_cached_rows_are_transformed_once_unless_their_class_is_too_large(monkeypatch):
    monkeypatch.setattr("ringvet.data.dataset.MAX_MAPPED_BYTES", 400)
    monkeypatch.setattr("ringvet.data.dataset._HASHED_VALUE_COUNT", 14)
    monkeypatch.setattr("ringvet.data.dataset._MAX_CACHED_VALUE_COUNT", 0)
    rows, transformed_counts = torch.arange(200.0).view(100, 2), []

    def negate_rows(values, keys):
        transformed_counts.append(len(values))
        return -values

    dataset = Dataset.from_tensors(rows, torch.arange(100) < 20).map_rows(negate_rows).cache_rows()
    transformed_counts.clear()

    assert torch.equal(dataset.get_first_rows(100, 100)[0], -rows)
    assert transformed_counts == [80]
