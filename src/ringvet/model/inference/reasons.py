"""Finds the columns that raise a row's score, by exchanging values with typical rows."""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ringvet.data.schema import UNSEEN_INDEX, Schema
from ringvet.model.arrays import Rows

ReferenceRows = tuple[tuple[float | None, ...], ...]

REFERENCE_ROW_COUNT = 2
_MAX_BATCH_VALUE_COUNT = 1 << 20


def create_reference_rows(legitimate_rows: Rows) -> ReferenceRows:
    """Return rows of evenly spaced quantiles of each column. None of them is a real row."""
    if not len(legitimate_rows):
        return ()
    count, column_count = REFERENCE_ROW_COUNT, legitimate_rows.shape[1]
    indexes = (np.arange(count) + 1) * len(legitimate_rows) // (count + 1)
    quantiles = np.sort(legitimate_rows, 0)[indexes]
    # Rotating the quantiles avoids a row that is high in every column.
    rotation = (np.arange(count)[:, None] + np.arange(column_count)) % count
    rows = np.take_along_axis(quantiles, rotation, 0).tolist()
    return tuple(tuple(None if value != value else value for value in row) for row in rows)


class ReasonFinder:
    """compute_logits scores encoded rows. Without reference_rows, the schema's centers are used."""

    def __init__(
        self,
        schema: Schema,
        reference_rows: ReferenceRows,
        compute_logits: Callable[[NDArray[Any]], NDArray[Any]],
    ) -> None:
        centers = [[UNSEEN_INDEX if count else 0 for count in schema.level_counts]]
        self._references = np.array(reference_rows or centers, np.float32)
        sources = np.array([column.source for column in schema.columns])
        self._masks = np.array(schema.source_names)[:, None] == sources
        self._compute_logits = compute_logits

    def compute_contributions(self, rows: Rows) -> NDArray[np.float64]:
        """Return [row, source column]: by how much each value raises the row's logit."""
        value_count = len(rows) * len(self._references) * self._masks.size
        batch_count = min(len(rows), 1 + value_count // _MAX_BATCH_VALUE_COUNT)
        if batch_count > 1:
            batches = np.array_split(rows, batch_count)
            return np.concatenate(list(map(self.compute_contributions, batches)))
        variants = np.where(self._masks, self._references[:, None], rows[:, None, None])
        logits = self._compute_logits(np.concatenate([rows, variants.reshape(-1, rows.shape[1])]))
        removed = logits[len(rows) :].reshape(variants.shape[:3]).mean(1)
        return np.asarray(logits[: len(rows), None] - removed)

    def find_columns(self, rows: Rows, count: int) -> list[list[tuple[int, float]]]:
        """Return each row's at most count (source column index, contribution), highest first."""
        contributions = self.compute_contributions(rows)
        orders = np.argsort(-contributions, 1, kind="stable")[:, :count].tolist()
        return [
            [(index, values[index]) for index in order if values[index] > 0]
            for order, values in zip(orders, contributions.tolist(), strict=True)
        ]
