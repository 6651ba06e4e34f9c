"""The quality of each backbone on the same rows, on an unvetted ring in one process."""

import statistics
import time

import torch

from ringvet.bench.plain_ring import create_scorer, train_plain_ring
from ringvet.data.dataset import Dataset, encode_frame
from ringvet.model.config import ModelConfig, choose_model_config
from ringvet.model.end_layers import EndLayers
from ringvet.model.metrics import compute_pr_auc, compute_recall
from ringvet.model.routing import RoutingHead
from ringvet.model.schedule import choose_training_config
from ringvet.model.threads import set_thread_count
from ringvet.model.weights import count_active_parameters, count_parameters
from ringvet.simulation.attacks.bank_data import BankData
from ringvet.simulation.generators import GENERATORS

TEST_ROW_COUNT = 200_000
LOAD_ROW_COUNT = 50_000
EVALUATED_BANK_COUNT = 5


def choose_backbone(name: str, level_counts: tuple[int, ...], total_row_count: int) -> ModelConfig:
    """Return a preset, or for "active" the routed one with as many dense weights as a row uses."""
    if name != "active":
        return choose_model_config(name, level_counts, total_row_count)
    routed = choose_model_config("routed", level_counts, total_row_count)
    hidden_widths = [routed.hidden_width] * routed.block_count
    hidden_widths += [routed.branch_hidden_width] * routed.routed_layer_count
    return routed.model_copy(
        update={
            "routed_layer_count": 0,
            "block_count": len(hidden_widths),
            "hidden_width": 16 * round(statistics.mean(hidden_widths) / 16),
        }
    )


def generate_equal_banks(name: str, seed: int, bank_count: int, row_count: int) -> BankData:
    generator = GENERATORS[name](seed)
    frames = generator.generate_banks(bank_count, row_count, zipf_exponent=0)
    return BankData(generator.schema, frames, generator.generate_test_set(TEST_ROW_COUNT))


def measure_backbone(
    name: str,
    data: BankData,
    turn_count: int | None,
    training_changes: dict[str, float],
    seed: int,
    device: str,
) -> dict[str, float]:
    """Train with a simulation's defaults and training_changes. Quality is the median bank's."""
    datasets, level_counts = list(data.create_datasets().values()), data.schema.level_counts
    row_counts = [dataset.row_count for dataset in datasets]
    model = choose_backbone(name, level_counts, sum(row_counts))
    training, lap_count = choose_training_config(row_counts, None)
    training = training.model_copy(update=training_changes)
    turn_count = turn_count or lap_count * len(datasets)
    set_thread_count(model)
    started_at = time.perf_counter()
    ring = train_plain_ring(
        model, training, level_counts, datasets, turn_count / len(datasets), seed, device
    )
    seconds = time.perf_counter() - started_at
    rows, labels = encode_frame(data.test_frame, data.schema)
    scores = [
        create_scorer(model, ring.release, ring.end_layers[index], device)(rows)
        for index in ring.bank_indexes[:EVALUATED_BANK_COUNT]
    ]
    return {
        "parameter_count": count_parameters(model),
        "active_parameter_count": count_active_parameters(model),
        "turn_count": turn_count,
        "training_seconds": seconds,
        "pr_auc": statistics.median(compute_pr_auc(item, labels) for item in scores),
        **{
            key: statistics.median(compute_recall(item, labels, rate) for item in scores)
            for key, rate in (("recall_at_0_1_percent", 0.001), ("recall_at_1_percent", 0.01))
        },
        "min_branch_load": min(
            _measure_min_branch_load(model, ring.end_layers[index], datasets[index])
            for index in ring.bank_indexes
        ),
    }


def _measure_min_branch_load(model: ModelConfig, end_layers: EndLayers, dataset: Dataset) -> float:
    """Return the emptiest branch's share of the legitimate rows, relative to an even share."""
    if not isinstance(end_layers.head, RoutingHead):
        return 1.0
    rows = dataset.sample_legitimate(LOAD_ROW_COUNT, torch.Generator().manual_seed(0))
    routes = end_layers.head.compute_routes(end_layers.expand_rows(rows)).long()
    row_count = min(int(layer.bincount(minlength=model.branch_count).min()) for layer in routes.T)
    return row_count * model.branch_count / LOAD_ROW_COUNT
