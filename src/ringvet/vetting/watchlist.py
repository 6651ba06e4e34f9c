"""The triggers that honest banks repair. Entries are hints: each bank measures them itself."""

import math
from collections.abc import Iterator, Sequence

from ringvet.vetting.calibration import AUDITED_FINDING_INDEXES
from ringvet.vetting.context import WatchedTrigger
from ringvet.vetting.evidence import VettedUpdate
from ringvet.vetting.observations import Observation, ObservedUpdate
from ringvet.vetting.probes import Trigger
from ringvet.vetting.settings import VettingConfig

TRIGGER_COUNTS_BY_RANK = (3, 1)
"""Triggers taken from a suspect turn's highest-scoring family, and from the next."""
MAX_RECENT_REPORT_COUNT = 7
MAX_WATCHLIST_LENGTH = 64


def build_watchlist(
    config: VettingConfig, updates: Sequence[ObservedUpdate], effect_limits: Sequence[float]
) -> tuple[WatchedTrigger, ...]:
    """Return the triggers of the most suspicious turns and audits, then those of the last turn.

    A turn's suspicion is a median over its verifiers, so no minority can raise or lower it.
    """
    suspects = []
    for age, (update, observation) in enumerate(reversed(updates)):
        scores = _score_findings(update, observation, effect_limits)
        suspicion = min(1.0, max(0.0, *scores) / config.full_suspicion_score)
        suspicion *= math.exp2(-age / config.suspicion_half_life_turns)
        suspects.append((round(suspicion, 2), scores, update, observation))
    suspects.sort(key=lambda suspect: -suspect[0])
    entries: dict[Trigger, WatchedTrigger] = {}
    for suspicion, scores, update, observation in suspects[: config.suspect_turn_count]:
        indexes = sorted(range(len(scores)), key=lambda index: -scores[index])
        for index, count in zip(indexes, TRIGGER_COUNTS_BY_RANK, strict=False):
            for trigger in observation.rank_triggers(index)[:count]:
                entry = WatchedTrigger(
                    probes=trigger,
                    suspicion=suspicion,
                    score=round(scores[index], 2),
                    author=update.author,
                )
                entries.setdefault(trigger, entry)
    if updates:
        for trigger in _iterate_recent_triggers(updates[-1][1], effect_limits):
            entries.setdefault(trigger, WatchedTrigger(probes=trigger))
    return tuple(entry for entry in entries.values() if entry.probes)[:MAX_WATCHLIST_LENGTH]


def _score_findings(
    update: VettedUpdate, observation: Observation, effect_limits: Sequence[float]
) -> list[float]:
    """Return a score per finding. What fails an audit scores above 1, like a refused turn."""
    if update.kind != "release":
        return observation.compute_scores(effect_limits)
    return [
        1 + effect if update.status == "refused" and index in AUDITED_FINDING_INDEXES else 0.0
        for index, effect in enumerate(observation.effects)
    ]


def _iterate_recent_triggers(
    observation: Observation, effect_limits: Sequence[float]
) -> Iterator[Trigger]:
    """Yield two triggers per verifier, so that a liar cannot displace another's."""
    for evidence in observation.evidence[:MAX_RECENT_REPORT_COUNT]:
        pairs = zip(evidence.findings, effect_limits, strict=True)
        yield max(pairs, key=lambda pair: pair[0].effect / pair[1])[0].probes
        yield evidence.parent_trigger
