"""A summary of a bank's training rows that contains none of their values.

An export may be handed on, so numbers appear as shares of bins that are 33% wide, and codes as
their format and a hash so short that many other values have it too.
"""

import re
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, Literal, Self

import numpy as np
from blake3 import blake3
from pydantic import Field, NonNegativeInt

from ringvet.data.checks.magnitudes import BIN_COUNT
from ringvet.data.checks.sampling import RowSampler
from ringvet.data.checks.statistics import (
    BatchStatistics,
    CodeStatistics,
    NumberStatistics,
    TimeStatistics,
    compute_statistics,
)
from ringvet.data.options import InputOptions
from ringvet.data.reading import FileReader
from ringvet.data.schema import Schema
from ringvet.protocol.document import Document

MIN_ADDED_ROW_COUNT = 1000
"""Fewer rows with an added column, such as its first day's, do not show its range."""
MIN_CLASS_ROW_COUNT = 20
"""A class with fewer rows is left out, since its histograms would describe single rows."""
_MIN_BUCKET_COUNT, _MAX_BUCKET_COUNT = 256, 16_384
_BUCKETS_PER_CODE = 6
_MAX_EXACT_LENGTH = 5

Share = Annotated[float, Field(ge=0, le=1)]
Bin = Annotated[int, Field(ge=0, lt=BIN_COUNT)]


class NumberProfile(Document):
    """One histogram, without its empty bins, for each class that has values."""

    kind: Literal["numeric"] = "numeric"
    histograms: tuple[dict[Bin, Share], ...] = Field(min_length=1)
    has_few_values: bool
    sentinels: tuple[float, ...]
    max_mode_share: Share = 1.0
    """The largest share of one value in a class. 1 in a profile of 0.4.0 or earlier."""


class CodeProfile(Document):
    """The values that the schema does not list, as a bit for each hash bucket that has one."""

    kind: Literal["categorical"] = "categorical"
    bucket_bits: bytes = Field(min_length=1)
    formats: tuple[str, ...]
    diversity: float
    expected_new_share: Share
    """The Good-Turing estimate of the share of later rows whose value is new."""
    frequent_level_indexes: tuple[NonNegativeInt, ...] = ()
    """The schema's levels that a class has in at least MIN_CLASS_ROW_COUNT rows."""
    level_shares: tuple[tuple[Share, ...], ...] = ()
    """Their shares in each class. Empty in a profile of 0.4.0 or earlier."""

    def contains_code(self, code: str) -> bool:
        bucket = _find_bucket(code, 8 * len(self.bucket_bits))
        return bool(self.bucket_bits[bucket // 8] >> bucket % 8 & 1)

    def compute_occupancy(self) -> float:
        """Return the probability that contains_code is true for a code that is new."""
        return int.from_bytes(self.bucket_bits).bit_count() / (8 * len(self.bucket_bits))


class TimeProfile(Document):
    """The largest share of exact midnights in a class, and the shares of the hours of each."""

    kind: Literal["time"] = "time"
    midnight_share: Share
    hour_shares: tuple[Annotated[tuple[Share, ...], Field(min_length=24, max_length=24)], ...]


ValueProfile = Annotated[NumberProfile | CodeProfile | TimeProfile, Field(discriminator="kind")]


class ColumnProfile(Document):
    """The lowest and highest missing share of a class. values is None if all are missing."""

    min_missing_share: Share
    max_missing_share: Share
    values: ValueProfile | None


class TrainingProfile(Document):
    """columns is empty if the file had too few rows to summarize.

    The fields after it are keyed by column name, and empty in a profile of 0.3.0 or earlier.
    """

    version: Literal[1] = 1
    columns: dict[str, ColumnProfile]
    legitimate_missing_shares: dict[str, Share] = Field(default_factory=dict)
    max_clipped_shares: dict[str, Share] = Field(default_factory=dict)
    added_columns: dict[str, "TrainingProfile"] = Field(
        default_factory=dict, exclude_if=lambda item: not item
    )
    """A profile of one column for each added source, since any share of the rows may lack it."""

    def assign_missing_shares(self, other: "TrainingProfile") -> Self:
        """Return a profile of 0.3.0 with the legitimate_missing_shares that it lacks.

        Legitimate rows get the lower share of a column unless they are the emptier class in other.
        """
        shares = {
            name: column.min_missing_share
            if other.legitimate_missing_shares[name] == other.columns[name].min_missing_share
            else column.max_missing_share
            for name, column in self.columns.items()
        }
        return self.model_copy(update={"legitimate_missing_shares": shares})

    def exclude_fraud(self) -> Self:
        """Return the profile for rows that are known to be legitimate."""
        columns = {}
        for name, column in self.columns.items():
            values = column.values
            if isinstance(values, NumberProfile):
                values = values.model_copy(update={"histograms": values.histograms[:1]})
            elif isinstance(values, CodeProfile):
                values = values.model_copy(update={"level_shares": values.level_shares[:1]})
            elif isinstance(values, TimeProfile):
                midnight_share = min(values.midnight_share, values.hour_shares[0][0])
                values = TimeProfile(
                    midnight_share=midnight_share, hour_shares=values.hour_shares[:1]
                )
            share = self.legitimate_missing_shares.get(name, column.max_missing_share)
            columns[name] = column.model_copy(update={"max_missing_share": share, "values": values})
        added = {name: item.exclude_fraud() for name, item in self.added_columns.items()}
        return self.model_copy(update={"columns": columns, "added_columns": added})


def create_file_profile(path: Path, schema: Schema, options: InputOptions) -> TrainingProfile:
    """Return the profile of a labelled file; raise DataError if it is invalid."""
    return read_profile(FileReader(path, schema, options), schema)[0]


def read_profile(
    reader: FileReader, schema: Schema
) -> tuple[TrainingProfile, BatchStatistics, int, int]:
    """Return the profile, the legitimate rows' statistics, their count and the fraud row count."""
    legitimate, fraud = RowSampler(), RowSampler()
    row_count = fraud_count = 0
    for frame, labels in reader.iterate_frames(require_label=True):
        assert labels is not None
        legitimate.add_rows(frame.filter(labels == 0))
        fraud.add_rows(frame.filter(labels == 1))
        row_count += len(labels)
        fraud_count += int(labels.sum())
    statistics = [compute_statistics(item.sample, schema) for item in (legitimate, fraud)]
    return create_profile(*statistics), statistics[0], row_count - fraud_count, fraud_count


def create_profile(legitimate: BatchStatistics, fraud: BatchStatistics) -> TrainingProfile:
    classes = [item for item in (legitimate, fraud) if item.row_count >= MIN_CLASS_ROW_COUNT]
    columns, legitimate_missing_shares, max_clipped_shares = {}, {}, {}
    for name in classes[0].columns if classes else ():
        missing_shares = [1 - item.columns[name].value_count / item.row_count for item in classes]
        columns[name] = ColumnProfile(
            min_missing_share=_round_share(min(missing_shares)),
            max_missing_share=_round_share(max(missing_shares)),
            values=_profile_values(name, classes),
        )
        if classes[0] is legitimate:
            legitimate_missing_shares[name] = _round_share(missing_shares[0])
        statistics = [item.columns[name] for item in classes]
        if numbers := [item for item in statistics if isinstance(item, NumberStatistics)]:
            max_clipped_shares[name] = _round_share(max(item.clipped_share for item in numbers))
    return TrainingProfile(
        columns=columns,
        legitimate_missing_shares=legitimate_missing_shares,
        max_clipped_shares=max_clipped_shares,
        added_columns={
            name: create_profile(item, fraud.added_columns.get(name, BatchStatistics(0, {})))
            for name, item in legitimate.added_columns.items()
            if item.row_count >= MIN_ADDED_ROW_COUNT
        },
    )


def describe_format(code: str) -> str:
    """Return the character classes and the length of code, the latter coarsely if it is long."""
    classes = re.sub(r"\d", "0", re.sub(r"[^\W\d_]", "a", code))
    length = len(code) if len(code) <= _MAX_EXACT_LENGTH else "long"
    return f"{length}:{''.join(sorted(set(classes)))}"


def _profile_values(name: str, classes: Iterable[BatchStatistics]) -> ValueProfile | None:
    columns = [item.columns[name] for item in classes]
    columns = [item for item in columns if item.value_count >= MIN_CLASS_ROW_COUNT]
    if numbers := [item for item in columns if isinstance(item, NumberStatistics)]:
        return NumberProfile(
            histograms=tuple(
                {index: _round_share(share) for index, share in enumerate(item.histogram) if share}
                for item in numbers
            ),
            has_few_values=numbers[0].has_few_values,
            max_mode_share=_round_share(max(item.mode_share for item in numbers)),
            sentinels=tuple(
                sorted({sentinel.value for item in numbers for sentinel in item.sentinels})
            ),
        )
    if times := [item for item in columns if isinstance(item, TimeStatistics)]:
        return TimeProfile(
            midnight_share=_round_share(max(item.midnight_share for item in times)),
            hour_shares=tuple(tuple(map(_round_share, item.hour_shares)) for item in times),
        )
    codes = [item for item in columns if isinstance(item, CodeStatistics)]
    return _profile_codes(codes) if codes else None


def _profile_codes(classes: list[CodeStatistics]) -> CodeProfile:
    codes = {code for item in classes for code in item.unlisted_counts}
    bucket_count = int(
        np.clip(_BUCKETS_PER_CODE * len(codes), _MIN_BUCKET_COUNT, _MAX_BUCKET_COUNT)
    )
    bits = np.zeros(bucket_count // 8 * 8, dtype=bool)
    bits[[_find_bucket(code, len(bits)) for code in codes]] = True
    main_class = classes[0]
    singleton_count = sum(count == 1 for count in main_class.unlisted_counts.values())
    frequent_levels = {
        index: level
        for index, level in enumerate(main_class.column.levels)
        if max(item.listed_counts[level] for item in classes) >= MIN_CLASS_ROW_COUNT
    }
    return CodeProfile(
        frequent_level_indexes=tuple(frequent_levels),
        level_shares=tuple(
            tuple(
                _round_share(item.listed_counts[level] / item.value_count)
                for level in frequent_levels.values()
            )
            for item in classes
        ),
        bucket_bits=np.packbits(bits, bitorder="little").tobytes(),
        formats=tuple(sorted(set(map(describe_format, codes)))),
        diversity=round(main_class.estimate_diversity(), 1),
        expected_new_share=_round_share(singleton_count / main_class.value_count),
    )


def _find_bucket(code: str, bucket_count: int) -> int:
    return int.from_bytes(blake3(code.encode()).digest(4)) % bucket_count


def _round_share(share: float) -> float:
    return float(f"{share:.2g}")
