"""The rules that mark a bank's exceptions, and the offsets that they subtract from a logit."""

from collections.abc import Sequence
from functools import cached_property
from typing import Annotated, Literal

import numpy as np
from numpy.typing import NDArray
from pydantic import Field, NonNegativeFloat, NonNegativeInt

from ringvet.data.columns import ENCODED_LIMIT
from ringvet.protocol.document import Document

Rows = NDArray[np.float32]
Mask = NDArray[np.bool_]

MISSING_VALUE = -2 * ENCODED_LIMIT
"""Stands for NaN in a condition. It is below every encoded value."""


class Condition(Document):
    """An inclusive range of one column's encoded values. A level is a range of one index."""

    column_index: NonNegativeInt
    minimum: float
    maximum: float


class ExceptionRule(Document):
    """A conjunction of conditions, with its evidence in the sample of rows that was searched."""

    conditions: Annotated[tuple[Condition, ...], Field(min_length=1)]
    offset_logits: NonNegativeFloat
    legitimate_count: NonNegativeInt
    fraud_count: NonNegativeInt
    expected_fraud_count: NonNegativeFloat
    """The fraud rows that the other columns of the matching rows predict."""


class _RuleTable:
    """The rules as arrays. The conditions' arrays are [rule, condition]."""

    def __init__(self, rules: Sequence[ExceptionRule]) -> None:
        width = max((len(rule.conditions) for rule in rules), default=0)
        # A repeated condition changes no conjunction, so it pads the shorter ones.
        padded = [item for rule in rules for item in (rule.conditions * width)[:width]]
        shape = len(rules), width
        self.columns = np.array([item.column_index for item in padded], np.intp).reshape(shape)
        self.minimums = np.array([item.minimum for item in padded], np.float32).reshape(shape)
        self.maximums = np.array([item.maximum for item in padded], np.float32).reshape(shape)
        self.offsets = np.array([rule.offset_logits for rule in rules], np.float32)


class ExceptionRules(Document):
    """All the rules of one bank. They never leave it."""

    version: Literal[1] = 1
    rules: tuple[ExceptionRule, ...] = ()

    @cached_property
    def _table(self) -> _RuleTable:
        return _RuleTable(self.rules)

    def match_rows(self, rows: Rows) -> Mask:
        """Return [row, rule]: whether each encoded row satisfies each rule."""
        table = self._table
        values = replace_missing_values(rows[:, table.columns])
        return np.asarray(((values >= table.minimums) & (values <= table.maximums)).all(-1))

    def match_any_rule(self, rows: Rows) -> Mask:
        return np.asarray(self.match_rows(rows).any(1))

    def compute_offsets(self, rows: Rows) -> Rows:
        """Return the largest offset of the rules that each encoded row matches, or 0."""
        return np.asarray((self.match_rows(rows) * self._table.offsets).max(-1, initial=0))


def replace_missing_values(rows: Rows) -> Rows:
    return np.fmax(rows, np.float32(MISSING_VALUE))
