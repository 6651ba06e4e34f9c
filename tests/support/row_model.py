"""An in-memory model of docs/data.md, for a bank with ids. It shares no code with the row store.

The state is a set of operations, and the rows are a replay of those that are not withdrawn. Where
the manual allows two results, the model raises UnspecifiedError or returns ANY.
"""

from dataclasses import dataclass, field, replace
from datetime import datetime
from typing import NamedTuple

ANY = "any"
LABEL_DELAY_DAYS = 30
MIN_HELD_CLASS_SIZE = 20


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
            item._replace(
                label=item.label if item.label is None else item.label ^ self.is_inverted,
                risk=item.risk if self.reads_risk else None,
            )
            for item in self.table.records
            if item.id not in self.outdated_ids
        ]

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
        erasures = self._erasures.get(record.id, ())
        for erasure, day in erasures:
            if erasure.table.kind == "expiry":
                if operation.is_forced and (day is None or record.day != day):
                    raise UnspecifiedError("an expired id is forced without its old date")
                return True
        for erasure, _ in erasures:
            if (erasure.withdrawal_position or float("inf")) > operation.position:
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
            item.values = values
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

    def _list_clock_days(self, days, today):
        """Return the bounds of the bank's newest transaction. A far-future date is neither."""
        past_days = [day for day in days if day <= today]
        if days and 2 * len(past_days) <= len(days):
            raise UnspecifiedError("half of the rows have a future date")
        newest_day = max(past_days, default=today)
        return newest_day, newest_day if self.has_times else today

    def resolve_rows(self, today):
        """Return the current rows by their id."""
        items = {key: x for key, x in self.replay_operations().transactions.items() if x.values}
        days = {
            key: item.values[0] if self.has_times else item.first_import.day
            for key, item in items.items()
        }
        clock_days, rows = self._list_clock_days(days.values(), today), {}
        for key, item in items.items():
            low, high = (days[key] <= day - LABEL_DELAY_DAYS for day in clock_days)
            is_mature = low if low == high else ANY
            rows[key] = Row(
                days[key], item.values[1], item.risks[item.values][-1], item.label, is_mature
            )
        return rows

    def expire_rows(self, position, today, operation=None, new_ids=()):
        """Return the next state, and the expired ids. operation has just added new_ids."""
        rows = self.resolve_rows(today)
        if self.retention_days is None or not rows:
            return self, set()
        low, high = (
            {key for key, row in rows.items() if row.day < day - self.retention_days}
            for day in self._list_clock_days([row.day for row in rows.values()], today)
        )
        if low != high:
            raise UnspecifiedError("expiry depends on an import that added no row")
        model, outdated_ids = self, frozenset(low & set(new_ids))
        if outdated_ids:
            operation = replace(operation, outdated_ids=outdated_ids)
            model = replace(self, operations=self.operations | {operation.key: operation})
        records = tuple(
            Record(key, day=rows[key].day if self.has_times else None) for key in low - outdated_ids
        )
        expiry = Operation(Table("expiry", records), position, today)
        return model.add_operations(expiry) if records else model, low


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
