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
from ringvet.consortium.config import BankConfig
from ringvet.data.dataset import Dataset
from ringvet.data.encoding import encode_features
from ringvet.data.errors import DataError
from ringvet.data.reading import FileReader
from ringvet.data.schema import Schema
from ringvet.data.split import hash_rows
from ringvet.model.ensemble.expert_training import train_expert
from ringvet.protocol.document import compute_digest
from ringvet.vetting.settings import LearningSettings

ExpertFactory = Callable[[str, LearningSettings, Dataset, bytes | None], bytes | None]
"""Maps a bank's name, the settings, its unspent rows and its accepted expert to the next one."""

# A replacement waits for both. With fewer rows, their budget would buy little but noise.
MIN_UNSPENT_ROW_COUNT = 2000
MIN_UNSPENT_FRACTION = 0.25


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
    """Return the entry to store next, or None if too few of the data file's rows are unspent.

    If the record does not cover latest, the entry spends every row without training on it.
    """
    schema, encoding_key = settings.data_schema, compute_encoding_key(config.input)
    source_key = compute_source_key(config, schema)
    hashes, is_fraud = _hash_file(config, schema)
    budget = PrivacyBudget(config.state_directory)
    rows = budget.match_rows(hashes, is_fraud)
    is_unspent = rows.is_unspent
    if not budget.is_complete(latest, encoding_key, epoch):
        header = EntryHeader(base=None, submission=latest, encoding_key=encoding_key, epoch=epoch)
        return BudgetEntry(header, rows.row_hashes, rows.labelled_hashes) if len(hashes) else None
    required_count = max(MIN_UNSPENT_ROW_COUNT, MIN_UNSPENT_FRACTION * len(hashes))
    if latest.generation and is_unspent.sum() < required_count:
        return None
    dataset = open_bank_dataset(config, schema)
    if compute_source_key(config, schema) != source_key:
        raise DataError(f"{config.data_path} changed while it was read")
    dataset = dataset.select_rows(is_unspent[is_fraud], is_unspent[~is_fraud])
    expert = create_expert(name, settings, dataset, previous) if dataset.row_count else None
    submission = SubmissionId(
        generation=latest.generation + 1, digest=None if expert is None else compute_digest(expert)
    )
    header = EntryHeader(base=latest, submission=submission, encoding_key=encoding_key, epoch=epoch)
    return BudgetEntry(
        header, rows.row_hashes[is_unspent], rows.labelled_hashes[is_unspent], expert
    )


def _hash_file(config: BankConfig, schema: Schema) -> tuple[NDArray[np.uint64], NDArray[np.bool_]]:
    """Return each row's hash and whether it is fraud, in file order.

    Numbers are rounded to float32 before encoding, so a file's float type does not affect a hash.
    """
    hashes, is_fraud = [np.empty(0, np.uint64)], [np.empty(0, np.bool_)]
    numeric_names = [column.name for column in schema.columns if column.kind == "numeric"]
    reader = FileReader(config.data_path, schema, config.input)
    for frame, labels in reader.iterate_frames(require_label=True):
        assert labels is not None
        rounded = frame.with_columns(frame[name].cast(pl.Float32) for name in numeric_names)
        hashes.append(hash_rows(encode_features(rounded, schema)))
        is_fraud.append(labels == 1)
    return np.concatenate(hashes), np.concatenate(is_fraud)
