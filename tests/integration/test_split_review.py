"""A review that one dead bank leaves undecided, on real processes."""

import json
import time
from contextlib import suppress

from ringvet.bench.history.ledger_checks import check_ledger
from ringvet.bench.history.rollback_checks import check_rollbacks
from ringvet.protocol.timeouts import Timeouts
from ringvet.transport.client import RequestRefusedError
from tests.support import live_cluster
from tests.support.end_of_run import list_turns, submit_objection
from tests.support.live_cluster import get_state, run_as_operator, run_command, wait_for


def wait_for_state(cluster, predicate):
    deadline = time.monotonic() + live_cluster.TIMEOUT_SECONDS
    while not predicate(state := get_state(cluster)):
        assert time.monotonic() < deadline, run_as_operator(cluster, "status")
        time.sleep(0.1)
    return state


def split_review(cluster, checkpoint, failing_banks):
    """Sign failing verdicts with the keys of failing_banks, whose processes must be stopped."""
    for bank in failing_banks[:2]:
        submit_objection(cluster, bank, get_state(cluster), checkpoint)
    state = wait_for_state(cluster, lambda item: item.attempt and item.attempt.panel)
    for bank in failing_banks:
        with suppress(RequestRefusedError):  # The review may time out after the first verdict.
            submit_objection(cluster, bank, state, state.attempt.describe_candidate())


def test_split_review_retrains_its_turn_while_the_deciding_bank_is_dead(tmp_path):
    timeouts = Timeouts(verdict_timeout_seconds=3, rejoin_timeout_seconds=1)
    cluster = live_cluster.create_cluster(
        tmp_path, 9, 1, "none", replica_count=1, timeouts=timeouts
    )
    with cluster:
        wait_for(cluster, "complete")
        old_state, old_turns = get_state(cluster), list_turns(cluster)
        reviewed = old_state.checkpoints[old_state.list_updates()[-2]]
        other_banks = sorted(cluster.bank_configs.keys() - {reviewed.bank, old_state.tip.bank})
        dead_bank, *failing_banks = other_banks[:4]
        for bank in (dead_bank, *failing_banks):
            cluster.kill(bank, restart=False)

        # Of 8 seats, 4 pass and 3 fail. A decision needs 5 passing or 4 failing verdicts.
        split_review(cluster, reviewed, failing_banks)
        for bank in failing_banks:
            cluster.start(bank)
        wait_for_state(cluster, lambda item: reviewed.id not in item.lineage)
        wait_for(cluster, "complete")

        state, turns = get_state(cluster), list_turns(cluster)
        checkpoints = json.loads(run_as_operator(cluster, "checkpoint", "list", "--json"))
        run_as_operator(cluster, "ledger", "export", "--output", tmp_path / "exported.jsonl")
    assert turns.keys() == old_turns.keys() and turns[reviewed.slot.turn] > old_state.length
    assert state.release.id > old_state.length and old_state.release.id not in state.releases
    assert {item["id"]: item["status"] for item in checkpoints}[reviewed.id] == "retrained"
    run_command("ledger", "verify", tmp_path / "exported.jsonl")
    entries = list(map(json.loads, (tmp_path / "exported.jsonl").read_text().splitlines()))
    assert [*check_ledger(entries)[1], *check_rollbacks(entries)] == []
