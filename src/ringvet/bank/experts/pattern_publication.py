"""Decides, from the budget's record and the accepted expert, whether its patterns must change."""

import time

import numpy as np

from ringvet.bank.experts.privacy_budget import BudgetEntry, BudgetStore, EntryHeader, SubmissionId
from ringvet.bank.rows.manifest import SECONDS_PER_DAY
from ringvet.model.experts.bins import BinLayout
from ringvet.model.experts.format import extract_patterns
from ringvet.model.patterns.slots import attach_patterns
from ringvet.protocol.document import compute_digest


def create_pattern_entry(
    budget: BudgetStore,
    latest: SubmissionId,
    epoch: int,
    previous: bytes | None,
    layout: BinLayout,
    lifetime_days: float,
) -> BudgetEntry | None:
    """Return the next generation, which spends no row, or None if there is nothing to submit."""
    records = [
        record
        for record in budget.pattern_records
        if record.header.is_submitted and record.header.generation == latest.generation
    ]
    published = extract_patterns(previous) if previous else {}
    patterns = published | {
        record.header.unix_seconds: record.pattern for record in records if record.pattern
    }
    for record in budget.pattern_records:
        for retracted_time in record.header.retracted_times:
            patterns.pop(retracted_time, None)
    expiry_time = time.time() - lifetime_days * SECONDS_PER_DAY
    retired_times = [item for item in published if item < expiry_time]
    is_changed = patterns.keys() != published.keys() or bool(retired_times)
    # After a refusal, only a new record is a reason to submit.
    is_refused = latest.digest not in (None, previous and compute_digest(previous))
    if not records and (is_refused or not is_changed):
        return None
    expert = attach_patterns(previous, patterns, retired_times, layout) if is_changed else None
    last = budget.find_submitted(latest)
    digest = compute_digest(expert) if expert else None
    header = EntryHeader(
        base=latest,
        submission=SubmissionId(generation=latest.generation + 1, digest=digest),
        epoch=epoch,
        is_standalone=previous is None,
        prior_digests=tuple(record.digest for record in records),
        fraud_count=last.header.fraud_count if last else 0,
    )
    return BudgetEntry(header, np.empty(0, np.uint64), expert)
