"""The commands of `ringvet bank` that list and change its stored rows. The bank may be running."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from ringvet.cli.input_options import add_input_flags
from ringvet.cli.member_options import ConfigOption, JsonOption
from ringvet.cli.predict import print_warning
from ringvet.data.options import InputOptions
from ringvet.storage.files import refuse_root_in_foreign_directory

if TYPE_CHECKING:
    from ringvet.bank.rows.requests import ImportResult
    from ringvet.bank.rows.store import RowStore
    from ringvet.consortium.config import BankConfig

app = typer.Typer()

FilesArgument = Annotated[
    list[Path],
    typer.Argument(metavar="FILE...", exists=True, help="CSV or Parquet files, or directories."),
]
ConfirmOption = Annotated[
    bool,
    typer.Option("--confirm", help="Import a file that would be held: its change is intended."),
]
ForceOption = Annotated[
    bool,
    typer.Option("--force", help="Apply values and labels although they were imported before."),
]


def load_config(path: Path | None) -> "BankConfig":
    from ringvet.consortium.config import find_config_path, load_bank_config
    from ringvet.protocol.identity import Role

    return load_bank_config(find_config_path(path, Role.BANK))


@contextmanager
def open_bank_store(config_path: Path | None) -> "Iterator[RowStore]":
    from ringvet.bank.rows.migration import migrate_accepted_copy
    from ringvet.bank.rows.store import open_store
    from ringvet.consortium.bank_settings import load_bank_settings

    config = load_config(config_path)
    refuse_root_in_foreign_directory(config.state_directory)
    with open_store(config, load_bank_settings(config).data_schema) as store:
        migrate_accepted_copy(store)
        store.commit()
        yield store


def describe_result(result: "ImportResult") -> str:
    batch = result.batch
    if result.is_redelivery and result.filled_count:
        return f"batch {batch.number}: added columns filled in {result.filled_count:,} rows"
    if result.is_redelivery:
        state = "was withdrawn" if batch.is_withdrawn else "has its content"
        return f"batch {batch.number} {state}, so nothing changed. --force applies it again."
    if batch.kind == "rows":
        counts = f"{result.new_count:,} new rows, {result.changed_count:,} corrected"
    else:
        counts = f"{result.changed_count:,} labels, {result.new_count:,} more for ids without a row"
    if result.filled_count:
        counts += f", {result.filled_count:,} with new values of added columns"
    if result.unchanged_count:
        counts += f", {result.unchanged_count:,} unchanged"
    if result.ignored_count:
        counts += f", {result.ignored_count:,} ignored"
    reasons = "".join(f"\n  although {reason}" for reason in result.waived_reasons)
    return f"batch {batch.number}: {counts}{reasons}"


def print_details(name: str, result: "ImportResult") -> None:
    for text in (*result.warnings, *result.notices):
        (print if text in result.erasure_notices else print_warning)(f"{name}: {text}")


def import_files(
    config_path: Path | None,
    paths: Sequence[Path],
    kind: Literal["rows", "labels"],
    flags: InputOptions,
    is_confirmed: bool,
    is_forced: bool,
) -> None:
    """Commit each file by itself, and stop at the first that fails, since their order matters."""
    from ringvet.bank.rows.importing import import_file
    from ringvet.bank.rows.requests import ImportRequest
    from ringvet.data.file_lists import list_input_files

    with open_bank_store(config_path) as store:
        options, schema = store.config.input.apply_overrides(flags), store.schema
        names = [*schema.required_source_names, schema.label, *options.id_columns]
        for path in (file for item in paths for file in list_input_files(item, names)):
            result = import_file(store, ImportRequest(path, kind, options, is_confirmed, is_forced))
            store.commit()
            print(f"{path}: {describe_result(result)}", flush=True)
            print_details(str(path), result)


@app.command("import")
def import_rows(
    paths: FilesArgument,
    is_confirmed: ConfirmOption = False,
    is_forced: ForceOption = False,
    config: ConfigOption = None,
) -> None:
    """Add transactions. A known id is a correction, and a redelivered file changes nothing."""
    import_files(config, paths, "rows", InputOptions(), is_confirmed, is_forced)


@app.command("import-labels")
@add_input_flags
def import_labels(
    paths: FilesArgument,
    is_confirmed: ConfirmOption = False,
    is_forced: ForceOption = False,
    config: ConfigOption = None,
    *,
    input_flags: InputOptions,
) -> None:
    """Add or reverse labels, from files with the id columns and the label column."""
    import_files(config, paths, "labels", input_flags, is_confirmed, is_forced)


@app.command("delete-rows")
def delete_rows(paths: FilesArgument, config: ConfigOption = None) -> None:
    """Erase the rows whose ids the files list. No later file brings them back."""
    from ringvet.bank.rows import removal
    from ringvet.bank.rows.store import StoreError

    with open_bank_store(config) as store:
        errors = []
        for path in paths:
            result = removal.delete_rows(store, path)
            store.commit()
            store.remove_unused_files()
            removal.remove_encoded_rows(store.config.state_directory)
            print(
                f"{path}: batch {result.batch.number}: {result.changed_count:,} rows erased, "
                f"{result.new_count:,} ids had no row"
            )
            errors += [f"{path}: {text}. Their rows are not erased." for text in result.warnings]
        removal.reject_damaged_rows(store)
        if errors:
            raise StoreError("\n".join(errors))


@app.command("withdraw-batch")
def withdraw_batch(
    number: Annotated[int, typer.Argument(help="From `ringvet bank batches`.")],
    config: ConfigOption = None,
) -> None:
    """Undo what one import added or changed. Spent privacy budgets stay spent."""
    from ringvet.bank.rows import removal

    with open_bank_store(config) as store:
        batch, moved_count = removal.withdraw_batch(store, number)
        store.commit()
    count = batch.reported_count
    print(f"Withdrew batch {number}: {count:,} {batch.kind} from {batch.source_name}")
    if moved_count:
        print(f"{moved_count:,} rows stay, because later files repeat them.")


@app.command("batches")
def list_batches(as_json: JsonOption = False, config: ConfigOption = None) -> None:
    """List the imported files, and count the current rows by their label."""
    from ringvet.bank.rows.report import create_store_report
    from ringvet.consortium.bank_settings import load_bank_settings

    bank = load_config(config)
    report = create_store_report(bank, load_bank_settings(bank).data_schema)
    print(report.model_dump_json(indent=2, ensure_ascii=True) if as_json else report.format_text())


@app.command("confirm-data")
def confirm_data(config: ConfigOption = None) -> None:
    """Import the held files of data_path and labels_path: their change is intended."""
    from ringvet.bank.rows.configured_files import import_configured_files
    from ringvet.consortium.bank_settings import load_bank_settings

    bank = load_config(config)
    refuse_root_in_foreign_directory(bank.state_directory)
    results: list[ImportResult] = []

    def print_result(result: "ImportResult") -> None:
        if result.waived_reasons:
            results.append(result)
            print(f"{result.source_name}: {describe_result(result)}")
        print_details(result.source_name, result)

    schema = load_bank_settings(bank).data_schema
    import_configured_files(bank, schema, print_result, is_confirmed=True)
    if not results:
        print(f"{bank.data_path} needs no confirmation.")
