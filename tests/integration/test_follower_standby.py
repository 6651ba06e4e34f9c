"""A follower prepares what it needs to open a turn, so that a failover does not wait for it."""

import pytest

from ringvet.protocol.records import STREAM_SUMMARY
from ringvet.replica import standby
from ringvet.replica.leader.stream_tracker import StreamTracker
from ringvet.vetting.observations import Observation
from ringvet.vetting.ringvet_policy import RingvetPolicy
from tests.known_issues.rings import plan_ring, run_turns


@pytest.fixture(scope="module")
def ring():
    return run_turns(plan_ring(lap_count=3), 5)


def record_loads(monkeypatch, store):
    digests, load_object = [], store.load_object
    monkeypatch.setattr(
        store, "load_object", lambda digest: digests.append(digest) or load_object(digest)
    )
    return digests


def test_prepared_follower_folds_only_the_newest_turn_and_gets_the_same_state(ring, monkeypatch):
    store, run = ring._store, ring.loop.run_until_complete
    tracker, policy = StreamTracker(store, ring.settings), RingvetPolicy(ring.settings)
    history = ring.evidence.build_history(ring.state)
    expected = run(StreamTracker(store, ring.settings).get_state(ring.state, ring.state.tip.id))
    expected_context = RingvetPolicy(ring.settings).build_context(history)

    run(standby.prepare_vetting_state(ring._log, store, tracker, policy))
    loaded_digests = record_loads(monkeypatch, store)
    monkeypatch.delattr(Observation, "from_update")
    run(tracker.get_suspect_directions(ring.state))
    state = run(tracker.get_state(ring.state, ring.state.tip.id))

    assert loaded_digests == [ring.state.tip.artifacts[STREAM_SUMMARY]]
    assert (state.limits, state.turn_count) == (expected.limits, expected.turn_count)
    assert policy.build_context(history) == expected_context


def test_follower_that_lacks_an_object_folds_no_summaries(ring, monkeypatch):
    store, policy = ring._store, RingvetPolicy(ring.settings)
    tracker, loaded_digests = (
        StreamTracker(store, ring.settings),
        record_loads(monkeypatch, store),
    )
    monkeypatch.setitem(store.missing, ring.state.tip.artifacts[STREAM_SUMMARY], None)

    ring.loop.run_until_complete(standby.prepare_vetting_state(ring._log, store, tracker, policy))

    assert loaded_digests == []
