"""The result of Scorer.follow. See docs/scoring.md."""

import logging
import math
import os
import threading
import time
import weakref
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any, Self

import polars as pl
import pyarrow

from ringvet.concurrency import Result
from ringvet.consortium.config import load_bank_config
from ringvet.model.inference.thresholds import validate_alert_rate
from ringvet.serving.following.plan import PlanFile
from ringvet.serving.following.process import FollowerProcesses, FollowerTask
from ringvet.serving.following.switch import (
    REFRESH_INTERVAL_SECONDS,
    ModelSwitch,
    NoModelError,
    Selection,
    get_event_level,
)
from ringvet.serving.scorer import Row, Scorer, ScoreResult

PROBLEM_TIMEOUT_SECONDS = 15.0
"""How long the first model is awaited while the ring is unreachable or the assembly fails."""


class FollowingScorer:
    """Scores with the bank's newest unflagged model. Thread-safe.

    The methods raise NoModelError while no model may score, and otherwise what Scorer's do.
    """

    def __init__(self, config_path: Path, alert_rate: float, timeout_seconds: float) -> None:
        validate_alert_rate(alert_rate)
        load_bank_config(config_path).load_credentials()
        self.alert_rate, self._pid = alert_rate, os.getpid()
        plan_file = PlanFile()
        self._switch = ModelSwitch(plan_file, alert_rate, _log_event)
        task = FollowerTask(
            config_path=config_path.absolute(),
            plan_descriptor=plan_file.descriptor,
            log_level="warning",
        )
        self._follower = FollowerProcesses(task)
        self._finalizer = weakref.finalize(self, _stop_following, self._switch, self._follower)
        self._switch.start_loader()
        try:
            self._wait_for_model(timeout_seconds)
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Stop following. No method scores afterwards."""
        self._finalizer()

    def get_current_scorer(self) -> Scorer:
        """Return the scorer of the current model. It learns of no later flag, so do not keep it."""
        return self._select_model().get_scorer()

    def _score_with_permitted_model(self, score: Callable[[Scorer], Result]) -> Result:
        """Call score again if a flag arrives before it returns."""
        selection = self._select_model()
        while True:
            model, result = selection.model, score(selection.get_scorer())
            if (selection := self._switch.select_model()).may_score(model):
                return result

    def _select_model(self) -> Selection:
        if not self._finalizer.alive:
            raise NoModelError("the scorer is closed")
        if os.getpid() != self._pid:
            raise NoModelError("a fork copies no thread, so call Scorer.follow in each process")
        return self._switch.select_model()

    @property
    def model_id(self) -> str:
        return self.get_current_scorer().model_id

    @property
    def threshold(self) -> float:
        return self.get_current_scorer().threshold

    @property
    def knowledge_age_seconds(self) -> float:
        """For how long a flag could have gone unnoticed. Infinite if the ring never answered."""
        age_seconds = self._switch.select_model().get_age_seconds()
        return math.inf if age_seconds is None else age_seconds

    def score_row(self, row: Row, reason_count: int = 0) -> ScoreResult:
        return self.score_rows([row], reason_count)[0]

    def score_rows(self, rows: Iterable[Row], reason_count: int = 0) -> list[ScoreResult]:
        rows = list(rows)
        return self._score_with_permitted_model(lambda item: item.score_rows(rows, reason_count))

    def score_frame(
        self, frame: Any, reason_count: int = 0, thread_count: int | None = None
    ) -> pl.DataFrame:
        """Return the result of Scorer.score_frame. One model scores every row."""
        if hasattr(frame, "__arrow_c_stream__") and not hasattr(frame, "columns"):
            frame = pyarrow.table(frame)  # A stream can be read only once.
        return self._score_with_permitted_model(
            lambda item: item.score_frame(frame, reason_count, thread_count)
        )

    def _wait_for_model(self, timeout_seconds: float) -> None:
        start_time = progress_time = time.monotonic()
        while True:
            selection, now = self._switch.select_model(), time.monotonic()
            problem = self._switch.load_error or selection.problem
            if (
                selection.model
                and not selection.is_follower_silent
                and (self._switch.has_loaded_plan(selection.plan) or self._switch.load_error)
            ):
                return
            is_loading = selection.plan.model and not self._switch.has_loaded_plan(selection.plan)
            if not problem or (is_loading and not self._switch.load_error):
                progress_time = now
            if now > min(start_time + timeout_seconds, progress_time + PROBLEM_TIMEOUT_SECONDS):
                raise NoModelError(
                    f"no model is ready after {now - start_time:.0f} s: "
                    f"{problem or 'it is still being assembled'}"
                )
            time.sleep(REFRESH_INTERVAL_SECONDS)


def _stop_following(switch: ModelSwitch, follower: FollowerProcesses) -> None:
    switch.stop_loader()
    follower.stop()


def _log_event(event: str, fields: dict[str, str]) -> None:
    level = get_event_level(event, fields)
    log, arguments = logging.getLogger("ringvet").log, (level, "%s %s", event, fields)
    with suppress(RuntimeError):  # The application's handler may block, as on a hung disk.
        threading.Thread(target=log, args=arguments, daemon=True).start()
