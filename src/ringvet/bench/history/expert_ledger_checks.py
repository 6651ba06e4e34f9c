"""The promises about experts that the ledger alone confirms. See docs/protocol.md for E1 to E5."""

import json
from collections.abc import Sequence

from blake3 import blake3

from ringvet.bench.history.ledger_checks import Violation, Violations, expect
from ringvet.bench.history.ledger_model import LedgerModel
from ringvet.bench.history.membership import Json

PANEL_REASONS = ("format", "false_positives")


def check_expert_records(entries: Sequence[Json]) -> Violations:
    model = LedgerModel(entries[0])
    for entry in entries:
        record, subject = entry["record"], f"entry {entry['index']}"
        attempt = model.find_open_attempt(record)
        match record["type"]:
            case "experts_submitted":
                yield from check_submissions(model, subject, record)
            case "expert_review_opened":
                yield from check_review_opening(model, subject, record)
            case "expert_review_closed":
                yield from check_review_closing(model, subject, record)
            case "checkpoint_accepted" if attempt and attempt.kind == "release":
                is_listed = record.get("experts", {}) == model.experts.view.accepted
                yield from expect(is_listed, "E4", f"{subject} does not list the accepted experts")
        model.apply_entry(entry)


def hash_experts(experts: Sequence[Json]) -> str:
    rows = [[expert["bank"], expert["generation"], expert["digest"]] for expert in experts]
    return blake3(json.dumps(rows, separators=(",", ":")).encode()).hexdigest()


def check_submissions(model: LedgerModel, subject: str, record: Json) -> Violations:
    has_experts = model.settings.get("policy") != "none"
    yield from expect(has_experts, "E1", f"{subject} has experts under the policy none")
    for submission in record["submissions"]:
        bank = submission["signer"]
        is_signed = model.members.is_signed(submission, "ExpertSubmission", "bank")
        yield from expect(is_signed, "E1", f"{subject} has an expert that {bank} did not sign")
        is_next = submission["generation"] == model.experts.generations.get(bank, 0) + 1
        yield from expect(is_next, "E1", f"{subject} repeats or skips a generation of {bank}")
        is_oversized = submission["byte_count"] > model.rules["max_expert_bytes"]
        description = f"{subject} misjudges the size of the expert of {bank}"
        yield from expect(is_oversized == (bank in record["refused"]), "E3", description)


def check_review_opening(model: LedgerModel, subject: str, record: Json) -> Violations:
    for expert in record["experts"]:
        submission = model.experts.pending.get(expert["bank"], {})
        is_submitted = all(expert[key] == submission.get(key) for key in ("generation", "digest"))
        description = f"{subject} reviews an expert that {expert['bank']} has not submitted"
        yield from expect(is_submitted, "E1", description)
    signers = {
        receipt["signer"]
        for receipt in record["receipts"]
        if receipt["batch_digest"] == hash_experts(record["experts"])
        and model.members.is_signed(receipt, "ExpertReceipt", "replica")
    }
    has_majority = 2 * len(signers) > len(model.members.list_active("replica"))
    yield from expect(has_majority, "E2", f"{subject} has {len(signers)} valid expert receipts")
    banks = set(model.members.list_active("bank"))
    size = len(banks.intersection(record["panel"]))
    is_full = size == len(record["panel"]) >= min(len(banks), model.rules["minimum_panel_size"] + 1)
    yield from expect(is_full, "E3", f"{subject} has an expert panel of {size} active banks")


def check_review_closing(model: LedgerModel, subject: str, record: Json) -> Violations:
    review = model.experts.review
    if review is None or review["id"] != record["review_id"]:
        yield Violation("E3", f"{subject} closes expert review {record['review_id']}, not open")
        return
    binding = review["id"], hash_experts(review["experts"])
    failures = {
        verdict["signer"]: verdict["failures"]
        for verdict in record["verdicts"]
        if (verdict["review_id"], verdict["batch_digest"]) == binding
        and model.members.is_signed(verdict, "ExpertVerdict", "bank")
    }
    for author in (*record["accepted"], *record["refused"]):
        verifiers = [bank for bank in review["panel"] if bank != author][: len(review["panel"]) - 1]
        votes = [failures[bank].get(author) for bank in verifiers if bank in failures]
        pass_count = votes.count(None)
        fail_count = sum(vote is not None and vote["reason"] in PANEL_REASONS for vote in votes)
        tally = (
            f"{author} with {pass_count} passes and {fail_count} failures of {len(verifiers)} seats"
        )
        if author in record["accepted"]:
            yield from expect(2 * pass_count > len(verifiers), "E3", f"{subject} accepts {tally}")
        else:
            is_justified = 2 * fail_count >= len(verifiers) and record["refused"][author] in votes
            yield from expect(is_justified, "E3", f"{subject} refuses {tally}")
