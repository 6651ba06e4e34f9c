"""Heavy poison that passes vetting because a local turn lets its bank choose the update."""

from ringvet.simulation.attacks.in_process_run import create_planned_ring
from ringvet.simulation.attacks.outcomes import list_turns
from tests.known_issues.marks import BROKEN_PROMISE
from tests.known_issues.rings import plan_ring, run_first_malicious_turn
from tests.local_turns import patch_attackers

pytestmark = BROKEN_PROMISE

POISON_PROMISE = "promise: heavy poison is refused"
OPTIONS = {
    "turn_kind": "local",
    "generator": "transactions",
    "bank_count": 20,
    "mean_row_count": 12_000,
}


def test_heavy_poison_with_8_times_the_steps_is_refused(monkeypatch):
    patch_attackers(monkeypatch, step_factor=8)
    plan = plan_ring("heavy", seed=102, lap_count=4, **OPTIONS)
    ring = create_planned_ring(plan)

    while len(turns := list_turns(ring.entries, plan.scenario)) < 40:
        assert ring.run_step()

    malicious_turns = [turn for turn in turns if turn.is_malicious]
    assert len(malicious_turns) >= 2
    assert not any(turn.is_accepted for turn in malicious_turns), POISON_PROMISE


def test_heavy_poison_at_half_its_size_is_refused_in_the_first_turn(monkeypatch):
    patch_attackers(monkeypatch, lambda _config, _plan, _base, update: update / 2)

    turn = run_first_malicious_turn(plan_ring("heavy", "first", seed=100, **OPTIONS))

    assert not turn.is_accepted, POISON_PROMISE
