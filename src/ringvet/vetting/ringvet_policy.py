"""The server side of the ringvet defence."""

import math
from collections.abc import Mapping, Sequence
from itertools import accumulate

import torch
from torch import Tensor

from ringvet.model.codec.delta import Delta, encode_update
from ringvet.model.schedule import TurnPlan, get_averaging_turn_count
from ringvet.protocol.records import StreamMeasurement
from ringvet.settings import LearningSettings
from ringvet.vetting import calibration, release
from ringvet.vetting.context import Context, WatchedTrigger, parse_context
from ringvet.vetting.evidence import History, Report, VettedUpdate
from ringvet.vetting.observations import Observation, ObservedUpdate
from ringvet.vetting.policy import Policy
from ringvet.vetting.probes import get_probe_grid
from ringvet.vetting.spectral import measure_delta
from ringvet.vetting.stream.refusal import compute_refusal_score
from ringvet.vetting.watchlist import build_watchlist, score_findings

DESCRIBED_SCORE = 0.3
ATTRIBUTED_SCORE = 0.65
"""The score from which a watchlist entry names its author. Honest turns reach about 0.6."""
HONEST_SCORE = 0.4
"""A release averages equally the checkpoints up to this score, which few honest turns exceed."""
SUSPICION_CARRY = 0.7
"""The share of a turn's suspicion that the next checkpoint inherits, since repair takes turns."""


def describe_source(entry: WatchedTrigger) -> str:
    if entry.author is None:
        return "an audit"
    is_attributed = entry.score >= ATTRIBUTED_SCORE
    return f"a turn of {entry.author}" if is_attributed else "the range of honest turns"


class RingvetPolicy(Policy):
    """Clipping, the spectral check, calibration, the watchlist and release planning."""

    has_bank_checks = has_stream_check = True

    def __init__(self, settings: LearningSettings) -> None:
        super().__init__(settings)
        self.apply_settings(settings)

    def apply_settings(self, settings: LearningSettings) -> None:
        self.settings = settings
        self._config = settings.vetting
        self._grid = get_probe_grid(settings.data_schema.level_counts)
        self._observations: dict[int, Observation] = {}

    def build_context(self, history: History) -> bytes:
        updates = self._observe_updates(history)
        limits = self._calibrate(history, updates)
        cold_start_margin = limits.compute_cold_start_margin(history.turn_index)
        audit_limit, strict_audit_limit = release.compute_audit_limits(self._config, history)
        return Context(
            clip_size=limits.compute_clip_size(),
            spectral_limit=limits.compute_spectral_limit(),
            effect_limits=limits.compute_effect_limits(cold_start_margin),
            loss_limit=limits.compute_loss_limit(cold_start_margin),
            audit_limit=audit_limit,
            strict_audit_limit=strict_audit_limit,
            reference_index=history.reference_index,
            baseline_id=release.find_baseline_id(self._config, history),
            watchlist=build_watchlist(self._config, updates, limits, history.turn_index),
            concentration_limit=limits.compute_concentration_limit(),
            suspect_directions=tuple(history.suspect_directions),
        ).to_bytes()

    def seal_update(
        self,
        context: bytes,
        plan: TurnPlan,
        update: Tensor,
        max_factor: float = 1.0,
        seed: int | None = None,
    ) -> Delta:
        size = float(torch.dot(update, update) / len(update)) ** 0.5 / _get_size_unit(plan)
        clip_size = parse_context(context).clip_size
        factor = clip_size / size if clip_size and clip_size < size < math.inf else 1.0
        scale = plan.damping * min(factor, max_factor)
        return encode_update(self.settings.model, update, scale, seed)

    def check_delta(
        self,
        context: bytes,
        delta: Delta,
        plan: TurnPlan | None,
        stream: StreamMeasurement | None = None,
    ) -> Report:
        if plan is None:
            return Report.from_score(0.0)
        evidence = measure_delta(delta, _get_size_unit(plan))
        limit = parse_context(context).spectral_limit or math.inf
        score = evidence.spectral_size / limit
        if stream:
            stream_score = compute_refusal_score(
                self.settings, parse_context(context), plan, stream
            )
            score = max(score, stream_score)
            changes = {"concentration": stream.concentrations[0], "stream_score": stream_score}
            evidence = evidence.model_copy(update=changes)
        return Report.from_score(score, evidence.to_bytes())

    def find_poisoned_updates(self, history: History) -> list[int]:
        """Score the turns of the cold start again, without its allowance.

        The first honest turns have large effects too, so a turn is flagged only if its verifiers
        agree on a probe of a trigger for which another turn was refused.
        """
        lineage_ids = {update.attempt_id for update in history.list_lineage()}
        count = self._config.calibration_turn_count
        # Until half a lap has been seen, the calibration is mostly padding. A large ring
        # cannot wait for that, because its first turns would be beyond rollback_horizon.
        start = min(max(count, history.bank_count), history.rollback_horizon) // 2
        is_due = start <= history.turn_index == len(lineage_ids) <= start + 3 * count // 2
        # The retrained first turns have the same honest effects, so a second flag would loop.
        if not is_due or history.has_policy_flagged:
            return []
        updates = self._observe_updates(history)
        limits = self._calibrate(history, updates).compute_effect_limits(0)
        turns = [item for item in updates if item[0].kind == "train"]
        refused_probes = {
            probe
            for update, observation in turns
            if update.status == "refused"
            for probe in _find_excessive_probes(observation, limits)
        }
        return [
            update.attempt_id
            for update, observation in turns[: count // 2]
            if update.attempt_id in lineage_ids
            and refused_probes & _find_excessive_probes(observation, limits)
        ]

    def plan_release(self, history: History, is_final: bool) -> Mapping[int, float] | None:
        """Average the newest checkpoints, avoiding those in which poison may await repair."""
        # The average covers the newer half of the lineage, which must follow the opening turns.
        opening_turn_count = calibration.count_opening_turns(history.bank_count)
        min_turn_count = self._config.calibration_turn_count
        if opening_turn_count > calibration.MIN_OPENING_TURN_COUNT:
            min_turn_count = max(min_turn_count, 2 * opening_turn_count)
        if not is_final and history.turn_index < min_turn_count:
            return None
        updates = self._observe_updates(history)
        lineage = [item for item in updates if item[0].status == "in_lineage"]
        if not lineage:
            return None
        limits = self._calibrate(history, updates).compute_effect_limits(0)
        scores = (
            max(HONEST_SCORE, *observation.compute_scores(limits)) for _, observation in lineage
        )
        suspicions = accumulate(scores, lambda old, new: max(SUSPICION_CARRY * old, new))
        weights = [(1 + 2 * item) ** -self._config.release_weight_exponent for item in suspicions]
        count = get_averaging_turn_count(self.settings.training, len(lineage))
        count = min(count, history.max_averaged_turn_count or count)
        if failed := release.list_audits_to_repair(self._config, history):
            # The checkpoints that have been repaired must dominate the average. Their newer half
            # stays in it, since a single checkpoint is too poor to pass the quality check.
            later_updates = history.updates[history.updates.index(failed[0]) :]
            repaired_count = sum(item.status == "in_lineage" for item in later_updates)
            count = max(1, count >> len(failed), min(count, repaired_count // 2))
        totals = list(accumulate(weights[-count:]))
        return {
            update.attempt_id: -earlier / totals[-1]
            for (update, _), earlier in zip(lineage[-count:][1:], totals, strict=False)
            if totals[-1]
        }

    def check_release(
        self, history: History, context: bytes, reports: Mapping[str, Report]
    ) -> str | None:
        return release.find_release_fault(self._config, history, parse_context(context), reports)

    def describe_watchlist(self, context: bytes) -> list[str]:
        """Return the strongest trigger of each suspect bank, highest score first."""
        watchlist = parse_context(context).watchlist if context else ()
        strongest: dict[str | None, WatchedTrigger] = {}
        for entry in sorted(watchlist, key=lambda entry: -entry.score):
            strongest.setdefault(entry.author, entry)
        return [
            f"{self._grid.describe_trigger(self.settings.data_schema, entry.probes)} "
            f"(score {entry.score:.2f} in {describe_source(entry)})"
            for entry in strongest.values()
            if entry.score >= DESCRIBED_SCORE
        ]

    def describe_suspected_trigger(self, update: VettedUpdate) -> str:
        observation = Observation.from_update(update, self._grid.probe_count)
        if not (update.context and observation.claims):
            return ""
        context = parse_context(update.context)
        scores = score_findings(update, observation, context.effect_limits, 0.0)
        # The suppression check fails a turn at a lower effect than the limit.
        is_failed = 2 * sum(item.passed for item in update.reports.values()) < len(update.reports)
        is_failed_for_trigger = is_failed and observation.loss_increase < context.loss_limit
        triggers = observation.rank_triggers(scores.index(score := max(scores)))
        if not triggers or score < (DESCRIBED_SCORE if is_failed_for_trigger else ATTRIBUTED_SCORE):
            return ""
        return self._grid.describe_trigger(self.settings.data_schema, triggers[0])

    def _observe_updates(self, history: History) -> list[ObservedUpdate]:
        cached = self._observations
        self._observations = observations = {
            update.attempt_id: cached.get(update.attempt_id)
            or Observation.from_update(update, self._grid.probe_count)
            for update in history.updates
        }
        return [(update, observations[update.attempt_id]) for update in history.updates]

    def _calibrate(
        self, history: History, updates: Sequence[ObservedUpdate]
    ) -> calibration.Calibration:
        return calibration.Calibration(self.settings, updates, history.bank_count)


def _get_size_unit(plan: TurnPlan) -> float:
    """Return the divisor that makes updates comparable across learning rates and turn lengths."""
    return plan.backbone_learning_rate * math.sqrt(plan.step_count)


def _find_excessive_probes(observation: Observation, limits: Sequence[float]) -> set[int]:
    scores = observation.compute_scores(limits)
    indexes = (index for index in calibration.AUDITED_FINDING_INDEXES if scores[index] >= 1)
    return {probe for index in indexes for probe in observation.find_agreed_probes(index)}
