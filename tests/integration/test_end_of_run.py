"""What reopens a complete run on real processes: objections, and a bank with owed turns."""

from ringvet.protocol import records
from ringvet.protocol.decisions import is_reviewable
from ringvet.protocol.timeouts import Timeouts
from tests.support import live_cluster
from tests.support.end_of_run import list_turns, submit_objection
from tests.support.live_cluster import get_state, run_as_operator, wait_for


def test_objections_after_the_final_release_open_a_review(tmp_path):
    with live_cluster.create_cluster(tmp_path, 9, 1, "none", replica_count=1) as cluster:
        wait_for(cluster, "complete")
        state = get_state(cluster)
        assert is_reviewable(state, state.tip)
        for bank in sorted(cluster.bank_configs.keys() - {state.tip.bank})[:2]:
            submit_objection(cluster, bank, state, state.tip)

        wait_for(cluster, "complete")

        conclusion = live_cluster.list_records(cluster)[-1]
    assert isinstance(conclusion, records.ReviewConcluded) and not conclusion.confirmed


def test_bank_that_was_down_during_a_retraining_trains_its_turns_on_its_return(tmp_path):
    cluster = live_cluster.create_cluster(
        tmp_path, 4, 2, "none", replica_count=1, timeouts=Timeouts(rejoin_timeout_seconds=1)
    )
    with cluster:
        wait_for(cluster, "complete")
        turns = list_turns(cluster)
        _, flagged_turn, (_, bank), *_ = turns
        cluster.kill(bank, restart=False)
        run_as_operator(cluster, "checkpoint", "flag", turns.pop(flagged_turn))

        assert wait_for(cluster, "complete")["progress"]["owed_laps"] == {bank: [1, 2]}
        assert f"wait for their bank: {bank} (2)" in run_as_operator(cluster, "status")
        cluster.start(bank)
        wait_for(cluster, "connected")

        assert wait_for(cluster, "complete")["progress"]["owed_laps"] == {}
        assert list_turns(cluster).keys() == turns.keys()
