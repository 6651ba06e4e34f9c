"""A bank's costly calls never use up the quota of its heartbeats."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from ringvet.protocol.identity import Role
from ringvet.transport import access, token_bucket
from tests.support.ring_driver import get_member


@pytest.mark.parametrize("method", ["GetModelStatus", "ListEndLayerVersions"])
def test_costly_calls_are_refused_and_heartbeats_are_not(monkeypatch, method):
    clock = Mock(return_value=0.0)
    monkeypatch.setattr(access, "time", SimpleNamespace(thread_time=clock))
    monkeypatch.setattr(token_bucket, "monotonic", clock)
    control, member = access.AccessControl(lambda _identity: True), get_member("bank-00")
    session, call = Mock(abort=AsyncMock()), Mock(abort=AsyncMock())
    for context in (session, call):
        context.auth_context.return_value = {"x509_pem_cert": [member.certificate.encode()]}

    async def serve_call():
        async with control.authorize(call, Role.BANK, method=method):
            with control.count_processor_time(member.identity):
                clock.return_value += 0.12  # A full page of end layer versions.

    async def send_heartbeats():
        async with control.authorize(session, Role.BANK):
            for _ in range(16):
                await asyncio.create_task(serve_call())
                await control.count_request(session, member.identity)

    asyncio.run(send_heartbeats())

    assert call.abort.await_count > 0
    assert session.abort.await_count == 0
