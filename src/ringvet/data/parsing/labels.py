"""The label column, in its built-in spellings or in those that the options name."""

import re
from collections.abc import Collection
from difflib import get_close_matches
from pathlib import Path

import polars as pl

from ringvet.data.errors import DataError, describe_option, quote_text
from ringvet.data.format import ColumnFormat, FileFormat
from ringvet.data.names import BOOLEAN_SPELLINGS, MISSING_SPELLINGS, normalize_level, normalize_name
from ringvet.data.options import InputOptions
from ringvet.data.parsing.text import map_spellings
from ringvet.data.tables.base import RawBatch, Table
from ringvet.data.tables.partitions import list_parent_keys

_BUILT_IN_SPELLINGS = {
    **BOOLEAN_SPELLINGS,
    **dict.fromkeys(("fraud", "fraudulent"), 1.0),
    **dict.fromkeys(("legitimate", "legit", "genuine"), 0.0),
}
# Beside any other spelling, such as N for normal, F may stand for fraud.
_SPELLINGS_IN_WHICH_F_IS_FALSE = {"f", "false", "t", "true"}
_FRAUD_HINT = describe_option("fraud_values", "VALUE")
_TRUE_FALSE_FORMAT = ColumnFormat(true_values=("t",), false_values=("f",))
_MIN_NAME_SIMILARITY = 0.8


def reject_misspelled_label(table: Table, label: str, other_names: Collection[str]) -> None:
    """Raise DataError for a file that lacks the column label, but has an unread similar one."""
    label_key, other_keys = normalize_name(label), set(map(normalize_name, other_names))
    for path, header in table.list_part_headers():
        names = {normalize_name(name): name for name in (*list_parent_keys(table.path), *header)}
        if label_key in names:
            continue
        unread = {_remove_separators(key): names[key] for key in names.keys() - other_keys}
        for match in get_close_matches(
            _remove_separators(label_key), unread, 1, _MIN_NAME_SIMILARITY
        ):
            raise DataError(
                f"{path}: no column {quote_text(label)} (similar: {quote_text(unread[match])}). "
                "Rename that column if it is the label. If the rows are unlabelled, remove it or "
                f"add an empty column {quote_text(label)}."
            )


def _remove_separators(key: str) -> str:
    return re.sub(r"[\W_]", "", key)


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
        if self._has_lone_f():
            raise self._create_lone_f_error(path)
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

    def reject_lone_f(self, path: Path) -> None:
        """Call after the last batch of a file of rows. F is false if an earlier file had T."""
        if self._has_lone_f() and not self._has_stored_true():
            raise self._create_lone_f_error(path)

    def attach_spellings(self, file_format: FileFormat) -> FileFormat:
        """Return file_format, which then shows whether this file or an earlier one had T."""
        if "t" not in self._seen_keys and not self._has_stored_true():
            return file_format
        columns = file_format.columns | {self._name: _TRUE_FALSE_FORMAT}
        return file_format.model_copy(update={"columns": columns})

    def _has_stored_true(self) -> bool:
        stored = self._options.stored_format
        return stored is not None and stored.columns.get(self._name) == _TRUE_FALSE_FORMAT

    def _has_lone_f(self) -> bool:
        stated = (*self._options.fraud_values, *self._options.legitimate_values)
        return self._seen_keys == {"f"} and {"f", "t"}.isdisjoint(map(normalize_level, stated))

    def _create_lone_f_error(self, path: Path) -> DataError:
        return DataError(
            f'{path}: every label is "F", which may mean fraud or false. If it marks fraud, set '
            f"{describe_option('fraud_values', 'F')}. If it does not, set "
            f"{describe_option('legitimate_values', 'F')}."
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
