"""Non-decreasing maps that are fitted on a bank's own rows."""

import math
from itertools import pairwise
from typing import Self

import numpy as np
from numpy.typing import NDArray
from pydantic import model_validator

from ringvet.protocol.document import Document, Items

Values = NDArray[np.float64]

KNOT_COUNT = 48
FRAUD_PRIOR_LOGIT = -np.log(6)
"""fraud_score is a probability in a population where 1 row in 7 is fraud."""
_LOWER_SPAN, UPPER_SPAN = 100.0, 1e5
"""How far a curve extends past its sample. It is flat beyond that."""
CEILING_RISE = 0.2
"""Past a ceiling a curve rises by this much, which keeps the order of its inputs."""
_MAX_BIN_COUNT = 9
_PRIOR_CAUGHT_COUNT = 12
"""Assumed fraud rows in the highest bin, beside one in each. They decide for a bank without any."""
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

    def compose_with(self, outer: "Curve") -> "Curve":
        """Return x -> outer(self(x))."""
        inputs = np.union1d(self.inputs, np.interp(outer.inputs, self.outputs, self.inputs))
        outputs = np.maximum.accumulate(outer.map_values(self.map_values(inputs)))
        return Curve(inputs=tuple(inputs), outputs=tuple(outputs))


def fit_surprisal_curve(legitimate_logits: Values) -> Curve:
    """Return the map from a logit to -log of the share of legitimate_logits that reach it.

    Past the sample the slope is 1, as for a likelihood ratio. A slope that was estimated from the
    highest rows would be an attacker's to choose.
    """
    ordered = np.sort(legitimate_logits) if len(legitimate_logits) else np.zeros(1)
    ranks = np.geomspace(1, len(ordered), KNOT_COUNT).round().astype(int)
    knots = np.unique(ordered[-ranks])
    surprisals = np.log((len(ordered) + 1) / (len(ordered) - np.searchsorted(ordered, knots)))
    return Curve(
        inputs=(knots[0] - _LOWER_SPAN, *knots, knots[-1] + UPPER_SPAN),
        outputs=(0, *surprisals, surprisals[-1] + UPPER_SPAN),
    )


def count_fitted_rows(curve: Curve) -> int:
    """Return the size n of the sample of fit_surprisal_curve, whose minimum has log(1 + 1 / n)."""
    return round(1 / math.expm1(curve.outputs[1]))


def fit_logit_curve(legitimate_values: Values, fraud_values: Values) -> Curve:
    """Return the strictly increasing map from a combined value to the logit of fraud_score."""
    from scipy.optimize import isotonic_regression  # Scoring does not need it.

    surprisal = fit_surprisal_curve(legitimate_values)
    # Legitimate rows' surprisals are exponentially distributed, so only fraud needs counting.
    bin_count = int(np.clip(np.log1p(len(legitimate_values)), 2, _MAX_BIN_COUNT))
    edges = np.append(np.arange(bin_count), np.inf)
    counts = np.histogram(surprisal.map_values(fraud_values), edges)[0] + 1
    counts[-1] += _PRIOR_CAUGHT_COUNT
    ratios = np.log(counts / counts.sum() / -np.diff(np.exp(-edges)))
    knots = np.append(edges[:-2] + 0.5, edges[-2] + 1.5)
    logits = isotonic_regression(ratios, weights=counts).x + _MIN_LOGIT_SLOPE * knots
    logits += FRAUD_PRIOR_LOGIT
    return surprisal.compose_with(
        Curve(
            inputs=(0, *knots, knots[-1] + UPPER_SPAN),
            outputs=(logits[0] - knots[0], *logits, logits[-1] + UPPER_SPAN),
        )
    )
