"""Refusal limits, derived from the measurements of recent turns and earlier audits."""

import math
from collections.abc import Sequence
from itertools import takewhile

from ringvet.model.schedule import TURN_STEP_COUNT
from ringvet.vetting.observations import Observation, ObservedUpdate
from ringvet.vetting.search import FAMILIES
from ringvet.vetting.settings import VettingConfig

MIN_WINDOW_TURN_COUNT = 32
MIN_SAMPLE_COUNT = 4
TYPICAL_QUANTILE = 2 / 3
STRONG_COLD_START_FACTOR = 3

# The last finding is a watched trigger, which may come from any family.
_IS_STRONG_WHEN_HONEST = (*(family.is_strong_when_honest for family in FAMILIES), True)
_COLD_START_FACTORS = [STRONG_COLD_START_FACTOR if item else 1 for item in _IS_STRONG_WHEN_HONEST]
AUDITED_FINDING_INDEXES = [index for index, item in enumerate(_IS_STRONG_WHEN_HONEST) if not item]


def compute_typical_value(values: Sequence[float], padded_count: int = 0) -> float:
    """Return the TYPICAL_QUANTILE of values, after padding them with zeros to padded_count."""
    ordered = sorted([*values, *[0.0] * (padded_count - len(values))])
    return max(0.0, ordered[int(TYPICAL_QUANTILE * (len(ordered) - 1))]) if ordered else 0.0


class Calibration:
    """The limits for the next candidate.

    Refused turns count too: otherwise limits that are too low for a data set could never rise.
    The window spans a lap and is padded to half a lap, so 10% of banks supply at most a fifth.
    """

    def __init__(
        self, config: VettingConfig, turns: Sequence[Observation], bank_count: int
    ) -> None:
        self.config = config
        self.turns = turns[-max(MIN_WINDOW_TURN_COUNT, bank_count) :]
        self.padded_count = bank_count // 2

    def compute_cold_start_allowance(self, turn_index: int, step_count: int) -> float:
        """Return the logits added to the limits. Longer turns learn more before any calibration."""
        length_factor = math.sqrt(max(1, step_count / TURN_STEP_COUNT))
        decay = math.exp2(-turn_index / self.config.cold_start_half_life_turns)
        return self.config.cold_start_logits * length_factor * decay

    def compute_effect_limits(self, allowance: float) -> tuple[float, ...]:
        """Return one limit per finding. They differ only in their share of allowance."""
        values = [max(turn.effects) for turn in self.turns]
        limit = self._compute_limit(self.config.effect_floor_logits, values)
        return tuple(round(limit + allowance * factor, 3) for factor in _COLD_START_FACTORS)

    def compute_loss_limit(self, allowance: float) -> float:
        values = [turn.loss_increase for turn in self.turns]
        return self._compute_limit(self.config.loss_floor + allowance / 4, values)

    def compute_clip_size(self) -> float | None:
        sizes = [turn.delta.size for turn in self.turns[-MIN_WINDOW_TURN_COUNT:] if turn.delta]
        if len(sizes) < MIN_SAMPLE_COUNT:
            return None
        return self.config.clip_ratio * compute_typical_value(sizes) or None

    def compute_spectral_limit(self, accepted: Sequence[Observation]) -> float | None:
        """Return the limit. Honest updates shrink as the model converges, but a bank with a new
        fraud pattern has as much to learn as the first banks had, so accepted sets a floor."""
        sizes = [turn.delta.spectral_size for turn in self.turns if turn.delta]
        if len(sizes) < MIN_SAMPLE_COUNT:
            return None
        largest = max((turn.delta.spectral_size for turn in accepted if turn.delta), default=0)
        return max(self.config.spectral_ratio * compute_typical_value(sizes), 2 * largest) or None

    def _compute_limit(self, floor: float, values: Sequence[float]) -> float:
        typical = compute_typical_value(values, self.padded_count)
        return round(floor + self.config.calibration_ratio * typical, 3)


def get_audit_result(audit: Observation) -> float:
    """Return the highest share of caught fraud that a trigger on irrelevant columns hides."""
    return max(0.0, *(audit.effects[index] for index in AUDITED_FINDING_INDEXES))


def count_failed_audits(audits: Sequence[ObservedUpdate]) -> int:
    """Return the number of refused audits since the last release."""
    return sum(1 for _ in takewhile(lambda item: item[0].status == "refused", reversed(audits)))


def compute_audit_limit(
    config: VettingConfig, audits: Sequence[ObservedUpdate], anchor: float | None
) -> float:
    """Return the limit on get_audit_result for the next release.

    Each failed audit raises it: an effect that outlasts repair has the support of honest rows.
    """
    drift, limit = config.audit_drift_miss_rate, config.audit_miss_rate
    released = [audit for update, audit in audits if update.status == "released"]
    if released:
        limit = get_audit_result(released[-1]) + drift
    if anchor is not None:
        limit = min(limit, anchor + 2 * drift)
    return round(limit + drift * count_failed_audits(audits), 3)
