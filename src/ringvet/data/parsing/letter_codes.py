"""Letter codes, such as F (foreign) and N (national), that also spell one truth value."""

import polars as pl

from ringvet.data.names import find_conflicting_letters, normalize_level
from ringvet.data.parsing.text import get_values, map_spellings
from ringvet.data.tables.base import RawBatch, Table


class LetterCodeValidator:
    """Validates one column that is read as truth values. The whole column decides."""

    def __init__(self, table: Table, name: str) -> None:
        self._table, self._name = table, name
        self._codes: set[str] = set()

    def reject_conflicts(self, batch: RawBatch) -> None:
        """Raise DataError if reading the column as truth values would merge two codes."""
        name, options = self._name, self._table.options
        values = get_values(batch, name, options)
        self._codes |= collect_character_codes(values)
        if not find_conflicting_letters(self._codes):
            return
        for other_batch in self._table.iterate_batches([name]):
            self._codes |= collect_character_codes(get_values(other_batch, name, options))
        if letters := find_conflicting_letters(self._codes):
            raise batch.create_error(
                name,
                pl.Series(map_spellings(values, dict.fromkeys(letters, 1.0)) == 1),
                f"is ambiguous: the column has both {' and '.join(map(str.upper, letters))}, which "
                "the schema reads as one truth value. Write 1 and 0 or, if they are different "
                "codes, infer the schema from this file, with the column as a category.",
            )


def collect_character_codes(values: pl.Series) -> set[str]:
    """Return the distinct normalized values that consist of one character."""
    keys = map(normalize_level, values.cast(pl.String).drop_nulls().unique())
    return {key for key in keys if len(key) == 1}
