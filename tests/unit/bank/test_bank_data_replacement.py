"""What belongs to a bank's previous data file does not outlast its replacement."""

import asyncio
import errno
import shutil
import threading

import polars as pl
import pytest

from ringvet.bank import local_model_store
from ringvet.bank.end_layer_store import EndLayerStore
from ringvet.bank.local_model_store import (
    create_local_model_file,
    load_local_model,
    load_or_train_local_model,
)
from ringvet.bank.rows import profile_store
from ringvet.bank.rows.bank_rows import load_bank_rows
from ringvet.bank.rows.configured_files import import_configured_files, list_import_errors
from ringvet.bank.rows.profile_store import ProfileStore
from ringvet.bank.rows.requests import DataHeldError
from ringvet.serving.calibration_cache import CALIBRATION_DIRECTORY
from tests.support.bank_data_replacement import (
    accept_rows,
    assemble_model,
    downgrade_local_model,
    set_input_options,
    start_bank,
    update_local_model,
)
from tests.support.bank_data_watcher import (
    SCHEMA,
    SETTINGS,
    config,  # noqa: F401
    generate_rows,
    replace_file,
    run_watcher,
)

# ruff: noqa: F811

OLD_ROWS, NEW_ROWS = (
    generate_rows(row_count).with_columns(pl.col("age") / 100) for row_count in (1000, 1200)
)
CENT_ROWS = NEW_ROWS.with_columns((pl.col("amount") * 100).round())


def test_initial_end_layers_have_the_profile_of_the_accepted_rows(config):
    profiles = ProfileStore(config)
    profiles.prepare_profile(cents := accept_rows(config, CENT_ROWS))
    profiles.prepare_profile(dollars := accept_rows(config, OLD_ROWS))

    assert ProfileStore(config).find_profile(SCHEMA, None) == dollars.profile != cents.profile


def test_score_has_the_profile_of_its_local_model_and_calibration(config):
    cents = accept_rows(config, CENT_ROWS).profile
    update_local_model(config)
    dollars = accept_rows(config, OLD_ROWS).profile

    assert assemble_model(config, dollars).profile == cents != dollars
    update_local_model(config)
    assert assemble_model(config, cents).profile == dollars


@pytest.mark.parametrize("error_type", [ValueError, pl.exceptions.PanicException])
@pytest.mark.parametrize("function", ["source_files.hash_values", "holds.create_profile"])
def test_unexpected_error_in_a_replacement_keeps_the_previous_rows(
    config, monkeypatch, function, error_type
):
    def raise_error(*arguments):
        raise error_type("year 0 is out of range")

    accept_rows(config, OLD_ROWS)
    replace_file(config, NEW_ROWS.write_csv())
    monkeypatch.setattr(f"ringvet.bank.rows.{function}", raise_error)

    assert run_watcher(config) == (OLD_ROWS.height, True)
    assert "year 0 is out of range" in list_import_errors(config, SCHEMA)[0]


def test_scoring_command_keeps_a_local_model_that_the_bank_stored_meanwhile(config, monkeypatch):
    def train_during_replacement(*arguments):
        content = create_local_model_file(*arguments)
        accept_rows(config, NEW_ROWS)
        update_local_model(config)
        expected_digests.append(load_local_model(config).file_digest)
        return content

    expected_digests = []
    accept_rows(config, OLD_ROWS)
    monkeypatch.setattr(local_model_store, "create_local_model_file", train_during_replacement)

    assert [load_or_train_local_model(config, SCHEMA).file_digest] == expected_digests
    assert [load_local_model(config).file_digest] == expected_digests


def test_new_file_writes_each_profile_once_and_never_on_the_event_loop(config, monkeypatch):
    def record_write(path, *arguments):
        writes.append((path.name.partition(".")[0], threading.current_thread()))
        write_atomically(path, *arguments)

    writes, write_atomically = [], profile_store.write_atomically
    monkeypatch.setattr(profile_store, "write_atomically", record_write)
    profiles, store = ProfileStore(config), EndLayerStore(config.state_directory, SETTINGS, b"seed")
    profiles.prepare_profile(accept_rows(config, OLD_ROWS))
    for attempt_id, rows in enumerate([NEW_ROWS, CENT_ROWS, OLD_ROWS], 1):
        store.store_pending(attempt_id, store.load(None))
        writes.clear()
        profiles.prepare_profile(accept_rows(config, rows))
        asyncio.run(profiles.activate_profile())

        assert [name for name, _ in writes] == [str(attempt_id), "current"]
        assert writes[-1][1] is not threading.main_thread()


def test_whole_model_scores_if_the_calibration_cannot_be_stored(config, monkeypatch):
    def refuse_write(*arguments):
        raise OSError(errno.EROFS, "Read-only file system")

    accept_rows(config, OLD_ROWS)
    monkeypatch.setattr("ringvet.serving.calibration_cache.write_atomically", refuse_write)
    release = assemble_model(config)

    assert not list((config.state_directory / CALIBRATION_DIRECTORY).iterdir())
    assert release.ensemble is not None and not release.warnings


@pytest.mark.parametrize("function", ["read_private_file", "write_atomically", "load_bank_rows"])
def test_io_error_for_the_local_model_fails_the_command(config, monkeypatch, function):
    def raise_error(*arguments):
        raise OSError(errno.EIO, "Input/output error")

    accept_rows(config, OLD_ROWS)
    monkeypatch.setattr(local_model_store, function, raise_error)

    with pytest.raises(OSError, match="Input/output error"):
        assemble_model(config)


@pytest.mark.parametrize("has_file", [False, True], ids=["no_file", "only_fraud"])
def test_backbone_scores_alone_without_rows_to_calibrate_on(config, has_file):
    accept_rows(config, OLD_ROWS.filter("fraud")) if has_file else config.data_path.unlink()
    release = assemble_model(config)

    assert release.ensemble is None
    assert "the backbone scores alone" in release.warnings[0]


@pytest.mark.parametrize("copy_state", ["intact", "absent"])
def test_local_model_of_an_earlier_reader_is_trained_again_or_causes_a_warning(config, copy_state):
    accept_rows(config, OLD_ROWS)
    update_local_model(config)
    downgrade_local_model(config)
    old_digest = load_local_model(config).file_digest
    if copy_state == "absent":
        shutil.rmtree(config.state_directory / "rows")

    warnings = assemble_model(config).warnings

    is_kept = load_local_model(config).file_digest == old_digest
    assert is_kept == (copy_state != "intact") == ("earlier release" in "".join(warnings))


@pytest.mark.parametrize("is_option_added", [True, False])
def test_option_that_inverts_the_labels_is_held_and_scoring_warns(config, is_option_added):
    inverted = set_input_options(config, fraud_values=("false",))
    previous, current = (config, inverted) if is_option_added else (inverted, config)
    start_bank(previous)
    expected = load_local_model(config).file_digest

    with pytest.raises(DataHeldError, match=r"other options than \[input\]"):
        import_configured_files(current, SCHEMA)
    assert "confirm-data" in "".join((release := assemble_model(current)).warnings)
    assert release.training_options == previous.input
    assert load_local_model(config).file_digest == expected


def test_scoring_trains_the_local_model_again_once_corrected_options_are_accepted(config):
    start_bank(config)
    accept_rows(corrected := set_input_options(config, fraud_values=("false",)), OLD_ROWS)

    assert not assemble_model(corrected).warnings
    assert load_local_model(config).source_key == load_bank_rows(corrected, SCHEMA).data_key


def test_truncation_is_held_if_it_removes_the_only_multiline_field(config):
    rows = generate_rows(1000).with_columns(memo=pl.Series(["a"] * 999 + ["a\nb"])).cast(pl.String)
    rows[0, SCHEMA.source_names[0]] = ""
    rows.write_csv(config.data_path, quote_style="always")
    import_configured_files(config, SCHEMA)

    rows.head(900).write_csv(config.data_path, quote_style="always")
    with pytest.raises(DataHeldError):
        import_configured_files(config, SCHEMA)
