"""Each simulated bank's input options: from flags, from its options file, or from the run."""

from collections.abc import Mapping
from itertools import islice
from pathlib import Path
from typing import Any

from ringvet.consortium.config import parse_config, read_toml
from ringvet.consortium.kits import CHARTER_FILE
from ringvet.data.conversion import create_converters
from ringvet.data.detection import FormatDetector
from ringvet.data.file_lists import list_tables
from ringvet.data.options import DEFAULT_INPUT_OPTIONS, InputOptions
from ringvet.data.parsing.time_zones import UtcTimesError
from ringvet.data.schema import Schema
from ringvet.data.tables import open_table
from ringvet.protocol.document import Document
from ringvet.simulation.bank_files import DataDirectory, scan_label_directory
from ringvet.simulation.run import RunError

_ROW_OPTION_KEYS = ("labels_path", "label_delay_days", "retention_days")


class OptionsFile(Document):
    """BANK.toml beside a bank's file, with the [input] table of a deployed bank."""

    input: InputOptions = DEFAULT_INPUT_OPTIONS


def resolve_input_options(
    run_directory: Path, data: DataDirectory, flags: InputOptions
) -> dict[str, InputOptions]:
    """Return each bank's options. Its options file overrides flags; a resumed run keeps its own."""
    options = {}
    has_charter = (run_directory / CHARTER_FILE).exists()
    for name in data.bank_files:
        config_path = run_directory / "banks" / name / "bank.toml"
        is_resumed = has_charter and config_path.exists()
        if config_path.with_name("state").exists() and not config_path.exists() and has_charter:
            raise RunError(
                f"{config_path} is missing, so the input options of bank {name!r} are unknown. "
                "Create it with the bank's [input] table, or empty if it had no options."
            )
        stored = _load_stored_options(config_path) if is_resumed else DEFAULT_INPUT_OPTIONS
        given = stored.apply_overrides(flags)
        if path := data.option_files.get(name):
            given = given.apply_overrides(parse_config(OptionsFile, read_toml(path), path).input)
        for key, value in given:
            is_declared = key == "id_columns" and not stored.id_columns
            if is_resumed and value != getattr(stored, key) and not is_declared:
                raise RunError(
                    f"{run_directory} holds a run in which bank {name!r} has a different {key} "
                    f"({getattr(stored, key)!r}, not {value!r}). Resume it with its own options, "
                    f"change [input] in {config_path}, or choose another --output."
                )
        options[name] = given
    return options


def resolve_row_options(
    run_directory: Path,
    inputs: Mapping[str, InputOptions],
    label_directory: Path | None,
    label_delay_days: int | None,
) -> dict[str, dict[str, Any]]:
    """Return each bank's ClusterSpec.row_options. A resumed run keeps those that are not given."""
    label_paths = scan_label_directory(label_directory, inputs) if label_directory else {}
    options = {}
    for name in inputs:
        if label_directory and not inputs[name].id_columns:
            raise RunError(f"--labels needs --id-column, which bank {name!r} lacks.")
        config_path = run_directory / "banks" / name / "bank.toml"
        stored = read_toml(config_path) if config_path.exists() else {}
        if path := stored.get("labels_path"):
            stored["labels_path"] = config_path.absolute().parent / path
        given = {"labels_path": label_paths.get(name), "label_delay_days": label_delay_days}
        options[name] = {key: stored[key] for key in _ROW_OPTION_KEYS if key in stored}
        options[name] |= {key: value for key, value in given.items() if value is not None}
    return options


def find_shared_utc_columns(
    bank_files: Mapping[str, Path], schema: Schema, options: Mapping[str, InputOptions]
) -> tuple[str, ...]:
    """Return the timestamp columns that are in UTC at every bank, with no time_zone to convert to.

    Such hours are comparable between the banks. Those of UTC beside local time are not.
    """
    names = [*dict.fromkeys(column.source for column in schema.columns if column.kind == "time")]
    utc_names = set()
    for bank, path in bank_files.items():
        if not names:
            break
        table = open_table(
            list_tables(path)[0], options[bank], [*schema.required_source_names, schema.label]
        )
        converters = create_converters(schema, options[bank])
        for batch in islice(table.iterate_batches(names), 1):
            for converter in [item for item in converters if item.name in names]:
                try:
                    if FormatDetector(table, [converter]).convert_batch(batch).to_series().count():
                        names.remove(converter.name)
                except UtcTimesError:
                    utc_names.add(converter.name)
    return tuple(name for name in names if name in utc_names)


def add_utc_columns(options: InputOptions, names: tuple[str, ...]) -> InputOptions:
    utc_columns = tuple(dict.fromkeys(options.utc_columns + names))
    return options.model_copy(update={"utc_columns": utc_columns})


def _load_stored_options(config_path: Path) -> InputOptions:
    return parse_config(InputOptions, read_toml(config_path).get("input", {}), config_path)
