"""What a check reports, and the order in which findings are shown."""

import math
from collections.abc import Iterable

from ringvet.data.errors import quote_text
from ringvet.protocol.document import Document

MIN_ERROR_ROW_COUNT = 20
"""Fewer rows may differ from the training rows in any way by chance, sentinels apart."""
LARGE_ROW_COUNT = 200
"""So many rows are unlikely to be one customer's, or all from the start of a history."""
_CONFIDENCE_DEVIATIONS = 3.0
_MIN_EMPTY_SHARE, _MIN_EMPTY_EXCESS = 0.9, 0.5
_MIN_EMPTY_ROW_COUNT = 50


class InputFinding(Document):
    """Something that is readable but probably wrong. Scoring refuses a file for an error."""

    cause: str
    column: str | None
    detail: str
    affected_share: float
    is_error: bool = False

    @property
    def message(self) -> str:
        if self.column is None:
            return self.detail
        return f"column {quote_text(self.column)}: {self.detail}"

    @property
    def rank(self) -> tuple[bool, float]:
        """The sort key; the most important finding has the lowest."""
        return not self.is_error, -round(self.affected_share, 1)


def rank_findings(findings: Iterable[InputFinding | None]) -> list[InputFinding]:
    return sorted(filter(None, findings), key=lambda finding: finding.rank)


def select_explanation(*findings: InputFinding | None) -> InputFinding | None:
    """Return the first error, or else the first, of findings that explain the same values."""
    return min(filter(None, findings), key=lambda finding: not finding.is_error, default=None)


def compute_lower_bound(share: float, row_count: int) -> float:
    """Return Wilson's lower bound on the population share behind share of row_count rows."""
    weight = _CONFIDENCE_DEVIATIONS**2 / row_count
    radius = math.sqrt(max(0.0, weight * share * (1 - share)) + weight**2 / 4)
    return (share + weight / 2 - radius) / (1 + weight)


def has_enough_evidence(row_count: int, distinct_count: int, min_distinct_count: int) -> bool:
    """Return whether rows can show a certain mismatch. One customer's rows repeat a few values."""
    is_varied = distinct_count >= min_distinct_count
    return row_count >= (MIN_ERROR_ROW_COUNT if is_varied else LARGE_ROW_COUNT)


def is_mostly_empty(share: float, training_share: float) -> bool:
    return share >= max(_MIN_EMPTY_SHARE, training_share + _MIN_EMPTY_EXCESS)


def is_empty_column_error(share: float, training_share: float, row_count: int) -> bool:
    """Return whether a share of missing or zero values means that a column was not filled.

    The first rows of a history lack what is derived from earlier rows, so they need more evidence.
    """
    if not is_mostly_empty(share, training_share):
        return False
    if training_share == 0:
        return row_count >= MIN_ERROR_ROW_COUNT
    return row_count >= (_MIN_EMPTY_ROW_COUNT if share > 0.999 else LARGE_ROW_COUNT)
