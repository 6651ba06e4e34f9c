"""Reducing the types of Parquet and of frames to number, datetime, text, null and nested."""

import re
from decimal import Decimal

import polars as pl
import pyarrow

from ringvet.data.canonical_text import CANONICAL_SCHEMA_VERSION, UUID_PATTERN
from ringvet.data.format import list_time_zones
from ringvet.data.tables.base import RawBatch

# The years 0 to 10,000, as days since 1970. polars panics when it formats dates far outside them.
_DAY_RANGE = (-719_528, 2_933_262)


def import_array(array: pyarrow.Array, schema_version: int) -> pl.Series:
    """Return array with a simple type. polars knows no zone such as "+05:30".

    Before CANONICAL_SCHEMA_VERSION, models and stores have hashed a UUID as bytes, and a time with
    such a zone without its fraction of a second.
    """
    is_canonical = schema_version >= CANONICAL_SCHEMA_VERSION
    if is_canonical and array.type == pyarrow.uuid():
        digits = pl.Series(array.storage).bin.encode("hex")
        return digits.str.replace(UUID_PATTERN, "$1-$2-$3-$4-$5")
    if isinstance(array.type, pyarrow.BaseExtensionType):
        return import_array(array.storage, schema_version)
    if pyarrow.types.is_nested(array.type):
        # Only the presence of a value is used, and its items may have types that polars lacks.
        values = pl.Series([["..."]]).new_from_index(0, len(array))
        return values.zip_with(pl.Series(array.is_valid()), values.clear(len(array)))
    if pyarrow.types.is_decimal256(array.type):
        text = pl.Series(array.cast(pyarrow.string()))
        exponents = text.filter(text.str.contains("E")).unique() if is_canonical else ()
        return text.replace({item: f"{Decimal(item):f}" for item in exponents})
    if (zone := getattr(array.type, "tz", None)) and zone not in list_time_zones():
        utc_times = pl.Series(array.cast(pyarrow.timestamp(array.type.unit)))
        if match := re.fullmatch(r"(?:UTC)?(([+-])(\d\d):?(\d\d))", zone):
            local_times = utc_times.dt.offset_by(f"{match[2]}{match[3]}h{match[4]}m".lstrip("+"))
            return local_times.dt.to_string(f"%Y-%m-%dT%H:%M:%S{'%.f' * is_canonical}{match[1]}")
        return utc_times.dt.replace_time_zone("UTC")
    return simplify_column(pl.Series(array))


def simplify_column(values: pl.Series) -> pl.Series:
    dtype = values.dtype
    if dtype == pl.Duration:
        return values.dt.total_seconds(fractional=True)
    if dtype == pl.Date:
        days = values.to_physical()
        text = values.set(~days.is_between(*_DAY_RANGE).fill_null(True), None).cast(pl.String)
        return text.fill_null(days.cast(pl.String) + " days after 1970")
    if dtype == pl.Binary:
        return _decode_bytes(values)
    if dtype.is_numeric() or dtype.is_nested() or dtype in (pl.Datetime, pl.Null):
        return values
    return values.cast(pl.String)


def _decode_bytes(values: pl.Series) -> pl.Series:
    """Return each value as UTF-8 text or, if it is not valid UTF-8, in hexadecimal."""
    try:
        return values.cast(pl.String)
    except pl.exceptions.ComputeError:
        # polars raises this for one invalid value, even with strict=False.
        return values.map_elements(_decode_value, pl.String)


def _decode_value(value: bytes) -> str:
    try:
        return value.decode()
    except UnicodeDecodeError:
        return value.hex()


def reject_impossible_times(batch: RawBatch) -> None:
    for values in (values for values in batch.frame if values.dtype == pl.Datetime):
        days = values.dt.epoch("s") // 86400
        RawBatch(batch.path, days.to_frame(), batch.row_numbers, batch.parts).reject_values(
            values.name,
            ~days.is_between(*_DAY_RANGE),
            "days after 1970 is outside the years 0 to 10,000. Check the column's time unit.",
        )
