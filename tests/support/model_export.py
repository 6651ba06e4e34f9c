"""Fixtures and helpers that test_model_export.py shares with other tests."""

from ringvet.model.config import MODEL_PRESETS
from ringvet.model.end_layers import EndLayers
from ringvet.model.weights import create_initial_weights
from ringvet.simulation.generators import GENERATORS

CONFIG = MODEL_PRESETS["tiny"]
GENERATOR = GENERATORS["transactions"](0)
SCHEMA = GENERATOR.schema
WEIGHTS = create_initial_weights(CONFIG, seed=0)
END_LAYERS = EndLayers(CONFIG, SCHEMA.level_counts, b"seed")
RELEASE = {"checkpoint_id": 7, "run_id": "test"}
