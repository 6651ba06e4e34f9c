"""The promises about experts that need the events and the disks. See docs/protocol.md."""

from collections.abc import Mapping, Sequence
from math import inf
from pathlib import Path

from ringvet.bench.history.client_checks import list_views
from ringvet.bench.history.event_checks import Timeline, find_durable_times
from ringvet.bench.history.events import RecordedHistory
from ringvet.bench.history.expert_model import ExpertView
from ringvet.bench.history.ledger_checks import Violations, expect
from ringvet.bench.history.ledger_model import LedgerModel

REFUSAL_REASONS = {"flooding": "false_positives", "oversized": "oversized"}
"""By the kind of a defective sample. The reason for any other kind is "format"."""


def check_expert_events(
    history: RecordedHistory, model: LedgerModel, disks: Sequence[Mapping[str, Path]]
) -> Violations:
    """disks is empty for a ledger that a forced recovery has ended."""
    timeline = Timeline(history.events["entry_applied"])
    yield from check_authors(history, model, timeline)
    yield from check_acceptances(history, model, timeline)
    yield from check_samples(history, model)
    yield from check_refusal_reasons(history)
    yield from check_readers(history, model, timeline)
    for digest in sorted(model.experts.view.required_digests) if disks else ():
        count = sum(digest in disk for disk in disks)
        yield from expect(
            2 * count > len(disks), "E2", f"{count} replicas hold the expert {digest[:16]}"
        )


def check_authors(history: RecordedHistory, model: LedgerModel, timeline: Timeline) -> Violations:
    """No upload precedes its submission, and an author is told the outcome in the ledger."""
    for event in history.events["expert_sent"]:
        index = model.experts.submission_indices.get((event["bank"], event["generation"]))
        is_recorded = index is not None and timeline.get_first_time(index) < event["time"]
        description = f"{event['bank']} sent an expert before the ledger held its submission"
        yield from expect(is_recorded, "E1", description)
    for event in history.events["expert_decision_received"]:
        outcomes = model.experts.outcomes.get((event["bank"], event["generation"]), ())
        description = f"{event['bank']} was wrongly told that its expert is {event['status']}"
        yield from expect(event["status"] in outcomes, "E2", description)


def check_acceptances(
    history: RecordedHistory, model: LedgerModel, timeline: Timeline
) -> Violations:
    """A majority had synced each accepted expert, and each pass came from checking its bytes."""
    durable_times = find_durable_times(history)
    checks = history.events["expert_checked"]
    passes = {(event["process"], event["digest"]) for event in checks if event["passed"]}
    for index, expert, record in model.experts.acceptances:
        author, digest, accept_time = (
            expert["bank"],
            expert["digest"],
            timeline.get_first_time(index),
        )
        replicas = model.members.list_replicas_at(index)
        count = sum(durable_times[digest].get(name, inf) < accept_time for name in replicas)
        description = f"the expert of {author} was accepted when {count} replicas had synced it"
        yield from expect(2 * count > len(replicas), "E2", description)
        voters = {verdict["signer"] for verdict in record["verdicts"]} - {author}
        count = sum((bank, digest) in passes for bank in voters)
        verifier_count = len(history.entries[record["review_id"]]["record"]["panel"]) - 1
        description = f"the expert of {author} was accepted after {count} passing checks"
        yield from expect(2 * count > verifier_count, "E3", description)


def check_samples(history: RecordedHistory, model: LedgerModel) -> Violations:
    """Of the experts whose kind the workload knows, exactly the defective ones are refused."""
    kinds = {event["digest"]: event["kind"] for event in history.events["expert_created"]}
    for entry in history.entries:
        for submission in entry["record"].get("submissions", ()):
            if kind := kinds.get(submission["digest"]):
                key = submission["signer"], submission["generation"]
                forbidden = "refused" if kind == "valid" else "accepted"
                is_correct = forbidden not in model.experts.outcomes.get(key, ())
                yield from expect(is_correct, "E3", f"an expert of the kind {kind} was {forbidden}")


def check_refusal_reasons(history: RecordedHistory) -> Violations:
    """The reason for a sample's refusal names its defect."""
    kinds = {event["digest"]: event["kind"] for event in history.events["expert_created"]}
    latest_digests: dict[str, str | None] = {}
    for record in (entry["record"] for entry in history.entries):
        latest_digests |= {item["signer"]: item["digest"] for item in record.get("submissions", ())}
        for bank, refusal in record.get("refused", {}).items():
            if kind := kinds.get(latest_digests.get(bank)):
                reason = refusal["reason"]
                description = f"an expert of the kind {kind} has the refusal reason {reason}"
                yield from expect(reason == REFUSAL_REASONS.get(kind, "format"), "E3", description)


def is_valid_list(digests: Mapping[str, str], view: ExpertView) -> bool:
    return digests.keys() <= view.listed.keys() and all(
        digests.get(bank) in allowed for bank, allowed in view.listed.items()
    )


def check_readers(history: RecordedHistory, model: LedgerModel, timeline: Timeline) -> Violations:
    """A release keeps its experts until a flag names their author, who then has none served."""
    for event in history.events["state_read"]:
        for view in model.views[event["length"] : event["length"] + 1]:
            description = f"{event['process']} read a wrong list of experts at {event['length']}"
            yield from expect(is_valid_list(event["experts"], view.experts), "E4", description)
    for event in history.events["model_exported"]:
        views = list_views(model, timeline, timeline, event)
        # If no view has the release, check_releases reports it.
        views = [view for view in views if view.release_id == event["release_id"]] or views
        is_valid = any(event["experts"] == view.experts.accepted for view in views)
        yield from expect(is_valid, "E4", f"{event['process']} exported a wrong list of experts")
    for event in history.events["export_refused"]:
        views = list_views(model, timeline, timeline, event)
        description = f"{event['process']} could not export although experts were accepted"
        yield from expect(not all(view.experts.accepted for view in views), "E4", description)
    for event in history.events["experts_fetched"]:
        views = list_views(model, timeline, timeline, event)
        is_served = any(view.experts.served_digests.issuperset(event["digests"]) for view in views)
        description = f"{event['process']} was served a withdrawn, refused or replaced expert"
        yield from expect(is_served, "E4", description)
