"""Applies a seeded sequence of steps to a bank's commands and to StoreModel, and compares them.

A step first computes the model's next state. If that raises UnspecifiedError, the step is skipped
before any command runs. Each step has its own seed, so a failing sequence can be shortened.
"""

import itertools
import re
import shutil
import tempfile
import zlib
from collections import Counter
from dataclasses import replace
from datetime import datetime, timedelta
from pathlib import Path
from random import Random

from tests.support.row_commands import CommandBank
from tests.support.row_model import (
    ANY,
    Operation,
    Record,
    StoreModel,
    Table,
    UnspecifiedError,
    compute_reversal_hold,
)

RETENTION_DAYS = 130
"""Days advance in multiples of 20, so no age equals this or the label delay."""
FREQUENT_ID_COUNT = 6
"""Most changes concern these first ids, so that they conflict."""
STEP_WEIGHTS = {
    "import_rows": 4,
    "import_labels": 4,
    "advance_clock": 2,
    "redeliver_file": 2,
    "force_file": 1,
    "import_inverted_file": 1,
    "correct_options": 2,
    "import_wrong_dates": 1,
    "deliver_held_file": 2,
    "confirm_data": 1,
    "delete_rows": 1,
    "withdraw_batch": 2,
    "add_column": 1,
    "spend_budget": 1,
    "damage_batch": 1,
    "create_backup": 3,
    "restore_backup": 3,
    "lose_disk": 1,
}
STEP_GROUPS = [
    "create_backup lose_disk redeliver_file import_rows withdraw_batch restore_all_backups",
    "create_backup add_column redeliver_file create_backup lose_disk restore_all_backups",
    "import_inverted_file create_backup correct_options restore_backup",
    "delete_rows withdraw_batch create_backup lose_disk restore_backup import_rows",
    "import_labels force_file damage_batch import_labels repair_batches",
    "deliver_held_file import_rows deliver_held_file confirm_data",
]
"""Orders that independent choices would rarely produce. Half of the sequences include one."""
FIELD_NAMES = "day", "amount", "risk", "label", "is_mature", "is_spent"


class InapplicableStepError(Exception):
    """The bank's state does not allow the step."""


def require_state(condition):
    if not condition:
        raise InapplicableStepError


def get_file_stem(operation):
    """Return the name by which `bank batches` lists the operation."""
    return f"{operation.table.kind}-{zlib.crc32(repr(operation.key).encode()):08x}"


def format_table(table):
    lines = (":".join("-" if x is None else str(x) for x in item) for item in table.records)
    text = " ".join(re.sub("(:-)+$", "", line) for line in lines)
    return f"[{text}] note={table.note}"


class SequenceRunner:
    def __init__(self, directory, seed):
        self.random = Random(seed)
        has_times = self.random.random() < 0.6
        retention_days = self.random.choice([None, None, RETENTION_DAYS])
        self.first_labels = self.random.choice([[None], [0], [0, 0, 0, 1], [None, 0, 1]])
        self.model = StoreModel(has_times, retention_days)
        self.bank = CommandBank(directory, has_times, retention_days)
        self.transcript = [f"{has_times=} {retention_days=}; a record is id:label:day:amount:risk"]
        self.counter, self.ids = itertools.count(1), itertools.count()
        self.history, self.backups, self.files, self.damaged_stems = [], [], {}, set()
        self.reads_risk = self.has_confirmed = self.may_have_damage = False
        self.held_operation = self.held_path = None

    # Files

    def list_current_records(self):
        return [
            Record(key, row.label, row.day if self.model.has_times else 0, row.amount, row.risk)
            for key, row in self.model.resolve_rows(self.bank.day).items()
        ]

    def create_records(self, count, day_offsets=(0, 20, 0, 40, 0)):
        records = []
        for offset in itertools.islice(itertools.cycle(day_offsets), count):
            key, day = next(self.ids), (self.bank.day - offset) * self.model.has_times
            records.append(Record(key, self.random.choice(self.first_labels), day, key + 0.25))
        return records

    def choose_overlap(self, kinds):
        """Return nothing, all current rows, or all or half of one or two earlier files."""
        tables = [item.table for item in self.history if item.table.kind in kinds]
        choice = self.random.choice(["none", "none", "current", "file", "file", "half", "files"])
        if choice == "none" or not tables:
            return []
        if choice == "current":
            return self.list_current_records()
        records = [
            record
            for table in self.random.choices(tables, k=1 + (choice == "files"))
            for record in table.records
        ]
        return [item for item in records if choice != "half" or self.random.random() < 0.5]

    def choose_changed_records(self):
        records = sorted(self.list_current_records())
        records = records[:FREQUENT_ID_COUNT] if self.random.random() < 0.9 else records
        return self.random.sample(records, min(len(records), self.random.choice([0, 1, 1, 2, 3])))

    def create_table(self, kind, records):
        """The last record of each id counts."""
        records = sorted({item.id: item for item in records}.values(), key=lambda item: item.id)
        if kind == "labels":
            records = [Record(item.id, item.label) for item in records if item.label is not None]
        elif kind == "deletion":
            records = [Record(item.id) for item in records]
        elif self.random.random() < 0.7:
            records = [x if isinstance(x.risk, int) else x._replace(risk=x.id) for x in records]
        else:
            records = [item._replace(risk=None) for item in records]
        require_state(records)
        number = next(self.counter)
        notes = [f"n{number}", number + 0.5, datetime(2025, 1, 1) + timedelta(number, 3601)]
        table = Table(kind, tuple(records), self.random.choice([None, None, *notes]))
        require_state(not any(item.is_inverted for item in self.history if item.table == table))
        return table

    def create_operation(self, table, **fields):
        position = next(self.counter)
        fields |= {"reading_position": position, "reads_risk": self.reads_risk}
        return Operation(table, position, self.bank.day, **fields)

    def write_file(self, operation, stem=None, directory=None):
        directory = directory or self.bank.directory / f"files-{next(self.counter)}"
        suffix = self.random.choice([".csv", ".parquet"])
        path = directory / f"{stem or get_file_stem(operation)}{suffix}"
        # Only the same bytes count as a file with corrected options.
        is_copied = self.random.random() < 0.5 or any(
            item.is_inverted for item in self.history if item.table == operation.table
        )
        if is_copied and operation.table in self.files:
            suffix, content = self.files[operation.table]
            directory.mkdir(exist_ok=True)
            (path := path.with_suffix(suffix)).write_bytes(content)
        else:
            self.bank.write_table(operation.table, path, self.random)
        self.files[operation.table] = path.suffix, path.read_bytes()
        self.transcript.append(f"  {path.name}: {format_table(operation.table)}")
        return path

    # Commands and checks

    def run_command(self, *arguments, is_inverted=False):
        is_successful, output = self.bank.run_command(*arguments, is_inverted=is_inverted)
        text = " ".join(getattr(item, "name", str(item)) for item in arguments)
        text += " (with fraud_values = 0)" * is_inverted
        output = re.sub(rf"{re.escape(str(self.bank.directory))}/(files-\d+/)?", "", output)
        self.transcript.append(f"  $ bank {text}\n    {output.strip()[:500]}")
        return is_successful, output

    def expire_rows(self, model, is_specified=True, operation=None, new_ids=()):
        """Only an import, a withdrawal and a restore are known to apply retention_days."""
        model, expired_ids = model.expire_rows(
            next(self.counter), self.bank.day, operation, new_ids
        )
        if expired_ids and (self.damaged_stems or not is_specified):
            raise UnspecifiedError("rows are past retention_days after another operation")
        return model, expired_ids

    def import_file(self, operation, stem=None, may_be_held=False):
        imported, outcome = self.model.import_file(operation)
        before, after = (item.resolve_rows(self.bank.day) for item in (self.model, imported))
        model, expired_ids = self.expire_rows(
            imported, outcome == "new", operation, after.keys() - before.keys()
        )
        expects_hold = compute_reversal_hold(operation.table, before, after)
        expects_hold = ANY if expired_ids and expects_hold else expects_hold
        if may_be_held or self.damaged_stems or (expects_hold and self.has_confirmed):
            expects_hold = ANY
        if outcome == "correction":
            expects_hold = any(item.label is not None for item in operation.table.records) or ANY
        elif any(key in before and before[key].day != after[key].day for key in expired_ids):
            expects_hold = True
        path = self.write_file(operation, stem)
        command = "import" if operation.table.kind == "rows" else "import-labels"
        arguments = [command, path, *["--force"] * operation.is_forced]
        is_successful, output = self.run_command(*arguments, is_inverted=operation.is_inverted)
        assert is_successful or "held" in output, "command: the import failed"
        assert expects_hold in (ANY, not is_successful), f"hold: expected {expects_hold}"
        if not is_successful:
            self.compare_rows()
            if self.damaged_stems and not stem:
                return
            self.has_confirmed = True
            is_successful, output = self.run_command(
                *arguments, "--confirm", is_inverted=operation.is_inverted
            )
            assert is_successful, "command: the confirmed import failed"
        self.model = model
        self.history.append(operation)
        had_damage = bool(self.damaged_stems)
        self.compare_rows()
        if not had_damage:
            self.compare_output(operation, outcome, before, output, expired_ids)

    def compare_output(self, operation, outcome, before, output, expired_ids):
        def get_count(noun):
            match = re.search(rf"([\d,]+) {noun}", output.splitlines()[0])
            return int(match[1].replace(",", "")) if match else 0

        if outcome == "correction" and all(x.label is None for x in operation.table.records):
            outcome = "redelivery"
        is_redelivery = "nothing changed" in output
        assert outcome == "fill" or is_redelivery == (outcome == "redelivery"), f"output: {outcome}"
        ids = {item.id for item in operation.table.records}
        if outcome != "new" or ids & expired_ids:
            return
        after, replay = self.model.resolve_rows(self.bank.day), self.model.replay_operations()
        ignored_ids = replay.ignored_ids[operation.position]
        stored_ids = ids & before.keys()
        changed_ids = {
            key
            for key in stored_ids
            if any(
                getattr(before[key], x) != getattr(after[key], x)
                for x in ("day", "amount", "label")
            )
        }
        if operation.table.kind == "rows":
            expected = {
                "new rows?": len(after.keys() - before.keys()),
                "corrected": len(changed_ids),
            }
        else:
            expected = {"labels?": len(changed_ids)}
        actual = {noun: get_count(noun) for noun in expected}
        assert actual == expected, f"counts: expected {expected}"
        assert not ignored_ids or "ignored" in output, f"counts: {ignored_ids} were ignored"
        if not self.reads_risk:
            count = len(
                ignored_ids - changed_ids - (ids - before.keys() & replay.transactions.keys())
            )
            assert count <= get_count("ignored") <= len(ignored_ids), f"counts: {count} ignored"
            nouns = [*expected, "more for ids", "unchanged", "ignored"]
            assert sum(map(get_count, nouns)) == len(ids), f"counts: the file has {len(ids)} ids"

    def compare_rows(self):
        """While a batch is damaged, only compare the values of the ids that it lacks."""
        expected = {
            key: (row.day if self.model.has_times else None, *row[1:], key in self.model.spent_ids)
            for key, row in self.model.resolve_rows(self.bank.day).items()
        }
        if self.may_have_damage:
            self.damaged_stems = {
                Path(batch["file"]).stem
                for batch in self.bank.get_report()["batches"]
                if batch["state"] == "damaged"
            }
            self.may_have_damage = bool(self.damaged_stems)
        rows = self.bank.read_rows()
        actual = {key: tuple(values) for key, *values in rows}
        assert len(actual) == len(rows), "rows: an id has two rows"
        assert not (ids := actual.keys() - expected.keys()), f"rows: unexpected ids {ids}"
        for key in {record.id for item in self.list_damaged() for record in item.table.records}:
            expected.pop(key, None)
        assert not (ids := expected.keys() - actual.keys()), f"rows: missing ids {ids}"
        for index, name in enumerate(FIELD_NAMES[: 2 if self.damaged_stems else None]):
            differences = {
                key: f"{actual[key][index]} instead of {row[index]}"
                for key, row in expected.items()
                if row[index] not in (ANY, actual[key][index])
            }
            assert not differences, f"{name}: {differences}"
        return rows

    def compare_report(self):
        rows, report = self.compare_rows(), self.bank.get_report()
        names = {1: "fraud_count", 0: "legitimate_count"}
        counts = Counter(
            names.get(label, "matured_count" if is_mature else "pending_count")
            for *_, label, is_mature, _ in rows
        )
        assert report["row_count"] == len(rows), "report: row_count"
        assert all(report[name] == count for name, count in counts.items()), f"report: {counts}"
        states = {batch["state"] for batch in report["batches"]}
        assert self.damaged_stems or "damaged" not in states, "report: a batch is damaged"

    def list_damaged(self):
        operations = self.model.operations.values()
        return [item for item in operations if get_file_stem(item) in self.damaged_stems]

    # Steps

    def import_history(self):
        records = self.create_records(self.random.choice([4, 8, 30]))
        self.import_file(self.create_operation(self.create_table("rows", records)))

    def import_rows(self):
        records = self.choose_overlap(["rows"])
        for item in self.choose_changed_records():
            changes = [
                {"amount": item.id + 0.25 + 100 * next(self.counter)},
                {"risk": item.id + 100 * next(self.counter)},
                {"label": int(not item.label)},
                {"label": self.random.choice([None, 0])},
            ]
            records.append(item._replace(**self.random.choice(changes)))
        records += self.create_records(self.random.choice([0, 0, 1, 3]))
        table = self.create_table("rows", records)
        self.import_file(self.create_operation(table, is_forced=self.random.random() < 0.05))

    def import_labels(self):
        records = self.choose_overlap(self.random.choice([["labels"], ["labels", "rows"]]))
        records += [x._replace(label=int(not x.label)) for x in self.choose_changed_records()]
        if self.random.random() < 0.2:  # The row of this id has not arrived.
            self.ids = itertools.count(key := next(self.ids))
            records.append(Record(key, 1))
        table = self.create_table("labels", records)
        self.import_file(self.create_operation(table, is_forced=self.random.random() < 0.05))

    def advance_clock(self):
        require_state(not self.damaged_stems)
        day, self.bank.day = self.bank.day, self.bank.day + self.random.choice([20, 40, 100, 140])
        self.transcript.append(f"  day {self.bank.day}")
        try:
            records = self.choose_overlap(["rows"]) + self.create_records(3, [0])
            self.import_file(self.create_operation(self.create_table("rows", records)))
        except UnspecifiedError:
            self.bank.day = day
            raise

    def choose_imported(self):
        require_state(operations := [x for x in self.history if x.table.kind != "deletion"])
        operation = self.random.choice(operations)
        return (self.model.list_readings(operation.table) or [operation])[-1]

    def redeliver_file(self, is_forced=False):
        earlier = self.choose_imported()
        require_state(all(item.table != earlier.table for item in self.list_damaged()))
        fields = {"is_inverted": earlier.is_inverted, "is_forced": is_forced}
        self.import_file(self.create_operation(earlier.table, **fields))

    def force_file(self):
        self.redeliver_file(is_forced=True)

    def import_inverted_file(self):
        kind = self.random.choice(["rows", "labels"])
        records = self.choose_overlap(["rows"]) + self.choose_changed_records()
        records += self.create_records(2) if kind == "rows" else []
        require_state(any(item.label is not None for item in records))
        table = self.create_table(kind, records)
        require_state(table not in self.files)
        self.import_file(self.create_operation(table, is_inverted=True))

    def correct_options(self):
        require_state(not self.damaged_stems)
        require_state(operations := [x for x in self.model.operations.values() if x.is_inverted])
        self.import_file(self.create_operation(self.random.choice(operations).table))

    def import_wrong_dates(self):
        require_state(self.model.has_times)
        if is_future := self.random.random() < 0.4:
            records = self.create_records(1, [-3660])
        else:
            records = [x._replace(day=x.day - 3660) for x in self.choose_changed_records()]
            records += self.create_records(self.random.choice([0, 3]))
        operation = self.create_operation(self.create_table("rows", records))
        self.import_file(operation, may_be_held=is_future)

    def deliver_held_file(self):
        """Put a file that reverses most labels in data_path, or write the held one again."""
        require_state(not self.damaged_stems)
        if self.held_operation:
            model = self.import_held_operation()
            self.held_path.unlink()
            self.bank.write_table(self.held_operation.table, self.held_path, self.random)
        else:
            records = [x._replace(label=1) for x in self.list_current_records() if x.label == 0]
            require_state(len(records) >= 20)
            records[0] = records[0]._replace(amount=records[0].amount + 100 * next(self.counter))
            operation = self.create_operation(self.create_table("rows", records))
            model, _ = self.expire_rows(self.model.import_file(operation)[0], is_specified=False)
            self.held_operation = operation
            self.held_path = self.write_file(operation, directory=self.bank.config.data_path)
        self.bank.poll_data_path()
        names = [Path(batch["file"]).name for batch in self.bank.get_report()["batches"]]
        self.transcript.append(f"  data_path is polled; imported: {self.held_path.name in names}")
        if self.held_path.name in names:
            self.finish_held_import(model)

    def import_held_operation(self):
        operation = replace(self.held_operation, reads_risk=self.reads_risk)
        require_state(not self.model.list_readings(operation.table))
        if not self.model.has_times and operation.day != self.bank.day:
            ids = self.model.resolve_rows(self.bank.day)
            require_state(all(record.id in ids for record in operation.table.records))
        return self.expire_rows(self.model.add_operations(operation), is_specified=False)[0]

    def finish_held_import(self, model):
        self.history.append(self.held_operation)
        self.model, self.held_operation = model, None
        self.held_path.unlink()

    def confirm_data(self):
        require_state(self.held_operation and not self.damaged_stems)
        model = self.import_held_operation()
        assert self.run_command("confirm-data")[0], "command: confirm-data failed"
        self.has_confirmed = True
        self.finish_held_import(model)

    def delete_rows(self):
        operations = [item for item in self.model.operations.values() if item.table.kind == "rows"]
        require_state(not all(item.withdrawal_position for item in operations))
        records = self.choose_changed_records()
        records += self.choose_overlap(["labels"]) if self.random.random() < 0.3 else []
        operation = self.create_operation(self.create_table("deletion", records))
        model, _ = self.expire_rows(self.model.add_operations(operation), is_specified=False)
        before, after = (item.resolve_rows(self.bank.day) for item in (self.model, model))
        is_successful, output = self.run_command("delete-rows", self.write_file(operation))
        self.model = model
        if not self.damaged_stems:
            assert is_successful, "command: delete-rows failed"
            count = len(before) - len(after)
            assert re.search(rf"\b{count} rows? erased", output), f"counts: expected {count} erased"

    def withdraw_batch(self):
        require_state(not self.damaged_stems)
        operations = [x for x in self.model.operations.values() if x.table.kind != "expiry"]
        require_state(operations := [item for item in operations if not item.withdrawal_position])
        operation = self.random.choice(operations)
        model = self.model.add_operations(
            replace(operation, withdrawal_position=next(self.counter))
        )
        model, _ = self.expire_rows(model)
        numbers = [
            batch["number"]
            for batch in self.bank.get_report()["batches"]
            if Path(batch["file"]).stem == get_file_stem(operation) and batch["state"] == "stored"
        ]
        require_state(numbers)
        self.transcript.append(f"  withdrawing {get_file_stem(operation)}")
        assert self.run_command("withdraw-batch", numbers[-1])[0], "command: withdraw-batch failed"
        self.model = model

    def add_column(self):
        require_state(not self.reads_risk)
        self.bank.add_risk_column()
        self.reads_risk = True

    def spend_budget(self):
        require_state(not self.damaged_stems and (rows := self.model.resolve_rows(self.bank.day)))
        self.bank.spend_budget(next(self.counter))
        self.model = replace(self.model, spent_ids=self.model.spent_ids | set(rows))

    def damage_batch(self):
        """Damage a batch, or else repair the damaged ones with their files."""
        if not self.damaged_stems:
            self.bank.damage_batch(self.random)
            self.may_have_damage = True
            self.compare_rows()
            self.transcript.append(f"  damaged: {self.damaged_stems}")
        else:
            self.repair_batches()

    def repair_batches(self):
        require_state(operations := self.list_damaged())
        for item in operations:
            stem = get_file_stem(item)
            if item.table.kind == "deletion":
                require_state(not item.withdrawal_position)
                self.run_command("delete-rows", self.write_file(item))
                self.compare_rows()
            else:
                operation = self.create_operation(item.table, is_inverted=item.is_inverted)
                self.import_file(operation, stem)
            assert stem not in self.damaged_stems, f"damage: {stem} was not repaired"

    def create_backup(self):
        require_state(self.model.operations)
        path = self.bank.directory / f"backup-{len(self.backups)}"
        assert self.run_command("backup", path)[0], "command: backup failed"
        self.backups.append((path, self.model, self.damaged_stems))

    def restore_backup(self, backup=None):
        require_state(self.backups)
        path, backup_model, damaged_stems = backup or self.random.choice(self.backups)
        model = self.model.restore_backup(backup_model)
        for source, stems in ((self.model, self.damaged_stems), (backup_model, damaged_stems)):
            other = backup_model if source is self.model else self.model
            for key, item in source.operations.items():
                if get_file_stem(item) in stems and other.operations.get(key, item) != item:
                    raise UnspecifiedError("only another reading of a damaged batch is intact")
        model, _ = self.expire_rows(model, is_specified=not damaged_stems)
        is_successful, output = self.run_command("restore", path)
        assert is_successful or damaged_stems or "[input]" in output, "command: restore failed"
        intact_stems = {
            get_file_stem(item)
            for source, stems in ((self.model, self.damaged_stems), (backup_model, damaged_stems))
            for item in source.operations.values()
            if get_file_stem(item) not in stems and item == model.operations[item.key]
        }
        self.model = model
        self.may_have_damage |= bool(damaged_stems)
        self.compare_rows()
        assert not intact_stems & self.damaged_stems, "damage: an intact copy was not used"

    def lose_disk(self):
        self.bank.lose_disk()
        self.model = StoreModel(self.model.has_times, self.model.retention_days)
        self.held_operation, self.damaged_stems = None, set()

    def restore_all_backups(self):
        require_state(self.backups)
        for backup in self.random.sample(self.backups, len(self.backups)):
            self.restore_backup(backup)


def generate_steps(seed):
    """Return pairs of a method's name and a seed. Each sequence uses only some kinds of step."""
    generator = Random(seed)
    names = [name for name in STEP_WEIGHTS if generator.random() < 0.4]
    names += ["import_rows", "import_labels"][generator.randrange(2) : generator.randint(1, 2)]
    if {"create_backup", "lose_disk"} & set(names) and generator.random() < 0.7:
        names += ["create_backup", "restore_backup"]
    weights = [STEP_WEIGHTS[name] for name in names or STEP_WEIGHTS]
    names = generator.choices(names or list(STEP_WEIGHTS), weights, k=generator.randint(6, 18))
    if generator.random() < 0.5:
        index = generator.randrange(len(names) // 2)
        names[index : index + 3] = generator.choice(STEP_GROUPS).split()
    names = ["import_history", *names, "repair_batches", "confirm_data"]
    if generator.random() < 0.4:
        names += ["create_backup", "lose_disk", "restore_all_backups"]
    return [(name, generator.getrandbits(32)) for name in names]


def run_steps(parent_directory, seed, steps, statistics=None):
    """Return None, or the first difference and the transcript of the commands before it."""
    statistics = Counter() if statistics is None else statistics
    directory = Path(tempfile.mkdtemp(dir=parent_directory))
    runner = SequenceRunner(directory, seed)
    try:
        with runner.bank.patch_environment():
            for name, step_seed in steps:
                runner.random.seed(step_seed)
                runner.transcript.append(name)
                length, model = len(runner.transcript), runner.model
                try:
                    getattr(runner, name)()
                    statistics[name] += 1
                except (InapplicableStepError, UnspecifiedError) as error:
                    statistics[f"skipped: {error}"] += 1
                    if runner.model is model:
                        del runner.transcript[length - 1 :]
                    continue
                if not name.startswith(("import", "re", "force", "advance", "correct")):
                    runner.compare_rows()
            runner.compare_report()
    except Exception as error:
        return f"{type(error).__name__}: {error}", "\n".join(runner.transcript)
    finally:
        shutil.rmtree(directory)
    return None


def shorten_steps(parent_directory, seed, steps):
    """Return the steps without those that the same kind of difference does not need."""

    def find_kind(candidate):
        failure = run_steps(parent_directory, seed, candidate)
        return failure and failure[0].split(":")[:2]

    kind = find_kind(steps)
    for index in reversed(range(len(steps))):
        if find_kind(candidate := steps[:index] + steps[index + 1 :]) == kind:
            steps = candidate
    return steps
