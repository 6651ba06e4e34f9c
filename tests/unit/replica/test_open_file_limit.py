"""A replica may open as many connections as the hard limit permits."""

import asyncio
import resource

import pytest

from ringvet.replica import service


def test_replica_raises_its_soft_limit_before_it_opens_anything(monkeypatch):
    original_limits, observed_limits = resource.getrlimit(resource.RLIMIT_NOFILE), []
    hard_limit = original_limits[1]

    def record_limits(_config):
        observed_limits.append(resource.getrlimit(resource.RLIMIT_NOFILE))
        raise InterruptedError

    monkeypatch.setattr(service, "Replica", record_limits)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit - 1, hard_limit))
    try:
        with pytest.raises(InterruptedError):
            asyncio.run(service.run_replica(None))
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, original_limits)

    assert observed_limits == [(hard_limit, hard_limit)]
