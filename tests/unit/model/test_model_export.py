import os
import subprocess
import sys
from pathlib import Path

import polars as pl
import pytest
import torch

from ringvet.data.dataset import encode_frame
from ringvet.errors import RingvetError
from ringvet.model.backbone import load_backbone
from ringvet.model.config import MODEL_PRESETS, ModelConfig
from ringvet.model.end_layers import EndLayers
from ringvet.model.export import MODEL_FILE_NAME, InvalidModelError, export_model, load_model
from ringvet.model.factory import TRUSTED_FACTORY_VARIABLE, ModelFactoryError
from ringvet.model.predict import write_scores
from ringvet.model.weights import count_parameters, create_initial_weights
from ringvet.storage.outputs import ProtectedPathError
from tests.support.devices import requires_cuda
from tests.support.model_export import CONFIG, END_LAYERS, GENERATOR, RELEASE, SCHEMA, WEIGHTS

EXAMPLES_DIRECTORY = Path(__file__).parents[3] / "examples"


@pytest.fixture
def model_directory(tmp_path):
    export_model(tmp_path / "model", CONFIG, SCHEMA, WEIGHTS, END_LAYERS, RELEASE)
    return tmp_path / "model"


def run_predict(*arguments, environment=None):
    command = [sys.executable, "-c", "from ringvet.cli.main import main; main()", "predict"]
    return subprocess.run([*command, *arguments], capture_output=True, text=True, env=environment)


def test_new_process_gives_the_same_scores_in_input_order(model_directory, tmp_path):
    frame = GENERATOR.generate_test_set(70_000)
    frame.drop(SCHEMA.label).write_parquet(tmp_path / "input.parquet")
    with torch.no_grad():
        logits = END_LAYERS(load_backbone(CONFIG, WEIGHTS), encode_frame(frame, SCHEMA)[0])

    result = run_predict(
        model_directory, tmp_path / "input.parquet", "--output", tmp_path / "s.csv"
    )

    assert result.returncode == 0, result.stderr
    scores = pl.read_csv(tmp_path / "s.csv")["fraud_score"].to_torch()
    torch.testing.assert_close(scores.float(), logits.sigmoid())


@requires_cuda
@pytest.mark.parametrize("preset", ["small", "routed", "full"])
def test_predict_on_cuda_gives_the_scores_and_model_id_of_the_cpu(preset, tmp_path):
    config, input_path = MODEL_PRESETS[preset], tmp_path / "input.parquet"
    weights = create_initial_weights(config, seed=0)
    # An untrained branch is the identity, and would hide a wrong route.
    noise = 0.003 * torch.randn(len(weights), generator=torch.Generator().manual_seed(0))
    end_layers = EndLayers(config, SCHEMA.level_counts, b"seed")
    export_model(tmp_path / "model", config, SCHEMA, (weights + noise).half(), end_layers, RELEASE)
    frame = GENERATOR.generate_test_set(5000)
    frame.write_parquet(input_path)
    cpu_model = load_model(tmp_path / "model")
    expected = cpu_model.compute_scores(encode_frame(frame, SCHEMA)[0])

    result = run_predict(
        tmp_path / "model", input_path, "--output", tmp_path / "s.csv", "--device", "cuda"
    )

    assert result.returncode == 0, result.stderr
    assert cpu_model.identity.model_id in result.stdout
    scores = pl.read_csv(tmp_path / "s.csv")["fraud_score"].to_torch()
    torch.testing.assert_close(scores.logit(), expected.logit(), rtol=0, atol=1e-4)


def test_export_records_its_release_and_is_private(model_directory):
    assert load_model(model_directory).release == RELEASE
    assert (model_directory / MODEL_FILE_NAME).stat().st_mode & 0o077 == 0


@pytest.mark.parametrize("offset", [0, 20, -30_000, -1])
def test_corrupt_export_is_refused(model_directory, offset):
    data = bytearray((model_directory / MODEL_FILE_NAME).read_bytes())
    data[max(offset, -len(data) // 2)] ^= 0xFF
    (model_directory / MODEL_FILE_NAME).write_bytes(data)

    with pytest.raises(RingvetError, match="corrupt"):
        load_model(model_directory)


def test_missing_export_names_the_expected_directory(tmp_path):
    with pytest.raises(InvalidModelError, match="RUN/banks/BANK/model"):
        load_model(tmp_path)


def test_failed_prediction_keeps_the_previous_output(model_directory, tmp_path):
    frame = GENERATOR.generate_test_set(100)
    frame.drop(SCHEMA.columns[0].source).write_csv(tmp_path / "input.csv")
    (tmp_path / "scores.csv").write_text("previous")

    with pytest.raises(RingvetError):
        write_scores(load_model(model_directory), tmp_path / "input.csv", tmp_path / "scores.csv")

    assert (tmp_path / "scores.csv").read_text() == "previous"
    assert sorted(path.name for path in tmp_path.iterdir()) == ["input.csv", "model", "scores.csv"]


def test_output_may_not_replace_the_input(model_directory, tmp_path):
    GENERATOR.generate_test_set(100).write_csv(tmp_path / "input.csv")

    with pytest.raises(ProtectedPathError, match="input file"):
        write_scores(load_model(model_directory), tmp_path / "input.csv", tmp_path / "input.csv")


def test_untrusted_factory_is_not_imported(tmp_path, monkeypatch):
    (tmp_path / "untrusted_layers.py").write_text("raise AssertionError('imported')")
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.delenv(TRUSTED_FACTORY_VARIABLE, raising=False)

    with pytest.raises(ModelFactoryError, match=TRUSTED_FACTORY_VARIABLE):
        count_parameters(ModelConfig(factory="untrusted_layers:Factory"))


def test_custom_model_example_trains_and_scores(tmp_path):
    environment = os.environ | {
        "PYTHONPATH": os.pathsep.join([str(EXAMPLES_DIRECTORY), *sys.path]),
        TRUSTED_FACTORY_VARIABLE: "custom_model:GatedModelFactory",
        "OMP_NUM_THREADS": "1",
    }
    command = [sys.executable, EXAMPLES_DIRECTORY / "custom_model.py", tmp_path / "model"]
    output = subprocess.check_output(command, env=environment, text=True)
    GENERATOR.generate_test_set(100).write_csv(tmp_path / "input.csv")
    arguments = [tmp_path / "model", tmp_path / "input.csv", "--output", tmp_path / "scores.csv"]

    assert float(output.split()[1].rstrip(",")) > 0.6
    assert run_predict(*arguments, environment=environment).returncode == 0
    assert TRUSTED_FACTORY_VARIABLE in run_predict(*arguments).stderr


def test_mixed_precision_model_scores_in_float32_in_any_batch(
    model_directory, tmp_path, monkeypatch
):
    monkeypatch.setattr("ringvet.model.devices.has_native_bfloat16", lambda device: True)
    config = CONFIG.model_copy(update={"mixed_precision": True})
    export_model(tmp_path / "mixed", config, SCHEMA, WEIGHTS, END_LAYERS, RELEASE)
    model = load_model(tmp_path / "mixed")
    rows = encode_frame(GENERATOR.generate_test_set(300), SCHEMA)[0]
    expected = load_model(model_directory).compute_logits(rows)

    for batch_size in (1, 7, len(rows)):
        logits = torch.cat([model.compute_logits(batch) for batch in rows.split(batch_size)])
        torch.testing.assert_close(logits, expected, rtol=0, atol=1e-5)
