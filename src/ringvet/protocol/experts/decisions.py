"""What the ring state implies for experts: a review's panel, its outcome, and what is retained."""

from collections import Counter
from collections.abc import Collection, Iterable, Sequence

from ringvet.protocol.experts.documents import (
    ExpertFailure,
    ExpertReference,
    ExpertRefusal,
    ExpertReview,
    ExpertSubmission,
    ExpertVerdict,
)
from ringvet.protocol.identity import Role
from ringvet.protocol.order import choose_verifiers, shuffle_banks
from ringvet.protocol.records import ExpertReviewClosed, ExpertsSubmitted
from ringvet.protocol.state import RingState
from ringvet.protocol.voting import Outcome, compute_panel_size, count_majority_vote


def build_submission_record(
    state: RingState, submissions: Sequence[ExpertSubmission]
) -> ExpertsSubmitted:
    """Return the record of submissions, which refuses those over max_expert_bytes."""
    limit = state.rules.max_expert_bytes
    refusals = {
        item.signer: ExpertRefusal(
            reason="oversized",
            detail=f"the expert has {item.byte_count:,} bytes; max_expert_bytes is {limit:,}",
        )
        for item in submissions
        if item.byte_count > limit
    }
    return ExpertsSubmitted(submissions=tuple(submissions), refused=refusals)


def list_pending_experts(state: RingState) -> list[ExpertReference]:
    """Return the undecided experts of active banks, the one that has waited longest first."""
    return [
        ExpertReference(bank=bank, generation=expert.generation, digest=expert.digest)
        for bank, expert in state.experts.items()
        if expert.is_pending and expert.digest and state.is_active(bank)
    ]


def count_distrusted_experts(state: RingState, authors: Iterable[str]) -> int:
    """Return how many of the experts of authors may be malicious. A former bank keeps its own."""
    return state.rules.count_malicious_banks(len({*state.list_members(Role.BANK), *authors}))


def count_expert_verifiers(state: RingState) -> int:
    return compute_panel_size(state.rules, len(state.list_members(Role.BANK)) - 1)


def select_expert_panel(
    state: RingState, unavailable: Collection[str], panel_seed: str
) -> tuple[str, ...]:
    banks, size = state.list_members(Role.BANK), count_expert_verifiers(state) + 1
    return choose_verifiers(shuffle_banks(banks, panel_seed), banks, size, set(unavailable))


def decide_review(
    state: RingState, review: ExpertReview, verdicts: Sequence[ExpertVerdict]
) -> ExpertReviewClosed:
    """Return the record that closes review with verdicts. An inactive bank's expert waits."""
    failures = {verdict.signer: verdict.failures for verdict in verdicts}
    accepted, refused = [], {}
    for author in filter(state.is_active, (expert.bank for expert in review.experts)):
        verifiers = review.list_verifiers(author)
        votes = {bank: author not in failures[bank] for bank in verifiers if bank in failures}
        outcome = count_majority_vote(verifiers, votes)
        if outcome is Outcome.PASSED:
            accepted.append(author)
        elif outcome is Outcome.FAILED:
            refused[author] = select_refusal(
                failures[bank][author] for bank, passed in votes.items() if not passed
            )
    return ExpertReviewClosed(
        review_id=review.id, verdicts=tuple(verdicts), accepted=tuple(accepted), refused=refused
    )


def select_refusal(failures: Iterable[ExpertFailure]) -> ExpertRefusal:
    """Return the most frequent failure. Honest verifiers describe one defect in the same words."""
    ((failure, _),) = Counter(failures).most_common(1)
    return ExpertRefusal(reason=failure.reason, detail=failure.detail)


def list_servable_experts(state: RingState) -> set[str]:
    """Return the digests that a bank may download: accepted, in a served release or in review."""
    digests = {expert.accepted_digest for expert in state.experts.values()}
    digests.update(digest for item in state.replaced_experts.values() for digest in item.values())
    if state.expert_review:
        digests.update(expert.digest for expert in state.expert_review.experts)
    return set(filter(None, digests))


def list_durable_experts(state: RingState) -> set[str]:
    """Return the digests that every replica must hold."""
    stored = (expert.digest for expert in state.experts.values() if expert.status == "stored")
    return list_servable_experts(state).union(filter(None, stored))
