"""Tables of immutable rows, kept in memory until a source outside the protocol stores them."""

from collections.abc import Iterator
from heapq import merge
from operator import itemgetter
from typing import Generic, Protocol, Self, TypeVar

Row = TypeVar("Row")
SourceRow = TypeVar("SourceRow", covariant=True)
RowChanges = dict[str, dict[int, Row | None]]
"""By table and key. None is a deleted row."""


class RowSource(Protocol[SourceRow]):
    def read_row(self, table: str, key: int) -> SourceRow | None: ...

    def iterate_rows(
        self, table: str, start: int, is_descending: bool
    ) -> Iterator[tuple[int, SourceRow]]: ...


class Tables(Generic[Row]):
    """The rows of source, with changes on top. Without a source, changes holds every row."""

    def __init__(self, source: RowSource[Row] | None = None) -> None:
        self.source = source
        self.changes: RowChanges[Row] = {}

    def copy(self) -> Self:
        tables = type(self)(self.source)
        tables.changes = self.copy_changes()
        return tables

    def copy_changes(self) -> RowChanges[Row]:
        return {table: rows.copy() for table, rows in self.changes.copy().items()}

    def forget_changes(self, stored: RowChanges[Row]) -> None:
        """Call once source holds stored, which copy_changes returned."""
        for table, rows in stored.items():
            changes = self.changes.get(table, {}).items()
            kept = {key: row for key, row in changes if key not in rows or rows[key] is not row}
            self.changes[table] = kept  # In one step, since another thread may be reading.
            if not kept:
                del self.changes[table]

    def read_row(self, table: str, key: int) -> Row | None:
        if key in (rows := self.changes.get(table, {})):
            return rows[key]
        return self.source.read_row(table, key) if self.source else None

    def write_row(self, table: str, key: int, row: Row | None) -> None:
        self.changes.setdefault(table, {})[key] = row

    def iterate_rows(
        self, table: str, start: int = 0, is_descending: bool = False
    ) -> Iterator[tuple[int, Row]]:
        """Yield the rows from the key start on. A row that was yielded may be written meanwhile."""
        changes = self.changes.get(table, {}).copy()
        keys = (key for key in changes if (key <= start if is_descending else key >= start))
        changed = ((key, changes[key]) for key in sorted(keys, reverse=is_descending))
        stored = self.source.iterate_rows(table, start, is_descending) if self.source else ()
        unchanged = (item for item in stored if item[0] not in changes)
        for key, row in merge(changed, unchanged, key=itemgetter(0), reverse=is_descending):
            if row is not None:
                yield key, row
