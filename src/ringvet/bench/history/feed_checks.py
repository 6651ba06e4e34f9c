"""What replicas fed to banks before the ledger named it. See transport/delta_feed.py."""

from math import inf

from ringvet.bench.history.events import RecordedHistory
from ringvet.bench.history.ledger_checks import Violations, expect
from ringvet.bench.history.ledger_model import AttemptModel, LedgerModel

REASONS_BEYOND_THE_AUTHOR = (None, "interrupted", "candidate_lost", "member_inactive")
"""Those with which a turn may end unsealed once it has a feed. None stands for a flag."""


def check_feeds(history: RecordedHistory, model: LedgerModel) -> Violations:
    """A bank is fed only the delta of an open turn that its author can no longer withdraw."""
    trained_times = {item["attempt_id"]: item["time"] for item in history.events["turn_trained"]}
    for event in history.events["feed_chunk_sent"]:
        bank, attempt = event["target"], model.attempts.get(event["attempt_id"])
        if attempt is None or model.members.roles.get(bank) != "bank":
            continue
        subject = f"{event['process']} fed {bank}"
        description = f"{subject} the stream summary of attempt {attempt.id}"
        yield from expect(not event["has_summary"], "P5", description)
        is_open = event["length"] <= (attempt.closed_index or inf)
        yield from expect(is_open, "P3", f"{subject} the delta of the closed attempt {attempt.id}")
        is_trained = trained_times.get(attempt.id, inf) < event["time"]
        description = f"{subject} a delta that the author of attempt {attempt.id} could withdraw"
        yield from expect(is_trained and not _is_withdrawn(history, attempt), "P3", description)
    for event in history.events["feed_received"]:
        if (attempt := model.attempts.get(event["attempt_id"])) and attempt.delta_digest:
            description = f"{event['process']} was fed another delta than attempt {attempt.id} has"
            yield from expect(event["digest"] == attempt.delta_digest, "P3", description)


def _is_withdrawn(history: RecordedHistory, attempt: AttemptModel) -> bool:
    """An operator's rotation of the author's key ends a turn as a disconnection does."""
    if attempt.candidate or attempt.decision.get("reason") in REASONS_BEYOND_THE_AUTHOR:
        return False
    records = (entry["record"] for entry in history.entries[attempt.id : attempt.closed_index])
    actions = (record["command"]["action"] for record in records if record.get("command"))
    return all(action["type"] != "rotate_key" for action in actions)
