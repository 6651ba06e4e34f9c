"""The leader's loop: decides what the ring does next."""

import asyncio
import secrets
from collections.abc import Mapping
from time import monotonic

import structlog

from ringvet.concurrency import run_until_first_completes
from ringvet.model.schedule import plan_turn
from ringvet.protocol import records
from ringvet.protocol.decisions import find_base_id, find_required_attempt, is_release_due
from ringvet.protocol.order import derive_lap_seed, get_max_unavailable_count
from ringvet.protocol.records import AttemptKind
from ringvet.protocol.state import Checkpoint, Slot
from ringvet.protocol.validation import InvalidRecordError
from ringvet.replica.attempts import AttemptRunner
from ringvet.replica.candidates import CandidateBuilder
from ringvet.replica.history import EvidenceLog
from ringvet.replica.store import STORAGE_ERRORS, CheckpointStore
from ringvet.replica.term import Term
from ringvet.vetting.evidence import History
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
        self.attempts = AttemptRunner(term, store, builder, policy)
        self._settings, self._policy, self._evidence = settings, policy, evidence
        self._store, self._builder = store, builder
        self._started_at = monotonic()

    async def run(self) -> None:
        """Lead until cancelled. Raises LeadershipLostError when an append is fenced off."""
        self._builder.forget_last_step()
        await run_until_first_completes(self._run_steps(), self.term.sessions.inform_banks())

    async def _run_steps(self) -> None:
        while True:
            try:
                await self._run_step()
            except InvalidRecordError as error:
                # An operator's command was appended between this step's read and its append.
                logger.warning("step_superseded", error=str(error))
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _run_step(self) -> None:
        state = self.term.state
        if state.attempt:
            await self.attempts.resume_attempt(state.attempt)
        elif not state.slots or state.planned_lap <= state.slots[0].lap:
            await self._plan_lap(state.planned_lap + 1)
        elif state.pause_reason is not None:
            self._builder.forget_last_step()
            await self._wait(f"an operator to resume the ring ({state.pause_reason})")
        elif state.is_complete():
            self._builder.forget_last_step()
            await self._wait("nothing: every lap is trained and the model is released")
        elif awaited_banks := self._list_awaited_banks():
            await self._wait("a connection", awaited_banks)
        elif not await self._load_tip():
            await self._wait(f"the files of checkpoint {state.tip.id} from another replica")
        else:
            await self._open_next_attempt()

    async def _load_tip(self) -> bool:
        """Return False if only an absent replica can rebuild the tip."""
        try:
            await self._store.cache.get_weights(self.term.state.tip.digest)
        except STORAGE_ERRORS:
            return False
        return True

    async def _wait(self, awaiting: str, banks: list[str] | None = None) -> None:
        self.term.set_activity(awaiting, banks)
        await self.term.log.changes.wait(POLL_INTERVAL_SECONDS)

    async def _plan_lap(self, lap: int) -> None:
        order_seed = self.term.state.rules.order_seed
        seed = secrets.token_hex(32) if order_seed is None else derive_lap_seed(order_seed, lap)
        await self.term.append(records.LapPlanned(lap=lap, seed=seed))

    def _list_awaited_banks(self) -> list[str]:
        state, dead_banks = self.term.state, self.term.sessions.list_dead_banks()
        is_starting = (
            state.tip.id == 0
            and monotonic() - self._started_at < self.term.timeouts.startup_timeout_seconds
        )
        if is_starting or len(dead_banks) > get_max_unavailable_count(state):
            return dead_banks
        return []

    async def _open_next_attempt(self) -> None:
        state = self.term.state
        required, slot = find_required_attempt(state), state.slots[0]
        if not required and state.is_scheduled(slot) and not self.term.sessions.is_alive(slot.bank):
            await self._skip_turn(slot)  # Before the policy's work, which a skip does not need.
            return
        history = self._evidence.build_history(state)
        if required:
            await self._run_derived_attempt(history, *required)
        elif poisoned_ids := await self._find_poisoned_checkpoints(history):
            await self._roll_back(poisoned_ids)
        elif (coefficients := self._plan_release(history)) is not None:
            await self._run_derived_attempt(history, AttemptKind.RELEASE, None, coefficients)
        elif (
            not state.is_scheduled(state.slots[0])
            and state.extra_turn_count >= state.rules.max_extra_turns
        ):
            reason = f"no release passed its audit in {state.extra_turn_count} extra turns"
            await self.term.append(records.RingPaused(reason=reason))
        else:
            await self._run_turn(history, state.slots[0])

    async def _find_poisoned_checkpoints(self, history: History) -> list[int]:
        attempt_ids = await asyncio.to_thread(self._policy.find_poisoned_updates, history)
        return [item for item in attempt_ids if item in self.term.state.lineage[1:]]

    async def _roll_back(self, poisoned_ids: list[int]) -> None:
        state = self.term.state
        logger.warning("poison_found", checkpoint_ids=poisoned_ids)
        if state.rollback_count < state.rules.max_automatic_rollbacks_per_lap:
            await self.term.append(records.CheckpointsFlagged(checkpoint_ids=tuple(poisoned_ids)))
        else:
            reason = (
                f"{state.rollback_count} automatic rollbacks in one lap, and checkpoints "
                f"{poisoned_ids[:20]} look poisoned too"
            )
            await self.term.append(records.RingPaused(reason=reason))

    def _plan_release(self, history: History) -> Mapping[int, float] | None:
        state = self.term.state
        if not is_release_due(state):
            return None
        return self._policy.plan_release(history, not state.is_scheduled(state.slots[0]))

    async def _run_derived_attempt(
        self,
        history: History,
        kind: AttemptKind,
        source: Checkpoint | None,
        coefficients: Mapping[int, float] | None = None,
    ) -> None:
        parent_id = source.parent_id if source and kind is AttemptKind.REVIEW else None
        opening = records.AttemptOpened(
            kind=kind,
            parent_id=self.term.state.tip.id if parent_id is None else parent_id,
            bank=source.bank if source else None,
            source_id=source.id if source else None,
            context=await asyncio.to_thread(self._policy.build_context, history),
            plan=source.plan if source else None,
            timeout_seconds=self.term.timeouts.verdict_timeout_seconds,
        )
        await self.attempts.run_new_attempt(opening, coefficients)

    async def _run_turn(self, history: History, slot: Slot) -> None:
        term, base_id = self.term, find_base_id(self.term.state)
        assert base_id is not None
        if not term.sessions.is_alive(slot.bank):
            await self._skip_turn(slot)
            return
        plan = plan_turn(
            self._settings.training,
            history.turn_index,
            history.planned_turn_count,
            term.sessions.get_row_count(slot.bank),
        )
        opening = records.AttemptOpened(
            kind=AttemptKind.TRAIN,
            parent_id=base_id,
            bank=slot.bank,
            lap=slot.lap,
            context=await asyncio.to_thread(self._policy.build_context, history),
            plan=plan.model_dump_json(),
            timeout_seconds=term.timeouts.turn_timeout_seconds,
        )
        await self.attempts.run_new_attempt(opening)

    async def _skip_turn(self, slot: Slot) -> None:
        """Skip a dead bank at once, unless that would end the run while it may be restarting."""
        state, sessions = self.term.state, self.term.sessions
        is_ending = state.is_scheduled(slot) and not any(
            sessions.is_alive(item.bank) for item in state.slots if state.is_scheduled(item)
        )
        is_recent = (
            sessions.get_absence_seconds(slot.bank) < self.term.timeouts.rejoin_timeout_seconds
        )
        if is_ending and is_recent:
            await self._wait("a reconnection, for an outstanding turn", [slot.bank])
            return
        logger.warning("turn_skipped", bank=slot.bank, lap=slot.lap)
        await self.term.append(records.TurnSkipped(bank=slot.bank))
