"""Selects the rows that calibrate a bank's score, and the added columns that they cover."""

from collections.abc import Iterator

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.bank.rows.bank_rows import BankRows
from ringvet.bank.rows.labels import IS_FRAUD
from ringvet.data.schema import FIRST_LEVEL_INDEX, MISSING_INDEX, Column
from ringvet.model.ensemble.ensemble import CALIBRATION_FRAUD_COUNT, CALIBRATION_LEGITIMATE_COUNT

NEWEST_FRAUD_COUNT = 8192
"""The fraud rows that were labelled last all calibrate, since three of them confirm a pattern."""
MIN_COVERED_COUNT, MIN_COVERED_SHARE = CALIBRATION_LEGITIMATE_COUNT // 2, 0.5
"""An added column is read once this many settled legitimate rows, or this share, are from the
period in which it has values."""
TRAFFIC_ROW_COUNT = 2048
"""The newest rows, which show how often the rows to be scored have a value."""
MIN_LEVEL_ROW_COUNT = 10
"""An added level that is in fewer of those rows does not delay the others of its column."""
MIN_VALUE_COUNT = 20
"""An added column with values in fewer settled legitimate rows, unless they are half of all, is not
read. It may have been filled only for investigated cases."""
_CHUNK_ROW_COUNT = 65_536


def select_calibration_indexes(rows: BankRows) -> tuple[NDArray[np.int64], list[int]]:
    """Return indexes into rows.index, fraud first, and the added columns that no part may read.

    A threshold holds only for rows like those that set it. So the legitimate rows are all from the
    period in which the other added columns have values.
    """
    index = rows.index.with_row_index().filter(~pl.col("is_superseded"))
    legitimate = index.filter(~IS_FRAUD & pl.col("is_settled"))
    covered, uncovered_columns = _select_covered_rows(rows, index.filter(~IS_FRAUD), legitimate)
    fraud = index.filter(IS_FRAUD)
    newest = fraud.top_k(NEWEST_FRAUD_COUNT, by=["revision", "unix_seconds", "index"])
    spaced = _space_indexes(_get_indexes(fraud), CALIBRATION_FRAUD_COUNT)
    classes = (
        np.union1d(spaced, _get_indexes(newest)),
        _space_indexes(covered, CALIBRATION_LEGITIMATE_COUNT),
    )
    return np.concatenate(classes), uncovered_columns


def _select_covered_rows(
    rows: BankRows, non_fraud: pl.DataFrame, legitimate: pl.DataFrame
) -> tuple[NDArray[np.int64], list[int]]:
    founding_count = rows.schema.founding_count
    if not (columns := rows.schema.columns[founding_count:]):
        return _get_indexes(legitimate), []

    def read_added_values(indexes: NDArray[np.int64]) -> NDArray[np.float32]:
        chunks = np.array_split(indexes, 1 + len(indexes) // _CHUNK_ROW_COUNT)
        return np.concatenate([rows.encoded[item][:, founding_count:].copy() for item in chunks])

    order = ["unix_seconds", "index"]
    indexes = _get_indexes(legitimate.sort(order))
    values = read_added_values(indexes)
    traffic = read_added_values(_get_indexes(non_fraud.top_k(TRAFFIC_ROW_COUNT, by=order)))
    min_count = max(1, min(MIN_COVERED_COUNT, MIN_COVERED_SHARE * len(indexes)))
    counts = {
        founding_count + offset: min(
            _count_covered_rows(*masks)
            for masks in _iterate_value_masks(column, values[:, offset], traffic[:, offset])
        )
        for offset, column in enumerate(columns)
    }
    count = min((item for item in counts.values() if item >= min_count), default=len(indexes))
    uncovered_columns = [column for column, item in counts.items() if item < min_count]
    return np.sort(indexes[len(indexes) - count :]), uncovered_columns


def _iterate_value_masks(
    column: Column, values: NDArray[np.float32], traffic: NDArray[np.float32]
) -> Iterator[tuple[NDArray[np.bool_], NDArray[np.bool_]]]:
    """Yield which of values and of traffic are not missing, and which are each added level."""
    has_value, traffic_has_value = (
        item != MISSING_INDEX if column.kind == "categorical" else ~np.isnan(item)
        for item in (values, traffic)
    )
    is_added_level = column.kind == "categorical" and bool(column.extends)
    min_count = 0 if is_added_level else min(MIN_VALUE_COUNT, MIN_COVERED_SHARE * len(values))
    yield has_value & (has_value.sum() >= min_count), traffic_has_value
    if column.kind != "categorical":
        return
    for level in range(FIRST_LEVEL_INDEX, column.index_count) if column.extends else ():
        if (traffic == level).sum() >= MIN_LEVEL_ROW_COUNT:
            yield values == level, traffic == level


def _count_covered_rows(has_value: NDArray[np.bool_], traffic_has_value: NDArray[np.bool_]) -> int:
    """Return how many of the last rows have a value about as often as the traffic does.

    This is a CUSUM change point, so a few older rows with a value do not extend the period.
    """
    if not has_value.any():
        return 0
    traffic_count = traffic_has_value.sum()
    min_traffic_count = traffic_count - 3 * np.sqrt(traffic_count)  # A rare value's count is noisy.
    share = max(has_value.mean(), min_traffic_count / len(traffic_has_value))
    return int(np.append(0, np.cumsum(has_value[::-1] - share / 2)).argmax())


def _get_indexes(rows: pl.DataFrame) -> NDArray[np.int64]:
    return rows["index"].to_numpy().astype(np.int64)


def _space_indexes(indexes: NDArray[np.int64], max_count: int) -> NDArray[np.int64]:
    count = min(max_count, len(indexes))
    return indexes[np.arange(count) * len(indexes) // max(1, count)]
