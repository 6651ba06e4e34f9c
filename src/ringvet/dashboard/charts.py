"""Coordinates of the dashboard's two SVG figures."""

import math
from collections.abc import Collection, Sequence
from typing import NamedTuple

from ringvet.protocol.order import iterate_successors
from ringvet.protocol.records import AttemptKind
from ringvet.protocol.state import RingState
from ringvet.protocol.summary import AttemptSummary

RING_RADIUS = 100
CHART_WIDTH, CHART_HEIGHT = 600, 150
MAX_CHART_SCORE = 3.0


class Marker(NamedTuple):
    x: float
    y: float
    status: str
    label: str


def get_attempt_status(attempt: AttemptSummary) -> str:
    if attempt.is_flagged:
        return "flagged"
    is_release = attempt.kind is AttemptKind.RELEASE and attempt.outcome == "accepted"
    return "released" if is_release else attempt.outcome


def list_ring_markers(
    state: RingState, turns: Sequence[AttemptSummary], disconnected: Collection[str]
) -> list[Marker]:
    """Return the turns of the current or last lap, clockwise from the top."""
    attempt = state.attempt
    open_slots = [attempt.slot] if attempt and attempt.slot else []
    slots = [slot for slot in (*open_slots, *state.slots) if state.is_scheduled(slot)]
    lap = slots[0].lap if slots else turns[-1].lap if turns else None
    statuses = {turn.bank: get_attempt_status(turn) for turn in turns if turn.lap == lap}
    trainer = open_slots[0].bank if open_slots else None
    successors = list(iterate_successors(state, trainer, disconnected))
    committee = attempt.verifiers if attempt else ()
    committee = committee or tuple(successors[: state.rules.committee_size])
    for bank in (slot.bank for slot in slots if slot.lap == lap):
        statuses.pop(bank, None)
        statuses[bank] = "committee" if bank in committee else "waiting"
    statuses |= {bank: "disconnected" for bank in disconnected if bank in statuses}
    statuses |= {trainer: "open"} if trainer in statuses else {}
    step = math.tau / max(1, len(statuses))
    return [
        Marker(
            RING_RADIUS * math.sin(index * step),
            -RING_RADIUS * math.cos(index * step),
            status,
            f"{bank}: {status}",
        )
        for index, (bank, status) in enumerate(statuses.items())
    ]


def scale_score(score: float) -> float:
    return CHART_HEIGHT * (1 - min(score, MAX_CHART_SCORE) / MAX_CHART_SCORE)


def list_score_markers(attempts: Sequence[AttemptSummary]) -> list[Marker]:
    """Return the larger of the replicas' and the verifiers' score for each scored attempt."""
    scored = [(attempt, attempt.score) for attempt in attempts if attempt.score is not None]
    markers = []
    for index, (attempt, score) in enumerate(scored):
        label = f"{attempt.kind} {attempt.id} {attempt.bank or ''}: {score:.2f}"
        x = CHART_WIDTH * (index + 0.5) / len(scored)
        markers.append(Marker(x, scale_score(score), get_attempt_status(attempt), label))
    return markers
