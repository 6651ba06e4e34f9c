"""A replaced data file is loaded unless it is invalid, or suspect and not confirmed."""

import errno
import shutil

import polars as pl
import pytest
from structlog.testing import capture_logs

from ringvet.bank import doctor
from ringvet.bank.rows import data_watcher
from ringvet.bank.rows.batch_files import get_file_path
from ringvet.bank.rows.configured_files import import_configured_files
from ringvet.bank.rows.manifest import ROW_DIRECTORY, load_manifest
from ringvet.bank.rows.profile_store import PROFILE_DIRECTORY
from ringvet.bank.rows.requests import DataHeldError
from ringvet.data.errors import DataError
from ringvet.data.options import InputOptions
from ringvet.storage.files import write_atomically
from tests.support.bank_data_watcher import (
    CENT_ROWS,
    NEW_ROWS,
    OLD_ROWS,
    SCHEMA,
    generate_rows,
    replace_file,
    run_watcher,
)
from tests.support.bank_data_watcher import config as config

APPENDED_CENT_ROWS = pl.concat([OLD_ROWS, CENT_ROWS.head(200)])


def refuse_write(*arguments):
    raise OSError(errno.ENOSPC, "No space left on device")


def test_file_that_is_absent_only_during_a_load_is_loaded(config, monkeypatch):
    import_configured_files = data_watcher.import_configured_files

    def admit_absent_file(*arguments):
        monkeypatch.setattr(data_watcher, "import_configured_files", import_configured_files)
        moved_path = config.data_path.rename(config.data_path.with_name("moved"))
        try:
            import_configured_files(*arguments)
        finally:
            moved_path.rename(config.data_path)

    async def link_new_file(wait_for_attempt):
        monkeypatch.setattr(data_watcher, "import_configured_files", admit_absent_file)
        # Renaming a link leaves the status of its target unchanged, as a remount does.
        NEW_ROWS.write_csv(target := config.data_path.with_name("new.csv"))
        (link := target.with_name("link")).symlink_to(target)
        link.replace(config.data_path)
        assert await wait_for_attempt() == (1000, True)
        assert await wait_for_attempt() == (1200, False)

    run_watcher(config, link_new_file)


def list_doctor_causes(config):
    return [finding.cause for finding in doctor.check_stored_rows(config)]


@pytest.mark.parametrize(
    ("text", "expected_error"),
    [
        pytest.param(None, "no such file", id="absent"),
        pytest.param("", "empty", id="empty"),
        pytest.param("amount,age,fraud\n1,2,0\n2\n3,4,0\n", "row 3", id="invalid"),
        pytest.param(NEW_ROWS.clear().write_csv(), "has 0 rows, against 1,000", id="header"),
        pytest.param(NEW_ROWS.head(600).write_csv(), "600 rows, against 1,000", id="half"),
        pytest.param(OLD_ROWS.head(990).write_csv(), "truncated", id="truncated"),
        pytest.param(CENT_ROWS.write_csv(), 'column "amount"', id="cents"),
        pytest.param(APPENDED_CENT_ROWS.write_csv(), 'added rows, column "amount"', id="appended"),
        pytest.param(
            APPENDED_CENT_ROWS.tail(1000).reverse().write_csv(), "added rows", id="rolling_window"
        ),
        pytest.param(NEW_ROWS.with_columns(age=None).write_csv(), 'column "age"', id="no_values"),
        pytest.param(NEW_ROWS.with_columns(fraud=0).write_csv(), "0 fraud rows", id="no_labels"),
        pytest.param(
            NEW_ROWS.with_columns(~pl.col("fraud")).write_csv(), "legitimate rows", id="inverted"
        ),
    ],
)
def test_bad_replacement_keeps_the_previous_rows_across_a_restart(config, text, expected_error):
    async def write_bad_file(wait_for_attempt):
        config.data_path.unlink() if text is None else replace_file(config, text)
        assert await wait_for_attempt() == (1000, True)

    async def correct_file(wait_for_attempt):
        replace_file(config, NEW_ROWS.write_csv())
        assert await wait_for_attempt() == (1200, False)

    with capture_logs() as events:
        assert run_watcher(config, write_bad_file) == (1000, False)
        shutil.rmtree(config.state_directory / "cache")
        assert run_watcher(config, correct_file) == (1000, True)

    events = [event for event in events if event["log_level"] == "error"]
    assert [event["event"] for event in events] == ["data_not_reloaded"] * 2
    assert all(expected_error in event["error"] for event in events)


def test_rows_appended_in_the_same_unit_are_loaded(config):
    run_watcher(config)
    replace_file(config, pl.concat([OLD_ROWS, NEW_ROWS.head(200)]).write_csv())

    assert run_watcher(config) == (1200, False)


def test_running_bank_loads_a_confirmed_file_and_holds_the_next_one(config):
    async def confirm_change(wait_for_attempt):
        assert list_doctor_causes(config) == ["data_held"]
        import_configured_files(config, SCHEMA, is_confirmed=True)
        assert await wait_for_attempt() == (1200, False)

    run_watcher(config)
    replace_file(config, CENT_ROWS.write_csv())

    assert run_watcher(config, confirm_change) == (1000, True)
    assert list_doctor_causes(config) == []
    replace_file(config, OLD_ROWS.write_csv())
    assert run_watcher(config) == (1200, True)


def test_file_replaced_on_a_full_disk_is_loaded_once_there_is_space(config, monkeypatch):
    target = "ringvet.storage.files.reach_failpoint"

    async def fill_disk(wait_for_attempt):
        with monkeypatch.context() as patch:
            patch.setattr(target, refuse_write)
            replace_file(config, NEW_ROWS.write_csv())
            assert await wait_for_attempt() == (1000, True)
        while (result := await wait_for_attempt()) == (1000, True):
            pass
        assert result == (1200, False)

    run_watcher(config, fill_disk)

    with monkeypatch.context() as patch:
        patch.setattr(target, refuse_write)
        replace_file(config, generate_rows(1300).write_csv())
        assert run_watcher(config) == (1200, True)
    assert list_doctor_causes(config) == ["data_not_loaded"]


def test_stored_rows_are_loaded_without_space_for_their_cache(config, monkeypatch):
    run_watcher(config)
    shutil.rmtree(config.state_directory / "cache")
    monkeypatch.setattr("ringvet.data.cache._write_entry", refuse_write)

    assert run_watcher(config) == (1000, False)


@pytest.mark.parametrize(("suffix", "is_held"), [("", True), ("\n", False)])
def test_cut_last_value_is_held_and_an_edited_one_is_not(config, suffix, is_held):
    config.data_path.write_text(text := OLD_ROWS.select("fraud", "amount", "age").write_csv())
    run_watcher(config)
    config.data_path.write_text(text[:-2] + suffix)

    assert run_watcher(config) == (1000, is_held)


def test_file_whose_fraud_rows_multiply_is_held(config):
    replace_file(config, (rows := generate_rows(4000).with_row_index()).write_csv())
    run_watcher(config)
    replace_file(config, rows.with_columns(pl.col("fraud") | (pl.col("index") % 5 < 2)).write_csv())

    with pytest.raises(DataHeldError, match="rows are fraud"):
        import_configured_files(config, SCHEMA)


def test_state_directory_holds_no_value_of_an_ignored_column(config):
    OLD_ROWS.with_columns(card_holder=pl.lit("ignored value")).write_csv(config.data_path)
    run_watcher(config)

    frames = map(pl.read_parquet, (config.state_directory / ROW_DIRECTORY).glob("*.parquet"))
    assert {dtype.is_numeric() for frame in frames for dtype in frame.dtypes} == {True}


def test_previous_rows_keep_their_own_input_options(config):
    run_watcher(config)
    replace_file(config, NEW_ROWS.head(10).write_csv(separator=";"))

    changed_config = config.model_copy(update={"input": InputOptions(separator=";")})
    assert run_watcher(changed_config) == (1000, True)


def test_only_one_private_copy_is_kept(config, tmp_path):
    run_watcher(config)
    (directory := tmp_path / "table").mkdir()
    for index, part in enumerate(NEW_ROWS.iter_slices(600)):
        part.write_parquet(directory / f"part-{index}.parquet")

    assert run_watcher(config.model_copy(update={"data_path": directory})) == (1200, False)
    paths = [path for path in config.state_directory.rglob("*") if path.is_file()]
    expected_suffixes = [".bin", ".bin", ".parquet", ".parquet", ".rows"]
    assert sorted(path.suffix for path in paths if path.suffix != ".lock") == expected_suffixes
    assert all(path.stat().st_mode & 0o077 == 0 for path in paths)


def test_damaged_copy_is_repaired_and_never_loaded(config):
    run_watcher(config)
    (batch,) = load_manifest(config.state_directory).batches
    copy_path = get_file_path(config.state_directory / ROW_DIRECTORY, batch.values_digest)
    NEW_ROWS.write_parquet(copy_path)
    assert run_watcher(config) == (1000, False)

    NEW_ROWS.write_parquet(copy_path)
    config.data_path.unlink()
    with pytest.raises(DataError, match="no such file"):
        run_watcher(config)


@pytest.mark.parametrize("profile_name", ["current.json", "7.ab.json"], ids=["upgrade", "restore"])
def test_bank_without_a_copy_compares_the_file_with_its_newest_profile(config, profile_name):
    run_watcher(config)
    summary = load_manifest(config.state_directory).summary
    shutil.rmtree(config.state_directory / ROW_DIRECTORY)
    content = summary.to_bytes(exclude={"legitimate_count", "fraud_count"})
    write_atomically(config.state_directory / PROFILE_DIRECTORY / profile_name, content)

    for frame in (OLD_ROWS.clear(), CENT_ROWS):
        replace_file(config, frame.write_csv())
        with pytest.raises(DataHeldError, match="confirm-data"):
            run_watcher(config)
    replace_file(config, NEW_ROWS.write_csv())
    assert run_watcher(config) == (1200, False)
