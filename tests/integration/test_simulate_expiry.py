"""A simulation outlives its certificates."""

import asyncio
import time

import pytest

from ringvet.simulation.run import RunError, RunMonitor
from tests.support.certificate_renewal import get_expiry_seconds, train_before_expiry
from tests.support.live_cluster import create_cluster


def test_expired_run_names_the_cause(tmp_path, monkeypatch):
    directory, _, _ = train_before_expiry(tmp_path, 3, monkeypatch)
    cluster = create_cluster(directory, 3, 2, policy="none", replica_count=3)
    time.sleep(max(0, get_expiry_seconds(cluster.kits.auditor) + 1 - time.time()))

    with pytest.raises(RunError, match="certificates have expired"):
        asyncio.run(asyncio.wait_for(RunMonitor(cluster, None).wait_for_completion(), 60))
