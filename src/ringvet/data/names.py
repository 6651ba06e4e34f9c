"""Canonical forms under which column names and category values are compared."""

import re
import unicodedata

MISSING_SPELLINGS = frozenset(
    {"", "na", "n/a", "n.a.", "#n/a", "<na>", "nan", "nat", "null", "(null)", "none", "\\n"}
    | {"-", "--", "\N{EN DASH}", "\N{EM DASH}", "?"}
)

_NAME_SEPARATORS = re.compile(r"[\s_-]+")
_INTEGER_CODE = re.compile(r"\+?(-?)0*(\d+?)(?:[.,]0{1,2})?")


def normalize_name(name: str) -> str:
    """Return name without case, with each run of spaces, hyphens and underscores as "_"."""
    text = unicodedata.normalize("NFKC", name).strip().casefold()
    return _NAME_SEPARATORS.sub("_", text)


def normalize_level(value: object) -> str:
    """Return value as text without case or padding; 742, 742.0 and "0742" all give "742"."""
    text = " ".join(unicodedata.normalize("NFKC", str(value)).casefold().split())
    match = _INTEGER_CODE.fullmatch(text)
    return match[1] + match[2] if match else text
