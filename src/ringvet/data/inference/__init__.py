"""Inference of a schema from a bounded sample of each file."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import polars as pl

from ringvet.data.encoding import encode_column
from ringvet.data.errors import DataError, SchemaError
from ringvet.data.inference.kinds import Kind, Omission, classify_column
from ringvet.data.inference.samples import FileSample, sample_file
from ringvet.data.inference.scaling import fit_numeric_column
from ringvet.data.inference.vocabulary import VocabularyLimits, fit_categorical_column
from ringvet.data.names import normalize_name
from ringvet.data.options import DEFAULT_INPUT_OPTIONS, InputOptions
from ringvet.data.parsing.numbers import NumberParser
from ringvet.data.parsing.timestamps import TimestampParser
from ringvet.data.schema import Column, Schema, create_time_columns
from ringvet.data.tables import open_table

SAMPLE_ROW_COUNT = 200_000
_MIN_FILE_SAMPLE_ROW_COUNT = 200
_DEFAULT_LIMITS = VocabularyLimits()


@dataclass(frozen=True)
class InferredSchema:
    """A schema, and the reason why each other column is not in it."""

    schema: Schema
    omissions: dict[str, Omission]
    row_count: int
    fraud_count: int

    def describe_omissions(self) -> list[str]:
        return [f'Left out "{name}": {item.reason}.' for name, item in self.omissions.items()]


def infer_schema(
    paths: Sequence[Path],
    label: str,
    *,
    categorical: Sequence[str] = (),
    numeric: Sequence[str] = (),
    excluded: Sequence[str] = (),
    limits: VocabularyLimits = _DEFAULT_LIMITS,
    options: InputOptions = DEFAULT_INPUT_OPTIONS,
) -> InferredSchema:
    """Return a schema for the columns that all of paths have, in the order of the first."""
    tables = [open_table(path, options, [label, *categorical, *numeric]) for path in paths]
    names = {normalize_name(name): name for table in tables[::-1] for name in table.header}
    keys = dict.fromkeys(normalize_name(name) for table in tables for name in table.header)
    choices = _collect_choices(label, categorical, numeric, excluded)
    if unknown := [name for name in excluded if normalize_name(name) not in keys]:
        raise SchemaError(f'--exclude "{unknown[0]}": no file has this column.')
    omissions: dict[str, Omission] = {}
    for table in tables:
        table.find_columns([label, *categorical, *numeric])
        for key in keys.keys() - set(map(normalize_name, table.header)):
            omissions.setdefault(key, Omission(f"{table.path.name} does not have it"))
    omissions |= {key: choice for key, choice in choices.items() if isinstance(choice, Omission)}
    candidates = [
        names[key] for key in keys if key and key not in omissions and key != normalize_name(label)
    ]
    quota = max(_MIN_FILE_SAMPLE_ROW_COUNT, SAMPLE_ROW_COUNT // len(tables))
    samples = [item for table in tables if (item := sample_file(table, candidates, label, quota))]
    if not samples:
        raise DataError(f"{', '.join(map(str, paths))}: no data rows.")
    kinds = {
        name: choices.get(normalize_name(name)) or classify_column(name, samples)
        for name in candidates
    }
    numbers = _parse_numbers([name for name in kinds if kinds[name] is Kind.NUMERIC], samples)
    columns: list[Column] = []
    for name, kind in kinds.items():
        result: Sequence[Column] | Omission
        if isinstance(kind, Omission):
            result = kind
        elif kind is Kind.NUMERIC:
            result = fit_numeric_column(numbers[name], is_required=normalize_name(name) in choices)
        elif kind is Kind.CATEGORICAL:
            result = fit_categorical_column(name, samples, limits, normalize_name(name) in choices)
        else:
            result = _fit_time_columns(name, samples)
        if isinstance(result, Omission):
            omissions[normalize_name(name)] = result
        else:
            columns.extend(result)
    named_omissions = {names[key]: omissions[key] for key in keys if key and key in omissions}
    if not columns:
        reasons = "".join(f' "{name}": {item.reason}.' for name, item in named_omissions.items())
        raise SchemaError(f"no column is usable as a feature.{reasons}")
    return InferredSchema(
        Schema(label=names[normalize_name(label)], columns=tuple(columns)),
        named_omissions,
        row_count=sum(sample.row_count for sample in samples),
        fraud_count=sum(sample.fraud_count for sample in samples),
    )


def _collect_choices(
    label: str, categorical: Sequence[str], numeric: Sequence[str], excluded: Sequence[str]
) -> dict[str, Kind | Omission]:
    groups: list[tuple[Sequence[str], Kind | Omission]] = [
        (categorical, Kind.CATEGORICAL),
        (numeric, Kind.NUMERIC),
        (excluded, Omission("named by --exclude")),
    ]
    counts = Counter(key for group, _ in groups for key in set(map(normalize_name, group)))
    counts[normalize_name(label)] += 1
    [(key, count)] = counts.most_common(1)
    if count > 1:
        raise SchemaError(
            f'column "{key}" is named by more than one of --label, --categorical, --numeric '
            "and --exclude."
        )
    return {normalize_name(name): choice for group, choice in groups for name in group}


def _parse_numbers(names: Sequence[str], samples: Sequence[FileSample]) -> pl.DataFrame:
    return pl.concat(
        pl.DataFrame(NumberParser(sample.table, names).parse_columns(sample.batch))
        for sample in samples
    )


def _fit_time_columns(name: str, samples: Sequence[FileSample]) -> Sequence[Column] | Omission:
    timestamps = pl.concat(
        TimestampParser(sample.table, name, parts=())
        .parse_column(sample.batch)
        .dt.cast_time_unit("ms")
        for sample in samples
    ).drop_nulls()
    columns = [
        column
        for column in create_time_columns(name)
        if len(np.unique(encode_column(timestamps, column))) > 1
    ]
    return columns or Omission("its time of day and its weekday are constant")
