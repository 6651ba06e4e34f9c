"""Training batches that also remove the effect of the watchlist's triggers."""

import math
from collections.abc import Sequence

import torch
from torch import Tensor
from torch.nn import functional

from ringvet.model.batches import Batch, LabelledBatchSource
from ringvet.model.schedule import TurnPlan
from ringvet.vetting.context import WatchedTrigger
from ringvet.vetting.profile import BankProfile
from ringvet.vetting.search import Objective, TriggerSearch
from ringvet.vetting.settings import VettingConfig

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


def select_repair_entries(
    watchlist: Sequence[WatchedTrigger], profile: BankProfile, config: VettingConfig
) -> list[WatchedTrigger]:
    """Return the suspect entries. Those with weak evidence lose their probes on relevant columns.

    Honest turns reach such scores too, and repair on a relevant column removes real signal.
    """
    is_irrelevant = profile.is_irrelevant_column[profile.grid.columns]
    entries = []
    for entry in watchlist:
        is_strong = entry.score >= config.full_suspicion_score
        probes = tuple(probe for probe in entry.probes if is_strong or is_irrelevant[probe])
        if entry.suspicion and probes:
            entries.append(entry.model_copy(update={"probes": probes}))
    return entries


def count_repair_rows(plan: TurnPlan, config: VettingConfig) -> int:
    """Return the number of rows that repair adds to each step."""
    room = plan.max_batch_row_count - plan.batch_row_count
    return min(room, math.ceil(config.repair_row_fraction * plan.batch_row_count))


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
        watchlist: Sequence[WatchedTrigger],
        config: VettingConfig,
    ) -> None:
        self._source, self._profile = source, search.profile
        self._row_count = count_repair_rows(source.plan, config)
        triggers = [entry.probes for entry in watchlist]
        pair_count = math.ceil(POOL_MULTIPLIER * search.row_count / len(triggers))
        pairs = self._profile.create_pairs(
            triggers,
            source.dataset.sample_fraud(pair_count, source.generator),
            source.dataset.sample_legitimate(pair_count, source.generator),
        )
        logits = torch.stack([search.evaluate_rows(path, pairs) for path in base_paths], 1)
        controls, triggered = logits.nan_to_num(0, 0, 0)
        self._masks, self._rows = search.grid.encode_triggers(triggers)[0], pairs[1]
        strengths = torch.tensor([entry.suspicion for entry in watchlist]).square()
        self._weights = (1 + SUSPECT_WEIGHT_GAIN * strengths) * config.repair_weight
        self._weights *= self._profile.confidence
        margins = config.repair_margin_logits * strengths[:, None]
        self._target_logits = controls.clamp(max=MAX_CONTROL_LOGIT) + margins
        caught = (controls - CAUGHT_LOGIT).sigmoid().clamp(min=1e-6)
        shortfalls = (caught * (self._target_logits - triggered).clamp(0, 100)).mean(-1)
        is_effective = shortfalls >= MIN_SHORTFALL_LOGITS
        self.is_needed = bool(is_effective.any())
        """Whether any of the triggers lowers this bank's fraud below its target."""
        self._priorities = (caught * (shortfalls.square() * is_effective)[..., None]).sum(0)

    def create_batch(self, step: int) -> Batch:
        batch, generator = self._source.create_batch(step), self._source.generator
        draws = self._priorities.flatten().multinomial(self._row_count, True, generator=generator)
        trigger_indexes = draws // self._priorities.shape[1]
        rows = self._vary_rows(self._rows.flatten(0, 1)[draws], self._masks[trigger_indexes])

        def compute_loss(logits: Tensor) -> Tensor:
            labelled, triggered = torch.split(logits, [len(batch.rows), len(rows)], -1)
            shortfalls = (self._target_logits.flatten(1)[:, draws] - triggered).relu()
            penalties = functional.smooth_l1_loss(
                shortfalls, torch.zeros_like(shortfalls), reduction="none", beta=HUBER_LOGITS
            )
            repair_loss = (self._weights[trigger_indexes] * penalties).mean(-1).sum()
            return batch.compute_loss(labelled) + repair_loss

        return Batch(torch.cat([batch.rows, rows]), compute_loss)

    def _vary_rows(self, rows: Tensor, trigger_masks: Tensor) -> Tensor:
        """Return rows with random changes, so that none differs from another in known columns."""
        profile, generator = self._profile, self._source.generator
        draws, fractions = torch.rand(2, *rows.shape, generator=generator)
        others = self._source.dataset.sample_fraud(len(rows), generator)
        is_numeric = profile.grid.is_numeric_column
        blended = rows + MAX_BLEND_FRACTION * fractions * is_numeric * (others - rows).nan_to_num()
        is_replaced = (draws < REPLACEMENT_PROBABILITY) & profile.is_irrelevant_column
        jittered = rows * (1 - MAX_SHRINKAGE * fractions)
        jittered += JITTER_DEVIATION * torch.randn(rows.shape, generator=generator)
        trigger_values = profile.domain.project_values(jittered.where(is_numeric, rows))
        return trigger_values.where(trigger_masks, others.where(is_replaced, blended))
