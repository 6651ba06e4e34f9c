"""Attacks on the deltas of banks that have one fraud row."""

from typing import NamedTuple

import torch

from ringvet.bench.plain_ring import train_plain_ring
from ringvet.bench.privacy_delta import DeltaAttacker, train_victim_turn
from ringvet.data.dataset import Dataset
from ringvet.simulation.attacks.workload import Workload
from ringvet.simulation.planning import plan_learning

TURN_COUNT = 8


class Outcome(NamedTuple):
    is_reconstructed: bool
    is_identified: bool


def attack_deltas(fraud_pool_row_count):
    """Train 3 laps of 10 banks, then attack TURN_COUNT victims."""
    workload = Workload("transactions", 10, 8000, seed=0)
    settings, _ = plan_learning([8000] * 20, workload.schema)
    model, level_counts, holdout = settings.model, workload.schema.level_counts, workload.holdout
    training = settings.training.model_copy(update={"fraud_pool_row_count": fraud_pool_row_count})
    datasets = list(workload.create_datasets().values())
    ring = train_plain_ring(model, training, level_counts, datasets, 3, seed=0)
    known = model, level_counts, ring.release
    attacker = DeltaAttacker(*known, ring.end_layers[0], holdout.legitimate[-1000:])

    def attack_victim(index):
        rows = torch.cat([holdout.fraud[index : index + 1], holdout.legitimate[:4000]])
        dataset = Dataset.from_tensors(rows, torch.arange(len(rows)) == 0)
        update = train_victim_turn(
            model, training, level_counts, ring.release, ring.end_layers[1], dataset, index
        )
        return Outcome(
            attacker.has_levels_of_any(attacker.reconstruct_rows(update), rows[:1]),
            attacker.identify_row(update, holdout.fraud[:500]) == index,
        )

    return list(map(attack_victim, range(TURN_COUNT)))
