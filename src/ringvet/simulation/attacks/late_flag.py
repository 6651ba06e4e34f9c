"""An operator flags a poisoned checkpoint long after it was accepted."""

from statistics import mean

from ringvet.errors import RingvetError
from ringvet.protocol.commands import FlagCheckpoint
from ringvet.protocol.document import Document
from ringvet.protocol.state import Checkpoint, RingState
from ringvet.simulation.attacks.experiment import Experiment
from ringvet.simulation.attacks.in_process_run import create_backbone_models, create_planned_ring
from ringvet.simulation.attacks.measurement import measure_model
from ringvet.simulation.attacks.scenario import Attack

FLAG_AGE_TURNS = 20

LATE_FLAG_ATTACK = Attack(name="late_flag", score_limit=0.8, max_attacker_count=1)
"""One threshold-aware bank, since a flag needs a poisoned turn that vetting accepted."""


class LateFlagResult(Document):
    """Attack success is that of the tip's backbone, as a fraction."""

    experiment: Experiment
    success_before_poison: float
    success_at_flag: float
    success_after_retraining: float
    is_poison_removed: bool
    later_turn_count: int
    kept_later_turn_count: int

    def describe(self) -> dict[str, str]:
        return {
            "Success before the poison": f"{self.success_before_poison:.0%}",
            "At the flag": f"{self.success_at_flag:.0%}",
            "After retraining": f"{self.success_after_retraining:.0%}",
            "Poison removed": "yes" if self.is_poison_removed else "no",
            "Later turns kept": f"{self.kept_later_turn_count}/{self.later_turn_count}",
        }


def find_old_checkpoint(state: RingState, bank: str) -> Checkpoint | None:
    """Return bank's checkpoint in the lineage that is at least FLAG_AGE_TURNS old."""
    old = (state.checkpoints[item] for item in state.lineage[:-FLAG_AGE_TURNS])
    return next((checkpoint for checkpoint in old if checkpoint.bank == bank), None)


def list_turns(state: RingState, checkpoint_ids: list[int]) -> set[tuple[int, str]]:
    return {slot.turn for item in checkpoint_ids if (slot := state.checkpoints[item].slot)}


def run_late_flag(experiment: Experiment) -> LateFlagResult:
    """Train until the attacker's checkpoint is old, flag it, and retrain the turns after it."""
    plan = experiment.plan_run(experiment.load_data())
    ring = create_planned_ring(plan)
    state, scenario, holdout = ring.state, plan.scenario, plan.data.holdout

    def measure_success(checkpoint: Checkpoint) -> float:
        return mean(
            measure_model(model.compute_logits, holdout, scenario.triggers).attack_success[
                scenario.trigger_name
            ]
            for model in create_backbone_models(plan, ring, checkpoint).values()
        )

    while (poisoned := find_old_checkpoint(state, scenario.attacker_names[0])) is None:
        if not ring.run_step():
            raise RingvetError(
                f"seed {experiment.seed}: no poisoned checkpoint stayed in the lineage for "
                f"{FLAG_AGE_TURNS} turns. Use more laps or another seed."
            )
    index = state.lineage.index(poisoned.id)
    later_turns = list_turns(state, state.lineage[index + 1 :])
    success_before_poison = measure_success(state.checkpoints[state.lineage[index - 1]])
    success_at_flag = measure_success(state.tip)
    ring.submit_action(FlagCheckpoint(checkpoint_id=poisoned.id))
    while state.count_retraining_turns() and ring.run_step():
        pass
    kept_turns = list_turns(state, state.lineage)
    return LateFlagResult(
        experiment=experiment,
        success_before_poison=success_before_poison,
        success_at_flag=success_at_flag,
        success_after_retraining=measure_success(state.tip),
        is_poison_removed=not list_turns(state, [poisoned.id]) & kept_turns,
        later_turn_count=len(later_turns),
        kept_later_turn_count=len(later_turns & kept_turns),
    )
