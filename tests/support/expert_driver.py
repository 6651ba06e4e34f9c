"""Builds the records about experts in memory, for tests of the ring state fold."""

from ringvet.protocol import records
from ringvet.protocol.experts import decisions
from ringvet.protocol.experts.documents import (
    MAX_BATCH_SIZE,
    ExpertFailure,
    ExpertReceipt,
    ExpertSubmission,
    ExpertVerdict,
    compute_batch_digest,
)
from tests.support.ring_driver import REPLICAS, RUN_ID, RingDriver, create_digest, get_member

FORMAT_FAILURE = ExpertFailure(reason="format", detail="a tensor holds NaN")


class ExpertDriver(RingDriver):
    def build_submission(self, bank, **overrides):
        generation = self.state.get_expert_generation(bank) + 1
        fields = {
            "generation": generation,
            "digest": create_digest(bank, generation),
            "byte_count": 9,
        }
        return ExpertSubmission.create(get_member(bank), RUN_ID, **(fields | overrides))

    def build_submissions(self, banks, **overrides):
        submissions = [self.build_submission(bank, **overrides) for bank in banks]
        return decisions.build_submission_record(self.state, submissions)

    def build_review_opening(self, experts=None, replicas=REPLICAS[:2], unavailable=()):
        experts = experts or decisions.list_pending_experts(self.state)[:MAX_BATCH_SIZE]
        seed, digest = create_digest("panel", self.state.length), compute_batch_digest(experts)
        return records.ExpertReviewOpened(
            experts=experts,
            receipts=[
                ExpertReceipt.create(get_member(name), RUN_ID, batch_digest=digest)
                for name in replicas
            ],
            panel=decisions.select_expert_panel(self.state, unavailable, seed),
            unavailable=unavailable,
            panel_seed=seed,
        )

    def build_expert_verdict(self, bank, failures=None, **overrides):
        review = self.state.expert_review
        fields = {
            "review_id": review.id,
            "batch_digest": compute_batch_digest(review.experts),
            "failures": failures or {},
        }
        return ExpertVerdict.create(get_member(bank), RUN_ID, **(fields | overrides))

    def build_review_closing(self, failing=(), silent=()):
        """The banks in failing fail every expert."""
        review = self.state.expert_review
        failures = {expert.bank: FORMAT_FAILURE for expert in review.experts}
        verdicts = [
            self.build_expert_verdict(bank, failures if bank in failing else {})
            for bank in review.panel
            if bank not in silent and self.state.is_active(bank)
        ]
        return decisions.decide_review(self.state, review, verdicts)

    def open_review(self, banks):
        self.append(self.build_submissions(banks))
        self.append(self.build_review_opening())
        return self.state.expert_review

    def accept_experts(self, banks):
        """Accept the next generation of each of banks, and return the digests by bank."""
        self.open_review(banks)
        self.append(self.build_review_closing())
        return {bank: self.state.experts[bank].digest for bank in banks}
