"""Coordinates of the dashboard's SVG figures."""

import math
from collections.abc import Container, Mapping, Sequence
from typing import NamedTuple

from ringvet.consortium.status import ClusterStatus
from ringvet.dashboard.release_quality import describe_quality
from ringvet.protocol.listing import get_checkpoint_statuses
from ringvet.protocol.records import AttemptKind
from ringvet.protocol.state import RingState
from ringvet.protocol.summary import ROLLED_BACK, AttemptSummary, LedgerSummary
from ringvet.vetting.context import Quality

RING_RADIUS = 100
CHART_WIDTH = 100
"""In percent, so that a narrow chart keeps the size of its text and markers."""
CHART_HEIGHT, QUALITY_CHART_HEIGHT = 130, 70
MAX_CHART_SCORE = 3.0


class Marker(NamedTuple):
    x: float
    y: float
    status: str
    label: str
    bank: str | None = None


class Badge(NamedTuple):
    css_class: str
    text: str


def create_badges(summary: LedgerSummary, kept_ids: Container[int]) -> dict[int, Badge]:
    """Return what has become of each attempt, by id. kept_ids are the lineage's turns."""
    state = summary.state
    assert state is not None
    statuses = get_checkpoint_statuses(state)

    def create_badge(attempt: AttemptSummary) -> Badge:
        if attempt.is_flagged and attempt.id not in state.releases:  # As during a withdrawal.
            status = statuses[attempt.id]
            return Badge("flagged" if status == "flagged" else "rolled-back", status)
        if attempt.reason == ROLLED_BACK:
            return Badge("rolled-back", "cancelled")
        if attempt.trained_attempt_id and attempt.trained_attempt_id not in kept_ids:
            return Badge("rolled-back", "not in the lineage")
        is_release = attempt.kind is AttemptKind.RELEASE and attempt.outcome == "accepted"
        outcome = "released" if is_release else attempt.outcome
        return Badge(outcome, outcome)

    return {attempt.id: create_badge(attempt) for attempt in summary.attempts.values()}


def create_activity_badges(state: RingState, status: ClusterStatus | None) -> dict[str, Badge]:
    """Return, by bank, who is working or disconnected now. Without a leader, neither is known."""
    if status is None or status.phase == "unavailable":
        return {}
    badges = {}
    if status.has_reached("running") and (attempt := state.attempt):
        verifiers = set(attempt.panel or attempt.committee) - set(status.banks_without_rows)
        badges = dict.fromkeys(verifiers, Badge("committee", "verifying"))
        if attempt.slot and attempt.candidate:
            badges[attempt.slot.bank] = Badge("waiting", "awaiting verdicts")
        elif attempt.slot:
            badges[attempt.slot.bank] = Badge("open", "training")
    return badges | dict.fromkeys(status.disconnected_banks, Badge("disconnected", "disconnected"))


def list_ring_markers(
    state: RingState,
    turns: Sequence[AttemptSummary],
    missed_turns: Sequence[tuple[int, str]],
    badges: Mapping[int, Badge],
    status: ClusterStatus | None,
) -> list[Marker]:
    """Return the turns of the current or last lap, clockwise from the top."""
    slots = state.list_pending_slots()
    lap = slots[0].lap if slots else turns[-1].lap if turns else None
    statuses = {turn.bank: badges[turn.id] for turn in turns if turn.lap == lap}
    statuses |= {bank: Badge("missed", "missed") for item, bank in missed_turns if item == lap}
    for bank in (slot.bank for slot in slots if slot.lap == lap):
        statuses.pop(bank, None)
        statuses[bank] = Badge("waiting", "waiting")
    activities = create_activity_badges(state, status)
    statuses |= {bank: badge for bank, badge in activities.items() if bank in statuses}
    step = math.tau / max(1, len(statuses))
    return [
        Marker(
            RING_RADIUS * math.sin(index * step),
            -RING_RADIUS * math.cos(index * step),
            badge.css_class,
            f"{bank}: {badge.text}",
            bank,
        )
        for index, (bank, badge) in enumerate(statuses.items())
    ]


def list_quality_markers(
    releases: Sequence[tuple[AttemptSummary, Quality]], badges: Mapping[int, Badge]
) -> list[Marker]:
    """Return the PR-AUC of each release."""
    return [
        Marker(
            CHART_WIDTH * (index + 0.5) / len(releases),
            QUALITY_CHART_HEIGHT * (1 - quality.pr_auc),
            badges[release.id].css_class,
            f"release {release.id}, {badges[release.id].text}: {describe_quality(quality)}",
        )
        for index, (release, quality) in enumerate(releases)
    ]


def scale_score(score: float) -> float:
    return CHART_HEIGHT * (1 - min(score, MAX_CHART_SCORE) / MAX_CHART_SCORE)


def list_score_markers(
    attempts: Sequence[AttemptSummary], badges: Mapping[int, Badge]
) -> list[Marker]:
    """Return the larger of the replicas' and the verifiers' score for each scored attempt."""
    scored = [(attempt, attempt.score) for attempt in attempts if attempt.score is not None]
    markers = []
    for index, (attempt, score) in enumerate(scored):
        label = f"{attempt.kind} {attempt.id} {attempt.bank or ''}: {score:.2f}"
        x = CHART_WIDTH * (index + 0.5) / len(scored)
        css_class = badges[attempt.id].css_class
        markers.append(Marker(x, scale_score(score), css_class, label, attempt.bank))
    return markers
