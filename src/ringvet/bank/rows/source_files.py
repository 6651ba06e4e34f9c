"""Reads a file of rows, labels or ids in one pass, into the form in which it is stored."""

import math
import os
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import polars as pl

from ringvet.bank.rows import batch_files
from ringvet.bank.rows.added_values import hash_added_values
from ringvet.bank.rows.clock import MAX_OUTLIER_SHARE, find_newest_time, has_time_column
from ringvet.bank.rows.hashing import hash_values, normalize_codes
from ringvet.bank.rows.history import ALIAS_VALUE_HASH, KEY, LABEL
from ringvet.bank.rows.id_keys import IdResolver
from ringvet.bank.rows.manifest import SECONDS_PER_DAY, Batch, BatchKind
from ringvet.bank.rows.unread_columns import digest_other_columns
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

_HASH_TYPES = {"added_hash": pl.UInt32(), "code_hash": pl.UInt64()}
_CANONICAL_KEY_TYPE = {"canonical_key": pl.UInt64()}


@dataclass(frozen=True)
class ParsedFile:
    """index has the columns of batch_files.INDEX_SCHEMA, with nulls in split_hash.

    For rows, it also has added_hash, and code_hash: the value_hash of the normalized codes.
    For rows and labels, it has canonical_key, which is null without ids.
    """

    index: pl.DataFrame
    values_digest: str | None = None
    format: FileFormat | None = None
    newest_unix_seconds: int | None = None
    """None unless the file has transaction times."""
    has_label_column: bool = True
    hold_reasons: Sequence[str] = ()


def _resolve_ids(
    resolver: IdResolver | None, ids: pl.DataFrame
) -> tuple[pl.Series | None, pl.Expr]:
    """Return the key and the canonical_key of each of ids."""
    if resolver is None:
        return None, pl.lit(None, pl.UInt64)
    keys = resolver.resolve_keys(ids)
    return pl.Series(keys), pl.lit(pl.Series(resolver.compute_canonical_keys(ids, keys)))


def parse_row_file(
    path: Path, schema: Schema, options: InputOptions, resolver: IdResolver | None, directory: Path
) -> ParsedFile:
    """Write the values of path to directory. Without resolver, a row's values give its key."""
    formats: list[FileFormat] = []
    founding, names = schema.founding_schema, schema.required_source_names
    kinds = {column.source: column.kind for column in schema.columns}
    types = pl.Schema(
        {name: SOURCE_TYPES[kinds[name]] for name in names + schema.optional_source_names}
    )
    time_names = [name for name in names if types[name].is_temporal()]
    index_types = pl.Schema(batch_files.INDEX_SCHEMA | _HASH_TYPES | _CANONICAL_KEY_TYPE)
    indexes, label_columns = [pl.DataFrame(schema=index_types)], []
    times = [pl.DataFrame(schema=dict.fromkeys(time_names, pl.Int64))]

    def iterate_batches() -> Iterator[RowBatch]:
        for table_path in list_tables(path):
            stored_format = formats[-1] if formats else options.stored_format
            reader = FileReader(table_path, schema, options.attach_format(stored_format))
            yield from reader.iterate_batches()
            formats.append(reader.resolved_format)
            label_columns.append(reader.table.has_column(schema.label))

    def iterate_values() -> Iterator[pl.DataFrame]:
        yield pl.DataFrame(schema=types)
        for batch in iterate_batches():
            features = pl.DataFrame([batch.features[name].cast(types[name]) for name in types])
            keys, canonical_keys = _resolve_ids(resolver, batch.ids)
            columns = {
                "key": keys,
                "label": batch.labels,
                "value_hash": hash_values(features[list(names)]),
                "encoded_hash": hash_rows(encode_features(batch.features, founding)),
            }
            index = batch_files.complete_index(pl.DataFrame(columns))
            codes = normalize_codes(features[list(names)], schema) if resolver else None
            code_hashes = index["value_hash"] if codes is None else pl.Series(hash_values(codes))
            added_hashes = hash_added_values(features.drop(names), features.height)
            indexes.append(
                index.with_columns(
                    added_hashes, code_hash=code_hashes, canonical_key=canonical_keys
                )
            )
            times.append(pl.DataFrame([features[name].dt.epoch("s") for name in time_names]))
            yield features

    values_digest = batch_files.write_frames(directory, iterate_values())
    index, (seconds, newest) = pl.concat(indexes), _choose_transaction_times(pl.concat(times))
    if not resolver:
        index = index.with_columns(key=number_copies(index["value_hash"].to_numpy()))
    reject_conflicting_ids(path, index, options)
    index = index.with_columns(unix_seconds=pl.lit(seconds, pl.Int64))
    return ParsedFile(index, values_digest, formats[-1], newest, all(label_columns))


def parse_label_file(
    path: Path, schema: Schema, options: InputOptions, resolver: IdResolver
) -> ParsedFile:
    """A row with an empty label says nothing, and is left out."""
    frames = [pl.DataFrame(schema=batch_files.INDEX_SCHEMA | _CANONICAL_KEY_TYPE)]
    for batch in iterate_label_batches(path, schema.label, options, schema.version):
        keys, canonical_keys = _resolve_ids(resolver, batch.ids)
        frame = batch_files.complete_index(pl.DataFrame({"key": keys, "label": batch.labels}))
        frames.append(frame.with_columns(canonical_key=canonical_keys))
    reject_conflicting_ids(path, index := pl.concat(frames), options)
    return ParsedFile(index.drop_nulls("label"))


def parse_id_file(
    path: Path,
    schema: Schema,
    options: InputOptions,
    resolver: IdResolver,
    has_aliases: bool = False,
) -> ParsedFile:
    """The result has the key of each stored spelling of an id, and then any aliases."""
    names, keys, aliases = options.id_columns, [np.empty(0, np.uint64)], [np.empty(0, np.uint64)]
    for batch in open_table(path, options, names, schema.version).iterate_batches(names):
        keys.append(resolver.find_all_keys(ids := parse_ids(batch, names)))
        if has_aliases:
            aliases.append(resolver.compute_alias_keys(ids))
    index = pl.DataFrame({"key": np.unique(np.concatenate(keys))})
    others = pl.DataFrame({"key": np.setdiff1d(np.concatenate(aliases), index["key"].to_numpy())})
    others = others.with_columns(value_hash=ALIAS_VALUE_HASH)
    return ParsedFile(pl.concat(map(batch_files.complete_index, (index, others))))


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
    newest = find_newest_time(known, math.ceil(MAX_OUTLIER_SHARE * (len(known) - 1)))
    return column.fill_null(newest).clip(upper_bound=int(known.max())), newest


def _digest_index(index: pl.DataFrame, hash_name: str) -> str:
    content = index.select(
        KEY,
        pl.col(hash_name).cast(pl.UInt64).fill_null(0),
        LABEL.cast(pl.UInt64).fill_null(2),
    )
    return compute_digest(content.unique("key").sort("key").to_numpy(order="c").tobytes())


def _compute_table_digests(
    schema: Schema, kind: BatchKind, path: Path, options: InputOptions, index: pl.DataFrame
) -> tuple[str | None, str | None]:
    """Return the table_digest and the canonical_digest."""
    if kind == "deletion" or not options.id_columns:
        return None, None
    feature_names = schema.required_source_names if kind == "rows" else ()
    names = [*options.id_columns, *feature_names, schema.label]
    hash_name = "code_hash" if kind == "rows" else "value_hash"
    other_digest = digest_other_columns(path, options, names)
    digest, canonical_digest = (
        compute_digest(
            (_digest_index(index.with_columns(key=name), hash_name) + other_digest).encode()
        )
        for name in ("key", "canonical_key")
    )
    return digest, None if canonical_digest == digest else canonical_digest


def get_source_name(path: Path) -> str:
    return os.fsencode(path.absolute().name).decode(errors="backslashreplace")


def describe_batch(
    schema: Schema,
    kind: BatchKind,
    path: Path,
    source_digest: str,
    options: InputOptions,
    parsed: ParsedFile,
) -> Batch:
    index, has_times = parsed.index, has_time_column(schema)
    has_added_values = kind == "rows" and (index["added_hash"] != 0).any()
    table_digest, canonical_digest = _compute_table_digests(schema, kind, path, options, index)
    return Batch(
        kind=kind,
        source_name=get_source_name(path),
        source_digest=source_digest,
        content_digest=_digest_index(index, "value_hash"),
        table_digest=table_digest,
        canonical_digest=canonical_digest,
        added_digest=_digest_index(index, "added_hash") if has_added_values else None,
        has_label_column=parsed.has_label_column,
        input=options,
        format=parsed.format,
        clock_unix_seconds=parsed.newest_unix_seconds if has_times else int(time.time()),
        values_digest=parsed.values_digest,
    )
