"""How records, flags and releases change the experts in the ring state."""

from collections.abc import Collection, Sequence

from ringvet.protocol import records
from ringvet.protocol.experts.documents import BankExpert, ExpertReview
from ringvet.protocol.state import RingState


def apply_submissions(state: RingState, record: records.ExpertsSubmitted) -> None:
    for submission in record.submissions:
        bank = submission.signer
        previous, refusal = state.experts.pop(bank, None), record.refused.get(bank)
        state.experts[bank] = BankExpert(
            generation=submission.generation,
            digest=submission.digest,
            byte_count=submission.byte_count,
            status="refused" if refusal else "submitted" if submission.digest else "empty",
            refusal=refusal,
            accepted_digest=previous.accepted_digest if previous else None,
            withdrawal_index=previous.withdrawal_index if previous else 0,
        )


def update_expert(state: RingState, bank: str, **fields: object) -> None:
    """Also move bank to the end, so that an undecided expert cannot keep others from a review."""
    state.experts[bank] = state.experts.pop(bank).model_copy(update=fields)


def apply_review_opening(state: RingState, record: records.ExpertReviewOpened) -> None:
    state.expert_review = ExpertReview(
        run_id=state.run_id, id=state.length, experts=record.experts, panel=record.panel
    )
    for expert in record.experts:
        update_expert(state, expert.bank, status="stored")


def apply_review_closing(state: RingState, record: records.ExpertReviewClosed) -> None:
    state.expert_review = None
    for bank in record.accepted:
        expert = state.experts[bank]
        for release_id in state.releases:
            replaced = state.replaced_experts.setdefault(release_id, {})
            replaced.setdefault(bank, expert.accepted_digest)
        update_expert(state, bank, status="accepted", accepted_digest=expert.digest)
    for bank in sorted(record.refused):
        update_expert(state, bank, status="refused", refusal=record.refused[bank])


def withdraw_experts(state: RingState, banks: Collection[str]) -> None:
    """Withdraw every generation by banks. The other experts of their review get a new one."""
    for bank in filter(state.experts.__contains__, banks):
        if state.is_expert_in_review(bank):
            state.expert_review = None
        update_expert(
            state,
            bank,
            status="withdrawn",
            accepted_digest=None,
            refusal=None,
            withdrawal_index=state.length,
        )
        for replaced in state.replaced_experts.values():
            replaced.pop(bank, None)


def update_release_experts(state: RingState, previous_releases: Sequence[int]) -> None:
    """Call after each record, with the releases that were served before it.

    A release lists the newest experts when it becomes the current one, so a rollback to an older
    release withdraws none. The release of a complete run follows them, since no other will come.
    """
    is_following = state.releases[-1:] != previous_releases[-1:] or state.is_complete()
    fixed_ids = state.releases[:-1] if is_following else state.releases
    for release_id in state.replaced_experts.keys() - fixed_ids:
        del state.replaced_experts[release_id]
