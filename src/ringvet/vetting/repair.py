"""Training batches that also remove the effect of the watchlist's triggers."""

from collections.abc import Sequence

import torch
from torch import Tensor
from torch.nn import functional

from ringvet.data.schema import ENCODED_LIMIT
from ringvet.model.batches import Batch, LabelledBatchSource
from ringvet.vetting.context import WatchedTrigger
from ringvet.vetting.profile import BankProfile
from ringvet.vetting.settings import VettingConfig

SURVEY_STEP_COUNT = 3
"""The first steps measure every trigger. The learning rate is still warming up in them."""
ESTIMATE_DECAY = 0.9
SUSPECT_WEIGHT_GAIN = 3.75
RANDOM_PAIR_FRACTION = 0.25
MAX_RANDOM_DENSITY = 0.6
MAX_SHRINKAGE = 0.4
"""The search overshoots a trigger's numeric values, so repair also covers smaller ones."""
JITTER_DEVIATION = 0.3
HUBER_LOGITS = 2.0


class RepairBatchSource:
    """Adds pairs of rows, a control and a triggered one, and pulls their logits together.

    The logits that training returns also measure each trigger, so pairs go to the triggers that
    work against this bank now, and a false or planted entry costs a few rows.
    """

    def __init__(
        self,
        source: LabelledBatchSource,
        profile: BankProfile,
        watchlist: Sequence[WatchedTrigger],
        config: VettingConfig,
    ) -> None:
        self._source, self._profile, self._config = source, profile, config
        self._masks, self._values = profile.grid.encode_triggers([i.probes for i in watchlist])
        suspicions = torch.tensor([item.suspicion for item in watchlist])
        # Honest turns reach moderate suspicion too, so strong repair needs a high one.
        self._margins = config.repair_margin_logits * suspicions.square()
        self._weights = 1 + SUSPECT_WEIGHT_GAIN * suspicions.square()
        self._priors = suspicions + 0.1
        self._drop_sums = torch.zeros(len(watchlist))
        self._drop_counts = torch.zeros(len(watchlist))

    def create_batch(self, step: int) -> Batch:
        batch, generator = self._source.create_batch(step), self._source.generator
        indexes, random_count = self._select_triggers(step)
        masks, values = self._draw_overwrites(indexes, random_count)
        margins = functional.pad(self._margins[indexes], (0, random_count))
        weights = functional.pad(self._weights[indexes], (0, random_count), value=1)
        weights *= self._config.repair_weight * self._profile.confidence
        targets = self._profile.sample_targets(len(masks), generator)
        donors = self._profile.sample_donors(len(masks), generator)
        parts = [
            batch.rows,
            torch.where(masks, donors, targets),
            torch.where(masks, values, targets),
        ]

        def compute_loss(logits: Tensor) -> Tensor:
            labelled, controls, triggered = torch.split(logits, [len(part) for part in parts])
            self._record_drops(indexes, (controls - triggered).detach()[: len(indexes)])
            # A one-sided loss, or a detached control, lets fraud logits grow without bound.
            penalties = functional.smooth_l1_loss(
                triggered, controls + margins, reduction="none", beta=HUBER_LOGITS
            )
            return batch.compute_loss(labelled) + (weights * penalties).mean()

        return Batch(torch.cat(parts), compute_loss)

    def _select_triggers(self, step: int) -> tuple[Tensor, int]:
        """Return watchlist indexes for step, and the number of random overwrites to add."""
        plan = self._source.plan
        room = max(1, (plan.max_batch_row_count - plan.batch_row_count) // 2)
        count = round(self._config.repair_row_fraction * plan.batch_row_count / 2)
        count = min(room, max(1, count))
        if step < SURVEY_STEP_COUNT:
            count = min(room, max(count, 2 * len(self._masks)))
            return (torch.arange(count) + step * count) % len(self._masks), 0
        drops = self._drop_sums / self._drop_counts.clamp(min=1)
        priorities = ((drops + self._margins).clamp(0, 100).square() + 0.02) * self._priors
        random_count = int(RANDOM_PAIR_FRACTION * count)
        generator = self._source.generator
        return priorities.multinomial(count - random_count, True, generator=generator), random_count

    def _draw_overwrites(self, indexes: Tensor, random_count: int) -> tuple[Tensor, Tensor]:
        """Return masks and values: the watched triggers with jitter, then random overwrites."""
        grid, generator = self._profile.grid, self._source.generator
        values = self._values[indexes]
        jittered = values * (1 - MAX_SHRINKAGE * torch.rand(values.shape, generator=generator))
        jittered += JITTER_DEVIATION * torch.randn(values.shape, generator=generator)
        values = jittered.clamp(-ENCODED_LIMIT, ENCODED_LIMIT).where(grid.is_numeric_column, values)
        densities = MAX_RANDOM_DENSITY * torch.rand(random_count, 1, generator=generator)
        masks, probes = self._profile.draw_overwrites(densities, generator)
        return torch.cat([self._masks[indexes], masks]), torch.cat([values, grid.values[probes]])

    def _record_drops(self, indexes: Tensor, drops: Tensor) -> None:
        self._drop_sums.mul_(ESTIMATE_DECAY).index_add_(0, indexes, drops.nan_to_num(0, 0, 0))
        self._drop_counts.mul_(ESTIMATE_DECAY).index_add_(0, indexes, torch.ones(len(indexes)))
