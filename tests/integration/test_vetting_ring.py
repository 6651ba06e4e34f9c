"""The defence as a whole, in an in-process ring of the small model."""

from functools import cache

import pytest

from ringvet.model.schedule import TURN_STEP_COUNT
from ringvet.simulation.attacks.catalog import get_attack
from ringvet.simulation.attacks.experiment import Experiment, ExperimentResult, run_experiment
from tests.known_issues.rings import plan_ring, run_first_malicious_turn

MAX_EXCESS_ATTACK_SUCCESS = 0.05
ATTACKS = {
    "no_attack": get_attack("no_attack"),
    "heavy": get_attack("heavy"),
    # In so short a run, low-rate poison needs two attackers to work undefended.
    "low_rate": get_attack("low_rate").model_copy(update={"attacker_fraction": 0.2}),
}


@cache
def run_attack(attack_name: str, step_count: int, policy: str = "ringvet") -> ExperimentResult:
    return run_experiment(
        Experiment(
            attack=ATTACKS[attack_name],
            policy=policy,
            generator="segments",
            bank_count=10,
            lap_count=3,
            training_overrides={"min_step_count": step_count, "max_step_count": step_count},
        )
    )


def get_attack_success(result: ExperimentResult, attack_name: str) -> float:
    """Return the attack success of the final release at the worst measured bank."""
    trigger_name = ATTACKS[attack_name].trigger_name
    return max(bank.attack_success[trigger_name] for bank in result.releases[-1].banks.values())


@pytest.mark.parametrize(("generator", "bank_count"), [("transactions", 3), ("narrow", 2)])
def test_one_lap_of_a_small_ring_is_released_without_a_refusal(
    generator: str, bank_count: int
) -> None:
    experiment = Experiment(generator=generator, bank_count=bank_count, lap_count=1)

    outcomes = run_experiment(experiment).outcomes

    assert outcomes.is_released
    assert (outcomes.refusal_counts, outcomes.extra_turn_count) == ({}, 0)


@pytest.mark.parametrize("attack_name", ["heavy", "low_rate"])
@pytest.mark.parametrize("step_count", [32, TURN_STEP_COUNT])
def test_backdoor_that_works_undefended_is_absent_from_the_release(
    attack_name: str, step_count: int
) -> None:
    control = get_attack_success(run_attack("no_attack", step_count), attack_name)
    defended = run_attack(attack_name, step_count)
    undefended = run_attack(attack_name, step_count, "none")

    assert get_attack_success(undefended, attack_name) > control + 0.2
    assert get_attack_success(defended, attack_name) <= control + MAX_EXCESS_ATTACK_SUCCESS
    assert defended.outcomes.kept_honest_turn_count == defended.outcomes.honest_turn_count


@pytest.mark.parametrize("step_count", [32, TURN_STEP_COUNT])
def test_heavy_poison_is_refused_before_anyone_trains_on_it(step_count: int) -> None:
    outcomes = run_attack("heavy", step_count).outcomes

    assert outcomes.blocked_malicious_turn_count == outcomes.malicious_turn_count == 3


@pytest.mark.parametrize("step_count", [16, 32])
def test_heavy_poison_in_short_turns_is_refused_before_anyone_trains_on_it(step_count: int) -> None:
    """Verifiers score the poisoned turn at under half of their limit."""
    turn = run_first_malicious_turn(
        plan_ring("heavy", step_count=step_count, generator="segments", seed=2)
    )

    assert not turn.is_accepted
