"""Deciding from a column's name and sampled values what kind of feature it is, if any."""

from collections.abc import Sequence

import numpy as np
import polars as pl

from ringvet.data.inference.choices import Kind, Omission
from ringvet.data.inference.column_names import ColumnName
from ringvet.data.inference.public_codes import is_merchant_category_code
from ringvet.data.inference.samples import FileSample, has_conflicting_codes
from ringvet.data.inference.times import UNKNOWN_TIME, classify_times
from ringvet.data.names import BOOLEAN_SPELLINGS, normalize_level
from ringvet.data.parsing.currency import CURRENCY_SYMBOL_PATTERN
from ringvet.data.parsing.numbers import match_numbers, match_numbers_with_units
from ringvet.data.parsing.text import DECIMAL_ZERO_PATTERN, strip_text

# A column named like an identifier is a code, such as channel_id, up to this many values.
_MAX_CODE_COUNT = 40
# Above this share of parsable values, the others are errors, not categories.
_MIN_PARSABLE_SHARE = 0.8
_MAX_STRAY_TEXT_SHARE = 0.01
_MAX_PATTERN_ROW_COUNT = 2000
_MIN_LONG_IDENTIFIER_DIGITS = 8
# A 64-bit hash nearly always has this many digits, and a card number usually has 16.
_MIN_HASH_DIGITS = 17
_MIN_CARD_DIGITS = 13
_MIN_MERCHANT_CATEGORY_COUNT = 5
# Independent draws repeat a value at least once for every two pairs of consecutive integers.
_MAX_COUNTER_REPEAT_RATIO = 0.1
_MIN_CONSECUTIVE_PAIR_COUNT = 50
_OCTET = "(?:25[0-5]|2[0-4][0-9]|1?[0-9]?[0-9])"
_ADDRESS_PATTERN = rf"^{_OCTET}(?:\.{_OCTET}){{3}}$|^[^@ ]+@[^@ ]+\.[a-z]+$"
_AMOUNT_WITH_LETTERS_PATTERN = r"^[\p{L}. -]*[0-9][0-9., ]*[.,][0-9]{2}[\p{L}. ]*$"
_INTERVAL_PATTERN = (
    r"^(?:[<>≤≥]=?|over|under|(?:more|less) than) ?[0-9]+$"
    r"|^[0-9]+ ?(?:\+|plus|or (?:more|less)|(?:\p{Pd}|to) ?[0-9]+)$"
)
_COMPACT_TIME_PATTERN = r"^(?:19|20)[0-9]{2}[01][0-9][0-3][0-9](?:[0-9]{4,13})$"

_EMPTY = Omission("every value is missing", "--numeric or --categorical")
_PERSONAL_DETAIL = Omission("it looks like a personal detail", "--categorical")
_IDENTIFIER = Omission("its name and values are those of an identifier", "--categorical")


def classify_column(name: str, samples: Sequence[FileSample]) -> Kind | Omission:
    """Return the kind of feature that column name is, or why it is none."""
    if any(sample.batch.frame[name].dtype.is_nested() for sample in samples):
        return Omission("it holds lists or structs")
    if all(sample.batch.frame[name].is_null().all() for sample in samples):
        return _EMPTY
    raw_values = pl.concat(sample.get_values(name).cast(pl.String) for sample in samples)
    text = strip_text(raw_values)
    values = _strip_zero_decimals(text.drop_nulls())
    if values.is_empty():
        return _EMPTY
    column_name = ColumnName.parse(name)
    if column_name.is_label_detail:
        return Omission("it describes the label", "--time, --numeric or --categorical")
    present_values = raw_values.filter(text.is_not_null())
    step = 1 + len(values) // _MAX_PATTERN_ROW_COUNT
    options = samples[0].table.options
    if time_kind := classify_times(present_values.gather_every(step), options):
        return (
            Omission("it is a date of birth", "--time") if column_name.is_birth_date else time_kind
        )
    stated = options.get_column_format(name)
    if stated.true_values or stated.false_values or stated.currency:
        return Kind.NUMERIC
    is_address = values.gather_every(step).str.contains(_ADDRESS_PATTERN)
    if is_address.sum() >= _MIN_PARSABLE_SHARE * len(is_address):
        return _PERSONAL_DETAIL
    distinct_values = values.unique()
    is_varied = len(distinct_values) > min(_MAX_CODE_COUNT, len(values) / 2)
    if (
        not is_varied
        and all(normalize_level(item) in BOOLEAN_SPELLINGS for item in distinct_values)
        and not has_conflicting_codes(name, samples)
    ):
        is_identifier = column_name.is_owner and column_name.has_identifier_suffix
        return _IDENTIFIER if is_identifier else Kind.NUMERIC
    numbers = distinct_values.filter(match_numbers(distinct_values))
    if not _has_fractions(numbers):
        if column_name.is_personal_detail:
            return _PERSONAL_DETAIL
        if kind := _classify_key(column_name, is_varied, len(distinct_values) / len(values)):
            return kind
    if not _is_mostly_numeric(column_name, values, numbers, is_varied):
        return UNKNOWN_TIME if column_name.is_date and is_varied else Kind.CATEGORICAL
    if _has_fractions(numbers) or len(numbers) < _MIN_PARSABLE_SHARE * len(distinct_values):
        return Kind.NUMERIC
    return _classify_integers(name, numbers, is_varied, samples)


def _classify_key(
    name: ColumnName, is_varied: bool, distinct_share: float
) -> Kind | Omission | None:
    """Return the result for a column whose name marks it as an identifier."""
    if name.is_owner and (is_varied or name.words[-1] == "id"):
        # The name "device" alone fits a model of phone, which is a category.
        return None if name.words == ("device",) else _IDENTIFIER
    # A txn_num whose values repeat is a count.
    is_numbering = name.is_record or (name.has_number_suffix and not name.is_code)
    if is_numbering and is_varied and distinct_share > 0.5:
        return _IDENTIFIER
    if name.has_identifier_suffix and not name.is_quantity:
        return _IDENTIFIER if is_varied and not name.is_code else Kind.CATEGORICAL
    return None


def _is_mostly_numeric(
    name: ColumnName, values: pl.Series, numbers: pl.Series, is_varied: bool
) -> bool:
    """A value with a unit counts as a number, so that reading it names the row and the fix."""
    others = values.filter(~values.is_in(numbers.implode()))
    if others.is_empty():
        return True
    has_currency = others.str.contains(CURRENCY_SYMBOL_PATTERN)
    is_number = match_numbers_with_units(others)
    if name.is_quantity:
        is_number |= others.str.contains(_AMOUNT_WITH_LETTERS_PATTERN)
    else:
        # RM1234 is a code unless the column's name says otherwise.
        is_number &= ~others.str.contains("^[a-z]+[0-9]+$")
    is_numbered_name = others.str.contains("^[a-z]+ [0-9]+$") & ~has_currency
    texts = others.filter(is_numbered_name | ~is_number)
    if not is_varied:
        if others.str.contains(_INTERVAL_PATTERN).all():  # Such as the last level of 0, 1, 2, 3+.
            return False
        if len(texts) == len(others) and not numbers.is_empty():
            # Codes may mix digits and letters, so without a quantity's name the text must be rare.
            limit = 1 - _MIN_PARSABLE_SHARE if name.is_quantity else _MAX_STRAY_TEXT_SHARE
            is_code = name.has_code_suffix if name.is_quantity else name.is_code
            return len(texts) <= max(1, limit * len(values)) < len(values) / 2 and not is_code
        return texts.is_empty() and (has_currency.all() or name.is_quantity)
    text_share = min(len(texts) / len(values), texts.n_unique() / values.n_unique())
    return text_share <= 1 - _MIN_PARSABLE_SHARE and not (name.is_code and not name.is_quantity)


def _classify_integers(
    name: str, numbers: pl.Series, is_varied: bool, samples: Sequence[FileSample]
) -> Kind | Omission:
    """numbers holds the distinct values, as text."""
    column_name = ColumnName.parse(name)
    if column_name.is_quantity:
        is_code = column_name.has_code_suffix and not is_varied and "per" not in column_name.words
        return Kind.CATEGORICAL if is_code else Kind.NUMERIC
    if column_name.is_time and numbers.str.contains(_COMPACT_TIME_PATTERN).all():
        return UNKNOWN_TIME
    digit_counts = _extract_digits(numbers.filter(~numbers.str.contains("e"))).str.len_bytes()
    digit_count = np.median(digit_counts) if len(digit_counts) else 0
    is_long = digit_count >= _MIN_CARD_DIGITS or (
        digit_counts.n_unique() == 1 and digit_count >= _MIN_LONG_IDENTIFIER_DIGITS
    )
    if column_name.is_code or digit_count >= _MIN_HASH_DIGITS:
        return Kind.CATEGORICAL
    if is_varied and (is_long or _is_counter(name, samples)):
        return Omission("its values are those of a row number or an account number", "--numeric")
    has_leading_zeros = numbers.str.contains("^0[0-9]").any() and not column_name.is_time
    is_merchant_category = len(numbers) >= _MIN_MERCHANT_CATEGORY_COUNT and all(
        is_merchant_category_code(normalize_level(item)) for item in numbers
    )
    is_code = is_long or has_leading_zeros or is_merchant_category
    return Kind.CATEGORICAL if is_code else Kind.NUMERIC


def _has_fractions(numbers: pl.Series) -> bool:
    """Return whether a value has decimals other than zeros or a possible thousands group."""
    is_grouped = numbers.str.contains(r"^-?[1-9][0-9]{0,2}(?:[.,][0-9]{3})+$")
    has_decimals = numbers.str.contains(r"[.,][0-9]*[1-9][0-9]*(?:$|e)|[1-9].*e-")
    return bool((has_decimals & ~is_grouped).any())


def _strip_zero_decimals(text: pl.Series) -> pl.Series:
    """Rewrite the DECIMAL values 235.0000 and 0e-10 as 235 and 0."""
    # 235.000 may have a thousands group, unless a value such as 0.000 or 1234.000 shows the scale.
    min_scale = 3 if text.str.contains(r"^-?(?:0|[0-9]{4,})[.,]000$").any() else 4
    integers = text.str.replace(rf"([0-9])[.,]0{{{min_scale},}}([)-]?)$", "${1}${2}")
    return integers.zip_with(match_numbers(text), text).str.replace(DECIMAL_ZERO_PATTERN, "0")


def _extract_digits(text: pl.Series) -> pl.Series:
    return text.str.replace(r"[.,]0{1,2}$", "").str.replace_all("[^0-9]", "")


def _is_counter(name: str, samples: Sequence[FileSample]) -> bool:
    """Test only the largest sample, because a counter may restart in each file."""
    sample = max(samples, key=lambda item: item.batch.frame[name].count())
    text = strip_text(sample.get_values(name))
    digits = _extract_digits(_strip_zero_decimals(text.drop_nulls()))
    numbers = digits.cast(pl.Float64, strict=False).to_numpy()
    is_present = text.is_not_null().to_numpy()
    # A file may hold any part of a counter's range, in any order, and repeat its fraud rows.
    gaps = np.diff(np.sort(numbers[~sample.is_fraud[is_present]]))
    min_pair_count = _MIN_CONSECUTIVE_PAIR_COUNT + np.sum(gaps == 0) / _MAX_COUNTER_REPEAT_RATIO
    if np.sum(gaps == 1) >= min_pair_count:
        return True
    if digits.n_unique() < len(digits) or len(digits) < 3:
        return False
    # Distinct integers that fill their range, or rise in step with the row number.
    if 0.9 < np.ptp(numbers) / sample.row_count < 1.5:
        return True
    row_numbers = sample.batch.row_numbers[is_present]
    return bool(np.corrcoef(numbers, row_numbers)[0, 1] > 0.9999)
