"""A bank fills an added column only for the cases that it has investigated."""

import polars as pl

from ringvet import Scorer
from tests.known_issues.marks import BROKEN_PROMISE
from tests.support.bank_rows import StoredBank, generate_days
from tests.unit.serving.test_calibration_rows import GROWN, add_risk, assemble_release

pytestmark = BROKEN_PROMISE

ALERT_RATE, MAX_FALSE_POSITIVE_RATE = 0.01, 0.03


def test_alert_rate_holds_once_every_row_has_a_partly_filled_column(tmp_path):
    """The column is noise. Every fraud row has a value, and 1 in 50 legitimate rows."""
    bank = StoredBank(tmp_path)
    bank.schema = GROWN
    is_investigated = (pl.col("fraud") == 1) | (pl.int_range(pl.len()) % 50 == 0)
    partial_values = pl.when(is_investigated).then("risk").alias("risk")
    bank.import_rows(add_risk(generate_days(0, 30)).with_columns(partial_values))
    scorer = Scorer(assemble_release(bank).build_model("cpu"), ALERT_RATE)
    assert scorer.is_threshold_calibrated
    rows = add_risk(generate_days(90, 20)).filter(fraud=0)
    control_rate = scorer.score_frame(rows.with_columns(partial_values))["is_alert"].mean()
    assert control_rate < MAX_FALSE_POSITIVE_RATE

    false_positive_rate = scorer.score_frame(rows)["is_alert"].mean()

    assert false_positive_rate < MAX_FALSE_POSITIVE_RATE, (
        f"promise: about {ALERT_RATE:.0%} of legitimate rows alert, not {false_positive_rate:.1%} "
        f"({control_rate:.1%} if the column is filled as in the training rows)"
    )
