"""A leader whose jumbo frames, and so its deltas, are dropped while its statuses pass."""

import asyncio
from types import SimpleNamespace

from tests.support.impaired_leader import run_campaign, run_cluster_with_mtu_fault
from tests.support.ledger_cluster import run_in_event_loop

TAKEOVER_TIMEOUT_SECONDS = 20


@run_in_event_loop
async def test_follower_replaces_leader_whose_jumbo_frames_are_dropped(tmp_path, monkeypatch):
    interfaces = {"eth0": SimpleNamespace(mtu=9000, isup=True)}
    monkeypatch.setattr("psutil.net_if_stats", lambda: interfaces)
    async with (
        run_cluster_with_mtu_fault(tmp_path, 4000) as (cluster, _),
        run_campaign(cluster, "b") as campaign,
    ):
        async with asyncio.timeout(TAKEOVER_TIMEOUT_SECONDS):
            await cluster.wait_until(campaign.done)
            # A scheduling delay can cause a takeover too, but not this wait reason.
            await cluster.wait_for_reason("a", "connections")
