"""The four signals of a row. None of them falls when a part's logit rises."""

from collections.abc import Sequence
from typing import Literal

import numpy as np
from numpy.typing import NDArray
from torch import Tensor

from ringvet.model.ensemble.curves import Values

Signal = Literal["backbone", "local", "consensus", "minority"]
"""consensus leaves out as many of a row's highest experts as may be malicious; minority is them."""

SILENT_LOGIT = -30.0
"""An expert's logit counts as at least this."""
MAX_EXPERT_LOGIT = 12.0
"""And as at most this, which bounds what one row of unreported fraud adds to its penalty."""
FLOODING_EXCESS, FLOODING_SLOPE = 7.0, 5.0
"""The penalty steepens once an expert is at its highest on about 0.7% of legitimate rows."""
MAX_BACKBONE_LOGIT = 1e4


def compute_penalties(legitimate_logits: Tensor) -> tuple[float, ...]:
    """Return what to subtract from each expert's logits, given them as [row, expert].

    A true likelihood ratio has a mean of at most 1 on legitimate rows. An expert is scaled down by
    its own excess alone, so no other expert can displace it.
    """
    ratios = np.exp(legitimate_logits.numpy().clip(max=MAX_EXPERT_LOGIT))
    means = ratios.sum(0, dtype=np.float64) / max(1, len(ratios))
    excess = np.log(means.clip(min=1))
    return tuple(excess + FLOODING_SLOPE * (excess - FLOODING_EXCESS).clip(min=0))


def apply_penalties(logits: Tensor, penalties: Sequence[float]) -> NDArray[np.float32]:
    """Return the experts' logits as they count, as [row, expert]."""
    return np.asarray(logits.numpy().clip(max=MAX_EXPERT_LOGIT) - np.array(penalties, np.float32))


def rank_experts(
    logits: Tensor, penalties: Sequence[float], rank_count: int
) -> NDArray[np.float32]:
    """Return each row's rank_count highest penalised logits, descending, padded as silent.

    The highest is returned even for a rank_count of 0, if there is an expert.
    """
    rank_count = max(rank_count, min(1, len(penalties)))
    ranked = np.full((len(logits), max(rank_count, len(penalties))), SILENT_LOGIT, np.float32)
    ranked[:, : len(penalties)] = apply_penalties(logits, penalties)
    ranked.sort()
    return ranked[:, : -rank_count - 1 : -1].clip(min=SILENT_LOGIT)


def compute_signals(
    backbone_logits: Tensor | None,
    local_logits: Tensor | None,
    ranked_logits: NDArray[np.float32],
    malicious_count: int,
) -> dict[Signal, Values]:
    """Return the signals of the parts that exist. ranked_logits needs 2 * malicious_count ranks."""
    signals: dict[Signal, Values] = {}
    if backbone_logits is not None:
        # A poisoned backbone can overflow on its trigger, and NaN must not erase the other parts.
        logits = backbone_logits.detach().double().nan_to_num(-MAX_BACKBONE_LOGIT)
        signals["backbone"] = logits.clamp(-MAX_BACKBONE_LOGIT, MAX_BACKBONE_LOGIT).numpy()
    if local_logits is not None:
        signals["local"] = local_logits.double().numpy()
    if malicious_count:
        ranked = ranked_logits[:, : 2 * malicious_count].astype(np.float64)
        signals["minority"] = np.log(np.exp(ranked[:, :malicious_count]).sum(1))
        signals["consensus"] = ranked[:, malicious_count:].mean(1)
    elif ranked_logits.shape[1]:  # No expert is left out, so the highest is the consensus.
        signals["consensus"] = ranked_logits[:, 0].astype(np.float64)
    return signals
