"""Fixtures and helpers that test_end_of_run.py shares with other tests."""

from ringvet.consortium.connection import call_ring
from ringvet.protocol.statements import Assessment, Verdict
from ringvet.transport.credentials import Credentials
from tests.support import live_cluster
from tests.support.live_cluster import get_state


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


def list_turns(cluster):
    state = get_state(cluster)
    return {state.checkpoints[item].slot.turn: item for item in state.list_updates()}
