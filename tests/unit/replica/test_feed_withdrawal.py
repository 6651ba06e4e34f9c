"""A bank cannot both expose its turn's delta through the feed and prevent the seal."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from ringvet.model.config import MODEL_PRESETS
from ringvet.model.schedule import TrainingConfig, plan_turn
from ringvet.protocol.records import RefusalReason
from ringvet.replica.leader import candidates
from ringvet.replica.leader.training import AttemptFailedError, TrainingStream
from tests.support.ledger_cluster import run_in_event_loop
from tests.support.replica_vote_collector import create_runner
from tests.support.ring_driver import RingDriver


class DisconnectingTurn:
    """A trained turn whose bank disconnects instead of completing it, or once its feed exists."""

    def __init__(self, monkeypatch, sends_completion):
        self.ring = ring = RingDriver(4)
        plan = plan_turn(TrainingConfig(), 0, None, 1000).model_dump_json()
        ring.append(ring.build_opening().model_copy(update={"plan": plan}))
        self.sealing = sealing = ring.build_sealing()
        _, self.term = create_runner(ring, verdict_timeout_seconds=60)
        self.term.sessions.is_alive = lambda _: True

        async def disconnect():
            self.term.sessions.is_alive = lambda _: False
            self.term.log.changes.notify()
            await asyncio.sleep(0.05)

        async def receive_completion():
            if not sends_completion:
                await disconnect()
                await asyncio.Future()
            return sealing.completion

        async def apply_delta(*_):
            await disconnect()
            return sealing

        trainer = AsyncMock(first_step_at=0, last_step_at=0, receive_completion=receive_completion)
        monkeypatch.setattr(candidates, "TurnTrainer", Mock(return_value=trainer))
        monkeypatch.setattr(candidates, "StreamTracker", Mock())
        self.store, policy = AsyncMock(offer_feed=Mock()), Mock(has_stream_check=False)
        self.builder = candidates.CandidateBuilder(self.store, policy, MODEL_PRESETS["tiny"], "cpu")
        session = SimpleNamespace(row_count=sealing.row_count)
        self.builder._thread = AsyncMock(**{"run.return_value": session})
        self.builder._seal_turn = AsyncMock(return_value=(Mock(payload=b"delta"), sealing))
        self.builder._apply_delta = apply_delta

    async def train(self):
        attempt = self.ring.attempt
        return await self.builder.train(self.term, attempt, TrainingStream(attempt.slot.bank))


@run_in_event_loop
async def test_turn_is_sealed_if_its_bank_disconnects_after_the_feed_starts(monkeypatch):
    turn = DisconnectingTurn(monkeypatch, sends_completion=True)

    assert await turn.train() == turn.sealing
    turn.store.offer_feed.assert_called_once()


@run_in_event_loop
async def test_no_feed_starts_if_the_bank_withholds_its_completion(monkeypatch):
    turn = DisconnectingTurn(monkeypatch, sends_completion=False)

    with pytest.raises(AttemptFailedError) as failure:
        await turn.train()

    assert failure.value.reason is RefusalReason.DISCONNECTED
    turn.store.offer_feed.assert_not_called()
