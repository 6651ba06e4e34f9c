"""The rules that a record about experts must satisfy."""

from collections.abc import Sequence

from ringvet.protocol import records
from ringvet.protocol.experts import decisions
from ringvet.protocol.experts.documents import (
    ExpertReview,
    ExpertSubmission,
    ExpertVerdict,
    compute_batch_digest,
)
from ringvet.protocol.identity import Role
from ringvet.protocol.ledger_rules import LedgerRule
from ringvet.protocol.order import get_max_unavailable_count
from ringvet.protocol.state import RingState
from ringvet.protocol.statements import Statement
from ringvet.protocol.validation import InvalidRecordError, require, validate_signature


def validate_expert_record(state: RingState, record: records.ExpertRecord) -> None:
    """Raise InvalidRecordError unless record may be appended to the ledger that gave state."""
    require(state.has_rule(LedgerRule.EXPERTS), "the ledger has version 1")
    match record:
        case records.ExpertsSubmitted():
            validate_submissions(state, record)
        case records.ExpertReviewOpened():
            validate_review_opening(state, record)
        case records.ExpertReviewClosed():
            validate_review_closing(state, record)


def require_distinct_signers(statements: Sequence[Statement]) -> None:
    signers = {statement.signer for statement in statements}
    require(len(signers) == len(statements), "a member signed twice")


def validate_submission(state: RingState, submission: ExpertSubmission) -> None:
    """A submission has no other author than its signer, so no bank can write another's expert."""
    validate_signature(state, submission, Role.BANK)
    subject = f"the expert of {submission.signer!r}"
    generation = state.get_expert_generation(submission.signer) + 1
    require(
        submission.generation == generation,
        f"{subject} has generation {submission.generation}, not {generation}",
    )
    require(
        submission.digest or not submission.byte_count,
        f"{subject} has byte_count {submission.byte_count} and no digest",
    )


def validate_submissions(state: RingState, record: records.ExpertsSubmitted) -> None:
    require_distinct_signers(record.submissions)
    for submission in record.submissions:
        validate_submission(state, submission)
        bank = submission.signer
        require(not state.is_expert_in_review(bank), f"an expert of {bank!r} is in review")
    expected = decisions.build_submission_record(state, record.submissions).refused
    require(record.refused == expected, f"the oversized experts are those of {list(expected)}")


def validate_review_opening(state: RingState, record: records.ExpertReviewOpened) -> None:
    """A panel is drawn only for experts that a majority of the replicas have stored."""
    require(state.expert_review is None, "an expert review is still open")
    require(len(set(record.experts)) == len(record.experts), "an expert is listed twice")
    pending = set(decisions.list_pending_experts(state))
    for expert in record.experts:
        require(expert in pending, f"expert {expert.generation} of {expert.bank!r} is not pending")
    require_distinct_signers(record.receipts)
    for receipt in record.receipts:
        is_for_batch = receipt.batch_digest == compute_batch_digest(record.experts)
        require(is_for_batch, f"the receipt of {receipt.signer!r} is for other experts")
        validate_signature(state, receipt, Role.REPLICA)
    require(
        len(record.receipts) >= state.replica_quorum,
        f"{len(record.receipts)} storage receipts, {state.replica_quorum} required",
    )
    limit = get_max_unavailable_count(state)
    require(len(record.unavailable) <= limit, f"over {limit} banks are excluded")
    expected = decisions.select_expert_panel(state, record.unavailable, record.panel_seed)
    require(record.panel == expected, f"the panel must be {expected}")


def get_open_review(state: RingState, review_id: int) -> ExpertReview:
    if state.expert_review is None or state.expert_review.id != review_id:
        raise InvalidRecordError(f"expert review {review_id} is not open")
    return state.expert_review


def validate_expert_verdict(state: RingState, verdict: ExpertVerdict) -> None:
    review = get_open_review(state, verdict.review_id)
    subject = f"expert review {review.id}: the verdict of {verdict.signer!r}"
    require(
        verdict.batch_digest == compute_batch_digest(review.experts)
        and verdict.failures.keys() <= {expert.bank for expert in review.experts},
        f"{subject} is for other experts",
    )
    require(verdict.signer in review.panel, f"{subject}: not a verifier")
    validate_signature(state, verdict, Role.BANK)


def validate_review_closing(state: RingState, record: records.ExpertReviewClosed) -> None:
    review = get_open_review(state, record.review_id)
    require_distinct_signers(record.verdicts)
    for verdict in record.verdicts:
        validate_expert_verdict(state, verdict)
    expected = decisions.decide_review(state, review, record.verdicts)
    require(
        (record.accepted, record.refused) == (expected.accepted, expected.refused),
        f"expert review {review.id}: the verdicts accept {list(expected.accepted)} and refuse "
        f"{ {bank: refusal.reason for bank, refusal in expected.refused.items()} }",
    )
