"""The shape of an encoded row, which is all that the models know of a schema."""

from collections.abc import Iterable, Sequence
from typing import Self


class LevelCounts(tuple[int, ...]):
    """The number of indexes of each column, or 0 for a number.

    The first founding_count columns are those of the charter. They alone decide a row's identity
    and the layout of the models, so that an amendment changes neither.
    """

    founding_count: int

    def __new__(cls, counts: Iterable[int], founding_count: int | None = None) -> Self:
        result = super().__new__(cls, counts)
        result.founding_count = len(result) if founding_count is None else founding_count
        return result

    def __eq__(self, other: object) -> bool:
        return (
            isinstance(other, tuple)
            and tuple(self) == tuple(other)
            and self.founding_count == count_founding_columns(other)
        )

    __hash__ = tuple.__hash__


def count_founding_columns(level_counts: Sequence[int]) -> int:
    if isinstance(level_counts, LevelCounts):
        return level_counts.founding_count
    return len(level_counts)


def get_founding_counts(level_counts: Sequence[int]) -> tuple[int, ...]:
    return tuple(level_counts[: count_founding_columns(level_counts)])
