"""A bank reveals what it has consented to and no more, whatever happens to its disk."""

import asyncio
import random
import shutil
import time
from copy import deepcopy
from types import SimpleNamespace

import pytest

from ringvet.bank.amendments import (
    SettingsFollower,
    describe_awaited_consent,
    fetch_bank_settings,
    give_consent,
)
from ringvet.bank.backup import create_bank_backup, restore_end_layers
from ringvet.concurrency import ChangeNotifier
from ringvet.consortium.amendable_keys import KEY_RULES, list_values
from ringvet.consortium.amendments import plan_amendment
from ringvet.consortium.bank_settings import (
    AdoptedSettings,
    get_adopted_path,
    list_terms,
    load_adopted_settings,
    load_bank_settings,
    store_adopted_settings,
)
from ringvet.data.schema import NumericColumn
from ringvet.data.schema_growth import collapse_schema
from ringvet.protocol.amendments.documents import Consent, ConsentGiven
from ringvet.protocol.amendments.rules import apply_enactment, drop_consent, find_enactment
from ringvet.protocol.statements import MAX_STATEMENT_BYTES
from ringvet.settings import LearningSettings
from ringvet.transport.client import ClusterUnavailableError
from tests.support.bank_rows import SETTINGS, StoredBank
from tests.support.ring_driver import RUN_ID, RingDriver, get_member

BANK = "bank-00"


class ConsentingBank:
    """A bank's files, and its client of an in-memory ring."""

    def __init__(self, directory):
        self.stored_config = stored = StoredBank(directory).config
        self.credentials, self.first_readable_index = get_member(BANK), 0
        self.config = SimpleNamespace(
            state_directory=stored.state_directory,
            kit_directory=stored.kit_directory,
            load_credentials=lambda: self.credentials,
        )
        self.ring = RingDriver(4)
        self.ring.state.settings = (stored.kit_directory / "settings.json").read_text()

    async def get_state(self):
        return self.ring.state

    async def read_entries(self, start, limit):
        if start < self.first_readable_index:
            raise ClusterUnavailableError(f"ledger entry {start} is only in the archives")
        return self.ring.entries[start : start + limit]

    async def submit_consent(self, consent):
        if not self.ring.state.amendments.has_consented(BANK, consent.amendment_id):
            record = ConsentGiven(consent=consent)
            self.ring.append_entry(self.ring.build_entry(record, unix_seconds=time.time()))

    @property
    def ring_settings(self):
        return LearningSettings.model_validate_json(self.ring.state.settings)

    def propose(self, values=None, column_name=None):
        schema = collapse_schema(self.ring_settings.data_schema)
        columns = (*schema.columns, *([NumericColumn(name=column_name)] if column_name else []))
        schema = schema.model_copy(update={"columns": columns})
        self.ring.append(self.ring.build_command(plan_amendment(self.ring.state, schema, values)))

    def enact(self, values=None, column_name=None):
        """Act as a leader beside which the bank is suspended, so that no consent is awaited."""
        if values or column_name:
            self.propose(values, column_name)
        consenting = deepcopy(state := self.ring.state)
        consenting.amendments.consent_indexes.update(dict.fromkeys(self.ring.banks, state.length))
        apply_enactment(state, find_enactment(consenting))

    def give_consent(self):
        asyncio.run(give_consent(self.config, self))

    def lose_disk(self):
        shutil.rmtree(self.config.state_directory, ignore_errors=True)

    def start(self):
        """Return the settings with which a process that starts now would train."""
        view = SimpleNamespace(settings_report_count=0, observe_settings=lambda _: None)
        follower = SettingsFollower(self.config, self, view)
        if not follower.is_current(self.ring.state):
            asyncio.run(asyncio.wait_for(follower.adopt_changes(), 60))
        assert follower.is_current(self.ring.state)
        return follower.adopted.settings

    def describe_awaited_consent(self):
        adopted = asyncio.run(fetch_bank_settings(self.config, self, self.ring.state))
        return describe_awaited_consent(adopted, self.ring.state, BANK)


@pytest.fixture
def bank(tmp_path):
    return ConsentingBank(tmp_path)


def refuse_return_to_split_turns(bank):
    bank.propose({"turn_kind": "local"})
    bank.give_consent()
    bank.enact()
    bank.enact({"turn_kind": "split"})
    assert bank.start().turn_kind == "local"


def test_ring_cannot_return_to_a_more_revealing_value_without_a_new_consent(bank):
    bank.propose({"turn_kind": "local"})
    assert bank.describe_awaited_consent() == ["turn_kind: split -> local (pending)"]
    bank.give_consent()
    assert (bank.start().turn_kind, bank.describe_awaited_consent()) == ("split", [])
    bank.enact()
    bank.enact({"ensemble.epsilon": 2})

    bank.enact({"turn_kind": "split", "ensemble.epsilon": 8})

    assert (bank.start().turn_kind, bank.start().ensemble.epsilon) == ("local", 2)
    assert bank.describe_awaited_consent() == [
        "turn_kind: local -> split",
        "ensemble.epsilon: 2.0 -> 8.0",
    ]


@pytest.mark.parametrize("is_disk_lost", [False, True])
@pytest.mark.parametrize("is_replaced", [False, True])
def test_consent_to_a_withdrawn_amendment_lapses(bank, is_replaced, is_disk_lost):
    bank.propose({"turn_kind": "local", "training.row_noise": 0}, "risk")
    bank.give_consent()
    if not is_replaced:
        bank.propose()
    bank.enact({"training.row_noise": 0}, "risk")
    bank.enact({"turn_kind": "local"})
    if is_disk_lost:
        bank.lose_disk()

    assert list_terms(bank.start()) == list_terms(SETTINGS)


@pytest.mark.parametrize("is_key_rotated", [False, True])
def test_lost_disk_does_not_resume_the_split_turns_that_the_bank_refused(bank, is_key_rotated):
    refuse_return_to_split_turns(bank)
    bank.lose_disk()
    if is_key_rotated:
        drop_consent(bank.ring.state, BANK)

    assert bank.start().turn_kind == "local"


def test_older_backup_does_not_resume_split_turns_after_a_key_rotation(bank, tmp_path):
    bank.enact({"training.damping": 0.5})
    bank.start()
    create_bank_backup(bank.stored_config, tmp_path / "backup")
    refuse_return_to_split_turns(bank)
    bank.lose_disk()
    drop_consent(bank.ring.state, BANK)

    restore_end_layers(bank.stored_config, tmp_path / "backup")

    assert bank.start().turn_kind == "local"


@pytest.mark.parametrize("key", ["turn_kind", "training.batch_row_count"])
def test_bank_that_joins_late_takes_no_value_from_the_history(bank, key):
    charter = SETTINGS.model_copy(update={"turn_kind": "local"})
    bank.ring.state.settings = charter.model_dump_json()
    (bank.config.kit_directory / "settings.json").write_text(bank.ring.state.settings)
    other_value = "split" if key == "turn_kind" else 2 * list_values(charter)[key]
    bank.enact({key: other_value})
    bank.enact({key: list_values(charter)[key]})
    assert bank.start() == charter

    bank.enact({key: other_value})

    assert bank.start() == charter


def test_bank_without_work_notices_a_return_to_the_same_settings(bank):
    bank.enact({"training.damping": 0.5})
    bank.start()
    text = bank.ring.state.settings
    view = SimpleNamespace(settings_report_count=0, state=bank.ring.state, changes=ChangeNotifier())
    follower = SettingsFollower(bank.config, bank, view)
    bank.enact({"ensemble.epsilon": 2.0})
    bank.enact({"ensemble.epsilon": 8.0})
    assert bank.ring.state.settings == text

    asyncio.run(asyncio.wait_for(follower.wait_for_change(), 60))
    asyncio.run(follower.adopt_changes())

    assert follower.adopted.settings.ensemble.epsilon == 2


def test_backup_keeps_the_settings_that_a_forced_recovery_takes_from_the_ledger(bank, tmp_path):
    state = deepcopy(bank.ring.state)
    bank.enact({"training.damping": 0.5})
    bank.start()
    create_bank_backup(bank.stored_config, tmp_path / "older")
    refuse_return_to_split_turns(bank)
    create_bank_backup(bank.stored_config, tmp_path / "newer")
    bank.ring.state, bank.ring.entries = state, bank.ring.entries[: state.length]

    for names in (("older", "newer"), ("newer", "older")):
        bank.lose_disk()
        for name in names:
            restore_end_layers(bank.stored_config, tmp_path / name)
        assert bank.start().turn_kind == "local"


@pytest.mark.parametrize("is_disk_lost", [False, True])
def test_backup_from_before_a_recovery_does_not_hide_a_later_consent(bank, tmp_path, is_disk_lost):
    state = deepcopy(bank.ring.state)
    for damping in (0.3, 0.4, 0.5, 0.6, 0.7):
        bank.enact({"training.damping": damping})
    bank.give_consent()
    create_bank_backup(bank.stored_config, tmp_path / "backup")
    bank.ring.state, bank.ring.entries = state, bank.ring.entries[: state.length]
    refuse_return_to_split_turns(bank)
    if is_disk_lost:
        bank.lose_disk()

    restore_end_layers(bank.stored_config, tmp_path / "backup")

    assert bank.start().turn_kind == "local"


def test_recovery_does_not_bring_back_an_earlier_consent(bank):
    bank.enact({"training.damping": 0.5})
    bank.give_consent()
    state = deepcopy(bank.ring.state)
    refuse_return_to_split_turns(bank)

    bank.ring.state, bank.ring.entries = state, bank.ring.entries[: state.length]

    assert bank.start().turn_kind == bank.start().turn_kind == "local"


def test_consent_covers_a_later_value_that_reveals_less(bank):
    step_count = SETTINGS.training.max_step_count
    bank.propose({"training.max_step_count": step_count + 20})
    bank.give_consent()
    bank.enact()
    bank.enact({"training.max_step_count": step_count + 10})
    bank.lose_disk()

    assert bank.start().training.max_step_count == step_count + 10


def test_amendments_and_scoring_do_not_read_an_archived_consent(bank):
    bank.enact(column_name="risk")
    bank.give_consent()
    bank.first_readable_index = bank.ring.state.length

    bank.enact({"training.damping": 0.5})

    assert bank.describe_awaited_consent() == []
    assert bank.start() == bank.ring_settings


@pytest.mark.parametrize("values", [{"training.damping": 0.5}, {"training.row_noise": 0.0}])
def test_amendment_does_not_wait_for_an_archived_one_of_the_rules(bank, values):
    async def follow_ring():
        view = SimpleNamespace(
            settings_report_count=0, state=bank.ring.state, changes=ChangeNotifier()
        )
        task = asyncio.create_task(SettingsFollower(bank.config, bank, view).wait_for_change())
        while not get_adopted_path(bank.config).exists():
            await asyncio.sleep(0.01)
        task.cancel()

    bank.enact({"rules.max_extra_turns": 50})
    if "training.row_noise" in values:  # Only a running bank can skip the entry then.
        asyncio.run(asyncio.wait_for(follow_ring(), 60))
    bank.first_readable_index = bank.ring.state.length

    bank.enact(values)

    expected_damping = values.get("training.damping", SETTINGS.training.damping)
    assert bank.start().training == SETTINGS.training.model_copy(
        update={"damping": expected_damping}
    )


def test_file_keeps_0_5_0_from_applying_a_used_consent_again(bank):
    bank.enact({"training.row_noise": 0.0})
    bank.give_consent()
    assert load_adopted_settings(bank.config).amendment_id >= bank.ring.state.amendments.latest_id

    bank.propose({"turn_kind": "local"})
    bank.give_consent()

    assert load_adopted_settings(bank.config).amendment_id < bank.ring.state.amendments.latest_id


def test_new_consent_replaces_lost_entries_on_a_lost_disk(bank):
    refuse_return_to_split_turns(bank)
    bank.first_readable_index = bank.ring.state.length
    bank.lose_disk()

    bank.give_consent()

    assert bank.start() == bank.ring_settings


def test_file_and_pending_consent_of_0_5_0_apply_after_the_upgrade(bank):
    bank.propose({"turn_kind": "local"})
    amendment_id = bank.ring.state.amendments.latest_id
    terms = list_terms(SETTINGS.model_copy(update={"turn_kind": "local"}))
    consent = Consent.create(bank.credentials, RUN_ID, amendment_id=amendment_id, terms=terms)
    bank.ring.append(ConsentGiven(consent=consent))
    fields = {"amendment_id": amendment_id, "terms": {"turn_kind": terms["turn_kind"]}}
    store_adopted_settings(
        bank.config, AdoptedSettings(ring_digest="", settings=SETTINGS, **fields)
    )
    bank.enact()

    assert bank.start().turn_kind == load_bank_settings(bank.config).turn_kind == "local"


CHOICES = {"ensemble.epsilon": [2.0, 4.0, 8.0], "training.row_noise": [0.0, 0.02, 0.05]}


@pytest.mark.parametrize("seed", range(25))
def test_settings_follow_from_the_consents_whatever_the_bank_misses_or_loses(bank, seed):
    """The model is a bank that never stops, and keeps one value for each key."""
    generator = random.Random(seed)
    expected = {key: list_values(SETTINGS)[key] for key in CHOICES}
    pending, is_accepted = {}, False
    for _ in range(30):
        in_force = {key: list_values(bank.ring_settings)[key] for key in CHOICES}
        match generator.choice(["propose", "enact", "consent"] * 2 + ["withdraw", "lose", "start"]):
            case "propose":
                key = generator.choice(sorted(CHOICES))
                value = generator.choice([item for item in CHOICES[key] if item != in_force[key]])
                pending, is_accepted = {key: value}, False
                bank.propose(pending)
            case "enact" if pending:
                bank.enact()
                for key, value in pending.items():
                    if is_accepted or not KEY_RULES[key].is_revealing(expected[key], value):
                        expected[key] = value
                pending = {}
            case "withdraw" if pending:
                bank.propose()
                pending = {}
            case "consent":
                bank.give_consent()
                expected, is_accepted = in_force, True
            case "lose":
                bank.lose_disk()
            case "start":
                assert {key: list_values(bank.start())[key] for key in CHOICES} == expected
        if bank.ring.state.amendments.has_consented(BANK, bank.ring.state.amendments.revealing_id):
            assert expected == {key: list_values(bank.ring_settings)[key] for key in CHOICES}
    assert {key: list_values(bank.start())[key] for key in CHOICES} == expected


@pytest.mark.parametrize("is_enacted", [False, True])
def test_consent_after_1600_added_columns_covers_exactly_its_columns(bank, is_enacted):
    for start in range(0, 1600, 200):
        schema = collapse_schema(bank.ring_settings.data_schema)
        added = (NumericColumn(name=f"added_{index}") for index in range(start, start + 200))
        schema = schema.model_copy(update={"columns": (*schema.columns, *added)})
        bank.ring.append(bank.ring.build_command(plan_amendment(bank.ring.state, schema, None)))
        bank.enact()
    bank.propose(column_name="pending")

    bank.give_consent()
    assert len(bank.ring.entries[-1].record.consent.to_bytes()) < MAX_STATEMENT_BYTES / 4
    if is_enacted:
        bank.enact()
    bank.enact(column_name="later")
    bank.lose_disk()

    columns = [item for item in bank.start().data_schema.columns if item.is_added]
    assert [item.name for item in columns if item.is_withheld] == ["later"]
    assert len(columns) == 1601 + is_enacted
