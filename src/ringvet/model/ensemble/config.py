"""The charter's parameters of the three-part score. Importable without torch."""

from typing import Annotated

from pydantic import Field

from ringvet.protocol.document import Document

MAX_EPSILON, MAX_DELTA = 8.0, 1e-5


class EnsembleConfig(Document):
    """See docs/threat-model.md."""

    epsilon: Annotated[float, Field(ge=0.1, le=MAX_EPSILON)] = MAX_EPSILON
    """The privacy budget of one row, over all experts that are trained on it."""
    delta: Annotated[float, Field(ge=1e-9, le=MAX_DELTA)] = MAX_DELTA
    backbone_share: Annotated[float, Field(ge=0.05, le=0.5)] = 0.25
    """About the share of the alerts that the backbone is sure to get at 0.1% false positives."""
    max_expert_false_positive_rate: Annotated[float, Field(gt=0, le=1)] = 0.2
    """A panel member fails an expert that fires on a larger share of its legitimate rows."""
