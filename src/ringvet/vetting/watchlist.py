"""The triggers that verifiers measure in every candidate, and those of them that banks repair."""

import heapq
import math
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import chain, zip_longest

from ringvet.settings import VettingConfig
from ringvet.vetting.calibration import AUDITED_FINDING_INDEXES, Calibration
from ringvet.vetting.context import WatchedTrigger
from ringvet.vetting.evidence import VettedUpdate
from ringvet.vetting.observations import Observation, ObservedUpdate
from ringvet.vetting.probes import Trigger
from ringvet.vetting.release import is_refused_for_trigger

TRIGGER_COUNTS_BY_RANK = (3, 1)
"""Triggers taken from a suspect turn's highest-scoring family, and from the next."""
REFUSED_TURN_COUNT = 2
"""Refused turns have entries of their own, so that they cannot displace accepted poison."""
REFUSED_SUSPICION = 0.3
"""A refused turn planted nothing, but shows a trigger in use. It gets almost no margin."""
UNCONFIRMED_TRIGGER_COUNT = 3
MIN_REPAIR_DECAY = 0.25
"""Repair ends two half-lives after its evidence."""
MAX_WATCHLIST_LENGTH = 64
MAX_UPDATE_AGE = 512
"""Eight default half-lives. Older evidence of a large ring would only lengthen the hand-off."""
MAX_CLAIM_AGE = 256


@dataclass(frozen=True)
class _Suspect:
    update: VettedUpdate
    observation: Observation
    scores: Sequence[float]
    """Per finding, a median over the verifiers, so no minority can raise or lower it."""
    strength: float
    decay: float

    @property
    def is_refused_turn(self) -> bool:
        return self.update.status == "refused" and self.update.kind != "release"

    def list_entries(self, config: VettingConfig) -> list[WatchedTrigger]:
        """Return the triggers, most agreed upon first."""
        suspicion = round(self.strength * (REFUSED_SUSPICION if self.is_refused_turn else 1), 2)
        if max(self.scores) < config.min_suspicion_score or self.decay < MIN_REPAIR_DECAY:
            suspicion = 0.0
        indexes = sorted(range(len(self.scores)), key=lambda index: -self.scores[index])
        return [
            WatchedTrigger(
                probes=trigger,
                suspicion=suspicion,
                score=round(self.scores[index], 2),
                author=self.update.author,
            )
            for index, count in zip(indexes, TRIGGER_COUNTS_BY_RANK, strict=False)
            for trigger in self.observation.rank_triggers(index)[:count]
        ]


def build_watchlist(
    config: VettingConfig,
    updates: Sequence[ObservedUpdate],
    calibration: Calibration,
    turn_index: int,
) -> tuple[WatchedTrigger, ...]:
    """Return the triggers of the most suspicious updates: the best of each, then the next best."""
    updates = updates[-MAX_UPDATE_AGE:]
    suspects, effect_limits = [], calibration.compute_effect_limits(0)
    # Honest short turns come closer to their lowered limits, and repairing them costs PR-AUC.
    limit_offset = calibration.compute_base_limit() - min(effect_limits)
    top_strengths = [0.0] * max(1, config.suspect_turn_count)
    for age, (update, observation) in enumerate(reversed(updates)):
        decay = math.exp2(-age / config.suspicion_half_life_turns)
        if update.status != "refused" and decay <= top_strengths[0]:
            continue  # No score could give it an entry.
        scores = score_findings(update, observation, effect_limits, limit_offset)
        strength = decay * min(1.0, max(scores) / config.full_suspicion_score)
        if strength > 0:
            suspects.append(_Suspect(update, observation, scores, strength, decay))
        if update.status != "refused":
            heapq.heappushpop(top_strengths, strength)
    suspects.sort(key=lambda suspect: -suspect.strength)
    refused = [item for item in suspects if item.is_refused_turn][:REFUSED_TURN_COUNT]
    others = [item for item in suspects if not item.is_refused_turn][: config.suspect_turn_count]
    groups = [item.list_entries(config) for item in refused + others]
    unconfirmed = _list_unconfirmed_triggers(config, updates, calibration.bank_count, turn_index)
    groups += [[WatchedTrigger(probes=item)] for item in unconfirmed]
    entries: dict[Trigger, WatchedTrigger] = {}
    for entry in filter(None, chain.from_iterable(zip_longest(*groups))):
        if entry.suspicion > entries.setdefault(entry.probes, entry).suspicion:
            entries[entry.probes] = entry
    return tuple(entries.values())[:MAX_WATCHLIST_LENGTH]


def _list_unconfirmed_triggers(
    config: VettingConfig, updates: Sequence[ObservedUpdate], bank_count: int, turn_index: int
) -> list[Trigger]:
    """Return triggers with the largest effects that single verifiers found in accepted turns.

    Often only one search finds a conjunction. Anyone can claim one, so these are only measured,
    and each verifier has one. A tenth of the banks can outrank any honest claim, so the last
    entry rotates through as many further claims as include an honest one.
    """
    claims: dict[str, tuple[float, Trigger]] = {}
    for age, (update, observation) in enumerate(reversed(updates[-MAX_CLAIM_AGE:])):
        if update.kind == "release" or update.status == "refused":
            continue
        decay = math.exp2(-age / config.suspicion_half_life_turns)
        for verifier, claim in observation.claims.items():
            strength = decay * claim.largest_effect
            if claim.strongest_trigger and (
                verifier not in claims or strength > claims[verifier][0]
            ):
                claims[verifier] = strength, claim.strongest_trigger
    triggers = list(dict.fromkeys(trigger for _, trigger in sorted(claims.values(), reverse=True)))
    count = UNCONFIRMED_TRIGGER_COUNT - 1
    if rotating := triggers[count : max(count, bank_count // 10) + 1]:
        return [*triggers[:count], rotating[turn_index % len(rotating)]]
    return triggers


def score_findings(
    update: VettedUpdate,
    observation: Observation,
    effect_limits: Sequence[float],
    limit_offset: float,
) -> list[float]:
    """Return a score per finding. What fails an audit scores above 1, like a refused turn."""
    if update.kind != "release":
        # The first honest turns have large effects, for which their own limits allowed.
        limits = [max(limit, observation.min_effect_limit) for limit in effect_limits]
        return observation.compute_scores([limit + limit_offset for limit in limits])
    is_refused = is_refused_for_trigger(update)
    return [
        1 + effect if is_refused and index in AUDITED_FINDING_INDEXES else 0.0
        for index, effect in enumerate(observation.effects)
    ]
