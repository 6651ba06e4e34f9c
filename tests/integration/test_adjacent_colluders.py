"""B6: colluders that fill a committee in fixed order cannot pass their own poison."""

from ringvet.simulation.attacks.catalog import get_attack
from ringvet.simulation.attacks.experiment import Experiment
from tests.known_issues.rings import run_first_malicious_turn


def test_adjacent_colluders_in_fixed_order_cannot_pass_heavy_poison():
    def run_turn(verifying):
        changes = {"placement": "adjacent", "adjacent_count": 7, "verifying": verifying}
        experiment = Experiment(
            attack=get_attack("heavy").model_copy(update=changes),
            generator="narrow",
            bank_count=70,
            seed=2,
        )
        return run_first_malicious_turn(experiment.plan_run(experiment.load_data()))

    assert not run_turn("honest").is_accepted
    assert not run_turn("collude").is_accepted
