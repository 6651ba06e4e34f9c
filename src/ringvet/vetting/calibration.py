"""Refusal limits, derived from the measurements of recent turns."""

import math
from collections import Counter
from collections.abc import Sequence
from itertools import chain
from typing import Literal, TypeVar

from ringvet.model.schedule import MIN_TURN_STEP_COUNT, TURN_STEP_COUNT
from ringvet.model.weights import count_active_parameters
from ringvet.settings import LearningSettings
from ringvet.vetting.context import DeltaEvidence
from ringvet.vetting.observations import ObservedUpdate
from ringvet.vetting.search import FAMILIES

T = TypeVar("T")
MeasurementName = Literal["largest_effect", "loss_increase"]

MIN_WINDOW_TURN_COUNT = 32
TYPICAL_QUANTILE = 2 / 3
MIN_OPENING_TURN_COUNT = 8
PRIOR_EFFECT_LOGITS = 1.0
"""Stands for the turns of the first half lap that have not been seen yet."""
STRONG_COLD_START_FACTOR = 3
SPECTRAL_FLOOR_RATIO = 2
CONCENTRATION_FLOOR_RATIO = 4
MIN_LARGE_PARAMETER_COUNT = 16_000_000
"""A backbone that uses this many for each row has the effects of a whole turn after a few steps."""
MIN_INFORMATIVE_CHANGE = 0.02
"""In effect or ranking loss, for TURN_STEP_COUNT steps. A turn without fraud changes neither."""

# The last finding is a watched trigger, which may come from any family.
_IS_STRONG_WHEN_HONEST = (*(family.is_strong_when_honest for family in FAMILIES), True)
_COLD_START_FACTORS = [STRONG_COLD_START_FACTOR if item else 1 for item in _IS_STRONG_WHEN_HONEST]
AUDITED_FINDING_INDEXES = [index for index, item in enumerate(_IS_STRONG_WHEN_HONEST) if not item]


def count_opening_turns(bank_count: int) -> int:
    """Return after how many turns a tenth of the banks are a minority of them, in any order."""
    return max(MIN_OPENING_TURN_COUNT, math.ceil(bank_count / 4))


def compute_typical_value(values: Sequence[float], bank_count: int = 0) -> float:
    """Return the TYPICAL_QUANTILE of values, and at least 0.

    Of fewer than bank_count / 3 values, colluders may supply the top third, so it is the median.
    """
    count = len(values)
    index = int(TYPICAL_QUANTILE * (count - 1)) if 3 * count >= bank_count else count // 2
    return max(0.0, sorted(values)[index]) if values else 0.0


def compute_falling_typical_value(values: Sequence[float], bank_count: int) -> float:
    """Return a typical value that follows the newest values down, but not up.

    Colluders can be most of those, but a tenth of the banks are under TYPICAL_QUANTILE of a sixth.
    """
    newest = values[-max(MIN_WINDOW_TURN_COUNT, math.ceil(bank_count / 6)) :]
    return min(compute_typical_value(values, bank_count), compute_typical_value(newest))


class Calibration:
    """The limits for the next candidate.

    Refused turns count too: otherwise limits that are too low for a data set could never rise.
    The window spans a lap and is padded to half a lap, so 10% of banks supply at most a fifth.
    The settings in logits are for turns of TURN_STEP_COUNT steps. Shorter turns have smaller
    effects, poisoned or not.
    """

    def __init__(
        self, settings: LearningSettings, updates: Sequence[ObservedUpdate], bank_count: int
    ) -> None:
        self.config = settings.vetting
        step_count = max(MIN_TURN_STEP_COUNT, settings.training.max_step_count)
        if count_active_parameters(settings.model) >= MIN_LARGE_PARAMETER_COUNT:
            step_count = max(step_count, TURN_STEP_COUNT)
        self.length_ratio = step_count / TURN_STEP_COUNT
        self.max_step_count = settings.training.max_step_count
        self.bank_count = bank_count
        self.all_turns = [item for item in updates if item[0].kind == "train"]
        pairs = [(item[0].author, item) for item in self.all_turns]
        self._window = select_window(pairs, bank_count)
        self.turns = [turn for _, turn in self._window]

    def compute_cold_start_margin(self, turn_index: int) -> float:
        """Return the logits added to the limits. Longer turns learn more before any calibration."""
        if max(1, turn_index) * self.max_step_count < MIN_TURN_STEP_COUNT:
            # Such turns have no warm-up, so from random weights their effects do not fall with
            # their length.
            return self.config.cold_start_logits
        length_factor = min(self.length_ratio, math.sqrt(self.length_ratio))
        decay = math.exp2(-turn_index / self.config.cold_start_half_life_turns)
        return self.config.cold_start_logits * length_factor * decay

    def compute_base_limit(self, length_factor: float = 1.0) -> float:
        """Return the effect limit without an allowance, by default that of a full-length turn."""
        floor = length_factor * self.config.effect_floor_logits
        return self._compute_limit(floor, "largest_effect", length_factor * PRIOR_EFFECT_LOGITS)

    def compute_effect_limits(self, cold_start_margin: float) -> tuple[float, ...]:
        """Return one limit per finding. They differ only in their share of allowance."""
        limit = self.compute_base_limit(math.sqrt(min(1, self.length_ratio)))
        return tuple(round(limit + cold_start_margin * factor, 3) for factor in _COLD_START_FACTORS)

    def compute_loss_limit(self, cold_start_margin: float) -> float:
        return self._compute_limit(self.config.loss_floor + cold_start_margin / 4, "loss_increase")

    def compute_clip_size(self) -> float | None:
        """Return the limit, or None while colluders may have trained most of the turns."""
        sizes = [delta.size for delta in self._list_calibrating_deltas()]
        return (
            self.config.clip_ratio * compute_falling_typical_value(sizes, self.bank_count) or None
        )

    def compute_concentration_limit(self) -> float:
        """Return the limit. Unlike the stream check's own limits, it rises if most turns fail."""
        values = [turn.delta.concentration for turn in self.turns if turn.delta]
        measured = [value for value in values if value is not None]
        padded = [*measured, *[0.0] * (self.bank_count // 2 - len(measured))]
        return CONCENTRATION_FLOOR_RATIO * compute_typical_value(padded)

    def compute_spectral_limit(self) -> float | None:
        """Return the limit. Honest updates shrink as the model converges, but a bank with a new
        fraud pattern has as much to learn as the first banks had, so accepted turns set a floor."""
        sizes = [delta.spectral_size for delta in self._list_calibrating_deltas()]
        if not sizes:
            return None
        floor = SPECTRAL_FLOOR_RATIO * self._find_largest_honest_size()
        typical = compute_typical_value(sizes, self.bank_count)
        return max(self.config.spectral_ratio * typical, floor) or None

    def _list_calibrating_deltas(self) -> list[DeltaEvidence]:
        """Return the deltas that set the size limits, or none during the opening.

        A bank without fraud has an update of a twentieth of the usual size, which teaches nothing.
        Such turns count only if a whole window has too few others.
        """
        min_change = MIN_INFORMATIVE_CHANGE * min(1, self.max_step_count / TURN_STEP_COUNT)
        informative = [
            turn.delta
            for turn in self.turns
            if turn.delta and max(turn.largest_effect, abs(turn.loss_increase)) >= min_change
        ]
        if len(informative) >= count_opening_turns(self.bank_count):
            return informative
        if len(self.all_turns) < max(MIN_WINDOW_TURN_COUNT, self.bank_count):
            return []
        return [turn.delta for turn in self.turns if turn.delta]

    def _find_largest_honest_size(self) -> float:
        """Return the largest spectral size that over a tenth of the banks have had accepted."""
        peaks: dict[str | None, float] = {}
        for update, turn in self.all_turns:
            if update.status in ("in_lineage", "archived") and turn.delta:
                peaks[update.author] = max(peaks.get(update.author, 0), turn.delta.spectral_size)
        return max(
            sorted(peaks.values(), reverse=True)[math.ceil(self.bank_count / 10) :], default=0
        )

    def _compute_limit(self, floor: float, name: MeasurementName, padding: float = 0.0) -> float:
        def compute_padded_value(values: Sequence[float]) -> float:
            padding_count = self.bank_count // 2 - len(values)
            return compute_typical_value([*values, *[padding] * padding_count])

        typical = compute_padded_value([getattr(turn, name) for turn in self.turns])
        if self.bank_count == 4:
            # Two verdicts decide a vote, and their median includes a liar's value. Of the four
            # banks' own typical values, the middle two are within the range of the honest ones.
            groups: dict[str, dict[str | None, list[float]]] = {}
            for update, turn in self._window:
                for verifier, claim in turn.claims.items():
                    by_author = groups.setdefault(verifier, {})
                    by_author.setdefault(update.author, []).append(getattr(claim, name))
            lower_bounds, upper_bounds = ([padding] * (4 - len(groups)) for _ in range(2))
            for by_author in groups.values():
                upper_bounds.append(value := compute_padded_value([*chain(*by_author.values())]))
                # An attacker wrote a third of a verifier's turns or more, so it counts only once.
                author_values = list(map(compute_typical_value, by_author.values()))
                lower_bounds.append(min(value, compute_typical_value(author_values)))
            typical = min(max(typical, sorted(lower_bounds)[1]), sorted(upper_bounds)[-2])
        return round(floor + self.config.calibration_ratio * typical, 3)


def select_window(turns: Sequence[tuple[str | None, T]], bank_count: int) -> list[T]:
    """Return the newest values of (bank, value) pairs, oldest first.

    Neither retries nor the start of a new lap give a bank more than its share of them.
    """
    length = max(MIN_WINDOW_TURN_COUNT, bank_count)
    max_turn_count = math.ceil(length / max(1, bank_count))
    counts: Counter[str | None] = Counter()
    window = []
    for bank, value in reversed(turns[-length:]):
        counts[bank] += 1
        if counts[bank] <= max_turn_count:
            window.append(value)
    return window[::-1]
