"""The charter's parameters of the three-part score. Importable without torch."""

import math
from typing import Annotated

from pydantic import Field

from ringvet.protocol.document import Document


class EnsembleConfig(Document):
    """See docs/floor.md."""

    epsilon: Annotated[float, Field(ge=0.1, le=8)] = 8.0
    """The privacy budget of one row, over all experts that are trained on it."""
    delta: Annotated[float, Field(ge=1e-9, le=1e-5)] = 1e-5
    malicious_fraction: Annotated[float, Field(ge=0.1, le=0.25)] = 0.1
    """The share of the experts that floor_score assumes to be malicious."""
    backbone_share: Annotated[float, Field(ge=0.05, le=0.5)] = 0.25
    """The share of the alerts that the backbone is sure to get, at 0.1% and 1% false positives."""
    max_expert_false_positive_rate: Annotated[float, Field(gt=0, le=1)] = 0.2
    """A panel member fails an expert that fires on a larger share of its legitimate rows."""

    def count_malicious_experts(self, expert_count: int) -> int:
        """Return malicious_fraction of expert_count, rounded up."""
        return math.ceil(round(self.malicious_fraction * expert_count, 9))
