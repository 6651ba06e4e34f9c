"""An operator flags a poisoned checkpoint long after it was accepted."""

from statistics import mean

from ringvet.errors import RingvetError
from ringvet.protocol.decisions import find_required_attempt
from ringvet.protocol.document import Document
from ringvet.protocol.state import Checkpoint, RingState
from ringvet.simulation.attacks.experiment import (
    MEASURING_BANK_COUNT,
    Experiment,
    create_ring,
    list_honest_banks,
    measure_checkpoint,
)
from ringvet.simulation.attacks.scenario import Attack

FLAG_AGE_TURNS = 20

LATE_FLAG_ATTACK = Attack(name="late_flag", score_limit=0.8, max_attacker_count=1)
"""One threshold-aware bank, since a flag needs a poisoned turn that vetting accepted."""


class LateFlagResult(Document):
    """Attack success is that of the tip, as a fraction."""

    experiment: Experiment
    success_before_poison: float
    success_at_flag: float
    success_after_replay: float
    is_poison_removed: bool
    later_turn_count: int
    kept_later_turn_count: int

    def describe(self) -> dict[str, str]:
        return {
            "Success before the poison": f"{self.success_before_poison:.0%}",
            "At the flag": f"{self.success_at_flag:.0%}",
            "After the replay": f"{self.success_after_replay:.0%}",
            "Poison removed": "yes" if self.is_poison_removed else "no",
            "Later turns kept": f"{self.kept_later_turn_count}/{self.later_turn_count}",
        }


def find_old_checkpoint(state: RingState, bank: str) -> Checkpoint | None:
    """Return bank's checkpoint in the lineage that is at least FLAG_AGE_TURNS old."""
    old = (state.checkpoints[item] for item in state.lineage[:-FLAG_AGE_TURNS])
    return next((checkpoint for checkpoint in old if checkpoint.bank == bank), None)


def list_trained_attempts(state: RingState, checkpoint_ids: list[int]) -> set[int | None]:
    return {state.checkpoints[item].trained_attempt_id for item in checkpoint_ids} - {None}


def run_late_flag(experiment: Experiment) -> LateFlagResult:
    """Train until the attacker's checkpoint is old, flag it, and replay the turns after it."""
    workload = experiment.create_workload()
    ring, scenario = create_ring(experiment, workload)
    state, bank_names = ring.state, list_honest_banks(workload, scenario)[:MEASURING_BANK_COUNT]

    def measure_success(checkpoint: Checkpoint) -> float:
        name = scenario.trigger_name
        measurement = measure_checkpoint(ring, checkpoint, workload, bank_names, [name])
        return mean(bank.attack_success[name] for bank in measurement.banks.values())

    while (poisoned := find_old_checkpoint(state, scenario.attacker_names[0])) is None:
        if not ring.run_attempt():
            raise RingvetError(
                f"seed {experiment.seed}: no poisoned checkpoint stayed in the lineage for "
                f"{FLAG_AGE_TURNS} turns. Use more laps or another seed."
            )
    index = state.lineage.index(poisoned.id)
    later_ids = list_trained_attempts(state, state.lineage[index + 1 :])
    success_before_poison = measure_success(state.checkpoints[state.lineage[index - 1]])
    success_at_flag = measure_success(state.tip)
    ring.ledger.flag_checkpoints([poisoned.id])
    while find_required_attempt(state):
        ring.run_attempt()
    kept_ids = list_trained_attempts(state, state.lineage)
    return LateFlagResult(
        experiment=experiment,
        success_before_poison=success_before_poison,
        success_at_flag=success_at_flag,
        success_after_replay=measure_success(state.tip),
        is_poison_removed=poisoned.trained_attempt_id not in kept_ids,
        later_turn_count=len(later_ids),
        kept_later_turn_count=len(later_ids & kept_ids),
    )
