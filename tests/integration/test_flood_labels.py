"""A running bank samples its alerts, imports their labels, and exports a corrected model."""

import numpy as np
import polars as pl

from ringvet.data.options import InputOptions
from ringvet.model.export import load_manifest
from ringvet.simulation.generators import GENERATORS
from tests.support.live_cluster import create_cluster, run_as_bank, wait_for

BANK = "bank-000"
FLOOD_COUNT = 2000


def test_labelled_false_alerts_lower_the_rank_of_the_exported_backbone(tmp_path):
    options = {BANK: InputOptions(id_columns=("id",))}
    cluster = create_cluster(tmp_path, 3, 4, replica_count=1, input_options=options)
    own_rows = pl.read_csv(path := tmp_path / f"{BANK}.csv", try_parse_dates=True)
    own_rows.with_row_index("id").write_csv(path)
    # Later, legitimate customers behave as this bank's fraud did.
    rows = GENERATORS["transactions"](0).generate_test_set(6000, fraud_rate=0)
    rows.write_csv(recent_path := tmp_path / "recent.csv")
    flood = own_rows.filter(is_fraud=1).sample(FLOOD_COUNT, with_replacement=True, seed=0)
    rows = pl.concat(
        [pl.read_csv(recent_path, try_parse_dates=True), flood], how="vertical_relaxed"
    )
    day = own_rows["timestamp"].dt.date().max()
    rows = rows.with_columns(timestamp=pl.lit(day).dt.combine(pl.col("timestamp").dt.time()))
    rows.drop("is_fraud").with_row_index("id", own_rows.height).write_csv(recent_path)
    review_path = tmp_path / "review.csv"

    def export_model():
        """Return the most by which the backbone ranks below its calibration, and the output."""
        output = run_as_bank(cluster, BANK, "export", "--output", tmp_path / "model")
        calibration = load_manifest(tmp_path / "model").calibration
        curve = calibration.surprisal_curves["backbone"]
        ranks = calibration.signal_curves["backbone"].map_values(np.array(curve.inputs[:-1]))
        return max(curve.outputs[:-1] + np.log(calibration.shares["backbone"]) - ranks), output

    with cluster:
        wait_for(cluster, "complete")
        run_as_bank(cluster, BANK, "import", recent_path, "--confirm")
        run_as_bank(cluster, BANK, "sample-alerts", recent_path, "--output", review_path)
        drop_without_labels, _ = export_model()
        pl.read_csv(review_path).with_columns(is_fraud=0).write_csv(review_path)
        run_as_bank(cluster, BANK, "import-labels", review_path)
        drop, output = export_model()

    assert drop_without_labels < 1e-6
    assert drop > np.log(2)
    assert "false alerts of the backbone" in output
