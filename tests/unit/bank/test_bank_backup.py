"""A backup holds only intact files, and a restore repairs every damaged one."""

import asyncio
import json
import shutil
from contextlib import suppress
from itertools import permutations

import pytest

from ringvet.bank.backup import BackupError, create_bank_backup, restore_end_layers
from ringvet.bank.end_layer_store import END_LAYER_DIRECTORY, SHORT_CHECKSUM_LENGTH, EndLayerStore
from ringvet.bank.local_model_store import (
    LOCAL_MODEL_FILE,
    load_local_model,
    load_or_train_local_model,
)
from ringvet.bank.private_seed import (
    derive_private_seed,
    load_private_seed,
    read_private_seed,
    store_private_seed,
)
from ringvet.bank.rows.configured_files import import_configured_files
from ringvet.bank.rows.profile_store import PROFILE_DIRECTORY, ProfileStore
from ringvet.bank.rows.requests import DataHeldError
from ringvet.data.options import InputOptions
from ringvet.protocol.document import compute_digest
from tests.support.bank_backup import FIRST_SEED, train_turns
from tests.support.bank_backup import config as config
from tests.support.bank_data_replacement import (
    accept_rows,
    assemble_model,
    downgrade_local_model,
    set_input_options,
    start_bank,
    update_local_model,
)
from tests.support.bank_data_watcher import CENT_ROWS, OLD_ROWS, SCHEMA, SETTINGS, generate_rows
from tests.support.bank_end_layer_versions import deny_listing


def damage_file(path):
    """Change the last digit, after which a profile is still valid JSON."""
    content = bytearray(path.read_bytes())
    content[max(content.rfind(digit) for digit in b"0123456789")] ^= 1
    path.write_bytes(content)


@pytest.mark.parametrize("directory", [END_LAYER_DIRECTORY, PROFILE_DIRECTORY])
def test_damaged_file_is_left_out_of_a_backup_and_repaired_by_one_restore(
    config, tmp_path, directory
):
    (path,) = (config.state_directory / directory).glob("3.*")
    expected = path.read_bytes()
    damage_file(path)

    assert create_bank_backup(config, tmp_path / "later")[1] == [path]
    assert not (tmp_path / "later" / path.name).exists()
    restore_end_layers(config, tmp_path / "backup")
    assert path.read_bytes() == expected


@pytest.mark.parametrize("failure", ["damaged", "absent", "copied_damaged"])
def test_backup_with_a_bad_file_restores_the_others_and_fails(config, tmp_path, failure):
    (path,), manifest_path = (
        tmp_path.glob("backup/3.*.safetensors"),
        tmp_path / "backup/manifest.json",
    )
    path.unlink() if failure == "absent" else damage_file(path)
    if failure == "copied_damaged":
        manifest = json.loads(manifest_path.read_text())
        manifest["digests"][path.name] = compute_digest(path.read_bytes())
        manifest_path.write_text(json.dumps(manifest))
    shutil.rmtree(config.state_directory)

    with pytest.raises(BackupError, match=path.name):
        restore_end_layers(config, tmp_path / "backup")
    assert EndLayerStore(config.state_directory, SETTINGS, b"seed").list_attempt_ids() == {7}
    assert read_private_seed(config.state_directory) == FIRST_SEED


def test_restore_adds_a_version_whose_attempt_id_has_another_file(config, tmp_path):
    shutil.rmtree(config.state_directory)
    store = EndLayerStore(config.state_directory, SETTINGS, b"another seed")
    store.store_pending(7, store.load(None))

    assert restore_end_layers(config, tmp_path / "backup").version_count == 2
    assert len(list(store.directory.glob("7.*"))) == 2


@pytest.mark.parametrize(("turn_count", "is_replaced"), [(0, True), (1, True), (3, False)])
def test_restore_keeps_the_private_seed_with_more_turns(config, tmp_path, turn_count, is_replaced):
    shutil.rmtree(config.state_directory)
    train_turns(config, OLD_ROWS, range(10, 10 + turn_count))
    new_seed = derive_private_seed(config.load_credentials())
    store_private_seed(config.state_directory, new_seed)

    assert restore_end_layers(config, tmp_path / "backup").is_seed_replaced == is_replaced
    assert not restore_end_layers(config, tmp_path / "backup").is_seed_replaced
    assert read_private_seed(config.state_directory) == (FIRST_SEED if is_replaced else new_seed)


def test_backup_writes_nothing_into_a_used_directory_or_without_state(config, tmp_path):
    for directory in (config.state_directory, config.kit_directory, tmp_path / "backup"):
        with pytest.raises(BackupError, match="not empty"):
            create_bank_backup(config, directory)
    shutil.rmtree(config.state_directory)

    with pytest.raises(BackupError, match="does not exist"):
        create_bank_backup(config, tmp_path / "later")
    assert not (tmp_path / "later").exists()


def test_flipped_bit_in_the_private_seed_is_not_backed_up_and_is_repaired(config, tmp_path):
    (path := config.state_directory / "private.seed").write_bytes(FIRST_SEED)
    assert load_private_seed(config.state_directory, None) == int.from_bytes(FIRST_SEED)
    path.write_bytes(b"0" + path.read_bytes()[1:])

    assert create_bank_backup(config, tmp_path / "later")[1] == [path]
    restore_end_layers(config, tmp_path / "backup")
    assert read_private_seed(config.state_directory) == FIRST_SEED


def test_unreadable_file_in_a_backup_does_not_block_the_others(config, tmp_path):
    (path,) = tmp_path.glob("backup/3.*.json")
    path.unlink()
    path.mkdir()
    shutil.rmtree(config.state_directory)

    with pytest.raises(BackupError, match=path.name):
        restore_end_layers(config, tmp_path / "backup")
    assert EndLayerStore(config.state_directory, SETTINGS, b"seed").list_attempt_ids() == {3, 7}


def test_restore_adds_no_second_file_for_a_turn_without_a_checksum_in_the_ledger(config, tmp_path):
    def store_version(content):
        name = f"9.{compute_digest(content)[:SHORT_CHECKSUM_LENGTH]}.committed.safetensors"
        (path := config.state_directory / END_LAYER_DIRECTORY / name).write_bytes(content)
        return path

    abandoned_path = store_version(b"abandoned")
    create_bank_backup(config, tmp_path / "later")
    abandoned_path.unlink()
    expected = store_version(b"trained again")

    restore_end_layers(config, tmp_path / "later")
    assert list(expected.parent.glob("9.*")) == [expected]


def test_restored_bank_compares_its_file_with_its_last_turn_despite_a_lower_attempt_id(
    config, tmp_path
):
    profiles = ProfileStore(config)
    store = EndLayerStore(config.state_directory, SETTINGS, b"seed")
    for attempt_id, row_count in ((90, 1000), (40, 2000)):  # A recovery abandoned attempt 90.
        profiles.prepare_profile(accept_rows(config, generate_rows(row_count)))
        asyncio.run(profiles.activate_profile())
        store.store_pending(attempt_id, store.load(None))
    create_bank_backup(config, tmp_path / "later-backup")
    shutil.rmtree(config.state_directory)
    restore_end_layers(config, tmp_path / "later-backup")
    generate_rows(1000).write_csv(config.data_path)

    with pytest.raises(DataHeldError, match="1,000 rows, against 2,000 before"):
        import_configured_files(config, SCHEMA)


@pytest.mark.parametrize("name", [END_LAYER_DIRECTORY, "privacy-budget"])
def test_backup_fails_if_a_directory_cannot_be_listed(config, tmp_path, monkeypatch, name):
    (directory := config.state_directory / name).mkdir(exist_ok=True)
    deny_listing(monkeypatch, directory)

    with pytest.raises(PermissionError, match=name):
        create_bank_backup(config, tmp_path / "later-backup")


@pytest.mark.parametrize("names", [("older", "newer"), ("newer", "older")])
@pytest.mark.parametrize("has_old_format", [False, True])
def test_later_local_model_is_restored_in_any_order(config, tmp_path, names, has_old_format):
    path, store = (
        config.state_directory / LOCAL_MODEL_FILE,
        EndLayerStore(config.state_directory, SETTINGS, b"seed"),
    )
    for name, row_count in (("older", 1000), ("newer", 2000)):
        accept_rows(config, generate_rows(row_count))
        update_local_model(config)
        if has_old_format:
            downgrade_local_model(config)
            store.store_pending(row_count, store.load(None))
        create_bank_backup(config, tmp_path / name)
    expected = path.read_bytes()
    shutil.rmtree(config.state_directory)

    for name in names:
        restore_end_layers(config, tmp_path / name)
    assert path.read_bytes() == expected


def test_restore_keeps_the_local_model_of_the_accepted_file_after_a_clock_step(
    config, tmp_path, monkeypatch
):
    accept_rows(config, OLD_ROWS)
    update_local_model(config)
    create_bank_backup(config, tmp_path / "older")
    monkeypatch.setattr("time.time_ns", lambda: 1)
    accept_rows(config, generate_rows(2000))
    update_local_model(config)
    expected = load_local_model(config).file_digest

    restore_end_layers(config, tmp_path / "older")
    assert load_local_model(config).file_digest == expected


@pytest.mark.parametrize("names", [["later"], ["later", "backup"], ["backup", "later"]])
def test_restored_bank_compares_its_file_with_one_accepted_after_its_last_turn(
    config, tmp_path, names
):
    accept_rows(config, OLD_ROWS)
    create_bank_backup(config, tmp_path / "first")
    shutil.rmtree(config.state_directory)
    restore_end_layers(config, tmp_path / "first")
    create_bank_backup(config, tmp_path / "later")  # The restored bank has not run yet.
    shutil.rmtree(config.state_directory)
    for name in names:
        restore_end_layers(config, tmp_path / name)

    CENT_ROWS.write_csv(config.data_path)
    with pytest.raises(DataHeldError, match='column "amount"'):
        import_configured_files(config, SCHEMA)
    OLD_ROWS.write_csv(config.data_path)
    import_configured_files(config, SCHEMA)


def test_damaged_local_model_is_not_replaced_by_that_of_an_earlier_file(config, tmp_path):
    accept_rows(config, OLD_ROWS)
    update_local_model(config)
    create_bank_backup(config, tmp_path / "older")
    accept_rows(config, generate_rows(2000))
    update_local_model(config)
    expected = load_local_model(config).source_key
    damage_file(config.state_directory / LOCAL_MODEL_FILE)

    restore_end_layers(config, tmp_path / "older")
    assert load_or_train_local_model(config, SCHEMA).source_key == expected


@pytest.mark.parametrize("has_started", [False, True])
def test_restore_fails_and_prints_input_options_that_were_lost(config, tmp_path, has_started):
    original = config.model_copy(update={"input": InputOptions(missing_values=("-1",))})
    accept_rows(original, OLD_ROWS)
    create_bank_backup(original, tmp_path / "later")
    shutil.rmtree(config.state_directory)
    if has_started:
        accept_rows(config, OLD_ROWS)

    with pytest.raises(BackupError, match=r'\[input\]\s+missing_values = \[\s+"-1"'):
        restore_end_layers(config, tmp_path / "later")
    assert restore_end_layers(original, tmp_path / "later").version_count == 0


def test_ids_that_were_declared_after_the_backup_are_no_lost_option(config, tmp_path):
    original = set_input_options(config, missing_values=("-1",))
    accept_rows(original, OLD_ROWS)
    create_bank_backup(original, tmp_path / "later")
    shutil.rmtree(config.state_directory)

    with pytest.raises(BackupError, match=r'(?s)missing_values = .*id_columns = \[\s+"id"'):
        restore_end_layers(set_input_options(config, id_columns=("id",)), tmp_path / "later")
    declared = set_input_options(config, missing_values=("-1",), id_columns=("id",))
    assert restore_end_layers(declared, tmp_path / "later").version_count == 0


def test_restore_reports_lost_options_although_another_one_is_set(config, tmp_path):
    options = {"decimal_separator": ".", "timestamp_format": "%d/%m/%Y"}
    original = set_input_options(config, time_zone="UTC", **options)
    accept_rows(original, OLD_ROWS)
    create_bank_backup(original, tmp_path / "later")
    shutil.rmtree(config.state_directory)
    accept_rows(incomplete := set_input_options(config, time_zone="UTC"), OLD_ROWS)

    with pytest.raises(BackupError, match=r"decimal_separator = .*\stimestamp_format = "):
        restore_end_layers(incomplete, tmp_path / "later")
    accept_rows(changed := set_input_options(config, time_zone="Asia/Tokyo", **options), OLD_ROWS)
    restore_end_layers(changed, tmp_path / "later")


@pytest.mark.parametrize("steps", list(permutations(["start", "restore", "correct"])), ids="-".join)
def test_scores_use_correct_labels_or_warn_in_any_order_of_recovery(config, tmp_path, steps):
    def check_scores():
        has_warning = "confirm-data" in "".join(assemble_model(original).warnings)
        assert has_warning or load_local_model(config).calibration_labels.equal(expected_labels)

    accept_rows(original := set_input_options(config, fraud_values=("false",)), OLD_ROWS)
    update_local_model(original)
    expected_labels = load_local_model(config).calibration_labels
    create_bank_backup(original, tmp_path / "later")
    shutil.rmtree(config.state_directory)
    for step in steps:
        if step == "start":
            start_bank(config)
        elif step == "correct":
            config = original
        else:
            with suppress(BackupError):
                restore_end_layers(config, tmp_path / "later")

    check_scores()
    start_bank(original)
    check_scores()
    start_bank(original, is_confirmed=True)
    check_scores()
    assert not assemble_model(original).warnings


def test_lost_option_that_changes_no_value_keeps_the_later_local_model(config, tmp_path):
    original = set_input_options(config, missing_values=("-1",))
    accept_rows(original, OLD_ROWS)
    update_local_model(original)
    create_bank_backup(original, tmp_path / "later")
    shutil.rmtree(config.state_directory)
    accept_rows(config, generate_rows(2000))
    update_local_model(config)
    expected = load_local_model(config).file_digest

    with pytest.raises(BackupError, match="input options"):
        restore_end_layers(config, tmp_path / "later")
    assert load_local_model(config).file_digest == expected


def test_restored_local_model_causes_a_warning_while_its_options_are_lost(config, tmp_path):
    accept_rows(original := set_input_options(config, missing_values=("-1",)), OLD_ROWS)
    update_local_model(original)
    create_bank_backup(original, tmp_path / "later")
    shutil.rmtree(config.state_directory)
    restore_end_layers(original, tmp_path / "later")

    assert "[input]" in "".join(assemble_model(config).warnings)
    assert not assemble_model(original).warnings


def test_state_directory_may_have_a_name_that_is_not_utf8(config, tmp_path):
    config = config.model_copy(update={"state_directory": tmp_path / "z\udcfcrich"})
    accept_rows(config, OLD_ROWS)
    assert len(load_or_train_local_model(config, SCHEMA).calibration_rows)


def test_restore_alone_replaces_a_local_model_of_misread_rows(config, tmp_path):
    accept_rows(original := set_input_options(config, fraud_values=("false",)), OLD_ROWS)
    update_local_model(original)
    expected_labels = load_local_model(config).calibration_labels
    create_bank_backup(original, tmp_path / "later")
    shutil.rmtree(config.state_directory)
    start_bank(config)

    restore_end_layers(original, tmp_path / "later")

    labels = load_local_model(config).calibration_labels
    assert labels.equal(expected_labels)
