"""The tables with which a bank combines the signals. Importable without torch."""

from typing import Literal

from pydantic import Field, NonNegativeFloat, NonNegativeInt

from ringvet.model.ensemble.curves import Curve
from ringvet.model.ensemble.signals import Signal
from ringvet.protocol.document import Document, Items

RuleVersion = Literal[2, 3, 4]
"""The rule by which Ensemble scores. Add a version whenever a calibration would give other scores.

Version N is that of release 0.N.0. Version 2 evaluates a row with out-of-range values only as
clamped, 3 also as it is, and 4 also with each such value alone.
"""


class PatternCalibration(Document):
    penalty: NonNegativeFloat
    is_confirmed: bool
    """Whether the bank's own fraud rows show the pattern."""


class ScoreCalibration(Document):
    """What a bank fits on its own rows. The model ID covers its serialized form."""

    rule_version: RuleVersion = Field(default=4, exclude_if=lambda version: version in (3, 4))
    """Versions 3 and 4 were not serialized, and their model IDs must not change."""
    value_ranges: Items[tuple[float, float]]
    malicious_count: NonNegativeInt
    expert_penalties: Items[NonNegativeFloat]
    support_weight: NonNegativeFloat = Field(default=0, exclude_if=lambda weight: not weight)
    """Of the local model's logit in the backbone's signal. 0 before 0.5.0."""
    signal_curves: dict[Signal, Curve]
    """From each signal to its rank."""
    logit_curve: Curve
    surprisal_curves: dict[Signal, Curve] = Field(default={}, exclude_if=lambda value: not value)
    shares: dict[Signal, float] = Field(default={}, exclude_if=lambda value: not value)
    """signal_curves derive from these two, which scoring does not read. Empty before 0.5.0."""
    alert_curve: Curve | None = Field(default=None, exclude_if=lambda value: value is None)
    """From the combined rank to its surprisal on the legitimate rows. None before 0.5.0."""
    reference_rows: Items[Items[float | None]] = Field(default=(), exclude_if=lambda rows: not rows)
    """Encoded rows of typical values, with which reasons are found. None is a missing value."""
    patterns: Items[PatternCalibration] = Field(default=(), exclude_if=lambda items: not items)
    """One for each pattern of the experts, in their order."""
