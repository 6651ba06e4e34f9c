"""A bank moves old end layers into its own backups, and a flag of any age finds them."""

import asyncio
import shutil
import stat
from unittest.mock import AsyncMock, Mock

import pytest

from ringvet.bank import pruned_end_layers
from ringvet.bank.backup import create_bank_backup, restore_end_layers
from ringvet.bank.doctor import check_end_layer_backups
from ringvet.bank.end_layer_store import EndLayerStore, parse_version
from ringvet.bank.pruned_end_layers import PRUNED_FILE, BackupUnavailableError, EndLayerBackups
from ringvet.bank.pruning import list_used_turns
from ringvet.bank.rows.profile_store import ProfileStore
from ringvet.bank.version_finder import VersionFinder
from ringvet.protocol.commands import FlagCheckpoint
from ringvet.protocol.end_layer_versions import list_versions
from ringvet.protocol.ledger import parse_snapshot
from ringvet.protocol.statements import Completion
from tests.support.bank_backup import config as config
from tests.support.bank_backup import train_turns
from tests.support.bank_data_watcher import CENT_ROWS, SCHEMA, SETTINGS
from tests.support.ring_driver import RUN_ID, RingDriver, get_member

BANK, BANK_COUNT, PAGE_SIZE = "bank-00", 3, 7


def add_backups(config, *names):
    directories = tuple(config.state_directory.with_name(name) for name in names)
    for directory in directories:
        directory.mkdir(exist_ok=True)
    return config.model_copy(update={"end_layer_backups": directories, "local_end_layer_count": 2})


def prune_versions(config, used_ids=()):
    backups = EndLayerBackups(config)
    for path in backups.list_prunable_paths(used_ids):
        backups.prune_version(path)


def open_store(config):
    return EndLayerStore(config.state_directory, SETTINGS, b"seed", EndLayerBackups(config))


class TrainedBank:
    def __init__(self, config, lap_count=6):
        shutil.rmtree(config.state_directory)
        self.config = add_backups(config, "first", "second")
        self.ring = RingDriver(BANK_COUNT, order="fixed", rollback_horizon=32)
        self.turn_ids = []
        for _ in range(lap_count):
            self.train_lap()
        self.list_page = AsyncMock(
            side_effect=lambda item: list_versions(self.ring.state, BANK, item, PAGE_SIZE)
        )

    def train_lap(self):
        ring, store = self.ring, open_store(self.config)
        ring.append(ring.build_opening())
        completion = Completion.create(
            get_member(BANK),
            RUN_ID,
            attempt_id=ring.attempt.id,
            end_layer_attempt_id=next(reversed(self.turn_ids), None),
            end_layer_checksum=store.store_pending(ring.attempt.id, store.load(None)),
        )
        self.turn_ids.append(ring.attempt.id)
        ring.append(ring.build_sealing().model_copy(update={"completion": completion}))
        ring.append(ring.build_verifier_selection())
        ring.append(ring.build_acceptance())
        store.commit(self.turn_ids[-1])
        ring.accept_attempts(BANK_COUNT - 1)

    def prune_and_flag(self):
        """Return the turn whose end layers the bank then needs."""
        prune_versions(self.config, list_used_turns(self.ring.state, BANK))
        self.ring.append(self.ring.build_command(FlagCheckpoint(checkpoint_id=self.turn_ids[2])))
        return self.turn_ids[1]

    def find_turn(self):
        state = parse_snapshot(self.ring.state.model_dump_json().encode())
        source = Mock(list_end_layer_versions=self.list_page)
        finder = VersionFinder(open_store(self.config), source, BANK)
        version, missing_count = asyncio.run(finder.find_version(state))
        return version and version.attempt_id, missing_count


def test_pruning_keeps_the_newest_and_the_released_versions(config):
    bank = TrainedBank(config, lap_count=2)
    bank.ring.accept_attempts(release=True)
    for _ in range(4):
        bank.train_lap()
    prune_versions(bank.config, list_used_turns(bank.ring.state, BANK))

    assert open_store(bank.config).list_attempt_ids() == {bank.turn_ids[1], *bank.turn_ids[-2:]}
    for directory in bank.config.end_layer_backups:
        modes = [stat.S_IMODE(path.stat().st_mode) for path in directory.iterdir()]
        assert modes == [0o600] * 3


@pytest.mark.parametrize("fault", [None, "unmounted", "corrupt"])
def test_deep_flag_copies_its_version_back(config, fault):
    bank = TrainedBank(config)
    turn_id, directory = bank.prune_and_flag(), bank.config.end_layer_backups[0]
    if fault == "unmounted":
        shutil.rmtree(directory)
    elif fault == "corrupt":
        next(directory.glob(f"{turn_id}.*")).write_bytes(b"corrupt")

    assert bank.find_turn() == (turn_id, 0)
    assert turn_id in open_store(bank.config).list_attempt_ids()


def test_flag_names_the_backup_that_it_needs_also_after_a_restore(config, tmp_path):
    bank = TrainedBank(config)
    turn_id = bank.prune_and_flag()
    create_bank_backup(bank.config, tmp_path / "daily")
    shutil.rmtree(config.state_directory)
    restore_end_layers(bank.config, tmp_path / "daily")
    first, second = bank.config.end_layer_backups
    first.rename(tmp_path / "moved")
    shutil.rmtree(second)
    second.mkdir()  # An empty mount point.

    with pytest.raises(BackupUnavailableError, match=f"turn {turn_id} .* {first} or {second}"):
        bank.find_turn()
    bank.config = add_backups(bank.config, "moved")
    assert bank.find_turn() == (turn_id, 0)


@pytest.mark.parametrize("names", [("first", "second"), ("second",)])
def test_backup_that_was_added_later_does_not_stand_in_for_an_unmounted_one(config, names):
    bank = TrainedBank(config)
    bank.config = add_backups(config, "first")
    prune_versions(bank.config)
    bank.config = add_backups(config, "first", "second")
    bank.train_lap()
    turn_id, first = bank.prune_and_flag(), bank.config.end_layer_backups[0]
    bank.config = add_backups(config, *names)
    first.rename(unmounted_path := first.with_name("unmounted"))

    with pytest.raises(BackupUnavailableError, match=f"turn {turn_id} .* {first},"):
        bank.find_turn()
    unmounted_path.rename(first)
    assert bank.find_turn() == (turn_id, 0)


def test_later_backup_with_the_same_range_does_not_stand_in_for_an_unmounted_one(config):
    bank = TrainedBank(config)
    bank.config = add_backups(config, "first")
    prune_versions(bank.config)
    first_path = next(bank.config.end_layer_backups[0].glob(f"{bank.turn_ids[0]}.*"))
    EndLayerBackups(bank.config).restore_first([parse_version(first_path.name)])
    bank.config = add_backups(config, "first", "second")
    bank.train_lap()
    bank.prune_and_flag()
    shutil.rmtree(first_path.parent)

    with pytest.raises(BackupUnavailableError):
        bank.find_turn()


@pytest.mark.parametrize("unreadable_count", [1, 2])
def test_bank_waits_only_if_no_copy_is_readable(config, unreadable_count):
    bank = TrainedBank(config)
    turn_id = bank.prune_and_flag()
    for directory in bank.config.end_layer_backups[:unreadable_count]:
        (path,) = directory.glob(f"{turn_id}.*.safetensors")
        path.unlink()
        path.mkdir()  # Its read fails for any user.

    if unreadable_count == 1:
        assert bank.find_turn() == (turn_id, 0)
    else:
        with pytest.raises(BackupUnavailableError, match=f"cannot read {path}"):
            bank.find_turn()


def test_bank_goes_on_once_it_gives_up_a_lost_backup(config):
    bank = TrainedBank(config)
    bank.prune_and_flag()
    for directory in bank.config.end_layer_backups:
        shutil.rmtree(directory)
    (config.state_directory / PRUNED_FILE).unlink()
    assert bank.find_turn() == (None, 2)


@pytest.mark.parametrize("fault", ["absent", "emptied", "in state", "alias", "lost write"])
def test_nothing_is_pruned_without_every_backup(config, monkeypatch, fault):
    bank = TrainedBank(config, lap_count=3)
    prune_versions(bank.config)
    bank.train_lap()
    expected, (first, second) = open_store(config).list_attempt_ids(), bank.config.end_layer_backups
    if fault == "lost write":
        monkeypatch.setattr(pruned_end_layers, "write_atomically", lambda path, *_: path.touch())
    else:
        shutil.rmtree(second)
    if fault == "emptied":
        second.mkdir()
    elif fault in ("in state", "alias"):
        second.symlink_to(first if fault == "alias" else config.state_directory / "end-layers")

    with pytest.raises(BackupUnavailableError):
        prune_versions(bank.config)
    assert open_store(config).list_attempt_ids() == expected
    assert len(list(check_end_layer_backups(bank.config))) == (fault != "lost write")


def test_profile_moves_with_its_version(config):
    config = add_backups(config, "first")
    train_turns(config, CENT_ROWS, [11])
    version = parse_version(next(open_store(config).directory.glob("3.*")).name)
    expected = ProfileStore(config).find_profile(SCHEMA, version)
    prune_versions(config)
    assert not list(config.state_directory.rglob("3.*"))

    assert EndLayerBackups(config).restore_first([version]) == version
    assert ProfileStore(config).find_profile(SCHEMA, version) == expected


def test_bank_without_a_recent_turn_reads_only_back_to_its_last(config):
    bank = TrainedBank(config, lap_count=20)
    state = bank.ring.state
    state.slots = [slot for slot in state.slots if slot.bank != BANK]
    state.set_status(BANK, "suspended")
    bank.ring.accept_attempts(34)

    assert bank.find_turn() == (bank.turn_ids[-1], 0)
    assert bank.list_page.call_count == 1


def test_forked_bank_lists_its_old_versions_once(config):
    bank = TrainedBank(config, lap_count=30)
    bank.ring.state.forked_banks.append(BANK)
    finder = VersionFinder(open_store(config), Mock(list_end_layer_versions=bank.list_page), BANK)

    def find_turn():
        bank.list_page.reset_mock()
        state = parse_snapshot(bank.ring.state.model_dump_json().encode())
        return asyncio.run(finder.find_version(state)), bank.list_page.call_count

    assert find_turn()[1] > 1
    bank.train_lap()
    for path in open_store(config).directory.iterdir():
        if parse_version(path.name).attempt_id != bank.turn_ids[0]:
            path.unlink()
    (version, missing_count), call_count = find_turn()
    assert (version.attempt_id, missing_count, call_count) == (bank.turn_ids[0], 30, 1)
