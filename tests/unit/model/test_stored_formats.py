"""Files that format version 1 wrote must open in every later release. Never regenerate them."""

from pathlib import Path

import polars as pl
import pytest

from ringvet.data.options import InputOptions
from ringvet.ledger.ledger_file import summarize_ledger_file
from ringvet.model.codec.delta import Delta, apply_delta
from ringvet.model.end_layers import EndLayers
from ringvet.model.export import load_model
from ringvet.model.predict import write_scores
from ringvet.model.weights import compute_weights_digest, count_parameters, deserialize_weights
from ringvet.settings import LearningSettings
from ringvet.storage.objects import ObjectStore

DIRECTORY = Path(__file__).parents[2] / "stored" / "version-1"


def test_ledger_verifies_and_its_release_rebuilds_from_the_stored_deltas():
    state = summarize_ledger_file(DIRECTORY / "ledger.jsonl").state
    parameter_count = count_parameters(LearningSettings.model_validate_json(state.settings).model)
    objects = ObjectStore(DIRECTORY / "objects")
    weights = deserialize_weights(objects.get(state.checkpoints[0].digest), parameter_count)
    for checkpoint_id in (*state.lineage[1:], state.release.id):
        data = objects.get(state.checkpoints[checkpoint_id].delta_digest)
        weights = apply_delta(weights, Delta.from_bytes(data, parameter_count))
    assert compute_weights_digest(weights) == state.release.digest


def test_export_gives_the_recorded_scores_and_holds_the_stored_end_layers(tmp_path):
    model = load_model(DIRECTORY)
    write_scores(model, DIRECTORY / "rows.csv", tmp_path / "scores.csv", InputOptions())
    actual, expected = (pl.read_csv(path / "scores.csv") for path in (tmp_path, DIRECTORY))
    assert actual["fraud_score"].to_list() == pytest.approx(list(expected["fraud_score"]), rel=1e-3)
    end_layers = EndLayers(model.config, model.schema.level_counts, seed=b"")
    (path,) = DIRECTORY.glob(f"end-layers/{model.release['end_layer_attempt_id']}.*")
    end_layers.load_bytes(path.read_bytes())
    assert end_layers.to_bytes() == model.end_layers.to_bytes()
