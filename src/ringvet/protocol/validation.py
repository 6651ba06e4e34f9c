"""The rules that a record must satisfy. These are the promises P1 to P4, written once."""

from collections.abc import Collection, Sequence

from ringvet.errors import RingvetError
from ringvet.protocol import commands, continuous, decisions, records
from ringvet.protocol.amendments import rules as amendments
from ringvet.protocol.amendments.documents import AmendCharter, AmendmentEnacted, ConsentGiven
from ringvet.protocol.identity import Identity, InvalidCertificateError, Role, verify_certificate
from ringvet.protocol.ledger_rules import LedgerRule
from ringvet.protocol.order import derive_lap_seed, get_max_unavailable_count, select_verifiers
from ringvet.protocol.owed_turns import find_unqueued_laps
from ringvet.protocol.records import AttemptKind, RefusalReason
from ringvet.protocol.replica_set import ChangeReplicas, ReplicasRestored
from ringvet.protocol.replica_set_rules import find_change_fault, find_set_fault
from ringvet.protocol.rollback import find_flag_target
from ringvet.protocol.state import Attempt, RingState
from ringvet.protocol.statements import Attestation, Receipt, Statement, Verdict
from ringvet.protocol.voting import Outcome, has_good_reputation

MINIMUM_BANK_COUNT = 2


class InvalidRecordError(RingvetError):
    """A record or statement breaks a rule of the ring."""


def require(condition: object, message: str) -> None:
    if not condition:
        raise InvalidRecordError(message)


def validate_record(state: RingState, record: records.Record) -> None:
    """Raise InvalidRecordError unless record may be appended to the ledger that gave state."""
    match record:
        case records.RunStarted():
            raise InvalidRecordError("the run has already started")
        case records.LapPlanned() | records.LapStarted():
            validate_lap(state, record)
        case records.TurnSkipped():
            require_idle(state)
            require_next_bank(state, record.bank)
        case records.TurnRequeued():
            validate_requeueing(state, record)
        case records.AttemptOpened():
            validate_opening(state, record)
        case records.CandidateSealed():
            validate_sealing(state, record)
        case records.VerifiersSelected():
            validate_verifiers(state, record)
        case records.CheckpointAccepted():
            validate_acceptance(state, record)
        case records.AttemptRefused():
            validate_refusal(state, record)
        case records.ObjectionRaised():
            validate_objection(state, record.verdict)
        case records.ReviewConcluded():
            validate_review(state, record)
        case records.CheckpointsFlagged():
            require_idle(state)
            limit = state.rules.max_automatic_rollbacks_per_lap
            require(state.rollback_count < limit, f"{limit} automatic rollbacks in this lap")
            for checkpoint_id in record.checkpoint_ids:
                validate_flag(state, checkpoint_id)
        case records.RingPaused():
            require_idle(state)
        case records.LedgerUpgraded():
            require(record.version > state.version, f"the ledger has version {state.version}")
        case records.CertificateRenewed():
            identity = validate_certificate(record.certificate, state.root_certificate)
            require(state.is_renewal(identity), f"the certificate does not renew {identity.name!r}")
        case ReplicasRestored():
            require(not (fault := find_set_fault(state, record.replica_set)), str(fault))
            identity = validate_certificate(record.leader_certificate, state.root_certificate)
            is_voter = (
                identity.role is Role.REPLICA and identity.name in record.replica_set.voter_names
            )
            require(is_voter, f"{identity.name!r} is not a voting replica of the set")
            if not state.is_member(identity):
                validate_new_key(state, identity)
        case records.CommandApplied():
            validate_command(state, record.command)
        case ConsentGiven():
            validate_signature(state, record.consent, Role.BANK)
            require(not (fault := amendments.find_consent_fault(state, record)), str(fault))
        case AmendmentEnacted():
            message = "the amendment is not pending, awaits consent, or an attempt is open"
            require(record == amendments.find_enactment(state), message)


def validate_signature(state: RingState, statement: Statement, role: Role) -> None:
    subject = f"{type(statement).__name__} by {statement.signer!r}"
    require(statement.run_id == state.run_id, f"{subject} belongs to run {statement.run_id!r}")
    require(state.is_active(statement.signer), f"{subject}: the signer is not an active member")
    identity = state.members[statement.signer].identity
    require(identity.role is role, f"{subject}: the signer's role is {identity.role}, not {role}")
    require(statement.is_signed_by(identity.public_key), f"{subject}: invalid signature")


def require_supported_version(version: int) -> None:
    require(
        version <= records.LEDGER_VERSION,
        f"ledger version {version} needs a newer ringvet release: this one supports version "
        f"{records.LEDGER_VERSION}",
    )


def require_idle(state: RingState) -> None:
    require(state.attempt is None, "an attempt is still open")
    require(not state.is_audit_awaited(), "the open release must be decided first")
    require(state.pause_reason is None, f"the ring is paused: {state.pause_reason}")


def require_next_bank(state: RingState, bank: str | None) -> None:
    require(state.slots and state.slots[0].bank == bank, f"it is not the turn of {bank!r}")


def get_open_attempt(state: RingState, attempt_id: int) -> Attempt:
    require(attempt_id in state.open_attempts, f"attempt {attempt_id} is not open")
    return state.open_attempts[attempt_id]


def validate_lap(state: RingState, record: records.LapPlanned | records.LapStarted) -> None:
    lap = state.planned_lap + 1
    if isinstance(record, records.LapStarted):
        require_idle(state)
        require(continuous.is_awaiting_claims(state), "the ring does not await new rows")
        banks = set(state.active_names[Role.BANK]).intersection(record.claimants)
        require(len(banks) == len(record.claimants), "a claimant is repeated or not an active bank")
        lap = continuous.find_next_lap(state)
    require(record.lap == lap, f"lap {record.lap} is out of sequence")
    if state.rules.order_seed is not None:
        expected = derive_lap_seed(state.rules.order_seed, record.lap)
        require(record.seed == expected, f"lap {record.lap}: seed does not follow order_seed")


def validate_requeueing(state: RingState, record: records.TurnRequeued) -> None:
    require(state.has_rule(LedgerRule.OWED_TURNS), f"the ledger has version {state.version}")
    require_idle(state)
    is_owed = record.lap in find_unqueued_laps(state).get(record.bank, ())
    require(is_owed, f"{record.bank!r} owes no unqueued turn of lap {record.lap}")


def validate_opening(state: RingState, record: records.AttemptOpened) -> None:
    """P3: an attempt starts from the lowest-risk checkpoint, and none overtakes a rollback."""
    require_idle(state)
    kind, source = decisions.find_required_attempt(state) or (None, None)
    allowed_kinds = (kind,) if kind else (AttemptKind.TRAIN, AttemptKind.RELEASE)
    require(record.kind in allowed_kinds, f"a {record.kind} attempt is not due")
    if record.kind is AttemptKind.RELEASE:
        require(state.audit is None, "a release is still open")
        is_flagged = (
            state.has_rule(LedgerRule.FLAGS_BY_RELEASE_WEIGHTS)
            and state.tip.digest in state.unreleasable_digests
        )
        require(not is_flagged, "a release of these weights was flagged")
        is_early = state.count_retraining_turns()
        require(not is_early, "a release is not due before the rolled-back turns are trained again")
    require(record.source_id == (source.id if source else None), "source_id is not the one due")
    if source and kind is AttemptKind.REVIEW:
        parent_id = source.parent_id
    else:
        parent_id = state.tip.id if kind is AttemptKind.RESTORE else decisions.find_base_id(state)
    require(record.parent_id == parent_id, f"parent_id is {record.parent_id}, not {parent_id}")
    if record.kind is AttemptKind.TRAIN:
        require_next_bank(state, record.bank)
        require(record.lap == state.slots[0].lap, f"the next turn is not in lap {record.lap}")
    else:
        require(record.bank == (source.bank if source else None), "bank is not the delta's author")


def validate_sealing(state: RingState, record: records.CandidateSealed) -> None:
    attempt = get_open_attempt(state, record.attempt_id)
    opening, subject = attempt.opening, f"attempt {attempt.id}"
    require(attempt.candidate is None, f"{subject} is already sealed")
    validate_stream_measurement(state, attempt, record)
    if opening.kind is AttemptKind.RESTORE:
        is_same = record.digest == state.checkpoints[opening.parent_id].digest
        require(is_same and not record.artifacts, f"{subject} changes the weights")
        return
    require(record.delta_digest is not None, f"{subject} has no delta")
    if opening.source_id is not None:
        source = state.checkpoints[opening.source_id]
        require(record.delta_digest == source.delta_digest, f"{subject} has another delta")
        is_same = opening.kind is AttemptKind.REPLAY or record.digest == source.digest
        require(is_same, f"{subject} reviews another checkpoint")
    if opening.kind is AttemptKind.TRAIN:
        completion = record.completion
        if not completion or (completion.signer, completion.attempt_id) != (
            opening.bank,
            attempt.id,
        ):
            raise InvalidRecordError(f"{subject} lacks the completion of {opening.bank!r}")
        validate_signature(state, completion, Role.BANK)
        start_id, bank = completion.end_layer_attempt_id, completion.signer
        # A snapshot lists no turn before the settled one, so only the bank checks such a turn.
        settled_id = (
            state.settled_attempts.get(bank, 0)
            if state.has_rule(LedgerRule.SETTLED_END_LAYERS)
            else 0
        )
        require(
            start_id is None or start_id < settled_id or start_id in state.list_lineage_turns(bank),
            f"{subject}: end layers of attempt {start_id} are not in the lineage",
        )


def validate_stream_measurement(
    state: RingState, attempt: Attempt, record: records.CandidateSealed
) -> None:
    if (stream := record.stream) is None:
        return
    subject = f"attempt {attempt.id} has a stream measurement"
    require(
        state.has_rule(LedgerRule.STREAM_MEASUREMENTS),
        f"{subject}, but the ledger has version {state.version}",
    )
    require(attempt.opening.kind is AttemptKind.TRAIN, f"{subject}, but is not a turn")
    require(records.STREAM_SUMMARY in record.artifacts, f"{subject}, but no stream summary")
    factor = records.compute_stream_factor(stream.concentrations, stream.limits, stream.min_factor)
    require(stream.factor == factor, f"{subject} whose factor is {stream.factor}, not {factor}")


def validate_verifiers(state: RingState, record: records.VerifiersSelected) -> None:
    attempt = get_open_attempt(state, record.attempt_id)
    subject = f"attempt {attempt.id}"
    require(attempt.candidate, f"{subject}: verifiers are selected only after sealing")
    if attempt.opening.kind in decisions.PANEL_KINDS:
        require(record.panel_seed, f"{subject} needs a panel, not a committee")
    elif record.panel_seed:
        require(attempt.committee, f"{subject}: a panel is drawn only after the committee")
    if record.panel_seed:
        require(attempt.panel_seed in (None, record.panel_seed), f"{subject}: second panel draw")
    limit = get_max_unavailable_count(state)
    require(len(record.unavailable) <= limit, f"{subject}: over {limit} banks are excluded")
    expected = select_verifiers(
        state, attempt.opening.bank, record.unavailable, record.panel_seed, attempt is state.audit
    )
    require(record.verifiers == expected, f"{subject}: the verifiers must be {expected}")


def validate_attestation(state: RingState, attempt: Attempt, attestation: Attestation) -> None:
    """Raise InvalidRecordError unless a verifier or replica signed attestation for attempt."""
    subject = f"attempt {attempt.id}: {type(attestation).__name__} by {attestation.signer!r}"
    parent_digest = state.checkpoints[attempt.opening.parent_id].digest
    require(
        attempt.candidate
        and (attestation.attempt_id, attestation.parent_digest, attestation.digest)
        == (attempt.id, parent_digest, attempt.candidate.digest),
        f"{subject} is for another candidate",
    )
    is_verdict = isinstance(attestation, Verdict)
    require(not is_verdict or attestation.signer in attempt.verifiers, f"{subject}: not a verifier")
    validate_signature(state, attestation, Role.BANK if is_verdict else Role.REPLICA)


def validate_attestations(
    state: RingState, attempt: Attempt, verdicts: Sequence[Verdict], receipts: Sequence[Receipt]
) -> None:
    attestations = [*verdicts, *receipts]
    signers = {attestation.signer for attestation in attestations}
    require(len(signers) == len(attestations), f"attempt {attempt.id}: a member signed twice")
    for attestation in attestations:
        validate_attestation(state, attempt, attestation)


def require_outcome(
    state: RingState, attempt: Attempt, verdicts: Collection[Verdict], expected: Outcome
) -> None:
    outcome = decisions.decide_vote(state, attempt, verdicts)
    require(outcome is expected, f"attempt {attempt.id}: the vote is {outcome}, not {expected}")


def validate_acceptance(state: RingState, record: records.CheckpointAccepted) -> None:
    """P1 and P4: a majority of replicas stored the candidate, and its checks and vote passed."""
    attempt = get_open_attempt(state, record.attempt_id)
    opening, subject = attempt.opening, f"attempt {attempt.id}"
    require(opening.kind is not AttemptKind.REVIEW, f"{subject} is a review")
    if attempt.slot:
        require(state.is_active(attempt.slot.bank), f"{subject}: the author is not active")
    if state.has_rule(LedgerRule.REVIEWS_BEFORE_ACCEPTANCE):
        is_objected = decisions.find_objected_ancestor(state, attempt)
        require(not is_objected, f"{subject} follows a checkpoint that awaits its review")
    validate_attestations(state, attempt, record.verdicts, record.receipts)
    require(
        len(record.receipts) >= state.replica_quorum,
        f"{subject}: {len(record.receipts)} storage receipts, {state.replica_quorum} required",
    )
    is_checked = all(receipt.assessment.passed for receipt in record.receipts)
    require(is_checked, f"{subject}: a server check failed")
    require_outcome(state, attempt, record.verdicts, Outcome.PASSED)
    anomaly = decisions.compute_anomaly(attempt, record.verdicts, record.receipts)
    require(record.anomaly == anomaly, f"{subject}: anomaly is {record.anomaly}, not {anomaly}")
    experts = state.list_experts() if opening.kind is AttemptKind.RELEASE else {}
    require(record.experts == experts, f"{subject} must list {len(experts)} accepted experts")
    selection = (record.base_id, record.pruned_id)
    if state.rules.base_selection == "policy" and opening.kind is not AttemptKind.RELEASE:
        window = {*state.window, attempt.id}
        remaining = window - {record.pruned_id}
        is_valid = record.base_id in remaining and record.pruned_id in {None, *window}
        require(is_valid, f"{subject}: base and pruned {selection} do not fit the window")
    else:
        expected = decisions.rank_window(state, attempt, anomaly)
        require(selection == expected, f"{subject}: base and pruned must be {expected}")


def validate_refusal(state: RingState, record: records.AttemptRefused) -> None:
    """An update is discarded for its content only with signed evidence."""
    attempt = get_open_attempt(state, record.attempt_id)
    validate_attestations(state, attempt, record.verdicts, record.receipts)
    allowed_reasons = set(records.RETRIED_REASONS)
    if attempt.candidate:
        allowed_reasons |= {*records.VOTE_REASONS, RefusalReason.SERVER_CHECK_FAILED}
        if decisions.is_vote_split(state, attempt, record.verdicts):
            allowed_reasons.add(RefusalReason.VOTE_UNDECIDED)
        if attempt.opening.kind is AttemptKind.RELEASE:
            allowed_reasons.add(RefusalReason.RELEASE_CHECK_FAILED)
    elif attempt.slot:
        allowed_reasons |= records.DEFERRED_REASONS | records.STREAM_REASONS
    if attempt.slot and not state.is_active(attempt.slot.bank):
        allowed_reasons.add(RefusalReason.MEMBER_INACTIVE)
    require(record.reason in allowed_reasons, f"attempt {attempt.id}: {record.reason} is no cause")
    if record.reason in records.VOTE_REASONS:
        require_outcome(state, attempt, record.verdicts, Outcome.FAILED)
    if record.reason is RefusalReason.RELEASE_CHECK_FAILED:
        require_outcome(state, attempt, record.verdicts, Outcome.PASSED)
    if record.reason is RefusalReason.SERVER_CHECK_FAILED:
        has_failure = any(not receipt.assessment.passed for receipt in record.receipts)
        require(has_failure, f"attempt {attempt.id}: no receipt shows a failed check")
    if decisions.is_split_review(state, record):
        require_archive(state)


def validate_objection(state: RingState, verdict: Verdict) -> None:
    validate_signature(state, verdict, Role.BANK)
    checkpoint = state.checkpoints.get(verdict.attempt_id)
    subject = f"objection by {verdict.signer!r} to checkpoint {verdict.attempt_id}"
    if checkpoint is None or not decisions.is_reviewable(state, checkpoint):
        raise InvalidRecordError(f"{subject}: the checkpoint is not open to review")
    require(verdict.digest == checkpoint.digest, f"{subject} is for another candidate")
    require(not verdict.assessment.passed, f"{subject} is a passing verdict")
    require(verdict.signer not in checkpoint.objectors, f"{subject} is already recorded")
    require(verdict.signer != checkpoint.bank, f"{subject} is by its author")
    require(
        has_good_reputation(state.members[verdict.signer].penalty), f"{subject}: low reputation"
    )


def validate_review(state: RingState, record: records.ReviewConcluded) -> None:
    attempt = get_open_attempt(state, record.attempt_id)
    require(attempt.opening.kind is AttemptKind.REVIEW, f"attempt {attempt.id} is not a review")
    validate_attestations(state, attempt, record.verdicts, ())
    expected = Outcome.FAILED if record.confirmed else Outcome.PASSED
    require_outcome(state, attempt, record.verdicts, expected)
    if record.confirmed:
        require_archive(state)


def require_archive(state: RingState) -> None:
    require(len(state.archive) == state.archived_count, "a flag cannot be applied to a snapshot")


def validate_flag(state: RingState, checkpoint_id: int) -> None:
    require_archive(state)
    subject = f"checkpoint {checkpoint_id}"
    is_accepted = checkpoint_id in state.checkpoints or checkpoint_id in state.archive
    require(is_accepted, f"{subject} was never accepted; `ringvet checkpoint list` shows the ids")
    target = state.get_checkpoint(checkpoint_id)
    if state.has_rule(LedgerRule.RETRAINING):
        target = find_flag_target(state, target)
    require(target.id, f"{subject} has the initial weights, which no bank trained")
    # A turn that was only rolled back, or flagged with its bank, can still return to the model.
    slot = target.slot
    is_out = (
        target.is_removed and slot.turn in state.removed_turns
        if slot
        else not state.may_score(target)
    )
    require(not is_out, f"{subject} is already flagged")


def validate_bank_flag(state: RingState, names: Collection[str]) -> None:
    require_archive(state)
    for name in names:
        is_bank = name in state.members and state.members[name].identity.role is Role.BANK
        require(is_bank, f"{name!r} is not a bank; `ringvet member list` shows the names")
    require(
        len(set(state.list_members(Role.BANK)) - set(names)) >= MINIMUM_BANK_COUNT,
        f"the bank would be suspended, and at least {MINIMUM_BANK_COUNT} active banks must remain. "
        "Admit another bank first, or flag the turns by their ids",
    )


def validate_certificate(certificate: str, root_certificate: str) -> Identity:
    try:
        return verify_certificate(certificate, root_certificate)
    except InvalidCertificateError as error:
        raise InvalidRecordError(str(error)) from error


def validate_new_key(state: RingState, identity: Identity) -> None:
    """Raise InvalidRecordError if identity has a replaced key, or predates the member's current."""
    member = state.members.get(identity.name)
    is_outdated = member is not None and member.identity.is_newer_than(identity)
    require(
        not is_outdated and identity.public_key not in state.replaced_keys,
        describe_replaced_key(identity),
    )


def describe_replaced_key(identity: Identity) -> str:
    return (
        f"the keys of this request were replaced by newer ones of {identity.name!r}. Ask the "
        "member for a new request."
    )


def validate_command(state: RingState, command: commands.Command) -> None:
    validate_signature(state, command, Role.OPERATOR)
    require(command.command_id not in state.command_ids, "the command is already applied")
    validate_action(state, command.action)


def validate_action(state: RingState, action: commands.Action) -> None:
    match action:
        case commands.AdmitMember():
            identity = validate_certificate(action.certificate, state.root_certificate)
            require(identity.name not in state.members, f"the name {identity.name!r} is taken")
            require(identity.role is not Role.REPLICA, "a replica is admitted by change_replicas")
            if state.has_rule(LedgerRule.UNIQUE_KEYS):
                validate_new_key(state, identity)
        case commands.RotateKey():
            identity = validate_certificate(action.certificate, state.root_certificate)
            role = get_current_role(state, identity.name)
            require(identity.role is role, f"{identity.name!r} has the role {role}")
            if state.has_rule(LedgerRule.UNIQUE_KEYS):
                validate_new_key(state, identity)
        case commands.SetMemberStatus():
            role = get_current_role(state, action.name)
            require(role is not Role.REPLICA, "a replica can only be promoted, moved or removed")
            minimum = {Role.BANK: MINIMUM_BANK_COUNT, Role.OPERATOR: 1}.get(role, 0)
            other_count = len(set(state.list_members(role)) - {action.name})
            is_sufficient = action.status == "active" or other_count >= minimum
            require(is_sufficient, f"at least {minimum} active {role} members must remain")
        case ChangeReplicas():
            require(not (fault := find_change_fault(state, action)), str(fault))
        case AmendCharter():
            require(not (fault := amendments.find_proposal_fault(state, action)), str(fault))
        case commands.FlagCheckpoint():
            validate_flag(state, action.checkpoint_id)
        case commands.FlagBanks():
            require(state.has_rule(LedgerRule.BANK_FLAGS), "the ledger has version 1")
            validate_bank_flag(state, action.names)
        case commands.UpgradeLedger():
            require(action.version > state.version, f"the ledger has version {state.version}")
            require_supported_version(action.version)
        case commands.WithdrawBanks():
            is_allowed = state.has_rule(LedgerRule.PLANNED_WITHDRAWALS)
            require(is_allowed, f"the ledger has version {state.version}")
            validate_bank_flag(state, action.names)


def get_current_role(state: RingState, name: str) -> Role:
    require(name in state.members, f"{name!r} is not a member")
    require(state.members[name].status != "removed", f"{name!r} was removed for good")
    return state.members[name].identity.role
