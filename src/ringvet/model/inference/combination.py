"""From the parts' logits to signals, and from those to one rank. See ensemble/combination.py."""

import math
from collections.abc import Mapping, Sequence
from typing import Any, get_args

import numpy as np
from numpy.typing import NDArray

from ringvet.model.arrays import AnyArray, convert_to_numpy
from ringvet.model.compilation import compile_kernel
from ringvet.model.ensemble.calibration import PatternCalibration
from ringvet.model.ensemble.curves import Curve, Values
from ringvet.model.ensemble.signals import (
    MAX_BACKBONE_LOGIT,
    MAX_EXPERT_LOGIT,
    SHARPNESS,
    SILENT_LOGIT,
    Signal,
)

SIGNALS: tuple[Signal, ...] = get_args(Signal)
_BACKBONE, _LOCAL, _CONSENSUS, _MINORITY, _PATTERN, _CONFIRMED_PATTERN = map(
    SIGNALS.index, ("backbone", "local", "consensus", "minority", "pattern", "confirmed_pattern")
)
_ABSENT = np.zeros(0)


class PatternSignals:
    """The highest penalised logit of all patterns, and that of the confirmed ones."""

    def __init__(self, patterns: Sequence[PatternCalibration]) -> None:
        self._penalties = np.array([item.penalty for item in patterns], np.float32)
        self._is_confirmed = np.array([item.is_confirmed for item in patterns], np.bool_)

    def fill_table(self, signals: Values, logits: NDArray[np.float32]) -> None:
        """signals is a result of tabulate_signals, and logits is [row, pattern]."""
        _fill_patterns(signals, logits, self._penalties, self._is_confirmed)

    def compute_signals(self, logits: NDArray[np.float32]) -> dict[Signal, Values]:
        table = np.empty((len(SIGNALS), len(logits)))
        self.fill_table(table, logits)
        indexes = [_PATTERN, _CONFIRMED_PATTERN] if self._is_confirmed.any() else [_PATTERN]
        return {SIGNALS[index]: table[index] for index in indexes}


def tabulate_signals(
    backbone_logits: "AnyArray | None",
    local_logits: "AnyArray | None",
    ranked_logits: NDArray[np.float32],
    malicious_count: int,
    silenced_count: int = 0,
) -> Values:
    """Return [signal, row], with NaN for a signal that is absent.

    ranked_logits is the result of rank_experts. Its silenced_count highest are left out.
    """
    backbone, local = (
        _ABSENT
        if logits is None
        else convert_to_numpy(logits, np.float64).reshape(len(ranked_logits))
        for logits in (backbone_logits, local_logits)
    )
    return _tabulate_signals(backbone, local, ranked_logits, malicious_count, silenced_count)  # type: ignore[no-any-return]


def compute_signals(
    backbone_logits: "AnyArray | None",
    local_logits: "AnyArray | None",
    ranked_logits: NDArray[np.float32],
    malicious_count: int,
) -> dict[Signal, Values]:
    """Return the signals of the parts that exist."""
    table = tabulate_signals(backbone_logits, local_logits, ranked_logits, malicious_count)
    has_experts = malicious_count or ranked_logits.shape[1]
    is_present = backbone_logits is not None, local_logits is not None, has_experts, malicious_count
    return {
        name: table[index] for index, name in enumerate(SIGNALS[:_PATTERN]) if is_present[index]
    }


class Combiner:
    """A soft maximum over curves, to which final_curve is applied if there is one."""

    def __init__(self, curves: Mapping[Signal, Curve], final_curve: Curve | None = None) -> None:
        items = [*map(curves.get, SIGNALS), final_curve]
        self._starts = np.cumsum([0, *(len(curve.inputs) if curve else 0 for curve in items)])
        self._inputs = np.array([value for curve in items if curve for value in curve.inputs])
        self._outputs = np.array([value for curve in items if curve for value in curve.outputs])

    def combine_table(self, signals: Values) -> Values:
        """signals is a result of tabulate_signals. One that is absent has its lowest value."""
        return _combine_table(signals, self._starts, self._inputs, self._outputs)  # type: ignore[no-any-return]


def combine_signals(
    signals: Mapping[Signal, Values], curves: Mapping[Signal, Curve], row_count: int
) -> Values:
    """Return a soft maximum over curves. A signal that is absent has its lowest value."""
    table = [signals.get(name, np.full(row_count, np.nan)) for name in SIGNALS]
    return Combiner(curves).combine_table(np.array(table, np.float64))


@compile_kernel()
def _tabulate_signals(
    backbone: Any, local: Any, ranked: Any, count: int, silenced_count: int
) -> Any:
    signals, top = np.empty((len(SIGNALS), len(ranked))), ranked.shape[1] - 1 - silenced_count
    for row in range(len(ranked)):
        logit = backbone[row] if len(backbone) else np.nan
        if len(backbone):
            # A poisoned backbone can overflow on its trigger, and NaN must not erase the others.
            logit = (
                min(logit, MAX_BACKBONE_LOGIT)
                if logit > -MAX_BACKBONE_LOGIT
                else -MAX_BACKBONE_LOGIT
            )
        signals[_BACKBONE, row], signals[_LOCAL, row] = logit, local[row] if len(local) else np.nan
        odds = total = 0.0
        for rank in range(max(1, 2 * count)):
            logit = max(ranked[row, top - rank], SILENT_LOGIT) if rank <= top else SILENT_LOGIT
            if rank < count:
                odds += math.exp(logit)
            else:
                total += logit
        signals[_MINORITY, row] = math.log(odds) if count else np.nan
        # If no expert is left out, the highest is the consensus.
        signals[_CONSENSUS, row] = total / max(1, count) if count or top >= 0 else np.nan
        signals[_PATTERN, row] = signals[_CONFIRMED_PATTERN, row] = np.nan
    return signals


@compile_kernel()
def _fill_patterns(signals: Any, logits: Any, penalties: Any, is_confirmed: Any) -> None:
    for row in range(len(logits)):
        highest = confirmed = SILENT_LOGIT
        for index in range(len(penalties)):
            logit = min(logits[row, index], MAX_EXPERT_LOGIT) - penalties[index]
            highest = max(highest, logit)
            confirmed = max(confirmed, logit if is_confirmed[index] else SILENT_LOGIT)
        signals[_PATTERN, row], signals[_CONFIRMED_PATTERN, row] = highest, confirmed


@compile_kernel()
def _map_value(value: float, inputs: Any, outputs: Any, start: int, stop: int) -> Any:
    """As Curve.map_values, for the knots from start to stop. NaN gives the lowest output."""
    if not value >= inputs[start]:
        return outputs[start]
    count = stop - start
    while count > 1:
        start += (inputs[start + count // 2] <= value) * (count // 2)
        count -= count // 2
    if start == stop - 1:
        return outputs[start]
    slope = (outputs[start + 1] - outputs[start]) / (inputs[start + 1] - inputs[start])
    return slope * (value - inputs[start]) + outputs[start]


@compile_kernel()
def _combine_table(signals: Any, starts: Any, inputs: Any, outputs: Any) -> Any:
    results = np.empty(signals.shape[1])
    for row in range(len(results)):
        total = 0.0
        for index in range(len(signals)):
            start, stop = starts[index], starts[index + 1]
            if start < stop:
                rank = _map_value(signals[index, row], inputs, outputs, start, stop)
                total = np.logaddexp(total, SHARPNESS * rank)
        results[row] = total / SHARPNESS
        if starts[-2] < starts[-1]:
            results[row] = _map_value(results[row], inputs, outputs, starts[-2], starts[-1])
    return results
