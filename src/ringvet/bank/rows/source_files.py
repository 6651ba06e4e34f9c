"""Reads a file of rows, labels or ids in one pass, into the form in which it is stored."""

import os
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.bank.rows import batch_files
from ringvet.bank.rows.hashing import hash_ids, hash_values
from ringvet.bank.rows.history import KEY, LABEL
from ringvet.bank.rows.manifest import SECONDS_PER_DAY, Batch, BatchKind
from ringvet.data.encoding import SOURCE_TYPES, encode_features
from ringvet.data.file_lists import list_tables
from ringvet.data.format import FileFormat
from ringvet.data.options import InputOptions
from ringvet.data.parsing.ids import parse_ids, reject_conflicting_ids
from ringvet.data.reading import FileReader, RowBatch, iterate_label_batches
from ringvet.data.schema import Schema
from ringvet.data.split import hash_rows, number_copies
from ringvet.data.tables import open_table
from ringvet.protocol.document import compute_digest

_MAX_OUTLIER_SHARE, _MAX_GAP_SECONDS = 0.01, 27 * SECONDS_PER_DAY


@dataclass(frozen=True)
class ParsedFile:
    """index has the columns of batch_files.INDEX_SCHEMA, with nulls in split_hash."""

    index: pl.DataFrame
    values_digest: str | None = None
    format: FileFormat | None = None
    newest_unix_seconds: int | None = None
    """None unless the file has transaction times."""


def parse_row_file(
    path: Path, schema: Schema, options: InputOptions, id_key: bytes | None, directory: Path
) -> ParsedFile:
    """Write the values of path to directory. Without id_key, a row's values give its key."""
    formats: list[FileFormat] = []
    founding, names = schema.founding_schema, schema.required_source_names
    kinds = {column.source: column.kind for column in schema.columns}
    types = pl.Schema(
        {name: SOURCE_TYPES[kinds[name]] for name in names + schema.optional_source_names}
    )
    time_names = [name for name in names if types[name].is_temporal()]
    indexes = [pl.DataFrame(schema=batch_files.INDEX_SCHEMA)]
    times = [pl.DataFrame(schema=dict.fromkeys(time_names, pl.Int64))]

    def iterate_batches() -> Iterator[RowBatch]:
        for table_path in list_tables(path):
            stored_format = formats[-1] if formats else options.stored_format
            reader = FileReader(table_path, schema, options.attach_format(stored_format))
            yield from reader.iterate_batches()
            formats.append(reader.resolved_format)

    def iterate_values() -> Iterator[pl.DataFrame]:
        yield pl.DataFrame(schema=types)
        for batch in iterate_batches():
            features = pl.DataFrame([batch.features[name].cast(types[name]) for name in types])
            columns = {
                "key": hash_ids(batch.ids, id_key) if id_key else None,
                "label": batch.labels,
                "value_hash": hash_values(features[list(names)]),
                "encoded_hash": hash_rows(encode_features(batch.features, founding)),
            }
            indexes.append(batch_files.complete_index(pl.DataFrame(columns)))
            times.append(pl.DataFrame([features[name].dt.epoch("s") for name in time_names]))
            yield features

    values_digest = batch_files.write_frames(directory, iterate_values())
    index, (seconds, newest) = pl.concat(indexes), _choose_transaction_times(pl.concat(times))
    if not id_key:
        index = index.with_columns(key=number_copies(index["value_hash"].to_numpy()))
    reject_conflicting_ids(path, index, options)
    index = index.with_columns(unix_seconds=pl.lit(seconds, pl.Int64))
    return ParsedFile(index, values_digest, formats[-1], newest)


def parse_label_file(path: Path, label: str, options: InputOptions, id_key: bytes) -> ParsedFile:
    """A row with an empty label says nothing, and is left out."""
    frames = [pl.DataFrame(schema=batch_files.INDEX_SCHEMA)]
    for batch in iterate_label_batches(path, label, options):
        frame = pl.DataFrame({"key": hash_ids(batch.ids, id_key), "label": batch.labels})
        frames.append(batch_files.complete_index(frame))
    reject_conflicting_ids(path, index := pl.concat(frames), options)
    return ParsedFile(index.drop_nulls("label"))


def parse_id_file(path: Path, options: InputOptions, id_key: bytes) -> ParsedFile:
    names, keys = options.id_columns, [np.empty(0, np.uint64)]
    for batch in open_table(path, options, names).iterate_batches(names):
        keys.append(hash_ids(parse_ids(batch, names), id_key))
    index = pl.DataFrame({"key": np.unique(np.concatenate(keys))})
    return ParsedFile(batch_files.complete_index(index))


def _choose_transaction_times(times: pl.DataFrame) -> tuple[pl.Series | None, int | None]:
    """Return the column that dates the transactions, and its newest time.

    A birth date is earlier than the transaction, and an expiry date is in the future. So it is
    the column with the latest median in the past. Local time may be up to a day ahead of UTC.
    """
    limit = int(time.time()) + SECONDS_PER_DAY
    columns = [column for column in times if column.count()]
    if not columns:
        return None, None
    medians = np.array([column.median() for column in columns])
    column = columns[int(np.where(medians <= limit, medians, -medians).argmax())]
    known = column.drop_nulls().to_numpy()
    # A few placeholders, such as 9999-12-31, must not age every other row.
    known = known[known <= limit] if np.median(known) <= limit else known
    newest = _find_newest_time(known)
    return column.fill_null(newest).clip(upper_bound=int(known.max())), newest


def _find_newest_time(seconds: NDArray[np.int64]) -> int:
    """Skip the last few times if they follow a long gap, as a mistyped year does."""
    tail = np.sort(seconds[seconds >= np.quantile(seconds, 1 - _MAX_OUTLIER_SHARE, method="lower")])
    gap_indexes = np.flatnonzero(np.diff(tail) > _MAX_GAP_SECONDS)
    return int(tail[gap_indexes[0] if len(gap_indexes) else -1])


def _digest_index(index: pl.DataFrame) -> str:
    content = index.select(
        KEY, pl.col("value_hash").fill_null(0), LABEL.cast(pl.UInt64).fill_null(2)
    )
    return compute_digest(content.unique("key").sort("key").to_numpy(order="c").tobytes())


def describe_batch(
    schema: Schema,
    kind: BatchKind,
    path: Path,
    source_digest: str,
    options: InputOptions,
    parsed: ParsedFile,
) -> Batch:
    has_times = any(column.kind == "time" for column in schema.founding_schema.columns)
    return Batch(
        kind=kind,
        source_name=os.fsencode(path.name).decode(errors="backslashreplace"),
        source_digest=source_digest,
        content_digest=_digest_index(parsed.index),
        input=options,
        format=parsed.format,
        clock_unix_seconds=parsed.newest_unix_seconds if has_times else int(time.time()),
        values_digest=parsed.values_digest,
    )
