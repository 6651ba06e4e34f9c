"""The same malformed etcd term at a majority of the members."""

from contextlib import suppress

from structlog.testing import capture_logs

from tests.integration.test_etcd_head_damage import flip_bit, start_term
from tests.known_issues.marks import BROKEN_PROMISE
from tests.ledger_cluster import run_in_event_loop, run_ledger_cluster


@BROKEN_PROMISE
@run_in_event_loop
async def test_intact_member_is_not_discarded_repeatedly(tmp_path):
    def count_discards():
        return sum(event["event"] == "etcd_data_corrupt" for event in events)

    with capture_logs() as events:
        async with run_ledger_cluster(tmp_path, 3) as cluster:
            await start_term(cluster)
            for name in "bc":
                flip_bit(cluster, name, "malformed term")
            await cluster.append("b")
            with suppress(AssertionError):
                await cluster.wait_until(lambda: count_discards() > 3)

    assert count_discards() <= 3, "promise: a replica repairs itself"
