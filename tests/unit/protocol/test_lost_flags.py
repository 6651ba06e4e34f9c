"""A flag that a forced recovery undid is listed by the id that it has in the recovered ledger."""

import copy
from contextlib import suppress
from functools import partial
from types import SimpleNamespace

import pytest

from ringvet.consortium import acknowledged_commands
from ringvet.errors import RingvetError
from ringvet.protocol.command_effects import plan_command
from ringvet.protocol.commands import FlagBanks, FlagCheckpoint, SetLapCount, SetMemberStatus
from ringvet.protocol.records import AttemptKind, LedgerRecovered, RefusalReason
from ringvet.protocol.replica_set import ReplicasRestored
from ringvet.protocol.validation import InvalidRecordError
from ringvet.transport.client import ClusterUnavailableError
from tests.support.ledger_cluster import run_in_event_loop
from tests.support.recovery_losses import create_client
from tests.support.replica_sets import build_change
from tests.support.ring_driver import REPLICAS, RingDriver, create_digest, get_member


class Operator:
    """Stores its commands as the command line does, and recovers from a copy of the ring."""

    def __init__(self, directory, **rules):
        self.config, self.ring = (
            SimpleNamespace(kit_directory=directory / "kit", command_directory=None),
            RingDriver(5, **rules),
        )
        self.first_index = 0
        """The entries before it are in archives that do not answer."""

    def create_backup(self):
        self.backup = copy.deepcopy(self.ring)

    def recover_backup(self):
        self.ring = self.backup
        self.ring.append_entry(self.ring.build_entry(LedgerRecovered(), epoch=7))

    async def flag_checkpoint(self, checkpoint_id):
        flag = FlagCheckpoint(checkpoint_id=checkpoint_id)
        client = create_client(self.ring, self.first_index)
        await acknowledged_commands.refuse_reused_id(self.config, client, flag)
        self.ring.append(self.ring.build_command(flag))
        await acknowledged_commands.store_entry(self.config, create_client(self.ring), flag)

    async def list_lost_ids(self):
        return [action.checkpoint_id for action in await self.list_lost_actions()]

    async def list_lost_actions(self, includes_unverified=False):
        async def is_command_obsolete(action, _timeout_seconds):
            with suppress(InvalidRecordError):
                return plan_command(self.ring.state, action).is_applied
            return True

        client = create_client(self.ring, self.first_index)
        client.is_command_obsolete = is_command_obsolete
        commands = acknowledged_commands.load_commands(self.config)
        state = await client.get_state()
        return await acknowledged_commands.list_undone_actions(
            client, commands, state, includes_unverified
        )

    def accept_release(self, digest):
        ring = self.ring
        ring.append(ring.build_opening(release=True))
        release_id = ring.attempt.id
        ring.append(ring.build_sealing().model_copy(update={"digest": digest}))
        ring.append(ring.build_verifier_selection())
        ring.append(ring.build_acceptance())
        return release_id


@run_in_event_loop
async def test_flag_is_stored_while_the_entries_of_its_target_cannot_be_read(tmp_path):
    operator = Operator(tmp_path)
    flag = FlagCheckpoint(checkpoint_id=operator.ring.accept_attempts(3)[1])
    operator.create_backup()
    operator.ring.append(operator.ring.build_command(flag))
    client = create_client(operator.ring)
    client.read_entries.side_effect = ClusterUnavailableError("no archive answers")
    await acknowledged_commands.store_entry(operator.config, client, flag)
    operator.recover_backup()

    assert await operator.list_lost_ids() == [flag.checkpoint_id]
    await operator.flag_checkpoint(flag.checkpoint_id)
    assert await operator.list_lost_ids() == []


@run_in_event_loop
async def test_flag_of_an_abandoned_restore_is_listed_as_that_of_the_copied_turn(tmp_path):
    operator = Operator(tmp_path)
    turn_ids = operator.ring.accept_attempts(20)
    operator.create_backup()
    await operator.flag_checkpoint(turn_ids[3])
    (restore_id,) = operator.ring.accept_attempts()
    assert operator.ring.state.tip.kind is AttemptKind.RESTORE
    await operator.flag_checkpoint(restore_id)
    operator.recover_backup()

    assert await operator.list_lost_ids() == [turn_ids[3], turn_ids[2]]
    with pytest.raises(RingvetError, match=f"also applies to checkpoint {turn_ids[2]}[.]"):
        await operator.flag_checkpoint(restore_id)
    await operator.flag_checkpoint(turn_ids[3])
    await operator.flag_checkpoint(turn_ids[2])
    assert await operator.list_lost_ids() == []


@run_in_event_loop
async def test_flag_of_an_abandoned_retraining_is_listed_as_that_of_the_same_turn(tmp_path):
    operator = Operator(tmp_path)
    _, flagged_id, turn_id = operator.ring.accept_attempts(3)
    operator.create_backup()
    ring = operator.ring
    ring.append(ring.build_command(FlagCheckpoint(checkpoint_id=flagged_id)))
    while ring.state.tip.bank != ring.state.checkpoints[turn_id].bank:
        ring.accept_attempts()
    await operator.flag_checkpoint(ring.state.tip.id)
    operator.recover_backup()

    assert await operator.list_lost_ids() == [turn_id]


@pytest.mark.parametrize("is_entry_archived", [False, True])
@run_in_event_loop
async def test_flag_of_a_retraining_is_listed_as_that_of_a_turn_beyond_the_horizon(
    tmp_path, is_entry_archived
):
    operator = Operator(tmp_path, rollback_horizon=32)
    ring = operator.ring
    _, flagged_id, turn_id, *_ = ring.accept_attempts(100)
    turn = ring.state.get_checkpoint(turn_id).slot.turn
    ring.append(ring.build_command(FlagCheckpoint(checkpoint_id=flagged_id)))
    operator.create_backup()
    while not (ring.state.tip.slot and ring.state.tip.slot.turn == turn):
        ring.accept_attempts()
    await operator.flag_checkpoint(ring.state.tip.id)
    operator.recover_backup()
    operator.first_index = 100 * is_entry_archived

    assert turn_id not in operator.ring.state.checkpoints
    assert await operator.list_lost_ids() == [turn_id]


@run_in_event_loop
async def test_flag_of_a_turn_that_only_the_new_epoch_trained_is_not_listed(tmp_path):
    operator = Operator(tmp_path)
    operator.ring.accept_attempts(3)
    operator.create_backup()
    for _ in range(3):
        operator.ring.append(operator.ring.build_command(SetLapCount(lap_count=9)))
    await operator.flag_checkpoint(flagged_id := operator.ring.accept_attempts()[0])
    turn = operator.ring.state.checkpoints[flagged_id].slot.turn
    operator.recover_backup()
    operator.ring.build_entry = partial(operator.ring.build_entry, epoch=7)
    operator.ring.accept_attempts()

    assert operator.ring.state.tip.slot.turn == turn
    assert operator.ring.state.tip.id < flagged_id
    assert await operator.list_lost_ids() == []


@run_in_event_loop
async def test_flag_of_an_archived_turn_is_listed_and_repeated_without_the_archives(tmp_path):
    operator = Operator(tmp_path)
    turn_id = operator.ring.accept_attempts(3)[1]
    operator.create_backup()
    await operator.flag_checkpoint(turn_id)
    operator.recover_backup()
    operator.first_index = turn_id + 1

    assert await operator.list_lost_ids() == [turn_id]
    await operator.flag_checkpoint(turn_id)
    assert await operator.list_lost_ids() == []


@run_in_event_loop
async def test_flag_that_cannot_be_checked_hides_no_other_command(tmp_path):
    operator = Operator(tmp_path)
    ring = operator.ring
    flag = FlagCheckpoint(checkpoint_id=ring.accept_attempts(3)[1])
    suspension = SetMemberStatus(name="bank-03", status="suspended")
    operator.create_backup()
    for action in (flag, suspension):
        ring.append(ring.build_command(action))
        await acknowledged_commands.store_entry(operator.config, create_client(ring), action)
    operator.recover_backup()
    operator.first_index = operator.ring.state.length  # It includes an entry of the new epoch.

    assert await operator.list_lost_actions(includes_unverified=True) == (flag, suspension)
    with pytest.raises(ClusterUnavailableError):
        await operator.list_lost_actions()


@pytest.mark.parametrize("has_same_weights", [False, True])
@run_in_event_loop
async def test_flag_of_an_abandoned_release_is_listed_if_its_weights_return(
    tmp_path, has_same_weights
):
    operator = Operator(tmp_path)
    operator.ring.accept_attempts(3)
    operator.create_backup()
    await operator.flag_checkpoint(operator.accept_release(create_digest(True)))
    operator.recover_backup()
    assert await operator.list_lost_ids() == []

    release_id = operator.accept_release(create_digest(has_same_weights))

    assert await operator.list_lost_ids() == [release_id] * has_same_weights


@pytest.mark.parametrize("is_accepted", [False, True])
@run_in_event_loop
async def test_flag_of_a_turn_that_is_open_again_is_listed_unless_it_is_refused(
    tmp_path, is_accepted
):
    operator = Operator(tmp_path)
    turn_id = operator.ring.open_vote().id
    operator.create_backup()
    operator.ring.append(operator.ring.build_acceptance())
    await operator.flag_checkpoint(turn_id)
    operator.recover_backup()
    assert await operator.list_lost_ids() == [turn_id]

    ring = operator.ring
    refusal = ring.build_refusal(RefusalReason.CANDIDATE_LOST)
    ring.append_entry(
        ring.build_entry(ring.build_acceptance() if is_accepted else refusal, epoch=7)
    )

    assert await operator.list_lost_ids() == [turn_id] * is_accepted


@pytest.mark.parametrize(
    ("lost_action", "later_action", "is_listed"),
    [
        (SetMemberStatus(name="bank-00", status="active"), FlagBanks(names=("bank-00",)), False),
        (SetMemberStatus(name="bank-00", status="active"), FlagBanks(names=("bank-01",)), True),
        (SetMemberStatus(name="bank-00", status="removed"), FlagBanks(names=("bank-00",)), True),
        (SetLapCount(lap_count=3), SetLapCount(lap_count=5), False),
    ],
)
@run_in_event_loop
async def test_lost_command_is_listed_unless_it_would_undo_a_later_one(
    tmp_path, lost_action, later_action, is_listed
):
    operator = Operator(tmp_path)
    operator.create_backup()
    build_command = operator.ring.build_command  # The backup would reuse a command id.
    for action in (lost_action, later_action):
        ring = operator.ring
        ring.append(build_command(action))
        await acknowledged_commands.store_entry(operator.config, create_client(ring), action)
        if action is lost_action:
            operator.recover_backup()

    commands = acknowledged_commands.load_commands(operator.config)
    actions = await acknowledged_commands.list_undone_actions(None, commands, ring.state)
    assert actions == ((lost_action,) if is_listed else ())


@pytest.mark.parametrize("repeated_index", [0, 1])
@run_in_event_loop
async def test_repetition_of_a_lost_command_keeps_only_later_ones_listed(tmp_path, repeated_index):
    operator, first, second = Operator(tmp_path), SetLapCount(lap_count=2), SetLapCount(lap_count=3)
    operator.create_backup()
    for action in (first, second, (first, second)[repeated_index]):
        ring = operator.ring
        ring.append(ring.build_command(action))
        await acknowledged_commands.store_entry(operator.config, create_client(ring), action)
        if action is second and ring is not operator.backup:
            operator.recover_backup()

    commands = acknowledged_commands.load_commands(operator.config)
    actions = await acknowledged_commands.list_undone_actions(None, commands, ring.state)
    assert actions == (first, second)[repeated_index + 1 :]


@run_in_event_loop
async def test_repetition_after_a_second_recovery_keeps_a_later_command_listed(tmp_path):
    operator, first, second = Operator(tmp_path), SetLapCount(lap_count=2), SetLapCount(lap_count=3)
    for epoch, actions in enumerate([(first, second), (first,), (first,)], start=1):
        ring = copy.deepcopy(operator.ring)
        ring.append_entry(ring.build_entry(LedgerRecovered(), epoch=epoch))
        for action in actions:
            ring.append_entry(ring.build_entry(operator.ring.build_command(action), epoch=epoch))
            await acknowledged_commands.store_entry(operator.config, create_client(ring), action)

    commands = acknowledged_commands.load_commands(operator.config)
    assert await acknowledged_commands.list_undone_actions(None, commands, ring.state) == (second,)


@run_in_event_loop
async def test_second_run_of_a_repeated_command_keeps_a_later_lost_one(tmp_path):
    operator, first, second = Operator(tmp_path), SetLapCount(lap_count=2), SetLapCount(lap_count=3)
    for epoch, actions in enumerate([(first, second), (first,)], start=1):
        ring = copy.deepcopy(operator.ring)
        ring.append_entry(ring.build_entry(LedgerRecovered(), epoch=epoch))
        for action in actions:
            ring.append_entry(ring.build_entry(operator.ring.build_command(action), epoch=epoch))
            for _ in range(2):
                await acknowledged_commands.store_entry(
                    operator.config, create_client(ring), action
                )

    commands = acknowledged_commands.load_commands(operator.config)
    assert await acknowledged_commands.list_undone_actions(None, commands, ring.state) == (second,)


@run_in_event_loop
async def test_lost_replica_changes_are_listed_only_until_the_ledger_has_their_set(tmp_path):
    operator, actions = Operator(tmp_path), []
    operator.create_backup()
    ring = operator.ring
    for arguments in ((REPLICAS, ["replica-3"]), ([*REPLICAS, "replica-3"],)):
        ring.append(record := build_change(ring, *arguments))
        actions.append(record.command.action)
        await acknowledged_commands.store_entry(operator.config, create_client(ring), actions[-1])
    operator.recover_backup()
    ring, commands = operator.ring, acknowledged_commands.load_commands(operator.config)
    assert await acknowledged_commands.list_undone_actions(None, commands, ring.state) == (
        *actions,
    )

    certificate = get_member(REPLICAS[0]).certificate
    record = ReplicasRestored(replica_set=actions[-1].replica_set, leader_certificate=certificate)
    ring.append_entry(ring.build_entry(record, epoch=7))

    assert await acknowledged_commands.list_undone_actions(None, commands, ring.state) == ()
