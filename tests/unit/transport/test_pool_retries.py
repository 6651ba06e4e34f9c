"""One deadline covers all tries of a call, and the delays between them grow."""

import asyncio
from itertools import islice

import grpc
import pytest

from ringvet.backoff import iterate_backoff_delays
from ringvet.transport import pool
from ringvet.transport.pool import ClusterUnavailableError, ReplicaPool
from tests.support.credentials import create_mock_credentials


def call_replicas(invoke, timeout_seconds, bulk=False):
    replicas = ReplicaPool(dict.fromkeys("abc", "unused"), create_mock_credentials())
    return asyncio.run(asyncio.wait_for(replicas._try_replicas(invoke, timeout_seconds, bulk), 60))


def create_error(code):
    return grpc.aio.AioRpcError(code, grpc.aio.Metadata(), grpc.aio.Metadata(), code.name)


def test_delays_double_up_to_the_maximum_and_differ_between_callers():
    first, second = (list(islice(iterate_backoff_delays(1, 8), 6)) for _ in range(2))

    assert all(
        limit / 2 <= item <= limit for item, limit in zip(first, (1, 2, 4, 8, 8, 8), strict=True)
    )
    assert first != second


@pytest.mark.parametrize("bulk", [False, True])
def test_deadline_ends_a_try_in_progress(monkeypatch, bulk):
    monkeypatch.setattr(pool, "CALL_TIMEOUT_SECONDS", 0.01)
    monkeypatch.setattr(pool, "LOAD_TIMEOUT_SECONDS", 0.1)

    with pytest.raises(ClusterUnavailableError, match=r"a: Deadline Exceeded$"):
        call_replicas(lambda _: asyncio.Event().wait(), 0.2, bulk)


@pytest.mark.parametrize(("timeout_seconds", "max_round_count"), [(0, 1), (2, 7)])
def test_overloaded_replicas_are_each_tried_and_retried_with_backoff(
    timeout_seconds, max_round_count
):
    names = []

    async def refuse_call(name):
        names.append(name)
        raise create_error(grpc.StatusCode.RESOURCE_EXHAUSTED)

    with pytest.raises(ClusterUnavailableError, match="c: RESOURCE_EXHAUSTED"):
        call_replicas(refuse_call, timeout_seconds)

    assert names[:3] == ["a", "b", "c"]
    assert len(names) <= 3 * max_round_count
