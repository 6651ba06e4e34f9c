"""Non-decreasing maps that are fitted on a bank's own rows."""

from itertools import pairwise
from typing import Self

import numpy as np
from numpy.typing import NDArray
from pydantic import model_validator
from scipy.optimize import isotonic_regression

from ringvet.protocol.document import Document, Items

Values = NDArray[np.float64]

KNOT_COUNT = 48
INPUT_LIMIT = 1e6
"""Curves extend to inputs of this magnitude, and are flat beyond it."""
FRAUD_PRIOR_LOGIT = -np.log(6)
"""fraud_score is a probability in a population where 1 row in 7 is fraud."""
_BIN_EDGES = np.arange(0.0, 10.0, 1.5)
_MIN_LOGIT_SLOPE = 0.01


class Curve(Document):
    """A non-decreasing piecewise-linear function."""

    inputs: Items[float]
    outputs: Items[float]

    @model_validator(mode="after")
    def validate_order(self) -> Self:
        if not self.inputs or len(self.inputs) != len(self.outputs):
            raise ValueError("inputs and outputs must have the same positive length")
        if any(a > b for values in (self.inputs, self.outputs) for a, b in pairwise(values)):
            raise ValueError("inputs and outputs must not decrease")
        return self

    def map_values(self, values: Values) -> Values:
        return np.asarray(np.interp(values, self.inputs, self.outputs))


def fit_surprisal_curve(legitimate_logits: Values) -> Curve:
    """Return the map from a logit to -log of the share of legitimate_logits that reach it."""
    ordered = np.sort(legitimate_logits) if len(legitimate_logits) else np.zeros(1)
    ranks = np.geomspace(1, len(ordered), KNOT_COUNT).round().astype(int)
    knots = np.unique(ordered[-ranks])
    surprisals = np.log((len(ordered) + 1) / (len(ordered) - np.searchsorted(ordered, knots)))
    return Curve(
        inputs=(knots[0] - INPUT_LIMIT, *knots, knots[-1] + INPUT_LIMIT),
        outputs=(0, *surprisals, surprisals[-1] + INPUT_LIMIT),
    )


def fit_logit_curve(fraud_surprisals: Values) -> Curve:
    """Return the strictly increasing map from a surprisal to the logit of fraud_score."""
    edges = np.append(_BIN_EDGES, np.inf)
    counts = np.histogram(fraud_surprisals, edges)[0] + 1
    ratios = np.log(counts / counts.sum() / -np.diff(np.exp(-edges)))
    knots = _BIN_EDGES + 0.75
    logits = isotonic_regression(ratios).x + _MIN_LOGIT_SLOPE * knots + FRAUD_PRIOR_LOGIT
    return Curve(
        inputs=(0, *knots, knots[-1] + INPUT_LIMIT),
        outputs=(logits[0] - knots[0], *logits, logits[-1] + INPUT_LIMIT),
    )
