"""How one bank's file is written, where that cannot be determined from the file itself."""

from typing import Literal

from pydantic import Field

from ringvet.protocol.document import Document


class InputOptions(Document):
    """The [input] table of a bank's configuration. None means: determine it from the file."""

    separator: str | None = Field(default=None, pattern=r"^[\t -~]$")
    decimal_separator: Literal[".", ","] | None = None
    encoding: str = "utf-8"
    # A strftime pattern, such as "%d/%m/%Y %H:%M".
    timestamp_format: str | None = None
    # Spellings of a missing value in addition to names.MISSING_SPELLINGS.
    missing_values: tuple[str, ...] = ()


DEFAULT_INPUT_OPTIONS = InputOptions()
