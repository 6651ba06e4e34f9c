"""What each speed setting costs in model quality, on an unvetted ring in one process."""

import statistics

from ringvet.bench.plain_ring import create_scorer, train_plain_ring
from ringvet.data.dataset import Dataset, encode_frame
from ringvet.model.config import choose_model_config
from ringvet.model.metrics import compute_pr_auc
from ringvet.model.schedule import choose_training_config
from ringvet.simulation.generators import GENERATORS

TEST_ROW_COUNT = 100_000
EVALUATED_BANK_COUNT = 3

Changes = dict[str, float | str]

_EXACT_TRAINING: Changes = {"pipeline_depth": 1, "micro_batch_count": 1, "lookahead_step_count": 0}
_EXACT_MODEL: Changes = {"cut_encoding": "float32", "delta_bit_count": 8}

VARIANTS: dict[str, tuple[Changes, Changes]] = {
    "reference": ({}, {}),
    "lookahead-2": ({"lookahead_step_count": 2}, {}),
    "micro-batches-2": ({"micro_batch_count": 2}, {}),
    "depth-2": ({"pipeline_depth": 2}, {}),
    "depth-4": ({"pipeline_depth": 4}, {}),
    "cut-int8": ({}, {"cut_encoding": "int8"}),
    "delta-4-bits": ({}, {"delta_bit_count": 4}),
    "delta-2-bits": ({}, {"delta_bit_count": 2}),
}
"""Changes to the training and the model configuration, each relative to the reference."""


class VariantBenchmark:
    """Trains variants on the same banks, in the same order, from the same initial weights."""

    def __init__(self, preset: str, bank_count: int, mean_row_count: int, seed: int) -> None:
        generator = GENERATORS["transactions"](seed)
        self._seed, schema = seed, generator.schema
        self._level_counts = schema.level_counts
        frames = generator.generate_banks(bank_count, mean_row_count).values()
        self._datasets = [Dataset.from_tensors(*encode_frame(frame, schema)) for frame in frames]
        self._test_set = encode_frame(generator.generate_test_set(TEST_ROW_COUNT), schema)
        self._model = choose_model_config(preset, schema.level_counts)
        row_counts = [dataset.row_count for dataset in self._datasets]
        self._training, self.lap_count = choose_training_config(row_counts, None)

    def measure_pr_auc(
        self, training_changes: Changes, model_changes: Changes, device: str = "cpu"
    ) -> float:
        """Return the mean PR-AUC of the release through the first banks' end layers."""
        training = self._training.model_copy(update=_EXACT_TRAINING | training_changes)
        model = self._model.model_copy(update=_EXACT_MODEL | model_changes)
        ring = train_plain_ring(
            model, training, self._level_counts, self._datasets, self.lap_count, self._seed, device
        )
        rows, labels = self._test_set
        return statistics.mean(
            compute_pr_auc(create_scorer(model, ring.release, end_layers, device)(rows), labels)
            for end_layers in ring.end_layers[:EVALUATED_BANK_COUNT]
        )
