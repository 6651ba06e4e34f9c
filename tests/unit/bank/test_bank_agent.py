import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from ringvet.bank.agent import BankAgent
from ringvet.bank.view import RingView


@pytest.mark.parametrize("is_disconnected", [False, True])
def test_cache_outlasts_an_outage_but_not_a_dismissal(is_disconnected, tmp_path, monkeypatch):
    monkeypatch.setattr("ringvet.bank.agent.IDLE_RELEASE_SECONDS", 0)
    view = RingView(Mock(), tmp_path)
    workspace = Mock(view=view, thread=AsyncMock())
    workspace.end_layer_store.directory = tmp_path / "end-layers"

    async def lose_and_regain_leader():
        view.leader = "replica-0"
        view._set_idle("replica-0", is_disconnected)
        job = asyncio.create_task(BankAgent(workspace, Mock(), Mock())._select_job())
        for _ in range(10):
            view.changes.notify()
            await asyncio.sleep(0)
        view.leader = "replica-1"
        view.changes.notify()
        await job

    asyncio.run(lose_and_regain_leader())

    assert workspace.cache.clear.called == (not is_disconnected)
