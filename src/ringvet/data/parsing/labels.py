"""The label column, in its built-in spellings or in those that the options name."""

from pathlib import Path

import polars as pl

from ringvet.data.errors import DataError, describe_option, quote_text
from ringvet.data.names import BOOLEAN_SPELLINGS, MISSING_SPELLINGS, normalize_level
from ringvet.data.options import InputOptions
from ringvet.data.parsing.text import map_spellings
from ringvet.data.tables.base import RawBatch

_BUILT_IN_SPELLINGS = {
    **BOOLEAN_SPELLINGS,
    **dict.fromkeys(("fraud", "fraudulent"), 1.0),
    **dict.fromkeys(("legitimate", "legit", "genuine"), 0.0),
}
# Beside any other spelling, such as N for normal, F may stand for fraud.
_SPELLINGS_IN_WHICH_F_IS_FALSE = {"f", "false", "t", "true"}
_FRAUD_HINT = describe_option("fraud_values", "VALUE")


class LabelParser:
    """Parses the label column of one table, batch after batch."""

    def __init__(self, name: str, options: InputOptions) -> None:
        self._name = name
        self._options = options
        self._seen_keys: set[str] = set()
        self._missing_keys = MISSING_SPELLINGS | set(map(normalize_level, options.missing_values))
        self._spellings = {
            **({} if options.fraud_values else _BUILT_IN_SPELLINGS),
            **dict.fromkeys(map(normalize_level, options.legitimate_values), 0.0),
            **dict.fromkeys(map(normalize_level, options.fraud_values), 1.0),
        }

    def is_label_value(self, text: str) -> bool:
        stated = (*self._options.fraud_values, *self._options.legitimate_values)
        return normalize_level(text) in {*_BUILT_IN_SPELLINGS, *map(normalize_level, stated)}

    def parse_column(self, batch: RawBatch, allow_missing: bool = False) -> pl.Series:
        """Return true for fraud, false for legitimate and, if allowed, null for no label."""
        values = batch.get_values(self._name).cast(pl.String)
        for value in values.unique(maintain_order=True):
            key = normalize_level(value or "")
            if allow_missing and key in self._missing_keys and key not in self._spellings:
                continue
            if cause := self._add_spelling(key):
                raise batch.create_error(self._name, values.eq_missing(value), cause)
        labels = pl.Series(self._name, map_spellings(values, self._spellings), nan_to_null=True)
        return labels.cast(pl.Boolean)

    def reject_unconfirmed_value(self, path: Path) -> None:
        """Call after the last batch of a file of labels, which may well list only fraud.

        An unlisted value is therefore legitimate only beside one of fraud_values, or if it says so.
        """
        fraud_values = self._options.fraud_values
        if not fraud_values or self._options.legitimate_values:
            return
        if any(self._spellings[key] for key in self._seen_keys):
            return
        for key in self._seen_keys:
            if _BUILT_IN_SPELLINGS.get(key) != 0.0:
                raise DataError(
                    f"{path}: every label is {quote_text(key)}, which is not in fraud_values "
                    f"({', '.join(map(quote_text, fraud_values))}). If it marks fraud, add it "
                    f"there. If it does not, set {describe_option('legitimate_values', key)}."
                )

    def _add_spelling(self, key: str) -> str | None:
        """Return why the label key is invalid or ambiguous, or None."""
        options, spellings = self._options, self._spellings
        self._seen_keys.add(key)
        if key not in spellings and key in self._missing_keys:
            return (
                "is not a label. Remove rows that have no label or, if they are legitimate, set "
                f"{describe_option('legitimate_values', key)}."
            )
        if options.fraud_values:
            if 0.0 not in spellings.values():
                spellings.setdefault(key, 0.0)
            if key in spellings:
                return None
            legitimate_key = next(item for item in spellings if not spellings[item])
            return (
                f"is neither in fraud_values ({', '.join(map(quote_text, options.fraud_values))}) "
                f"nor the legitimate value {quote_text(legitimate_key)}. List every label in "
                f"fraud_values or in {describe_option('legitimate_values', 'VALUE')}."
            )
        if key not in spellings:
            return f"is not a label. Use 1/0, true/false or yes/no, or set {_FRAUD_HINT}."
        others = self._seen_keys - _SPELLINGS_IN_WHICH_F_IS_FALSE
        is_named = "f" in map(normalize_level, options.legitimate_values)
        if "f" in self._seen_keys and others and not is_named:
            return (
                f'is ambiguous: beside {quote_text(min(others).upper())}, "F" may mean fraud or '
                f"false. Name the value that marks fraud with {_FRAUD_HINT}."
            )
        return None
