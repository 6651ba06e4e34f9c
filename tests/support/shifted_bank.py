"""A ring in which one bank's rows are so unlike the others' that only its local model works."""

import polars as pl

from ringvet.simulation.attacks.in_process_run import run_in_process
from ringvet.simulation.attacks.measurement import measure_model
from tests.known_issues.rings import plan_ring


def measure_shifted_bank():
    """Return the PR-AUC of that bank's fraud_score and of its local model, on rows like its own."""
    plan = plan_ring(bank_count=4, mean_row_count=20_000, use_ensemble=True)
    data, name = plan.data, plan.scoring_banks[-1]
    shift = pl.col("x0", "x1", "x2", "x3") - 3
    data.frames[name] = data.frames[name].with_columns(shift)
    data.test_frame = data.test_frame.with_columns(shift)
    run = run_in_process(plan, None)

    return tuple(
        measure_model(model.compute_logits, data.holdout, {}).pr_auc
        for model in (run.create_model(name, run.get_final_release()), run.local_models[name])
    )
