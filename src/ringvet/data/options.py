"""How one bank's file is written, where that cannot be determined from the file itself."""

from typing import Literal, Self

from pydantic import Field, field_validator, model_validator

from ringvet.data.columns import require_unique
from ringvet.data.format import (
    ColumnFormat,
    DateOrder,
    DecimalSeparator,
    Epoch,
    EpochUnit,
    FileFormat,
    TimeZoneName,
    validate_epoch_keys,
)
from ringvet.data.names import normalize_level, normalize_name
from ringvet.protocol.document import Document


def _is_unset(value: object) -> bool:
    """Later keys are serialized only if set, since stored digests cover the serialized options."""
    return not value


class InputOptions(Document):
    """The [input] table of a bank's configuration. None means: determine it from the file."""

    separator: str | None = Field(default=None, pattern=r"^[\t !#-~]$")
    # Whether a quote can enclose a field. Stated only if its lines could also be whole rows.
    quoting: Literal["standard", "none"] | None = Field(default=None, exclude_if=_is_unset)
    decimal_separator: DecimalSeparator | None = None
    # A Python codec name. The default reads UTF-8 with or without a byte-order mark.
    encoding: str = "utf-8-sig"
    # A strftime pattern, such as "%d/%m/%Y %H:%M".
    timestamp_format: str | None = None
    date_order: DateOrder | None = Field(default=None, exclude_if=_is_unset)
    epoch: Epoch | None = Field(default=None, exclude_if=_is_unset)
    epoch_unit: EpochUnit | None = Field(default=None, exclude_if=_is_unset)
    # The IANA name of the bank's local time. Times that state a zone or offset are converted to it.
    time_zone: TimeZoneName | None = None
    # The zone of times that state none, where that is not time_zone.
    unmarked_time_zone: TimeZoneName | None = None
    # Timestamp columns whose hour and weekday are taken in UTC instead of local time.
    utc_columns: tuple[str, ...] = ()
    # "24h" confirms that hours which all lie between 1 and 12 have not lost AM or PM.
    clock: Literal["24h"] | None = Field(default=None, exclude_if=_is_unset)
    # Spellings of a missing value in addition to names.MISSING_SPELLINGS.
    missing_values: tuple[str, ...] = ()
    # Label values that replace the built-in spellings. With fraud_values alone, the label column
    # may hold one other value, which is legitimate.
    fraud_values: tuple[str, ...] = ()
    legitimate_values: tuple[str, ...] = ()
    # The columns whose values together identify a transaction.
    id_columns: tuple[str, ...] = Field(default=(), exclude_if=_is_unset)
    # The format of single columns, by name. The keys above are their defaults.
    columns: dict[str, ColumnFormat] = Field(default_factory=dict, exclude_if=_is_unset)
    # What reading the bank's training rows resolved. ringvet sets it, with attach_format.
    stored_format: FileFormat | None = Field(default=None, exclude_if=_is_unset)

    @field_validator("encoding")
    @classmethod
    def validate_encoding(cls, encoding: str) -> str:
        try:
            "a".encode(encoding)
        except LookupError as error:
            raise ValueError(f'"{encoding}" is not a text encoding that Python knows') from error
        return encoding

    @model_validator(mode="after")
    def validate_keys(self) -> Self:
        validate_epoch_keys(self.epoch, self.epoch_unit)
        require_unique(map(normalize_name, self.id_columns), "id column")
        require_unique(map(normalize_name, self.columns), "the format of column")
        return self

    @model_validator(mode="after")
    def validate_label_values(self) -> Self:
        fraud_keys = set(map(normalize_level, self.fraud_values))
        for value in self.legitimate_values:
            if normalize_level(value) in fraud_keys:
                raise ValueError(f'"{value}" is in both fraud_values and legitimate_values')
        return self

    def __hash__(self) -> int:
        """The generated hash of a frozen model fails on its dict fields."""
        return hash(self.to_bytes())

    def apply_overrides(self, overrides: Self) -> Self:
        """Return these options with each field replaced that was set explicitly in overrides."""
        fields = {key: getattr(overrides, key) for key in overrides.model_fields_set}
        if overrides.columns:
            columns = {normalize_name(name): item for name, item in self.columns.items()}
            for name, column in overrides.columns.items():
                keys = {key: getattr(column, key) for key in column.model_fields_set}
                columns[normalize_name(name)] = self.get_column_format(name).model_copy(update=keys)
            fields["columns"] = self.columns if self.columns == overrides.columns else columns
        return self.model_copy(update=fields)

    def attach_format(self, stored_format: FileFormat | None) -> Self:
        """Return these options for reading further files like the one with stored_format."""
        return self.model_copy(update={"stored_format": stored_format})

    def get_column_format(self, name: str) -> ColumnFormat:
        """Return the keys that are stated for column name alone."""
        return find_column_format(self.columns, name) or ColumnFormat()

    def select_column(self, name: str) -> Self:
        """Return these options with the keys of column name in place of the whole file's."""
        column = self.get_column_format(name)
        fields = {
            "decimal_separator": column.decimal_separator or self.decimal_separator,
            "unmarked_time_zone": column.time_zone or self.unmarked_time_zone,
            "missing_values": (*self.missing_values, *column.missing_values),
        }
        if column.timestamp_format or column.epoch or column.date_order:
            keys = ("timestamp_format", "epoch", "epoch_unit", "date_order")
            fields |= {key: getattr(column, key) for key in keys}
        return self.model_copy(update=fields)


def find_column_format(columns: dict[str, ColumnFormat], name: str) -> ColumnFormat | None:
    key = normalize_name(name)
    return next((item for other, item in columns.items() if normalize_name(other) == key), None)


DEFAULT_INPUT_OPTIONS = InputOptions()


def get_flag_name(field_name: str) -> str:
    """Return the command-line flag of an InputOptions field; a repeatable one is singular."""
    return "--" + field_name.removesuffix("s").replace("_", "-")
