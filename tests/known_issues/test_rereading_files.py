"""A bank that reads all its files again does no other work meanwhile."""

import asyncio

from ringvet.bank.rows import configured_files
from ringvet.bank.rows.data_watcher import DataWatcher
from ringvet.data.schema import NumericColumn
from ringvet.data.schema_growth import grow_schema
from tests.known_issues.marks import BROKEN_PROMISE
from tests.support.bank_rows import SCHEMA, StoredBank, generate_days

pytestmark = BROKEN_PROMISE


def test_stored_rows_load_before_the_files_are_read_for_an_added_column(tmp_path, monkeypatch):
    bank, events, import_file = StoredBank(tmp_path), [], configured_files.import_file
    bank.config.data_path.mkdir()
    for day in range(3):
        generate_days(day).write_csv(bank.config.data_path / f"day-{day}.csv")
    bank.import_configured_files()
    columns = (*SCHEMA.columns, NumericColumn(name="risk"))
    schema = grow_schema(SCHEMA, SCHEMA.model_copy(update={"columns": columns}))

    def record_import(*arguments, **options):
        events.append("import")
        return import_file(*arguments, **options)

    monkeypatch.setattr(configured_files, "import_file", record_import)
    watcher = DataWatcher(bank.config, schema, lambda _: events.append("load"), lambda *_: None)
    asyncio.run(watcher.load_data())

    assert "load" in events
    assert events[0] == "load", "promise: a bank trains and votes while it reads its files"
