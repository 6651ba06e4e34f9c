"""The warnings that `ringvet status` and the dashboard show."""

from collections import Counter
from collections.abc import Iterator, Sequence
from datetime import UTC, datetime

from ringvet.consortium.expiry import RENEWAL_ADVICE
from ringvet.consortium.status import (
    ClusterStatus,
    RingProgress,
    describe_blocked_experts,
    describe_blocked_vote,
)
from ringvet.protocol.identity import parse_certificate
from ringvet.protocol.status import ReplicaStatus

MAX_LISTED_NAME_COUNT = 8
MISSED_ROUND_WARNING = (
    "most banks have missed their turns, which are queued again. Check the replicas' links, or "
    "raise their [timeouts]."
)


def format_names(names: Sequence[str]) -> str:
    omitted_count = len(names) - MAX_LISTED_NAME_COUNT
    suffix = f" and {omitted_count} more" if omitted_count > 0 else ""
    return ", ".join(names[:MAX_LISTED_NAME_COUNT]) + suffix


def describe_owed_turns(owed_laps: dict[str, list[int]]) -> str:
    counts_by_bank = [f"{bank} ({len(laps)})" for bank, laps in owed_laps.items()]
    return f"rolled-back turns that wait for their bank: {format_names(counts_by_bank)}"


def describe_missed_turns(turns: Sequence[tuple[int, str]]) -> str:
    counts = [f"{bank} ({count})" for bank, count in Counter(bank for _, bank in turns).items()]
    return f"turns that their bank missed, and that the model lacks: {format_names(sorted(counts))}"


def describe_archive_problems(replicas: Sequence[ReplicaStatus]) -> Iterator[str]:
    reports = {item.name: item.archive for item in replicas if item.archive}
    for problem in dict.fromkeys(text for item in reports.values() for text in item.problems):
        names = [name for name, item in reports.items() if problem in item.problems]
        is_stopped = not all(reports[name].is_deleting for name in names)
        suffix = " Until that ends, nothing is deleted and the disks fill." if is_stopped else ""
        yield f"archive, at {format_names(names)}: {problem}.{suffix}"
    if reports and (
        names := [item.name for item in replicas if item.is_ready and not item.archive]
    ):
        yield f"{format_names(names)}: no [archive], so it cannot read what the others archive."
    if len({item.identities for item in reports.values() if not item.problems} - {()}) > 1:
        yield "the replicas use different archives. Give all the same targets, on shared storage."


def describe_amendments(progress: RingProgress) -> Iterator[str]:
    if progress.pending_amendment_id:
        awaited = "the end of the open attempts"
        if progress.consent_awaited_banks:
            awaited = f"the consent of {format_names(progress.consent_awaited_banks)}"
        yield f"{progress.pending_amendment_id} awaits {awaited}"
    if progress.amendment_id:
        banks = format_names(progress.unconsenting_banks)
        yield f"{progress.amendment_id} is in force" + f"; no consent yet: {banks}" * bool(banks)


def describe_warnings(status: ClusterStatus) -> Iterator[str]:
    if status.progress and status.progress.missed_round_count:
        yield MISSED_ROUND_WARNING
    expiries, now = status.expiring_certificates, datetime.now(UTC)
    if names := [name for name, expiry in expiries.items() if expiry <= now]:
        yield f"expired certificates: {format_names(names)}. {RENEWAL_ADVICE}"
    if names := [name for name, expiry in expiries.items() if expiry > now]:
        first_expiry = f"{expiries[names[0]]:%F %H:%M} UTC"
        yield f"certificates expire from {first_expiry}: {format_names(names)}. {RENEWAL_ADVICE}"
    replicas = [replica for replica in status.replicas.values() if replica]
    if lost_ids := sorted({item for replica in replicas for item in replica.lost_checkpoint_ids}):
        checkpoints = format_names(list(map(str, lost_ids)))
        yield f"no replica has the deltas of checkpoints {checkpoints}. See docs/operations.md."
    if authors := sorted({bank for replica in replicas for bank in replica.lost_expert_banks}):
        yield (
            f"no replica has the experts of {format_names(authors)}, so banks cannot download "
            'them to score or export. See "Lost experts" in docs/operations.md.'
        )
    for name in status.progress.joining_replicas if status.progress else ():
        yield f"{name} is joining, and counts only after `ringvet member promote {name}`."
    yield from describe_archive_problems(replicas)
    if status.rejected_data_banks:
        banks = format_names(status.rejected_data_banks)
        yield f"data file not loaded: {banks}. `ringvet doctor` at the bank gives the reason."
    if status.vote_blocking_banks:
        problem = describe_blocked_vote(format_names(status.vote_blocking_banks))
        yield f"{problem} Give them rows, or run `ringvet member suspend`."
    elif status.banks_without_rows:
        yield f"no rows, so no votes: {format_names(status.banks_without_rows)}"
    if status.expert_blocking_banks:
        yield describe_blocked_experts(format_names(status.expert_blocking_banks))
    for action in status.undone_commands:
        fields = action.model_dump_json(exclude={"type", "certificate"}, ensure_ascii=True)
        if certificate := getattr(action, "certificate", None):
            fields = parse_certificate(certificate).name
        yield f"the ledger has lost your command {action.type} {fields}. Repeat it."
    if status.duplicate_banks:
        banks = format_names(status.duplicate_banks)
        yield f"a second process was refused in the last hour: {banks}"
