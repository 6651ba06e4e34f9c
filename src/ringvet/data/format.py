"""How the values of a column are written: as a user states it, and as reading resolved it."""

import json
from datetime import datetime
from functools import cache
from typing import Annotated, Any, Literal, Self
from zoneinfo import available_timezones

from pydantic import (
    AfterValidator,
    BeforeValidator,
    SerializerFunctionWrapHandler,
    model_serializer,
    model_validator,
)

from ringvet.protocol.document import Document


@cache
def list_time_zones() -> frozenset[str]:
    """Return the IANA names, without the system's own entries, which polars does not know."""
    return frozenset(available_timezones() - {"localtime", "Factory"})


def _validate_time_zone(time_zone: str) -> str:
    if time_zone not in list_time_zones():
        raise ValueError(
            f'"{time_zone}" is not an IANA time zone name, such as America/Chicago or UTC'
        )
    return time_zone


def _validate_epoch(epoch: object) -> str:
    """An unquoted date in TOML arrives as a date object."""
    try:
        datetime.fromisoformat(str(epoch))
    except ValueError as error:
        raise ValueError(
            f'"{epoch}" is not a date such as 1960-01-01, or an instant such as 2001-01-01T00:00Z'
        ) from error
    return str(epoch)


TimeZoneName = Annotated[str, AfterValidator(_validate_time_zone)]
Epoch = Annotated[str, BeforeValidator(_validate_epoch)]
EpochUnit = Literal["days", "seconds", "milliseconds", "microseconds", "nanoseconds"]
DateOrder = Literal["dmy", "mdy", "ymd"]
DecimalSeparator = Literal[".", ","]


def validate_epoch_keys(epoch: str | None, epoch_unit: str | None) -> None:
    if (epoch is None) != (epoch_unit is None):
        raise ValueError("epoch and epoch_unit must be set together")


class ColumnFormat(Document):
    """An [input.columns.NAME] table, or what was detected for a column. An unset key is open."""

    decimal_separator: DecimalSeparator | None = None
    # The symbol or code beside each non-zero amount.
    currency: str | None = None
    # Spellings of 1 and 0. If both are set, the column holds no other values.
    true_values: tuple[str, ...] = ()
    false_values: tuple[str, ...] = ()
    # The order of day, month and year in dates that do not show it.
    date_order: DateOrder | None = None
    # A strftime pattern, for times that are not in a built-in spelling.
    timestamp_format: str | None = None
    # The column counts epoch_unit since this time, which is local unless it has an offset.
    epoch: Epoch | None = None
    epoch_unit: EpochUnit | None = None
    # The zone of this column's times that state none.
    time_zone: TimeZoneName | None = None
    # In addition to the missing_values of the whole file.
    missing_values: tuple[str, ...] = ()

    @model_validator(mode="after")
    def validate_keys(self) -> Self:
        validate_epoch_keys(self.epoch, self.epoch_unit)
        if self.epoch and self.timestamp_format:
            raise ValueError("set either epoch or timestamp_format")
        if values := {*map(str.lower, self.true_values)} & {*map(str.lower, self.false_values)}:
            raise ValueError(f'"{min(values)}" is in both true_values and false_values')
        return self

    def describe_keys(self) -> str:
        """Return the keys that are set, as TOML on one line."""
        keys = self.model_dump().items()
        return ", ".join(f"{key} = {json.dumps(value, ensure_ascii=False)}" for key, value in keys)

    @model_serializer(mode="wrap")
    def omit_unset_keys(self, serialize: SerializerFunctionWrapHandler) -> dict[str, Any]:
        return {key: value for key, value in serialize(self).items() if value}


class FileFormat(Document):
    """What reading one file resolved. It holds no value from the file."""

    # None for Parquet.
    separator: str | None = None
    # By the name as the header spelled it. A column with another spelling is detected again.
    columns: dict[str, ColumnFormat]
