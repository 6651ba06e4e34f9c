"""What the ring state implies: the outcome of a vote, the risk, the base and the next attempt."""

from collections.abc import Iterable, Sequence
from statistics import median

from ringvet.protocol.identity import Role
from ringvet.protocol.ledger_rules import LedgerRule
from ringvet.protocol.order import get_max_unavailable_count
from ringvet.protocol.records import AttemptKind, AttemptRefused, Record, RefusalReason
from ringvet.protocol.state import Attempt, Checkpoint, RingState
from ringvet.protocol.statements import Receipt, Verdict
from ringvet.protocol.voting import (
    MAX_DISSENT_COUNT,
    Outcome,
    compute_panel_size,
    count_committee_vote,
    count_majority_vote,
    get_decisive_count,
    get_majority,
    has_good_reputation,
)

PANEL_KINDS = frozenset({AttemptKind.RELEASE, AttemptKind.REVIEW})
AUDIT_RETRY_TURNS = 8


def get_votes(verdicts: Iterable[Verdict]) -> dict[str, bool]:
    return {verdict.signer: verdict.assessment.passed for verdict in verdicts}


def can_appeal(state: RingState, author: str | None) -> bool:
    """Return whether the ring is large enough for a panel that outnumbers the committee."""
    is_author_active = author is not None and state.is_active(author)
    eligible_count = len(state.active_names[Role.BANK]) - is_author_active
    return compute_panel_size(state.rules, eligible_count) > state.rules.committee_size


def is_panel_required(state: RingState) -> bool:
    """Return whether adjacent malicious banks could decide a committee's vote in every lap.

    Ledger versions below 4 let such a committee decide.
    """
    rules = state.rules
    malicious_count = rules.count_malicious_banks(len(state.active_names[Role.BANK]))
    return (
        state.has_rule(LedgerRule.PANELS_IN_FIXED_ORDER)
        and rules.order == "fixed"
        and malicious_count >= get_decisive_count(rules.committee_size)
    )


def can_reach_quorum(state: RingState, non_voting_count: int) -> bool:
    """Return whether the other banks can pass any author's candidate or expert."""
    eligible_count = len(state.active_names[Role.BANK]) - 1
    verifier_count = max(
        compute_panel_size(state.rules, eligible_count),
        min(state.rules.committee_size, eligible_count),
    )
    spare_count = eligible_count - get_majority(verifier_count)
    return non_voting_count <= min(spare_count, get_max_unavailable_count(state))


def decide_vote(state: RingState, attempt: Attempt, verdicts: Iterable[Verdict]) -> Outcome:
    """Return the outcome of verdicts. No candidate passes without the next bank's verdict."""
    votes = get_votes(verdicts)
    if attempt.panel:
        outcome = count_majority_vote(attempt.panel, votes)
    elif not attempt.committee:
        return Outcome.UNDECIDED
    elif can_appeal(state, attempt.opening.bank):
        is_second_attempt = attempt.slot and attempt.slot.turn in state.outvoted_turns
        if is_second_attempt or is_panel_required(state):
            return Outcome.CONTESTED
        low_reputation_banks = {
            name for name in votes if not has_good_reputation(state.members[name].penalty)
        }
        outcome = count_committee_vote(attempt.committee, votes, low_reputation_banks)
    else:
        outcome = count_majority_vote(attempt.committee, votes)
    if outcome is Outcome.PASSED and attempt.committee and attempt.committee[0] not in votes:
        return Outcome.UNDECIDED
    return outcome


def is_vote_split(state: RingState, attempt: Attempt, verdicts: Sequence[Verdict]) -> bool:
    """Return whether a majority of the verifiers has voted, on both sides, without a decision."""
    verifiers = attempt.panel or attempt.committee
    votes = [vote for name, vote in get_votes(verdicts).items() if name in verifiers]
    return (
        len(votes) >= get_majority(len(verifiers))
        and len(set(votes)) == 2
        and decide_vote(state, attempt, verdicts) is Outcome.UNDECIDED
    )


def is_split_review(state: RingState, record: Record) -> bool:
    """Return whether record refuses the open review as undecided, which rolls its turn back.

    Ledger versions below 4 kept the turn, and so counted silence as a pass.
    """
    return (
        state.has_rule(LedgerRule.SPLIT_REVIEW_ROLLBACKS)
        and isinstance(record, AttemptRefused)
        and record.reason is RefusalReason.VOTE_UNDECIDED
        and (attempt := state.find_attempt(record)) is not None
        and attempt.opening.kind is AttemptKind.REVIEW
    )


def compute_anomaly(
    attempt: Attempt, verdicts: Sequence[Verdict], receipts: Sequence[Receipt]
) -> float:
    """Return the larger of the replicas' score and the median score of the deciding verifiers."""
    verifiers = attempt.panel or attempt.committee
    scores = [verdict.assessment.score for verdict in verdicts if verdict.signer in verifiers]
    return max(median(scores), *(receipt.assessment.score for receipt in receipts))


def compute_risks(anomalies: dict[int, float]) -> dict[int, float]:
    """Return anomaly + age for checkpoints given in order of acceptance."""
    return {
        checkpoint_id: anomaly + age
        for age, (checkpoint_id, anomaly) in enumerate(reversed(anomalies.items()))
    }


def get_window_anomalies(state: RingState) -> dict[int, float]:
    return {item: state.checkpoints[item].anomaly for item in state.window}


def find_base_id(state: RingState) -> int | None:
    """Return the checkpoint that the next turn starts from, or None if a restore is due."""
    if state.tip.id not in state.window:
        return None
    if state.rules.base_selection == "policy":
        return state.tip.id
    risks = compute_risks(get_window_anomalies(state))
    return min(risks, key=risks.__getitem__)


def rank_window(state: RingState, attempt: Attempt, anomaly: float) -> tuple[int, int | None]:
    """Return the lowest-risk checkpoint and the one to prune once attempt is accepted."""
    if attempt.opening.kind is AttemptKind.RELEASE:
        return attempt.opening.parent_id, None
    risks = compute_risks(get_window_anomalies(state) | {attempt.id: anomaly})
    is_full = len(risks) > state.rules.window_size
    pruned_id = max(risks, key=risks.__getitem__) if is_full else None
    return min(risks, key=risks.__getitem__), pruned_id


def is_reviewable(state: RingState, checkpoint: Checkpoint) -> bool:
    """Return whether checkpoint awaits no panel's verdict yet and can be served to one."""
    return (
        checkpoint.bank is not None
        and not checkpoint.judged_by_panel
        and checkpoint.id in state.window
        and checkpoint.parent_id in state.window
    )


def find_objected_checkpoint(state: RingState) -> Checkpoint | None:
    """Return the oldest checkpoint to which enough banks object to require a review."""
    for checkpoint_id in state.window:
        checkpoint = state.checkpoints[checkpoint_id]
        # From version 4, only a dismissed review withdraws an objection: see apply_review.
        count = sum(
            state.has_rule(LedgerRule.LASTING_OBJECTIONS)
            or has_good_reputation(state.members[name].penalty)
            for name in checkpoint.objectors
        )
        if count > MAX_DISSENT_COUNT and is_reviewable(state, checkpoint):
            return checkpoint
    return None


def find_required_attempt(state: RingState) -> tuple[AttemptKind, Checkpoint | None] | None:
    """Return the kind and source of the attempt that must precede any turn or release."""
    if find_base_id(state) is None:
        return AttemptKind.RESTORE, None
    if objected := find_objected_checkpoint(state):
        return AttemptKind.REVIEW, objected
    if state.replay_queue:
        return AttemptKind.REPLAY, state.checkpoints[state.replay_queue[0]]
    return None


def find_objected_ancestor(state: RingState, attempt: Attempt) -> Checkpoint | None:
    """Return a checkpoint whose review must precede the acceptance of attempt.

    A release must not contain it. A turn must not prune its parent, which the panel needs.
    """
    objected = find_objected_checkpoint(state)
    if objected is None:
        return None
    if attempt.opening.kind is AttemptKind.RELEASE:
        return objected if objected.id < attempt.id else None
    _, pruned_id = rank_window(state, attempt, anomaly=0.0)
    return objected if attempt.slot and pruned_id == objected.parent_id else None


def is_run_complete(state: RingState) -> bool:
    """Return whether every lap is trained, the tip is released and no review is due."""
    return state.is_complete() and find_objected_checkpoint(state) is None


def find_release_failure(state: RingState) -> str | None:
    """Return why the ring must pause, if it has trained long enough without a release passing."""
    rules = state.rules
    if not state.is_scheduled(state.slots[0]):
        turn_count, limit = state.extra_turn_count, rules.max_extra_turns
    else:
        turn_count = state.failed_audit_count * AUDIT_RETRY_TURNS
        limit = rules.release_interval_turns + rules.max_extra_turns
    if turn_count < limit:
        return None
    return (
        f"no release passed its audit in {turn_count} extra turns. Flag the cause and run "
        "`ringvet consortium resume`, or accept a worse model with "
        "`ringvet checkpoint reset-reference`"
    )


def is_release_due(state: RingState, ignored_turn_count: int = 0, is_late: bool = False) -> bool:
    """Return whether the tip should be proposed as a release before the next turn.

    Up to ignored_turn_count pending retraining turns do not count. is_late says that
    release_interval_seconds have passed on the caller's clock.
    """
    return (
        not state.audit
        and _has_release_interval_elapsed(state, is_late)
        and state.tip.digest not in state.unreleasable_digests
        and state.count_retraining_turns() <= ignored_turn_count
    )


def _has_release_interval_elapsed(state: RingState, is_late: bool) -> bool:
    if state.tip.id == state.audit_origin_id or not state.tip.height:
        return False
    if state.audit_origin_id not in state.lineage:
        return True
    turn_count = state.tip.height - state.checkpoints[state.audit_origin_id].height
    if not state.is_scheduled(state.slots[0]):
        return state.extra_turn_count == 0 or turn_count >= AUDIT_RETRY_TURNS
    released_id = state.release.parent_id if state.release else 0
    if released_id != state.audit_origin_id and turn_count >= AUDIT_RETRY_TURNS:
        return True
    # A slow ring must still repair the model between two audits.
    return turn_count >= state.rules.release_interval_turns or (
        is_late and turn_count >= AUDIT_RETRY_TURNS
    )
