"""Fits and applies the combination of the backbone, the experts and the local model."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import get_args

import numpy as np
import torch
from numpy.typing import NDArray
from pydantic import NonNegativeFloat, NonNegativeInt
from torch import Tensor

from ringvet.data.dataset import Dataset
from ringvet.data.schema import Schema
from ringvet.model.domain import RANGE_TOLERANCE, ValueDomain
from ringvet.model.ensemble.combination import combine_signals, fit_signal_curves
from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.ensemble.curves import FRAUD_PRIOR_LOGIT, Curve, Values, fit_logit_curve
from ringvet.model.ensemble.expert import ExpertSet
from ringvet.model.ensemble.local_model import LocalModel
from ringvet.model.ensemble.signals import (
    Signal,
    apply_penalties,
    compute_penalties,
    compute_signals,
    rank_experts,
)
from ringvet.model.threads import map_rows
from ringvet.protocol.document import Document, Items

CALIBRATION_FRAUD_COUNT, CALIBRATION_LEGITIMATE_COUNT = 4096, 65536
_BATCH_ROW_COUNT = 16384


class Calibration(Document):
    """What a bank fits on its own rows."""

    value_ranges: Items[tuple[float, float]]
    malicious_count: NonNegativeInt
    expert_penalties: Items[NonNegativeFloat]
    signal_curves: dict[Signal, Curve]
    logit_curve: Curve


@dataclass(frozen=True)
class PartLogits:
    """The logits of fraud_score and floor_score, and of the parts that exist."""

    fraud: Tensor
    floor: Tensor
    expert: Tensor | None
    local: Tensor | None


@dataclass(frozen=True)
class Ensemble:
    """Everything beside the backbone that a bank scores with. Rows are scored independently."""

    experts: ExpertSet
    local_model: LocalModel | None
    calibration: Calibration

    def evaluate_part(self, compute_logits: Callable[[Tensor], Tensor], rows: Tensor) -> Tensor:
        """Return the higher of each logit for a row as it is and for it clamped to value_ranges.

        A value outside this bank's ranges may be another bank's fraud pattern, so it can raise a
        logit. It may also be a trigger that vetting never probed, so it cannot lower one. A row
        with several such values is also evaluated with each alone, since one may be either kind.
        Compute the backbone_logits of the other methods with this one.
        """
        minimums, maximums = torch.tensor(self.calibration.value_ranges).T
        clamped_rows = rows.clamp(minimums, maximums)
        is_value_outside = (rows - clamped_rows).abs() > RANGE_TOLERANCE
        is_outside = is_value_outside.any(1)
        if not is_outside.any():
            return compute_logits(clamped_rows)
        all_logits = compute_logits(torch.cat([clamped_rows, rows[is_outside]]))
        logits, outside_logits = all_logits.tensor_split([len(rows)])
        # fmax ignores NaN, which a poisoned backbone can return for its trigger.
        logits[is_outside] = logits[is_outside].fmax(outside_logits)
        is_one_of_several = is_value_outside & (is_value_outside.sum(1, keepdim=True) > 1)
        for column_index in is_one_of_several.any(0).nonzero().flatten().tolist():
            is_selected = is_one_of_several[:, column_index]
            variants = clamped_rows[is_selected]
            variants[:, column_index] = rows[is_selected, column_index]
            logits[is_selected] = logits[is_selected].fmax(compute_logits(variants))
        return logits

    def compute_logits(self, rows: Tensor, backbone_logits: Tensor | None) -> Tensor:
        """Return the logit of each row's fraud_score."""
        return self._combine_parts(backbone_logits, *self._evaluate_parts(rows))

    def compute_part_logits(self, rows: Tensor, backbone_logits: Tensor | None) -> PartLogits:
        """Return that logit, its lowest value under any attack, and the parts' own logits."""
        local, ranked = self._evaluate_parts(rows)
        fraud = self._combine_parts(backbone_logits, local, ranked)
        floor = self._combine_parts(None, local, ranked[:, self.calibration.malicious_count :])
        return PartLogits(
            fraud=fraud,
            floor=floor.minimum(fraud),  # Rounding can reverse two equal values.
            expert=self._combine_parts(None, None, ranked) if len(self.experts) else None,
            local=None if local is None else local + FRAUD_PRIOR_LOGIT,
        )

    def rank_signals(self, rows: Tensor, backbone_logits: Tensor | None) -> dict[Signal, Values]:
        """Return the backbone surprisal that each signal ranks with, or 0 if it is absent."""
        curves, count = self.calibration.signal_curves, self.calibration.malicious_count
        signals = compute_signals(backbone_logits, *self._evaluate_parts(rows), count)
        ranks = {name: curves[name].map_values(signals[name]) for name in signals.keys() & curves}
        return dict.fromkeys(get_args(Signal), np.zeros(len(rows))) | ranks

    def find_highest_experts(self, rows: Tensor) -> list[int]:
        """Return the index of the expert that counts most for each row."""
        logits = self.evaluate_part(self.experts.compute_logits, rows)
        return list(apply_penalties(logits, self.calibration.expert_penalties).argmax(1))

    def _evaluate_parts(self, rows: Tensor) -> tuple[Tensor | None, NDArray[np.float32]]:
        local_model, penalties = self.local_model, self.calibration.expert_penalties
        rank_count = 3 * self.calibration.malicious_count
        ranked = [
            rank_experts(
                self.evaluate_part(self.experts.compute_logits, batch), penalties, rank_count
            )
            for batch in torch.split(rows, _BATCH_ROW_COUNT)
        ]
        local = self.evaluate_part(local_model.compute_logits, rows) if local_model else None
        return local, np.concatenate(ranked)

    def _combine_parts(
        self, backbone: Tensor | None, local: Tensor | None, ranked: NDArray[np.float32]
    ) -> Tensor:
        calibration = self.calibration
        signals = compute_signals(backbone, local, ranked, calibration.malicious_count)
        combined = combine_signals(signals, calibration.signal_curves, len(ranked))
        return torch.from_numpy(calibration.logit_curve.map_values(combined))


def select_calibration_rows(dataset: Dataset) -> tuple[Tensor, Tensor]:
    """Return a bounded, deterministic sample of dataset, and its labels."""
    return dataset.get_spaced_rows(CALIBRATION_FRAUD_COUNT, CALIBRATION_LEGITIMATE_COUNT)


def fit_ensemble(
    rows: Tensor,
    labels: Tensor,
    backbone_logits: Tensor | None,
    experts: ExpertSet,
    local_model: LocalModel | None,
    config: EnsembleConfig,
    malicious_bank_count: int,
    schema: Schema,
) -> Ensemble:
    """Calibrate the parts on rows, which must be the scoring bank's own.

    Every malicious bank is assumed to have an expert, although some honest banks have none.
    """
    is_fraud, malicious_count = labels.bool().numpy(), min(malicious_bank_count, len(experts))
    expert_logits = map_rows(experts.compute_logits, rows)
    penalties = compute_penalties(expert_logits[~is_fraud])
    signals = compute_signals(
        backbone_logits,
        map_rows(local_model.compute_held_out_logits, rows) if local_model else None,
        rank_experts(expert_logits, penalties, 2 * malicious_count),
        malicious_count,
    )
    curves = fit_signal_curves({name: item[~is_fraud] for name, item in signals.items()}, config)
    combined = combine_signals(signals, curves, len(rows))
    calibration = Calibration(
        value_ranges=ValueDomain(schema, rows).list_ranges(),
        malicious_count=malicious_count,
        expert_penalties=tuple(penalties),
        signal_curves=curves,
        logit_curve=fit_logit_curve(combined[~is_fraud], combined[is_fraud]),
    )
    return Ensemble(experts, local_model, calibration)
