"""The promises that the ledger alone can confirm. Each check sees the state before an entry."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from statistics import median

from ringvet.bench.history.ledger_model import (
    AttemptModel,
    LedgerModel,
    compute_entry_hash,
)
from ringvet.bench.history.membership import Json

COLLUDER_COUNT = 3
EVIDENCE_REASONS = ("server_check_failed", "committee_vote_failed", "panel_vote_failed")
REORDERING_TYPES = ("turn_skipped", "command_applied", "checkpoints_flagged", "lap_started")
SERVER_FAULT_REASONS = ("interrupted", "candidate_lost")


@dataclass(frozen=True)
class Violation:
    promise: str
    description: str


Violations = Iterator[Violation]


def expect(condition: object, promise: str, description: str) -> Violations:
    if not condition:
        yield Violation(promise, description)


def check_ledger(entries: Sequence[Json]) -> tuple[LedgerModel, list[Violation]]:
    """Return the final state of entries and the promises that they break."""
    model, previous_hash = LedgerModel(entries[0]), ""
    violations: list[Violation] = []
    for index, entry in enumerate(entries):
        is_chained = (entry["index"], entry["previous_hash"]) == (index, previous_hash)
        violations += expect(is_chained, "P2", f"entry {index} breaks the hash chain")
        is_signed = model.members.is_signed(entry, "LedgerEntry", "replica")
        violations += expect(is_signed, "P2", f"entry {index} is not signed by a replica")
        violations += check_record(model, index, entry["record"])
        model.apply_entry(entry)
        previous_hash = compute_entry_hash(entry)
    violations += check_turn_sequence(model, entries)
    return model, violations


def check_record(model: LedgerModel, index: int, record: Json) -> Violations:
    attempt = model.find_open_attempt(record)
    if record["type"] == "attempt_opened":
        yield from check_open_attempts(model, index, record["kind"])
        yield from check_base(model, index, record)
    elif record["type"] == "certificate_renewed":
        is_renewal = model.members.is_renewal(record["certificate"])
        yield from expect(is_renewal, "P2", f"entry {index} has a certificate that renews nothing")
    elif record["type"] == "command_applied":
        is_signed = model.members.is_signed(record["command"], "Command", "operator")
        yield from expect(is_signed, "P2", f"entry {index} has a command that no operator signed")
    elif "attempt_id" not in record:
        return
    elif attempt is None or attempt.id != record["attempt_id"]:
        yield Violation("P4", f"entry {index} is for attempt {record['attempt_id']}, not open")
    elif record["type"] == "candidate_sealed":
        yield from check_stream(model, attempt, record)
    elif record["type"] == "checkpoint_accepted":
        yield from check_receipts(model, attempt, record)
        yield from check_vote(model, attempt, record)
    elif record["type"] == "attempt_refused":
        yield from check_refusal(model, attempt, record)


def check_open_attempts(model: LedgerModel, index: int, kind: str) -> Violations:
    """An attempt opens only beside an earlier release, and a limited number of turns after it."""
    rules, subject = model.rules, f"attempt {index} opens"
    max_turn_count = min(rules["release_interval_turns"], rules["rollback_horizon"] // 2)
    for other in model.open_attempts.values():
        if other.kind != "release" or kind == "release":
            yield Violation("P4", f"{subject} before the last is decided")
            continue
        turn_count = sum(item > other.id for item in model.lineage)
        description = f"{subject} {turn_count} turns after the pending release {other.id}"
        yield from expect(turn_count < max_turn_count, "P4", description)


def check_base(model: LedgerModel, index: int, record: Json) -> Violations:
    parent_id = record["parent_id"]
    subject = f"attempt {index} starts from checkpoint {parent_id}"
    if record["kind"] != "review":
        is_tip = parent_id == model.lineage[-1]
        yield from expect(is_tip, "P2", f"{subject}, not from the tip {model.lineage[-1]}")
    if record["kind"] == "restore":
        return
    yield from expect(parent_id in model.window, "P3", f"{subject}, which is not in the window")
    if model.rules["base_selection"] == "lowest_risk" and record["kind"] != "review":
        risks = {
            item: age + model.attempts[item].decision.get("anomaly", 0.0)
            for age, item in enumerate(reversed(model.window))
        }
        is_lowest = parent_id in risks and risks[parent_id] == min(risks.values())
        yield from expect(is_lowest, "P3", f"{subject}, but the risks are {risks}")
        is_bounded = len(model.window) <= model.rules["window_size"]
        yield from expect(is_bounded, "P3", f"{subject}, in a window of {len(model.window)}")


def check_stream(model: LedgerModel, attempt: AttemptModel, record: Json) -> Violations:
    """A split turn is measured, and its factor follows from its concentrations and limits."""
    stream, subject = record.get("stream"), f"attempt {attempt.id} is sealed"
    is_due = model.has_stream_check and attempt.kind == "train"
    has_summary = "stream_summary" in record.get("artifacts", {})
    description = f"{subject} {'without' if is_due else 'with'} a stream measurement and summary"
    yield from expect(is_due == bool(stream) == has_summary, "P4", description)
    if stream:
        pairs = zip(stream["concentrations"], stream["limits"], strict=True)
        factors = (limit / value for value, limit in pairs if value > limit)
        factor = max(stream["min_factor"], min(factors, default=1.0))
        description = f"{subject} with the factor {stream['factor']}, not {factor}"
        yield from expect(math.isclose(stream["factor"], factor), "P4", description)


def collect_assessments(
    model: LedgerModel, attempt: AttemptModel, statements: list[Json], type_name: str
) -> dict[str, Json]:
    """Return the assessment of each member who validly signed one for this very candidate."""
    binding = attempt.id, model.get_parent_digest(attempt), attempt.candidate.get("digest")
    role = "bank" if type_name == "Verdict" else "replica"
    return {
        statement["signer"]: statement["assessment"]
        for statement in statements
        if (statement["attempt_id"], statement["parent_digest"], statement["digest"]) == binding
        and model.members.is_signed(statement, type_name, role)
    }


def check_receipts(model: LedgerModel, attempt: AttemptModel, record: Json) -> Violations:
    receipts = collect_assessments(model, attempt, record["receipts"], "Receipt")
    subject = f"checkpoint {attempt.id} is accepted"
    has_majority = 2 * len(receipts) > len(model.members.list_active("replica"))
    yield from expect(has_majority, "P1", f"{subject} with {len(receipts)} valid receipts")
    is_checked = all(receipt["passed"] for receipt in receipts.values())
    yield from expect(is_checked, "P4", f"{subject} although a server check failed")
    verifiers = attempt.panel or attempt.committee
    scores = [
        item["assessment"]["score"] for item in record["verdicts"] if item["signer"] in verifiers
    ]
    anomaly = max([median(scores or [0.0]), *(item["score"] for item in receipts.values())])
    is_correct = record["anomaly"] == anomaly < 1
    yield from expect(is_correct, "P1", f"{subject} with risk {record['anomaly']}, not {anomaly}")


def check_vote(model: LedgerModel, attempt: AttemptModel, record: Json) -> Violations:
    verdicts = collect_assessments(model, attempt, record["verdicts"], "Verdict")
    verifiers, author = attempt.panel or attempt.committee, attempt.opening["bank"]
    passing = {name for name in verifiers if name in verdicts and verdicts[name]["passed"]}
    subject = f"checkpoint {attempt.id} is accepted"
    description = f"{subject} with {len(passing)} pass votes from {len(verifiers)} seats"
    yield from expect(2 * len(passing) > len(verifiers), "P4", description)
    has_next = not attempt.committee or attempt.committee[0] in verdicts
    yield from expect(has_next, "P1", f"{subject} without the next bank's verdict")
    yield from expect(
        author not in verifiers, "P7", f"{subject} with its author among the verifiers"
    )
    verifier_count = min(model.rules["committee_size"], attempt.eligible_count)
    yield from expect(
        len(set(verifiers)) >= verifier_count, "P7", f"{subject} by {len(verifiers)} seats"
    )
    if attempt.eligible_count > COLLUDER_COUNT:
        yield from expect(len(passing) >= COLLUDER_COUNT, "P7", description)
    if attempt.kind == "train":
        completion = attempt.candidate.get("completion")
        is_complete = (
            completion
            and (completion["signer"], completion["attempt_id"]) == (author, attempt.id)
            and model.members.is_signed(completion, "Completion", "bank")
        )
        yield from expect(is_complete, "P6", f"{subject} before its bank stored its end layers")


def check_refusal(model: LedgerModel, attempt: AttemptModel, record: Json) -> Violations:
    """A sealed delta is discarded only on signed evidence."""
    reason = record["reason"]
    subject = f"attempt {attempt.id} is refused as {reason}"
    if reason == "server_check_failed":
        receipts = collect_assessments(model, attempt, record["receipts"], "Receipt")
        has_failure = any(not receipt["passed"] for receipt in receipts.values())
        yield from expect(has_failure, "P4", f"{subject} without a failed check")
    elif reason == "vote_undecided":
        verdicts = collect_assessments(model, attempt, record["verdicts"], "Verdict")
        verifiers = attempt.panel or attempt.committee
        votes = [verdicts[name]["passed"] for name in verifiers if name in verdicts]
        is_split = len(verifiers) > len(votes) > len(verifiers) / 2 and len(set(votes)) == 2
        yield from expect(
            is_split, "P4", f"{subject} with votes {votes} from {len(verifiers)} seats"
        )
    elif reason in EVIDENCE_REASONS:
        verdicts = collect_assessments(model, attempt, record["verdicts"], "Verdict")
        verifiers = attempt.panel or attempt.committee
        fail_count = sum(not verdicts[name]["passed"] for name in verifiers if name in verdicts)
        description = f"{subject} with {fail_count} fail votes from {len(verifiers)} seats"
        yield from expect(2 * fail_count >= len(verifiers) > 0, "P4", description)
    elif reason == "release_check_failed":
        verdicts = collect_assessments(model, attempt, record["verdicts"], "Verdict")
        is_audited = attempt.kind == "release" and 2 * len(verdicts) > len(attempt.panel) > 0
        yield from expect(is_audited, "P4", f"{subject} without the figures of a release's panel")
    elif reason not in (*SERVER_FAULT_REASONS, "member_inactive"):
        is_training = attempt.kind == "train" and not attempt.candidate
        yield from expect(is_training, "P4", f"{subject} although its bank is not at fault")


def check_turn_sequence(model: LedgerModel, entries: Sequence[Json]) -> Violations:
    """Check who trains after each decision."""
    previous: AttemptModel | None = None
    requeued_turns: set[tuple[int, str]] = set()
    """Since the last turn. At the end of a run they go to the front of the queue."""
    lap_count, planned_lap = model.rules["lap_count"], 0
    for entry in entries:
        record = entry["record"]
        if record["type"] == "lap_planned":
            planned_lap = max(planned_lap, record["lap"])
        elif record["type"] == "lap_started":
            lap_count = planned_lap = record["lap"]
        elif record["type"] == "command_applied":
            action = record["command"]["action"]
            is_kept = action.get("is_continuous") and not action["lap_count"]
            lap_count = (
                (lap_count or planned_lap) if is_kept else action.get("lap_count", lap_count)
            )
        is_review_rollback = record.get("confirmed") or model.is_split_review(entry)
        if record["type"] in REORDERING_TYPES or is_review_rollback:
            previous = None
        if record["type"] == "turn_requeued" and lap_count and planned_lap >= lap_count:
            requeued_turns.add((record["lap"], record["bank"]))
        if record["type"] != "attempt_opened" or record["kind"] != "train":
            continue
        bank = record["bank"]
        previous = None if (record["lap"], bank) in requeued_turns else previous
        requeued_turns.clear()
        if previous and previous.decision.get("reason") in SERVER_FAULT_REASONS:
            description = f"the server's fault cost attempt {previous.id} its turn"
            yield from expect(bank == previous.opening["bank"], "P4", description)
        elif previous and previous.is_accepted:
            excused = {previous.opening["bank"], *previous.unavailable}
            excused.update(verdict["signer"] for verdict in previous.decision["verdicts"])
            description = f"{bank} trains after checkpoint {previous.id} without a verdict on it"
            yield from expect(bank in excused, "P1", description)
        previous = model.attempts[entry["index"]]
