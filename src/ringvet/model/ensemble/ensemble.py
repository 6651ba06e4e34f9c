"""Fits and applies the combination of the backbone, the experts and the local model."""

from dataclasses import dataclass

import numpy as np
import torch
from torch import Tensor

from ringvet.data.dataset import Dataset
from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.ensemble.curves import Curve, Values, fit_logit_curve, fit_surprisal_curve
from ringvet.model.ensemble.expert import ExpertSet
from ringvet.model.ensemble.local_model import LocalModel
from ringvet.protocol.document import Document


class Calibration(Document):
    """What a bank fits on its own rows."""

    malicious_count: int
    surprisal_curves: dict[str, Curve]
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
    """Everything beside the backbone that a bank scores with."""

    experts: ExpertSet
    local_model: LocalModel | None
    calibration: Calibration

    def compute_logits(self, rows: Tensor, backbone_logits: Tensor | None) -> Tensor:
        return self.compute_part_logits(rows, backbone_logits).fraud

    def compute_part_logits(self, rows: Tensor, backbone_logits: Tensor | None) -> PartLogits:
        experts, calibration = self.experts.compute_logits(rows), self.calibration
        local = self.local_model.compute_logits(rows) if self.local_model else None
        remaining = experts.sort().values[:, : len(self.experts) - calibration.malicious_count]

        def combine_parts(signals: dict[str, Values]) -> Tensor:
            surprisals = _combine_signals(signals, calibration.surprisal_curves, len(rows))
            return torch.from_numpy(calibration.logit_curve.map_values(surprisals))

        return PartLogits(
            combine_parts(_compute_signals(backbone_logits, experts, local)),
            combine_parts(_compute_signals(None, remaining, local)),
            experts.amax(1).double() if len(self.experts) else None,
            local,
        )


def select_calibration_rows(dataset: Dataset) -> tuple[Tensor, Tensor]:
    """Return a bounded, deterministic sample of dataset, and its labels."""
    return dataset.get_spaced_rows(4096, 65536)


def fit_ensemble(
    rows: Tensor,
    labels: Tensor,
    backbone_logits: Tensor | None,
    experts: ExpertSet,
    local_model: LocalModel | None,
    config: EnsembleConfig,
) -> Ensemble:
    """Calibrate the parts on the scoring bank's own rows."""
    local = local_model.compute_held_out_logits(rows) if local_model else None
    signals = _compute_signals(backbone_logits, experts.compute_logits(rows), local)
    is_fraud = labels.bool().numpy()
    curves = {name: fit_surprisal_curve(values[~is_fraud]) for name, values in signals.items()}
    calibration = Calibration(
        malicious_count=config.count_malicious_experts(len(experts)),
        surprisal_curves=curves,
        logit_curve=fit_logit_curve(_combine_signals(signals, curves, len(rows))[is_fraud]),
    )
    return Ensemble(experts, local_model, calibration)


def _compute_signals(
    backbone: Tensor | None, experts: Tensor, local: Tensor | None
) -> dict[str, Values]:
    parts = {
        "backbone": backbone,
        "experts": experts.amax(1) if experts.shape[1] else None,
        "local": local,
    }
    return {
        name: item.detach().double().numpy() for name, item in parts.items() if item is not None
    }


def _combine_signals(
    signals: dict[str, Values], curves: dict[str, Curve], row_count: int
) -> Values:
    surprisals = [curves[name].map_values(values) for name, values in signals.items()]
    return np.asarray(np.max([np.zeros(row_count), *surprisals], axis=0))
