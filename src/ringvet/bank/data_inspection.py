"""Compares a bank's data file with the one that it accepted last. Nothing is written."""

import os
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.bank.accepted_data import (
    AcceptedData,
    DataSummary,
    compute_copy_name,
    iterate_unparsed_frames,
    load_accepted_data,
)
from ringvet.bank.data_file import compute_source_key
from ringvet.bank.profile_store import ProfileStore
from ringvet.bank.row_fingerprints import MAX_COLUMN_COUNT, RowFingerprints, quantize_rows
from ringvet.consortium.config import BankConfig
from ringvet.data.checks import check_batch
from ringvet.data.checks.empty_columns import is_newly_empty
from ringvet.data.checks.findings import LARGE_ROW_COUNT, Finding
from ringvet.data.checks.profile import MIN_CLASS_ROW_COUNT, TrainingProfile, read_profile
from ringvet.data.checks.reader import CheckedReader
from ringvet.data.checks.sampling import RowSampler
from ringvet.data.checks.statistics import compute_statistics
from ringvet.data.encoding import encode_features
from ringvet.data.errors import DataError
from ringvet.data.options import InputOptions
from ringvet.data.reading import FileReader
from ringvet.data.reading_errors import convert_unexpected_errors
from ringvet.data.schema import Schema
from ringvet.data.split import hash_rows, mask_first_copies
from ringvet.data.tables.sources import compute_source_digest, is_parquet_file
from ringvet.vetting.settings import LearningSettings

# Of the previous file's rows. A monthly export shrinks to 28/31 in February.
MIN_ROW_FRACTION = 0.85
MIN_CLASS_FRACTION = 0.5
# A second defect turns another unit into one of the others.
_UNIT_CAUSES = ("unit", "range", "swap")
# A sentinel that is accepted enters the profile, which weakens every later check for it.
_ADDED_ROW_CAUSES = (*_UNIT_CAUSES, "sentinel")


def inspect_data_file(
    config: BankConfig, settings: LearningSettings
) -> tuple[AcceptedData, list[str]]:
    """Return the record for config.data_path, and one clause for each reason to hold the file.

    Raises DataError if the file is invalid.
    """
    with convert_unexpected_errors(config.data_path):
        return _compare_with_accepted_data(config, settings)


def _compare_with_accepted_data(
    config: BankConfig, settings: LearningSettings
) -> tuple[AcceptedData, list[str]]:
    path, schema = config.data_path, settings.data_schema
    source_key, content_digest = compute_source_key(config, schema), compute_source_digest(path)
    reader = CheckedReader(path, schema, config.input)
    profile, legitimate_rows, legitimate_count, fraud_count = read_profile(reader, schema)
    summary = DataSummary(
        source_digest=source_key,
        profile=profile,
        legitimate_count=legitimate_count,
        fraud_count=fraud_count,
    )
    candidate = AcceptedData(
        file_name=compute_copy_name(schema, config.input),
        content_digest=content_digest,
        input=config.input,
        summary=summary,
    )
    accepted = load_accepted_data(config.state_directory)
    if accepted and accepted.has_same_rows(candidate):
        return candidate, []
    reasons: list[str] = []
    # After an upgrade or a restore, only the stored profiles describe the previous rows.
    if previous := accepted.summary if accepted else ProfileStore(config).find_newest_summary():
        reasons += _compare_row_counts(summary, previous)
        expected = previous.profile
        if legitimate_count + fraud_count and expected.columns not in ({}, profile.columns):
            if profile.legitimate_missing_shares and not expected.legitimate_missing_shares:
                expected = expected.assign_missing_shares(profile)
            # The labels show that a defect which resembles fraud is not fraud.
            legitimate_findings = check_batch(legitimate_rows, expected.exclude_fraud())
            reasons += _list_gross_messages(reader.list_findings(expected), legitimate_findings)
    if accepted and accepted.has_intact_copy(config.state_directory):
        if _is_truncated_copy(config, schema, accepted, legitimate_count + fraud_count):
            reasons.append("it is a truncated copy of the previous file")
        reasons += _compare_added_units(config, schema, accepted)
    return candidate, reasons


def _compare_added_units(config: BankConfig, schema: Schema, accepted: AcceptedData) -> list[str]:
    """Check the added rows alone, since unchanged rows hide a new unit in the whole file."""
    copy_path, profile = accepted.get_copy_path(config.state_directory), accepted.summary.profile
    if not profile.columns:
        return []
    try:
        old_hashes, old_codes = _fingerprint_file(copy_path, schema, accepted.input)
    except DataError as error:
        if isinstance(error.__cause__, OSError):
            raise
        return []  # An earlier release may have accepted a file that this one refuses.
    hashes, codes = _fingerprint_file(config.data_path, schema, config.input)
    if not (is_added := ~np.isin(hashes, old_hashes)).any():
        return []
    # Erasing a customer's values empties edited rows, and a few new rows may be one customer's.
    is_mostly_new = len(hashes) - len(old_hashes) >= max(LARGE_ROW_COUNT, int(is_added.sum()) / 2)
    messages = _check_selected_rows(config, schema, profile, is_added, is_mostly_new)
    is_removed = ~np.isin(old_hashes, hashes) & mask_first_copies(old_hashes)
    if not messages and is_removed.any():
        # Old rows with a rounded or recomputed column hide the added rows as unchanged ones do.
        is_edited = RowFingerprints.from_codes(old_codes[is_removed]).mask_matches(codes[is_added])
        if is_edited.any() and not is_edited.all():
            is_added[np.flatnonzero(is_added)[is_edited]] = False
            messages = _check_selected_rows(config, schema, profile, is_added, is_mostly_new)
    return messages


def _fingerprint_file(
    path: Path, schema: Schema, options: InputOptions
) -> tuple[NDArray[np.uint64], NDArray[np.uint16]]:
    """Return each row's hash, which no file format affects, and the codes of some features."""
    column_count = len(schema.columns)
    indexes = np.linspace(0, column_count - 1, min(column_count, MAX_COLUMN_COUNT)).astype(int)
    level_counts = [schema.level_counts[index] for index in indexes]
    hashes, codes = [np.empty(0, np.uint64)], [np.empty((0, len(indexes)), np.uint16)]
    for frame, _ in FileReader(path, schema, options).iterate_frames(True):
        rows = encode_features(frame, schema)
        codes.append(quantize_rows(rows[:, indexes], level_counts))
        # Encoding clips numbers, which would hide a change of unit.
        for index, column in enumerate(schema.columns):
            if column.kind == "numeric":
                rows[:, index] = frame[column.source].cast(pl.Float32).to_numpy()
        hashes.append(hash_rows(rows))
    return np.concatenate(hashes), np.concatenate(codes)


def _check_selected_rows(
    config: BankConfig,
    schema: Schema,
    profile: TrainingProfile,
    mask: NDArray[np.bool_],
    is_mostly_new: bool,
) -> list[str]:
    """Describe the gross findings of the data file's rows at which mask is true."""
    sampler, legitimate_sampler = RowSampler(), RowSampler()
    for frame, labels in FileReader(config.data_path, schema, config.input).iterate_frames(True):
        is_selected, mask = mask[: frame.height], mask[frame.height :]
        sampler.add_rows(frame.filter(is_selected))
        legitimate_sampler.add_rows(frame.filter(is_selected & (labels == 0)))
    findings = [
        [
            finding
            for finding in check_batch(compute_statistics(rows.sample, schema), expected)
            if finding.cause in _ADDED_ROW_CAUSES
            or (is_mostly_new and is_newly_empty(finding, profile))
        ]
        for rows, expected in ((sampler, profile), (legitimate_sampler, profile.exclude_fraud()))
    ]
    return [f"in its added rows, {message}" for message in _list_gross_messages(*findings)]


def _list_gross_messages(findings: list[Finding], legitimate_findings: list[Finding]) -> list[str]:
    """Describe the gross findings of all rows, and for the other columns the legitimate rows'."""
    columns = {finding.column for finding in findings if finding.is_gross}
    additional = [finding for finding in legitimate_findings if finding.column not in columns]
    return [finding.message for finding in (*findings, *additional) if finding.is_gross]


def _compare_row_counts(summary: DataSummary, previous: DataSummary) -> Iterator[str]:
    row_count = summary.legitimate_count + summary.fraud_count
    previous_row_count = previous.legitimate_count + previous.fraud_count
    if row_count < MIN_ROW_FRACTION * previous_row_count:
        yield f"it has {row_count:,} rows, against {previous_row_count:,} before"
    elif previous.profile.columns and not summary.profile.columns:
        yield f"it has only {row_count:,} rows"
    else:
        for name, count, previous_count in (
            ("legitimate", summary.legitimate_count, previous.legitimate_count),
            ("fraud", summary.fraud_count, previous.fraud_count),
        ):
            is_measurable = previous_count >= MIN_CLASS_ROW_COUNT
            if is_measurable and count < MIN_CLASS_FRACTION * previous_count:
                yield f"it has {count:,} {name} rows, against {previous_count:,} before"


def _is_truncated_copy(
    config: BankConfig, schema: Schema, accepted: AcceptedData, row_count: int
) -> bool:
    """Return whether the file has the first row_count accepted rows, the last possibly cut."""
    previous_row_count = accepted.summary.legitimate_count + accepted.summary.fraud_count
    # A truncated Parquet file is invalid.
    is_text = config.data_path.is_file() and not is_parquet_file(config.data_path)
    if row_count > previous_row_count or not is_text:
        return False
    with config.data_path.open("rb") as file:
        file.seek(-1, os.SEEK_END)
        incomplete_row_number = None if file.read() in b"\r\n" else row_count
    rows, previous_rows = (
        # A block of CSV with an irregular line is read by a parser that drops padding and "".
        (
            ["" if value is None else str(value).strip() for value in row]
            for frame in iterate_unparsed_frames(item, schema)
            for row in frame.iter_rows()
        )
        for item in (config, accepted.create_config(config))
    )
    try:
        for row_number, (row, previous_row) in enumerate(zip(rows, previous_rows, strict=False), 1):
            if row != previous_row:
                return row_number == incomplete_row_number and all(
                    previous_value.startswith(value)
                    for value, previous_value in zip(row, previous_row, strict=True)
                )
    except DataError as error:
        if isinstance(error.__cause__, OSError):
            raise
        return False  # An earlier release may have accepted a file that this one refuses.
    return row_count < previous_row_count
