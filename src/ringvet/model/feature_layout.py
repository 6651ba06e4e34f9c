"""How many features the head receives for a schema. Importable without torch."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

from ringvet.data.level_counts import get_founding_counts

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
    feature_scale: float = 1.0
    """Gives the features of the founding columns a mean square of about 1."""

    @classmethod
    def choose(cls, level_counts: Sequence[int], width: int, fine_ramps: bool) -> "FeatureLayout":
        """Return the layout with the most ramps whose founding features fit into width values."""
        founding_counts = get_founding_counts(level_counts)
        layout = cls._choose_ramps(founding_counts, width, fine_ramps)
        return replace(
            layout,
            numeric_column_count=level_counts.count(0),
            level_count=sum(level_counts),
            feature_scale=math.sqrt(layout.feature_count / len(founding_counts)),
        )

    @classmethod
    def _choose_ramps(
        cls, level_counts: Sequence[int], width: int, fine_ramps: bool
    ) -> "FeatureLayout":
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
