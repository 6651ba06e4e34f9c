"""The same damage to the etcd term at a majority of the members."""

import pytest
from structlog.testing import capture_logs

from tests.support.etcd_head_damage import flip_bit, start_term
from tests.support.ledger_cluster import run_in_event_loop, run_ledger_cluster


@pytest.mark.parametrize("case", ["malformed term", "term value"])
@run_in_event_loop
async def test_intact_member_is_not_discarded_repeatedly(tmp_path, case):
    with capture_logs() as events:
        async with run_ledger_cluster(tmp_path, 3) as cluster:
            await start_term(cluster)
            for name in "bc":
                flip_bit(cluster, name, case)
            await cluster.append("b")
            await cluster.append("a")
            await cluster.kill("a")
            await cluster.start("a")  # Its new member replays the claims in the Raft log.
            await cluster.check_entries(cluster.names)

    assert sum(event["event"] == "etcd_data_corrupt" for event in events) <= 3
