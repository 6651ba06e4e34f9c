"""The four signals of a row. None of them falls when a part's logit rises."""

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
MAX_BACKBONE_LOGIT = 1e4


def compute_penalties(legitimate_logits: Tensor) -> Values:
    """Return what to subtract from each expert's logits, given them as [row, expert].

    A true likelihood ratio has a mean of at most 1 on legitimate rows. An expert is scaled down by
    its own excess alone, so no other expert can displace it.
    """
    ratios = np.exp(legitimate_logits.numpy().clip(max=MAX_EXPERT_LOGIT))
    means = ratios.sum(0, dtype=np.float64) / max(1, len(ratios))
    return np.asarray(np.log(means.clip(min=1)))


def rank_experts(logits: Tensor, penalties: Values, rank_count: int) -> NDArray[np.float32]:
    """Return each row's rank_count highest penalised logits, descending, padded as silent."""
    ranked = np.full((len(logits), max(rank_count, len(penalties))), SILENT_LOGIT, np.float32)
    ranked[:, : len(penalties)] = logits.numpy().clip(max=MAX_EXPERT_LOGIT)
    ranked[:, : len(penalties)] -= penalties.astype(np.float32)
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
    return signals
