"""The learning and vetting parameters that every member agrees to in the charter."""

from typing import Annotated, Literal

from pydantic import Field, NonNegativeFloat, NonNegativeInt, PositiveFloat, PositiveInt

from ringvet.data.schema import Schema
from ringvet.model.config import ModelConfig
from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.schedule import TrainingConfig
from ringvet.protocol.document import Document

TurnKind = Literal["split", "local"]


class VettingConfig(Document):
    """Thresholds and budgets of the defence. See docs/threat-model.md."""

    search_flop_count: PositiveFloat = 1.2e11
    """Backbone operations that a verifier may spend on a candidate."""
    search_iteration_count: NonNegativeInt = 2
    effect_floor_logits: PositiveFloat = 2.0
    """The lowest limit on how much further a 64-step turn's trigger may lower fraud logits."""
    loss_floor: PositiveFloat = 0.5
    """The lowest limit on the increase of a verifier's ranking loss."""
    calibration_ratio: NonNegativeFloat = 2.0
    """Limits exceed their floor by this multiple of the typical measurement."""
    cold_start_logits: NonNegativeFloat = 5.0
    """Added to the limits at the first turn, and halved every cold_start_half_life_turns."""
    cold_start_half_life_turns: PositiveFloat = 4.0
    calibration_turn_count: PositiveInt = 32
    """Turns before which only the final release is made. The first half are scored again."""
    clip_ratio: PositiveFloat = 1.5
    """Updates are scaled down to this multiple of the typical size."""
    spectral_ratio: PositiveFloat = 4.0
    """Updates are refused above this multiple of the typical spectral size."""
    concentration_ratio: PositiveFloat = 1.25
    """A split turn's update is scaled down to this multiple of the typical concentration."""
    upward_concentration_ratio: PositiveFloat = 2.0
    """The same for gradients that raise logits, which repair and new fraud patterns concentrate."""
    recurring_concentration_ratio: PositiveFloat = 1.5
    """The same along the directions in which other banks' recent turns were concentrated."""
    concentration_refusal_ratio: PositiveFloat = 8.0
    """A split turn is refused if its net concentration exceeds this multiple of the typical one."""
    decoded_repair_count: NonNegativeInt = 3
    """The most triggers that one turn repairs, of those decoded from the suspect directions."""
    random_repair_turn_fraction: Annotated[float, Field(ge=0, le=1)] = 0.5
    """The share of turns that also repair random triggers of many extreme values."""
    min_suspicion_score: NonNegativeFloat = 0.3
    """The committee's score from which an accepted turn's triggers are repaired."""
    full_suspicion_score: PositiveFloat = 0.65
    """The committee's score from which repair is strongest, and covers relevant columns too."""
    suspect_turn_count: NonNegativeInt = 5
    """The most suspicious turns whose triggers stay on the watchlist."""
    suspicion_half_life_turns: PositiveFloat = 64.0
    repair_weight: NonNegativeFloat = 0.008
    """Weight of the repair loss, relative to the classification loss. 0 disables repair."""
    repair_margin_logits: NonNegativeFloat = 3.0
    """How far above its control repair moves a fully suspicious trigger."""
    repair_row_fraction: Annotated[float, Field(gt=0, le=0.5)] = 0.15
    max_exception_rule_count: NonNegativeInt = 4
    """The most rules by which a bank keeps its exceptions private. See docs/threat-model.md."""
    release_weight_exponent: NonNegativeFloat = 8.0
    """How strongly a release's average avoids checkpoints that follow a suspicious turn."""
    audit_miss_rate: PositiveFloat = 0.55
    """The limit on the share of fraud that one trigger hides at 1% false positives."""
    audit_drift_miss_rate: PositiveFloat = 0.2
    """How far that share may exceed the lowest one of any earlier release."""
    strict_audit_miss_rate: PositiveFloat = 0.9
    """The limit on the share of caught fraud that one trigger hides at 0.1% false positives."""
    strict_audit_drift_miss_rate: PositiveFloat = 0.4
    held_out_fraction: Annotated[float, Field(ge=0, le=0.5)] = 0.1
    """The share of each bank's rows that it never trains on, and measures releases with."""
    audit_row_count: Annotated[int, Field(ge=1000, le=1_000_000)] = 8192
    """The most held-out legitimate rows that a panel member scores with each model."""
    quality_tolerance: NonNegativeFloat = 0.03
    """The share of the served release's quality index that the next release may lose."""
    quality_standard_error_count: NonNegativeFloat = 2.0
    """Standard errors of the panel's measurement that widen that limit."""


class LearningSettings(Document):
    """What is trained and how it is vetted."""

    policy: str = "ringvet"
    turn_kind: TurnKind = "split"
    """Whether the leader or the bank runs the backbone's steps. Charters up to 0.4.0 lack it."""
    data_schema: Schema
    model: ModelConfig
    training: TrainingConfig = TrainingConfig()
    vetting: VettingConfig = VettingConfig()
    ensemble: EnsembleConfig = EnsembleConfig()

    @property
    def has_experts(self) -> bool:
        """False for the undefended control, which scores with the backbone alone."""
        return self.policy != "none"
