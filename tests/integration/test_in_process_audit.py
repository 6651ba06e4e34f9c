"""Audits beside the turns of an in-process ring."""

from ringvet.simulation.attacks.experiment import Experiment, create_ring
from ringvet.simulation.in_process import InProcessRing

EXPERIMENT = Experiment(
    generator="segments",
    bank_count=3,
    lap_count=4,
    mean_row_count=1000,
    model="tiny",
    training_overrides={"min_step_count": 8, "max_step_count": 8},
)


def run_first_audit(audit_turn_count):
    """Return the ring once its first release, of 6 turns, is decided."""
    template, _ = create_ring(EXPERIMENT, EXPERIMENT.create_workload())
    vetting = template.settings.vetting.model_copy(update={"calibration_turn_count": 6})
    settings = template.settings.model_copy(update={"vetting": vetting})
    rules = template.state.rules.model_copy(update={"release_interval_turns": 6})
    ring = InProcessRing(settings, rules, template.participants, 0, audit_turn_count)
    while not (ring.state.release or ring.state.failed_audit_count):
        ring.run_step()
    return ring


def list_audit_results(ring):
    verdicts = ring.entries[-1].record.verdicts
    return {verdict.signer: (verdict.digest, verdict.assessment) for verdict in verdicts}


def test_turns_beside_an_audit_change_neither_the_release_nor_its_verdicts():
    immediate, delayed, repeated = map(run_first_audit, (0, 4, 4))

    assert (immediate.state.tip.height, delayed.state.tip.height) == (6, 10)
    assert len(list_audit_results(immediate)) == EXPERIMENT.bank_count
    assert list_audit_results(delayed) == list_audit_results(immediate)
    assert repeated.state.tip.digest == delayed.state.tip.digest
