"""The job that spends the privacy budget of a bank's new rows on its next expert."""

from collections.abc import Callable

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.bank.data_file import compute_source_key, open_bank_dataset
from ringvet.bank.privacy_budget import (
    BudgetEntry,
    EntryHeader,
    PrivacyBudget,
    SubmissionId,
    compute_encoding_key,
)
from ringvet.bank.row_fingerprints import quantize_rows
from ringvet.consortium.config import BankConfig
from ringvet.data.dataset import Dataset
from ringvet.data.encoding import encode_features
from ringvet.data.errors import DataError
from ringvet.data.reading import FileReader
from ringvet.data.schema import Schema
from ringvet.data.split import hash_rows, mask_first_copies
from ringvet.model.ensemble.expert_privacy import subtract_spent_share
from ringvet.model.ensemble.expert_rows import COUNT_SHARE
from ringvet.model.ensemble.expert_training import train_expert
from ringvet.protocol.document import compute_digest
from ringvet.vetting.settings import LearningSettings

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
    """Return the entry to store next, or None if too few of the data file's rows are new.

    If the record does not cover latest, the entry spends every row without training on it.
    """
    schema, encoding_key = settings.data_schema, compute_encoding_key(config.input)
    source_key = compute_source_key(config, schema)
    hashes, is_fraud, codes = _hash_file(config, schema)
    budget = PrivacyBudget(config.state_directory)
    rows = budget.match_rows(hashes, is_fraud, codes)
    is_complete = budget.is_complete(latest, encoding_key, epoch)
    is_partial = budget.has_partial_fingerprints(len(schema.columns))
    can_extend_fingerprints = is_partial and (rows.spent_shares >= 1).any()
    unmigrated = budget.list_unmigrated_entries()
    if unmigrated or can_extend_fingerprints or not is_complete:
        # Without fingerprints, any row may be a new version of a spent row that is not on file.
        is_identified = is_complete and all(
            np.isin(entry.row_hashes, rows.row_hashes).all() for entry in unmigrated
        )
        is_spent = (rows.spent_shares >= 1) | (not is_identified)
        header = EntryHeader(
            base=None,
            submission=latest,
            encoding_key=encoding_key,
            epoch=epoch,
            prior_digests=budget.digests,
        )
        return rows.create_entry(header, is_spent) if len(hashes) else None
    # Each copy of an oversampled fraud row would spend that row's budget again.
    is_original = ~is_fraud
    is_original[is_fraud] = mask_first_copies(hashes[is_fraud])
    required_count = 0.0
    if any(entry.spent_share == 1 for entry in budget.entries):
        required_count = max(MIN_UNSPENT_ROW_COUNT, MIN_UNSPENT_FRACTION * int(is_original.sum()))
    # This upper bound avoids the slower comparison of fingerprints after most changes of a file.
    if (rows.spent_shares <= MAX_SPENT_SHARE).sum() < required_count:
        return None
    shares = budget.compute_total_shares(hashes, rows, schema)
    is_used = is_original & (shares <= MAX_SPENT_SHARE)
    if latest.generation and (
        is_used.sum() < max(1, required_count)
        or not _is_training_due(
            shares[is_used], rows.has_new_label[is_used & (rows.spent_shares > 0)]
        )
    ):
        return None
    dataset = open_bank_dataset(config, schema)
    if compute_source_key(config, schema) != source_key:
        raise DataError(f"{config.data_path} changed while it was read")
    dataset = dataset.select_rows(is_used[is_fraud], is_used[~is_fraud])
    ensemble = subtract_spent_share(settings.ensemble, shares[is_used].max(initial=0))
    settings = settings.model_copy(update={"ensemble": ensemble})
    expert = create_expert(name, settings, dataset, previous) if dataset.row_count else None
    submission = SubmissionId(
        generation=latest.generation + 1, digest=None if expert is None else compute_digest(expert)
    )
    header = EntryHeader(
        base=latest,
        submission=submission,
        encoding_key=encoding_key,
        epoch=epoch,
        is_standalone=previous is None,
    )
    return rows.create_entry(header, is_used, expert)


def _is_training_due(spent_shares: NDArray[np.float64], is_relabelled: NDArray[np.bool_]) -> bool:
    """Return whether enough rows are new or relabelled since the trainings that gave no expert.

    Each of those raises both thresholds, so that frequent small changes do not exhaust the budget.
    """
    attempt_count = round(float(spent_shares.max()) / COUNT_SHARE)
    min_new_count: float = min(
        RETRY_BACKOFF_FACTOR**attempt_count, MIN_UNSPENT_FRACTION * len(spent_shares)
    )
    new_count, relabelled_count = int((spent_shares == 0).sum()), int(is_relabelled.sum())
    return new_count >= min_new_count or relabelled_count >= attempt_count


def _hash_file(
    config: BankConfig, schema: Schema
) -> tuple[NDArray[np.uint64], NDArray[np.bool_], NDArray[np.uint16]]:
    """Return each row's hash, whether it is fraud, and its quantized values, in file order.

    Numbers are rounded to float32 before encoding, so a file's float type does not affect a hash.
    """
    hashes, is_fraud = [np.empty(0, np.uint64)], [np.empty(0, np.bool_)]
    codes = [np.empty((0, len(schema.columns)), np.uint16)]
    numeric_names = [column.name for column in schema.columns if column.kind == "numeric"]
    reader = FileReader(config.data_path, schema, config.input)
    for frame, labels in reader.iterate_frames(require_label=True):
        assert labels is not None
        rounded = frame.with_columns(frame[name].cast(pl.Float32) for name in numeric_names)
        rows = encode_features(rounded, schema)
        hashes.append(hash_rows(rows))
        codes.append(quantize_rows(rows, schema.level_counts))
        is_fraud.append(labels == 1)
    return np.concatenate(hashes), np.concatenate(is_fraud), np.concatenate(codes)
