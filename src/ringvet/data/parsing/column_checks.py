"""Defects that only several rows of a column show. They can refuse a file, but change no value."""

import polars as pl

from ringvet.data.errors import quote_text
from ringvet.data.names import collect_character_codes, find_letter_codes
from ringvet.data.parsing.codes import CodeConverter
from ringvet.data.parsing.converter import Converter, Reading
from ringvet.data.parsing.currency import reject_other_currencies
from ringvet.data.parsing.lost_times import LostTimeDetector
from ringvet.data.parsing.numbers import NumberReading
from ringvet.data.parsing.text import map_spellings
from ringvet.data.parsing.time_fields import TimeReading
from ringvet.data.parsing.timestamps import TimeConverter
from ringvet.data.tables.base import RawBatch


class ColumnChecker:
    """Follows one column over one pass."""

    def __init__(self, converter: Converter, stored_currency: str | None) -> None:
        self._converter, self._name = converter, converter.name
        self.currency = converter.stated.currency or stored_currency
        self._has_symbols: bool | None = None
        self._letters: set[str] = set()
        self._lost_times = LostTimeDetector(self._name, converter.options.clock is not None)
        self.has_assumed_utc = False

    def finish_values(self, batch: RawBatch, reading: Reading) -> pl.Series:
        converter = self._converter
        values = converter.finish_values(batch, reading)
        if isinstance(reading, NumberReading) and not converter.stated.currency:
            self._check_currency(batch, reading)
        elif isinstance(converter, CodeConverter) and converter.column.has_truth_levels:
            self._check_letters(batch, values)
        elif isinstance(converter, TimeConverter) and isinstance(reading, TimeReading):
            self.has_assumed_utc |= reading.is_unix_time and converter.assumes_utc
            if "hour" in converter.parts:
                self._lost_times.add_batch(batch, reading, values)
        return values

    def reject_unusable_column(self) -> None:
        """Call after the last batch."""
        self._lost_times.reject_lost_times()

    def _check_currency(self, batch: RawBatch, reading: NumberReading) -> None:
        """Either no amount has a symbol, or all that are not zero have the same one."""
        if reading.symbols is None and self._has_symbols is False:
            return
        is_amount = (reading.values != 0).fill_null(False)
        if not is_amount.any():
            return
        symbols = reading.symbols
        if symbols is None:
            symbols = pl.Series(dtype=pl.String).clear(len(is_amount))
        if self._has_symbols is None:
            first_symbol = symbols[is_amount.arg_max() or 0]
            self._has_symbols = first_symbol is not None
            if first_symbol and self.currency and first_symbol != self.currency:
                reject_other_currencies(batch, self._name, symbols, self.currency)
            self.currency = self.currency or first_symbol
        symbol = self.currency if self._has_symbols else None
        cause = (
            f"does not have the currency {quote_text(symbol)} of"
            if symbol
            else "has a currency, unlike"
        )
        batch.reject_values(
            self._name,
            is_amount & symbols.ne_missing(symbol),
            f"{cause} the rows above it. Convert all amounts to one currency.",
        )

    def _check_letters(self, batch: RawBatch, values: pl.Series) -> None:
        """Reading F (foreign) and N (national) as truth values would merge them."""
        self._letters |= collect_character_codes(values.unique().drop_nulls())
        if letters := find_letter_codes(self._letters):
            raise batch.create_error(
                self._name,
                pl.Series(map_spellings(values, dict.fromkeys(letters, 1.0)) == 1),
                f"is ambiguous: the column has {' and '.join(map(str.upper, letters))}, which the "
                "schema reads as truth values. Write 1 and 0 or, if they are different codes, "
                "infer the schema from this file, with the column as a category.",
            )
