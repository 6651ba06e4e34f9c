"""How many features the head receives for a schema. Importable without torch."""

from collections.abc import Sequence
from dataclasses import dataclass

RAMP_COUNTS = (8, 4, 2, 0)
"""The choices of piecewise-linear features per numeric column, best first."""
MAX_RAMP_FEATURE_COUNT = 128
"""More than 4 ramps a column overfit unless their total stays within this count."""
RAMP_LIMIT = 2.0
FINE_RAMP_COUNT, FINE_RAMP_LIMIT = 24, 3.0
"""With ModelConfig.fine_ramps, these replace RAMP_COUNTS[0] and RAMP_LIMIT."""


@dataclass(frozen=True)
class FeatureLayout:
    """Each numeric column yields its value, ramp_count ramps and a missing flag."""

    numeric_column_count: int
    level_count: int
    ramp_count: int
    ramp_limit: float = RAMP_LIMIT
    """The ramps divide [-ramp_limit, ramp_limit] into equal intervals."""

    @classmethod
    def choose(cls, level_counts: Sequence[int], width: int, fine_ramps: bool) -> "FeatureLayout":
        """Return the layout with the most ramps whose features fit into width values."""
        numeric_count = level_counts.count(0)
        layouts = [
            cls(numeric_count, sum(level_counts), ramp_count)
            for ramp_count in RAMP_COUNTS
            if ramp_count <= 4 or ramp_count * numeric_count <= MAX_RAMP_FEATURE_COUNT
        ]
        if fine_ramps and layouts[0].ramp_count == RAMP_COUNTS[0]:
            layouts.insert(
                0, cls(numeric_count, sum(level_counts), FINE_RAMP_COUNT, FINE_RAMP_LIMIT)
            )
        return next((item for item in layouts if item.dense_feature_count <= width), layouts[-1])

    @property
    def dense_feature_count(self) -> int:
        """All features except the missing flags, which are zero in most rows."""
        return self.numeric_column_count * (1 + self.ramp_count) + self.level_count

    @property
    def feature_count(self) -> int:
        return self.dense_feature_count + self.numeric_column_count
