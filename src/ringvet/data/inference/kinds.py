"""Deciding from a column's name and sampled values what kind of feature it is, if any."""

import re
from collections.abc import Sequence
from dataclasses import dataclass
from enum import Enum, auto

import numpy as np
import polars as pl

from ringvet.data.inference.samples import FileSample
from ringvet.data.names import BOOLEAN_SPELLINGS, normalize_level
from ringvet.data.parsing.numbers import match_numbers, match_numbers_with_units
from ringvet.data.parsing.text import strip_text
from ringvet.data.parsing.timestamps import (
    convert_epoch_times,
    convert_serial_dates,
    match_timestamps,
)

# A column named like an identifier is a code, such as channel_id, up to this many values.
_MAX_CODE_COUNT = 40
# Above this share of parsable values, the others are errors, not categories.
_MIN_PARSABLE_SHARE = 0.8
_MIN_LONG_IDENTIFIER_DIGITS = 8

_IDENTIFIER_WORDS = frozenset(
    {"id", "uuid", "guid", "key", "ref", "reference", "number", "num", "no", "nr", "nbr", "index"}
    | {"idx", "pan", "iban", "ssn", "hash", "token", "name", "email", "phone", "address"}
)
_OWNER_WORDS = frozenset({"bank", "institution", "customer", "client", "user", "account", "card"})
_RECORD_WORDS = frozenset({"txn", "transaction", "order", "row", "record", "serial"})
_CODE_WORDS = frozenset(
    {"code", "mcc", "zip", "zipcode", "postcode", "type", "category", "country", "currency"}
    | {"region", "channel", "status"}
)
_QUANTITY_WORDS = frozenset(
    {"amount", "amt", "balance", "price", "value", "total", "sum", "limit", "count", "cents"}
    | {"fee", "income", "risk", "score", "distance", "days", "age"}
)
_MEASURE_PREFIXES = frozenset({"num", "number", "n", "is", "has"})
_TIME_WORDS = frozenset({"time", "timestamp", "ts", "date", "datetime", "epoch", "unix", "at"})
_BIRTH_WORDS = frozenset({"dob", "birth", "birthday", "birthdate"})


class Kind(Enum):
    NUMERIC = auto()
    CATEGORICAL = auto()
    TIMESTAMP = auto()


@dataclass(frozen=True)
class Omission:
    """Why a column is not a feature."""

    reason: str


def classify_column(name: str, samples: Sequence[FileSample]) -> Kind | Omission:
    """Return the kind of feature that column name is, or why it is none."""
    if any(sample.batch.frame[name].dtype.is_nested() for sample in samples):
        return Omission("it holds lists or structs")
    texts = [strip_text(sample.get_values(name)) for sample in samples]
    values = pl.concat(texts).drop_nulls()
    if values.is_empty():
        return Omission("every value is missing")
    words = _split_words(name)
    distinct_values = values.unique()
    is_varied = len(distinct_values) > min(_MAX_CODE_COUNT, len(values) / 2)
    if _is_timestamp(words, values):
        return Omission("it is a date of birth") if _BIRTH_WORDS & set(words) else Kind.TIMESTAMP
    is_number = match_numbers(values)
    has_fractions = _has_fractions(values.filter(is_number))
    # Such as risk_index or num_cards_at_address.
    is_measure = has_fractions or bool((_QUANTITY_WORDS | _MEASURE_PREFIXES) & set(words[:-1]))
    is_entity = len(words) == 1 and words[0] in _OWNER_WORDS | _RECORD_WORDS
    if (is_entity or _is_identifier_word(words[-1])) and not is_measure:
        if _CODE_WORDS & set(words):
            return Kind.CATEGORICAL
        if is_varied or (words[-1] == "id" and len(words) == 2 and words[0] in _OWNER_WORDS):
            return Omission("its name and values are those of an identifier")
        if words[-1] in ("id", "key"):
            return Kind.CATEGORICAL
    if not is_varied and all(
        normalize_level(item) in BOOLEAN_SPELLINGS for item in distinct_values
    ):
        return Kind.NUMERIC
    # A value with a unit is counted as a number, so that reading it names the row and the fix.
    is_quantity = is_number | match_numbers_with_units(values)
    quantity_share = max(
        _get_share(is_quantity), values.filter(is_quantity).n_unique() / len(distinct_values)
    )
    if quantity_share < _MIN_PARSABLE_SHARE or (not is_varied and not is_number.all()):
        return Kind.CATEGORICAL
    if has_fractions:
        return Kind.NUMERIC
    if words[-1] in _CODE_WORDS and not is_measure:
        return Kind.CATEGORICAL
    if _QUANTITY_WORDS & set(words):
        return Kind.NUMERIC
    if is_varied and _is_integer_identifier(texts, samples):
        return Omission("its values are those of a row number or an account number")
    return Kind.NUMERIC


def _split_words(name: str) -> list[str]:
    spaced_name = re.sub(r"(?<=[a-z])(?=[A-Z])", " ", name)
    return re.findall(r"[^\W\d_]+", spaced_name.casefold()) or [""]


def _is_identifier_word(word: str) -> bool:
    has_id_suffix = word.endswith("id") and not word.endswith(("paid", "bid", "valid", "liquid"))
    return has_id_suffix or word in _IDENTIFIER_WORDS


def _get_share(matches: pl.Series) -> float:
    return float(matches.sum()) / len(matches)


def _is_timestamp(words: list[str], values: pl.Series) -> bool:
    head = values.gather_every(1 + len(values) // 5000)
    is_match = match_timestamps(head)
    if _TIME_WORDS & set(words):
        is_match |= convert_epoch_times(head).is_not_null()
        if words[-1] in ("date", "datetime", "timestamp"):
            is_match |= convert_serial_dates(head).is_not_null()
    else:
        is_match &= ~match_numbers(head)
    return _get_share(is_match) >= _MIN_PARSABLE_SHARE


def _has_fractions(numbers: pl.Series) -> bool:
    """Return whether a value has decimals other than zeros or a possible thousands group."""
    is_grouped = numbers.str.contains(r"^-?[1-9][0-9]{0,2}(?:[.,][0-9]{3})+$")
    return bool((numbers.str.contains(r"[.,][0-9]*[1-9][0-9]*$") & ~is_grouped).any())


def _is_integer_identifier(texts: Sequence[pl.Series], samples: Sequence[FileSample]) -> bool:
    """Judge the largest sample: row numbers restart in each file."""
    text, sample = max(zip(texts, samples, strict=True), key=lambda pair: pair[0].count())
    digits = text.drop_nulls().str.replace(r"[.,]0{1,2}$", "").str.replace_all("[^0-9]", "")
    lengths = digits.str.len_bytes()
    if lengths.n_unique() == 1 and lengths[0] >= _MIN_LONG_IDENTIFIER_DIGITS:
        return True
    if digits.n_unique() < len(digits) or len(digits) < 3:
        return False
    # Distinct integers that fill their range, or rise in step with the row number.
    numbers = digits.cast(pl.Float64, strict=False).to_numpy()
    if 0.9 < np.ptp(numbers) / sample.row_count < 1.5:
        return True
    row_numbers = sample.batch.row_numbers[text.is_not_null().to_numpy()]
    return bool(np.corrcoef(numbers, row_numbers)[0, 1] > 0.9999)
