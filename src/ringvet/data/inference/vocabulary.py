"""Choosing the levels and the hash buckets of a categorical column.

Every member receives the schema, and a column's frequent values can be customers' names or streets.
"""

from collections import Counter
from collections.abc import Sequence, Set
from dataclasses import dataclass
from functools import partial

import numpy as np
import polars as pl

from ringvet.data.columns import HASH_BYTES, HASH_SEED_COUNT, CategoricalColumn
from ringvet.data.inference.choices import Omission
from ringvet.data.inference.public_codes import find_public_vocabulary
from ringvet.data.inference.samples import FileSample, has_conflicting_codes
from ringvet.data.names import (
    BOOLEAN_SPELLINGS,
    MISSING_SPELLINGS,
    CodeType,
    normalize_code,
    normalize_level,
)
from ringvet.data.parsing.codes import match_integer_codes
from ringvet.data.parsing.numbers import match_numbers
from ringvet.data.parsing.text import strip_text
from ringvet.data.schema import MAX_BUCKET_COUNT

# Without max_level_count, the limit is the first of these at which all columns together have at
# most _DEFAULT_TOTAL_LEVEL_COUNT values. More would displace the numeric ramps.
_DEFAULT_LEVEL_LIMITS = (256, 128, 64, 32)
_DEFAULT_TOTAL_LEVEL_COUNT = 384
_MIN_BUCKET_COUNT = 8
# A single sampled value says nothing about the number of values at other banks.
_SINGLE_VALUE_BUCKET_COUNT = 32
_SPARE_BUCKET_COUNT = 16
_MIN_REPEAT_COUNT = 3
_MIN_REPEATED_SHARE = 0.2
# Below this share of rows, a list of levels is followed by buckets for the other values.
_MIN_LISTED_SHARE = 0.95
_MAX_SEPARATED_VALUE_COUNT = 1024
# Also real categories (North America, no authentication), if the column has other missing values.
_POSSIBLE_LEVELS = frozenset({"na", "none"})
# Beside one of these, NA is North America.
_WORLD_REGIONS = frozenset({"eu", "emea", "apac", "latam"})
_POSSIBLE_LEVEL_ORIGIN = "spellings of no value"


@dataclass(frozen=True)
class VocabularyLimits:
    """max_level_count limits a column's levels, and likewise its buckets."""

    max_level_count: int | None = None
    min_level_row_count: int = 10

    def choose_level_limit(self, value_counts: Sequence[int]) -> int:
        """Return the limit for categorical columns with value_counts distinct values each."""
        if self.max_level_count:
            return self.max_level_count
        for limit in _DEFAULT_LEVEL_LIMITS:
            if sum(min(count, limit) for count in value_counts) <= _DEFAULT_TOTAL_LEVEL_COUNT:
                return limit
        return min(_DEFAULT_LEVEL_LIMITS[-1], MAX_BUCKET_COUNT // len(value_counts))


@dataclass(frozen=True)
class LevelCounts:
    """The sampled rows of each normalized value that is not missing."""

    name: str
    code_type: CodeType
    counts: Counter[str]
    is_title_case: bool
    has_conflicting_codes: bool
    warnings: Sequence[str]

    def find_omission(self) -> Omission | None:
        if not has_repeated_values(list(self.counts.values())):
            reason = "its values rarely repeat, as in an identifier or free text"
            return Omission(reason, "--categorical")
        return None


def has_repeated_values(row_counts: Sequence[int]) -> bool:
    """Return whether values in row_counts rows each repeat enough to be categories."""
    repeated_count = sum(count for count in row_counts if count >= _MIN_REPEAT_COUNT)
    return repeated_count >= _MIN_REPEATED_SHARE * sum(row_counts)


def choose_code_type(name: str, samples: Sequence[FileSample]) -> CodeType:
    """Return a numeric type if the column has numbers, and reading them so merges no codes."""
    has_integers = False
    columns = (sample.get_values(name).cast(pl.String).unique() for sample in samples)
    texts = [strip_text(values).drop_nulls().unique() for values in columns]
    for text in texts:
        is_integer = match_integer_codes(text)
        if (match_numbers(text) & ~is_integer & text.str.contains("[.,]")).any():
            return "decimal" if all(map(_is_decimal_column, texts)) else "text"
        # Among alphanumeric codes, 007 and 7 differ. Among integers, they are two spellings.
        digits = text.filter(text.str.contains("^[0-9]+$"))
        if not is_integer.all() and digits.str.strip_chars_start("0").is_duplicated().any():
            return "text"
        has_integers |= is_integer.any()
    return "integer" if has_integers else "text"


def _is_decimal_column(text: pl.Series) -> bool:
    """Return whether text has floats, or decimals of one scale, unlike 1.2 and 1.10."""
    scales = text.str.extract(r"[.,]([0-9]+)$").str.len_bytes().fill_null(0)
    has_padding = text.str.contains(r"[.,][0-9]+0$").any()
    is_number = text.str.contains(r"^-?[0-9]+(?:[.,][0-9]+)?$")
    return is_number.all() and (not has_padding or scales.n_unique() == 1)


def count_levels(
    values: pl.Series,
    code_type: CodeType,
    samples: Sequence[FileSample],
    null_spellings: Sequence[Set[str]],
) -> LevelCounts:
    """Count values, one text column of samples, under the keys that CategoricalColumn looks up.

    null_spellings holds the result of find_null_spellings for each of samples.
    """
    spellings = values.alias("value").value_counts()
    counts: Counter[str] = Counter()
    for value, count in spellings.iter_rows():
        counts[normalize_code(value or "", code_type)] += count
    candidates = _POSSIBLE_LEVELS & counts.keys()
    levels = _select_real_levels(values.name, candidates, samples, null_spellings)
    missing_spellings = MISSING_SPELLINGS - levels
    warnings = [
        f'"{key}" is read as a missing value; if it is a category, add it to the column\'s levels '
        "in the schema"
        for key in sorted(candidates - levels)
        if "" in counts or _is_public_code(key, counts.keys() - MISSING_SPELLINGS)
    ]
    counts = Counter({key: count for key, count in counts.items() if key not in missing_spellings})
    truth_count = len(counts.keys() & BOOLEAN_SPELLINGS.keys())
    has_codes = truth_count > 1 and has_conflicting_codes(values.name, samples)
    if truth_count == len(counts) > 2 and not has_codes:
        spelling_counts, counts = counts, Counter()
        for spelling, count in spelling_counts.items():
            counts["true" if BOOLEAN_SPELLINGS[spelling] else "false"] += count
    is_title_case = spellings["value"].str.contains(r"^\s*\p{Lu}\p{Ll}{1,2}\s*$").any()
    return LevelCounts(values.name, code_type, counts, is_title_case, has_codes, warnings)


def find_null_spellings(sample: FileSample, names: Sequence[str]) -> set[str]:
    """Return how sample spells a missing value in the columns names, which are no categories."""
    columns = (sample.batch.frame[name] for name in names)
    texts = (item.cast(pl.String) for item in columns if not item.dtype.is_nested())
    return {key for text in texts for key in _collect_keys(text.filter(strip_text(text).is_null()))}


def _select_real_levels(
    name: str,
    candidates: Set[str],
    samples: Sequence[FileSample],
    null_spellings: Sequence[Set[str]],
) -> set[str]:
    """Return the candidates that some file uses as a category, and no file as its null."""
    levels: set[str] = set()
    nulls: set[str] = set()
    for sample, spellings in zip(samples, null_spellings, strict=True) if candidates else ():
        keys = _collect_keys(sample.get_values(name))
        if "" not in spellings:
            nulls |= keys & spellings
        if "" in keys:
            levels |= keys & candidates
        elif any(_is_public_code(key, keys - MISSING_SPELLINGS) for key in keys & _WORLD_REGIONS):
            levels |= keys & {"na"}
    return levels - nulls


def _collect_keys(values: pl.Series) -> set[str]:
    return {normalize_level(value or "") for value in values.cast(pl.String).unique()}


def _is_public_code(key: str, other_keys: Set[str]) -> bool:
    vocabulary = find_public_vocabulary(other_keys)
    return vocabulary is not None and vocabulary.contains(key)


def fit_categorical_column(
    sample: LevelCounts, level_limit: int, min_level_row_count: int, is_shared: bool
) -> tuple[CategoricalColumn, str]:
    """Return the column, and why its levels may be written to the schema."""
    counts = sample.counts
    create_column = partial(CategoricalColumn, name=sample.name, code_type=sample.code_type)
    ranked = sorted(counts, key=lambda level: (-counts[level], level))
    if len(counts) == 1:
        bucket_count = min(level_limit, _SINGLE_VALUE_BUCKET_COUNT)
        is_written = is_shared and counts.total() >= min_level_row_count
        levels = ranked if is_written or ranked[0] in _POSSIBLE_LEVELS else []
        column = create_column(levels=tuple(levels), bucket_count=bucket_count)
        return column, "--share" if is_written else _POSSIBLE_LEVEL_ORIGIN
    if is_shared:
        origin = "--share"
        levels = [level for level in ranked if counts[level] >= min_level_row_count]
    elif vocabulary := find_public_vocabulary(
        counts.keys() - _POSSIBLE_LEVELS, sample.is_title_case
    ):
        origin = vocabulary.name
        levels = [
            level
            for level in ranked
            if counts[level] >= min_level_row_count and vocabulary.contains(level)
        ]
    else:
        origin, levels = _POSSIBLE_LEVEL_ORIGIN, []
    # Unless it is listed, a possible level is read as missing.
    listed = {*levels[:level_limit], *(_POSSIBLE_LEVELS & counts.keys())}
    # The levels are sorted, so that their order does not reveal their frequency.
    column = create_column(levels=tuple(sorted(listed)))
    if sample.has_conflicting_codes and column.has_truth_levels and counts.keys() - listed:
        # An unlisted code would be read as another spelling of a level, so all codes are hashed.
        column, listed = create_column(), set()
    if levels and sum(counts[level] for level in listed) >= _MIN_LISTED_SHARE * counts.total():
        # Other banks have other members of a long list, and so do later years.
        if origin.startswith("ISO") or (is_shared and not column.has_truth_levels):
            bucket_count = min(level_limit, _SPARE_BUCKET_COUNT)
            column = column.model_copy(
                update={"bucket_count": bucket_count, "has_spare_buckets": True}
            )
        return column, origin
    unlisted = {level: counts[level] for level in ranked if level not in listed}
    # A power of two reveals the number of values only within a factor of two.
    bucket_count = max(_MIN_BUCKET_COUNT, 1 << (2 * len(unlisted) - 1).bit_length())
    bucket_count = min(level_limit, bucket_count)
    update = {
        "bucket_count": bucket_count,
        "hash_seed": _choose_hash_seed(column, unlisted, bucket_count),
    }
    return column.model_copy(update=update), origin


def _choose_hash_seed(
    column: CategoricalColumn, ranked_counts: dict[str, int], bucket_count: int
) -> int:
    """Return the seed under which the fewest rows share a bucket with a more frequent value."""
    levels = list(ranked_counts)[:_MAX_SEPARATED_VALUE_COUNT]
    digests = b"".join(
        column.hash_key(level).digest(HASH_BYTES * HASH_SEED_COUNT) for level in levels
    )
    hashes = np.frombuffer(digests, "<u4").astype(np.int64).reshape(-1, HASH_SEED_COUNT)
    counts = np.array([ranked_counts[level] for level in levels])
    separated_row_counts = [
        counts[np.unique(buckets, return_index=True)[1]].sum()
        for buckets in hashes.T % bucket_count
    ]
    return int(np.argmax(separated_row_counts))
