"""The leader's loop: decides what the ring does next."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import replace
from math import inf
from time import monotonic

import structlog

from ringvet.concurrency import run_until_first_completes
from ringvet.ledger.ledger import LeadershipLostError
from ringvet.protocol import records
from ringvet.protocol.amendments.documents import AmendmentEnacted
from ringvet.protocol.amendments.rules import find_enactment
from ringvet.protocol.continuous import is_lap_plan_due, is_release_postponed
from ringvet.protocol.decisions import find_required_attempt, is_release_due, is_run_complete
from ringvet.protocol.order import get_max_unavailable_count
from ringvet.protocol.state import Slot
from ringvet.protocol.statements import Receipt, Verdict
from ringvet.protocol.status import Activity
from ringvet.protocol.validation import InvalidRecordError
from ringvet.replica.history import EvidenceLog
from ringvet.replica.leader.attempts import AttemptRunner
from ringvet.replica.leader.candidates import CandidateBuilder
from ringvet.replica.leader.context import LeaderContext
from ringvet.replica.leader.lap_starter import LapStarter
from ringvet.replica.leader.next_record import choose_next_record, consult_policy
from ringvet.replica.leader.requeueing import Requeuer
from ringvet.replica.leader.vote_collector import VoteCollector
from ringvet.replica.sessions import LINK_OUTAGE_TIMEOUT_FACTOR
from ringvet.replica.store import CheckpointStore
from ringvet.vetting.policy import Policy

logger = structlog.get_logger()

POLL_INTERVAL_SECONDS = 0.25


class Coordinator:
    """Keeps no state that a successor needs: every step follows from the ledger."""

    def __init__(
        self,
        term: LeaderContext,
        policy: Policy,
        evidence: EvidenceLog,
        store: CheckpointStore,
        builder: CandidateBuilder,
    ) -> None:
        self.term = term
        self.attempts = AttemptRunner(term, store, builder, policy, evidence)
        self._audit_term = replace(term, phase_seconds={})  # With an activity of its own, too.
        self._audits = AttemptRunner(self._audit_term, store, builder, policy, evidence)
        self._release_coefficients: Mapping[int, float] | None = None
        self._policy, self._evidence = policy, evidence
        self._store, self._builder = store, builder
        self.requeuer = Requeuer(term)
        self.lap_starter = LapStarter(term)
        self._started_at = self._proposed_at = monotonic()
        self._majority_absent_at = -inf
        self._rejoin_tip_id = 0
        self._rejoin_seconds: dict[str, float] = {}
        """By bank, how long the end of the run has waited for it at that tip."""

    async def run(self) -> None:
        """Lead until cancelled. Raises LeadershipLostError when an append is fenced off."""
        self._builder.forget_last_step()
        if self.term.state.version < records.FIRST_ROLLING_VERSION:
            await self.term.append(records.LedgerUpgraded(version=records.FIRST_ROLLING_VERSION))
        await run_until_first_completes(
            self._repeat_step(self.run_step),
            self._repeat_step(self.run_audit),
            self.term.sessions.inform_banks(),
        )

    def get_audit_activity(self) -> Activity | None:
        return self._audit_term.get_activity() if self.term.state.audit else None

    def find_vote_collector(self, attempt_id: int) -> VoteCollector | None:
        collectors = filter(None, (self.attempts.collector, self._audits.collector))
        return next(
            (collector for collector in collectors if collector.attempt.id == attempt_id), None
        )

    async def add_verdict(self, verdict: Verdict) -> None:
        """Count a verdict on an open candidate, or record a failing late one as an objection."""
        if verdict.attempt_id in self.term.state.open_attempts:
            if (collector := self.find_vote_collector(verdict.attempt_id)) is None:
                raise LeadershipLostError("the vote is not open yet")
            collector.add(verdict)
        elif not verdict.assessment.passed:
            await self.term.append(records.ObjectionRaised(verdict=verdict))

    async def add_receipt(self, receipt: Receipt) -> None:
        """Count a receipt for an open candidate, and ignore a late one."""
        if collector := self.find_vote_collector(receipt.attempt_id):
            collector.add(receipt)

    async def _repeat_step(self, run_step: Callable[[], Awaitable[None]]) -> None:
        while True:
            try:
                await run_step()
            except InvalidRecordError as error:
                # An operator's command was appended between this step's read and its append.
                logger.warning("step_superseded", error=str(error))
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def run_audit(self) -> None:
        """Wait until a release is open, and run it to its decision."""
        while (audit := self.term.state.audit) is None:
            await self.term.log.changes.wait()
        coefficients, self._release_coefficients = self._release_coefficients, None
        if coefficients is None:
            await self._audits.resume_attempt(audit)
        else:
            self._audit_term.set_activity(f"the sum of {len(coefficients)} deltas")
            await self._audits.run_attempt(audit, coefficients)

    async def run_step(self) -> None:
        """Append one record, run any attempt but a release to its decision, or wait briefly."""
        state = self.term.state
        if state.attempt:
            await self.attempts.resume_attempt(state.attempt)
        elif enactment := self._find_due_enactment():
            await self.term.append(enactment)
        elif is_lap_plan_due(state):
            lap = state.planned_lap + 1
            await self.term.append(records.LapPlanned(lap=lap, seed=self.term.draw_lap_seed(lap)))
        elif state.pause_reason is not None:
            self._builder.forget_last_step()
            await self._wait(f"an operator to resume the ring ({state.pause_reason})")
        elif state.audit and state.is_audit_awaited():
            await self._wait(f"the audit of release {state.audit.id}")
        elif owed_turn := self.requeuer.find_due_turn():
            logger.info("turn_requeued", bank=owed_turn.bank, lap=owed_turn.lap)
            await self.requeuer.requeue_turn(owed_turn)
        elif is_run_complete(state) or is_release_postponed(state):
            self._builder.forget_last_step()
            if state.rules.is_continuous:
                await self._await_new_rows()
            else:
                await self._wait("nothing: every lap is trained and the model is released")
        elif awaited_banks := self._list_awaited_banks():
            is_any_alive = any(map(self.term.sessions.is_alive, awaited_banks))
            await self._wait("a connection" + " or rows" * is_any_alive, awaited_banks)
        else:
            await self._open_next_attempt()

    def _find_due_enactment(self) -> AmendmentEnacted | None:
        """A review or a restore that is due is judged under the settings of its turn."""
        state = self.term.state
        enactment = find_enactment(state)
        is_delayed = enactment and state.pause_reason is None and find_required_attempt(state)
        return None if is_delayed else enactment

    async def _wait(
        self, awaiting: str, banks: list[str] | None = None, deadline: float | None = None
    ) -> None:
        self.term.set_activity(awaiting, banks, deadline)
        await self.term.log.changes.wait(POLL_INTERVAL_SECONDS)

    async def _await_new_rows(self) -> None:
        lap, self._proposed_at = self.lap_starter.schedule_lap(), monotonic()
        if lap is None:
            cause = ", since no release passed its audit" * bool(self.term.state.failed_audit_count)
            await self._wait(f"new rows or labels at any bank{cause}")
        elif lap.start_time > monotonic():
            await self._wait("the next lap, to train new rows", lap.claimants, lap.start_time)
        else:
            await self.lap_starter.start_lap(lap.claimants)

    def _list_awaited_banks(self) -> list[str]:
        state, sessions = self.term.state, self.term.sessions
        if len(banks := sessions.list_non_voting_banks()) > get_max_unavailable_count(state):
            self._majority_absent_at = monotonic()
            return banks
        is_starting = (
            len(state.checkpoints) == 1  # A rollback also makes checkpoint 0 the tip.
            and monotonic() - self._started_at < self.term.timeouts.startup_timeout_seconds
        )
        return sessions.list_dead_banks() if is_starting else []

    async def _open_next_attempt(self) -> None:
        state, sessions = self.term.state, self.term.sessions
        slot, read_length = state.slots[0], state.length
        required = find_required_attempt(state)
        if not required and state.is_scheduled(slot) and not sessions.is_alive(slot.bank):
            await self._skip_turn(slot)  # Before the policy's work, which a skip does not need.
            return
        if (checkpoint_id := await self._store.load_tip()) is not None:
            await self._wait(f"the files of checkpoint {checkpoint_id} from another replica")
            return
        directions = await self._builder.stream_tracker.get_suspect_directions(state)
        if not self._evidence.is_loaded():
            self.term.set_activity("the vetting evidence from the ledger and its archives")
            await self._evidence.load_updates()
        # A command may change the state during any await. The next step then starts afresh.
        if self.term.log.has_ring_changed(read_length):
            return
        is_late = state.rules.is_continuous and (
            monotonic() - self._proposed_at >= state.rules.release_interval_seconds
        )
        advice = await asyncio.to_thread(
            consult_policy,
            self._policy,
            replace(self._evidence.build_history(state), suspect_directions=directions),
            is_required=required is not None,
            is_release_due=is_release_due(state, is_late=is_late),
            is_final=not state.is_scheduled(slot),
        )
        if self.term.log.has_ring_changed(read_length):
            return
        claim = sessions.get_row_claim(slot.bank) if sessions.is_alive(slot.bank) else None
        record = choose_next_record(
            state, advice, self._policy.settings.training, self.term.timeouts, claim
        )
        if isinstance(record, records.AttemptOpened) and record.kind is records.AttemptKind.RELEASE:
            self._release_coefficients, self._proposed_at = advice.coefficients, monotonic()
            await self.term.append(record, read_length)
        elif isinstance(record, records.AttemptOpened):
            await self.attempts.run_new_attempt(record, read_length)
        elif isinstance(record, records.TurnSkipped):
            await self._skip_turn(slot)
        else:
            logger.warning(record.type, **record.model_dump(exclude={"type"}))
            await self.term.append(record, read_length)

    async def _skip_turn(self, slot: Slot) -> None:
        """Skip a dead bank at once, unless that would end the run while it may be restarting."""
        state, sessions = self.term.state, self.term.sessions
        # Banks reconnect one by one, so nearly half are absent when the majority has returned.
        outage_seconds = LINK_OUTAGE_TIMEOUT_FACTOR * self.term.timeouts.heartbeat_timeout_seconds
        if sessions.has_link_outage() or monotonic() < self._majority_absent_at + outage_seconds:
            await self._wait("a reconnection, after a link outage", [slot.bank])
            return
        is_ending = state.is_scheduled(slot) and not any(
            sessions.is_alive(item.bank) for item in state.slots if state.is_scheduled(item)
        )
        timeout_seconds = self.term.timeouts.rejoin_timeout_seconds
        is_recent = sessions.get_absence_seconds(slot.bank) < timeout_seconds
        if self._rejoin_tip_id != state.tip.id:
            self._rejoin_tip_id, self._rejoin_seconds = state.tip.id, {}
        # Each brief reconnection makes the absence recent again, so the total has a limit too.
        waited_seconds = self._rejoin_seconds.get(slot.bank, 0.0)
        max_seconds = timeout_seconds * (state.rules.max_deferral_count + 1)
        if is_ending and is_recent and waited_seconds < max_seconds:
            start_time = monotonic()
            await self._wait("a reconnection, for an outstanding turn", [slot.bank])
            self._rejoin_seconds[slot.bank] = waited_seconds + monotonic() - start_time
            return
        logger.warning("turn_skipped", bank=slot.bank, lap=slot.lap)
        await self.term.append(records.TurnSkipped(bank=slot.bank))
