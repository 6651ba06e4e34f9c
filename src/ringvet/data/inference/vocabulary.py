"""Choosing the levels of a categorical column."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

import polars as pl

from ringvet.data.inference.kinds import Omission
from ringvet.data.inference.samples import FileSample
from ringvet.data.names import BOOLEAN_SPELLINGS, MISSING_SPELLINGS, normalize_level
from ringvet.data.schema import CategoricalColumn

_MIN_COVERED_SHARE = 0.2
# Also real categories (North America, no authentication), if the file has other missing values.
_POSSIBLE_LEVELS = frozenset({"na", "none"})


@dataclass(frozen=True)
class VocabularyLimits:
    """The schema is shared with every bank, so a value in few rows is never written to it."""

    max_level_count: int = 100
    min_level_row_count: int = 10


def fit_categorical_column(
    name: str, samples: Sequence[FileSample], limits: VocabularyLimits, is_required: bool
) -> list[CategoricalColumn] | Omission:
    """Return the most frequent levels, sorted so that their order does not reveal frequency."""
    counts: Counter[str] = Counter()
    for sample in samples:
        counts += _count_levels(sample.get_values(name))
    if counts.keys() <= BOOLEAN_SPELLINGS.keys() and len(counts) > 2:
        spelling_counts, counts = counts, Counter()
        for spelling, count in spelling_counts.items():
            counts["true" if BOOLEAN_SPELLINGS[spelling] else "false"] += count
    ranked = sorted(counts, key=lambda level: (-counts[level], level))[: limits.max_level_count]
    levels = sorted(level for level in ranked if counts[level] >= limits.min_level_row_count)
    if not is_required:
        if list(counts.values()) == [sum(sample.batch.frame.height for sample in samples)]:
            return Omission("it is constant")
        covered_share = sum(counts[level] for level in levels) / max(1, counts.total())
        if covered_share < _MIN_COVERED_SHARE:
            return Omission(
                f"its frequent values cover only {covered_share:.0%} of the rows, as in an "
                "identifier or free text"
            )
    return [CategoricalColumn(name=name, levels=tuple(levels))]


def _count_levels(values: pl.Series) -> Counter[str]:
    counts: Counter[str] = Counter()
    for value, count in values.cast(pl.String).alias("value").value_counts().iter_rows():
        counts[normalize_level(value or "")] += count
    missing_spellings = MISSING_SPELLINGS - _POSSIBLE_LEVELS if "" in counts else MISSING_SPELLINGS
    return Counter({key: count for key, count in counts.items() if key not in missing_spellings})
