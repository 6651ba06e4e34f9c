"""A bank's model reads, and claims, only what its calibration rows cover."""

from types import SimpleNamespace

import numpy as np
import polars as pl
import pytest
import torch

from ringvet.bank import calibration_rows
from ringvet.bank.local_model_store import (
    create_local_model_file,
    load_local_model,
    store_local_model,
)
from ringvet.data.encoding import encode_features
from ringvet.data.schema import NumericColumn
from ringvet.data.schema_growth import grow_schema
from ringvet.model.end_layers import EndLayers
from ringvet.model.experts.bins import BinLayout
from ringvet.model.experts.expert import Expert
from ringvet.model.inference.alerts import AlertRule
from ringvet.model.inference.network import Network
from ringvet.model.patterns.slots import attach_patterns
from ringvet.model.predict import MismatchPolicy, ScoreColumns, write_scores
from ringvet.model.weights import create_initial_weights
from ringvet.serving import assembly
from tests.support.bank_rows import SCHEMA, SETTINGS, StoredBank, generate_days

AMOUNT, AGE, SHOP, *TIMES = SCHEMA.columns
COLUMNS = AMOUNT, AGE, SHOP.model_copy(update={"levels": (*SHOP.levels, "d", "e")}), *TIMES
GROWN = grow_schema(
    SCHEMA, SCHEMA.model_copy(update={"columns": (*COLUMNS, NumericColumn(name="risk"))})
)
SHOP_INDEX, RISK_INDEX = 5, 6
DELAY_DAYS = 10


@pytest.fixture
def bank(tmp_path):
    bank = StoredBank(tmp_path, label_delay_days=DELAY_DAYS)
    bank.schema = GROWN
    return bank


def add_risk(rows):
    return rows.with_columns(risk=np.random.default_rng(0).normal(size=rows.height).round(3))


def rename_shop(rows, **names):
    return rows.with_columns(pl.col("shop").replace(names))


def import_late_labels(bank, rows):
    bank.import_rows(rows.drop("fraud"), is_confirmed=True)
    bank.import_labels(rows.filter(fraud=1), 1, is_confirmed=True)


def assemble_release(bank, experts=None):
    store_local_model(bank.config, create_local_model_file(bank.config, bank.schema))
    release = assembly.Release(
        SETTINGS.model_copy(update={"data_schema": bank.schema}),
        bank.config.input,
        None,
        {"digest": "0" * 64, "run_id": "run", "bank": "a"},
        (),
        id=1,
        weights=create_initial_weights(SETTINGS.model, 0),
        end_layers=EndLayers(SETTINGS.model, bank.schema.level_counts, b"seed").eval(),
    )
    selection = SimpleNamespace(count_malicious_banks=lambda: 0)
    return assembly._assemble_model(bank.config, release, selection, experts or {})


def list_read_columns(release):
    columns = release.settings.data_schema.columns
    return [index for index in (SHOP_INDEX, RISK_INDEX) if not columns[index].is_withheld]


def list_scoring_warnings(bank, release, rows, alert_rate=0.01):
    warnings, path = [], bank.write_file(rows)
    policy, columns = MismatchPolicy(False, warnings.append), ScoreColumns(alert_rate=alert_rate)
    write_scores(
        release.build_model("cpu"), path, bank.directory / "out.csv", None, policy, columns
    )
    return warnings


def test_added_column_is_read_once_the_calibration_rows_have_its_values(bank):
    import_late_labels(bank, generate_days(0, 20))
    import_late_labels(bank, add_risk(generate_days(20, DELAY_DAYS)))
    release = assemble_release(bank)
    assert list_read_columns(release) == []
    assert not list_scoring_warnings(bank, release, add_risk(generate_days(90, 5)))

    import_late_labels(bank, add_risk(generate_days(30, 5)))
    assert list_read_columns(assemble_release(bank)) == []

    import_late_labels(bank, add_risk(generate_days(35, 20)))
    assert list_read_columns(assemble_release(bank)) == [RISK_INDEX]
    stored = load_local_model(bank.config)
    legitimate_rows = stored.calibration_rows[~stored.calibration_labels]
    assert len(legitimate_rows) > 4500
    assert not legitimate_rows[:, RISK_INDEX].isnan().any()


def test_long_history_does_not_delay_an_added_column(bank, monkeypatch):
    monkeypatch.setattr(calibration_rows, "MIN_COVERED_COUNT", 900)
    bank.import_rows(generate_days(0, 40))
    bank.import_rows(add_risk(generate_days(40, 5)))

    assert list_read_columns(assemble_release(bank)) == [RISK_INDEX]


def test_few_old_rows_with_a_value_do_not_cover_a_column(bank):
    import_late_labels(bank, add_risk(generate_days(0)))
    import_late_labels(bank, generate_days(1, 30))
    import_late_labels(bank, add_risk(generate_days(31, DELAY_DAYS)))

    assert list_read_columns(assemble_release(bank)) == []


def test_values_of_investigated_cases_alone_do_not_cover_a_column(bank):
    rows = add_risk(generate_days(0, 30))
    is_investigated = (pl.col("fraud") == 1) | (pl.int_range(pl.len()) % 1000 == 0)
    bank.import_rows(rows.with_columns(risk=pl.when(is_investigated).then("risk")))

    assert list_read_columns(assemble_release(bank)) == []


def test_column_that_few_legitimate_rows_have_is_read(bank):
    rows = add_risk(generate_days(0, 60))
    has_value = (pl.col("fraud") == 1) | (pl.int_range(pl.len()) % 300 == 0)
    bank.import_rows(rows.with_columns(risk=pl.when(has_value).then("risk")))

    assert list_read_columns(assemble_release(bank)) == [RISK_INDEX]


def test_partly_filled_column_is_withheld_once_the_newest_rows_all_have_it(bank):
    has_value = (pl.col("fraud") == 1) | (pl.int_range(pl.len()) % 50 == 0)
    bank.import_rows(
        add_risk(generate_days(0, 30)).with_columns(risk=pl.when(has_value).then("risk"))
    )
    assert list_read_columns(assemble_release(bank)) == [RISK_INDEX]

    import_late_labels(bank, add_risk(generate_days(30)))

    assert list_read_columns(assemble_release(bank)) == []


def test_added_level_is_read_only_if_the_calibration_rows_have_it(bank):
    import_late_labels(bank, rename_shop(generate_days(0, 30), a="d"))
    assert list_read_columns(assemble_release(bank)) == [SHOP_INDEX]

    import_late_labels(bank, rename_shop(generate_days(30, DELAY_DAYS), a="d", b="e"))
    assert list_read_columns(assemble_release(bank)) == []


def test_model_without_the_backbone_keeps_the_stored_local_model(bank):
    bank.import_rows(generate_days(0, 20))
    release = assemble_release(bank)
    expected_digest = load_local_model(bank.config).file_digest

    fallback = assembly.remove_backbone(bank.config, release)

    assert fallback.settings == release.settings
    assert load_local_model(bank.config).file_digest == expected_digest


def test_bank_claims_no_alert_rate_without_enough_settled_rows(bank):
    later = generate_days(90, 5)
    import_late_labels(bank, generate_days(0, DELAY_DAYS))
    release = assemble_release(bank)
    assert f"label_delay_days = {DELAY_DAYS}" in release.no_floor_reason
    assert "label_delay_days" in list_scoring_warnings(bank, release, later)[0]

    import_late_labels(bank, generate_days(DELAY_DAYS))
    assert "label_delay_days" in list_scoring_warnings(bank, assemble_release(bank), later)[0]

    import_late_labels(bank, generate_days(DELAY_DAYS + 1, 6))
    model = assemble_release(bank).build_model("cpu")
    assert [AlertRule(model, rate).is_calibrated for rate in (0.01, 0.001)] == [True, False]


def test_newest_labels_confirm_a_pattern_however_many_fraud_rows_are_stored(bank, monkeypatch):
    """The three labelled rows are older than most, and too few for a sample of 1 in 25."""
    monkeypatch.setattr(calibration_rows, "CALIBRATION_FRAUD_COUNT", 20)
    monkeypatch.setattr(calibration_rows, "NEWEST_FRAUD_COUNT", 20)
    monkeypatch.setattr(Network, "compute_logits", lambda _, rows: rows[:, 0])
    rows = generate_days(0, 50).with_row_index()
    is_pattern = pl.col("index").is_in([2001, 3002, 4003])
    rows = rows.with_columns(
        age=pl.when(is_pattern).then(110).otherwise("age"),
        fraud=pl.when(~is_pattern).then("fraud"),
    )
    bank.import_rows(rows)
    bank.import_labels(rows.filter(is_pattern), 1)
    layout = BinLayout(GROWN.level_counts)
    bins = layout.compute_bins(torch.from_numpy(encode_features(rows.filter(is_pattern), GROWN)))
    weights = torch.zeros(layout.bin_count, 1)
    weights[bins[0, 1]] = 20
    pattern = Expert(weights, torch.tensor([-10.0])).to_bytes()

    release = assemble_release(bank, {"b": attach_patterns(None, {1: pattern}, (), layout)})

    assert [item.is_confirmed for item in release.ensemble.calibration.patterns] == [True]
