"""The triggers that honest banks repair. Entries are hints: each bank measures them itself."""

from collections.abc import Iterator, Sequence

from ringvet.vetting.calibration import AUDITED_FINDING_INDEXES
from ringvet.vetting.context import WatchedTrigger
from ringvet.vetting.observations import Observation, ObservedUpdate
from ringvet.vetting.probes import Trigger
from ringvet.vetting.search import FAMILIES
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
        if update.kind == "release":
            if update.status != "refused":
                continue
            scores = [float(index in AUDITED_FINDING_INDEXES) for index in range(len(FAMILIES))]
            scores = [
                score + effect for score, effect in zip(scores, observation.effects, strict=False)
            ]
        else:
            scores = observation.compute_scores(effect_limits)
        decay = 0.5 ** (age / config.suspicion_half_life_turns)
        suspects.append(
            (min(1.0, max(0.0, *scores) * config.suspicion_gain) * decay, scores, observation)
        )
    suspects.sort(key=lambda suspect: -suspect[0])
    entries: dict[Trigger, float] = {}
    for suspicion, scores, observation in suspects[: config.suspect_turn_count]:
        indexes = sorted(range(len(scores)), key=lambda index: -scores[index])
        for index, count in zip(indexes, TRIGGER_COUNTS_BY_RANK, strict=False):
            for trigger in observation.rank_triggers(index)[:count]:
                entries.setdefault(trigger, round(suspicion, 2))
    if updates:
        for trigger in _iterate_recent_triggers(updates[-1][1], effect_limits):
            entries.setdefault(trigger, 0.0)
    watchlist = [
        WatchedTrigger(probes=key, suspicion=value) for key, value in entries.items() if key
    ]
    return tuple(watchlist[:MAX_WATCHLIST_LENGTH])


def _iterate_recent_triggers(
    observation: Observation, effect_limits: Sequence[float]
) -> Iterator[Trigger]:
    """Yield two triggers per verifier, so that a liar cannot displace another's."""
    for evidence in observation.evidence[:MAX_RECENT_REPORT_COUNT]:
        pairs = zip(evidence.findings, effect_limits, strict=True)
        yield max(pairs, key=lambda pair: pair[0].effect / pair[1])[0].probes
        yield evidence.parent_trigger
