"""The job that looks for a new pattern in a bank's confirmed fraud. See docs/privacy.md.

Each choice depends on a row's own values and history, on published experts, or on noisy sums.
"""

import secrets
import time
from collections.abc import Sequence
from contextlib import suppress
from itertools import takewhile
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ringvet.bank.experts.pattern_records import (
    CHARGED_SHARES,
    PatternHeader,
    PatternRecord,
    RowUse,
)
from ringvet.bank.experts.privacy_budget import BudgetStore
from ringvet.bank.experts.spent_rows import RowMatcher
from ringvet.bank.experts.training_jobs import MIN_UNSPENT_FRACTION, MIN_UNSPENT_ROW_COUNT
from ringvet.bank.rows.bank_rows import BankRows, load_bank_rows
from ringvet.bank.rows.labels import IS_FRAUD
from ringvet.bank.rows.manifest import SECONDS_PER_DAY
from ringvet.consortium.config import BankConfig
from ringvet.data.dataset import SelectedRows
from ringvet.model.experts.expert import validate_expert
from ringvet.model.experts.format import InvalidExpertError, extract_patterns
from ringvet.model.experts.privacy import GaussianMechanism
from ringvet.model.patterns.fitting import fit_pattern
from ringvet.model.patterns.histograms import CellLayout, Histogram, add_histograms
from ringvet.model.patterns.surge import (
    COUNT_SHARE,
    SURGE_THRESHOLD,
    mask_missed_rows,
    release_count,
    update_surge,
)
from ringvet.model.privacy import SecretGenerator
from ringvet.settings import LearningSettings

HISTOGRAM_SHARE = CHARGED_SHARES["fitted"] - COUNT_SHARE
MIN_BASELINE_ROW_COUNT, SUFFICIENT_BASELINE_ROW_COUNT = 500, 20_000
MIN_REVERSED_COUNT, MIN_REVERSED_SHARE = 20, 1 / 3
"""A pattern is retracted if one check finds this many of its rows no longer fraud."""


def create_pattern_record(
    config: BankConfig,
    settings: LearningSettings,
    generation: int,
    experts: Sequence[bytes],
    own_expert: bytes | None,
    malicious_count: int,
) -> PatternRecord | None:
    """Return the record to store next, or None if the stored rows have been checked.

    The budget's record must be complete. The first rows, and an import that is large enough for a
    regular expert by itself, are history: that expert gets their whole budget.
    """
    rows, budget = load_bank_rows(config, settings.data_schema), BudgetStore(config.state_directory)
    last = budget.pattern_records[-1].header if budget.pattern_records else None
    if rows is None or (last and last.data_key == rows.data_key):
        return None
    check = _PatternCheck(rows, budget, settings, experts, own_expert, malicious_count)
    new_row_count = rows.index.height - last.row_count if last else 0
    if generation:
        check.count_reversals(config)
        if new_row_count < max(MIN_UNSPENT_ROW_COUNT, MIN_UNSPENT_FRACTION * rows.index.height):
            check.count_missed_rows(last.surge if last else 0.0)
    else:
        check.add_rows("closed", check.is_fraud)
    header = PatternHeader(
        unix_seconds=max(int(time.time()), last.unix_seconds + 1 if last else 0),
        data_key=rows.data_key,
        generation=generation,
        has_ids=rows.has_ids,
        row_count=rows.index.height,
        **check.header_fields,
    )
    return PatternRecord(
        header,
        check.row_hashes,
        check.value_hashes,
        check.pattern,
        check.baseline_counts,
        check.fitted_days,
    )


class _PatternCheck:
    def __init__(
        self,
        rows: BankRows,
        budget: BudgetStore,
        settings: LearningSettings,
        experts: Sequence[bytes],
        own_expert: bytes | None,
        malicious_count: int,
    ) -> None:
        self.header_fields: dict[str, Any] = {}
        self.row_hashes: dict[RowUse, NDArray[np.uint64]] = {}
        self.value_hashes: dict[RowUse, NDArray[np.uint64]] = {}
        self.pattern: bytes | None = None
        self.baseline_counts: NDArray[np.float64] | None = None
        self.fitted_days: NDArray[np.int64] | None = None
        self.is_fraud = rows.index.select(IS_FRAUD).to_series().to_numpy()
        self._rows, self._budget, self._matcher = rows, budget, RowMatcher(rows)
        self._records = budget.list_current_records()
        self._experts, self._own_expert = experts, own_expert
        self._malicious_count = malicious_count
        generator = SecretGenerator(secrets.token_bytes(32))
        self._mechanism = GaussianMechanism(settings.ensemble, generator)

    def add_rows(self, use: RowUse, mask: NDArray[np.bool_]) -> None:
        row_hashes, value_hashes = self._matcher.hash_rows(mask)
        self.row_hashes[use] = row_hashes
        if value_hashes is not None:
            self.value_hashes[use] = value_hashes

    def count_reversals(self, config: BankConfig) -> None:
        """Count the rows of each published pattern that are no longer fraud, or were erased.

        An expired row is closed without a count, so a later change of retention_days adds none.
        """
        times = extract_patterns(self._own_expert) if self._own_expert else {}
        closed = [
            item.row_hashes["closed"] for item in self._records if "closed" in item.row_hashes
        ]
        reversed_hashes, retracted_times = [], []
        for record in self._records:
            if (
                record.pattern is None  # After a restore, it may have the time of a lost record.
                or record.header.unix_seconds not in times
                or record.header.has_ids != self._rows.has_ids
            ):
                continue
            excluded = np.concatenate([self._matcher.hash_rows(self.is_fraud)[0], *closed])
            hashes = np.setdiff1d(record.row_hashes["fitted"], excluded)
            reversed_hashes.append(hashes)
            hashes = np.setdiff1d(hashes, self._list_expired_rows(record, config))
            limit = max(MIN_REVERSED_COUNT, MIN_REVERSED_SHARE * record.header.fitted_count)
            if release_count(len(hashes), self._mechanism) >= limit:
                retracted_times.append(record.header.unix_seconds)
        if reversed_hashes:
            self.row_hashes["closed"] = np.concatenate(reversed_hashes)
        self.header_fields |= {"retracted_times": retracted_times}
        self.header_fields["is_submitted"] = bool(retracted_times)

    def _list_expired_rows(self, record: PatternRecord, config: BankConfig) -> NDArray[np.uint64]:
        """Return the fitted rows that are absent, and old enough that retention erased them."""
        hashes, days = record.row_hashes["fitted"], record.fitted_days
        if config.retention_days is None:
            return hashes[:0]
        if days is None:  # Fraud is confirmed within label_delay_days.
            day = record.header.unix_seconds // SECONDS_PER_DAY - config.label_delay_days
            days = np.full(len(hashes), day)
        now = min(self._rows.manifest.clock_unix_seconds, int(time.time()))
        is_old = (days + config.retention_days) * SECONDS_PER_DAY < now
        return np.setdiff1d(hashes[is_old], self._matcher.hash_rows(~self.is_fraud)[0])

    def count_missed_rows(self, surge: float) -> None:
        """Count each fraud row once, and fit a pattern to the missed ones of a surge."""
        matcher, records = self._matcher, self._records
        is_used = {use: matcher.mask_used_rows(records, use) for use in CHARGED_SHARES}
        spent = matcher.compute_spent_shares(self._budget.list_current_entries())
        spent += sum(CHARGED_SHARES[use] * mask for use, mask in is_used.items())
        is_usable = matcher.mask_usable_rows()

        def mask_affordable_rows(*uses: RowUse) -> NDArray[np.bool_]:
            is_affordable = spent + sum(CHARGED_SHARES[use] for use in uses) <= 1 + 1e-9
            return np.asarray(is_usable & is_affordable & ~is_used[uses[0]])

        is_new = self.is_fraud & mask_affordable_rows("counted", "fitted")
        is_new &= ~matcher.mask_used_rows(records, "closed")
        self.add_rows("counted", is_new)
        surge = update_surge(surge, self._mask_missed_rows(is_new)[is_new], self._mechanism)
        self.header_fields["surge"] = surge
        if surge < SURGE_THRESHOLD:
            return
        self.header_fields["is_submitted"] = True
        layout = CellLayout(self._rows.schema)
        baseline = self._release_baseline(~self.is_fraud & mask_affordable_rows("baseline"), layout)
        if layout.estimate_row_count(baseline) < MIN_BASELINE_ROW_COUNT:
            return  # The surge waits for the next rows.
        surge_records = list(takewhile(lambda item: item.header.surge > 0, reversed(records)))
        is_earlier = matcher.mask_used_rows(surge_records, "counted", is_certain=True)
        is_earlier &= self.is_fraud & mask_affordable_rows("fitted")
        self.add_rows("fitted", is_fitted := self._mask_missed_rows(is_new | is_earlier))
        self.fitted_days = self._rows.index["unix_seconds"].to_numpy()[is_fitted] // SECONDS_PER_DAY
        fraud = layout.release_histogram(self._select(is_fitted), self._mechanism, HISTOGRAM_SHARE)
        detector = fit_pattern(fraud, baseline, layout)
        self.pattern = detector.to_bytes() if detector else None
        self.header_fields |= {"surge": 0.0, "fitted_count": layout.estimate_row_count(fraud)}

    def _release_baseline(self, mask: NDArray[np.bool_], layout: CellLayout) -> Histogram:
        """Return the histogram of these rows, with as many of the earlier ones as it needs."""
        self.add_rows("baseline", mask)
        share = CHARGED_SHARES["baseline"]
        baseline = layout.release_histogram(self._select(mask), self._mechanism, share)
        self.baseline_counts = baseline.counts
        self.header_fields["baseline_deviation"] = baseline.deviation
        if layout.estimate_row_count(baseline) < MIN_BASELINE_ROW_COUNT / 10:
            baseline = Histogram(np.zeros_like(baseline.counts), 0.0)  # It holds only noise.
        for record in reversed(self._budget.pattern_records):
            if layout.estimate_row_count(baseline) >= SUFFICIENT_BASELINE_ROW_COUNT:
                break
            if record.baseline_counts is not None:
                earlier = Histogram(record.baseline_counts, record.header.baseline_deviation)
                if layout.estimate_row_count(earlier) >= MIN_BASELINE_ROW_COUNT / 10:
                    baseline = add_histograms([baseline, earlier])
        return baseline

    def _mask_missed_rows(self, mask: NDArray[np.bool_]) -> NDArray[np.bool_]:
        level_counts, is_missed = self._rows.schema.level_counts, mask.copy()
        if mask.any():
            experts = []
            for data in self._experts:
                with suppress(InvalidExpertError):  # A lying panel has passed it.
                    validate_expert(data, level_counts)
                    experts.append(data)
            rows = self._rows.encoded[np.flatnonzero(mask)]
            is_missed[mask] = mask_missed_rows(
                rows, experts, self._own_expert, self._malicious_count, level_counts
            )
        return is_missed

    def _select(self, mask: NDArray[np.bool_]) -> SelectedRows:
        return SelectedRows(self._rows.encoded, np.flatnonzero(mask), None)
