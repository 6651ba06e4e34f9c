"""A bank samples its alerts, labels them, and gets a corrected model."""

import shutil
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import polars as pl
import pytest
import torch

from ringvet.bank.alert_sample_store import SAMPLE_DIRECTORY, DamagedSampleError
from ringvet.bank.backup import create_bank_backup, restore_end_layers
from ringvet.data.options import InputOptions
from ringvet.model.end_layers import EndLayers
from ringvet.model.inference.network import Network
from ringvet.model.weights import create_initial_weights
from ringvet.serving import assembly
from ringvet.serving.alert_labels import AlertSampleError, write_alert_sample
from tests.support.bank_rows import SCHEMA, SETTINGS, StoredBank, generate_days

FLOOD_AGE, FLOOD_SHARE = 85, 0.02
AGE_INDEX = 1
RECENT_ROWS = generate_days(30, rows_per_day=6000).with_columns(
    age=pl.when(pl.int_range(pl.len()) % round(1 / FLOOD_SHARE) == 0)
    .then(FLOOD_AGE)
    .otherwise("age"),
    fraud=0,
)


@pytest.fixture(autouse=True)
def install_flooding_backbone(monkeypatch):
    """Its logit rises with the amount, and is highest for an age that calibration did not see."""
    monkeypatch.setattr(
        Network, "compute_logits", lambda _, rows: rows[:, 0] + 50 * (rows[:, AGE_INDEX] > 1.6)
    )


@pytest.fixture
def bank(tmp_path):
    bank = StoredBank(tmp_path)
    bank.import_rows(generate_days(0, 30))
    assemble_release(bank)  # Stores the local model, with the rows to calibrate on.
    return bank


def assemble_release(bank):
    release = assembly.Release(SETTINGS, bank.config.input, None, {"digest": "0" * 64}, (), id=1)
    release = replace(
        release,
        weights=create_initial_weights(SETTINGS.model, 0),
        end_layers=EndLayers(SETTINGS.model, SCHEMA.level_counts, b"seed").eval(),
    )
    selection = SimpleNamespace(count_malicious_banks=lambda: 0)
    return assembly._assemble_model(bank.config, release, selection, {})


def draw_sample(bank, rows):
    model, path = assemble_release(bank).build_model("cpu"), bank.directory / "review.csv"
    write_alert_sample(bank.config, model, [bank.write_file(rows)], bank.config.input, path)
    return pl.read_csv(path, separator=bank.config.input.separator or ",")


def import_and_sample(bank, rows=RECENT_ROWS):
    bank.import_rows(rows, is_confirmed=True)
    return draw_sample(bank, rows)


def measure_flood_rank(bank):
    """Return the false-positive rate with which the backbone's highest logit ranks."""
    curve = assemble_release(bank).ensemble.calibration.signal_curves["backbone"]
    return float(np.exp(-curve.map_values(np.array([5000.0]))[0]))


def test_labels_of_the_sample_give_the_backbone_a_ceiling(bank):
    original = assemble_release(bank).build_model("cpu")
    sample = import_and_sample(bank, RECENT_ROWS.drop("fraud"))
    assert sample.columns == ["id", "fraud"]
    assert sample["fraud"].null_count() == sample["id"].n_unique() == sample.height

    bank.import_labels(sample, 0)

    release = assemble_release(bank)
    model = release.build_model("cpu")
    rows = torch.from_numpy(bank.load_rows().select_recent(RECENT_ROWS.height)[1])
    is_flood = rows[:, AGE_INDEX] > 1.6
    assert FLOOD_SHARE / 2 < measure_flood_rank(bank) < 2 * FLOOD_SHARE
    assert original.compute_scores(rows[is_flood]).min() > 0.99
    assert model.compute_scores(rows[is_flood]).median() < 0.5
    assert model.identity.model_id != original.identity.model_id
    assert "false alerts of the backbone on 2.0" in release.warnings[-1]
    assert draw_sample(bank, RECENT_ROWS).is_empty()


def test_alerts_that_are_labelled_as_fraud_change_nothing(bank):
    expected = assemble_release(bank)

    bank.import_labels(import_and_sample(bank), 1)

    assert assemble_release(bank).ensemble == expected.ensemble


@pytest.mark.parametrize("columns", [[], ["fraud"]], ids=["in_the_file_of_rows", "by_age"])
def test_only_imported_labels_count(bank, columns):
    bank.update_config(label_delay_days=0)
    expected = assemble_release(bank)

    sample = import_and_sample(bank, RECENT_ROWS.drop(columns))

    assert sample.height >= FLOOD_SHARE * RECENT_ROWS.height
    assert assemble_release(bank).ensemble == expected.ensemble


def test_later_file_of_rows_with_the_same_labels_keeps_the_ceiling(bank):
    bank.import_labels(import_and_sample(bank, RECENT_ROWS.drop("fraud")), 0)
    expected = measure_flood_rank(bank)

    bank.import_rows(RECENT_ROWS, is_confirmed=True)

    assert measure_flood_rank(bank) == expected > FLOOD_SHARE / 2


def test_later_file_of_rows_that_reverses_the_labels_ends_the_ceiling(bank):
    expected = measure_flood_rank(bank)
    sample = import_and_sample(bank, RECENT_ROWS.drop("fraud"))
    bank.import_labels(sample, 0)

    bank.import_rows(RECENT_ROWS.with_columns(fraud=1), is_confirmed=True)

    assert measure_flood_rank(bank) == expected


@pytest.mark.parametrize("prefix", ["=1+", "@A", "-", "00", "4000123412341234", "MAR-", "'"])
def test_ids_are_marked_as_text_and_can_be_imported(bank, prefix):
    """A spreadsheet would evaluate these ids, round them, or convert them to numbers or dates."""
    rows = RECENT_ROWS.with_columns(id=prefix + pl.int_range(pl.len()).cast(pl.String))

    sample = import_and_sample(bank, rows)

    assert sample["id"].cast(pl.String).str.starts_with("'").all()
    bank.import_labels(sample, 0)
    assert bank.load_rows().index["has_imported_label"].sum() == sample.height > 0


def test_ceiling_survives_a_lost_disk_and_damage_is_reported(bank, tmp_path):
    bank.import_labels(import_and_sample(bank), 0)
    create_bank_backup(bank.config, tmp_path / "backup")
    (path,) = (bank.config.state_directory / SAMPLE_DIRECTORY).iterdir()
    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(DamagedSampleError, match=path.name):
        assemble_release(bank)
    shutil.rmtree(bank.config.state_directory)

    restore_end_layers(bank.config, tmp_path / "backup")

    assert measure_flood_rank(bank) > FLOOD_SHARE / 2


def test_sample_can_be_imported_with_the_options_of_the_bank(bank):
    options = InputOptions(id_columns=("id",), separator=";", encoding="utf-16")
    rows_path, path = bank.directory / "rows.csv", bank.directory / "review.csv"
    rows_path.write_text(RECENT_ROWS.write_csv(separator=";"), "utf-16")
    model = assemble_release(bank).build_model("cpu")
    bank.update_config(input=options)
    bank.import_rows(rows_path, is_confirmed=True)

    summary = write_alert_sample(bank.config, model, [rows_path], options, path)
    path.write_text(path.read_text("utf-16").replace(";\n", ";1\n"), "utf-16")

    result = bank.import_rows(path, "labels")
    assert result.changed_count == summary.unlabelled_count > 0


def test_rows_that_are_not_imported_or_are_filtered_are_refused(bank):
    with pytest.raises(AlertSampleError, match="6,000 rows, of which 0 are from a whole"):
        draw_sample(bank, RECENT_ROWS)

    bank.import_rows(rows := generate_days(31, rows_per_day=15_000))

    with pytest.raises(AlertSampleError, match="6,000 rows, of which 0 are from a whole"):
        draw_sample(bank, rows.top_k(6000, by="amount"))
    assert not (bank.config.state_directory / SAMPLE_DIRECTORY).exists()


def test_bank_without_ids_is_told_to_declare_them(tmp_path):
    bank = StoredBank(tmp_path, id_columns=())
    generate_days(0, 30).write_csv(bank.config.data_path)
    bank.import_configured_files()

    with pytest.raises(AlertSampleError, match="Set id_columns"):
        draw_sample(bank, RECENT_ROWS)
