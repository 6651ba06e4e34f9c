"""The leader puts uploaded experts before a panel, one batch at a time."""

import asyncio
from time import monotonic

import structlog

from ringvet.protocol.experts import decisions
from ringvet.protocol.experts.documents import (
    MAX_BATCH_SIZE,
    ExpertBatch,
    ExpertReference,
    ExpertReview,
    ExpertVerdict,
)
from ringvet.protocol.experts.validation import validate_expert_verdict
from ringvet.protocol.identity import Identity, Role
from ringvet.protocol.order import get_max_unavailable_count
from ringvet.protocol.records import ExpertReviewOpened
from ringvet.protocol.validation import InvalidRecordError
from ringvet.protocol.voting import get_majority
from ringvet.replica.experts.receipts import ExpertReplicator
from ringvet.replica.experts.submission_queue import BATCH_INTERVAL_SECONDS, SubmissionQueue
from ringvet.replica.leader.context import LeaderContext
from ringvet.replica.leader.vote_collector import SILENCE_FACTOR
from ringvet.replica.sessions import BankConnection, SessionRegistry
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.client import ClusterUnavailableError

logger = structlog.get_logger()

POLL_INTERVAL_SECONDS = 0.1


class ExpertReviewer:
    """Silence is never a vote: an undecided expert goes before a new panel without the silent."""

    def __init__(
        self,
        term: LeaderContext,
        sessions: SessionRegistry,
        intake: SubmissionQueue,
        replicator: ExpertReplicator,
    ) -> None:
        self.intake = intake
        self._term, self._sessions, self._replicator = term, sessions, replicator
        self._verdicts: dict[Identity, ExpertVerdict] = {}
        self._silent_banks: list[str] = []
        """The members of the last panel that let it time out."""

    def add_verdict(self, verdict: ExpertVerdict) -> None:
        """Count a bank's first verdict on the open review, and ignore a late one."""
        state = self._term.state
        if (review := state.expert_review) is None or review.id != verdict.review_id:
            return
        if verdict.signer not in {item.signer for item in self._list_verdicts(review)}:
            validate_expert_verdict(state, verdict)
            self._verdicts[state.members[verdict.signer].identity] = verdict

    def _list_verdicts(self, review: ExpertReview) -> list[ExpertVerdict]:
        """Return the verdicts whose signers have not since left or changed their key."""
        return [
            verdict
            for identity, verdict in self._verdicts.items()
            if verdict.review_id == review.id and self._term.state.is_member(identity)
        ]

    async def review_continuously(self) -> None:
        while True:
            try:
                if review := self._term.state.expert_review:
                    await self._collect_verdicts(review)
                    await self._close_review(review)
                else:
                    await asyncio.sleep(BATCH_INTERVAL_SECONDS)
                    await self._open_review()
            except (InvalidRecordError, ClusterUnavailableError) as error:
                logger.warning("expert_review_delayed", error=str(error))
                await asyncio.sleep(BATCH_INTERVAL_SECONDS)

    def _list_unavailable_banks(self) -> list[str]:
        banks = self._term.state.list_members(Role.BANK)
        return [bank for bank in banks if not self._sessions.can_check_experts(bank)]

    def _list_reviewable_experts(self) -> list[ExpertReference]:
        """Return the uploaded experts for which enough banks are connected to decide."""
        state = self._term.state
        live_banks = set(filter(self._sessions.can_check_experts, state.list_members(Role.BANK)))
        majority = get_majority(decisions.count_expert_verifiers(state))
        return [
            expert
            for expert in decisions.list_pending_experts(state)
            if len(live_banks) - (expert.bank in live_banks) >= majority
            and self.intake.has_upload(expert.bank)
        ]

    async def _open_review(self) -> None:
        term, state = self._term, self._term.state
        if not decisions.list_pending_experts(state):
            return
        if len(self._list_unavailable_banks()) > get_max_unavailable_count(state):
            return
        if not (experts := tuple(self._list_reviewable_experts()[:MAX_BATCH_SIZE])):
            return
        receipts = await self._replicator.collect_receipts(ExpertBatch(experts=experts))
        await term.wait_for_handoff_end()
        excluded_banks = dict.fromkeys(self._list_unavailable_banks() + self._silent_banks)
        unavailable, seed = (
            tuple(excluded_banks)[: get_max_unavailable_count(state)],
            term.draw_seed(),
        )
        await term.append_expert_record(
            ExpertReviewOpened(
                experts=experts,
                receipts=receipts,
                panel=decisions.select_expert_panel(state, unavailable, seed),
                unavailable=unavailable,
                panel_seed=seed,
            )
        )

    async def _collect_verdicts(self, review: ExpertReview) -> None:
        """Return once review is decided, cancelled or overdue, or its silent members have died."""
        state, sessions = self._term.state, self._sessions
        start_time, timeouts = monotonic(), self._term.timeouts
        deadline = start_time + timeouts.verdict_timeout_seconds
        event = messages.FollowEvent(expert_review=review.to_bytes())
        assigned_verifiers = {
            bank for expert in review.experts for bank in review.list_verifiers(expert.bank)
        }
        informed: dict[str, BankConnection] = {}
        self._silent_banks = []
        while state.expert_review is review:
            record = decisions.decide_review(state, review, self._list_verdicts(review))
            silent = assigned_verifiers - {verdict.signer for verdict in record.verdicts}
            if not silent or len(record.accepted) + len(record.refused) == len(review.experts):
                return
            if record.accepted or record.refused:
                # One split vote must not hold back the decided experts for the whole timeout.
                wait_seconds = SILENCE_FACTOR * (monotonic() - start_time)
                wait_seconds = max(wait_seconds, timeouts.heartbeat_timeout_seconds)
                deadline = min(deadline, start_time + wait_seconds)
            is_abandoned = not any(
                map(sessions.can_check_experts, silent)
            ) and self._has_substitute(review)
            if is_abandoned or monotonic() >= deadline:
                logger.warning("expert_review_undecided", review_id=review.id, silent=[*silent])
                self._silent_banks = sorted(silent)
                return
            for bank in silent:
                session = sessions.get_session(bank)
                if session and session.has_legitimate_rows and informed.get(bank) is not session:
                    informed[bank] = session
                    session.send(event)
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    def _has_substitute(self, review: ExpertReview) -> bool:
        other_banks = set(self._term.state.list_members(Role.BANK)) - set(review.panel)
        return any(map(self._sessions.can_check_experts, other_banks))

    async def _close_review(self, review: ExpertReview) -> None:
        await self._term.wait_for_handoff_end()
        if self._term.state.expert_review is review:
            record = decisions.decide_review(self._term.state, review, self._list_verdicts(review))
            await self._term.append_expert_record(record)
            for bank, refusal in record.refused.items():
                logger.warning("expert_refused", bank=bank, **refusal.model_dump())
        self.intake.changes.notify()
