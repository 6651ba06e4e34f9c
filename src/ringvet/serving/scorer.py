"""ringvet.Scorer: scores transactions in memory. See docs/api.md."""

import math
import os
import warnings
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, replace
from functools import lru_cache
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self

import numpy as np
import polars as pl

from ringvet.data.encoding import encode_features
from ringvet.data.options import InputOptions
from ringvet.data.row_encoding import EncodedRows, RowEncoder
from ringvet.data.schema import Schema
from ringvet.model.export import load_model
from ringvet.model.inference.alerts import UNCALIBRATED_WARNING, AlertRule
from ringvet.model.inference.thresholds import DEFAULT_ALERT_RATE
from ringvet.model.parallel import count_workers, list_batch_slices, map_in_threads
from ringvet.model.scoring import ScoringModel, convert_to_scores

if TYPE_CHECKING:
    from ringvet.serving.following.scorer import FollowingScorer

Row = Mapping[str, Any]

_MIN_SLICE_ROW_COUNT, _MAX_SLICE_ROW_COUNT = 2048, 32_768


@dataclass(frozen=True, slots=True)
class Reason:
    """A column that raised an alert's score."""

    column: str
    value: Any
    """As the caller passed it."""
    contribution: float
    """By how much the value raises the logit of fraud_score, against typical values."""


@dataclass(frozen=True, slots=True)
class ScoreResult:
    fraud_score: float
    is_alert: bool
    reasons: tuple[Reason, ...]
    """The highest contribution first. Empty unless is_alert."""
    model_id: str


class Scorer:
    """Scores rows with one model. Thread-safe.

    is_alert is true for about alert_rate of legitimate rows. The methods raise DataError for an
    absent column, and its subclass CellError for a value that cannot be read.
    """

    def __init__(self, model: ScoringModel, alert_rate: float = DEFAULT_ALERT_RATE) -> None:
        self.model, self.alert_rate = model, alert_rate
        self.model_id = model.identity.model_id
        self._rule = AlertRule(model, alert_rate)
        self.threshold = self._rule.threshold
        """The fraud_score above which a row is an alert."""
        self.is_threshold_calibrated = self._rule.is_calibrated
        self.encoder = _create_encoder(
            model.schema.model_dump_json(), model.input_options.model_dump_json()
        )

    def __reduce__(self) -> tuple[type[Self], tuple[ScoringModel, float]]:
        return type(self), (self.model, self.alert_rate)

    @classmethod
    def load(
        cls,
        path: str | os.PathLike[str],
        alert_rate: float = DEFAULT_ALERT_RATE,
        input_options: Mapping[str, Any] | None = None,
    ) -> Self:
        """Return a scorer for the export at path, ready for its first row.

        input_options replaces keys of the exported [input] table, such as time_zone.
        """
        overrides, model = InputOptions.model_validate(input_options or {}), load_model(Path(path))
        options = model.input_options.apply_overrides(overrides)
        scorer = cls(replace(model, input_options=options), alert_rate)
        if not scorer.is_threshold_calibrated:
            warnings.warn(f"{path}: {UNCALIBRATED_WARNING}", stacklevel=2)
        scorer.warm_up()
        return scorer

    @staticmethod
    def follow(
        config_path: str | os.PathLike[str],
        alert_rate: float = DEFAULT_ALERT_RATE,
        timeout_seconds: float = 600.0,
    ) -> "FollowingScorer":
        """Return a scorer that keeps to the newest unflagged model of the bank with config_path.

        Raises NoModelError unless the first model is ready within timeout_seconds.
        """
        from ringvet.serving.following.scorer import FollowingScorer

        return FollowingScorer(Path(config_path), alert_rate, timeout_seconds)

    def warm_up(self) -> None:
        """Do the work that would otherwise delay the first row."""
        self.encoder.warm_up()
        rows = self.encoder.encode_rows([dict.fromkeys(self.encoder.names)])
        self.compute_scores(rows)
        self._rule.reason_finder.find_columns(rows.values, 1)

    def score_row(self, row: Row, reason_count: int = 0) -> ScoreResult:
        """Score a mapping from column names to values. An alert gets up to reason_count reasons."""
        return self.score_rows([row], reason_count)[0]

    def score_rows(self, rows: Iterable[Row], reason_count: int = 0) -> list[ScoreResult]:
        """Return score_row's result for each of rows."""
        _validate_reason_count(reason_count)
        encoded, threshold = self.encoder.encode_rows(list(rows)), self.threshold
        scores, reasons = self.compute_scores(encoded), {}
        if reason_count and (alerts := [i for i, score in enumerate(scores) if score > threshold]):
            reasons = dict(
                zip(alerts, self.find_reasons(encoded, alerts, reason_count), strict=True)
            )
        return [
            ScoreResult(score, score > threshold, reasons.get(index, ()), self.model_id)
            for index, score in enumerate(scores)
        ]

    def compute_scores(self, rows: EncodedRows) -> list[float]:
        """Return each fraud_score for a result of encoder.encode_rows. No row can fail the call."""
        return convert_to_scores(self.model.compute_logits(rows.values)).tolist()  # type: ignore[no-any-return]

    def find_reasons(
        self, rows: EncodedRows, indexes: list[int], reason_count: int
    ) -> list[tuple[Reason, ...]]:
        """Return the reasons of the rows at indexes."""
        found = self._rule.reason_finder.find_columns(rows.values[indexes], reason_count)
        names, reasons = self.encoder.names, []
        for index, columns in zip(indexes, found, strict=True):
            values = self.encoder.select_values(rows.rows[index])
            reasons.append(tuple(Reason(names[i], values[i], size) for i, size in columns))
        return reasons

    def score_frame(
        self, frame: Any, reason_count: int = 0, thread_count: int | None = None
    ) -> pl.DataFrame:
        """Return fraud_score and is_alert for each row of a polars, pandas or Arrow frame.

        A reason_count adds the column reasons. thread_count defaults to the usable cores, up to 8.
        """
        _validate_reason_count(reason_count)
        features, sources = self.encoder.convert_frame(frame)

        def score_slice(item: slice) -> pl.DataFrame:
            rows = encode_features(features[item], self.model.schema)
            scores = convert_to_scores(self.model.compute_logits(rows))
            is_alert = scores > self.threshold
            result = pl.DataFrame({"fraud_score": scores, "is_alert": is_alert})
            if reason_count:
                values = [source[item] for source in sources]
                return result.hstack(
                    [self._rule.tabulate_reasons(rows, is_alert, values, reason_count)]
                )
            return result

        # torch divides each operation among its own threads.
        thread_count = thread_count or (count_workers() if self.model.is_compiled else 1)
        sizes = (
            _MIN_SLICE_ROW_COUNT,
            math.ceil(features.height / thread_count),
            _MAX_SLICE_ROW_COUNT,
        )
        slices = list_batch_slices(features.height, sorted(sizes)[1])
        if min(thread_count, len(slices)) == 1:
            return pl.concat(map(score_slice, slices))
        return pl.concat(map_in_threads(score_slice, slices, thread_count))


@lru_cache(maxsize=2)
def _create_encoder(schema: str, options: str) -> RowEncoder:
    """Successive models share an encoder, so that its caches stay warm when a server swaps them."""
    return RowEncoder(Schema.model_validate_json(schema), InputOptions.model_validate_json(options))


def _validate_reason_count(reason_count: int) -> None:
    if not isinstance(reason_count, int | np.integer) or reason_count < 0:
        raise ValueError(f"reason_count is {reason_count!r}, expected an integer of 0 or more")
