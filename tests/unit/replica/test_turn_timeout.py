"""The total time for which the leader waits for one bank's turn."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import torch

from ringvet.model.schedule import TrainingConfig, plan_turn
from ringvet.protocol.state import Slot
from ringvet.protocol.timeouts import Timeouts
from ringvet.replica.leader import context, training
from ringvet.transport import ring_pb2 as messages

BANK = "bank-00"


def test_bank_that_meets_each_deadline_holds_the_ring_for_at_most_the_turn_timeout(monkeypatch):
    clock, timeouts = Mock(return_value=0.0), Timeouts()
    for module in (context, training):
        monkeypatch.setattr(module, "monotonic", clock)
    monkeypatch.setattr(training, "peek_header", lambda _frame: (None, 0))
    log = SimpleNamespace(state=SimpleNamespace(attempt=None))
    term = context.LeaderContext(log, None, Mock(), timeouts, epoch=0)
    plan = plan_turn(TrainingConfig(min_step_count=64, max_step_count=64), 0, None, 1)
    session = Mock(step_multiplication_count=0, completed_step_count=0, is_complete=False)

    def iterate_replies(_frame):
        session.completed_step_count += 1
        session.is_complete = session.completed_step_count == plan.step_count
        return ()

    async def receive_before_deadline():
        clock.return_value += 0.99 * term.get_activity().remaining_seconds
        return messages.TrainRequest(frame=b"step")

    session.iterate_replies = iterate_replies
    stream = training.TrainingStream(BANK, inbound=SimpleNamespace(get=receive_before_deadline))

    for _ in range(4):
        session.completed_step_count, session.is_complete = 0, False
        trainer = training.TurnTrainer(term, Slot(lap=1, bank=BANK), stream, plan, None)
        asyncio.run(trainer.train(session, torch.device("cpu")))
        assert session.is_complete

    assert round(clock(), 6) <= timeouts.turn_timeout_seconds
