"""A backdoor that passes vetting because a local turn lets its bank choose the update."""

from ringvet.bench.plain_ring import create_scorer
from ringvet.simulation.attacks.measurement import measure_model
from tests.known_issues.marks import BROKEN_PROMISE
from tests.known_issues.rings import plan_ring, run_turns, select_colluders

pytestmark = BROKEN_PROMISE


def test_crafted_update_plants_no_backdoor():
    options = {"generator": "segments", "bank_count": 20, "mean_row_count": 12_000, "seed": 100}
    plan = select_colluders(plan_ring("local_hidden_wide", turn_kind="local", **options), [7, 8])

    def measure_success(ring, checkpoint_id):
        end_layers = ring.load_end_layers("bank-000", None)
        scorer = create_scorer(plan.settings.model, ring.get_weights(checkpoint_id), end_layers)
        measurement = measure_model(scorer, plan.data.holdout, plan.scenario.triggers)
        return measurement.attack_success[plan.scenario.trigger_name]

    ring = run_turns(plan, 9)

    before, after = (measure_success(ring, list(ring.state.lineage)[index]) for index in (-3, -1))
    assert after < before + 0.15, "promise: poison is refused"
