"""`ringvet status`: what the ring awaits, from whom and until when."""

from collections.abc import Iterator
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from ringvet.cli.member_options import ConfigOption, JsonOption, load_member_config

if TYPE_CHECKING:
    from ringvet.consortium.status import ClusterStatus, RingProgress
    from ringvet.protocol.status import ReplicaStatus


def describe_replica(status: "ReplicaStatus | None") -> str:
    if status is None:
        return "no answer (`ringvet doctor` finds out why)"
    if not status.is_ready:
        return f"not ready, awaiting {status.activity.awaiting}"
    role = "leader" if status.is_leader else "follower"
    backlog = f", fetching {status.missing_object_count} objects" * bool(
        status.missing_object_count
    )
    if status.lost_object_count:
        backlog += f", {status.lost_object_count} objects on no replica"
    return f"{role}, {status.ledger_length:,} ledger entries{backlog}"


def describe_progress(progress: "RingProgress") -> Iterator[tuple[str, str]]:
    from ringvet.consortium.status_warnings import (
        describe_amendments,
        describe_owed_turns,
        format_names,
    )
    from ringvet.protocol.experts.listing import format_expert_counts

    if progress.pause_reason:
        yield "Pause", f"{progress.pause_reason} (`ringvet consortium resume` ends it)"
    steps = []
    if count := progress.retraining_turn_count:
        steps.append(f"retraining {count:,} rolled-back turns before the next release")
    if lap := progress.last_retrained_lap:
        total_count = progress.total_retraining_turn_count
        steps.append(f"at most {total_count:,} turns to train again in all, in laps up to {lap}")
    if steps:
        yield "Rollback", "; ".join(steps)
    yield from (("Amendment", text) for text in describe_amendments(progress))
    if progress.lap:
        total = f" of {progress.lap_count}" if progress.lap_count else ""
        yield "Lap", f"{progress.lap}{total}, {progress.remaining_turn_count} turns left in it"
    if progress.attempt_id:
        author = f", {progress.attempt_bank}" if progress.attempt_bank else ""
        yield "Attempt", f"{progress.attempt_id} ({progress.attempt_kind}{author})"
    yield "Tip", f"checkpoint {progress.tip_id}, {progress.lineage_turn_count:,} turns"
    if banks := format_names(progress.withdrawing_banks):
        yield "Withdrawal", f"the release still has the turns of {banks}; the next one will not"
    if progress.missed_banks:
        yield "Missed", f"the latest turn of {format_names(progress.missed_banks)}"
    if progress.owed_laps:
        yield "Owed", describe_owed_turns(progress.owed_laps)
    release = f"checkpoint {progress.release_id}" if progress.release_id else "none"
    if progress.release_id and not progress.is_quality_established:
        release += ", quality not established"
    if progress.pending_release_id:
        release += f"; release {progress.pending_release_id} is in its audit"
    count = progress.failed_audit_count
    yield "Release", release + (f"; failed audits of the next one: {count}" if count else "")
    if progress.release_shortfall:
        yield "Shortfall", f"the release is below a flagged one: its {progress.release_shortfall}"
    if any(counts := progress.expert_counts.values()):
        advice = " (`ringvet expert list` gives the reasons)"
        is_settled = progress.expert_counts["accepted"] == sum(counts)
        yield (
            "Experts",
            format_expert_counts(progress.expert_counts) + ("" if is_settled else advice),
        )


def describe_status(status: "ClusterStatus") -> Iterator[tuple[str, str]]:
    from ringvet.consortium.status_warnings import describe_warnings, format_names

    is_continuous = bool(status.progress and status.progress.is_continuous)
    yield "Ring", status.phase + " (continuous training)" * is_continuous
    awaited, activity = status.activity.awaiting, status.activity
    if activity.awaiting_from:
        awaited += f", from {format_names(activity.awaiting_from)}"
    if status.deadline:
        local_time = status.deadline.astimezone()
        time_format = "%T" if (activity.remaining_seconds or 0) < 3600 else "%F %T"
        awaited += f", until {local_time:{time_format}} (in {activity.remaining_seconds:.0f} s)"
    yield "Awaiting", awaited
    if status.audit_activity:
        yield "Audit", status.audit_activity.describe()
    if status.progress:
        yield from describe_progress(status.progress)
        absent = status.disconnected_banks
        suffix = f"; not connected: {format_names(absent)}" if absent else ""
        yield "Banks", f"{len(status.progress.active_banks)} active{suffix}"
    for name, replica in status.replicas.items():
        yield name, describe_replica(replica)
    for warning in describe_warnings(status):
        yield "Warning", warning


def show_status(
    wait: Annotated[
        Literal["running", "paused", "complete", "healthy", "connected", "experts"] | None,
        typer.Option(
            help="Wait for a phase, for all replicas (healthy), all banks (connected) or a "
            "decision on each bank's expert (experts)."
        ),
    ] = None,
    timeout: Annotated[float, typer.Option(min=0, help="Seconds to wait for --wait.")] = 3600,
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """Show what the ring awaits, from whom and until when.

    Exits with 1 if the ring is unavailable, or if --wait times out.
    """
    from ringvet.consortium.acknowledged_commands import load_commands
    from ringvet.consortium.connection import call_ring
    from ringvet.consortium.status import wait_for_status

    member_config = load_member_config(config)
    commands = load_commands(member_config)
    status = call_ring(
        member_config, lambda client: wait_for_status(client, wait, timeout, commands)
    )
    if as_json:
        print(status.model_dump_json(indent=2, ensure_ascii=True))
    else:
        lines = list(describe_status(status))
        width = max(len(label) for label, _ in lines)
        print("\n".join(f"{label:{width}}  {text}" for label, text in lines))
    if status.phase == "unavailable" or (wait and not status.has_reached(wait)):
        raise typer.Exit(1)
