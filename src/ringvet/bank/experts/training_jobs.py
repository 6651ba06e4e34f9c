"""The job that spends the privacy budget of a bank's new rows on its next expert."""

from collections.abc import Callable
from dataclasses import replace

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.bank.experts.pattern_records import CHARGED_SHARES
from ringvet.bank.experts.privacy_budget import BudgetEntry, BudgetStore, EntryHeader, SubmissionId
from ringvet.bank.experts.spent_rows import RowMatcher, SpentShares
from ringvet.bank.rows.bank_rows import load_bank_rows
from ringvet.bank.rows.labels import IS_FRAUD
from ringvet.consortium.config import BankConfig
from ringvet.data.dataset import Dataset
from ringvet.model.experts.bins import BinLayout
from ringvet.model.experts.privacy import subtract_spent_share
from ringvet.model.experts.rows import COUNT_SHARE, LEGITIMATE_SHARE, PartlySpentDataset
from ringvet.model.experts.training import train_expert
from ringvet.model.patterns import surge
from ringvet.model.patterns.slots import copy_patterns
from ringvet.protocol.document import compute_digest
from ringvet.settings import LearningSettings

ExpertFactory = Callable[[str, LearningSettings, Dataset, bytes | None], bytes | None]
"""Maps a bank's name, the settings, its unspent rows and its accepted expert to the next one.

The settings' epsilon is what those rows have left. A result of None may spend only COUNT_SHARE.
"""

# A replacement waits for both. With fewer rows, their budget would buy little but noise.
MIN_UNSPENT_ROW_COUNT = 2000
MIN_UNSPENT_FRACTION = 0.25
MAX_SPENT_SHARE = 0.5
"""A row that has spent more is not used, since the most spent row sets the noise for all."""
RETRY_BACKOFF_FACTOR = 4


def create_honest_expert(
    name: str, settings: LearningSettings, dataset: Dataset, previous: bytes | None
) -> bytes | None:
    return train_expert(dataset, settings.data_schema.level_counts, settings.ensemble, previous)


def create_budget_entry(
    name: str,
    config: BankConfig,
    settings: LearningSettings,
    latest: SubmissionId,
    epoch: int,
    previous: bytes | None,
    create_expert: ExpertFactory,
) -> BudgetEntry | None:
    """Return the entry to store next, or None if too few of the bank's rows are new.

    If the record does not cover latest, the entry spends every row without training on it.
    """
    if (rows := load_bank_rows(config, settings.data_schema)) is None:
        return None
    budget, matcher = BudgetStore(config.state_directory), RowMatcher(rows)
    entries, is_complete = budget.list_current_entries(), budget.is_complete(latest, epoch)
    if not is_complete or budget.needs_migration(rows.manifest.has_only_ids):
        header = EntryHeader(
            base=None, submission=latest, epoch=epoch, prior_digests=budget.digests
        )
        shares = matcher.compute_shares([entry for entry in entries if not entry.header.has_ids])
        records = [item for item in budget.list_current_records() if not item.header.has_ids]
        spent = shares.possible + matcher.compute_pattern_shares(records)
        # One row of a pattern would otherwise raise the noise for all rows of the next expert.
        spent[matcher.mask_used_rows(records, "fitted")] = 1
        absent_share = shares.absent_share + sum(
            1 if use == "fitted" else share
            for use, share in CHARGED_SHARES.items()
            if matcher.has_absent_rows(records, use)
        )
        shares = replace(shares, possible=spent.clip(max=1), absent_share=absent_share)
        return (
            _create_covering_entry(matcher, header, shares, is_complete)
            if rows.index.height
            else None
        )
    shares = matcher.compute_shares(entries)
    records = budget.list_current_records()
    pattern_shares = matcher.compute_pattern_shares(records)
    if latest.generation:  # A restore may have lost the record of a count that led to no pattern.
        pattern_shares += surge.COUNT_SHARE * ~matcher.mask_used_rows(records, "counted")
    is_eligible = matcher.mask_usable_rows() & rows.index["is_settled"].to_numpy()
    is_fraud = rows.index.select(IS_FRAUD).to_series().to_numpy()
    is_used, required_count = is_eligible & (shares.possible <= MAX_SPENT_SHARE), 1.0
    # A fraud row's weight follows what patterns have left it. A legitimate row needs a full share.
    is_used &= is_fraud | (shares.possible + pattern_shares <= 1 - LEGITIMATE_SHARE + 1e-9)
    if any(
        entry.spent_share == 1 and entry.shares is None and len(entry.row_hashes)
        for entry in budget.entries
    ):
        required_count = max(MIN_UNSPENT_ROW_COUNT, MIN_UNSPENT_FRACTION * int(is_eligible.sum()))
    if latest.generation and (
        is_used.sum() < required_count
        or not _is_training_due(
            shares.known[is_used], is_fraud[is_used], budget.find_submitted(latest)
        )
    ):
        return None
    spent_share = shares.possible[is_used].max(initial=0)
    fraud_shares = (1 - pattern_shares[is_used & is_fraud] / (1 - spent_share)).clip(min=0)
    dataset = PartlySpentDataset(rows.select_dataset(pl.Series(is_used)), fraud_shares)
    ensemble = subtract_spent_share(settings.ensemble, spent_share)
    settings = settings.model_copy(update={"ensemble": ensemble})
    expert = create_expert(name, settings, dataset, previous) if dataset.row_count else None
    if previous and expert:
        expert = copy_patterns(previous, expert, BinLayout(settings.data_schema.level_counts))
    submission = SubmissionId(
        generation=latest.generation + 1, digest=None if expert is None else compute_digest(expert)
    )
    header = EntryHeader(
        base=latest,
        submission=submission,
        epoch=epoch,
        is_standalone=previous is None,
        fraud_count=dataset.fraud_count,
    )
    indexes = [np.flatnonzero(is_used & mask) for mask in (is_fraud, ~is_fraud)]
    return matcher.create_entry(header, np.concatenate(indexes), expert)


def _create_covering_entry(
    matcher: RowMatcher, header: EntryHeader, shares: SpentShares, is_complete: bool
) -> BudgetEntry:
    """Return the entry that gives ids to the spent rows, or else charges all that may be spent."""
    if shares.absent_share or not is_complete:
        # Spent rows that the bank lacks now may be imported later.
        update = {"spent_until_unix_seconds": matcher.compute_latest_spent_time()}
        header = header.model_copy(update=update)
    if shares.absent_share >= 1 or not is_complete:
        return matcher.create_entry(header, np.ones_like(shares.known, bool))
    entry = matcher.create_entry(header, shares.possible > 0, shares=shares.possible)
    return replace(entry, absent_share=shares.absent_share or None)


def _is_training_due(
    spent_shares: NDArray[np.float64], is_fraud: NDArray[np.bool_], last: BudgetEntry | None
) -> bool:
    """Return whether enough rows are new or relabelled since the trainings that gave no expert.

    Each of those raises both thresholds, so that frequent small changes do not exhaust the budget.
    """
    attempt_count = round(float(spent_shares.max()) / COUNT_SHARE)
    min_new_count: float = min(
        RETRY_BACKOFF_FACTOR**attempt_count, MIN_UNSPENT_FRACTION * len(spent_shares)
    )
    relabelled_count = 0
    if last and last.header.version > 1:
        relabelled_count = abs(int(is_fraud[spent_shares > 0].sum()) - last.header.fraud_count)
    return int((spent_shares == 0).sum()) >= min_new_count or relabelled_count >= attempt_count
