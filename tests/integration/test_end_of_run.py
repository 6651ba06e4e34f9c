"""What reopens a complete run on real processes: objections, and a bank with owed turns."""

from ringvet.consortium.connection import call_ring
from ringvet.protocol import records
from ringvet.protocol.decisions import is_reviewable
from ringvet.protocol.statements import Assessment, Verdict
from ringvet.protocol.timeouts import Timeouts
from ringvet.transport.credentials import Credentials
from tests import live_cluster
from tests.live_cluster import get_state, run_as_operator, wait_for


def submit_objection(cluster, bank, state, checkpoint):
    verdict = Verdict.create(
        Credentials.load(cluster.kits.banks[bank]),
        state.run_id,
        attempt_id=checkpoint.id,
        parent_digest=state.checkpoints[checkpoint.parent_id].digest,
        digest=checkpoint.digest,
        assessment=Assessment(passed=False, score=2.0),
    )
    call_ring(
        cluster.bank_configs[bank],
        lambda client: client.submit_attestation(verdict, live_cluster.TIMEOUT_SECONDS),
    )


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


def list_turns(cluster):
    state = get_state(cluster)
    return {state.checkpoints[item].slot.turn: item for item in state.list_updates()}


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
