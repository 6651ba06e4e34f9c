"""Models trained on one data set, pooled or a single bank's, to compare the ring with."""

from ringvet.bench.plain_ring import Scorer, create_scorer, train_plain_ring
from ringvet.data.dataset import Dataset
from ringvet.model.schedule import choose_training_config
from ringvet.vetting.settings import LearningSettings


def train_pooled_model(settings: LearningSettings, dataset: Dataset, seed: int) -> Scorer:
    """Train the model of settings on dataset alone, with the schedule that suits its size."""
    training, turn_count = choose_training_config([dataset.row_count], lap_count=None)
    level_counts = settings.data_schema.level_counts
    ring = train_plain_ring(settings.model, training, level_counts, [dataset], turn_count, seed)
    return create_scorer(settings.model, ring.release, ring.end_layers[0])
