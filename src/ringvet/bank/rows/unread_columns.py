"""Hashes the columns of a file that are not stored, since they tell two deliveries apart."""

from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import numpy as np
import polars as pl

from ringvet.data.canonical_text import CANONICAL_SCHEMA_VERSION, canonicalize_column
from ringvet.data.errors import DataError
from ringvet.data.file_lists import list_tables
from ringvet.data.names import BOOLEAN_SPELLINGS, MISSING_SPELLINGS, normalize_name
from ringvet.data.options import InputOptions
from ringvet.data.tables import open_table
from ringvet.protocol.document import compute_digest, encode_json

_MULTIPLIER = np.uint64(0x9E37_79B9_7F4A_7C15)
_SLICE_ROW_COUNT = 20_000


def digest_other_columns(path: Path, options: InputOptions, read_names: Sequence[str]) -> str:
    """Return a digest of the values of each column that is not in read_names, in any order.

    An empty column counts as absent. One that cannot be read, such as a list, fails no import.
    """
    sums: dict[str, int] = {}
    read_keys = set(map(normalize_name, read_names))
    for table_path in list_tables(path):
        table = open_table(table_path, options, read_names, CANONICAL_SCHEMA_VERSION)
        keys = list(map(normalize_name, table.header))
        pairs = zip(table.header, keys, strict=True)
        names = [
            name for name, key in pairs if key and key not in read_keys and keys.count(key) == 1
        ]
        with suppress(DataError, pl.exceptions.PolarsError):
            for batch in table.iterate_batches(names, optional_names=names) if names else ():
                for frame in batch.frame.iter_slices(_SLICE_ROW_COUNT):
                    for column in (item for item in frame if not item.dtype.is_nested()):
                        key = normalize_name(column.name)
                        sums[key] = (sums.get(key, 0) + _sum_hashes(column)) % 2**64
    return compute_digest(encode_json({key: value for key, value in sums.items() if value}))


def _normalize_texts(column: pl.Series) -> pl.Series:
    """Return the values that are not missing, in a text that the usual formats have in common."""
    texts = column.cast(pl.String).drop_nulls().str.strip_chars().str.to_lowercase()
    texts = texts.filter(~texts.is_in(list(MISSING_SPELLINGS)))
    texts = texts.replace({text: f"{value:.0f}" for text, value in BOOLEAN_SPELLINGS.items()})
    texts = texts.str.replace(r"^(-?\d+),(\d+)$", "${1}.${2}")
    is_month_first = texts.str.contains(r"^\d\d[/.-](?:1[3-9]|[23]\d)[/.-]\d{4}").any()
    date = "${3}-${1}-${2}" if is_month_first else "${3}-${2}-${1}"
    texts = texts.str.replace(r"^(\d\d)[/.-](\d\d)[/.-](\d{4})\b", date).str.to_uppercase()
    is_float = texts.str.contains(r"^-?\d+(?:\.\d+(?:E[+-]?\d+)?|E[+-]\d+)$")
    numbers = texts.filter(is_float).cast(pl.Float64).cast(pl.String).str.strip_suffix(".0")
    others = canonicalize_column(texts.filter(~is_float))
    return pl.concat([numbers, others])


def _sum_hashes(column: pl.Series) -> int:
    """The hash is stored, so it cannot be that of polars, which may change with its version."""
    texts = _normalize_texts(column)
    if texts.is_empty():
        return 0
    lengths = texts.str.len_bytes().to_numpy().astype(np.int64)
    starts = np.cumsum(lengths) - lengths
    content = np.frombuffer(texts.str.join("").item().encode(), np.uint8)
    powers = np.cumprod(np.full(lengths.max(), _MULTIPLIER))
    offsets = np.arange(len(content)) - np.repeat(starts, lengths)
    hashes = np.add.reduceat(content * powers[offsets], starts)
    for _ in range(2):
        hashes = (hashes ^ hashes >> np.uint64(32)) * _MULTIPLIER
    return int(hashes.sum())
