"""Inference of a schema from a bounded sample of each file."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from ringvet.data.errors import DataError, SchemaError, quote_text
from ringvet.data.inference.choices import SCHEMA_VERSION, Kind, Omission, collect_choices
from ringvet.data.inference.features import FeatureFitter, Features
from ringvet.data.inference.kinds import classify_column
from ringvet.data.inference.samples import FileSample, sample_file
from ringvet.data.inference.times import NUMERIC_TIME
from ringvet.data.inference.vocabulary import VocabularyLimits
from ringvet.data.names import escape_column_name, normalize_level, normalize_name
from ringvet.data.options import DEFAULT_INPUT_OPTIONS, InputOptions
from ringvet.data.parsing.labels import LabelParser
from ringvet.data.schema import Schema, validate_schema_size
from ringvet.data.tables import open_table
from ringvet.data.tables.base import Table
from ringvet.data.tables.layout import is_number_or_time
from ringvet.data.tables.sources import get_source_status, require_unchanged_sources

SAMPLE_ROW_COUNT = 200_000
SAMPLE_CELL_COUNT = 4_000_000
"""Bounds the memory that the sample of a wide file takes."""
MAX_SCHEMA_BYTES = 3 << 19
"""Leaves a quarter of the ledger's first entry to the members' certificates."""
_MIN_FILE_SAMPLE_ROW_COUNT = 20
_BINARY_LABELS = frozenset({"0", "1", "true", "false"})
_DEFAULT_LIMITS = VocabularyLimits()
_ID_COLUMN = Omission("it identifies the transaction", "--numeric, --categorical or --time")


@dataclass(frozen=True)
class InferredSchema:
    """A schema, and the reason why each other column is not in it."""

    schema: Schema
    omissions: dict[str, Omission]
    level_origins: dict[str, str]
    """For each column that lists levels, why they may be in the schema."""
    warnings: list[str]
    row_count: int
    fraud_count: int

    def describe_omissions(self) -> list[str]:
        return [omission.describe(name) for name, omission in self.omissions.items()]


def infer_schema(
    paths: Sequence[Path],
    label: str,
    *,
    categorical: Sequence[str] = (),
    numeric: Sequence[str] = (),
    times: Sequence[str] = (),
    excluded: Sequence[str] = (),
    shared: Sequence[str] = (),
    limits: VocabularyLimits = _DEFAULT_LIMITS,
    options: InputOptions = DEFAULT_INPUT_OPTIONS,
) -> InferredSchema:
    """Return a schema for the columns that all of paths have, in the order of the first.

    It holds no value from the files, except public codes and values of the columns in shared.
    """
    required_names = [label, *categorical, *numeric, *times, *shared, *options.id_columns]
    statuses = {path: get_source_status(path) for path in map(Path, paths)}
    tables = [open_table(path, options, required_names, SCHEMA_VERSION) for path in paths]
    names = _list_column_names(tables)
    keys = names.keys()
    label = names.get(normalize_name(label), label)
    groups: dict[Kind | Omission, Sequence[str]] = {
        Kind.CATEGORICAL: categorical,
        Kind.NUMERIC: numeric,
        Kind.TIMESTAMP: times,
        Omission("named by --exclude"): excluded,
    }
    choices = collect_choices(label, groups, shared)
    if unknown := [name for name in excluded if normalize_name(name) not in keys]:
        raise SchemaError(f'--exclude "{unknown[0]}": no file has this column.')
    shared_keys = set(map(normalize_name, shared))
    chosen_keys = choices.keys() | shared_keys
    id_keys = set(map(normalize_name, options.id_columns)) - chosen_keys
    omissions: dict[str, Omission] = {}
    for table in tables:
        table.find_columns(required_names)
        _reject_data_row_as_header(table, label)
        for key in keys - set(map(normalize_name, table.header)):
            omissions.setdefault(key, Omission(f"{table.path.name} does not have it"))
        for key in table.unusable_columns.keys() - chosen_keys - {normalize_name(label)}:
            omissions.setdefault(key, Omission(table.unusable_columns[key]))
    omissions |= {key: choice for key, choice in choices.items() if isinstance(choice, Omission)}
    candidates = [key for key in keys if key and key not in omissions and names[key] != label]
    with require_unchanged_sources(statuses):
        samples = _sample_files(tables, [names[key] for key in candidates], label)
    kinds: dict[str, Kind] = {}
    for key in candidates:
        kind = choices.get(key) or classify_column(names[key], samples)
        if key in id_keys and kind is not Kind.TIMESTAMP:  # A composite id may include the time.
            omissions[key] = _ID_COLUMN
        elif isinstance(kind, Kind) or key in shared_keys:
            kinds[names[key]] = kind if isinstance(kind, Kind) else Kind.CATEGORICAL
        else:
            omissions[key] = kind
    if Kind.TIMESTAMP not in kinds.values():
        # Leaving out the only time would lose the hour for good. Reading it names the key to set.
        numeric_times = [key for key in candidates if omissions.get(key) == NUMERIC_TIME]
        kinds |= {names[key]: Kind.TIMESTAMP for key in numeric_times}
    fitter = FeatureFitter(samples, label, kinds, choices.keys(), shared_keys, limits)
    features: dict[str, Features] = {}
    for name in kinds:
        result = fitter.fit_features(name)
        if isinstance(result, Omission):
            omissions[normalize_name(name)] = result
        else:
            features[name] = result
    named_omissions = {names[key]: omissions[key] for key in keys if key and key in omissions}
    return _assemble_result(label, features, named_omissions, samples)


def _list_column_names(tables: Sequence[Table]) -> dict[str, str]:
    """Return the first spelling of each normalized name, in the order of the headers."""
    names: dict[str, str] = {}
    for name in (name for table in tables for name in table.header):
        names.setdefault(normalize_name(name), escape_column_name(name))
    return names


def _reject_data_row_as_header(table: Table, label: str) -> None:
    """Column names enter the schema. Numbered columns are the one header with a label like 0."""
    if table.separator is None or not LabelParser(label, table.options).is_label_value(label):
        return
    numbers = [name for name in table.header if is_number_or_time(name)]
    is_numbered = all(name.isdecimal() and int(name) <= len(table.header) for name in numbers)
    is_word = normalize_level(label) not in _BINARY_LABELS
    if is_word and (batch := next(table.iterate_batches([label]), None)):
        values = set(map(normalize_level, batch.frame[label].drop_nulls().unique()))
        if values & _BINARY_LABELS or len(values - {normalize_level(label)}) == 2 == len(values):
            return  # The column spells its labels otherwise, so the word is its name.
    has_only_numbers = len(numbers) == len(list(filter(None, table.header)))
    if not (is_numbered and len(set(numbers)) == len(numbers) and (is_word or has_only_numbers)):
        raise DataError(
            f"{table.path}: --label {quote_text(label)} is a label value, in a row that is data "
            "and not the column names. Add a header row, or pass the name of the label column."
        )


def _sample_files(tables: Sequence[Table], names: Sequence[str], label: str) -> list[FileSample]:
    row_count = min(SAMPLE_ROW_COUNT, SAMPLE_CELL_COUNT // (len(names) + 1))
    quota = max(_MIN_FILE_SAMPLE_ROW_COUNT, row_count // len(tables))
    samples = [item for table in tables if (item := sample_file(table, names, label, quota))]
    if not samples:
        raise DataError(f"{', '.join(str(table.path) for table in tables)}: no data rows.")
    return samples


def _assemble_result(
    label: str,
    features: dict[str, Features],
    omissions: dict[str, Omission],
    samples: Sequence[FileSample],
) -> InferredSchema:
    if not features:
        reasons = [omission.describe(name) for name, omission in list(omissions.items())[:10]]
        raise SchemaError(" ".join(["no column is usable as a feature.", *reasons]))
    columns = tuple(column for item in features.values() for column in item.columns)
    if duplicates := [item.name for item in columns if item.source != item.name in features]:
        raise SchemaError(
            f"column {quote_text(duplicates[0])} has the name of a feature that is derived from "
            "a timestamp. Rename it, or leave it out with --exclude."
        )
    categories = [column for column in columns if column.kind == "categorical"]
    schema = Schema(version=SCHEMA_VERSION, label=label, columns=columns)
    validate_schema_size(schema, "the schema", MAX_SCHEMA_BYTES)
    return InferredSchema(
        schema,
        omissions,
        {item.name: features[item.name].level_origin for item in categories if item.levels},
        [
            f"column {quote_text(name)}: {warning}."
            for name, item in features.items()
            for warning in item.warnings
        ],
        row_count=sum(sample.row_count for sample in samples),
        fraud_count=sum(sample.fraud_count for sample in samples),
    )
