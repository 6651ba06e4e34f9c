"""Which rows count as fraud or legitimate while labels are late."""

import polars as pl

from ringvet.bank.rows.history import KEY, LABEL, is_in
from ringvet.bank.rows.manifest import SECONDS_PER_DAY

IS_FRAUD = LABEL.eq_missing(1)
IS_PENDING = LABEL.is_null() & ~pl.col("is_mature")
MAX_PENDING_SHARE = 0.5
"""On a day with more, the labelled rows are those that someone reported, and not a fair sample."""
MIN_CONFLICT_COUNT = 3
MIN_CONFLICT_RATIO = 10
"""Of the share of fraud rows with a legitimate copy to the share of legitimate rows with one."""

_DAY = pl.col("unix_seconds") // SECONDS_PER_DAY


def classify_rows(rows: pl.DataFrame, clock_unix_seconds: int, delay_days: int) -> pl.DataFrame:
    """Add the columns is_mature, is_settled and is_control.

    Confirmed fraud counts at once. Alone, it would teach a model that whatever is new, such as a
    new merchant, means fraud. So recent days also contribute control rows: unlabelled rows,
    provisionally legitimate, until the fraud rate of those days is that of the settled rows.
    """
    maturity = clock_unix_seconds - delay_days * SECONDS_PER_DAY
    rows = rows.with_columns(is_mature=pl.col("unix_seconds") <= maturity)
    if not rows.select(IS_PENDING.any()).item():
        return rows.with_columns(is_settled=True, is_control=False)
    is_fair_sample = LABEL.is_not_null() & (IS_PENDING.mean().over(_DAY) <= MAX_PENDING_SHARE)
    rows = rows.with_columns(is_settled=pl.col("is_mature") | is_fair_sample)
    settled = rows.filter("is_settled").select(IS_FRAUD).to_series()
    legitimate_per_fraud = int((~settled).sum()) / max(1, int(settled.sum()))
    share = _compute_control_share(rows.filter(~pl.col("is_mature")), legitimate_per_fraud)
    return rows.with_columns(is_control=IS_PENDING & (share > KEY / 2.0**64))


def _compute_control_share(recent_rows: pl.DataFrame, legitimate_per_fraud: float) -> pl.Expr:
    """Return the share of the pending rows of each row's day that are control rows.

    It estimates how much of that day's fraud is reported, which only grows with the day's age.
    Fraud comes in bursts, so one day alone often has too few rows to balance its own.
    """
    from scipy.optimize import isotonic_regression  # Slow to import, and rarely needed.

    missing_count = legitimate_per_fraud * IS_FRAUD.sum() - LABEL.eq_missing(0).sum()
    days = recent_rows.group_by(day=_DAY).agg(missing=missing_count, pending=IS_PENDING.sum())
    days = days.filter(pl.col("pending") > 0).sort("day")
    ratios = days["missing"] / days["pending"]
    shares = isotonic_regression(ratios, weights=days["pending"], increasing=False).x
    return _DAY.replace_strict(days["day"], pl.Series(shares), default=0.0)


def describe_label_delay(delay_days: int) -> str:
    return (
        f"an unlabelled row counts as legitimate only once it is label_delay_days = {delay_days} "
        "older than the newest transaction"
    )


def mask_superseded_rows(rows: pl.DataFrame) -> pl.Series:
    """Return which rows without ids are the provisional copies of fraud rows.

    An append-only export keeps a transaction's legitimate row when it adds the row that says
    fraud. Chance explains such pairs only if legitimate rows repeat about as often.
    """
    hashes = rows.filter(IS_FRAUD)["value_hash"].unique()
    is_copy = rows.select(~IS_FRAUD & is_in(pl.col("value_hash"), hashes)).to_series()
    if is_copy.sum() < MIN_CONFLICT_COUNT:
        return is_copy & False
    others = rows.filter(~IS_FRAUD)["value_hash"]
    conflict_share = rows.filter(is_copy)["value_hash"].n_unique() / len(hashes)
    chance_share = (len(others) - others.n_unique() + 1) / len(others)
    return is_copy & (conflict_share > MIN_CONFLICT_RATIO * chance_share)
