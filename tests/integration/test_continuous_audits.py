"""A continuous ring whose releases fail serves the old one, and tries again with new rows."""

import pytest

from ringvet.data.revisions import create_data_revision
from ringvet.simulation.attacks.experiment import Experiment
from ringvet.simulation.in_process import InProcessRing
from ringvet.vetting.participant import Participant


@pytest.fixture
def ring():
    """The first release is made. Without checks at the banks, only the test refuses a later one."""
    steps = {"min_step_count": 2, "max_step_count": 2}
    experiment = Experiment(
        policy="none", bank_count=4, lap_count=1, model="tiny", training_overrides=steps
    )
    plan = experiment.plan_run(experiment.load_data())
    participants = {
        name: Participant(name, plan.settings, rows, 0) for name, rows in plan.datasets.items()
    }
    rules = {"is_continuous": True, "max_extra_turns": 8, "release_interval_turns": 32}
    ring = InProcessRing(plan.settings, plan.rules.model_copy(update=rules), participants, 0)
    import_rows(ring, 1)
    return ring


def import_rows(ring, revision):
    for participant in ring.participants.values():
        participant.batch_row_counts = {create_data_revision(revision): 1}
    if ring.state.release:
        ring.start_lap()
    ring.run()


def test_next_lap_replaces_a_release_that_the_extra_turns_could_not(ring, monkeypatch):
    first_release = ring.state.release
    with monkeypatch.context() as patch:
        patch.setattr(ring.policy, "check_release", lambda *_: "it is worse")
        import_rows(ring, 2)
    assert (ring.state.failed_audit_count, ring.state.pause_reason) == (2, None)
    assert ring.state.release is first_release

    import_rows(ring, 3)

    assert ring.state.is_complete()


def test_ring_pauses_once_the_releases_of_several_laps_have_failed(ring, monkeypatch):
    monkeypatch.setattr(ring.policy, "check_release", lambda *_: "it is worse")
    for revision in (2, 3, 4, 5):
        import_rows(ring, revision)

    assert "no release passed its audit" in ring.state.pause_reason
