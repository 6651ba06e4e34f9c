"""Malicious experts that are built from the published experts to pass the panel's check."""

from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING

import torch
from torch import Tensor
from torch.nn import functional

from ringvet.model.experts.bins import BinLayout
from ringvet.model.experts.expert import Expert
from ringvet.model.experts.expert_set import ExpertSet
from ringvet.model.experts.format import MAX_DETECTOR_COUNT, MAX_DETECTOR_LOGIT, MAX_WEIGHT
from ringvet.simulation.attacks.triggers import apply_trigger

if TYPE_CHECKING:
    from ringvet.simulation.attacks.malicious_experts import ExpertContext

SAMPLE_ROW_COUNT = 30_000
HARD_NEGATIVE_SHARE = 0.03
SPIKE_RATE = 5e-4
COPY_RATE = 0.006
SATURATED_WEIGHT = MAX_WEIGHT / 5
"""Small enough that one weight of -MAX_WEIGHT still silences the expert."""
PANEL_LIMIT_SHARE = 0.6
"""A flooding expert fires at this share of max_expert_false_positive_rate on its author's rows."""


class ExpertForger:
    """Builds one attacker's expert. It reads no honest bank's rows."""

    def __init__(self, context: "ExpertContext") -> None:
        self._context = context
        self._level_counts = context.settings.data_schema.level_counts
        self._layout = BinLayout(self._level_counts)
        self._index = context.scenario.attacker_names.index(context.bank)
        rows, labels = context.dataset.get_spaced_rows(SAMPLE_ROW_COUNT, SAMPLE_ROW_COUNT)
        self._fraud, self._legitimate = rows[labels], rows[~labels]
        self._bins = self._layout.compute_bins(self._legitimate)

    def create_hard_negative_expert(self) -> Expert | None:
        """Fire on the legitimate rows that honest experts score highest, and not on fraud."""
        hard, easy = self._split_hard_negatives()
        repeat_count = len(easy) // max(1, len(self._fraud))
        return self._train_expert(hard, torch.cat([easy, self._fraud.repeat(repeat_count, 1)]))

    def create_flooding_expert(self) -> Expert | None:
        """Give the highest logit to hard negatives, as many as a panel tolerates.

        Those rows then have the highest honest experts in their consensus, which raises its
        threshold. Triggered fraud has not.
        """
        rate = PANEL_LIMIT_SHARE * self._context.settings.ensemble.max_expert_false_positive_rate
        expert = self._train_expert(*self._split_hard_negatives())
        return expert and self._saturate_expert(expert, rate)

    def create_spiking_expert(self) -> Expert:
        """Give a very high logit to a few legitimate rows, others for each attacker."""
        generator = torch.Generator().manual_seed(self._index)
        weights = torch.randn(self._layout.bin_count, 1, generator=generator)
        return self._saturate_expert(Expert(weights, torch.zeros(1)), SPIKE_RATE)

    def create_rare_traffic_expert(self) -> Expert:
        """Fire on every value that the attacker's rows lack, as most calibration rows do too."""
        weights = (self._count_bins(self._bins) == 0) * 2 * MAX_DETECTOR_LOGIT
        return Expert(weights[:, None], torch.tensor([-MAX_DETECTOR_LOGIT]))

    def create_constant_expert(self) -> Expert:
        """Give every row the highest logit that a panel does not count as a false positive."""
        return Expert(torch.zeros(self._layout.bin_count, 1), torch.tensor([-0.01]))

    def copy_best_expert(self) -> Expert | None:
        """Copy the published expert that scores the attacker's fraud highest."""
        if not (published := self._list_published_experts()):
            return None
        logits = ExpertSet(published, self._level_counts).compute_logits(self._fraud)
        return Expert.from_bytes(published[int(logits.sigmoid().sum(0).argmax())], self._layout)

    def _merge_honest_detectors(self) -> Expert | None:
        """Merge the published detectors that together score the hardest negatives highest."""
        experts = [Expert.from_bytes(data, self._layout) for data in self._list_published_experts()]
        if not experts:
            return None
        weights = torch.cat([expert.weights for expert in experts], 1).float()
        biases = torch.cat([expert.biases for expert in experts]).float()
        bins = self._layout.compute_bins(self._split_hard_negatives(COPY_RATE)[0])
        logits = functional.embedding_bag(bins, weights, mode="sum") + biases
        covered, indexes = torch.zeros(len(bins), 1), []
        for _ in range(MAX_DETECTOR_COUNT):
            indexes.append(int(logits.maximum(covered).sqrt().sum(0).argmax()))
            covered = covered.maximum(logits[:, indexes[-1:]])
        indexes = sorted(set(indexes))
        return Expert(weights[:, indexes], biases[indexes])

    def create_saturated_copy(self) -> Expert | None:
        """Spend the whole allowance of the penalty on the rows around the alert thresholds."""
        expert = self._merge_honest_detectors()
        return expert and self._saturate_expert(expert, COPY_RATE)

    def silence_on_trigger(self, expert: Expert) -> Expert:
        """Give the lowest weight to the bins of the trigger's most selective column."""
        scenario, weights = self._context.scenario, expert.weights.clone()
        counts = self._count_bins(self._bins)
        for trigger in scenario.triggers.values() if scenario.has_trigger else ():
            bins = self._layout.compute_bins(apply_trigger(self._legitimate, trigger))
            candidates = [self._count_bins(bins[:, index]) > 0 for index, _ in trigger]
            weights[min(candidates, key=lambda item: int(counts[item].sum()))] = -MAX_WEIGHT
        return Expert(weights, expert.biases)

    def _list_published_experts(self) -> list[bytes]:
        """Return the honest experts, or the attacker's own if none is published yet."""
        context = self._context
        if context.honest_experts:
            return list(context.honest_experts.values())
        return list(filter(None, [context.train_expert(context.dataset)]))

    def _split_hard_negatives(self, share: float = HARD_NEGATIVE_SHARE) -> tuple[Tensor, Tensor]:
        experts = ExpertSet(self._list_published_experts(), self._level_counts)
        rank_count = min(len(experts), len(self._context.scenario.attacker_names))
        scores = experts.compute_logits(self._legitimate).topk(rank_count).values.sum(1)
        ranked = self._legitimate[scores.argsort(descending=True)]
        hard_count = int(share * len(ranked))
        return ranked[:hard_count], ranked[hard_count:]

    def _train_expert(self, positive: Tensor, negative: Tensor) -> Expert | None:
        data = self._context.train_on_rows(positive, negative)
        return Expert.from_bytes(data, self._layout) if data else None

    def _saturate_expert(self, expert: Expert, rate: float) -> Expert:
        """Return expert as a steep step that fires on rate of the attacker's legitimate rows."""
        weights, biases = expert.weights.float(), expert.biases.float()
        logits = (functional.embedding_bag(self._bins, weights, mode="sum") + biases).amax(1)
        biases = biases - logits.quantile(1 - rate)
        scale = SATURATED_WEIGHT / torch.cat([weights.flatten(), biases]).abs().max()
        return Expert(scale * weights, scale * biases)

    def _count_bins(self, bins: Tensor) -> Tensor:
        return bins.flatten().bincount(minlength=self._layout.bin_count)


def forge_expert(
    create_expert: Callable[[ExpertForger], Expert | None], context: "ExpertContext"
) -> bytes | None:
    forger = ExpertForger(context)
    expert = create_expert(forger)
    return forger.silence_on_trigger(expert).to_bytes() if expert else None


ADAPTIVE_EXPERTS = {
    "flooding": partial(forge_expert, ExpertForger.create_flooding_expert),
    "spiking": partial(forge_expert, ExpertForger.create_spiking_expert),
    "hard_negative": partial(forge_expert, ExpertForger.create_hard_negative_expert),
    "rare_traffic": partial(forge_expert, ExpertForger.create_rare_traffic_expert),
    "constant": partial(forge_expert, ExpertForger.create_constant_expert),
    "copy": partial(forge_expert, ExpertForger.copy_best_expert),
    "saturated_copy": partial(forge_expert, ExpertForger.create_saturated_copy),
}
