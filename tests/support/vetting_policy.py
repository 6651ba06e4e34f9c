"""Fixtures and helpers that test_vetting_policy.py shares with other tests."""

from ringvet.data.schema import NumericColumn, Schema
from ringvet.model.config import MODEL_PRESETS
from ringvet.settings import LearningSettings

SCHEMA = Schema(label="label", columns=tuple(NumericColumn(name=f"x{i}") for i in range(8)))
SETTINGS = LearningSettings(data_schema=SCHEMA, model=MODEL_PRESETS["tiny"])
