"""A fold that restarts from its snapshot at random entries equals the fold from entry 0."""

import json
import random
from contextlib import closing, suppress

import pytest

from ringvet.protocol import commands, records, retention, rollback, rollback_scope
from ringvet.protocol.amendments.documents import AmendCharter
from ringvet.protocol.amendments.rules import find_enactment
from ringvet.protocol.decisions import find_required_attempt
from ringvet.protocol.validation import InvalidRecordError
from ringvet.replica import history
from ringvet.replica.fold import ReplicaFold, is_flag
from tests.support.continuous import import_rows
from tests.support.expert_driver import ExpertDriver
from tests.support.ledger_cluster import run_in_event_loop
from tests.support.replica_fold_snapshot import apply_entries, create_store, write_ledger
from tests.support.requeueing_driver import RequeueingDriver

STEP_COUNT = 50
RESTART_PROBABILITY = 0.04
STEPS = ["train"] * 5 + ["release", "expert", "amend", "skip", "flag", "flag", "bank"]


class RandomRing(RequeueingDriver, ExpertDriver):
    def __init__(self, seed, is_continuous):
        rules = {"lap_count": 1, "is_continuous": True} if is_continuous else {}
        super().__init__(5, rollback_horizon=32, max_retraining_laps=2, order="shuffled", **rules)
        self.data_revisions, self.generator = dict.fromkeys(self.banks, 1), random.Random(seed)

    def apply_action(self, action):
        self.append(self.build_command(action))

    def train_turns(self, count):
        for _ in range(count):
            if not self.run_step():
                import_rows(self, sorted(self.generator.sample(self.banks, 2)))

    def run_random_step(self):
        state, generator = self.state, self.generator
        bank = generator.choice(self.banks)
        match generator.choice(STEPS):
            case "train":
                self.train_turns(generator.randint(1, 30))
            case "release" if not find_required_attempt(state):
                self.open_vote(release=True)
                if state.list_pending_slots() and not state.is_audit_awaited():
                    self.accept_attempts()
                self.append(self.build_acceptance())
            case "expert":
                self.accept_experts([bank])
            case "amend":
                key = generator.choice(["rules.max_retraining_laps", "rules.committee_size"])
                ids = state.amendments.latest_id, state.amendments.enacted_id
                changes = ((key, json.dumps(generator.randint(1, 4))),)
                self.apply_action(
                    AmendCharter(
                        previous_id=ids[0], enacted_id=ids[1], changes=changes, consent="none"
                    )
                )
                self.append(find_enactment(state))
            case "skip" if state.list_pending_slots():
                self.append(records.TurnSkipped(bank=state.slots[0].bank))
            case "flag":
                checkpoint_id = generator.choice([item.id for item in state.iterate_checkpoints()])
                self.apply_action(commands.FlagCheckpoint(checkpoint_id=checkpoint_id))
            case "bank":
                action_type = generator.choice([commands.FlagBanks, commands.WithdrawBanks])
                self.apply_action(action_type(names=(bank,)))
                with suppress(InvalidRecordError):
                    self.apply_action(commands.SetMemberStatus(name=bank, status="active"))


def describe_fold(fold, entries):
    """Compare attributes, since a dump would omit the same fields as the snapshot does."""
    fold.evidence.read_entry = entries.__getitem__
    return vars(fold) | {
        "evidence": fold.evidence.build_history(fold.state),
        "objects": (fold.objects.open_objects, fold.objects.garbage),
    }


@pytest.mark.parametrize("is_continuous", [False, True])
@pytest.mark.parametrize("seed", range(2))
@run_in_event_loop
async def test_restarted_fold_equals_one_that_loads_every_checkpoint(
    tmp_path, monkeypatch, seed, is_continuous
):
    def load_all_checkpoints(state, _checkpoint_ids):
        retention.load_archive(state)
        return set()

    monkeypatch.setattr(history, "HISTORY_LENGTH", 8)
    monkeypatch.setattr(rollback_scope, "MAX_LOADED_TURN_COUNT", -1000 * (seed % 2))
    monkeypatch.setattr(rollback, "load_descendants", load_all_checkpoints)
    ring, expected, restart_count = RandomRing(seed, is_continuous), ReplicaFold(), 0
    for _ in range(STEP_COUNT):
        with suppress(InvalidRecordError):
            ring.run_random_step()

    with closing(create_store(write_ledger(tmp_path, ring.entries))) as store:
        fold = await store.load()
        for entry in ring.entries:
            rollback.load_descendants = load_all_checkpoints
            apply_entries(expected, [entry])
            rollback.load_descendants = rollback_scope.load_descendants
            if has_flag := is_flag(state := fold.validate_stored_entry(entry), entry.record):
                await fold.apply_flag(state, entry)
            else:
                fold.apply_entry(state, entry)
            if has_flag or ring.generator.random() < RESTART_PROBABILITY:
                await store.store(fold)
                fold, restart_count = await store.load(), restart_count + 1
                assert describe_fold(fold, ring.entries) == describe_fold(expected, ring.entries)

    assert restart_count >= 20 and fold.state.archive and fold.state.amendments.enacted_id
    assert fold.state.experts and fold.state.last_flag_index
    assert (
        any(isinstance(item.record, records.LapStarted) for item in ring.entries) == is_continuous
    )
