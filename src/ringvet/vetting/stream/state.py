"""The reference, limits and suspect directions, as a fold over the summaries of a lineage."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import repeat

import torch
from torch import Tensor

from ringvet.errors import RingvetError
from ringvet.model.schedule import BATCH_ROW_COUNTS, TURN_STEP_COUNT, TurnPlan
from ringvet.model.sessions.stream_sample import StreamMoments
from ringvet.protocol.records import StreamMeasurement, compute_stream_factor
from ringvet.settings import VettingConfig
from ringvet.vetting.calibration import (
    compute_falling_typical_value,
    count_opening_turns,
    select_window,
)
from ringvet.vetting.stream.recurrence import TrackedDirections
from ringvet.vetting.stream.spectra import (
    METRIC_NAMES,
    RIDGE,
    Reference,
    create_reference,
    measure_own_concentration,
)
from ringvet.vetting.stream.summary import MeasuredTurn, StreamSummary
from ringvet.vetting.stream.suspects import find_suspect_directions, select_directions

MAX_MOMENT = 1e12
"""Far above any honest value, and low enough that whitening cannot overflow float32."""
MIN_LIMIT = 1e-9
REFERENCE_TURN_COUNT = 32
"""The reference is a moving average over about this many turns, or over a lap if that is longer:
otherwise the adjacent turns of a tenth of the banks would replace it."""
STORED_REFERENCE_INTERVAL = 8
"""A new leader, or a rollback, loses the moments of at most this many turns from that average."""
TRACKED_TURN_COUNT = 256
PUBLISHED_DIRECTION_COUNT = 6
"""In one context. Further directions take turns, so that decoys cannot displace a trigger."""
FIRST_TURNS_RIDGE = 1.0
"""Replaces RIDGE before MIN_REFERENCE_TURN_COUNT turns: one bank's rows say little of others'."""
MIN_REFERENCE_TURN_COUNT = 4
MIN_PROVISIONAL_FACTOR = 0.25
"""Colluders may have set a provisional limit, so it scales no update down further."""
MAX_HONEST_OWN_CONCENTRATION = 0.32
"""Divided by the square root of count_noise_batches, since it is sampling noise. Colluders may
have set a provisional reference, so no turn below it is refused (journal/opening-refusals.md)."""
MIN_RECURRING_LIMIT_RATIO = 0.3
"""Of the pooled limit. Weaker directions are not tracked, so a lower limit stops no attacker."""


class InvalidStreamError(RingvetError):
    """A turn's activations or gradients are too large to measure."""


def _has_fraud_rows(concentrations: Sequence[float]) -> bool:
    """A turn without fraud has no upward gradient and hardly any other, so it sets no limit."""
    return concentrations[METRIC_NAMES.index("upward")] > 0


def count_noise_batches(plan: TurnPlan) -> float:
    """Return how many batches of the smallest default size a turn's gradient averages."""
    row_count = plan.step_count * (plan.backward_row_count or plan.batch_row_count)
    return max(plan.update_count, row_count / BATCH_ROW_COUNTS[0])


def count_window_turns(bank_count: int) -> int:
    """Return how many of a lineage's newest summaries determine its StreamState."""
    return max(TRACKED_TURN_COUNT, bank_count) + count_opening_turns(bank_count)


@dataclass(frozen=True)
class StreamState:
    """The default is the empty state, of a new ring or of one from an earlier release.

    Colluders can be most of the first turns. So the reference and the limits are provisional until
    count_opening_turns turns, and are computed afresh from all of them when their count doubles.
    """

    config: VettingConfig
    bank_count: int
    turn_count: int = 0
    reference: Reference | None = None
    turns: tuple[tuple[str, MeasuredTurn], ...] = ()
    """The newest turns with their banks, oldest first."""
    opening_moments: tuple[StreamMoments, ...] = ()
    """Those of all turns so far, while the limits are provisional."""
    added_moment: Tensor | None = None
    """Part of each reference. Without it, a turn on an added column would be scaled to nothing."""

    @property
    def is_provisional(self) -> bool:
        return self.reference is None or bool(self.opening_moments)

    @cached_property
    def _window_concentrations(self) -> list[list[float]]:
        return [turn.concentrations.tolist() for turn in select_window(self.turns, self.bank_count)]

    @cached_property
    def limits(self) -> tuple[float, ...]:
        """The value of each concentration above which an update is scaled down."""
        return self._compute_limits(self._window_concentrations)

    @cached_property
    def suspect_directions(self) -> tuple[bytes, ...]:
        """The directions to publish in the context of one turn."""
        if self.reference is None:
            return ()
        directions = find_suspect_directions(self.turns[-TRACKED_TURN_COUNT:], self.reference)
        # The strongest half is always published.
        count = PUBLISHED_DIRECTION_COUNT // 2
        strongest, others = directions[:count], directions[count:]
        start = count * self.turn_count % max(1, len(others))
        return (*strongest, *(others[start:] + others[:start])[:count])

    @cached_property
    def _tracked_directions(self) -> TrackedDirections:
        if self.reference is None:
            return TrackedDirections((), torch.empty(0))
        return TrackedDirections.from_turns(self.turns[-TRACKED_TURN_COUNT:], self.reference)

    def set_bank_count(self, bank_count: int) -> "StreamState":
        """Return the state for a ring whose membership may have changed."""
        return replace(self, bank_count=bank_count)

    def compute_cached_values(self) -> None:
        """Call while a turn trains, so that the hand-off does not wait for them."""
        if self.reference:
            _ = self.limits, self.suspect_directions, self._tracked_directions

    def measure_turn(
        self, bank: str, moments: StreamMoments, batch_count: float = TURN_STEP_COUNT
    ) -> tuple[StreamMeasurement, StreamSummary]:
        """Return what the ledger records of a turn, and what replicas store of it.

        batch_count is from count_noise_batches.
        """
        if not all(moment.abs().max() < MAX_MOMENT for moment in vars(moments).values()):
            raise InvalidStreamError(f"a second moment of the stream exceeds {MAX_MOMENT:g}")
        reference = self.reference or Reference(
            moments.uniform, FIRST_TURNS_RIDGE, self.added_moment
        )
        spectra = reference.measure_turn(moments)
        pooled, local, upward = (spectrum.concentration for spectrum in spectra)
        recurring = self._tracked_directions.measure_recurrence(bank, moments.downward, pooled)
        concentrations = [pooled, local, upward, recurring]
        has_limits = self.reference and any(map(_has_fraud_rows, self._window_concentrations))
        limits = self.limits if has_limits else self._compute_limits([concentrations])
        min_factor = MIN_PROVISIONAL_FACTOR if self.is_provisional else 0.0
        if self.reference is None or self.turn_count < MIN_REFERENCE_TURN_COUNT:
            min_factor = 1.0
        net_concentration, net_row_gradient = reference.measure_net_gradient(moments, spectra[0])
        pooled_typical = limits[0] / self.config.concentration_ratio
        # The first two conditions spare the hand-off of an ordinary turn another spectrum.
        if (
            self.is_provisional
            and net_concentration >= self.config.concentration_refusal_ratio * pooled_typical
            and measure_own_concentration(moments, FIRST_TURNS_RIDGE)
            < MAX_HONEST_OWN_CONCENTRATION / math.sqrt(batch_count)
        ):
            net_concentration = net_row_gradient = 0.0
        measurement = StreamMeasurement.model_validate(
            {
                "concentrations": concentrations,
                "limits": limits,
                "net_concentration": net_concentration,
                "net_row_gradient": net_row_gradient,
                "min_factor": min_factor,
                "factor": compute_stream_factor(concentrations, limits, min_factor),
            }
        )
        turn = select_directions(spectra, concentrations, limits)
        if self.is_provisional:
            turn_index = self.turn_count if self.reference else 0
            return measurement, StreamSummary(turn_index, turn, moments=moments)
        is_due = self.turn_count % STORED_REFERENCE_INTERVAL == 0
        return measurement, StreamSummary(
            self.turn_count, turn, reference.moment if is_due else None
        )

    def add_turn(
        self, bank: str, summary: StreamSummary, uniform_moment: Tensor | None = None
    ) -> "StreamState":
        """Return the state after an accepted turn. Only its own leader has uniform_moment."""
        previous = (
            self
            if summary.turn_index
            else StreamState(self.config, self.bank_count, added_moment=self.added_moment)
        )
        turns = (*previous.turns, (bank, summary.turn))[-count_window_turns(self.bank_count) :]
        state = replace(previous, turn_count=summary.turn_index + 1, turns=turns)
        if summary.moments:
            return state._add_opening_moments(summary.moments)
        reference = self.reference
        if summary.reference is not None:
            reference = Reference(summary.reference, RIDGE, self.added_moment)
        if reference and uniform_moment is not None:
            weight = 1 / min(state.turn_count, max(REFERENCE_TURN_COUNT, self.bank_count))
            reference = reference.add_moment(uniform_moment, weight)
        return replace(state, reference=reference, opening_moments=())

    def _add_opening_moments(self, newest: StreamMoments) -> "StreamState":
        moments = (*self.opening_moments, newest)
        is_last = self.turn_count >= count_opening_turns(self.bank_count)
        if not (is_last or len(moments).bit_count() == 1):
            return replace(self, opening_moments=moments)
        # Evenly spaced turns bound the cost, and give adjacent colluders no larger share.
        spaced = moments[:: math.ceil(len(moments) / REFERENCE_TURN_COUNT)]
        ridge = FIRST_TURNS_RIDGE if len(moments) < MIN_REFERENCE_TURN_COUNT else RIDGE
        reference = create_reference([item.uniform for item in spaced], ridge)
        reference = replace(reference, added_moment=self.added_moment)
        return replace(
            self,
            reference=reference,
            turns=self._measure_opening_turns(moments, reference),
            opening_moments=() if is_last else moments,
        )

    def _measure_opening_turns(
        self, moments: Sequence[StreamMoments], reference: Reference
    ) -> tuple[tuple[str, MeasuredTurn], ...]:
        """Return the newest turns, which have these moments, as measured with reference."""
        banks = [bank for bank, _ in self.turns[-len(moments) :]]
        spectra = list(map(reference.measure_turn, moments))
        # The directions do not depend on the recurring concentration, so its bound stands for it.
        values = [[item.concentration for item in (*turn, turn[0])] for turn in spectra]
        limits = self._compute_limits(values)
        turns = list(
            zip(banks, map(select_directions, spectra, values, repeat(limits)), strict=True)
        )
        tracked = TrackedDirections.from_turns(turns, reference)
        for (bank, turn), item in zip(turns, moments, strict=True):
            bound = float(turn.concentrations[-1])
            turn.concentrations[-1] = tracked.measure_recurrence(bank, item.downward, bound)
        return tuple(turns)

    def _compute_limits(self, concentrations: Sequence[Sequence[float]]) -> tuple[float, ...]:
        config = self.config
        concentrations = list(filter(_has_fraud_rows, concentrations)) or concentrations
        pooled, local, upward, recurring = (
            max(MIN_LIMIT, compute_falling_typical_value(values, self.bank_count))
            for values in zip(*concentrations, strict=True)
        )
        ratio = config.concentration_ratio
        return (
            ratio * pooled,
            ratio * local,
            config.upward_concentration_ratio * upward,
            max(
                config.recurring_concentration_ratio * recurring,
                MIN_RECURRING_LIMIT_RATIO * ratio * pooled,
            ),
        )
