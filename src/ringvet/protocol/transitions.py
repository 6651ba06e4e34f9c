"""How each valid record changes the ring state."""

from collections.abc import Sequence

from ringvet.protocol import commands, continuous, records
from ringvet.protocol.amendments import rules as amendments
from ringvet.protocol.amendments.documents import AmendCharter, AmendmentEnacted, ConsentGiven
from ringvet.protocol.decisions import can_appeal, get_votes, is_split_review
from ringvet.protocol.end_layer_versions import record_fork
from ringvet.protocol.experts import transitions as experts
from ringvet.protocol.identity import Role, parse_certificate
from ringvet.protocol.ledger_rules import LedgerRule
from ringvet.protocol.missed_turns import record_decided_turn, record_missed_turn
from ringvet.protocol.order import shuffle_banks
from ringvet.protocol.owed_turns import get_requeued_deferral_count, remove_owed_turn
from ringvet.protocol.records import AttemptKind
from ringvet.protocol.replica_set import ChangeReplicas, ReplicasRestored
from ringvet.protocol.replica_set_rules import apply_replica_set
from ringvet.protocol.retention import (
    archive_old_checkpoints,
    list_ancestors,
    update_served_releases,
)
from ringvet.protocol.rollback import (
    flag_banks,
    flag_checkpoints,
    flag_repeated_releases,
    retrain_replay_queue,
    roll_back_checkpoints,
    schedule_retraining,
)
from ringvet.protocol.state import Attempt, Member, RingState, Slot
from ringvet.protocol.statements import Verdict
from ringvet.protocol.validation import get_open_attempt, require_supported_version
from ringvet.protocol.voting import (
    Outcome,
    count_majority_vote,
    has_good_reputation,
    update_penalty,
)
from ringvet.protocol.withdrawal import begin_withdrawal, complete_withdrawal


def apply_record(state: RingState, record: records.Record) -> None:
    """Update state in place. Call only with a record that validate_entry accepted."""
    previous_releases = list(state.releases)
    match record:
        case records.LapPlanned():
            apply_lap(state, record)
        case records.LapStarted():
            continuous.apply_lap_start(state, record)
        case records.TurnSkipped():
            defer_slot(state, state.slots.pop(0))
        case records.TurnRequeued():
            apply_requeueing(state, record)
        case records.AttemptOpened(kind=AttemptKind.RELEASE):
            state.audit = Attempt(id=state.length, opening=record)
        case records.AttemptOpened():
            slot = state.slots.pop(0) if record.kind is AttemptKind.TRAIN else None
            state.attempt = Attempt(id=state.length, opening=record, slot=slot)
            state.extra_turn_count += slot is not None and not state.is_scheduled(slot)
        case records.CandidateSealed():
            get_open_attempt(state, record.attempt_id).candidate = record
        case records.VerifiersSelected():
            attempt = get_open_attempt(state, record.attempt_id)
            if record.panel_seed:
                attempt.panel, attempt.panel_seed = record.verifiers, record.panel_seed
            else:
                attempt.committee = record.verifiers
        case records.CheckpointAccepted():
            apply_acceptance(state, record)
        case records.AttemptRefused() if is_split_review(state, record):
            apply_split_review(state, get_open_attempt(state, record.attempt_id))
        case records.AttemptRefused():
            apply_refusal(state, record)
        case records.ObjectionRaised():
            state.checkpoints[record.verdict.attempt_id].objectors += (record.verdict.signer,)
        case records.ReviewConcluded():
            apply_review(state, record)
        case records.CheckpointsFlagged():
            state.rollback_count += 1
            flag_checkpoints(state, record.checkpoint_ids)
        case records.RingPaused():
            state.pause_reason = record.reason
            state.abort_attempts(state.audit)  # It may contain turns that the policy would flag.
        case records.LedgerUpgraded():
            state.version = record.version
            retrain_replay_queue(state)
            if state.has_rule(LedgerRule.FLAGS_BY_RELEASE_WEIGHTS):
                flag_repeated_releases(state)
        case records.CertificateRenewed():
            apply_action(state, commands.RotateKey(certificate=record.certificate))
        case ReplicasRestored():
            apply_replica_set(state, record.replica_set)
            apply_action(state, commands.RotateKey(certificate=record.leader_certificate))
        case records.CommandApplied():
            state.command_ids.append(record.command.command_id)
            apply_action(state, record.command.action)
        case ConsentGiven():
            amendments.apply_consent(state, record)
        case AmendmentEnacted():
            amendments.apply_enactment(state, record)
        case records.ExpertsSubmitted():
            experts.apply_submissions(state, record)
        case records.ExpertReviewOpened():
            experts.apply_review_opening(state, record)
        case records.ExpertReviewClosed():
            experts.apply_review_closing(state, record)
    complete_withdrawal(state)
    if state.last_flag_index == state.length:
        continuous.apply_continuous_rollback(state)
    experts.update_release_experts(state, previous_releases)


def apply_lap(state: RingState, record: records.LapPlanned) -> None:
    banks, lap = state.list_members(Role.BANK), record.lap
    if state.rules.order == "shuffled":
        banks = shuffle_banks(banks, record.seed)
    is_retraining = lap <= state.retraining_lap
    state.add_slots(Slot(lap=lap, bank=bank, is_retraining=is_retraining) for bank in banks)
    state.planned_lap = lap
    state.refused_laps = {bank: item for bank, item in state.refused_laps.items() if item < lap}
    if state.outvoted_turns:  # Forget those that were missed, and are not owed.
        queued_turns = {slot.turn for slot in state.slots + state.list_pending_slots()}
        state.outvoted_turns = [
            (item, bank)
            for item, bank in state.outvoted_turns
            if (item, bank) in queued_turns or item in state.owed_laps.get(bank, ())
        ]
    for index, slot in reversed(list(enumerate(state.slots))):
        if slot.remaining_distance:
            insert_deferred_slot(state, state.slots.pop(index), index + slot.remaining_distance)
    if lap > state.highest_lap:
        state.highest_lap, state.rollback_count = lap, 0


def defer_slot(state: RingState, slot: Slot) -> None:
    """Move slot back, twice as far each time, but not past the end of the run."""
    if not state.is_active(slot.bank):
        return
    if slot.deferral_count >= state.rules.max_deferral_count:
        for index, missed_slot in enumerate(record_missed_turn(state, slot)):
            insert_slot(state, missed_slot, state.rules.committee_size + 1 + index)
        return
    distance = (state.rules.committee_size + 1) << slot.deferral_count
    if state.is_scheduled(slot):
        deferred_slot = slot.model_copy(update={"deferral_count": slot.deferral_count + 1})
        insert_deferred_slot(state, deferred_slot, distance)


def insert_deferred_slot(state: RingState, slot: Slot, distance: int) -> None:
    """Like insert_slot, but apply_lap adds the part of distance that exceeds the queue."""
    has_unplanned_lap = state.lap_count is None or state.planned_lap < state.lap_count
    is_extended = state.has_rule(LedgerRule.DEFERRALS_ACROSS_LAPS) and has_unplanned_lap
    remaining_distance = max(0, distance - len(state.slots)) if is_extended else 0
    insert_slot(state, slot.model_copy(update={"remaining_distance": remaining_distance}), distance)


def insert_slot(state: RingState, slot: Slot, distance: int) -> None:
    """Queue slot behind distance others, or at the end of the run if that comes first."""
    state.slots.insert(sum(map(state.is_scheduled, state.slots[:distance])), slot)
    state.move_unscheduled_slots_last()


def apply_requeueing(state: RingState, record: records.TurnRequeued) -> None:
    state.missed_requeues.pop(record.bank, None)
    deferral_count = get_requeued_deferral_count(state)
    slot = Slot(lap=record.lap, bank=record.bank, deferral_count=deferral_count, is_retraining=True)
    insert_slot(state, slot, state.rules.committee_size + 1)


def close_attempt(state: RingState, attempt: Attempt) -> None:
    if attempt.opening.kind is AttemptKind.REPLAY:
        state.replay_queue.pop(0)
    if attempt.opening.kind is AttemptKind.REVIEW and attempt.opening.source_id is not None:
        state.checkpoints[attempt.opening.source_id].judged_by_panel = True
    state.remove_attempt(attempt)


def update_reputation(
    state: RingState, attempt: Attempt, verdicts: Sequence[Verdict], passed: bool
) -> None:
    if attempt.opening.kind is AttemptKind.RELEASE:
        return  # An audit searches each bank's own data, so honest results differ.
    votes = get_votes(verdicts)
    is_overturned = count_majority_vote(attempt.committee, votes) is Outcome.PASSED
    for name, vote in votes.items():
        member = state.members[name]
        overturned = is_overturned and name in attempt.committee
        member.penalty = update_penalty(member.penalty, vote, passed, overturned)


def apply_acceptance(state: RingState, record: records.CheckpointAccepted) -> None:
    attempt = get_open_attempt(state, record.attempt_id)
    opening = attempt.opening
    state.checkpoints[attempt.id] = checkpoint = attempt.describe_candidate()
    if opening.kind is AttemptKind.TRAIN:
        checkpoint.trained_attempt_id = attempt.id
        assert attempt.slot is not None
        remove_owed_turn(state, attempt.slot.turn)
        record_decided_turn(state, attempt.slot)
        continuous.record_trained_revision(state, attempt)
        record_fork(state, attempt.slot.bank, checkpoint.end_layer_parent_id)
    elif opening.source_id is not None:
        source = state.checkpoints[opening.source_id]
        checkpoint.end_layer_parent_id = source.end_layer_parent_id
        checkpoint.trained_attempt_id, checkpoint.slot = source.trained_attempt_id, source.slot
    checkpoint.anomaly = record.anomaly
    checkpoint.is_quality_established = record.is_quality_established
    checkpoint.shortfall = record.shortfall
    checkpoint.height = state.checkpoints[opening.parent_id].height + (opening.bank is not None)
    checkpoint.objectors = tuple(
        name
        for name, vote in get_votes(record.verdicts).items()
        if not vote and has_good_reputation(state.members[name].penalty)
    )
    checkpoint.judged_by_panel = bool(attempt.panel) or not can_appeal(state, opening.bank)
    update_reputation(state, attempt, record.verdicts, passed=True)
    if opening.kind is AttemptKind.RELEASE:
        update_served_releases(state)
        state.audit_origin_id = opening.parent_id
        state.extra_turn_count = state.failed_audit_count = 0
    else:
        state.window = [item for item in (*state.window, attempt.id) if item != record.pruned_id]
        move_tip(state, record.base_id)
    close_attempt(state, attempt)
    archive_old_checkpoints(state)


def move_tip(state: RingState, tip_id: int) -> None:
    """Make the lineage the parent chain of tip_id."""
    if state.checkpoints[tip_id].parent_id == state.tip.id:
        state.lineage.append(tip_id)
    else:
        state.lineage = list_ancestors(state, tip_id)


def apply_refusal(state: RingState, record: records.AttemptRefused) -> None:
    attempt = get_open_attempt(state, record.attempt_id)
    is_undecided = record.reason is records.RefusalReason.VOTE_UNDECIDED
    is_replay = attempt.opening.kind is AttemptKind.REPLAY
    if record.reason in records.RETRIED_REASONS or (is_undecided and is_replay):
        state.abort_attempts(attempt)
        return
    if record.reason in records.VOTE_REASONS:
        update_reputation(state, attempt, record.verdicts, passed=False)
    if attempt.opening.kind is AttemptKind.RELEASE:
        state.failed_audit_count += 1
        state.audit_origin_id = (
            state.tip.id
        )  # The turns beside the audit repaired no finding of it.
    if attempt.slot and (is_undecided or record.reason in records.DEFERRED_REASONS):
        defer_slot(state, attempt.slot)
    elif attempt.slot and has_second_attempt(state, attempt.slot, record.reason):
        queue_second_attempt(state, attempt.slot)
    elif attempt.slot and record.reason is not records.RefusalReason.MEMBER_INACTIVE:
        remove_owed_turn(state, attempt.slot.turn)
        record_decided_turn(state, attempt.slot)
        if state.has_rule(LedgerRule.RETURNS_TO_CURRENT_LAP):
            lap, bank = attempt.slot.turn
            state.refused_laps[bank] = max(lap, state.refused_laps.get(bank, 0))
    close_attempt(state, attempt)


def has_second_attempt(state: RingState, slot: Slot, reason: records.RefusalReason) -> bool:
    """Votes sample rows, and so refuse a few honest turns (journal/second-attempts.md)."""
    return (
        state.has_rule(LedgerRule.SECOND_ATTEMPTS)
        and reason in records.VOTE_REASONS
        and slot.turn not in state.outvoted_turns
    )


def queue_second_attempt(state: RingState, slot: Slot) -> None:
    """Let other banks train first. On the same base, an honest bank's update would be the same."""
    state.outvoted_turns.append(slot.turn)
    if state.is_active(slot.bank):
        deferral_count = max(slot.deferral_count, min(1, state.rules.max_deferral_count))
        deferred_slot = slot.model_copy(update={"deferral_count": deferral_count})
        insert_slot(state, deferred_slot, state.rules.committee_size + 1)


def apply_review(state: RingState, record: records.ReviewConcluded) -> None:
    attempt = get_open_attempt(state, record.attempt_id)
    assert attempt.opening.source_id is not None
    checkpoint = state.checkpoints[attempt.opening.source_id]
    update_reputation(state, attempt, record.verdicts, passed=not record.confirmed)
    close_attempt(state, attempt)
    if record.confirmed:
        state.rollback_count += state.has_rule(LedgerRule.COUNTED_REVIEW_ROLLBACKS)
        flag_checkpoints(state, [checkpoint.id])
        return
    # An objector that failed the review too is already penalised. One that passed it is not.
    votes = get_votes(record.verdicts)
    for name in (name for name in checkpoint.objectors if votes.get(name, True)):
        member = state.members[name]
        member.penalty = update_penalty(member.penalty, vote=False, passed=True, overturned=False)
    if state.has_rule(LedgerRule.LASTING_OBJECTIONS):
        names = {
            name
            for name in checkpoint.objectors
            if not has_good_reputation(state.members[name].penalty)
        }
        for other in (state.checkpoints[item] for item in state.window if item != checkpoint.id):
            other.objectors = tuple(name for name in other.objectors if name not in names)


def apply_split_review(state: RingState, attempt: Attempt) -> None:
    """Roll the reviewed turn back as owed, and defer it like a turn whose own vote was split."""
    assert attempt.opening.source_id is not None
    checkpoint = state.checkpoints[attempt.opening.source_id]
    state.rollback_count += 1
    schedule_retraining(state, roll_back_checkpoints(state, [checkpoint.id]))
    # With the same parent and committee, the retrained turn would split its review again.
    turn = checkpoint.slot and checkpoint.slot.turn
    if slot := next((item for item in state.slots if item.turn == turn), None):
        state.slots.remove(slot)
        deferred_slot = slot.model_copy(update={"deferral_count": 1})
        insert_slot(state, deferred_slot, state.rules.committee_size + 1)


def apply_action(state: RingState, action: commands.Action) -> None:
    match action:
        case commands.AdmitMember():
            identity = parse_certificate(action.certificate)
            state.members[identity.name] = Member(identity=identity, status="suspended")
            set_member_status(state, identity.name, "active")
        case commands.RotateKey():
            identity = parse_certificate(action.certificate)
            member = state.members[identity.name]
            # Before version 4 a replaced key could return. The key that it displaced stays usable.
            if identity.public_key not in (member.identity.public_key, *state.replaced_keys):
                state.replaced_keys.append(member.identity.public_key)
                amendments.drop_consent(state, identity.name)
            member.identity = identity
        case commands.SetMemberStatus():
            set_member_status(state, action.name, action.status)
        case ChangeReplicas():
            apply_replica_set(state, action.replica_set)
        case commands.PauseRing():
            state.pause_reason = action.reason or "paused by an operator"
        case commands.ResumeRing():
            resume_ring(state)
        case commands.ResetReference():
            reset_reference(state)
        case AmendCharter():
            amendments.apply_proposal(state, action)
        case commands.SetLapCount():
            continuous.apply_lap_count(state, action)
        case commands.FlagCheckpoint():
            flag_checkpoints(state, [action.checkpoint_id])
        case commands.FlagBanks():
            for name in filter(state.is_active, action.names):
                set_member_status(state, name, "suspended")
            flag_banks(state, action.names)
            experts.withdraw_experts(state, action.names)
        case commands.UpgradeLedger():
            require_supported_version(action.version)  # A stored entry is not validated again.
            state.version = action.version
        case commands.WithdrawBanks():
            for name in filter(state.is_active, action.names):
                set_member_status(state, name, "suspended")
            begin_withdrawal(state, action.names)


def resume_ring(state: RingState) -> None:
    state.pause_reason = None
    state.rollback_count = state.extra_turn_count = state.failed_audit_count = 0


def reset_reference(state: RingState) -> None:
    """Forget the earlier releases' quality, and audit the tip again if its audit failed."""
    state.abort_attempts(state.audit)
    if state.failed_audit_count:
        state.audit_origin_id = 0
    state.reference_index = state.length
    resume_ring(state)


def set_member_status(state: RingState, name: str, status: commands.MemberStatus) -> None:
    """Change the status, and give a bank the last turn of each planned lap or take its turns."""
    member = state.members[name]
    was_active = member.status == "active"
    state.set_status(name, status)
    if status == "removed":
        state.owed_laps.pop(name, None)
    if status != "active":
        state.slots = [slot for slot in state.slots if slot.bank != name]
    elif not was_active and member.identity.role is Role.BANK:
        last_indices = {
            slot.lap: index for index, slot in enumerate(state.slots) if slot.deferral_count == 0
        }
        open_slot = state.attempt.slot if state.attempt else None
        slots = [*(state.checkpoints[item].slot for item in state.lineage), open_slot]
        if state.has_rule(LedgerRule.RETURNS_TO_CURRENT_LAP):
            # The newest lap that has begun lasts while a turn of it is open or deferred.
            current_lap = max((slot.lap for slot in slots if slot), default=1)
            last_indices = {
                slot.lap: index
                for index, slot in enumerate([open_slot, *state.slots], start=-1)
                if slot and slot.lap == current_lap
            } | last_indices
        # Version 1 gave a returning bank a second turn in a lap.
        past_turns = {slot.turn for slot in slots if slot} | set(state.removed_turns)
        past_turns.add((state.refused_laps.get(name, 0), name))
        settled_lap = (
            state.settled_laps.get(name, 0)
            if state.has_rule(LedgerRule.RETURNS_TO_CURRENT_LAP)
            else 0
        )
        for lap, index in sorted(last_indices.items(), reverse=True):
            if not state.has_rule(LedgerRule.ONE_TURN_PER_LAP) or (
                lap > settled_lap and (lap, name) not in past_turns
            ):
                is_owed = state.has_rule(LedgerRule.OWED_TURNS) and lap in state.owed_laps.get(
                    name, ()
                )
                state.slots.insert(index + 1, Slot(lap=lap, bank=name, is_retraining=is_owed))
        state.move_unscheduled_slots_last()
