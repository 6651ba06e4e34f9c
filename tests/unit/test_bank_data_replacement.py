"""What belongs to a bank's previous data file does not outlast its replacement."""

import asyncio
import errno
import shutil
import threading
from contextlib import suppress
from types import SimpleNamespace

import polars as pl
import pytest

from ringvet.bank import data_file, local_model_store, profile_store, serving
from ringvet.bank.accepted_data import get_accepted_config, load_accepted_data
from ringvet.bank.calibration_cache import CALIBRATION_DIRECTORY
from ringvet.bank.data_admission import (
    DataHeldError,
    admit_data_file,
    confirm_data_file,
    find_load_failure,
    is_data_file_accepted,
)
from ringvet.bank.end_layer_store import EndLayerStore
from ringvet.bank.local_model_store import (
    create_local_model_file,
    load_local_model,
    load_or_train_local_model,
    store_local_model,
)
from ringvet.bank.private_files import encode_private_file, read_private_file
from ringvet.bank.profile_store import ProfileStore
from ringvet.data.errors import DataError
from ringvet.data.options import InputOptions
from ringvet.model.weights import create_initial_weights
from ringvet.protocol.document import Document
from tests.unit.test_bank_accepted_copy import store_byte_copy
from tests.unit.test_bank_data_watcher import (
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


def accept_rows(config, rows):
    """Return the summary of rows, once they are confirmed and accepted."""
    replace_file(config, rows.write_csv())
    confirm_data_file(config, SETTINGS)
    admit_data_file(config, SETTINGS)
    return load_accepted_data(config.state_directory).summary


def update_local_model(config):
    store_local_model(config, create_local_model_file(get_accepted_config(config), SCHEMA))


def set_input_options(config, **options):
    return config.model_copy(update={"input": InputOptions(**options)})


def start_bank(config, is_confirmed=False):
    """Admit the data file unless it is held, and train the local model on the accepted copy."""
    if is_confirmed:
        confirm_data_file(config, SETTINGS)
    with suppress(DataHeldError):
        admit_data_file(config, SETTINGS)
    if load_accepted_data(config.state_directory):
        update_local_model(config)


def assemble_model(config, end_layer_profile=None):
    release = serving.Release(
        SETTINGS,
        config.input,
        end_layer_profile,
        {"digest": "0" * 64},
        (),
        id=1,
        weights=create_initial_weights(SETTINGS.model, 0),
        end_layers=EndLayerStore(config.state_directory, SETTINGS, b"seed").load(None).eval(),
    )
    selection = SimpleNamespace(count_malicious_banks=lambda: 0)
    return serving._assemble_model(config, release, selection, {})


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


def test_unused_confirmation_ends_when_another_file_is_accepted(config):
    accept_rows(config, OLD_ROWS)
    replace_file(config, small_text := NEW_ROWS.head(600).write_csv())
    assert confirm_data_file(config, SETTINGS)
    accept_rows(config, NEW_ROWS)
    replace_file(config, small_text)

    with pytest.raises(DataHeldError, match="600 rows, against 1,200"):
        admit_data_file(config, SETTINGS)


@pytest.mark.parametrize("error_type", [ValueError, pl.exceptions.PanicException])
@pytest.mark.parametrize(
    "function", ["data_inspection.read_profile", "data_admission.open_bank_dataset"]
)
def test_unexpected_error_in_a_replacement_keeps_the_previous_rows(
    config, monkeypatch, function, error_type
):
    def raise_error(*arguments):
        raise error_type("year 0 is out of range")

    accept_rows(config, OLD_ROWS)
    replace_file(config, NEW_ROWS.write_csv())
    monkeypatch.setattr(f"ringvet.bank.{function}", raise_error)

    assert run_watcher(config) == (OLD_ROWS.height, True)
    assert "year 0 is out of range" in find_load_failure(config, SCHEMA)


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
    monkeypatch.setattr("ringvet.bank.calibration_cache.write_atomically", refuse_write)
    release = assemble_model(config)

    assert not list((config.state_directory / CALIBRATION_DIRECTORY).iterdir())
    assert release.ensemble is not None and not release.warnings


@pytest.mark.parametrize("function", ["read_private_file", "write_atomically", "open_bank_dataset"])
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


def test_copy_that_only_an_earlier_reader_accepted_does_not_block_its_replacement(
    config, monkeypatch
):
    memos = pl.Series("memo", ["shop"] * OLD_ROWS.height).scatter([100, 110], ['"a', 'b"'])
    replace_file(config, OLD_ROWS.with_columns(memos).write_csv(quote_style="never"))
    with monkeypatch.context() as patch:
        patch.setattr(
            "ringvet.data.tables.delimited.DelimitedTable._reject_merged_rows", lambda *_: None
        )
        patch.setattr("ringvet.data.cache._READER_DIGEST", b"earlier")
        assert run_watcher(config) == (OLD_ROWS.height - 10, False)
    store_byte_copy(config)

    replace_file(config, OLD_ROWS.head(500).write_csv())
    with pytest.raises(DataHeldError):
        run_watcher(config)
    replace_file(config, OLD_ROWS.write_csv())
    assert run_watcher(config) == (OLD_ROWS.height, False)


def test_new_reading_version_outdates_the_profile_and_the_local_model(config, monkeypatch):
    accept_rows(config, OLD_ROWS)
    update_local_model(config)

    monkeypatch.setattr(data_file, "READING_VERSION", data_file.READING_VERSION + 1)

    assert not is_data_file_accepted(config, SCHEMA)
    source_key = data_file.compute_source_key(get_accepted_config(config), SCHEMA)
    assert load_local_model(config).source_key != source_key
    assert run_watcher(config) == (OLD_ROWS.height, False)


def downgrade_local_model(config):
    """Replace the stored model's header with one of 0.3.0."""

    class ReleasedHeader(Document):
        version: int = 1
        source_key: str = "0" * 64

    path = config.state_directory / local_model_store.LOCAL_MODEL_FILE
    arrays = read_private_file(path, local_model_store.LocalModelHeader)[1]
    path.write_bytes(encode_private_file(ReleasedHeader(), **arrays))


@pytest.mark.parametrize("copy_state", ["intact", "absent", "invalid"])
def test_local_model_of_an_earlier_reader_is_trained_again_or_causes_a_warning(
    config, monkeypatch, copy_state
):
    def refuse_file(*arguments):
        raise DataError("stray quotes")

    accept_rows(config, OLD_ROWS)
    update_local_model(config)
    downgrade_local_model(config)
    old_digest = load_local_model(config).file_digest
    if copy_state == "absent":
        shutil.rmtree(get_accepted_config(config).data_path)
    elif copy_state == "invalid":
        monkeypatch.setattr(local_model_store, "open_bank_dataset", refuse_file)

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
        admit_data_file(current, SETTINGS)
    assert "confirm-data" in "".join(assemble_model(current).warnings)
    assert load_local_model(config).file_digest == expected


def test_scoring_trains_the_local_model_again_once_corrected_options_are_accepted(config):
    start_bank(config)
    accept_rows(corrected := set_input_options(config, fraud_values=("false",)), OLD_ROWS)

    assert not assemble_model(corrected).warnings
    source_key = data_file.compute_source_key(get_accepted_config(corrected), SCHEMA)
    assert load_local_model(config).source_key == source_key


def test_truncation_is_held_if_it_removes_the_only_multiline_field(config):
    rows = generate_rows(1000).with_columns(memo=pl.Series(["a"] * 999 + ["a\nb"])).cast(pl.String)
    rows[0, SCHEMA.source_names[0]] = ""
    rows.write_csv(config.data_path, quote_style="always")
    admit_data_file(config, SETTINGS)

    rows.head(900).write_csv(config.data_path, quote_style="always")
    with pytest.raises(DataHeldError):
        admit_data_file(config, SETTINGS)
