"""The search for a bank's exception rules, and how its end layers store and apply them."""

import math

import numpy as np
import polars as pl
import pytest
import safetensors.torch
import torch

from ringvet.data.dataset import encode_frame
from ringvet.data.schema import CategoricalColumn, NumericColumn, Schema
from ringvet.model.backbone import load_backbone
from ringvet.model.config import choose_model_config
from ringvet.model.end_layers import EndLayers, InvalidEndLayersError
from ringvet.model.exception_rules.description import describe_rules
from ringvet.model.exception_rules.rules import (
    MISSING_VALUE,
    Condition,
    ExceptionRule,
    ExceptionRules,
)
from ringvet.model.exception_rules.search import (
    find_exception_rules,
    remove_exceptions,
    revise_exception_rules,
)
from ringvet.model.export import export_model, load_model
from ringvet.model.weights import create_initial_weights
from ringvet.simulation.attacks.workload import Workload
from tests.support.payroll import CHANNEL, SCHEMA, create_dataset, generate_bank

CONFIG = choose_model_config("tiny", SCHEMA.level_counts)
TENURE = NumericColumn(name="tenure", center=100, scale=10)
TENURE_SCHEMA = Schema(label="y", columns=(*SCHEMA.columns, TENURE))
PAYROLL_INDEX = CHANNEL.encode_value("payroll")
SEEDS = [1, 2, 3]


def find_rules(frame, schema=SCHEMA):
    return find_exception_rules(create_dataset(frame, schema), schema.level_counts, 4)


def create_rule(offset_logits, *ranges):
    conditions = (Condition(column_index=i, minimum=low, maximum=high) for i, low, high in ranges)
    return ExceptionRule(
        conditions=tuple(conditions),
        offset_logits=offset_logits,
        legitimate_count=1200,
        fraud_count=1,
        expected_fraud_count=300,
    )


def create_end_layers(*rules):
    end_layers = EndLayers(CONFIG, SCHEMA.level_counts, b"seed").eval()
    end_layers.exceptions = ExceptionRules(rules=rules)
    return end_layers


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("payroll_share", [0.005, 0.05])
def test_level_that_resembles_fraud_and_is_legitimate_is_a_rule(seed, payroll_share):
    exceptions = find_rules(generate_bank(seed, payroll_share))

    (text,) = describe_rules(exceptions, SCHEMA)
    assert text.startswith("channel = payroll: ")
    assert exceptions.rules[0].offset_logits > 8


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("marker", ["range", "conjunction", "missing", "constant"])
def test_rules_cover_a_numeric_marker_and_little_fraud(seed, marker):
    frame, rng = generate_bank(seed, 0.05), np.random.default_rng([seed, 1])
    is_payroll, row_count = (frame["channel"] == "payroll").to_numpy(), frame.height
    tenures = {
        "range": rng.normal(130, 3, row_count),
        "conjunction": rng.uniform(110, 120, row_count),
        "missing": np.nan,
        "constant": 101.0,
    }
    channels = rng.choice(["online"] if marker == "conjunction" else ["card", "online"], row_count)
    frame = frame.with_columns(
        tenure=np.where(is_payroll, tenures[marker], rng.normal(100, 10, row_count)),
        channel=pl.when(is_payroll).then(pl.Series(channels)).otherwise("channel"),
    )
    rows, labels = encode_frame(frame, TENURE_SCHEMA)

    is_match = find_rules(frame, TENURE_SCHEMA).match_any_rule(rows.numpy())

    assert is_match[is_payroll].mean() > 0.9
    assert is_match[labels.numpy() > 0].mean() < 0.12


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize(("payroll_share", "payroll_fraud_share"), [(0, 0), (0.005, 0.5)])
def test_rule_expires_without_its_rows_or_once_fraud_matches_it(
    seed, payroll_share, payroll_fraud_share
):
    frame = generate_bank(seed, payroll_share, payroll_fraud_share=payroll_fraud_share)

    assert not find_rules(frame).rules


def test_revision_on_the_same_rows_changes_no_rule():
    frame = generate_bank(1, 0.1).with_row_index()
    is_second_kind = (pl.col("channel") == "payroll") & (pl.col("index") % 2 == 0)
    frame = frame.with_columns(channel=pl.when(is_second_kind).then(None).otherwise("channel"))
    exceptions = find_rules(frame)

    revised = revise_exception_rules(exceptions, create_dataset(frame), SCHEMA.level_counts)

    assert len(exceptions.rules) == 2
    assert revised.to_bytes() == exceptions.to_bytes()


def test_revision_lowers_the_offset_with_each_label_and_then_removes_the_rule():
    frame = generate_bank(1, 0.05)
    exceptions, is_payroll = find_rules(frame), pl.col("channel") == "payroll"

    def revise_offsets(rows):
        revised = revise_exception_rules(exceptions, create_dataset(rows), SCHEMA.level_counts)
        return [rule.offset_logits for rule in revised.rules]

    def label_payroll(count):
        is_fraud = is_payroll & (is_payroll.cum_sum() <= count)
        return frame.with_columns(y=pl.when(is_fraud).then(1).otherwise("y"))

    assert exceptions.rules[0].offset_logits > revise_offsets(label_payroll(1))[0]
    assert revise_offsets(label_payroll(1))[0] > revise_offsets(label_payroll(10))[0]
    assert not revise_offsets(label_payroll(150))
    assert not revise_offsets(frame.filter(~is_payroll))
    assert not revise_offsets(frame.head(0))


def test_ordinary_transactions_have_no_rule():
    workload = Workload("transactions", 10, 6000, 1)

    for dataset in workload.create_datasets().values():
        assert not find_exception_rules(dataset, workload.schema.level_counts, 4).rules


@pytest.mark.parametrize("class_counts", [(0, 0), (0, 2000), (7, 2000), (50, 0), (8, 8)])
def test_bank_with_few_rows_of_a_class_has_no_rule(class_counts):
    frame = generate_bank(1, 0.05)
    parts = (frame.filter(y=y).head(count) for y, count in zip((1, 0), class_counts, strict=True))

    assert not find_rules(pl.concat(parts)).rules


def test_only_legitimate_matching_rows_are_removed():
    frame = generate_bank(1, 0.05, payroll_fraud_share=0.05)

    shared = remove_exceptions(create_dataset(frame), find_rules(frame))

    expected, _ = create_dataset(
        frame.filter((pl.col("y") == 1) | (pl.col("channel") != "payroll"))
    ).get_first_rows(frame.height, frame.height)
    rows, labels = shared.get_first_rows(frame.height, frame.height)
    assert torch.equal(rows, expected)
    assert (rows[labels, -1] == PAYROLL_INDEX).any()


def test_offset_is_the_largest_of_the_matching_rules():
    rules = ExceptionRules(
        rules=(
            create_rule(3, (0, 1, 2)),
            create_rule(5, (0, 2, 4), (1, 3, 3)),
            create_rule(7, (1, MISSING_VALUE, MISSING_VALUE)),
        )
    )
    rows = np.array([[1, 0], [2, 3], [3, 2], [math.nan, 3], [0, math.nan]], np.float32)

    assert rules.compute_offsets(rows).tolist() == [3, 5, 0, 0, 7]
    assert [rules.compute_offsets(row[None]).item() for row in rows] == [3, 5, 0, 0, 7]
    assert ExceptionRules().compute_offsets(rows).tolist() == [0] * 5
    assert len(rules.compute_offsets(rows[:0])) == 0


@pytest.mark.parametrize(
    ("limits", "expected"),
    [
        ((1, 2.5), "tenure >= 110 and tenure <= 125"),
        ((1, 4), "tenure >= 110"),
        ((-4, -1), "tenure <= 90"),
        ((-4, 4), "tenure is not missing"),
        ((2, 2), "tenure = 120"),
        ((MISSING_VALUE, MISSING_VALUE), "tenure is missing"),
    ],
)
def test_rule_is_described_in_the_banks_own_units(limits, expected):
    rule = create_rule(9.25, (3, PAYROLL_INDEX, PAYROLL_INDEX), (4, *limits))

    (text,) = describe_rules(ExceptionRules(rules=(rule,)), TENURE_SCHEMA)

    assert text.startswith(f"channel = payroll and {expected}: 1,200 ")


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        (["wage", None, "salary", "wage"], "channel = wage or salary (hash bucket 0)"),
        (list("abcdee"), "channel = e or a or b or 2 more (hash bucket 0)"),
        (["card", None], "channel is in hash bucket 0"),
    ],
)
def test_hash_bucket_is_described_by_the_values_in_the_banks_rows(values, expected):
    column = CategoricalColumn(name="channel", levels=("card",), bucket_count=1)
    rule = create_rule(9, (0, column.first_bucket_index, column.first_bucket_index))
    frames = [pl.DataFrame({"channel": values})]

    (text,) = describe_rules(
        ExceptionRules(rules=(rule,)), Schema(label="y", columns=(column,)), frames
    )

    assert text.startswith(f"{expected}: ")


def test_export_applies_the_rules_and_its_model_id_depends_on_them(tmp_path):
    weights, models = create_initial_weights(CONFIG, 0), []
    rule_sets = [(), *([create_rule(item, (3, PAYROLL_INDEX, PAYROLL_INDEX))] for item in (9, 10))]
    for index, rules in enumerate(rule_sets):
        export_model(tmp_path / str(index), CONFIG, SCHEMA, weights, create_end_layers(*rules), {})
        models.append(load_model(tmp_path / str(index)))
    rows, _ = encode_frame(generate_bank(1, 0.05, 500), SCHEMA)

    offsets = models[0].compute_logits(rows) - models[1].compute_logits(rows)

    torch.testing.assert_close(offsets, 9.0 * (rows[:, -1] == PAYROLL_INDEX))
    assert len({model.identity.model_id for model in models}) == 3


def test_training_sees_no_offset():
    backbone = load_backbone(CONFIG, create_initial_weights(CONFIG, 0))
    rows, _ = encode_frame(generate_bank(1, 0.05, 100), SCHEMA)

    logits = create_end_layers(create_rule(9, (0, -4, 4))).compute_path_logits(backbone, rows)

    assert torch.equal(logits, create_end_layers()(backbone, rows))


def test_end_layers_without_rules_keep_their_format_and_replace_loaded_rules():
    data, end_layers = create_end_layers().to_bytes(), create_end_layers(create_rule(9, (0, 1, 2)))

    end_layers.load_bytes(data)

    assert not end_layers.exceptions.rules
    assert safetensors.torch.load(data).keys() == end_layers.state_dict().keys()


def test_end_layers_with_corrupt_rules_are_refused():
    data = create_end_layers(create_rule(9, (0, 1, 2))).to_bytes()

    with pytest.raises(InvalidEndLayersError, match="offset_logits"):
        create_end_layers().load_bytes(data.replace(b'"offset_logits":9.0', b'"offset_logits":-90'))
