import torch

from ringvet.bench.plain_ring import create_scorer, train_plain_ring
from ringvet.data.dataset import Dataset
from ringvet.data.schema import NumericColumn, Schema
from ringvet.model.config import choose_model_config
from ringvet.model.schedule import TrainingConfig, plan_turn
from ringvet.model.sessions import BackboneTrainer, train_in_process
from ringvet.vetting.participant import Participant
from ringvet.vetting.settings import LearningSettings

SCHEMA = Schema(label="label", columns=tuple(NumericColumn(name=f"x{i}") for i in range(8)))
MODEL = choose_model_config("small", SCHEMA.level_counts)


def generate_rows(pattern):
    rows = torch.randn(3000, 8, generator=torch.Generator().manual_seed(pattern))
    rows[:100, pattern] = 3.2 + 0.3 * rows[:100, pattern]
    return rows.clamp(-4, 4), torch.arange(3000) < 100


def test_rehearsal_preserves_a_pattern_that_the_training_bank_lacks():
    owner, other = (Dataset.from_tensors(*generate_rows(pattern)) for pattern in (0, 1))
    ring = train_plain_ring(MODEL, TrainingConfig(), SCHEMA.level_counts, [owner], 4, seed=0)
    pattern_rows, end_layers = generate_rows(0)[0][:100], ring.end_layers[0]

    def measure_logit_drop(rehearsal_weight):
        training = TrainingConfig(rehearsal_weight=rehearsal_weight, end_layer_learning_rate=0)
        settings = LearningSettings(data_schema=SCHEMA, model=MODEL, training=training)
        plan = plan_turn(training, 0, None, other.row_count)
        participant = Participant("other", settings, other, seed=0)
        server = BackboneTrainer(MODEL).start_session(ring.release, plan)
        train_in_process(participant.create_session(b"", plan, end_layers, ring.release, 1), server)
        before, after = (
            create_scorer(MODEL, weights, end_layers)(pattern_rows).mean()
            for weights in (ring.release, (ring.release + server.get_update()).half())
        )
        return float(before - after)

    assert measure_logit_drop(0.03) < 0.6 * measure_logit_drop(0)
