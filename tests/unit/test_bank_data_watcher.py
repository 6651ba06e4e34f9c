"""A replaced data file is loaded unless it is invalid, or suspect and not confirmed."""

import asyncio
import errno
import shutil

import numpy as np
import polars as pl
import pytest
from structlog.testing import capture_logs

from ringvet.bank import data_watcher, doctor
from ringvet.bank.accepted_data import DATA_DIRECTORY, get_accepted_config, load_accepted_data
from ringvet.bank.data_admission import DataHeldError, confirm_data_file
from ringvet.bank.data_file import open_bank_dataset
from ringvet.bank.data_watcher import DataWatcher
from ringvet.bank.profile_store import PROFILE_DIRECTORY
from ringvet.concurrency import run_until_first_completes
from ringvet.consortium.config import BankConfig, ReplicaAddress
from ringvet.data.errors import DataError
from ringvet.data.options import InputOptions
from ringvet.data.schema import NumericColumn, Schema
from ringvet.model.config import MODEL_PRESETS
from ringvet.storage.files import write_atomically
from ringvet.vetting.settings import LearningSettings

SCHEMA = Schema(label="fraud", columns=(NumericColumn(name="amount"), NumericColumn(name="age")))
SETTINGS = LearningSettings(data_schema=SCHEMA, model=MODEL_PRESETS["tiny"])


def generate_rows(row_count):
    rng = np.random.default_rng(row_count)
    amount, age = rng.lognormal(3, 1, row_count).round(2), rng.integers(18, 80, row_count)
    return pl.DataFrame({"amount": amount, "age": age, "fraud": rng.random(row_count) < 0.1})


OLD_ROWS, NEW_ROWS = generate_rows(1000), generate_rows(1200)
CENT_ROWS = NEW_ROWS.with_columns((pl.col("amount") * 100).round())
APPENDED_CENT_ROWS = pl.concat([OLD_ROWS, CENT_ROWS.head(200)])


@pytest.fixture
def config(tmp_path, monkeypatch):
    monkeypatch.setattr(data_watcher, "POLL_INTERVAL_SECONDS", 0.01)
    monkeypatch.setattr(doctor, "load_settings", lambda _: SETTINGS)
    OLD_ROWS.write_csv(tmp_path / "bank.csv")
    return BankConfig(
        kit_directory=tmp_path,
        state_directory=tmp_path / "state",
        replicas=(ReplicaAddress(name="replica", address="127.0.0.1:1"),),
        data_path=tmp_path / "bank.csv",
    )


def replace_file(config, text):
    (path := config.data_path.with_name("new.csv")).write_text(text)
    path.replace(config.data_path)


def refuse_write(*arguments):
    raise OSError(errno.ENOSPC, "No space left on device")


def run_watcher(config, run_scenario=None):
    """Return the row count and whether the file was rejected, for the attempt at the start.

    run_scenario receives an asynchronous function that returns the same for the next attempt.
    """

    async def run_tasks():
        attempts = asyncio.Queue()
        watcher = DataWatcher(
            config,
            SETTINGS,
            lambda data: data and open_bank_dataset(data.create_config(config), SCHEMA).row_count,
            lambda *result: attempts.put_nowait(result),
        )
        await watcher.load_data()
        first_result = attempts.get_nowait()
        if run_scenario:
            async with asyncio.timeout(60):
                await run_until_first_completes(watcher.run(), run_scenario(attempts.get))
        return first_result

    return asyncio.run(run_tasks())


def test_file_that_is_absent_only_during_a_load_is_loaded(config, monkeypatch):
    admit_data_file = data_watcher.admit_data_file

    def admit_absent_file(*arguments):
        monkeypatch.setattr(data_watcher, "admit_data_file", admit_data_file)
        moved_path = config.data_path.rename(config.data_path.with_name("moved"))
        try:
            admit_data_file(*arguments)
        finally:
            moved_path.rename(config.data_path)

    async def link_new_file(wait_for_attempt):
        monkeypatch.setattr(data_watcher, "admit_data_file", admit_absent_file)
        # Renaming a link leaves the status of its target unchanged, as a remount does.
        NEW_ROWS.write_csv(target := config.data_path.with_name("new.csv"))
        (link := target.with_name("link")).symlink_to(target)
        link.replace(config.data_path)
        assert await wait_for_attempt() == (1000, True)
        assert await wait_for_attempt() == (1200, False)

    run_watcher(config, link_new_file)


def list_doctor_causes(config):
    return [finding.cause for finding in doctor.check_replacement(config)]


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

    assert [event["event"] for event in events] == ["data_not_reloaded"] * 2
    assert all(expected_error in event["error"] for event in events)


def test_rows_appended_in_the_same_unit_are_loaded(config):
    run_watcher(config)
    replace_file(config, pl.concat([OLD_ROWS, NEW_ROWS.head(200)]).write_csv())

    assert run_watcher(config) == (1200, False)


def test_confirmation_applies_to_one_content(config):
    async def confirm_change(wait_for_attempt):
        assert list_doctor_causes(config) == ["data_held"]
        confirm_data_file(config, SETTINGS)
        assert await wait_for_attempt() == (1100, False)

    run_watcher(config)
    assert confirm_data_file(config, SETTINGS) == []
    replace_file(config, CENT_ROWS.write_csv())
    assert "amount" in confirm_data_file(config, SETTINGS)[0]
    replace_file(config, CENT_ROWS.head(1100).write_csv())

    assert run_watcher(config, confirm_change) == (1000, True)
    assert list_doctor_causes(config) == []
    replace_file(config, CENT_ROWS.write_csv())
    assert run_watcher(config) == (1200, False)


@pytest.mark.parametrize(
    "target", ["ringvet.storage.files.reach_failpoint", "ringvet.data.cache._write_entry"]
)
def test_file_replaced_on_a_full_disk_is_loaded_once_there_is_space(config, monkeypatch, target):
    async def fill_disk(wait_for_attempt):
        with monkeypatch.context() as patch:
            patch.setattr(target, refuse_write)
            replace_file(config, NEW_ROWS.write_csv())
            assert await wait_for_attempt() == (1000, True)
            assert list_doctor_causes(config) == ["data_not_loaded"]
        while (result := await wait_for_attempt()) == (1000, True):
            pass
        assert result == (1200, False)

    run_watcher(config, fill_disk)

    monkeypatch.setattr(target, refuse_write)
    replace_file(config, generate_rows(1300).write_csv())
    assert run_watcher(config) == (1200, True)


@pytest.mark.parametrize("target", ["_write_entry", "_lock_entry"])
@pytest.mark.parametrize("is_held", [True, False])
def test_accepted_rows_without_a_cache_are_loaded_once_there_is_space(
    config, monkeypatch, target, is_held
):
    async def free_space(wait_for_attempt):
        assert await wait_for_attempt() == (None, True)
        patch.undo()
        while (result := await wait_for_attempt()) == (None, True):
            pass
        assert result[0] == 1000

    run_watcher(config)
    shutil.rmtree(config.state_directory / "cache")
    if is_held:
        replace_file(config, OLD_ROWS.head(500).write_csv())
    with monkeypatch.context() as patch, capture_logs() as events:
        patch.setattr(f"ringvet.data.cache.{target}", refuse_write)
        assert run_watcher(config, free_space) == (None, True)

    assert ("confirm-data" in events[0]["error"]) == is_held
    assert "No space left on device" in events[0]["detail"]
    assert "no rows" in events[0]["detail"]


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
    expected_suffixes = [".bin", ".lock", ".parquet", ".parquet", ".rows"]
    assert sorted(path.suffix for path in paths) == expected_suffixes
    assert all(path.stat().st_mode & 0o077 == 0 for path in paths)


def test_damaged_copy_is_repaired_and_never_loaded(config):
    run_watcher(config)
    NEW_ROWS.write_parquet(copy_path := get_accepted_config(config).data_path / "0.parquet")
    assert run_watcher(config) == (1000, False)

    NEW_ROWS.write_parquet(copy_path)
    config.data_path.unlink()
    with pytest.raises(DataError, match="no such file"):
        run_watcher(config)


@pytest.mark.parametrize("profile_name", ["current.json", "7.ab.json"], ids=["upgrade", "restore"])
def test_bank_without_a_copy_compares_the_file_with_its_newest_profile(config, profile_name):
    run_watcher(config)
    summary = load_accepted_data(config.state_directory).summary
    shutil.rmtree(config.state_directory / DATA_DIRECTORY)
    content = summary.to_bytes(exclude={"legitimate_count", "fraud_count"})
    write_atomically(config.state_directory / PROFILE_DIRECTORY / profile_name, content)

    for frame in (OLD_ROWS.clear(), CENT_ROWS):
        replace_file(config, frame.write_csv())
        with pytest.raises(DataHeldError, match="confirm-data"):
            run_watcher(config)
    replace_file(config, NEW_ROWS.write_csv())
    assert run_watcher(config) == (1200, False)
