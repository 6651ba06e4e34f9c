"""Scores rows with the backbone's logits, the experts and the local model together."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any, Generic

import numpy as np
from numpy.typing import NDArray

from ringvet.data.columns import RANGE_TOLERANCE
from ringvet.model.arrays import AnyArray, Array, Rows, convert_like, convert_rows
from ringvet.model.compilation import compile_kernel
from ringvet.model.ensemble.calibration import ScoreCalibration
from ringvet.model.ensemble.curves import FRAUD_PRIOR_LOGIT, Curve, Values
from ringvet.model.ensemble.local_model import LocalModel
from ringvet.model.ensemble.signals import Signal, add_local_support, apply_penalties, rank_experts
from ringvet.model.experts.expert_set import ExpertSet
from ringvet.model.inference.combination import (
    SIGNALS,
    Combiner,
    PatternSignals,
    compute_signals,
    tabulate_signals,
)

_BACKBONE = SIGNALS.index("backbone")


@dataclass(frozen=True)
class PartLogits(Generic[Array]):
    """The logits of fraud_score and floor_score, and of the parts that exist."""

    fraud: Array
    floor: Array
    expert: Array | None
    local: Array | None


@dataclass(frozen=True)
class Ensemble:
    """Everything beside the backbone that a bank scores with. Rows are scored independently."""

    experts: ExpertSet
    local_model: LocalModel | None
    calibration: ScoreCalibration

    def select_experts(self, indexes: Sequence[int]) -> "Ensemble":
        """Return the ensemble of only these experts. Every part keeps its calibration."""
        penalties = tuple(self.calibration.expert_penalties[index] for index in indexes)
        patterns = (
            self.calibration.patterns[i] for i in self.experts.list_pattern_indexes(indexes)
        )
        update = {"expert_penalties": penalties, "patterns": tuple(patterns)}
        calibration = self.calibration.model_copy(update=update)
        return replace(self, experts=self.experts.select_experts(indexes), calibration=calibration)

    def evaluate_part(self, compute_logits: Callable[[Array], Array], rows: Array) -> Array:
        """Return the higher of each logit for a row as it is and for it clamped to value_ranges.

        A value outside this bank's ranges may be another bank's fraud pattern, so it can raise a
        logit. It may also be a trigger that vetting never probed, so it cannot lower one. A row
        with several such values is also evaluated with each alone, since one may be either kind.
        Compute the backbone_logits of the other methods with this one.
        """
        values = convert_rows(rows, len(self._value_ranges))
        clamped, is_value_outside, has_outside_value = _clamp_rows(values, self._value_ranges)
        if self.calibration.rule_version == 2 or not has_outside_value:
            return compute_logits(convert_like(clamped, rows))

        def evaluate_variants(variants: Rows) -> NDArray[Any]:
            return np.asarray(compute_logits(convert_like(variants, rows)))

        outside = is_value_outside.any(1).nonzero()[0]
        all_logits = evaluate_variants(np.concatenate([clamped, values[outside]]))
        logits = all_logits[: len(values)]
        # fmax ignores NaN, which a poisoned backbone can return for its trigger.
        logits[outside] = np.fmax(logits[outside], all_logits[len(values) :])
        several = outside[is_value_outside[outside].sum(1) > 1]
        if self.calibration.rule_version > 3 and len(several):
            for column in is_value_outside[several].any(0).nonzero()[0]:
                selected = several[is_value_outside[several, column]]
                variants = clamped[selected]
                variants[:, column] = values[selected, column]
                logits[selected] = np.fmax(logits[selected], evaluate_variants(variants))
        return convert_like(logits, rows)

    def compute_logits(self, rows: Array, backbone_logits: "AnyArray | None") -> Array:
        """Return the logit of each row's fraud_score."""
        return convert_like(self._combine_parts(backbone_logits, *self._evaluate_parts(rows)), rows)

    def compute_part_logits(
        self, rows: Array, backbone_logits: "AnyArray | None"
    ) -> PartLogits[Array]:
        """Return that logit, its lowest value under any attack, and the parts' own logits."""
        local, ranked, patterns = self._evaluate_parts(rows)
        fraud = self._combine_parts(backbone_logits, local, ranked, patterns)
        floor = self._combine_parts(None, local, ranked, None, self.calibration.malicious_count)
        expert = self._combine_parts(None, None, ranked, patterns) if len(self.experts) else None
        return PartLogits(
            fraud=convert_like(fraud, rows),
            floor=convert_like(
                np.minimum(floor, fraud), rows
            ),  # Rounding can reverse equal values.
            expert=None if expert is None else convert_like(expert, rows),
            local=None if local is None else convert_like(local + FRAUD_PRIOR_LOGIT, rows),
        )

    def rank_signals(
        self, rows: AnyArray, backbone_logits: "AnyArray | None"
    ) -> dict[Signal, Values]:
        """Return the rank of each signal, or 0 if it is absent."""
        ranks = self._map_signals(rows, backbone_logits, self.calibration.signal_curves)
        return dict.fromkeys(SIGNALS, np.zeros(len(rows))) | ranks

    def compute_surprisals(
        self, rows: AnyArray, backbone_logits: "AnyArray | None"
    ) -> dict[Signal, Values]:
        """Return -log of each signal's false-positive rate on the calibration rows."""
        return self._map_signals(rows, backbone_logits, self.calibration.surprisal_curves)

    def find_highest_experts(self, rows: AnyArray) -> list[int]:
        """Return the index of the expert that counts most for each row."""
        values = convert_rows(rows, len(self._value_ranges))
        logits = self.evaluate_part(self.experts.compute_logits, values)
        return list(apply_penalties(logits, self._penalties).argmax(1))

    def find_highest_pattern_owners(self, rows: AnyArray) -> list[int]:
        """Return the index of the expert whose pattern counts most for each row, if any has one."""
        if (logits := self._evaluate_parts(rows)[2]) is None:
            return []
        counted = apply_penalties(logits, [item.penalty for item in self.calibration.patterns])
        return [self.experts.pattern_owners[index] for index in counted.argmax(1)]

    @cached_property
    def _value_ranges(self) -> NDArray[np.float32]:
        return np.array(self.calibration.value_ranges, np.float32)

    @cached_property
    def _penalties(self) -> NDArray[np.float32]:
        return np.array(self.calibration.expert_penalties, np.float32)

    @cached_property
    def _pattern_signals(self) -> PatternSignals:
        if len(self.calibration.patterns) != len(self.experts.pattern_owners):
            raise ValueError("the calibration is not for the patterns of the model's experts")
        return PatternSignals(self.calibration.patterns)

    @cached_property
    def _combiner(self) -> Combiner:
        return Combiner(self.calibration.signal_curves, self.calibration.logit_curve)

    def _map_signals(
        self, rows: AnyArray, backbone_logits: "AnyArray | None", curves: Mapping[Signal, Curve]
    ) -> dict[Signal, Values]:
        count = self.calibration.malicious_count
        local, ranked, patterns = self._evaluate_parts(rows)
        signals = compute_signals(backbone_logits, local, ranked, count)
        if "backbone" in signals and local is not None:
            weight = self.calibration.support_weight
            signals["backbone"] = add_local_support(signals["backbone"], signals["local"], weight)
        if patterns is not None:
            signals |= self._pattern_signals.compute_signals(patterns)
        return {name: curves[name].map_values(signals[name]) for name in signals.keys() & curves}

    def _evaluate_parts(
        self, rows: AnyArray
    ) -> tuple[Values | None, NDArray[np.float32], NDArray[np.float32] | None]:
        """Return the logits of the local model, of the ranked experts and of the patterns."""
        values, local_model = convert_rows(rows, len(self._value_ranges)), self.local_model
        local = self.evaluate_part(local_model.compute_logits, values) if local_model else None
        logits = self.evaluate_part(self.experts.compute_logits, values)
        patterns = self.experts.patterns
        pattern_logits = self.evaluate_part(patterns.compute_logits, values) if patterns else None
        return local, rank_experts(logits, self._penalties), pattern_logits

    def _combine_parts(
        self,
        backbone: "AnyArray | None",
        local: Values | None,
        ranked: NDArray[np.float32],
        pattern_logits: NDArray[np.float32] | None,
        silenced_count: int = 0,
    ) -> Values:
        count = self.calibration.malicious_count
        table = tabulate_signals(backbone, local, ranked, count, silenced_count)
        if (weight := self.calibration.support_weight) and local is not None:
            table[_BACKBONE] = add_local_support(table[_BACKBONE], local, weight)
        if pattern_logits is not None:
            self._pattern_signals.fill_table(table, pattern_logits)
        return self._combiner.combine_table(table)


@compile_kernel()
def _clamp_rows(rows: Any, ranges: Any) -> Any:
    """Return the clamped rows, which values were outside, and whether any was. NaN stays NaN."""
    clamped, is_outside = np.empty(rows.shape, np.float32), np.empty(rows.shape, np.bool_)
    has_outside_value = False
    for row in range(len(rows)):
        for column in range(len(ranges)):
            value, minimum, maximum = rows[row, column], ranges[column, 0], ranges[column, 1]
            clamped[row, column] = (
                minimum if value < minimum else maximum if value > maximum else value
            )
            is_outside[row, column] = abs(value - clamped[row, column]) > np.float32(
                RANGE_TOLERANCE
            )
            has_outside_value |= is_outside[row, column]
    return clamped, is_outside, has_outside_value
