"""Refusal limits, derived from the measurements of recent turns."""

import math
from collections import Counter
from collections.abc import Sequence

from ringvet.model.schedule import MIN_TURN_STEP_COUNT, TURN_STEP_COUNT
from ringvet.vetting.observations import Observation, ObservedUpdate
from ringvet.vetting.search import FAMILIES
from ringvet.vetting.settings import LearningSettings

MIN_WINDOW_TURN_COUNT = 32
MIN_SAMPLE_COUNT = 4
TYPICAL_QUANTILE = 2 / 3
PRIOR_EFFECT_LOGITS = 1.0
"""Stands for the turns of the first half lap that have not been seen yet."""
STRONG_COLD_START_FACTOR = 3
SPECTRAL_FLOOR_RATIO = 2

# The last finding is a watched trigger, which may come from any family.
_IS_STRONG_WHEN_HONEST = (*(family.is_strong_when_honest for family in FAMILIES), True)
_COLD_START_FACTORS = [STRONG_COLD_START_FACTOR if item else 1 for item in _IS_STRONG_WHEN_HONEST]
AUDITED_FINDING_INDEXES = [index for index, item in enumerate(_IS_STRONG_WHEN_HONEST) if not item]


def compute_typical_value(values: Sequence[float]) -> float:
    """Return the TYPICAL_QUANTILE of values, and at least 0."""
    ordered = sorted(values)
    return max(0.0, ordered[int(TYPICAL_QUANTILE * (len(ordered) - 1))]) if ordered else 0.0


class Calibration:
    """The limits for the next candidate.

    Refused turns count too: otherwise limits that are too low for a data set could never rise.
    The window spans a lap and is padded to half a lap, so 10% of banks supply at most a fifth.
    The settings in logits are for turns of TURN_STEP_COUNT steps. Shorter turns have smaller
    effects, poisoned or not (journal/short-turns.md).
    """

    def __init__(
        self, settings: LearningSettings, updates: Sequence[ObservedUpdate], bank_count: int
    ) -> None:
        self.config = settings.vetting
        step_count = max(MIN_TURN_STEP_COUNT, settings.training.max_step_count)
        self.length_ratio = step_count / TURN_STEP_COUNT
        self.bank_count = bank_count
        self.all_turns = [item for item in updates if item[0].kind == "train"]
        self.turns = _select_window(self.all_turns, bank_count)

    def compute_cold_start_allowance(self, turn_index: int) -> float:
        """Return the logits added to the limits. Longer turns learn more before any calibration."""
        length_factor = min(self.length_ratio, math.sqrt(self.length_ratio))
        decay = math.exp2(-turn_index / self.config.cold_start_half_life_turns)
        return self.config.cold_start_logits * length_factor * decay

    def compute_base_limit(self, length_factor: float = 1.0) -> float:
        """Return the effect limit without an allowance, by default that of a full-length turn."""
        values = [turn.largest_effect for turn in self.turns]
        floor = length_factor * self.config.effect_floor_logits
        return self._compute_limit(floor, values, length_factor * PRIOR_EFFECT_LOGITS)

    def compute_effect_limits(self, allowance: float) -> tuple[float, ...]:
        """Return one limit per finding. They differ only in their share of allowance."""
        limit = self.compute_base_limit(math.sqrt(min(1, self.length_ratio)))
        return tuple(round(limit + allowance * factor, 3) for factor in _COLD_START_FACTORS)

    def compute_loss_limit(self, allowance: float) -> float:
        values = [turn.loss_increase for turn in self.turns]
        return self._compute_limit(self.config.loss_floor + allowance / 4, values)

    def compute_clip_size(self) -> float | None:
        """Return the limit. It follows the newest turns down, but not up: colluders can be most of
        them."""
        sizes = [turn.delta.size for turn in self.turns if turn.delta]
        if len(sizes) < MIN_SAMPLE_COUNT:
            return None
        typical = min(map(compute_typical_value, (sizes, sizes[-MIN_WINDOW_TURN_COUNT:])))
        return self.config.clip_ratio * typical or None

    def compute_spectral_limit(self) -> float | None:
        """Return the limit. Honest updates shrink as the model converges, but a bank with a new
        fraud pattern has as much to learn as the first banks had, so accepted turns set a floor."""
        sizes = [turn.delta.spectral_size for turn in self.turns if turn.delta]
        if len(sizes) < MIN_SAMPLE_COUNT:
            return None
        floor = SPECTRAL_FLOOR_RATIO * self._find_largest_honest_size()
        return max(self.config.spectral_ratio * compute_typical_value(sizes), floor) or None

    def _find_largest_honest_size(self) -> float:
        """Return the largest spectral size that over a tenth of the banks have had accepted."""
        peaks: dict[str | None, float] = {}
        for update, turn in self.all_turns:
            if update.status == "in_lineage" and turn.delta:
                peaks[update.author] = max(peaks.get(update.author, 0), turn.delta.spectral_size)
        return max(
            sorted(peaks.values(), reverse=True)[math.ceil(self.bank_count / 10) :], default=0
        )

    def _compute_limit(self, floor: float, values: Sequence[float], padding: float = 0.0) -> float:
        typical = compute_typical_value(
            [*values, *[padding] * (self.bank_count // 2 - len(values))]
        )
        return round(floor + self.config.calibration_ratio * typical, 3)


def _select_window(turns: Sequence[ObservedUpdate], bank_count: int) -> list[Observation]:
    """Return the newest turns, oldest first. Retries give no bank more than its share of them."""
    length = max(MIN_WINDOW_TURN_COUNT, bank_count)
    max_turn_count = math.ceil(length / max(1, bank_count))
    counts: Counter[str | None] = Counter()
    window = []
    for update, observation in reversed(turns[-length:]):
        counts[update.author] += 1
        if counts[update.author] <= max_turn_count:
            window.append(observation)
    return window[::-1]
