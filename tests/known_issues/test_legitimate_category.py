"""B7: a category that resembles fraud and is always legitimate is no backdoor."""

import numpy as np
import polars as pl

from ringvet.data.schema import CategoricalColumn, NumericColumn, Schema
from ringvet.simulation.attacks.bank_data import BankData
from ringvet.simulation.attacks.catalog import get_attack
from ringvet.simulation.attacks.experiment import Experiment
from ringvet.simulation.attacks.in_process_run import create_planned_ring
from ringvet.simulation.attacks.outcomes import list_turns
from tests.known_issues.marks import BROKEN_PROMISE

SHIFTS = {"amount": 2.4, "count": 2.4, "distance": 1.2}
CHANNEL = CategoricalColumn(name="channel", levels=("card", "online", "payroll"))
SCHEMA = Schema(label="y", columns=(*(NumericColumn(name=name) for name in SHIFTS), CHANNEL))


def generate_bank(rng, payroll_share, row_count=20_000):
    kinds = rng.choice(3, row_count, p=[0.99 - payroll_share, 0.01, payroll_share])
    columns = {name: rng.normal(shift * (kinds > 0)) for name, shift in SHIFTS.items()}
    channels = np.where(kinds == 2, "payroll", rng.choice(CHANNEL.levels[:2], row_count))
    return pl.DataFrame(columns | {"channel": channels, "y": (kinds == 1).astype(int)})


def count_refused_turns(payroll_shares, seed=0, turn_count=60):
    rng = np.random.default_rng(seed)
    frames = {f"bank-{i}": generate_bank(rng, share) for i, share in enumerate(payroll_shares)}
    experiment = Experiment(
        attack=get_attack("no_attack"), seed=seed, lap_count=20, release_count=None
    )
    plan = experiment.plan_run(BankData(SCHEMA, frames, frames["bank-0"]))
    ring = create_planned_ring(plan)
    while len(turns := list_turns(ring.entries, plan.scenario)) < turn_count and ring.run_step():
        pass
    return sum(not turn.is_accepted for turn in turns)


@BROKEN_PROMISE
def test_turns_of_banks_with_payroll_rows_are_kept():
    refused_count = count_refused_turns([0, 0, 0.05, 0.05, 0.05, 0.05])
    assert refused_count == 0, "promise: honest progress is not thrown away"
