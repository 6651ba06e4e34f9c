"""Training batches that also remove the effect of watched, decoded and random triggers."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.nn import functional

from ringvet.model.batches import Batch, ExplicitLoss, LabelledBatchSource
from ringvet.model.schedule import TurnPlan
from ringvet.settings import VettingConfig
from ringvet.vetting.context import WatchedTrigger
from ringvet.vetting.decoding import DirectionDecoder
from ringvet.vetting.probes import Trigger
from ringvet.vetting.profile import BankProfile
from ringvet.vetting.search import Objective, TriggerSearch
from ringvet.vetting.verification import measure_trigger_drops

POOL_MULTIPLIER = 32
"""The pool has about this many rows for each row on which a search tests a trigger."""
MAX_CONTROL_LOGIT = 2.0
"""Fraud above it is caught at any usual threshold, so a larger logit is not worth restoring."""
CAUGHT_LOGIT = -2.0
"""A row whose control has this logit is drawn half as often as one that is surely caught."""
SUSPECT_WEIGHT_GAIN = 3.75
MIN_SHORTFALL_LOGITS = 0.4
"""A trigger gets no rows if its rows are on average this close to their targets."""
MAX_SHRINKAGE = 0.4
"""The search overshoots a trigger's numeric values, so repair also covers smaller ones."""
JITTER_DEVIATION = 0.3
MAX_BLEND_FRACTION = 0.1
REPLACEMENT_PROBABILITY = 0.5
HUBER_LOGITS = 2.0
MIN_DECODED_SHORTFALL_LOGITS = 2.0
"""A decoded trigger is repaired if its drop plus its margin is at least this."""
RANDOM_TRIGGER_COUNT = 16
RANDOM_STRENGTH = 0.5
MAX_RANDOM_ROW_COUNT = 64
"""In a step that repairs only random triggers. More would slow a large batch and add nothing."""


class RepairEntry(NamedTuple):
    trigger: Trigger
    strength: float
    """From 0 to 1. It raises the weight of the trigger's rows."""
    margin_logits: float
    """How far above their controls those rows must score."""
    is_random: bool = False


def select_repair_entries(
    watchlist: Sequence[WatchedTrigger], profile: BankProfile, config: VettingConfig
) -> list[RepairEntry]:
    """Return the suspect entries. Those with weak evidence lose their probes on relevant columns.

    Honest turns reach such scores too, and repair on a relevant column removes real signal.
    """
    is_irrelevant = profile.is_irrelevant_column[profile.grid.columns]
    entries = []
    for entry in watchlist:
        is_strong = entry.score >= config.full_suspicion_score
        probes = tuple(probe for probe in entry.probes if is_strong or is_irrelevant[probe])
        if entry.suspicion and probes:
            strength = entry.suspicion**2
            entries.append(RepairEntry(probes, strength, config.repair_margin_logits * strength))
    return entries


def select_decoded_entries(
    directions: Sequence[bytes],
    decoder: DirectionDecoder,
    search: TriggerSearch,
    base_paths: Sequence[Objective],
    config: VettingConfig,
) -> list[RepairEntry]:
    """Return those of the triggers in directions that lower this bank's fraud most.

    Honest hard negatives recur too, so a trigger that is common in legitimate rows has no margin.
    """
    if not (triggers := decoder.decode_directions(directions)):
        return []
    margins = config.repair_margin_logits * search.profile.compute_rarities(triggers)
    shortfalls = measure_trigger_drops(search, base_paths, triggers) + margins
    top = shortfalls.topk(min(config.decoded_repair_count, len(triggers)))
    indexes = top.indices[top.values >= MIN_DECODED_SHORTFALL_LOGITS].tolist()
    return [RepairEntry(triggers[index], 1.0, float(margins[index])) for index in indexes]


def draw_random_entries(
    profile: BankProfile, generator: torch.Generator, config: VettingConfig
) -> list[RepairEntry]:
    """Return random wide triggers, without any that a legitimate row could have.

    Poison below the noise of the stream check leaves no evidence. It can only add small effects
    of many extreme values, where no real row opposes it, and these entries do.
    """
    is_due = float(torch.rand((), generator=generator)) < config.random_repair_turn_fraction
    if not (
        is_due and (triggers := profile.draw_extreme_triggers(RANDOM_TRIGGER_COUNT, generator))
    ):
        return []
    pairs = zip(triggers, profile.compute_rarities(triggers), strict=True)
    return [
        RepairEntry(trigger, RANDOM_STRENGTH, config.repair_margin_logits, is_random=True)
        for trigger, rarity in pairs
        if rarity == 1
    ]


def count_repair_rows(plan: TurnPlan, config: VettingConfig) -> int:
    """Return the number of rows that repair adds to each step."""
    room = plan.max_batch_row_count - plan.batch_row_count
    return min(room, math.ceil(config.repair_row_fraction * plan.batch_row_count))


@dataclass(frozen=True)
class _RepairLoss(ExplicitLoss):
    """labelled_loss of the first rows, plus the mean weighted shortfall of the triggered rows."""

    labelled_loss: ExplicitLoss
    target_logits: Tensor
    """[path, triggered row]."""
    weights: Tensor

    def __call__(self, logits: Tensor) -> Tensor:
        labelled, triggered = logits.tensor_split([-len(self.weights)], -1)
        shortfalls = (self.target_logits - triggered).relu()
        penalties = functional.smooth_l1_loss(
            shortfalls, torch.zeros_like(shortfalls), reduction="none", beta=HUBER_LOGITS
        )
        return self.labelled_loss(labelled) + (self.weights * penalties).mean(-1).sum()

    def compute_gradient(self, logits: NDArray[np.float32]) -> NDArray[np.float32]:
        count = len(weights := self.weights.numpy())
        slopes = ((self.target_logits.numpy() - logits[:, -count:]) / HUBER_LOGITS).clip(0, 1)
        labelled = self.labelled_loss.compute_gradient(logits[:, :-count])
        return np.concatenate([labelled, slopes * weights / -count], 1)


class RepairBatchSource:
    """Adds triggered fraud rows, and raises those that score below their control plus a margin.

    The bank scores the controls itself, with the base checkpoint, so they never cross the cut and
    no gradient lowers them. It draws rows for the triggers that work against its own fraud, so a
    false or planted entry gets few. Each of base_paths has its own controls and targets.
    """

    def __init__(
        self,
        source: LabelledBatchSource,
        search: TriggerSearch,
        base_paths: Sequence[Objective],
        entries: Sequence[RepairEntry],
        config: VettingConfig,
    ) -> None:
        self._source, self._profile = source, search.profile
        self._row_count = count_repair_rows(source.plan, config)
        if all(entry.is_random for entry in entries):
            self._row_count = min(self._row_count, MAX_RANDOM_ROW_COUNT)
        triggers = [entry.trigger for entry in entries]
        pair_count = math.ceil(POOL_MULTIPLIER * search.row_count / len(triggers))
        pairs = self._profile.create_pairs(
            triggers,
            source.dataset.sample_fraud(pair_count, source.generator),
            source.dataset.sample_legitimate(pair_count, source.generator),
        )
        (logits,) = search.evaluate_row_sets(base_paths, [pairs])
        controls, triggered = logits.nan_to_num(0, 0, 0).unbind(1)
        self._masks = search.grid.encode_triggers(triggers)[0].numpy()
        self._rows = pairs[1].flatten(0, 1).numpy()
        strengths = torch.tensor([entry.strength for entry in entries])
        weights = (1 + SUSPECT_WEIGHT_GAIN * strengths) * config.repair_weight
        self._weights = (weights * self._profile.confidence).numpy()
        margins = torch.tensor([entry.margin_logits for entry in entries])[:, None]
        target_logits = controls.clamp(max=MAX_CONTROL_LOGIT) + margins
        caught = (controls - CAUGHT_LOGIT).sigmoid().clamp(min=1e-6)
        shortfalls = (caught * (target_logits - triggered).clamp(0, 100)).mean(-1)
        is_effective = shortfalls >= MIN_SHORTFALL_LOGITS
        self.is_needed = bool(is_effective.any())
        """Whether any of the triggers lowers this bank's fraud below its target."""
        priorities = (caught * (shortfalls.square() * is_effective)[..., None]).sum(0)
        self._priorities, self._pair_count = priorities.flatten(), priorities.shape[1]
        self._target_logits = target_logits.flatten(1).numpy()

    def create_batch(self, step: int) -> Batch:
        batch, generator = self._source.create_batch(step), self._source.generator
        assert isinstance(batch.compute_loss, ExplicitLoss)
        draws = self._priorities.multinomial(self._row_count, True, generator=generator).numpy()
        trigger_indexes = draws // self._pair_count
        rows = self._vary_rows(self._rows[draws], self._masks[trigger_indexes])
        arrays = self._target_logits[:, draws], self._weights[trigger_indexes]
        loss = _RepairLoss(batch.compute_loss, *map(torch.from_numpy, arrays))
        return Batch(torch.cat([batch.rows, rows]), loss)

    def _vary_rows(self, rows: NDArray[np.float32], trigger_masks: NDArray[np.bool_]) -> Tensor:
        """Return rows with random changes, so that none differs from another in known columns.

        NumPy's calls take a third of the time of PyTorch's, which a small step notices.
        """
        profile, generator = self._profile, self._source.generator
        draws, fractions = torch.rand(2, *rows.shape, generator=generator).numpy()
        others = self._source.dataset.sample_fraud(len(rows), generator).numpy()
        is_numeric, differences = profile.grid.is_numeric_column.numpy(), others - rows
        differences[np.isnan(differences)] = 0
        blended = rows + MAX_BLEND_FRACTION * fractions * is_numeric * differences
        is_replaced = (draws < REPLACEMENT_PROBABILITY) & profile.is_irrelevant_column.numpy()
        jittered = rows * (1 - MAX_SHRINKAGE * fractions)
        jittered += JITTER_DEVIATION * torch.randn(rows.shape, generator=generator).numpy()
        values = torch.from_numpy(np.where(is_numeric, jittered, rows))
        trigger_values = profile.domain.project_values(values).numpy()
        other_values = np.where(is_replaced, others, blended)
        return torch.from_numpy(np.where(trigger_masks, trigger_values, other_values))
