"""The search for stored spellings agrees with hash_ids, and spares it most hashes."""

import numpy as np
import polars as pl
import pytest

from ringvet.bank.rows import id_keys
from ringvet.bank.rows.hashing import hash_ids
from ringvet.bank.rows.id_keys import IdResolver
from ringvet.bank.rows.id_search import IdSearch

ID_KEY, SCHEMA_VERSION = bytes(range(32)), 4
MAX_MESSAGE_BYTES = 1024


def test_search_finds_exactly_the_stored_ids_of_every_length():
    """A message has up to 9 bytes more than the first text."""
    sizes = range(MAX_MESSAGE_BYTES - 9, -1, -1)
    texts = [pl.Series([None, "é" * (size // 2) + "x" * (size % 2), "a"]) for size in sizes]
    suffix = pl.Series(["1", "ab", None])
    combinations = np.array([[index, len(texts)] for index in range(len(texts))])
    ids = pl.DataFrame({"first": [item[1] for item in texts], "second": "ab"})
    keys = pl.Series(hash_ids(ids, ID_KEY))
    for is_stored in (np.arange(len(keys)) % 2 == parity for parity in (0, 1)):
        search = IdSearch(ID_KEY, keys.filter(is_stored))

        is_found = search.mask_combinations([*texts, suffix], combinations)

        assert is_found.tolist() == is_stored.tolist()


@pytest.mark.parametrize("size", [*range(1018, 1022), 5000])
def test_search_misses_no_id_around_the_longest_message(size):
    ids = pl.DataFrame({"id": ["a", "b" * size]})
    search = IdSearch(ID_KEY, pl.Series(hash_ids(ids[1:], ID_KEY)))
    assert search.mask_combinations([ids["id"]], np.array([[0]])).tolist() == [True]


@pytest.mark.parametrize("row_index", [0, 127, 128, 599])
def test_search_covers_every_row(row_index):
    ids = pl.DataFrame({"id": list(map(str, range(600)))})
    search = IdSearch(ID_KEY, pl.Series(hash_ids(ids[row_index], ID_KEY)))
    is_found = search.mask_combinations([ids["id"] + "x", ids["id"]], np.array([[0], [1]]))
    assert is_found.tolist() == [False, True]


def test_large_file_finds_rare_spellings_with_few_hashes_for_each_id(monkeypatch):
    """Each id has about 200 equal spellings, and the ambiguous ones take 230,000 hashes."""
    row_count, hash_counts = 21_000, []
    ids = pl.select(number=pl.int_range(row_count).cast(pl.String), time=pl.lit("2026-01-01 09:00"))
    stored_ids = pl.DataFrame(
        {
            "number": ["1." + "0" * 38, "20999"],
            "time": ["2026-01-01 09:00:00.000", "2026-01-01T09:00:00.0000000"],
        }
    )
    stored_keys = hash_ids(stored_ids, ID_KEY)

    def count_hashes(ids, id_key):
        hash_counts.append(ids.height)
        return hash_ids(ids, id_key)

    monkeypatch.setattr(id_keys, "hash_ids", count_hashes)

    keys = IdResolver(ID_KEY, SCHEMA_VERSION, pl.Series(stored_keys)).resolve_keys(ids)

    assert keys[[1, -1]].tolist() == stored_keys.tolist()
    assert len(set(keys)) == row_count
    assert sum(hash_counts) < 20 * row_count
