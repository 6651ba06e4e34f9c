"""Heavy poison that passes vetting because a local turn lets its bank choose the update."""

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


def test_heavy_poison_at_half_its_size_is_refused_in_the_first_turn(monkeypatch):
    patch_attackers(monkeypatch, lambda _config, _plan, _base, update: update / 2)

    turn = run_first_malicious_turn(plan_ring("heavy", "first", seed=100, **OPTIONS))

    assert not turn.is_accepted, POISON_PROMISE
