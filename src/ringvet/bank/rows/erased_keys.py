"""The keys of the rows that have expired, or whose deletion was withdrawn.

Such a row stays erased in every batch whose import time is before the key's until, so a restore or
a repair does not bring it back. Later batches ignore an expired row too, until a forced one has it.
"""

from io import BytesIO
from pathlib import Path
from typing import Literal

import polars as pl

from ringvet.bank.private_files import encode_private_file, read_private_file
from ringvet.bank.rows.history import IS_DELETION, IS_ROW, KEY, History, is_in
from ringvet.protocol.document import Document
from ringvet.storage.files import PRIVATE_FILE_MODE, write_atomically

ERASED_KEY_FILE = "erased-keys.bin"
_SCHEMA = pl.Schema(
    {"key": pl.UInt64, "is_expired": pl.Boolean, "is_alias": pl.Boolean, "until": pl.Int64}
)
"""is_alias is the IS_ALIAS of a withdrawn deletion's event."""
_UNTIL = pl.col("until")


class ErasedKeysHeader(Document):
    version: Literal[1] = 1


def create_erased_keys(
    keys: pl.Series, unix_nanoseconds: int, is_expired: bool, is_alias: bool
) -> pl.DataFrame:
    frame = pl.DataFrame({"key": keys.unique().sort()})
    frame = frame.with_columns(is_expired=is_expired, is_alias=is_alias, until=unix_nanoseconds)
    return frame.cast(_SCHEMA)


def merge_erased_keys(stored: pl.DataFrame, added: pl.DataFrame) -> pl.DataFrame:
    """Return the union. A key may have several records, and each of them applies."""
    known = stored.filter(is_in(KEY, added["key"]))
    return pl.concat([stored, added.join(known, _SCHEMA.names(), "anti", maintain_order="left")])


def read_erased_keys(directory: Path) -> pl.DataFrame | None:
    """Return None if the file is damaged."""
    if content := read_private_file(path := directory / ERASED_KEY_FILE, ErasedKeysHeader):
        return pl.read_parquet(content[1]["table"].tobytes())
    return None if path.exists() else pl.DataFrame(schema=_SCHEMA)


def load_erased_keys(directory: Path) -> pl.DataFrame:
    """A damaged file is logged, and counts as empty."""
    keys = read_erased_keys(directory)
    return pl.DataFrame(schema=_SCHEMA) if keys is None else keys


def store_erased_keys(directory: Path, erased_keys: pl.DataFrame) -> None:
    erased_keys.write_parquet(buffer := BytesIO(), compression="lz4", statistics=False)
    content = encode_private_file(ErasedKeysHeader(), table=buffer.getvalue())
    write_atomically(directory / ERASED_KEY_FILE, content, PRIVATE_FILE_MODE)


def list_ignored_keys(
    known: pl.DataFrame, erased_keys: pl.DataFrame, import_time: int, is_forced: bool
) -> tuple[pl.Series, pl.Series]:
    """Return the deleted and the expired keys for a batch. known has the events of its ids."""
    is_earlier = import_time < _UNTIL
    is_absent = ~is_in(KEY, known.filter(IS_ROW)["key"]) & (not is_forced)
    deleted = erased_keys.filter(~pl.col("is_expired") & is_earlier)["key"]
    expired = erased_keys.filter(pl.col("is_expired") & (is_earlier | is_absent))["key"]
    return pl.concat([known.filter(IS_DELETION)["key"], deleted]), expired


def mask_erased_events(history: History, erased_keys: pl.DataFrame) -> pl.Series:
    """Return which events of history a deletion or erased_keys covers."""
    times = pl.Series([batch.import_unix_nanoseconds for batch in history.batches], dtype=pl.Int64)
    events = history.events.select("key", "kind", "is_forced").with_row_index()
    events = events.with_columns(import_time=times.gather(history.events["batch"]))
    pairs = events.join(erased_keys, on="key")
    is_earlier, is_forced = pl.col("import_time") < _UNTIL, pl.col("is_forced")
    is_imported_again = (IS_ROW & is_forced & ~is_earlier).any().over("key", "until")
    erased = pairs.filter(is_earlier | (pl.col("is_expired") & ~is_forced & ~is_imported_again))
    is_deleted = is_in(KEY, events.filter(IS_DELETION)["key"])
    return events.select(is_deleted | is_in(pl.col("index"), erased["index"])).to_series()
