"""The speed of the delta codec and of unsplit training, which bound what the ring can reach."""

import statistics
import time
from collections.abc import Callable
from functools import partial

import torch

from ringvet.data.dataset import Dataset, encode_frame
from ringvet.model.backbone import load_backbone
from ringvet.model.batches import LabelledBatchSource
from ringvet.model.codec.delta import apply_delta, decode_delta, encode_update
from ringvet.model.config import MODEL_PRESETS
from ringvet.model.end_layers import EndLayers
from ringvet.model.schedule import plan_turn
from ringvet.model.sessions import BackboneTrainer
from ringvet.model.weights import compute_weights_digest, create_initial_weights
from ringvet.settings import LearningSettings
from ringvet.simulation.generators.base import DataGenerator

WARMUP_CALL_COUNT = 2


def measure_seconds(function: Callable[[], object], call_count: int) -> float:
    """Return the median duration of a call, including the CUDA work that it queues."""
    durations = []
    for _ in range(WARMUP_CALL_COUNT + call_count):
        started_at = time.perf_counter()
        function()
        if torch.cuda.is_initialized():  # type: ignore[no-untyped-call]
            torch.cuda.synchronize()
        durations.append(time.perf_counter() - started_at)
    return statistics.median(durations[WARMUP_CALL_COUNT:])


def measure_codec(preset: str, device: str) -> dict[str, float]:
    """Return the milliseconds of each operation on a checkpoint, and of copying one."""
    config = MODEL_PRESETS[preset]
    stored_weights = create_initial_weights(config, seed=0)
    weights = stored_weights.to(device)
    update = 1e-3 * torch.randn(len(weights), device=device)
    delta = encode_update(config, update)
    operations: dict[str, Callable[[], object]] = {
        "copy": partial(torch.empty_like(weights).copy_, weights),
        "encode": partial(encode_update, config, update),
        "decode": partial(decode_delta, delta, device),
        "apply": partial(apply_delta, weights, delta),
        "digest": partial(compute_weights_digest, stored_weights),
        "load_backbone": partial(load_backbone, config, stored_weights, device),
    }
    return {name: 1e3 * measure_seconds(function, 9) for name, function in operations.items()}


def measure_unsplit_rows_per_second(
    settings: LearningSettings, generator: DataGenerator, device: str
) -> float:
    """Return the training rate with no cut: no frames, no micro-batches and no repair rows.

    The batch is sampled once and the end layers get no update, so this errs on the fast side.
    """
    config, schema = settings.model, settings.data_schema
    training = settings.training.model_copy(update={"micro_batch_count": 1})
    plan = plan_turn(training, 0, None, 0)
    frame = generator.generate_test_set(plan.batch_row_count)
    dataset = Dataset.from_tensors(*encode_frame(frame, schema))
    batch = LabelledBatchSource(dataset, plan, torch.Generator()).create_batch(0)
    end_layers = EndLayers(config, schema.level_counts, b"")
    activations = end_layers.head(end_layers.expand_rows(batch.rows))
    trainer = BackboneTrainer(config, device)
    trainer.start_session(create_initial_weights(config, seed=0), plan)
    activations = activations.detach().to(trainer.device).requires_grad_()
    end_layers.tail.to(trainer.device)

    def train_step() -> None:
        loss = batch.compute_loss(end_layers.apply_tail(trainer.backbone(activations)))
        rate = plan.backbone_learning_rate * plan.get_learning_rate_factor(0)
        trainer.add_gradients([activations], [loss], [torch.ones(())])
        trainer.optimizer.take_step(rate * config.learning_rate_scale, 1)
        trainer.optimizer.update_branches()

    return len(batch.rows) / measure_seconds(train_step, min(plan.step_count, 50))
