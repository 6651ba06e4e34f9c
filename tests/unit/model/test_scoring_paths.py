"""Refusals, warnings and input options in `predict`, evaluation and `data validate`."""

from pathlib import Path

import numpy as np
import polars as pl
import pytest

from ringvet.data.checks.profile import create_file_profile
from ringvet.data.options import InputOptions
from ringvet.data.schema import CategoricalColumn, NumericColumn, Schema, save_schema
from ringvet.data.validation import merge_warnings, validate_file
from ringvet.model.export import export_model, load_model
from ringvet.model.predict import MismatchError
from ringvet.serving.evaluation import evaluate_model
from tests.support.model_export import CONFIG, END_LAYERS, GENERATOR, RELEASE, SCHEMA, WEIGHTS
from tests.support.scoring_paths import VERSION_1_EXPORT, run_command

ROWS = GENERATOR.generate_test_set(300)
CENTS = (pl.col("amount") * 100).round()
SENTINEL_ROWS = ROWS.with_columns(
    customer_age=pl.when(pl.int_range(pl.len()) % 10 > 0).then("customer_age").otherwise(-999)
)


@pytest.fixture(autouse=True)
def enter_temporary_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def create_export(**options):
    options = InputOptions(**options)
    GENERATOR.generate_test_set(4000).write_parquet("training.parquet")
    profile = create_file_profile(Path("training.parquet"), SCHEMA, options)
    export_model(Path("model"), CONFIG, SCHEMA, WEIGHTS, END_LAYERS, RELEASE, options, profile)


def predict_rows(frame, *flags, model="model"):
    """Return the scores and the warnings about the input. These exports have no ensemble."""
    frame.write_csv("input.csv")
    result = run_command("predict", model, "input.csv", "--output", "scores.csv", *flags)
    assert result.exit_code == 0
    model_warning, _, input_warnings = result.stderr.partition("\n")
    assert model_warning == f"warning: {model} scores with the backbone alone, with no floor."
    return pl.read_csv("scores.csv")["fraud_score"].to_list(), input_warnings


def test_refusal_lists_every_finding_and_keeps_the_previous_output():
    create_export()
    expected_scores, errors = predict_rows(ROWS)

    with pytest.raises(MismatchError, match=r'(?s)"amount".*-999.*--allow-mismatch'):
        predict_rows(SENTINEL_ROWS.with_columns(CENTS))

    assert errors == ""
    assert pl.read_csv("scores.csv")["fraud_score"].to_list() == expected_scores
    assert not list(Path().glob(".*"))


def test_allowed_mismatch_scores_and_still_warns():
    create_export()
    scores, errors = predict_rows(ROWS.with_columns(CENTS), "--allow-mismatch")

    assert len(scores) == ROWS.height
    assert errors.startswith('warning: input.csv: column "amount": the values are about 100 times')


def test_evaluation_refuses_a_mismatch():
    create_export()
    ROWS.with_columns(CENTS).write_csv("input.csv")

    with pytest.raises(MismatchError, match="amount"):
        evaluate_model(load_model(Path("model")), Path("input.csv"), InputOptions(), 0.01)


def test_exported_options_apply_unless_a_flag_overrides_them():
    create_export(missing_values=("-999",))
    expected = predict_rows(SENTINEL_ROWS.with_columns(pl.col("customer_age").replace(-999, None)))

    assert predict_rows(SENTINEL_ROWS) == expected
    assert predict_rows(SENTINEL_ROWS, "--separator", ",") == expected
    with pytest.raises(MismatchError, match="--missing-value -999"):
        predict_rows(SENTINEL_ROWS, "--missing-value", "")


def test_version_1_export_gives_the_warnings_of_validation():
    frame = SENTINEL_ROWS.with_columns(CENTS, credit_limit=None)
    save_schema(load_model(VERSION_1_EXPORT).schema, Path("schema.toml"))

    assert predict_rows(ROWS, model=VERSION_1_EXPORT)[1] == ""
    with pytest.raises(MismatchError):
        predict_rows(frame, model=VERSION_1_EXPORT)
    _, errors = predict_rows(frame, "--allow-mismatch", model=VERSION_1_EXPORT)
    report_lines = run_command("data", "validate", "input.csv").stdout.splitlines()

    assert len(errors.splitlines()) == 3
    assert [f"  {line}" for line in errors.replace("input.csv: ", "").splitlines()] == [
        line for line in report_lines if "warning" in line
    ]


def test_rare_unlisted_values_and_sparse_columns_give_no_warning():
    rng = np.random.default_rng(0)
    shops = np.where(rng.random(600) < 0.3, 0, rng.integers(1000, size=600))
    frame = pl.DataFrame({"shop": [f"s{shop}" for shop in shops], "fraud": rng.random(600) < 0.1})
    frame.with_columns(fee=pl.when(pl.int_range(600) < 10).then(1.5)).write_csv("bank.csv")
    columns = CategoricalColumn(name="shop", levels=("s0",)), NumericColumn(name="fee")

    assert validate_file(Path("bank.csv"), Schema(label="fraud", columns=columns)).warnings == ()


def test_warnings_of_many_files_are_merged_and_ranked():
    paths = [Path(f"{index}.csv") for index in range(10)]
    for path in paths:
        frame = ROWS.with_columns(CENTS) if path == paths[-1] else ROWS
        frame.with_columns(credit_limit=None).write_csv(path)

    first, second = merge_warnings([validate_file(path, SCHEMA) for path in paths])

    assert first.startswith('9.csv: column "amount"')
    assert all(path.name in second for path in paths)


def test_export_that_was_trained_by_an_earlier_reader_causes_a_warning():
    create_export()
    profile = load_model(Path("model")).profile
    profile = type(profile)(columns=profile.columns)  # The fields of 0.3.0.
    export_model(Path("model"), CONFIG, SCHEMA, WEIGHTS, END_LAYERS, RELEASE, profile=profile)

    assert "trained by 0.3.0 or earlier" in predict_rows(ROWS)[1]
