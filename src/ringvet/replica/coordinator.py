"""The leader's loop: decides what the ring does next."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import replace
from time import monotonic

import structlog

from ringvet.concurrency import run_until_first_completes
from ringvet.protocol import records
from ringvet.protocol.decisions import find_required_attempt, is_release_due, is_run_complete
from ringvet.protocol.order import derive_lap_seed, get_max_unavailable_count
from ringvet.protocol.state import Slot
from ringvet.protocol.statements import Receipt, Verdict
from ringvet.protocol.status import Activity
from ringvet.protocol.validation import InvalidRecordError
from ringvet.replica.attempts import AttemptRunner
from ringvet.replica.ballot import Ballot
from ringvet.replica.candidates import CandidateBuilder
from ringvet.replica.history import EvidenceLog
from ringvet.replica.next_record import choose_next_record, consult_policy
from ringvet.replica.requeueing import Requeuer
from ringvet.replica.store import CheckpointStore
from ringvet.replica.term import Term
from ringvet.storage.ledger import LeadershipLostError
from ringvet.vetting.policy import Policy
from ringvet.vetting.settings import LearningSettings

logger = structlog.get_logger()

POLL_INTERVAL_SECONDS = 0.25


class Coordinator:
    """Keeps no state that a successor needs: every step follows from the ledger."""

    def __init__(
        self,
        term: Term,
        settings: LearningSettings,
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
        self._settings, self._policy, self._evidence = settings, policy, evidence
        self._store, self._builder = store, builder
        self.requeuer = Requeuer(term)
        self._started_at = monotonic()
        self._rejoin_tip_id = 0
        self._rejoin_seconds: dict[str, float] = {}
        """By bank, how long the end of the run has waited for it at that tip."""

    async def run(self) -> None:
        """Lead until cancelled. Raises LeadershipLostError when an append is fenced off."""
        self._builder.forget_last_step()
        if self.term.state.version < records.LEDGER_VERSION:
            await self.term.append(records.LedgerUpgraded(version=records.LEDGER_VERSION))
        await run_until_first_completes(
            self._repeat_step(self.run_step),
            self._repeat_step(self.run_audit),
            self.term.sessions.inform_banks(),
        )

    def get_audit_activity(self) -> Activity | None:
        return self._audit_term.get_activity() if self.term.state.audit else None

    def find_ballot(self, attempt_id: int) -> Ballot | None:
        ballots = filter(None, (self.attempts.ballot, self._audits.ballot))
        return next((ballot for ballot in ballots if ballot.attempt.id == attempt_id), None)

    async def add_verdict(self, verdict: Verdict) -> None:
        """Count a verdict on an open candidate, or record a failing late one as an objection."""
        if verdict.attempt_id in self.term.state.open_attempts:
            if (ballot := self.find_ballot(verdict.attempt_id)) is None:
                raise LeadershipLostError("the ballot is not open yet")
            ballot.add(verdict)
        elif not verdict.assessment.passed:
            await self.term.append(records.ObjectionRaised(verdict=verdict))

    async def add_receipt(self, receipt: Receipt) -> None:
        """Count a receipt for an open candidate, and ignore a late one."""
        if ballot := self.find_ballot(receipt.attempt_id):
            ballot.add(receipt)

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
        elif not state.slots or state.planned_lap <= state.slots[0].lap:
            await self._plan_lap(state.planned_lap + 1)
        elif state.pause_reason is not None:
            self._builder.forget_last_step()
            await self._wait(f"an operator to resume the ring ({state.pause_reason})")
        elif state.audit and state.is_audit_awaited():
            await self._wait(f"the audit of release {state.audit.id}")
        elif owed_turn := self.requeuer.find_due_turn():
            logger.info("turn_requeued", bank=owed_turn.bank, lap=owed_turn.lap)
            await self.requeuer.requeue_turn(owed_turn)
        elif is_run_complete(state):
            self._builder.forget_last_step()
            await self._wait("nothing: every lap is trained and the model is released")
        elif awaited_banks := self._list_awaited_banks():
            is_any_alive = any(map(self.term.sessions.is_alive, awaited_banks))
            await self._wait("a connection" + " or rows" * is_any_alive, awaited_banks)
        else:
            await self._open_next_attempt()

    async def _wait(self, awaiting: str, banks: list[str] | None = None) -> None:
        self.term.set_activity(awaiting, banks)
        await self.term.log.changes.wait(POLL_INTERVAL_SECONDS)

    async def _plan_lap(self, lap: int) -> None:
        order_seed = self.term.state.rules.order_seed
        seed = self.term.draw_seed() if order_seed is None else derive_lap_seed(order_seed, lap)
        await self.term.append(records.LapPlanned(lap=lap, seed=seed))

    def _list_awaited_banks(self) -> list[str]:
        state, sessions = self.term.state, self.term.sessions
        if len(banks := sessions.list_non_voting_banks()) > get_max_unavailable_count(state):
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
        # A command may change the state during any await. The next step then starts afresh.
        if self.term.log.has_ring_changed(read_length):
            return
        advice = await asyncio.to_thread(
            consult_policy,
            self._policy,
            self._evidence.build_history(state),
            is_required=required is not None,
            is_release_due=is_release_due(state),
            is_final=not state.is_scheduled(slot),
        )
        if self.term.log.has_ring_changed(read_length):
            return
        row_count = sessions.get_row_count(slot.bank) if sessions.is_alive(slot.bank) else None
        record = choose_next_record(
            state, advice, self._settings.training, self.term.timeouts, row_count
        )
        if isinstance(record, records.AttemptOpened) and record.kind is records.AttemptKind.RELEASE:
            self._release_coefficients = advice.coefficients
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
        if sessions.has_link_outage():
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
