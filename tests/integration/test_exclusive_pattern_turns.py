"""B7: a bank's large updates in columns that are irrelevant at its verifiers are kept."""

import numpy as np
import polars as pl

from ringvet.data.schema import NumericColumn, Schema
from ringvet.simulation.attacks.bank_data import BankData
from ringvet.simulation.attacks.experiment import Experiment
from tests.support.vetting_errors import run_ring


def plan_exclusive_pattern_ring(seed):
    rng, names = np.random.default_rng(seed), [f"x{index}" for index in range(8)]

    def create_frame(signal_names):
        labels = (rng.random(20_000) < 0.05).astype(int)
        columns = {name: rng.normal(2.5 * labels * (name in signal_names)) for name in names}
        return pl.DataFrame(columns | {"label": labels})

    frames = {f"bank-{index}": create_frame(names[:3]) for index in range(4)}
    frames["bank-4"] = create_frame(names[3:5])
    schema = Schema(label="label", columns=tuple(NumericColumn(name=name) for name in names))
    data = BankData(schema, frames, create_frame(names[:3]))
    return Experiment(lap_count=10, release_count=None, seed=seed).plan_run(data)


def test_turns_of_a_bank_with_only_its_own_fraud_pattern_are_kept():
    runs = [run_ring(plan_exclusive_pattern_ring(seed)) for seed in (10, 11, 12)]

    assert sum(run.honest_turn_count for run in runs) >= 150
    assert all(run.kept_honest_turn_count == run.honest_turn_count for run in runs)
