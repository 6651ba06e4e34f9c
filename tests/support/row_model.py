"""An in-memory model of docs/data.md, for a bank with ids. It shares no code with the row store.

The state is a set of operations, and the rows are a replay of those that are not withdrawn. Where
the manual allows two results, the model raises UnspecifiedError or returns ANY.
"""

import math
import statistics
from dataclasses import dataclass, field, replace
from datetime import datetime
from itertools import pairwise
from typing import NamedTuple

ANY = "any"
LABEL_DELAY_DAYS = 30
MIN_HELD_CLASS_SIZE = 20
MAX_GAP_DAYS = 27


class UnspecifiedError(Exception):
    """The manual does not determine the result."""


class Record(NamedTuple):
    """One line of a file. risk is the column that an amendment adds."""

    id: int
    label: int | None = None
    day: int | None = None
    amount: float | None = None
    risk: int | None = None


class Table(NamedTuple):
    """The content of a file. note is the value of a column that the schema does not have."""

    kind: str
    records: tuple[Record, ...]
    note: str | float | datetime | None = None


@dataclass(frozen=True)
class Operation:
    table: Table
    position: int
    day: int
    is_forced: bool = False
    is_inverted: bool = False
    """Whether the input options name 0 as the fraud value."""
    reading_position: int = 0
    """When is_inverted was chosen."""
    reads_risk: bool = False
    withdrawal_position: int | None = None
    outdated_ids: frozenset = frozenset()
    """The rows that were older than retention_days on arrival."""

    @property
    def key(self):
        """All unforced readings of one content are one operation."""
        is_unique = self.is_forced or self.table.kind in ("deletion", "expiry")
        return self.table, self.position if is_unique else None

    def list_records(self):
        return [
            item._replace(risk=item.risk if self.reads_risk else None)
            for item in self.read_table().records
            if item.id not in self.outdated_ids
        ]

    def list_days(self):
        """Return the sorted days of the file, without the future ones unless they are most."""
        days = sorted(item.day for item in self.table.records)
        return [x for x in days if x <= self.day] if statistics.median(days) <= self.day else days

    def compute_newest_day(self):
        """Return the newest day of the file, without the outliers that follow a gap."""
        days = self.list_days()
        pairs = pairwise(days[-1 - math.ceil((len(days) - 1) / 100) :])
        return next((low for low, high in pairs if high - low > MAX_GAP_DAYS), days[-1])

    def read_table(self):
        """Return the table with the labels that the input options give."""
        records = tuple(
            item if item.label is None else item._replace(label=item.label ^ self.is_inverted)
            for item in self.table.records
        )
        return self.table._replace(records=records)

    def merge(self, other):
        first = min(self, other, key=lambda item: item.position)
        last = max(self, other, key=lambda item: item.reading_position)
        withdrawals = filter(None, (self.withdrawal_position, other.withdrawal_position))
        return replace(
            first,
            is_inverted=last.is_inverted,
            reading_position=last.reading_position,
            reads_risk=self.reads_risk or other.reads_risk,
            withdrawal_position=max(withdrawals, default=None),
            outdated_ids=self.outdated_ids & other.outdated_ids,
        )


@dataclass
class Transaction:
    """What the replay knows of one id. values is None until its row arrives."""

    values: tuple | None = None
    values_source: Operation | None = None
    """The file that made values current."""
    first_import: Operation | None = None
    label: int | None = None
    label_source: Operation | None = None
    """The file that last changed label."""
    risks: dict = field(default_factory=dict)
    """For each version of values, the risks that it has had. The last is the current one."""
    seen_labels: set = field(default_factory=set)
    """Pairs of a kind of file and a label."""


class Row(NamedTuple):
    day: int
    amount: float
    risk: int | None
    label: int | None
    is_mature: bool | str


class Replay:
    """The result of applying operations in the order of their positions."""

    def __init__(self, operations):
        self.transactions, self.ignored_ids, self._stated_labels = {}, {}, {}
        self._erasures, earlier_tables = {}, set()
        for operation in sorted(operations, key=lambda item: item.position):
            table, is_withdrawn = operation.table, operation.withdrawal_position is not None
            if table.kind in ("deletion", "expiry"):
                for record in table.records:
                    self.transactions.pop(record.id, None)
                    self._erasures.setdefault(record.id, []).append((operation, record.day))
                continue
            if not is_withdrawn and (operation.is_forced or table not in earlier_tables):
                self._apply_file(operation)
            earlier_tables.add(table)

    def _is_erased(self, record, operation):
        for erasure, day in self._erasures.get(record.id, ()):
            if erasure.table.kind == "expiry":
                if operation.is_forced and (day is None or record.day != day):
                    raise UnspecifiedError("an expired id is forced without its old date")
                if not operation.is_forced and record.id not in self.transactions:
                    return True
            elif (erasure.withdrawal_position or float("inf")) > operation.position:
                return True
        return False

    def _apply_file(self, operation):
        records = [
            item for item in operation.list_records() if not self._is_erased(item, operation)
        ]
        ignored_ids = {item.id for item in operation.table.records} - {item.id for item in records}
        pairs = [(item, self.transactions.setdefault(item.id, Transaction())) for item in records]
        overlap = {
            record.id: item for record, item in pairs if record.label == item.label is not None
        }
        self._stated_labels[operation.position] = {item.id: item.label for item in records}
        stale_ids = set()
        if operation.table.kind == "rows":
            stale_ids = {x.id for x, item in pairs if not self._apply_values(x, item, operation)}
        for record, item in pairs:
            if record.label not in (None, item.label):
                if self._is_label_applied(record.label, item, operation, overlap, stale_ids):
                    item.label, item.label_source = record.label, operation
                else:
                    ignored_ids.add(record.id)
            if record.label is not None and (
                record.label == item.label or operation.table.kind == "rows"
            ):
                item.seen_labels.add((operation.table.kind, record.label))
        self.ignored_ids[operation.position] = ignored_ids | stale_ids

    def _apply_values(self, record, item, operation):
        """Return False if the values are ignored, because a later file has replaced them."""
        values = record.day, record.amount
        item.first_import = item.first_import or operation
        if operation.is_forced or values not in item.risks:
            item.values, item.values_source = values, operation
        risks = item.risks.setdefault(values, [None])
        if record.risk is not None and (operation.is_forced or record.risk not in risks):
            risks.append(record.risk)
        return values == item.values

    def _is_label_applied(self, label, item, operation, overlap, stale_ids):
        kind, replacing_file = operation.table.kind, item.label_source
        if operation.is_forced or item.label is None:
            return True
        stating_kinds = {name for name, value in item.seen_labels if value == label}
        if kind == "rows" and label == 0 and all(name != "rows" for name, _ in item.seen_labels):
            return False
        if not stating_kinds or (kind == "labels" and not overlap):
            return True
        older_ids = {
            key
            for key, other in overlap.items()
            if other.label_source.position < replacing_file.position
        }
        is_first_reversal = kind == "labels" and label == 0 and kind not in stating_kinds
        if is_first_reversal and overlap.keys() - older_ids:
            return True
        if replacing_file.table.kind != kind:
            return False
        added_ids = {
            key for key, x in self.transactions.items() if x.first_import is replacing_file
        }
        lacks_added_ids = (
            added_ids and not added_ids & self._stated_labels[operation.position].keys()
        )
        if kind == "rows" and (stale_ids or lacks_added_ids):
            return False
        stated_labels = self._stated_labels[replacing_file.position]
        shared_ids = {
            key for key, other in overlap.items() if stated_labels.get(key) == other.label
        }
        return 2 * len(shared_ids & older_ids) > len(older_ids) if older_ids else bool(shared_ids)


@dataclass(frozen=True)
class StoreModel:
    """An immutable row store, or a backup of one."""

    has_times: bool
    retention_days: int | None
    operations: dict = field(default_factory=dict)
    erased_records: frozenset = frozenset()
    """The position and id of each record that a deletion has removed from the disk."""
    spent_ids: frozenset = frozenset()

    def list_readings(self, table):
        return [item for item in self.operations.values() if item.table == table]

    def add_operations(self, *added):
        operations = dict(self.operations)
        for item in added:
            operations[item.key] = operations.get(item.key, item).merge(item)
        erased_records = set(self.erased_records)
        for item in operations.values():
            ids = {record.id for record in item.table.records}
            if item.table.kind == "deletion" and not item.withdrawal_position:
                erased_records |= {
                    (other.position, record.id)
                    for other in operations.values()
                    for record in other.table.records
                    if record.id in ids
                }
            elif item.withdrawal_position and item.is_forced:
                unforced = operations.get((item.table, None))
                if unforced and unforced.position > item.position:
                    raise UnspecifiedError("a forced reading is withdrawn before an unforced one")
        for item in operations.values():
            if item.table.kind == "deletion" and item.withdrawal_position:
                ids = {record.id for record in item.table.records}
                for position, key in self.erased_records:
                    if key in ids and position > item.withdrawal_position:
                        raise UnspecifiedError("a withdrawn deletion has erased a later record")
        return replace(self, operations=operations, erased_records=frozenset(erased_records))

    def import_file(self, operation):
        """Return the next state and "new", "redelivery", "fill" or "correction"."""
        readings = self.list_readings(operation.table)
        if not operation.is_forced and not readings:
            table = operation.read_table()
            if any(item.read_table() == table for item in self.operations.values()):
                return self, "redelivery"
        if operation.is_forced or not readings:
            if any(item.is_inverted != operation.is_inverted for item in readings):
                raise UnspecifiedError("a forced reading has other options")
            return self.add_operations(operation), "new"
        if not (readings := [item for item in readings if not item.withdrawal_position]):
            return self, "redelivery"
        has_risk = any(record.risk is not None for record in operation.table.records)
        is_filled = has_risk and operation.reads_risk and not all(x.reads_risk for x in readings)
        if all(item.is_inverted == operation.is_inverted for item in readings):
            if not is_filled:
                return self, "redelivery"
            return self.add_operations(*(replace(x, reads_risk=True) for x in readings)), "fill"
        if len(readings) > 1 or readings[0].is_forced:
            raise UnspecifiedError("a forced file has corrected options")
        operation = replace(operation, outdated_ids=readings[0].outdated_ids)
        return self.add_operations(operation), "correction"

    def restore_backup(self, backup):
        return replace(
            self,
            erased_records=self.erased_records | backup.erased_records,
            spent_ids=self.spent_ids | backup.spent_ids,
        ).add_operations(*backup.operations.values())

    def replay_operations(self):
        return Replay(self.operations.values())

    def _list_clock_days(self, items, today):
        """Return the bounds of the bank's newest transaction. A far-future date is neither."""
        days = [item.values[0] if self.has_times else item.first_import.day for item in items]
        past_days = [day for day in days if day <= today]
        if days and 2 * len(past_days) <= len(days):
            raise UnspecifiedError("half of the rows have a future date")
        if self.has_times:
            sources = {item.values_source.position: item.values_source for item in items}
            limits = {key: source.compute_newest_day() for key, source in sources.items()}
            days = [min(item.values[0], limits[item.values_source.position]) for item in items]
        newest_day = max((day for day in days if day <= today), default=today)
        return newest_day, newest_day if self.has_times else today

    def _resolve_transactions(self):
        return {key: x for key, x in self.replay_operations().transactions.items() if x.values}

    def _compare_age(self, item, clock_days, min_age):
        """Return whether item is min_age days old, or ANY if the manual allows both results."""
        days = [item.values[0] if self.has_times else item.first_import.day]
        if self.has_times and days[0] > item.values_source.day:
            days.append(min(days[0], item.values_source.list_days()[-1]))
        results = {day <= clock_day - min_age for day in days for clock_day in clock_days}
        return results.pop() if len(results) == 1 else ANY

    def resolve_rows(self, today):
        """Return the current rows by their id."""
        items = self._resolve_transactions()
        days = {
            key: item.values[0] if self.has_times else item.first_import.day
            for key, item in items.items()
        }
        clock_days, rows = self._list_clock_days(items.values(), today), {}
        for key, item in items.items():
            is_mature = self._compare_age(item, clock_days, LABEL_DELAY_DAYS)
            rows[key] = Row(
                days[key], item.values[1], item.risks[item.values][-1], item.label, is_mature
            )
        return rows

    def expire_rows(self, position, today, operation=None, new_ids=()):
        """Return the next state, and the expired ids. operation has just added new_ids."""
        rows = self.resolve_rows(today)
        if self.retention_days is None or not rows:
            return self, set()
        items = self._resolve_transactions()
        clock_days = self._list_clock_days(items.values(), today)
        results = {
            key: self._compare_age(item, clock_days, self.retention_days)
            for key, item in items.items()
        }
        if ANY in results.values():
            raise UnspecifiedError("expiry depends on a future date or an import without new rows")
        ids = {key for key, is_expired in results.items() if is_expired}
        model, outdated_ids = self, frozenset(ids & set(new_ids))
        if outdated_ids:
            operation = replace(operation, outdated_ids=outdated_ids)
            model = replace(self, operations=self.operations | {operation.key: operation})
        records = tuple(
            Record(key, day=rows[key].day if self.has_times else None) for key in ids - outdated_ids
        )
        expiry = Operation(Table("expiry", records), position, today)
        model = model.add_operations(expiry) if records else model
        model.resolve_rows(today)  # Raises UnspecifiedError if half of the rest are future rows.
        return model, ids


def compute_reversal_hold(table, before, after):
    """Return whether table is held for the labels that differ between two results of resolve_rows.

    Return ANY if it reverses exactly half of a class.
    """
    named_ids, result = {record.id for record in table.records}, False
    for label in (0, 1):
        ids = {key for key, row in before.items() if row.label == label}
        ids &= named_ids if table.kind == "rows" else ids
        count = sum(key in after and after[key].label == 1 - label for key in ids)
        if len(ids) >= MIN_HELD_CLASS_SIZE and 2 * count >= len(ids):
            result = result is True or 2 * count > len(ids) or ANY
    return result
