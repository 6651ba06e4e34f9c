"""Exports with experts and a local model, `predict --parts` and the evaluation of the floor."""

import json
from dataclasses import replace

import polars as pl
import pytest
import safetensors.torch
import torch
from safetensors import safe_open
from sklearn.metrics import average_precision_score

from ringvet.data.dataset import Dataset, encode_frame
from ringvet.data.options import InputOptions
from ringvet.model.end_layers import EndLayers
from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.ensemble.ensemble import fit_ensemble, select_calibration_rows
from ringvet.model.ensemble.local_model import train_local_model
from ringvet.model.experts.training import train_expert
from ringvet.model.export import (
    MODEL_FILE_NAME,
    InvalidModelError,
    SerializedEnsemble,
    export_model,
    load_manifest,
    load_model,
    load_parts,
)
from ringvet.model.scoring import ScoringModel, create_backbone
from ringvet.protocol.document import compute_digest
from ringvet.serving.evaluation import evaluate_model
from tests.support.model_export import CONFIG, END_LAYERS, GENERATOR, RELEASE, SCHEMA, WEIGHTS
from tests.support.scoring_paths import run_command

FRAME = GENERATOR.generate_test_set(5000)
COLUMNS = ["fraud_score", "backbone_score", "expert_score", "local_score", "floor_score"]
BACKBONE = ScoringModel(CONFIG, SCHEMA, RELEASE, create_backbone(CONFIG, WEIGHTS), END_LAYERS)

pytestmark = pytest.mark.xdist_group("model_parts")


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """The exports `whole`, `no-release` and `backbone`, and the scores of `whole` before it."""
    directory, config = tmp_path_factory.mktemp("parts"), EnsembleConfig()
    FRAME.write_parquet(directory / "input.parquet")
    frames = GENERATOR.generate_banks(3, mean_row_count=10_000, zipf_exponent=0)
    datasets = {name: Dataset.from_tensors(*encode_frame(frames[name], SCHEMA)) for name in frames}
    experts = {
        name: train_expert(dataset, SCHEMA.level_counts, config, seed=0)
        for name, dataset in reversed(datasets.items())
    }
    local_model = train_local_model(datasets["bank-000"], SCHEMA.level_counts).to_bytes()
    rows, labels = select_calibration_rows(datasets["bank-000"])
    for name, logits, layers in (
        ("no-release", None, (None, None, {})),
        ("whole", BACKBONE.compute_logits(rows), (WEIGHTS, END_LAYERS, RELEASE)),
    ):
        fitted = fit_ensemble(
            rows, labels, logits, *load_parts(experts, local_model, SCHEMA), config, 1, SCHEMA
        )
        ensemble = SerializedEnsemble(experts, local_model, fitted.calibration)
        export_model(directory / name, CONFIG, SCHEMA, *layers, ensemble=ensemble)
    scores = replace(BACKBONE, ensemble=fitted).compute_scores(encode_frame(FRAME, SCHEMA)[0])
    torch.save(scores, directory / "expected.pt")
    export_model(directory / "backbone", CONFIG, SCHEMA, WEIGHTS, END_LAYERS, RELEASE)
    return directory


def predict_file(directory, model, *flags, input_name="input.parquet"):
    """Return the output file and what was printed to standard error."""
    output = directory / "scores.csv"
    result = run_command(
        "predict", directory / model, directory / input_name, "--output", output, *flags
    )
    return pl.read_csv(output), result.stderr


def test_export_keeps_the_scores_and_parts_only_add_columns(directory):
    plain, errors = predict_file(directory, "whole")
    parts, _ = predict_file(directory, "whole", "--parts")

    assert (plain.columns, parts.columns, errors) == (COLUMNS[:1], COLUMNS, "")
    expected = torch.load(directory / "expected.pt")
    torch.testing.assert_close(plain["fraud_score"].to_torch(), expected)
    assert parts["fraud_score"].equals(plain["fraud_score"])
    assert parts["backbone_score"].equals(predict_file(directory, "backbone")[0]["fraud_score"])
    assert ((parts.to_numpy() >= 0) & (parts.to_numpy() <= 1)).all()
    assert (parts["floor_score"] <= parts["fraud_score"]).all()


def test_backbone_alone_has_empty_parts_and_a_floor_of_zero(directory):
    parts, _ = predict_file(directory, "backbone", "--parts")

    assert parts["backbone_score"].equals(parts["fraud_score"])
    assert parts.select(COLUMNS[2:]).unique().rows() == [(None, None, 0)]


def test_export_without_a_release_scores_and_says_so(directory):
    parts, errors = predict_file(directory, "no-release", "--parts")

    assert "no usable release" in errors and "3 experts and the local model" in errors
    assert parts["backbone_score"].is_null().all()
    assert average_precision_score(FRAME[SCHEMA.label], parts["fraud_score"]) > 0.5


def test_file_without_rows_gets_the_header(directory):
    FRAME.clear().write_csv(directory / "empty.csv")
    parts, _ = predict_file(directory, "no-release", "--parts", input_name="empty.csv")

    assert (parts.columns, parts.height) == (COLUMNS, 0)


@pytest.mark.parametrize("part", ["expert/bank-001", "local_model", "backbone", "the manifest"])
def test_corruption_of_any_part_is_named(directory, tmp_path, part):
    path = directory / "whole" / MODEL_FILE_NAME
    tensors = safetensors.torch.load(path.read_bytes())
    with safe_open(path, "pt") as file:
        metadata = file.metadata()
    if part in tensors:
        tensors[part][-1] += 1
    else:
        metadata["ringvet"] = metadata["ringvet"].replace('"checkpoint_id":7', '"checkpoint_id":8')
    safetensors.torch.save_file(tensors, tmp_path / MODEL_FILE_NAME, metadata)

    with pytest.raises(InvalidModelError, match=f"the digest of {part} does not match"):
        load_model(tmp_path)


@pytest.mark.parametrize(
    ("table", "key", "value", "message"),
    [
        ("calibration", "value_ranges", [[0, 1]], "not for the schema's"),
        ("calibration", "reference_rows", [[0]], "not for the schema's"),
        ("calibration", "expert_penalties", [], "not for the model's 3 experts"),
        ("calibration", "malicious_count", 10**30, "malicious_count is over"),
        ("release", "checkpoint_id", "seven", "checkpoint_id is not an integer"),
        ("model", "hidden_width", 7, "does not match its manifest: the backbone has"),
    ],
)
def test_crafted_manifest_with_a_valid_digest_is_refused_with_the_cause(
    directory, tmp_path, table, key, value, message
):
    path = directory / "whole" / MODEL_FILE_NAME
    with safe_open(path, "pt") as file:
        metadata = file.metadata()
    manifest = json.loads(metadata["ringvet"])
    manifest[table][key] = value
    text = json.dumps(manifest)
    metadata |= {"ringvet": text, "ringvet_digest": compute_digest(text.encode())}
    tensors = safetensors.torch.load(path.read_bytes())
    safetensors.torch.save_file(tensors, tmp_path / MODEL_FILE_NAME, metadata)

    with pytest.raises(InvalidModelError, match=message):
        load_model(tmp_path)


def test_evaluation_agrees_with_the_predicted_parts(directory):
    parts, _ = predict_file(directory, "whole", "--parts")
    labels = FRAME[SCHEMA.label].cast(bool)
    model = load_model(directory / "whole")

    result = evaluate_model(model, directory / "input.parquet", InputOptions(), 0.05)

    def compute_recall(column, threshold_column, rate):
        legitimate = parts[threshold_column].filter(~labels).sort(descending=True)
        return (parts[column].filter(labels) > legitimate[int(rate * len(legitimate))]).mean()

    assert [point.false_positive_rate for point in result.operating_points] == [0.001, 0.01, 0.05]
    for point in (result, *result.operating_points):
        rate = point.false_positive_rate
        assert point.recall == compute_recall("fraud_score", "fraud_score", rate)
        assert point.floor_recall == compute_recall("floor_score", "fraud_score", rate) > 0
        assert point.local_recall == compute_recall("local_score", "local_score", rate)
        assert point.backbone_recall == compute_recall("backbone_score", "backbone_score", rate)
    assert [result.pr_auc, result.backbone_pr_auc, result.local_pr_auc] == pytest.approx(
        [
            average_precision_score(labels, parts[f"{name}_score"])
            for name in ("fraud", "backbone", "local")
        ]
    )


def test_out_of_range_value_lowers_no_score_column(directory):
    model = load_model(directory / "whole")

    def score_with_count(count):
        frame = FRAME.with_columns(failed_login_count=pl.lit(count))
        return torch.stack(model.compute_part_scores(encode_frame(frame, SCHEMA)[0]))

    assert (score_with_count(-45) >= score_with_count(0)).all()
    assert not torch.equal(score_with_count(45), score_with_count(0))


def test_out_of_range_value_gets_exactly_the_higher_of_two_backbone_scores(directory):
    rows, clamped_rows = (
        encode_frame(FRAME.with_columns(failed_login_count=pl.lit(count)), SCHEMA)[0]
        for count in (-45, 0)
    )
    unclamped, clamped = BACKBONE.compute_scores(rows), BACKBONE.compute_scores(clamped_rows)

    scores = load_model(directory / "whole").compute_part_scores(rows)

    assert (unclamped > clamped).any() and (unclamped < clamped).any()
    assert torch.equal(scores.backbone, torch.maximum(unclamped, clamped))


@pytest.mark.parametrize("name", ["whole", "no-release", "backbone"])
def test_export_scores_and_evaluation_carry_one_model_id(directory, tmp_path, name):
    export, input_path = directory / name, directory / "input.parquet"
    with safe_open(export / MODEL_FILE_NAME, "pt") as file:
        model_id = file.metadata()["ringvet_model_id"]
    manifest = load_manifest(export)

    result = run_command("predict", export, input_path, "--output", tmp_path / "scores.csv")

    assert f"Model ID: {model_id}" in result.stdout
    assert f"scores from {load_model(export).describe_parts()} to" in result.stdout
    assert "not checked for later flags" in result.stdout
    assert json.loads((tmp_path / "scores.csv.model.json").read_text()) == {
        "model_id": model_id,
        "release": manifest.release,
        **manifest.identity.model_dump(),
    }
    assert evaluate_model(load_model(export), input_path, InputOptions(), 0.01).model_id == model_id


def test_model_id_changes_with_each_part_under_the_same_release(directory):
    model = load_model(directory / "whole")
    ensemble, (rows, labels) = model.ensemble, encode_frame(FRAME, SCHEMA)
    parts = model.compute_backbone_logits(rows), ensemble.experts, ensemble.local_model
    local_model = train_local_model(Dataset.from_tensors(rows, labels), SCHEMA.level_counts)
    models = [
        model,
        replace(model, backbone=create_backbone(CONFIG, -WEIGHTS)),
        replace(model, end_layers=EndLayers(CONFIG, SCHEMA.level_counts, b"other seed")),
        replace(model, expert_digests=model.expert_digests | {"bank-001": "0" * 64}),
        replace(model, ensemble=replace(ensemble, local_model=local_model)),
        replace(model, ensemble=fit_ensemble(rows, labels, *parts, EnsembleConfig(), 1, SCHEMA)),
    ]

    assert len({item.identity.model_id for item in models}) == len(models)


@pytest.mark.parametrize("rename_count", [0, 1])
def test_interrupted_prediction_leaves_no_identity_of_another_model(
    directory, tmp_path, monkeypatch, rename_count
):
    arguments = directory / "input.parquet", "--output", tmp_path / "scores.csv"
    run_command("predict", directory / "backbone", *arguments)
    steps = []

    def fail_before_rename(step):
        steps.append(step)
        if steps.count("file.before_rename") > rename_count:
            raise OSError("injected failure")

    monkeypatch.setattr("ringvet.storage.files.reach_failpoint", fail_before_rename)
    with pytest.raises(OSError, match="injected failure"):
        run_command("predict", directory / "whole", *arguments)

    assert [path.name for path in tmp_path.iterdir()] == ["scores.csv"]
