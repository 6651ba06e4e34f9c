"""Daily files of card transactions over a long period, as a bank's systems would deliver them."""

from dataclasses import dataclass
from datetime import datetime, timedelta
from functools import cache

import numpy as np
import polars as pl

from ringvet.data.schema import CategoricalColumn, NumericColumn, Schema
from ringvet.simulation.generators.base import LEGITIMATE, BankProfile, draw_patterns
from ringvet.simulation.generators.transactions import TransactionGenerator

ID_COLUMN, LABEL_COLUMN = "transaction_id", "is_fraud"
NEW_COLUMN, NEW_CODE = "device_risk", "wallet"
FIRST_DAY = datetime(2025, 1, 1)
HISTORY_DAY_COUNT = 90
"""Days before day 0, which a bank has in its first files."""
LABEL_DELAY_DAYS = 30
"""No chargeback takes longer."""
CONFIRMED_ROW_COUNT = 100
"""Rows of the new pattern that the first bank confirms on the day that it appears."""

_MEDIAN_CHARGEBACK_DAYS = 8
_UNREPORTED_SHARE = 0.03
_REVERSED_SHARE = 0.04
"""Chargebacks of legitimate rows, relative to the fraud rate."""
_FINAL_INFLATION = 0.2
_NEW_CODE_SHARE = 0.3
_NEW_PATTERN_SHARE = 0.15
_DAY_STREAM, _TEST_STREAM, _DRIFT_STREAM, _PATTERN_STREAM = range(11, 15)


@dataclass(frozen=True)
class Calendar:
    """The days on which the data changes."""

    day_count: int

    @property
    def new_code_day(self) -> int:
        """From this day, rows have NEW_COLUMN, and some have the channel NEW_CODE."""
        return round(0.25 * self.day_count)

    @property
    def new_pattern_day(self) -> int:
        """The new pattern hits the first bank on this day, and every bank from spread_day."""
        return round(0.4 * self.day_count)

    @property
    def spread_day(self) -> int:
        return round(0.8 * self.day_count)


class DailyGenerator:
    """Amounts rise and each bank's mix of patterns changes. Labels are late, and some are wrong."""

    def __init__(self, bank_count: int, mean_row_count: int, day_count: int, seed: int) -> None:
        self.calendar, self._seed = Calendar(day_count), seed
        self.transactions = TransactionGenerator(seed)
        profiles = self.transactions.create_profiles(bank_count, mean_row_count)
        self.profiles = {profile.name: profile for profile in profiles}
        self._generate_day = cache(self._generate_day_uncached)

    @property
    def founding_schema(self) -> Schema:
        return self.transactions.schema

    @property
    def grown_schema(self) -> Schema:
        """The schema with NEW_CODE and NEW_COLUMN."""
        columns = [
            item.model_copy(update={"levels": (*item.levels, NEW_CODE)})
            if isinstance(item, CategoricalColumn) and item.name == "channel"
            else item
            for item in self.founding_schema.columns
        ]
        columns.append(NumericColumn(name=NEW_COLUMN, center=0, scale=1))
        return self.founding_schema.model_copy(update={"columns": tuple(columns)})

    def generate_rows(self, bank: str, day: int) -> pl.DataFrame:
        """Return the unlabelled transactions of day."""
        return self._generate_day(bank, day)[0].drop(LABEL_COLUMN)

    def generate_true_rows(self, bank: str, day: int) -> pl.DataFrame:
        """Return the same with their true labels."""
        return self._generate_day(bank, day)[0]

    def generate_labels(self, bank: str, day: int) -> pl.DataFrame:
        """Return the chargebacks and reversals that arrive on day."""
        days = range(max(-HISTORY_DAY_COUNT, day - LABEL_DELAY_DAYS), day + 1)
        events = pl.concat(self._generate_day(bank, item)[1] for item in days)
        return events.filter(pl.col("day") == day).drop("day")

    def generate_test_rows(self, bank: str, day: int, row_count: int) -> pl.DataFrame:
        """Return labelled rows from the distribution of bank on day, which no file has."""
        profile = self.profiles[bank]
        rng = np.random.default_rng([self._seed, _TEST_STREAM, profile.index, day])
        patterns = draw_patterns(row_count, 0.02, self._get_pattern_shares(profile, day), rng)
        return self._create_rows(profile, day, patterns, rng)

    def generate_new_pattern_rows(self, bank: str, day: int, row_count: int) -> pl.DataFrame:
        profile = self.profiles[bank]
        rng = np.random.default_rng([self._seed, _PATTERN_STREAM, profile.index, day])
        patterns = np.full(row_count, self.transactions.pattern_count)
        return self._create_rows(profile, day, patterns, rng)

    def _generate_day_uncached(self, bank: str, day: int) -> tuple[pl.DataFrame, pl.DataFrame]:
        """Return the rows with their true labels, and each label that arrives with its day."""
        profile = self.profiles[bank]
        rng = np.random.default_rng(
            [self._seed, _DAY_STREAM, profile.index, day + HISTORY_DAY_COUNT]
        )
        shares = self._get_pattern_shares(profile, day)
        patterns = draw_patterns(
            1 + rng.poisson(profile.row_count), profile.fraud_rate, shares, rng
        )
        durations = rng.lognormal(np.log(_MEDIAN_CHARGEBACK_DAYS), 0.6, len(patterns))
        delays = np.clip(durations, 1, LABEL_DELAY_DAYS - 1).astype(np.int64)
        draws = rng.random(len(patterns))
        is_reversed = (patterns == LEGITIMATE) & (draws < _REVERSED_SHARE * profile.fraud_rate)
        is_reported = is_reversed | ((patterns != LEGITIMATE) & (draws >= _UNREPORTED_SHARE))
        if day == self.calendar.new_pattern_day and profile.index == 0:
            pad_width = (0, CONFIRMED_ROW_COUNT)
            patterns = np.pad(patterns, pad_width, constant_values=self.transactions.pattern_count)
            delays, is_reversed = np.pad(delays, pad_width), np.pad(is_reversed, pad_width)
            is_reported = np.pad(is_reported, pad_width, constant_values=True)
        rows = self._create_rows(profile, day, patterns, rng)
        chargebacks = rows.select(ID_COLUMN, pl.lit(1).alias(LABEL_COLUMN), day=day + delays)
        reversal_days = day + rng.integers(delays + 1, LABEL_DELAY_DAYS + 1)
        reversals = rows.select(ID_COLUMN, pl.lit(0).alias(LABEL_COLUMN), day=reversal_days)
        return rows, pl.concat([chargebacks.filter(is_reported), reversals.filter(is_reversed)])

    def _get_pattern_shares(self, profile: BankProfile, day: int) -> np.ndarray:
        rng = np.random.default_rng([self._seed, _DRIFT_STREAM, profile.index])
        first_shares, progress = profile.pattern_shares[:-1], self._get_progress(day)
        shares = (1 - progress) * first_shares + progress * rng.permutation(first_shares)
        new_share = _NEW_PATTERN_SHARE if day >= self.calendar.spread_day else 0.0
        return np.append(shares * (1 - new_share), new_share)

    def _get_progress(self, day: int) -> float:
        return min(1.0, max(0.0, day / self.calendar.day_count))

    def _create_rows(
        self, profile: BankProfile, day: int, patterns: np.ndarray, rng: np.random.Generator
    ) -> pl.DataFrame:
        row_count, is_fraud = len(patterns), patterns != LEGITIMATE
        rows = self.transactions.generate_rows(patterns, np.full(row_count, profile.region), rng)
        inflation = 1 + _FINAL_INFLATION * self._get_progress(day)
        rows = rows.with_columns(
            pl.format(f"{day}/{{}}", pl.int_range(row_count)).alias(ID_COLUMN),
            pl.lit((FIRST_DAY + timedelta(day)).date())
            .dt.combine(pl.col("timestamp").dt.time(), "ms")
            .alias("timestamp"),
            (pl.col("amount", "average_amount_30d") * inflation).round(2),
            pl.Series(LABEL_COLUMN, is_fraud.astype(np.int8)),
        ).with_columns(pl.col(pl.Enum).cast(pl.String))
        if day < self.calendar.new_code_day:
            return rows
        is_new_code = (pl.col("channel") == "mobile") & pl.Series(
            rng.random(row_count) < _NEW_CODE_SHARE
        )
        return rows.with_columns(
            pl.when(is_new_code).then(pl.lit(NEW_CODE)).otherwise("channel").alias("channel"),
            pl.Series(NEW_COLUMN, rng.normal(1.5 * is_fraud, 1).round(2)),
        )
