"""The result of a ring benchmark. benchmarks/README.md defines each figure."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from statistics import fmean, median_low
from typing import Any

import numpy as np

from ringvet.bench.ring.messages import Hardware, MachineReport, Network
from ringvet.bench.ring.roofline import (
    compute_handoff_limits,
    compute_training_limits,
    find_peak_rates,
)
from ringvet.bench.ring.turns import Turn, TurnLog
from ringvet.bench.ring.workload import RingPlan
from ringvet.model.weights import count_active_parameters, count_parameters
from ringvet.protocol.records import AttemptKind, ExpertReviewClosed

Figures = dict[str, Any]
Event = dict[str, Any]

PERCENTILES = {"p50": 50, "p99": 99, "max": 100}


def compute_figures(
    log: TurnLog, reports: Sequence[MachineReport], network: Network, started_at: float
) -> Figures:
    """Return the figures of the measured turns, of which there must be at least one."""
    plan, turns, leader = log.plan, log.list_measured_turns(), log.entries[-1].signer
    events = [event for report in reports for event in report.events]
    trainings = {event["attempt_id"]: event for event in _select(events, "training_finished")}
    counts = _average_counts(turns, trainings)
    fetched = list_downloads(log, turns, _select(events, "object_fetched"))
    hardware = next((item.hardware for item in reports if leader in item.disk_bytes), None)
    hardware = hardware and find_peak_rates(hardware, (report.hardware for report in reports))
    slow_turns = [turn for turn in turns if turn.is_slow]
    other_turns = [turn for turn in turns if not turn.is_slow]
    reviews = [entry for entry in log.entries if isinstance(entry.record, ExpertReviewClosed)]
    figures = {
        "kept_rows_per_hour": log.compute_kept_rows_per_hour(turns),
        **_summarize_times(turns),
        **count_outcomes(log, turns),
        "forward_rows_per_turn": counts.get("forward_row_count"),
        "backward_rows_per_turn": counts.get("backward_row_count"),
        "parameter_count": count_parameters(plan.settings.model),
        "active_parameter_count": count_active_parameters(plan.settings.model),
        "megabytes_to_banks_per_turn": sum(fetched) / len(turns) / 1e6,
        **_summarize_resources(log, reports, leader),
        "startup_seconds": log.entries[log.turns[0].attempt.id].unix_seconds - started_at,
        "last_expert_review_seconds": reviews[-1].unix_seconds - started_at if reviews else None,
        "slow_banks": _summarize_times(slow_turns) if slow_turns else None,
        "other_banks": _summarize_times(other_turns) if slow_turns and other_turns else None,
        "failover_seconds": _measure_failover(events),
        "leader": hardware and dict(hardware),
        "network": dict(network),
        "roofline_seconds": hardware
        and (
            compare_with_roofline(plan, other_turns, trainings, hardware, network, fetched) or None
        ),
    }
    return {name: value for name, value in figures.items() if value is not None}


def _select(events: Iterable[Event], name: str) -> list[Event]:
    return [event for event in events if event["event"] == name]


def list_downloads(log: TurnLog, turns: Sequence[Turn], fetches: Iterable[Event]) -> list[int]:
    """Return the bytes of each object_fetched event that a bank logged within turns."""
    start = log.entries[turns[0].attempt.id].unix_seconds
    end = start + sum(turn.seconds for turn in turns)
    return [
        event["byte_count"]
        for event in fetches
        if start <= event["unix_seconds"] < end and event["process"] in log.plan.profiles
    ]


def _collect_phases(turns: Iterable[Turn]) -> dict[str, list[float]]:
    phases: dict[str, list[float]] = {}
    for turn in turns:
        for phase, seconds in turn.attempt.phase_seconds.items():
            phases.setdefault(phase, []).append(seconds)
    return phases


def _list_honest_turns(turns: Iterable[Turn]) -> list[Turn]:
    return [
        turn
        for turn in turns
        if not (turn.is_malicious or turn.is_interrupted or turn.has_second_attempt)
    ]


def _summarize_times(turns: Sequence[Turn]) -> Figures:
    phases, row_count = _collect_phases(turns), sum(turn.attempt.row_count for turn in turns)
    honest_seconds = [turn.seconds for turn in _list_honest_turns(turns)]
    return {
        "turn_count": len(turns),
        "rows_per_turn": row_count / len(turns),
        "seconds_per_turn": fmean(turn.seconds for turn in turns),
        "seconds_per_honest_turn": fmean(honest_seconds) if honest_seconds else None,
        "training_rows_per_second": row_count and row_count / sum(phases["train"]),
    } | {
        f"phase_seconds_{name}": {
            phase: float(np.percentile(values, percent)) for phase, values in phases.items()
        }
        for name, percent in PERCENTILES.items()
    }


def count_outcomes(log: TurnLog, turns: Sequence[Turn]) -> Figures:
    assert log.summary.state is not None
    refused = [turn for turn in turns if turn.attempt.outcome != "accepted"]
    malicious = [turn for turn in turns if turn.is_malicious and not turn.is_interrupted]
    return {
        "refused_turn_count": len(refused),
        "refusal_counts": Counter(turn.attempt.reason for turn in refused),
        "honest_turn_count": len(_list_honest_turns(turns)),
        "kept_honest_turn_count": len(log.list_kept_turns(turns)),
        "malicious_turn_count": len(malicious),
        "refused_malicious_turn_count": sum(turn in refused for turn in malicious),
        "panel_vote_count": sum(turn.has_panel for turn in turns),
        "release_counts": Counter(
            attempt.reason or attempt.outcome
            for attempt in log.summary.attempts.values()
            if attempt.kind is AttemptKind.RELEASE and attempt.id > turns[0].attempt.id
        ),
        "expert_count": len(log.summary.state.list_experts()),
    }


def _summarize_resources(log: TurnLog, reports: Sequence[MachineReport], leader: str) -> Figures:
    memory = {name: size / 2**30 for r in reports for name, size in r.peak_memory_bytes.items()}
    disk = {name: size / 1e6 for report in reports for name, size in report.disk_bytes.items()}
    banks, followers = log.plan.profiles, set(log.plan.workload.replica_names) - {leader}

    def find_maximum(values: Mapping[str, float], names: Iterable[str]) -> float | None:
        return max((values[name] for name in names if name in values), default=None)

    return {
        "disk_megabytes_per_turn": disk[leader] / len(log.turns) if leader in disk else None,
        "bank_disk_megabytes": find_maximum(disk, banks),
        "leader_peak_gibibytes": memory.get(leader),
        "follower_peak_gibibytes": find_maximum(memory, followers) or 0.0,
        "bank_peak_gibibytes": find_maximum(memory, banks),
        "machine_peak_gibibytes": max(report.used_memory_peak_bytes for report in reports) / 2**30,
    }


def _average_counts(turns: Sequence[Turn], trainings: Mapping[int, Event]) -> dict[str, float]:
    events = [trainings[turn.attempt.id] for turn in turns if turn.attempt.id in trainings]
    names = {name for event in events for name in event if name.endswith("_count")}
    return {name: fmean(event[name] for event in events) for name in names}


def _measure_failover(events: Sequence[Event]) -> float | None:
    """Return the time from the leader's death to the next leader's first training step."""
    delays = (
        training["unix_seconds"] - training["train_seconds"] - failure["unix_seconds"]
        for failure in _select(events, "leader_killed")
        for training in _select(events, "training_finished")
    )
    return min((delay for delay in delays if delay > 0), default=None)


def compare_with_roofline(
    plan: RingPlan,
    turns: Sequence[Turn],
    trainings: Mapping[int, Event],
    hardware: Hardware,
    network: Network,
    download_byte_counts: Sequence[int],
) -> Figures:
    counts, phases = _average_counts(turns, trainings), _collect_phases(turns)
    if not counts:
        return {}
    delta_byte_count = median_low(download_byte_counts or [0])  # Most are compressed deltas.
    model, workload = plan.settings.model, plan.workload
    sizes = min(plan.rules.committee_size, workload.bank_count - 1), workload.replica_count
    limits = {
        "train": compute_training_limits(model, plan.settings.training, hardware, network, counts),
        "handoff": compute_handoff_limits(
            plan.settings, hardware, network, delta_byte_count, *sizes
        ),
    }
    return {
        phase: parts | {"measured_mean": fmean(phases[phase])}
        for phase, parts in limits.items()
        if phase in phases
    }
