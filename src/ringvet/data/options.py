"""How one bank's file is written, where that cannot be determined from the file itself."""

from typing import Literal

from pydantic import Field, field_validator

from ringvet.protocol.document import Document


class InputOptions(Document):
    """The [input] table of a bank's configuration. None means: determine it from the file."""

    separator: str | None = Field(default=None, pattern=r"^[\t !#-~]$")
    decimal_separator: Literal[".", ","] | None = None
    # A Python codec name. The default reads UTF-8 with or without a byte-order mark.
    encoding: str = "utf-8-sig"
    # A strftime pattern, such as "%d/%m/%Y %H:%M".
    timestamp_format: str | None = None
    # Spellings of a missing value in addition to names.MISSING_SPELLINGS.
    missing_values: tuple[str, ...] = ()

    @field_validator("encoding")
    @classmethod
    def validate_encoding(cls, encoding: str) -> str:
        try:
            "a".encode(encoding)
        except LookupError as error:
            raise ValueError(f'"{encoding}" is not a text encoding that Python knows') from error
        return encoding


DEFAULT_INPUT_OPTIONS = InputOptions()
