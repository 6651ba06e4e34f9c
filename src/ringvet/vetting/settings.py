"""The learning and vetting parameters that every member agrees to in the charter."""

from pydantic import PositiveFloat, PositiveInt

from ringvet.data.schema import Schema
from ringvet.model.config import ModelConfig
from ringvet.model.schedule import TrainingConfig
from ringvet.protocol.document import Document


class VettingConfig(Document):
    """Thresholds and budgets of the defence. See docs/vetting.md."""

    calibration_turn_count: PositiveInt = 12
    spectral_threshold: PositiveFloat = 8.0
    loss_threshold: PositiveFloat = 1.0


class LearningSettings(Document):
    """What is trained and how it is vetted."""

    policy: str = "ringvet"
    data_schema: Schema
    model: ModelConfig
    training: TrainingConfig = TrainingConfig()
    vetting: VettingConfig = VettingConfig()
