"""The reasons for which a valid file is held until an operator confirms it. Nothing is written."""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from time import time_ns

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.bank.rows.edited_rows import mask_edited_rows
from ringvet.bank.rows.hashing import are_values_identifying
from ringvet.bank.rows.history import IS_ROW, History, is_in
from ringvet.bank.rows.manifest import DataSummary, Manifest
from ringvet.data.checks import check_batch
from ringvet.data.checks.empty_columns import is_newly_empty
from ringvet.data.checks.findings import LARGE_ROW_COUNT, InputFinding
from ringvet.data.checks.profile import MIN_CLASS_ROW_COUNT, TrainingProfile, create_profile
from ringvet.data.checks.sampling import RowSampler
from ringvet.data.checks.statistics import BatchStatistics, compute_statistics
from ringvet.data.encoding import add_absent_sources
from ringvet.data.schema import Schema
from ringvet.protocol.document import compute_digest

# Of the previous file's rows. A monthly export shrinks to 28/31 in February.
MIN_ROW_FRACTION = 0.85
MIN_CLASS_FRACTION = 0.5
MIN_REVERSED_COUNT = MIN_CLASS_FRACTION * MIN_CLASS_ROW_COUNT
MAX_FRAUD_RATE_RATIO, MIN_EXCESS_FRAUD_COUNT = 4, 200
"""An attack on a few cards multiplies the fraud rate of a small file, but adds few rows."""
MAX_LABELLED_FRAUD_SHARE = 0.1
MIN_REFERENCE_ROW_COUNT = 1000
"""Fewer rows, such as a first day's, do not show the range of a bank's later ones."""
MAX_REPEATED_SHARE = 0.5
MAX_NEWLY_EMPTY_SHARE = 0.5
# A second defect turns another unit into one of the others. A sentinel that is accepted enters
# the profile, which weakens every later check for it.
_ADDED_ROW_CAUSES = ("unit", "range", "swap", "sentinel")
_EMPTY_CAUSES = ("missing", "zeros")
_VALUE_HASH = pl.col("value_hash")


@dataclass
class Comparison:
    """reasons hold the file, and warnings do not. profile is that of the rows that were checked."""

    reasons: list[str] = field(default_factory=list)
    warnings: list[str] = field(default_factory=list)
    profile: TrainingProfile | None = None

    def add_findings(self, findings: Iterable[InputFinding], prefix: str = "") -> None:
        for finding in findings:
            (self.reasons if finding.is_error else self.warnings).append(prefix + finding.message)


@dataclass(frozen=True)
class RowStatistics:
    summary: DataSummary
    all_rows: BatchStatistics
    legitimate_rows: BatchStatistics


@dataclass(frozen=True)
class StagedRows:
    """A parsed file. iterate_values yields the values of the rows of index that a mask selects."""

    index: pl.DataFrame
    iterate_values: Callable[[NDArray[np.bool_]], Iterator[pl.DataFrame]]
    schema: Schema

    def summarize_rows(self, mask: NDArray[np.bool_] | None = None) -> RowStatistics:
        mask = np.ones(self.index.height, np.bool_) if mask is None else mask
        return summarize_rows(self.index.filter(mask), self.iterate_values(mask), self.schema)


def summarize_rows(
    index: pl.DataFrame, frames: Iterable[pl.DataFrame], schema: Schema
) -> RowStatistics:
    """frames has the values of the rows of index. An unlabelled row counts as legitimate."""
    samplers = RowSampler(), RowSampler(), RowSampler()
    remaining = is_fraud = index["label"].eq_missing(1).to_numpy()
    names = list(schema.source_names)
    for frame in (add_absent_sources(item, schema)[names] for item in frames if len(item)):
        labels, remaining = remaining[: frame.height], remaining[frame.height :]
        for sampler, mask in zip(samplers, (labels | True, ~labels, labels), strict=True):
            sampler.add_rows(frame.filter(mask))
    legitimate, fraud = (compute_statistics(item.sample, schema) for item in samplers[1:])
    all_rows = compute_statistics(samplers[0].sample, schema) if is_fraud.any() else legitimate
    summary = DataSummary(
        source_digest=compute_digest(index["value_hash"].to_numpy().tobytes()),
        profile=create_profile(legitimate, fraud),
        legitimate_count=int((~is_fraud).sum()),
        fraud_count=int(is_fraud.sum()),
        acceptance_unix_nanoseconds=time_ns(),
    )
    return RowStatistics(summary, all_rows, legitimate)


def compare_replacement(
    staged: StagedRows, previous: DataSummary | None, history: History, has_cut_line: bool
) -> Comparison:
    """Compare a file without ids with the one that it replaces, whose rows history may have."""
    if previous is None:
        return Comparison()
    statistics = staged.summarize_rows()
    summary, expected = statistics.summary, previous.profile
    result = Comparison([*_compare_row_counts(summary, previous)])
    result.reasons += _compare_label_shares(summary, previous)
    if summary.row_count and expected.columns not in ({}, summary.profile.columns):
        if summary.profile.legitimate_missing_shares and not expected.legitimate_missing_shares:
            expected = expected.assign_missing_shares(summary.profile)
        result.add_findings(_list_findings(statistics, expected))
    if (old_rows := history.events.filter(IS_ROW)).height:
        if _is_truncated_copy(staged.index["value_hash"], old_rows["value_hash"], has_cut_line):
            result.reasons.append("it is a truncated copy of the previous file")
        if previous.profile.columns:
            findings = _check_added_rows(staged, history, previous.profile)
            result.add_findings(findings, "in its added rows, ")
    return result


def compare_batch(
    staged: StagedRows,
    is_changed: NDArray[np.bool_],
    manifest: Manifest,
    other_events: pl.DataFrame,
) -> Comparison:
    """Compare the rows that a file with ids adds or changes with the stored ones.

    other_events has the stored rows of the ids that the file lacks.
    """
    changed, previous = staged.index.filter(is_changed), manifest.summary
    result = Comparison([*_find_repeated_rows(changed, other_events)])
    if changed.is_empty() or previous is None or previous.row_count < MIN_REFERENCE_ROW_COUNT:
        return result
    statistics = staged.summarize_rows(is_changed)
    if not changed["label"].has_nulls():
        result.reasons += _compare_label_shares(statistics.summary, previous)
    findings = _list_findings(statistics, previous.profile)
    if findings and manifest.confirmed_profile:
        others = _list_findings(statistics, manifest.confirmed_profile)
        keys = {(item.column, item.is_error) for item in others}
        findings = [item for item in findings if (item.column, item.is_error) in keys]
    result.add_findings(findings)
    result.profile = statistics.summary.profile
    return result


def _list_findings(statistics: RowStatistics, profile: TrainingProfile) -> list[InputFinding]:
    """Return the findings of all rows, and for the other columns the legitimate rows' errors.

    The labels show that a defect which resembles fraud is not fraud.
    """
    findings = check_batch(statistics.all_rows, profile)
    if statistics.all_rows.row_count >= LARGE_ROW_COUNT:
        # Scoring only warns of these, but a stored row would train every later model.
        findings = [
            item.model_copy(update={"is_error": True})
            if item.affected_share >= MAX_NEWLY_EMPTY_SHARE and is_newly_empty(item, profile)
            else item
            for item in findings
        ]
    columns = {finding.column for finding in findings if finding.is_error}
    legitimate = check_batch(statistics.legitimate_rows, profile.exclude_fraud())
    return findings + [item for item in legitimate if item.is_error and item.column not in columns]


def _check_added_rows(
    staged: StagedRows, history: History, profile: TrainingProfile
) -> list[InputFinding]:
    """Check the added rows alone, since unchanged rows hide a defect in the whole file."""
    old_rows, rows = history.events.filter(IS_ROW), staged.index
    is_added = rows.select(~is_in(_VALUE_HASH, old_rows["value_hash"])).to_series().to_numpy()
    removed = old_rows.filter(~is_in(_VALUE_HASH, rows["value_hash"]))
    if not is_added.any():
        return []
    masks, findings = [is_added], []
    if removed.height:
        # Old rows with a rounded or recomputed column hide the added rows as unchanged ones do.
        names = list(staged.schema.required_source_names)
        is_edited = mask_edited_rows(
            (frame[names] for frame in staged.iterate_values(is_added)),
            (frame[names] for frame in history.iterate_values(removed)),
        )
        if is_edited.any():
            masks.append(is_added.copy())
            masks[1][np.flatnonzero(is_added)[is_edited]] = False
    for mask in masks:
        # Erasing a customer's values empties edited rows, and a few new rows may be one customer's.
        is_large = mask is masks[-1] and mask.sum() >= LARGE_ROW_COUNT
        findings = [
            item
            for item in _list_findings(staged.summarize_rows(mask), profile)
            if item.cause in _ADDED_ROW_CAUSES
            or (is_large and (item.cause not in _EMPTY_CAUSES or is_newly_empty(item, profile)))
        ]
        if any(item.is_error for item in findings):
            break
    return findings


def _compare_row_counts(summary: DataSummary, previous: DataSummary) -> Iterator[str]:
    if summary.row_count < MIN_ROW_FRACTION * previous.row_count:
        yield f"it has {summary.row_count:,} rows, against {previous.row_count:,} before"
    elif previous.profile.columns and not summary.profile.columns:
        yield f"it has only {summary.row_count:,} rows"
    else:
        for name, count, previous_count in (
            ("legitimate", summary.legitimate_count, previous.legitimate_count),
            ("fraud", summary.fraud_count, previous.fraud_count),
        ):
            if _has_class_shrunk(count, previous_count):
                yield f"it has {count:,} {name} rows, against {previous_count:,} before"


def _has_class_shrunk(count: int, previous_count: int) -> bool:
    return previous_count >= MIN_CLASS_ROW_COUNT and count < MIN_CLASS_FRACTION * previous_count


def _compare_label_shares(summary: DataSummary, previous: DataSummary) -> Iterator[str]:
    if previous.fraud_count < MIN_CLASS_ROW_COUNT:
        return
    previous_rate = previous.fraud_count / previous.row_count
    expected_count = previous_rate * summary.row_count
    if summary.fraud_count >= max(
        MAX_FRAUD_RATE_RATIO * expected_count, expected_count + MIN_EXCESS_FRAUD_COUNT
    ):
        yield (
            f"{summary.fraud_count:,} of {summary.row_count:,} rows are fraud "
            f"({summary.fraud_count / summary.row_count:.2%}), against {previous_rate:.2%} before"
        )


def compare_labels(before: pl.DataFrame, after: pl.DataFrame, owner: str) -> Iterator[str]:
    """A file whose labels were lost or inverted corrects most labels of a class in before."""
    pairs = before.select("key", "label").join(after.select("key", new_label="label"), on="key")
    for label, name in enumerate(("legitimate", "fraud")):
        row_count = before.filter(label=label).height
        count = int((pairs.filter(label=label)["new_label"] != label).sum())
        if _has_class_shrunk(row_count - count, row_count):
            yield f"it reverses the labels of {count:,} of {owner} {row_count:,} {name} rows"


def compare_fraud_counts(stored: pl.DataFrame, added_count: int) -> Iterator[str]:
    """A list of chargebacks can multiply the stored fraud rows, but leaves them a small share."""
    previous_count = int(stored["label"].sum())
    count = previous_count + added_count
    is_multiplied = count >= max(
        MAX_FRAUD_RATE_RATIO * previous_count, previous_count + MIN_EXCESS_FRAUD_COUNT
    )
    if is_multiplied and count > MAX_LABELLED_FRAUD_SHARE * stored.height:
        yield (
            f"{count:,} of the bank's {stored.height:,} rows would be fraud, against "
            f"{previous_count:,} before"
        )


def _find_repeated_rows(changed: pl.DataFrame, other_events: pl.DataFrame) -> Iterator[str]:
    """Ids that were assigned anew would store every row twice."""
    equal_rows = other_events.filter(is_in(_VALUE_HASH, changed["value_hash"]))
    count = equal_rows["value_hash"].n_unique()
    if count >= max(MIN_CLASS_ROW_COUNT, MAX_REPEATED_SHARE * changed.height) and (
        are_values_identifying(other_events["value_hash"])
    ):
        yield f"{count:,} of its rows equal stored rows that have other ids, or none"


def _is_truncated_copy(hashes: pl.Series, old_hashes: pl.Series, has_cut_line: bool) -> bool:
    """Return whether hashes are the first of old_hashes, with the last row possibly cut."""
    if len(hashes) > len(old_hashes):
        return False
    differences = (hashes != old_hashes.head(len(hashes))).arg_true().to_list()
    if not differences:
        return len(hashes) < len(old_hashes)
    return has_cut_line and differences == [len(hashes) - 1]
