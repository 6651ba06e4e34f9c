"""Random sequences of operators' commands, against a model of the manual."""

import random

import pytest

from ringvet.protocol.command_effects import plan_command
from ringvet.protocol.commands import (
    Command,
    FlagBanks,
    FlagCheckpoint,
    SetMemberStatus,
    WithdrawBanks,
)
from ringvet.protocol.decisions import find_required_attempt
from ringvet.protocol.end_layer_versions import list_versions
from ringvet.protocol.ledger import fold_entry
from ringvet.protocol.model_status import get_release_statuses
from ringvet.protocol.records import CommandApplied
from ringvet.protocol.validation import InvalidRecordError
from tests.support.expert_driver import ExpertDriver
from tests.support.ring_driver import RUN_ID, get_member

BANKS = ("bank-00", "bank-01")


def submit_action(ring, action):
    """Do what the command line does. Return whether it would exit with 0."""
    try:
        if not (plan := plan_command(ring.state, action)).is_applied:
            fields = {"command_id": plan.command_id, "action": action}
            command = Command.create(get_member("operator"), RUN_ID, **fields)
            ring.append(CommandApplied(command=command))
    except InvalidRecordError:
        return False
    return True


def list_openings(ring):
    """Return the opening of each accepted checkpoint by id, from the entries alone."""
    records = [entry.record for entry in ring.entries]
    accepted_ids = [item.attempt_id for item in records if item.type == "checkpoint_accepted"]
    return {item: records[item] for item in accepted_ids}


def list_turns(openings, checkpoint_id):
    turns = set()
    while opening := openings.get(checkpoint_id):
        turns |= {(opening.lap, opening.bank)} if opening.kind == "train" else set()
        checkpoint_id = opening.parent_id
    return turns


def list_scoring_releases(ring):
    statuses = get_release_statuses(ring.state, list_openings(ring))
    return {key for key, status in statuses.items() if not status.is_flagged}


def check_flag(ring, action):
    openings, earlier_ids = list_openings(ring), list_scoring_releases(ring)
    current_id = ring.state.release and ring.state.release.id
    if not submit_action(ring, action):
        assert list_scoring_releases(ring) == earlier_ids
        return
    if isinstance(action, FlagBanks):
        named_turns = {(i.lap, i.bank) for i in openings.values() if i.bank in action.names}
        for release_id in (None, *ring.state.releases):
            assert ring.state.list_experts(release_id).keys().isdisjoint(action.names)
    else:
        target = openings[action.checkpoint_id]
        named_turns = {(target.lap, target.bank)}
    expected_ids = {
        item
        for item in earlier_ids - {getattr(action, "checkpoint_id", None)}
        if named_turns.isdisjoint(list_turns(openings, item))
    }
    assert list_scoring_releases(ring) <= expected_ids >= set(ring.state.releases)
    if current_id in expected_ids and ring.state.version >= 6:
        assert ring.state.release.id == current_id
        assert list_scoring_releases(ring) == expected_ids
    assert plan_command(ring.state, action).is_applied


def check_version_lists(ring, bank):
    """The pages, which skip other banks' archived turns, must list what a walk over all finds."""
    state, expected_ids, listed_ids = ring.state, [], []
    checkpoint_id = next_id = state.tip.id
    while checkpoint_id is not None:
        checkpoint = state.get_checkpoint(checkpoint_id)
        expected_ids += [checkpoint.trained_attempt_id] if checkpoint.bank == bank else []
        checkpoint_id = checkpoint.parent_id
    while next_id is not None:
        page = list_versions(state, bank, next_id, 5)
        listed_ids += [version.attempt_id for version in page.versions]
        next_id = page.next_checkpoint_id
    assert listed_ids == expected_ids


def train_release(ring):
    ring.accept_attempts(5)
    while ring.state.count_retraining_turns() or find_required_attempt(ring.state):
        ring.accept_attempts()
    ring.accept_attempts(release=True)


def recover_prefix(ring, generator):
    """Abandon the entries from one of the commands on, as a forced recovery does."""
    indexes = [entry.index for entry in ring.entries if entry.record.type == "command_applied"]
    ring.state, ring.entries = None, ring.entries[: generator.choice([None, *indexes[-2:]])]
    for entry in ring.entries:
        ring.state = fold_entry(ring.state, entry)


@pytest.mark.parametrize("version", [5, 6])
@pytest.mark.parametrize("seed", range(12))
def test_flag_that_succeeds_stops_exactly_what_contains_its_target(seed, version):
    generator = random.Random(seed)
    ring = ExpertDriver(5, version=version, rollback_horizon=32, max_retraining_laps=2)
    ring.accept_experts(list(BANKS))
    for _ in range(40):
        bank = generator.choice(BANKS)
        ids = [key for key, item in list_openings(ring).items() if item.kind != "restore"]
        release_ids = sorted(list_scoring_releases(ring))
        match generator.choice(
            ["train", "release", "withdraw", "resume", "flag bank"] * 2 + ["flag", "recover"]
        ):
            case "train":
                ring.accept_attempts(generator.randint(1, 4))
            case "release":
                train_release(ring)
                train_release(ring)
            case "withdraw":
                submit_action(ring, WithdrawBanks(names=(bank,)))
                if ids and generator.random() < 0.7:
                    target_id = generator.choice(generator.choice([release_ids or ids, ids]))
                    check_flag(ring, FlagCheckpoint(checkpoint_id=target_id))
            case "resume":
                assert submit_action(ring, SetMemberStatus(name=bank, status="active"))
            case "flag bank":
                check_flag(ring, FlagBanks(names=(bank,)))
            case "flag" if ids:
                check_flag(ring, FlagCheckpoint(checkpoint_id=generator.choice(ids)))
            case "recover":
                recover_prefix(ring, generator)
        check_version_lists(ring, bank)


def test_repeated_flag_of_a_withdrawing_bank_stops_the_release():
    ring, flag = ExpertDriver(5), FlagBanks(names=(BANKS[0],))
    for action in (flag, SetMemberStatus(name=BANKS[0], status="active")):
        assert submit_action(ring, action)
    train_release(ring)
    assert submit_action(ring, WithdrawBanks(names=(BANKS[0],)))
    assert list_scoring_releases(ring)

    assert submit_action(ring, flag)

    assert not list_scoring_releases(ring) and ring.state.release is None


@pytest.mark.parametrize("version", [5, 6])
def test_flag_of_the_previous_release_ends_a_withdrawal_only_by_the_old_rule(version):
    ring = ExpertDriver(5, version=version)
    train_release(ring)
    train_release(ring)
    previous_id, current_id = ring.state.releases
    assert submit_action(ring, WithdrawBanks(names=(BANKS[0],)))

    assert submit_action(ring, FlagCheckpoint(checkpoint_id=previous_id))

    expected = ([current_id], [BANKS[0]]) if version == 6 else ([], [])
    assert (ring.state.releases, ring.state.withdrawing_banks) == expected
