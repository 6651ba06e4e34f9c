"""A fraud pattern that only one honest bank has must pass vetting and reach the other banks."""

from functools import partial
from statistics import median

import polars as pl

from ringvet.bench.quality_baselines import train_pooled_model
from ringvet.data.dataset import Dataset, encode_frame
from ringvet.model.backbone import load_backbone
from ringvet.model.metrics import compute_threshold
from ringvet.protocol.document import Document
from ringvet.simulation.attacks.catalog import NO_ATTACK
from ringvet.simulation.attacks.experiment import Experiment, create_ring
from ringvet.simulation.attacks.measurement import Scorer, score_rows
from ringvet.simulation.attacks.outcomes import list_turns

EXCLUSIVE_PATTERN = NO_ATTACK.model_copy(update={"name": "exclusive_pattern"})
MEASURING_BANK_COUNT = 15


class ExclusivePatternResult(Document):
    """Recall is that of the exclusive pattern at 1% false positives."""

    experiment: Experiment
    turn_count: int
    kept_turn_count: int
    """Of the bank that has the pattern."""
    other_bank_recall: float
    """The median over other banks, with the last release."""
    pooled_recall: float

    def describe(self) -> dict[str, str]:
        return {
            "Its turns kept": f"{self.kept_turn_count}/{self.turn_count}",
            "Recall at other banks": f"{self.other_bank_recall:.0%}",
            "Recall of the pooled model": f"{self.pooled_recall:.0%}",
        }


def run_exclusive_pattern(experiment: Experiment) -> ExclusivePatternResult:
    """Give the pattern to the bank of median size, and train the ring and a pooled model."""
    frames = experiment.create_workload().frames
    owner = sorted(frames, key=lambda name: frames[name].height)[len(frames) // 2]
    workload = experiment.create_workload(exclusive_pattern_bank=owner)
    ring, scenario = create_ring(experiment, workload)
    ring.run()
    pattern_rows, _ = encode_frame(
        workload.generator.generate_exclusive_test_set(), workload.schema
    )

    def measure_recall(scorer: Scorer) -> float:
        threshold = compute_threshold(score_rows(scorer, workload.holdout.legitimate))
        return float((score_rows(scorer, pattern_rows) > threshold).float().mean())

    state, other_bank_recall = ring.state, 0.0
    if state.release:
        backbone = load_backbone(ring.settings.model, ring.get_weights(state.release.id))
        other_banks = [name for name in frames if name != owner][:MEASURING_BANK_COUNT]
        other_bank_recall = median(
            measure_recall(partial(ring.get_end_layers(name), backbone)) for name in other_banks
        )
    pooled = Dataset.from_tensors(
        *encode_frame(pl.concat(workload.frames.values()), workload.schema)
    )
    turns = list_turns(ring.entries, scenario)
    return ExclusivePatternResult(
        experiment=experiment,
        turn_count=sum(turn.bank == owner for turn in turns),
        kept_turn_count=len(state.list_lineage_turns(owner)),
        other_bank_recall=other_bank_recall,
        pooled_recall=measure_recall(train_pooled_model(ring.settings, pooled, experiment.seed)),
    )
