"""How each valid record changes the ring state."""

from collections.abc import Collection, Sequence

from ringvet.protocol import commands, records
from ringvet.protocol.decisions import can_appeal, get_votes
from ringvet.protocol.identity import Role, parse_certificate
from ringvet.protocol.order import shuffle_banks
from ringvet.protocol.records import AttemptKind
from ringvet.protocol.state import (
    PINNED_RELEASE_COUNT,
    Attempt,
    Member,
    RingState,
    Slot,
)
from ringvet.protocol.statements import Verdict
from ringvet.protocol.validation import get_open_attempt
from ringvet.protocol.voting import Outcome, count_majority_vote, has_standing, update_penalty


def apply_record(state: RingState, record: records.Record) -> None:
    """Update state in place. Call only with a record that validate_record accepted."""
    match record:
        case records.LapPlanned():
            banks = state.list_members(Role.BANK)
            if state.rules.order == "shuffled":
                banks = shuffle_banks(banks, record.seed)
            state.slots += [Slot(lap=record.lap, bank=bank) for bank in banks]
            state.planned_lap, state.rollback_count = record.lap, 0
        case records.TurnSkipped():
            defer_slot(state, state.slots.pop(0))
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
        case records.CommandApplied():
            state.command_ids.append(record.command.command_id)
            apply_action(state, record.command.action)


def defer_slot(state: RingState, slot: Slot) -> None:
    """Move slot back, twice as far each time, but not past the end of the run."""
    if slot.deferral_count >= state.rules.max_deferral_count or not state.is_active(slot.bank):
        return
    distance = (state.rules.committee_size + 1) << slot.deferral_count
    index = min(distance, sum(map(state.is_scheduled, state.slots[:distance])))
    if state.is_scheduled(slot):
        state.slots.insert(
            index, slot.model_copy(update={"deferral_count": slot.deferral_count + 1})
        )


def abort_attempt(state: RingState) -> None:
    """Close the open attempt through no fault of its author, who is next again."""
    slot = state.attempt.slot if state.attempt else None
    if slot and state.is_active(slot.bank):
        state.slots.insert(0, slot)
    state.attempt = None


def close_attempt(state: RingState, attempt: Attempt) -> None:
    if attempt.opening.kind is AttemptKind.REPLAY:
        state.replay_queue.pop(0)
    if attempt.opening.kind is AttemptKind.RELEASE:
        state.last_audit_parent_id = attempt.opening.parent_id
    if attempt.opening.kind is AttemptKind.REVIEW and attempt.opening.source_id is not None:
        state.checkpoints[attempt.opening.source_id].judged_by_panel = True
    state.attempt = None


def update_standing(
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
    elif opening.source_id is not None:
        checkpoint.trained_attempt_id = state.checkpoints[opening.source_id].trained_attempt_id
    checkpoint.anomaly = record.anomaly
    checkpoint.height = state.checkpoints[opening.parent_id].height + (opening.bank is not None)
    checkpoint.objectors = tuple(
        name
        for name, vote in get_votes(record.verdicts).items()
        if not vote and has_standing(state.members[name].penalty)
    )
    checkpoint.judged_by_panel = bool(attempt.panel) or not can_appeal(state, opening.bank)
    update_standing(state, attempt, record.verdicts, passed=True)
    if opening.kind is AttemptKind.RELEASE:
        state.releases = [*state.releases, attempt.id][-PINNED_RELEASE_COUNT:]
        state.extra_turn_count = 0
    else:
        state.window = [item for item in (*state.window, attempt.id) if item != record.pruned_id]
        move_tip(state, record.base_id)
    close_attempt(state, attempt)
    evict_old_checkpoints(state)


def move_tip(state: RingState, tip_id: int) -> None:
    """Make the lineage the parent chain of tip_id."""
    if state.checkpoints[tip_id].parent_id == state.tip.id:
        state.lineage.append(tip_id)
        return
    state.lineage = []
    checkpoint_id: int | None = tip_id
    while checkpoint_id in state.checkpoints:
        state.lineage.append(checkpoint_id)
        checkpoint_id = state.checkpoints[checkpoint_id].parent_id
    state.lineage.reverse()


def evict_old_checkpoints(state: RingState) -> None:
    excess_count = len(state.checkpoints) - state.rules.rollback_horizon
    if excess_count <= 0 or state.replay_queue:
        return
    pinned = {*state.window, *state.releases}
    for checkpoint_id in [item for item in state.checkpoints if item not in pinned][:excess_count]:
        checkpoint = state.checkpoints.pop(checkpoint_id)
        if checkpoint_id in state.lineage:
            state.lineage.remove(checkpoint_id)
            if checkpoint.bank and checkpoint.trained_attempt_id:
                state.settled_attempts[checkpoint.bank] = checkpoint.trained_attempt_id


def apply_refusal(state: RingState, record: records.AttemptRefused) -> None:
    attempt = get_open_attempt(state, record.attempt_id)
    is_undecided = record.reason is records.RefusalReason.VOTE_UNDECIDED
    # A replayed delta cannot be trained again, so only a decided vote may discard it.
    is_replay = attempt.opening.kind is AttemptKind.REPLAY
    if record.reason in records.RETRIED_REASONS or (is_undecided and is_replay):
        abort_attempt(state)
        return
    if record.reason in records.VOTE_REASONS:
        update_standing(state, attempt, record.verdicts, passed=False)
    if attempt.slot and (is_undecided or record.reason in records.DEFERRED_REASONS):
        defer_slot(state, attempt.slot)
    close_attempt(state, attempt)


def apply_review(state: RingState, record: records.ReviewConcluded) -> None:
    attempt = get_open_attempt(state, record.attempt_id)
    assert attempt.opening.source_id is not None
    checkpoint = state.checkpoints[attempt.opening.source_id]
    update_standing(state, attempt, record.verdicts, passed=not record.confirmed)
    close_attempt(state, attempt)
    if record.confirmed:
        flag_checkpoints(state, [checkpoint.id])
        return
    # An objector that failed the review too is already penalised. One that passed it is not.
    votes = get_votes(record.verdicts)
    for name in (name for name in checkpoint.objectors if votes.get(name, True)):
        member = state.members[name]
        member.penalty = update_penalty(member.penalty, vote=False, passed=True, overturned=False)


def flag_checkpoints(state: RingState, poisoned_ids: Collection[int]) -> None:
    """Flag poisoned_ids with their descendants, and queue the other deltas for replay."""
    abort_attempt(state)
    flagged = set(poisoned_ids)
    for checkpoint in state.checkpoints.values():
        if checkpoint.id in flagged or checkpoint.parent_id in flagged:
            flagged.add(checkpoint.id)
            checkpoint.flagged = True
    replay_ids = [item for item in state.list_updates() if item in flagged]
    state.replay_queue = [
        item for item in (*replay_ids, *state.replay_queue) if item not in poisoned_ids
    ]
    state.lineage = [item for item in state.lineage if item not in flagged]
    state.window = [item for item in state.window if item not in flagged]
    state.releases = [item for item in state.releases if item not in flagged]


def apply_action(state: RingState, action: commands.Action) -> None:
    match action:
        case commands.AdmitMember():
            identity = parse_certificate(action.certificate)
            state.members[identity.name] = Member(identity=identity, status="suspended")
            set_member_status(state, identity.name, "active")
        case commands.RotateKey():
            identity = parse_certificate(action.certificate)
            state.members[identity.name].identity = identity
        case commands.SetMemberStatus():
            set_member_status(state, action.name, action.status)
        case commands.PauseRing():
            state.pause_reason = action.reason or "paused by an operator"
        case commands.ResumeRing():
            state.pause_reason, state.rollback_count, state.extra_turn_count = None, 0, 0
        case commands.SetLapCount():
            state.lap_count, state.extra_turn_count = action.lap_count, 0
        case commands.FlagCheckpoint():
            flag_checkpoints(state, [action.checkpoint_id])


def set_member_status(state: RingState, name: str, status: commands.MemberStatus) -> None:
    """Change the status, and give a bank the last turn of each planned lap or take its turns."""
    member = state.members[name]
    was_active, member.status = member.status == "active", status
    if status != "active":
        state.slots = [slot for slot in state.slots if slot.bank != name]
    elif not was_active and member.identity.role is Role.BANK:
        last_indices = {
            slot.lap: index for index, slot in enumerate(state.slots) if slot.deferral_count == 0
        }
        for lap, index in sorted(last_indices.items(), reverse=True):
            state.slots.insert(index + 1, Slot(lap=lap, bank=name))
