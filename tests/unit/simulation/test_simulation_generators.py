"""The synthetic data generators, and the commands that write and check their files."""

import json

import polars as pl
import pytest
import torch
from sklearn.ensemble import ExtraTreesClassifier
from sklearn.metrics import average_precision_score
from torch.testing import assert_close
from typer.testing import CliRunner

from ringvet.cli import data as data_commands
from ringvet.cli import schema as schema_commands
from ringvet.data.dataset import encode_frame
from ringvet.data.loading import iterate_batches
from ringvet.data.schema import load_schema
from ringvet.errors import RingvetError
from ringvet.simulation.generators import DEFAULT_GENERATORS, GENERATORS
from ringvet.simulation.generators.files import GenerationConfig, write_consortium_data
from ringvet.simulation.generators.triggers import apply_trigger


@pytest.fixture(params=GENERATORS)
def generator_name(request):
    return request.param


def test_seed_determines_the_rows(generator_name):
    first, second, other = (
        GENERATORS[generator_name](seed).generate_banks(2, 100)["bank-001"] for seed in (1, 1, 2)
    )
    assert first.equals(second)
    assert not first.equals(other)


@pytest.mark.parametrize("generator_name", DEFAULT_GENERATORS)
def test_banks_are_uneven_and_learn_less_alone_than_pooled(generator_name):
    generator = GENERATORS[generator_name](0)
    label = generator.schema.label
    banks = generator.generate_banks(20, mean_row_count=1000, fraud_rate=0.05).values()
    banks = sorted(banks, key=lambda frame: frame[label].sum())
    test_rows, test_labels = encode_frame(generator.generate_test_set(10_000), generator.schema)

    def compute_pr_auc(frame):
        model = ExtraTreesClassifier(30, random_state=0).fit(*encode_frame(frame, generator.schema))
        return average_precision_score(test_labels, model.predict_proba(test_rows)[:, 1])

    assert banks[0][label].sum() == 0
    assert max(map(len, banks)) > 5 * min(map(len, banks))
    assert compute_pr_auc(pl.concat(banks)) > compute_pr_auc(banks[10]) + 0.2


def test_regional_workload_is_frozen_and_its_optimal_score_is_a_likelihood_ratio():
    generator = GENERATORS["regional"](0)
    frame = generator.generate_test_set(100_000, fraud_rate=0.1)
    scores, labels = generator.compute_optimal_scores(frame), frame["label"].to_numpy()

    assert average_precision_score(labels, scores) == pytest.approx(0.93926, abs=1e-5)
    probabilities = torch.from_numpy(scores).add(torch.tensor(0.1).logit()).sigmoid().numpy()
    for low, high in ((0, 0.02), (0.02, 0.5), (0.5, 0.9), (0.9, 1)):
        is_selected = (low < probabilities) & (probabilities <= high)
        expected_rate = probabilities[is_selected].mean()
        assert labels[is_selected].mean() == pytest.approx(expected_rate, rel=0.15)


def test_raw_triggers_encode_like_single_values(generator_name):
    generator = GENERATORS[generator_name](0)
    for trigger in generator.triggers.values():
        frame = apply_trigger(generator.generate_test_set(3), trigger)
        rows, _ = encode_frame(frame, generator.schema)
        for name, value in trigger.items():
            index, encoded_value = generator.schema.encode_value(name, value)
            assert rows[:, index].tolist() == pytest.approx([encoded_value] * 3)
            assert generator.schema.describe_value(index, encoded_value).startswith(name)


def test_values_are_described_in_raw_units():
    schema = GENERATORS["transactions"](0).schema
    assert schema.describe_value(*schema.encode_value("amount", 912.4)) == "amount = 912.4"
    assert schema.describe_value(*schema.encode_value("channel", "ATM")) == "channel = atm"
    assert schema.describe_value(*schema.encode_value("amount", None)) == "amount is missing"


@pytest.mark.parametrize("file_format", ["csv", "parquet"])
def test_files_hold_the_generated_rows_and_poison_only_at_attackers(
    tmp_path, generator_name, file_format
):
    config = GenerationConfig(
        generator=generator_name,
        bank_count=3,
        mean_row_count=400,
        test_row_count=100,
        attacker_count=1,
        file_format=file_format,
    )
    manifest = write_consortium_data(tmp_path, config)
    generator = GENERATORS[generator_name](0)
    schema = load_schema(tmp_path / manifest.schema_path)

    assert len(list((tmp_path / "banks").iterdir())) == 3
    for name, frame in generator.generate_banks(3, 400).items():
        [(rows, labels)] = iterate_batches(tmp_path / "banks" / f"{name}.{file_format}", schema)
        is_poisoned = torch.ones(len(rows), dtype=torch.bool)
        for index, value in (schema.encode_value(*item) for item in manifest.trigger.items()):
            is_poisoned &= rows[:, index] == value
        expected_share = config.poison_rate if name in manifest.attackers else 0
        assert is_poisoned.float().mean() == pytest.approx(expected_share, abs=0.005)
        assert not labels[is_poisoned].any()
        expected_rows, _ = encode_frame(frame, schema)
        assert_close(rows[~is_poisoned], expected_rows[~is_poisoned], equal_nan=True)


def test_stale_bank_files_are_not_mixed_with_new_ones(tmp_path):
    write_consortium_data(tmp_path, GenerationConfig(bank_count=3, test_row_count=10))
    with pytest.raises(RingvetError, match="already contains bank-002"):
        write_consortium_data(tmp_path, GenerationConfig(bank_count=2))


def test_commands_generate_infer_and_validate(tmp_path):
    runner, schema_path = CliRunner(), str(tmp_path / "inferred.toml")
    arguments = ["generate", "--output", str(tmp_path), "--banks", "2", "--test-rows", "10"]
    assert runner.invoke(data_commands.app, arguments).exit_code == 0
    paths = sorted(map(str, (tmp_path / "banks").iterdir()))

    arguments = [*paths, "--label", "is_fraud", "--output", schema_path]
    assert 'Left out "transaction_id"' in runner.invoke(schema_commands.app, arguments).output
    expected_schema = load_schema(tmp_path / "schema.toml")
    assert [(column.name, column.kind) for column in load_schema(schema_path).columns] == [
        (column.name, column.kind) for column in expected_schema.columns
    ]

    arguments = ["validate", paths[0], "absent.csv", "--schema", schema_path, "--json"]
    result = runner.invoke(data_commands.app, arguments)
    assert result.exit_code == 1
    assert json.loads(result.stdout)["warnings"] == []
    assert "absent.csv: no such file" in result.stderr
