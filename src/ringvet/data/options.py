"""How one bank's file is written, where that cannot be determined from the file itself."""

from functools import cache
from typing import Literal, Self
from zoneinfo import available_timezones

from pydantic import Field, field_validator, model_validator

from ringvet.data.names import normalize_level
from ringvet.protocol.document import Document


@cache
def list_time_zones() -> frozenset[str]:
    """Return the IANA names, without the system's own entries, which polars does not know."""
    return frozenset(available_timezones() - {"localtime", "Factory"})


class InputOptions(Document):
    """The [input] table of a bank's configuration. None means: determine it from the file."""

    separator: str | None = Field(default=None, pattern=r"^[\t !#-~]$")
    # Whether a quote can enclose a field. Stated only if its lines could also be whole rows.
    quoting: Literal["standard", "none"] | None = Field(
        default=None, exclude_if=lambda value: value is None
    )
    decimal_separator: Literal[".", ","] | None = None
    # A Python codec name. The default reads UTF-8 with or without a byte-order mark.
    encoding: str = "utf-8-sig"
    # A strftime pattern, such as "%d/%m/%Y %H:%M".
    timestamp_format: str | None = None
    # The IANA name of the bank's local time. Times that state a zone or offset are converted to it.
    time_zone: str | None = None
    # The zone of times that state none, where that is not time_zone.
    unmarked_time_zone: str | None = None
    # Timestamp columns whose hour and weekday are taken in UTC instead of local time.
    utc_columns: tuple[str, ...] = ()
    # "24h" confirms that hours which all lie between 1 and 12 have not lost AM or PM.
    clock: Literal["24h"] | None = Field(default=None, exclude_if=lambda value: value is None)
    # Spellings of a missing value in addition to names.MISSING_SPELLINGS.
    missing_values: tuple[str, ...] = ()
    # Label values that replace the built-in spellings. With fraud_values alone, the label column
    # may hold one other value, which is legitimate.
    fraud_values: tuple[str, ...] = ()
    legitimate_values: tuple[str, ...] = ()

    @field_validator("encoding")
    @classmethod
    def validate_encoding(cls, encoding: str) -> str:
        try:
            "a".encode(encoding)
        except LookupError as error:
            raise ValueError(f'"{encoding}" is not a text encoding that Python knows') from error
        return encoding

    @field_validator("time_zone", "unmarked_time_zone")
    @classmethod
    def validate_time_zone(cls, time_zone: str | None) -> str | None:
        if time_zone is not None and time_zone not in list_time_zones():
            raise ValueError(
                f'"{time_zone}" is not an IANA time zone name, such as America/Chicago or UTC'
            )
        return time_zone

    @model_validator(mode="after")
    def validate_label_values(self) -> Self:
        fraud_keys = set(map(normalize_level, self.fraud_values))
        for value in self.legitimate_values:
            if normalize_level(value) in fraud_keys:
                raise ValueError(f'"{value}" is in both fraud_values and legitimate_values')
        return self

    def apply_overrides(self, overrides: Self) -> Self:
        """Return these options with each field replaced that was set explicitly in overrides."""
        return self.model_copy(
            update={key: getattr(overrides, key) for key in overrides.model_fields_set}
        )


DEFAULT_INPUT_OPTIONS = InputOptions()


def get_flag_name(field_name: str) -> str:
    """Return the command-line flag of an InputOptions field; a repeatable one is singular."""
    return "--" + field_name.removesuffix("s").replace("_", "-")
