"""Fixtures and helpers that test_bank_calibration_cache.py shares with other tests."""

from ringvet.model.config import MODEL_PRESETS
from ringvet.settings import LearningSettings
from tests.support.model_ensemble import SCHEMA

SETTINGS = LearningSettings(data_schema=SCHEMA, model=MODEL_PRESETS["tiny"])
