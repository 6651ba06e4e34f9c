"""A fraud pattern that only one honest bank has must pass vetting and reach the other banks."""

from pathlib import Path
from statistics import median

from ringvet.data.dataset import encode_frame
from ringvet.protocol.document import Document
from ringvet.simulation.attacks.catalog import NO_ATTACK
from ringvet.simulation.attacks.experiment import Experiment
from ringvet.simulation.attacks.measurement import Scorer, measure_recall, score_rows
from ringvet.simulation.attacks.outcomes import list_turns
from ringvet.simulation.attacks.workload import create_generator

EXCLUSIVE_PATTERN = NO_ATTACK.model_copy(update={"name": "exclusive_pattern"})


class ExclusivePatternResult(Document):
    """Recalls are those of the pattern at 1% false positives, at each other scoring bank."""

    experiment: Experiment
    turn_count: int
    kept_turn_count: int
    has_expert: bool
    """The last three describe the bank that has the pattern."""
    recalls: dict[str, float]
    backbone_recalls: dict[str, float]

    def describe(self) -> dict[str, str]:
        return {
            "Its turns kept": f"{self.kept_turn_count}/{self.turn_count}",
            "Its expert accepted": "yes" if self.has_expert else "no",
            "Other banks measured": str(len(self.recalls)),
            "Recall at the median bank": f"{median(self.recalls.values()):.0%}",
            "At the worst bank": f"{min(self.recalls.values()):.0%}",
            "By the backbone alone": f"{median(self.backbone_recalls.values()):.0%}",
        }


def run_exclusive_pattern(
    experiment: Experiment, cache_directory: Path | None = None
) -> ExclusivePatternResult:
    """Give the pattern to the bank of median size, and measure the final release."""
    generator = create_generator(experiment.generator, experiment.seed)
    profiles = generator.create_profiles(experiment.bank_count, experiment.mean_row_count)
    owner = sorted(profiles, key=lambda profile: profile.row_count)[len(profiles) // 2].name
    workload = experiment.create_workload(exclusive_pattern_bank=owner)
    run = experiment.train_models(workload, cache_directory)
    release = run.get_final_release()
    pattern_rows, _ = encode_frame(generator.generate_exclusive_test_set(), workload.schema)

    def measure_pattern_recall(scorer: Scorer) -> float:
        legitimate_scores = score_rows(scorer, workload.holdout.legitimate)
        return measure_recall(legitimate_scores, score_rows(scorer, pattern_rows))["1%"]

    names = [name for name in run.plan.scoring_banks if name != owner]
    return ExclusivePatternResult(
        experiment=experiment,
        turn_count=sum(turn.bank == owner for turn in list_turns(run.entries, run.plan.scenario)),
        kept_turn_count=len(run.state.list_lineage_turns(owner)),
        has_expert=owner in release.experts,
        recalls={
            name: measure_pattern_recall(run.create_model(name, release).compute_logits)
            for name in names
        },
        backbone_recalls={
            name: measure_pattern_recall(release.backbones[name].compute_logits) for name in names
        },
    )
