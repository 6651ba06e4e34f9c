"""The warnings that `ringvet status` and the dashboard show."""

from collections.abc import Iterator, Sequence
from datetime import UTC, datetime

from ringvet.consortium.expiry import RENEWAL_ADVICE
from ringvet.consortium.status import ClusterStatus, describe_blocked_experts, describe_blocked_vote
from ringvet.protocol.identity import parse_certificate

MAX_LISTED_NAME_COUNT = 8


def format_names(names: Sequence[str]) -> str:
    omitted_count = len(names) - MAX_LISTED_NAME_COUNT
    suffix = f" and {omitted_count} more" if omitted_count > 0 else ""
    return ", ".join(names[:MAX_LISTED_NAME_COUNT]) + suffix


def describe_owed_turns(owed_laps: dict[str, list[int]]) -> str:
    counts_by_bank = [f"{bank} ({len(laps)})" for bank, laps in owed_laps.items()]
    return f"rolled-back turns that wait for their bank: {format_names(counts_by_bank)}"


def describe_warnings(status: ClusterStatus) -> Iterator[str]:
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
