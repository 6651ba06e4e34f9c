"""Canonical forms under which column names and category values are compared."""

import re
import unicodedata
from collections.abc import Iterable, Set
from typing import Literal

CodeType = Literal["integer", "decimal", "text"]

MISSING_SPELLINGS = frozenset(
    {"", "na", "n/a", "n.a", "n.a.", "#n/a", "<na>", "nan", "nat", "null", "(null)", "none", "\\n"}
    | {"-", "--", "\N{EN DASH}", "\N{EM DASH}", "?", "."}
)
BOOLEAN_SPELLINGS = {
    **dict.fromkeys(("1", "true", "t", "yes", "y"), 1.0),
    **dict.fromkeys(("0", "false", "f", "no", "n"), 0.0),
}
ASCII_PUNCTUATION = {
    **dict.fromkeys("\u02bc\u2018\u2019\u201a\u201b\u2032", "'"),
    **dict.fromkeys("\u00ab\u00bb\u201c\u201d\u201e\u201f\u2033", '"'),
    **dict.fromkeys(
        "\u2010\u2011\u2012\u2013\u2014\u2015\u2212\u207b\u208b\ufe31\ufe32\ufe58", "-"
    ),
    "\u0149": "'n",
    "\u2034": "'" * 3,
    "\u2057": "'" * 4,
}
"""The ASCII form of each typographic quote and dash, and of what NFKC maps to one."""

_TRUTH_CHARACTER_PAIRS = ("01", "ft", "ny")
_INVISIBLE_CHARACTERS = re.compile("[\u00ad\u200b-\u200f\u2060\ufeff]")
_NAME_SEPARATORS = re.compile(r"[ _-]+")
_GROUPED_CODE = re.compile(r"([1-9]\d{0,2}(?:[,.' ]\d{3})+)(?:[.,]0{1,2})?")
_INTEGER_CODE = re.compile(r"\+?(-?)0*(\d+?)(?:[.,]0+)?")
_PLAIN_INTEGER = re.compile(r"\+?(-?)0*([0-9]+?)(?:\.0+)?")
_PUNCTUATION_TABLE = str.maketrans(ASCII_PUNCTUATION | {"\0": " "})  # NUL pads fixed widths.
_DECIMAL_CODE = re.compile(r"(-?\d+)[.,](\d+?)0*")


def normalize_name(name: str) -> str:
    """Return name without case, with each run of spaces, hyphens and underscores as "_"."""
    return _NAME_SEPARATORS.sub("_", _normalize_text(name))


def escape_column_name(name: str) -> str:
    """Return a name with the same normalize_name that polars does not read as a regex.

    Most methods of a Series select it by its name, so they fail if that has the form ^...$.
    """
    return f"{name} " if name.startswith("^") and name.endswith("$") else name


def normalize_level(value: object) -> str:
    """Return value as text without case or padding; 742, 742.0 and "0742" all give "742"."""
    text = _normalize_text(str(value)).rstrip(". ")
    if match := _GROUPED_CODE.fullmatch(text):
        return re.sub(r"\D", "", match[1])
    if match := _INTEGER_CODE.fullmatch(text):
        return match[1] + match[2]
    if match := _DECIMAL_CODE.fullmatch(text):
        return f"{match[1]}.{match[2]}"
    return text


def normalize_decimal_level(value: object) -> str:
    """Return normalize_level(value), but read "742.000" as 742 instead of 742000."""
    match = _INTEGER_CODE.fullmatch(_normalize_text(str(value)))
    return match[1] + match[2] if match else normalize_level(value)


def normalize_code(value: object, code_type: CodeType) -> str:
    """Return a code that has a code_type without case or padding, and with ASCII punctuation.

    Only an integer code loses its leading zeros and its zero decimals.
    """
    text = _normalize_text(str(value).translate(_PUNCTUATION_TABLE)).rstrip(". ")
    if code_type == "integer" and (match := _PLAIN_INTEGER.fullmatch(text)):
        return match[1] + match[2]
    return text


def collect_character_codes(values: Iterable[str]) -> set[str]:
    """Return the normalized values that consist of one character."""
    return {key for key in map(normalize_level, values) if len(key) == 1}


def find_letter_codes(keys: Set[str]) -> list[str]:
    """Return the truth letters among keys if they are of both pairs, and so may be codes."""
    pairs = [keys & set(pair) for pair in _TRUTH_CHARACTER_PAIRS[1:]]
    return sorted(pairs[0] | pairs[1]) if all(pairs) else []


def find_conflicting_codes(keys: Set[str]) -> list[str]:
    """Return one-character keys, such as f and n, that spell one truth value but may be codes.

    Complete pairs, such as y/n beside t/f, are two spellings of a flag and do not conflict.
    """
    pairs = [pair for pair in _TRUTH_CHARACTER_PAIRS if not keys.isdisjoint(pair)]
    if all(set(pair) <= keys for pair in pairs):
        return []
    groups = ([key for key in group if key in keys] for group in zip(*pairs, strict=True))
    return next((group for group in groups if len(group) > 1), [])


def find_conflicting_letters(keys: Set[str]) -> list[str]:
    """Like find_conflicting_codes, for a known flag, in which 0 and 1 are unambiguous."""
    return find_conflicting_codes(keys - {"0", "1"})


def _normalize_text(text: str) -> str:
    visible_text = _INVISIBLE_CHARACTERS.sub("", unicodedata.normalize("NFKC", text))
    return " ".join(visible_text.casefold().split())


def has_undecodable_bytes(file_name: str) -> bool:
    """Return whether file_name has a surrogate, which stands for a byte that is not UTF-8."""
    return re.search("[\udc80-\udcff]", file_name) is not None
