"""A model ID covers how rows are read, and an export of an earlier release keeps its own."""

import json
from dataclasses import replace
from pathlib import Path

import pytest

from ringvet import Scorer
from ringvet.data.format import ColumnFormat, FileFormat
from ringvet.data.options import InputOptions
from ringvet.model.export import load_manifest, load_model
from tests.support.commands import run_command
from tests.support.scorer import SCHEMA, export_trained_model, generate_frame

STORED_EXPORT = Path(__file__).parents[2] / "stored" / "version-4" / "export"


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return export_trained_model(tmp_path_factory.mktemp("identity"), row_count=5000)


def test_id_changes_with_the_schema_and_each_option_that_affects_a_value(directory):
    model, comma = load_model(directory), ColumnFormat(decimal_separator=",")
    columns = (SCHEMA.columns[0].model_copy(update={"center": 31.0}), *SCHEMA.columns[1:])
    options = [
        InputOptions(time_zone="America/Chicago"),
        InputOptions(missing_values=("-1",)),
        InputOptions(columns={"amount": comma}),
        InputOptions(stored_format=FileFormat(columns={"amount": comma})),
    ]
    models = [model, replace(model, schema=SCHEMA.model_copy(update={"columns": columns}))]
    models += [replace(model, input_options=item) for item in options]
    layout = InputOptions(separator=";", id_columns=("id",), fraud_values=("yes",))

    assert len({item.identity.model_id for item in models}) == len(models)
    assert replace(model, input_options=layout).identity == model.identity


def test_predict_and_the_python_api_report_the_id_of_overridden_options(directory, tmp_path):
    generate_frame(10, seed=1).write_parquet(input_path := tmp_path / "input.parquet")
    model_id = Scorer.load(directory, input_options={"time_zone": "UTC"}).model_id
    flags = "--output", tmp_path / "scores.csv", "--time-zone", "UTC"

    assert model_id in run_command("predict", directory, input_path, *flags, cwd=tmp_path)
    assert json.loads((tmp_path / "scores.csv.model.json").read_text())["model_id"] == model_id
    assert model_id != load_manifest(directory).identity.model_id


def test_earlier_export_keeps_its_id_only_with_its_own_options():
    stored_id = json.loads((STORED_EXPORT / "scores.json").read_text())["model_id"]
    model = load_model(STORED_EXPORT)
    options = model.input_options.apply_overrides(InputOptions(time_zone="Asia/Tokyo"))

    assert model.identity.model_id == stored_id
    assert replace(model, input_options=options).identity.model_id != stored_id
