"""What backups, repairs and forced recoveries keep. See docs/storage.md."""

from collections.abc import Iterator
from itertools import chain
from math import inf

from ringvet.bench.history.event_checks import Timeline
from ringvet.bench.history.events import RecordedHistory
from ringvet.bench.history.ledger_checks import Violation, Violations, expect
from ringvet.bench.history.ledger_model import LedgerModel, compute_entry_hash
from ringvet.bench.history.membership import Json

EVIDENCE_EVENTS = (
    "backbone_loaded",
    "candidate_scored",
    "command_submitted",
    "data_file_admitted",
    "directory_synced",
    "disk_damaged",
    "expert_checked",
    "expert_created",
    "object_synced",
    "process_started",
    "replica_added",
    "replica_removed",
)
"""The events that name no ledger index, and that the checks of a later epoch also need."""
TURN_EVENTS = ("turn_started", "turn_trained")


def split_epochs(history: RecordedHistory) -> tuple[list[RecordedHistory], list[Violation]]:
    """Return one history for each epoch, and the promises that the recoveries between them break.

    Each recovery_requested event holds the ledger of the epoch that it ends.
    """
    requests = history.events["recovery_requested"]
    ledgers = [*(request["entries"] for request in requests), history.entries]
    events, epochs = list(chain(*history.events.values())), []
    violations: list[Violation] = []
    for request, next_entries in zip(requests, ledgers[1:], strict=True):
        entries, time = request["entries"], request["time"]
        epochs.append(RecordedHistory.from_events(entries, (e for e in events if e["time"] < time)))
        pairs = zip(entries, next_entries, strict=False)
        shared_count = sum(earlier == later for earlier, later in pairs)
        violations += check_recovery(epochs[-1], request, next_entries, shared_count)
        events = list(select_next_events(events, request, next_entries, shared_count))
    return [*epochs, RecordedHistory.from_events(history.entries, events)], violations


def check_recovery(
    epoch: RecordedHistory, request: Json, next_entries: list[Json], shared_count: int
) -> Violations:
    """A recovery keeps each entry that a replica that is up had applied or restored on its disk."""
    for name in request["replicas"]:
        losses = (e["time"] for e in epoch.events["disk_damaged"] if e["target"] == name)
        loss_time = max(losses, default=-inf)
        lengths = (
            event["length"]
            for event in epoch.events["entry_applied"] + epoch.events["backup_restored"]
            if event["process"] == name and event["time"] > loss_time
        )
        held_count = max(lengths, default=0)
        description = f"a recovery kept {shared_count} of the {held_count} entries on {name}"
        yield from expect(shared_count >= held_count, "P1", description)
    if shared_count < len(epoch.entries):
        types = [entry["record"]["type"] for entry in next_entries[shared_count:]]
        description = f"entry {shared_count} was abandoned, but not for a ledger_recovered entry"
        yield from expect(types[:1] == ["ledger_recovered"], "P2", description)


def select_next_events(
    events: list[Json], request: Json, next_entries: list[Json], shared_count: int
) -> Iterator[Json]:
    """Yield the events after request, and the earlier ones about the entries that it kept.

    A process may apply abandoned entries until it has entered the next epoch, but not serve them.
    """
    abandoned_hashes = set(map(compute_entry_hash, request["entries"][shared_count:]))
    entered_processes: set[str] = set()
    next_hashes = set(map(compute_entry_hash, next_entries[shared_count:]))
    for event in sorted(events, key=lambda item: item["time"]):
        kind, is_later = event["event"], event["time"] >= request["time"]
        if kind == "entry_applied":
            if is_later and event["hash"] in next_hashes:
                entered_processes.add(event["process"])
            is_kept = event["hash"] not in abandoned_hashes or event["process"] in entered_processes
        elif kind in TURN_EVENTS:
            is_kept = is_later or event["attempt_id"] < shared_count
        else:
            is_kept = is_later or kind in EVIDENCE_EVENTS
        if is_kept:
            yield event


def list_absent_objects(model: LedgerModel, length: int, event: Json) -> list[str]:
    """Name the unflagged checkpoints in the first length entries whose object event lacks.

    check_stored_objects covers those that were archived.
    """
    digests = set(event["digests"])
    return [
        f"checkpoint {attempt.id}"
        for attempt in model.attempts.values()
        if attempt.is_accepted and (attempt.closed_index or 0) < length
        if not (attempt.flagged_index and attempt.flagged_index < length)
        if (digest := attempt.delta_digest if attempt.id else attempt.candidate["digest"])
        if digest not in digests and attempt.id >= event.get("first_local_id", 0)
    ]


def check_backups(history: RecordedHistory, model: LedgerModel) -> Violations:
    """A backup that succeeded has every entry known at its start, and their objects."""
    timeline = Timeline(history.events["entry_applied"])
    hashes = list(map(compute_entry_hash, history.entries))
    for event in history.events["backup_created"]:
        length, known_length = len(event["hashes"]), timeline.get_length(event["start_time"])
        description = f"a backup holds {length} entries after {known_length}"
        yield from expect(length >= known_length, "P1", description)
        if event["hashes"] != hashes[:length]:
            yield Violation("P2", "a backup is not a prefix of the ledger")
            continue
        for subject in list_absent_objects(model, length, event):
            yield Violation("P1", f"a backup lacks {subject}")
        for digest in sorted(model.views[length].experts.required_digests - set(event["digests"])):
            yield Violation("E2", f"a backup lacks the expert {digest[:16]}")


def check_health(history: RecordedHistory, model: LedgerModel) -> Violations:
    """A healthy replica has the objects of its ledger, and of all entries known at its start."""
    timeline = Timeline(history.events["entry_applied"])
    for event in history.events["replica_healthy"]:
        name = event["process"]
        start_time = max(
            start["time"]
            for start in history.events["process_started"]
            if start["process"] == name and start["time"] < event["time"]
        )
        length = max(event["length"], timeline.get_length(start_time))
        for subject in list_absent_objects(model, length, event):
            yield Violation("P1", f"{name} was reported healthy without {subject}")
