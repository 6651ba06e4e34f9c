"""Runs one attempt from its opening to its decision."""

import asyncio
from collections.abc import Mapping
from functools import partial
from time import monotonic

import structlog
import torch

from ringvet.concurrency import run_until_first_completes
from ringvet.model.weights import Weights
from ringvet.protocol import records
from ringvet.protocol.decisions import compute_anomaly, find_objected_ancestor, rank_window
from ringvet.protocol.owed_turns import get_requeued_deferral_count
from ringvet.protocol.records import AttemptKind, RefusalReason
from ringvet.protocol.state import Attempt
from ringvet.protocol.statements import Verdict
from ringvet.protocol.voting import Outcome
from ringvet.replica.history import EvidenceLog, create_report, create_reports
from ringvet.replica.leader.candidates import CandidateBuilder
from ringvet.replica.leader.context import LeaderContext
from ringvet.replica.leader.training import AttemptFailedError, TrainingStream
from ringvet.replica.leader.vote_collector import VoteCollector
from ringvet.replica.store import STORAGE_ERRORS, CheckpointStore
from ringvet.vetting.context import describe_failed_check, get_baseline_id
from ringvet.vetting.policy import Policy, WindowEntry
from ringvet.vetting.release import ReleaseQuality, assess_release_quality

logger = structlog.get_logger()

STORAGE_RETRY_SECONDS = 0.5


class AttemptRunner:
    """The one gate at which a candidate is accepted or refused. It runs one attempt at a time."""

    def __init__(
        self,
        term: LeaderContext,
        store: CheckpointStore,
        builder: CandidateBuilder,
        policy: Policy,
        evidence: EvidenceLog,
    ) -> None:
        self.stream: TrainingStream | None = None
        self.collector: VoteCollector | None = None
        self._term, self._store, self._builder, self._policy = term, store, builder, policy
        self._evidence = evidence
        self._is_device_full = False

    async def run_new_attempt(self, opening: records.AttemptOpened, read_length: int) -> None:
        if opening.kind is AttemptKind.TRAIN and opening.bank:
            # The bank may call Train as soon as the record is applied, before the append returns.
            self.stream = TrainingStream(opening.bank)
        try:
            await self._term.append(opening, read_length)
            if attempt := self._term.state.attempt:
                await self.run_attempt(attempt, {})
        finally:
            self._close_stream()

    async def resume_attempt(self, attempt: Attempt) -> None:
        """Finish vetting a sealed attempt that an earlier term left open, or refuse it."""
        if attempt.candidate is None:
            await self._refuse(attempt, RefusalReason.INTERRUPTED, "the leader changed")
        else:
            await self.run_attempt(attempt, {})

    def _close_stream(self) -> None:
        if self.stream:
            self.stream.closed.set()
            self.stream = None

    async def run_attempt(self, attempt: Attempt, coefficients: Mapping[int, float]) -> None:
        """Seal and decide an open attempt. Only an unsealed release has coefficients."""
        # A step that a command superseded is repeated, and banks send a leader each verdict once.
        if self.collector is None or self.collector.attempt is not attempt:
            is_release = attempt.opening.kind is AttemptKind.RELEASE
            baseline_id = get_baseline_id(attempt.opening.context) if is_release else None
            panel_seed = self._evidence.get_panel_seed(baseline_id)
            self.collector = VoteCollector(self._term, attempt, panel_seed)
        try:
            # An operator's flag closes the attempt from outside.
            await run_until_first_completes(
                self._seal_and_decide(self.collector, coefficients),
                self._term.log.wait_until_closed(attempt),
            )
        finally:
            if attempt.id not in self._term.state.open_attempts:
                self.collector = None

    async def _seal_and_decide(
        self, collector: VoteCollector, coefficients: Mapping[int, float]
    ) -> None:
        term, attempt = self._term, collector.attempt
        try:
            if attempt.candidate:
                term.set_activity(f"the candidate of attempt {attempt.id} from a peer")
                await self._store.cache.get_weights(attempt.candidate.digest)
                # No receipt can arrive if only a dead leader has the summary.
                if summary_digest := attempt.candidate.artifacts.get(records.STREAM_SUMMARY):
                    await self._store.store_object(summary_digest)
            elif self.stream:
                await term.append(await self._builder.train(term, attempt, self.stream))
            else:
                await term.append(
                    await self._builder.derive_candidate(term.state, attempt, coefficients)
                )
        except AttemptFailedError as error:
            reason, detail = error.reason, error.detail
            if reason is RefusalReason.DISCONNECTED:
                # If every connection was reset, the other banks' sessions close meanwhile.
                await asyncio.sleep(term.timeouts.heartbeat_interval_seconds / 4)
                if term.sessions.has_link_outage():
                    reason, detail = RefusalReason.INTERRUPTED, "the leader had a link outage"
            elif reason is RefusalReason.TIMEOUT and attempt.slot:
                # A takeover resets the Requeuer's backoffs, so requeued turns would repeat it.
                is_requeued = attempt.slot.deferral_count == get_requeued_deferral_count(term.state)
                if not is_requeued:
                    term.sessions.record_turn_timeout(attempt.slot.bank)
            await self._refuse(attempt, reason, detail)
            return
        except STORAGE_ERRORS as error:
            await asyncio.sleep(0 if attempt.candidate else STORAGE_RETRY_SECONDS)
            await self._refuse(attempt, RefusalReason.CANDIDATE_LOST, str(error))
            return
        except torch.OutOfMemoryError as error:
            if self._is_device_full:  # The process ends, and another replica takes over.
                raise
            self._is_device_full = True
            await self._refuse(attempt, RefusalReason.INTERRUPTED, f"the leader's device: {error}")
            return
        self._is_device_full = False
        self._close_stream()
        started_at = monotonic()
        preloading = asyncio.create_task(self._preload_base(collector))
        try:
            outcome = await collector.decide()
        finally:
            preloading.cancel()  # Not awaited, since a verdict could then change the outcome.
        term.phase_seconds["vet"] = monotonic() - started_at
        if outcome is Outcome.UNDECIDED:
            detail = (
                f"{len(collector.verdicts)} verdicts are split and the other verifiers are silent"
            )
            await self._refuse(attempt, RefusalReason.VOTE_UNDECIDED, detail, collector)
        elif attempt.opening.kind is AttemptKind.REVIEW:
            await term.append(
                records.ReviewConcluded(
                    attempt_id=attempt.id,
                    confirmed=outcome is Outcome.FAILED,
                    verdicts=collector.verdicts,
                )
            )
        elif outcome is Outcome.FAILED:
            await self._refuse_candidate(collector)
        elif attempt.slot and not term.state.is_active(attempt.slot.bank):
            await self._refuse(attempt, RefusalReason.MEMBER_INACTIVE, "the author left the ring")
        elif attempt.opening.kind is AttemptKind.RELEASE:
            await self._decide_release(collector)
        else:
            await self._accept(collector, collector.verdicts)

    async def _preload_base(self, collector: VoteCollector) -> None:
        """Waits for a receipt, since the delta's compression needs the cores until then."""
        if (attempt := collector.attempt).slot and attempt.candidate:
            await self._term.log.changes.wait_until(lambda: collector.receipts)
            await self._builder.preload_base(attempt.candidate.digest)

    async def _decide_release(self, collector: VoteCollector) -> None:
        """Accept a release that won its vote, unless the panel's figures show that it is worse."""
        state, attempt, verdicts = self._term.state, collector.attempt, collector.verdicts
        await self._evidence.load_updates()
        history, reports = self._evidence.build_history(state), create_reports(state, verdicts)
        problem = await asyncio.to_thread(
            self._policy.check_release, history, attempt.opening.context, reports
        )
        if problem:
            await self._refuse(attempt, RefusalReason.RELEASE_CHECK_FAILED, problem, collector)
        else:
            config = self._policy.settings.vetting
            quality = await asyncio.to_thread(assess_release_quality, config, history, reports)
            await self._accept(collector, verdicts, quality)

    async def _accept(
        self,
        collector: VoteCollector,
        verdicts: tuple[Verdict, ...],
        quality: ReleaseQuality | None = None,
    ) -> None:
        state, attempt, receipts = self._term.state, collector.attempt, collector.receipts
        if objected := find_objected_ancestor(state, attempt):
            detail = f"checkpoint {objected.id} must be reviewed first"
            await self._refuse(attempt, RefusalReason.INTERRUPTED, detail)
            return
        anomaly = compute_anomaly(attempt, verdicts, receipts)
        base_id, pruned_id = rank_window(state, attempt, anomaly)
        if state.rules.base_selection == "policy" and attempt.opening.bank:
            base_id, pruned_id = await self._select_base(attempt) or (base_id, pruned_id)
        logger.info("checkpoint_accepted", attempt_id=attempt.id, anomaly=anomaly)
        await self._term.append(
            records.CheckpointAccepted(
                attempt_id=attempt.id,
                anomaly=anomaly,
                verdicts=verdicts,
                receipts=receipts,
                base_id=base_id,
                pruned_id=pruned_id,
                experts=state.list_experts() if attempt.opening.kind is AttemptKind.RELEASE else {},
                is_quality_established=quality.is_established if quality else False,
                shortfall=quality.shortfall if quality else "",
            )
        )

    async def _select_base(self, attempt: Attempt) -> tuple[int, int | None] | None:
        """Let a comparison policy rank the window, with the candidate last."""
        state, loop = self._term.state, asyncio.get_running_loop()
        assert attempt.candidate is not None

        def load_weights(digest: str) -> Weights:
            loading = self._store.cache.get_weights(digest)
            return asyncio.run_coroutine_threadsafe(loading, loop).result()

        window = [state.checkpoints[item] for item in state.window]
        rows = [(item.id, item.digest, item.parent_id) for item in window]
        rows.append((attempt.id, attempt.candidate.digest, attempt.opening.parent_id))
        entries = [
            WindowEntry(
                checkpoint_id,
                partial(load_weights, digest),
                partial(load_weights, state.checkpoints[parent_id or 0].digest),
            )
            for checkpoint_id, digest, parent_id in rows
        ]
        return await asyncio.to_thread(self._policy.select_base, entries)

    async def _refuse_candidate(self, collector: VoteCollector) -> None:
        attempt = collector.attempt
        if collector.has_failed_check:
            reason = RefusalReason.SERVER_CHECK_FAILED
            assessments = (receipt.assessment for receipt in collector.receipts)
            worst = create_report(max(assessments, key=lambda item: item.score))
            detail = describe_failed_check(worst)
        else:
            reason = RefusalReason.COMMITTEE_VOTE_FAILED
            if attempt.panel:
                reason = RefusalReason.PANEL_VOTE_FAILED
            fail_count = sum(not verdict.assessment.passed for verdict in collector.verdicts)
            detail = f"{fail_count} of {len(collector.verdicts)} verdicts failed it"
        await self._refuse(attempt, reason, detail, collector)

    async def _refuse(
        self,
        attempt: Attempt,
        reason: RefusalReason,
        detail: str,
        collector: VoteCollector | None = None,
    ) -> None:
        logger.warning("attempt_refused", attempt_id=attempt.id, reason=reason, detail=detail)
        await self._term.append(
            records.AttemptRefused(
                attempt_id=attempt.id,
                reason=reason,
                detail=detail[:500],
                verdicts=collector.verdicts if collector else (),
                receipts=collector.receipts if collector else (),
            )
        )
