"""Fitting the features of each sampled column, given its kind."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
import polars as pl

from ringvet.data.columns import Column, create_time_columns
from ringvet.data.detection import FormatDetector
from ringvet.data.encoding import encode_column
from ringvet.data.inference.choices import Kind, Omission, create_converter
from ringvet.data.inference.column_names import ColumnName
from ringvet.data.inference.label_copies import LabelCopyDetector
from ringvet.data.inference.relevance import find_weak_columns
from ringvet.data.inference.samples import FileSample
from ringvet.data.inference.scaling import fit_numeric_column
from ringvet.data.inference.vocabulary import (
    LevelCounts,
    VocabularyLimits,
    choose_code_type,
    count_levels,
    find_null_spellings,
    fit_categorical_column,
    has_repeated_values,
)
from ringvet.data.names import normalize_name


@dataclass(frozen=True)
class Features:
    """What one column contributes. level_origin says why its levels may be in the schema."""

    columns: Sequence[Column]
    warnings: Sequence[str] = ()
    level_origin: str = ""


class FeatureFitter:
    """required_keys and shared_keys are the normalized names that the user chose or shared."""

    def __init__(
        self,
        samples: Sequence[FileSample],
        label: str,
        kinds: Mapping[str, Kind],
        required_keys: Collection[str],
        shared_keys: Collection[str],
        limits: VocabularyLimits,
    ) -> None:
        self._samples, self._kinds, self._limits = samples, kinds, limits
        self._required_keys, self._shared_keys = {*required_keys, *shared_keys}, shared_keys
        self._is_fraud = np.concatenate([sample.is_fraud for sample in samples])
        self._detector = LabelCopyDetector(label, samples)
        self._code_types = {
            name: choose_code_type(name, samples)
            for name in kinds
            if kinds[name] is Kind.CATEGORICAL
        }
        self._frame = pl.concat(map(self._convert_sample, samples))
        self._level_limit = limits.choose_level_limit(
            [self._count_categories(name) for name in self._code_types]
        )
        numeric_names = [name for name, kind in kinds.items() if kind is Kind.NUMERIC]
        typed_names = [name for name, kind in kinds.items() if kind is not Kind.CATEGORICAL]
        self._null_spellings = [find_null_spellings(sample, typed_names) for sample in samples]
        numbers = pl.DataFrame([self._frame[name] for name in numeric_names])
        self._weak_names = find_weak_columns(numbers, self._is_fraud)

    def _convert_sample(self, sample: FileSample) -> pl.DataFrame:
        options = sample.table.options
        converters = [
            create_converter(name, kind, self._code_types.get(name), options)
            for name, kind in self._kinds.items()
        ]
        return FormatDetector(sample.table, converters).convert_batch(sample.batch)

    def fit_features(self, name: str) -> Features | Omission:
        """Return the features of column name, or why it has none."""
        kind, key = self._kinds[name], normalize_name(name)
        is_required, is_shared = key in self._required_keys, key in self._shared_keys
        result: Features | Omission
        if kind is Kind.NUMERIC:
            values = self._frame[name]
            fit = fit_numeric_column(
                values,
                self._is_fraud,
                is_required=is_required,
                is_shared=is_shared,
                is_weak=name in self._weak_names,
            )
            result = fit if isinstance(fit, Omission) else Features([fit[0]], fit[1])
        elif kind is Kind.CATEGORICAL:
            values = self._frame[name]
            result = self._fit_levels(values, is_required, is_shared)
        else:
            timestamps = self._frame[name]
            result = _fit_time_columns(name, timestamps.drop_nulls())
            values = timestamps.is_null().alias(name)
        if not is_required and kind is not Kind.TIMESTAMP and self._is_constant(values):
            return self._resolve_constant(name, result)
        if isinstance(result, Omission) or not (match := self._detector.find_match(values)):
            return result
        if match.is_copy and key not in self._required_keys:
            reason = f"{match.description}, so it is probably not known at scoring time"
            return Omission(reason, kind.value)
        warning = f"{match.description}; unless it is known before the label is, use --exclude"
        return Features(result.columns, [*result.warnings, warning], result.level_origin)

    def _resolve_constant(self, name: str, result: Features | Omission) -> Features | Omission:
        """Keep a constant column of a single file, since other banks may have other values."""
        flag = self._kinds[name].value
        if len(self._samples) > 1:
            return Omission("it has one and the same value in every file", flag)
        if ColumnName.parse(name).is_export_metadata:
            return Omission("it is constant and identifies the export", flag)
        if isinstance(result, Omission):
            return result
        warning = (
            "it is constant, and kept for other banks' values; if its value changes with each "
            "export, or other files lack it, use --exclude"
        )
        return Features(result.columns, [*result.warnings, warning], result.level_origin)

    def _count_categories(self, name: str) -> int:
        """Return the number of distinct values, or 0 if the column will be left out."""
        row_counts = self._frame[name].drop_nulls().unique_counts().to_list()
        is_kept = normalize_name(name) in self._required_keys or has_repeated_values(row_counts)
        return len(row_counts) if is_kept else 0

    def _fit_levels(
        self, values: pl.Series, is_required: bool, is_shared: bool
    ) -> Features | Omission:
        counts = self._count_levels(values)
        if not is_required and (omission := counts.find_omission()):
            return omission
        column, origin = fit_categorical_column(
            counts, self._level_limit, self._limits.min_level_row_count, is_shared
        )
        return Features([column], counts.warnings, origin)

    def _is_constant(self, values: pl.Series) -> bool:
        if values.dtype.is_numeric():
            return values.n_unique() == 1
        counts = self._count_levels(values).counts
        return list(counts.values()) == [len(values)]

    def _count_levels(self, values: pl.Series) -> LevelCounts:
        code_type = self._code_types[values.name]
        return count_levels(values, code_type, self._samples, self._null_spellings)


def _fit_time_columns(name: str, timestamps: pl.Series) -> Features | Omission:
    columns = [
        column
        for column in create_time_columns(name)
        if len(np.unique(encode_column(timestamps, column))) > 1
    ]
    return Features(columns) if columns else Omission("its time of day and weekday are constant")
