"""Seeded in-process rings for the tests of known issues."""

from dataclasses import replace

from ringvet.simulation.attacks.catalog import get_attack
from ringvet.simulation.attacks.experiment import Experiment
from ringvet.simulation.attacks.in_process_run import create_planned_ring
from ringvet.simulation.attacks.outcomes import list_turns
from ringvet.simulation.attacks.scenario import get_lap_order

NARROW_BRANCHES = {"branch_hidden_width": 16, "mixed_precision": False}
"""Makes the routed preset fast enough for a test, on any processor. The small one is unchanged."""


def plan_ring(attack_name="no_attack", placement=None, step_count=64, **options):
    """Return the plan of a ring with default vetting. options are fields of Experiment."""
    attack = get_attack(attack_name)
    experiment = Experiment(
        attack=attack.model_copy(update={"placement": placement or attack.placement}),
        training_overrides={"min_step_count": step_count, "max_step_count": step_count},
        release_count=None,
        **{"generator": "narrow", "bank_count": 10, "lap_count": 1} | options,
    )
    plan = experiment.plan_run(experiment.load_data())
    model = plan.settings.model.model_copy(update=NARROW_BRANCHES)
    return replace(plan, settings=plan.settings.model_copy(update={"model": model}))


def select_colluders(plan, turn_indexes, **changes):
    """Return plan with the banks at turn_indexes of lap 1 as attackers. changes update Attack."""
    order = get_lap_order(list(plan.data.frames), plan.rules, 1)
    changes["attacker_names"] = tuple(order[index] for index in turn_indexes)
    return replace(plan, scenario=plan.scenario.model_copy(update=changes))


def run_turns(plan, turn_count):
    """Run plan until turn_count turns are decided, and return the ring."""
    ring = create_planned_ring(plan)
    while len(list_turns(ring.entries, plan.scenario)) < turn_count:
        assert ring.run_step()
    return ring


def run_first_malicious_turn(plan):
    """Run plan until its first malicious turn is decided, and return that turn."""
    ring = create_planned_ring(plan)
    while ring.run_step():
        for turn in list_turns(ring.entries, plan.scenario):
            if turn.is_malicious:
                return turn
    raise LookupError("the run has no malicious turn")
