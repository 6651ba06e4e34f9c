"""Holds the scorers that a ServingPlan names, and picks the one that may score now."""

import logging
import math
import operator
import threading
from collections.abc import Callable, Container
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from ringvet.errors import RingvetError
from ringvet.model.export import load_model
from ringvet.model.inference.alerts import UNCALIBRATED_WARNING
from ringvet.serving.flags import get_shared_parts
from ringvet.serving.following.images import ImageStore
from ringvet.serving.following.plan import (
    SILENCE_TIMEOUT_SECONDS,
    ModelSource,
    PlanFile,
    ServingPlan,
    read_clock,
)
from ringvet.serving.following.reduced_exports import ReducedExports
from ringvet.serving.scorer import Scorer

REFRESH_INTERVAL_SECONDS, RETRY_INTERVAL_SECONDS = 0.05, 2.0
FLAG_GRACE_SECONDS = 4.5
"""How long a flagged release may score after it was last known to be unflagged. This applies only
while no other model is loaded, so to a backbone that has no fallback."""
IMAGE_TIMEOUT_SECONDS, IMAGE_TIMEOUT_AFTER_FLAG_SECONDS = 10.0, 0.5
"""How long an image is awaited, after which this process loads the export."""
SILENCE_PROBLEM = (
    f"no process has polled the ring for {SILENCE_TIMEOUT_SECONDS} s, so a flag could be missed"
)

EventReporter = Callable[[str, dict[str, str]], None]


def get_event_level(event: str, fields: dict[str, str]) -> int:
    if "error" in fields:
        return logging.ERROR
    return logging.WARNING if "warning" in fields or event == "experts_excluded" else logging.INFO


class NoModelError(RingvetError):
    """No model is loaded that may score now."""


@dataclass(frozen=True)
class LoadedModel:
    source: ModelSource
    scorer: Scorer
    release_id: int | None
    has_backbone: bool
    release_key: str | None = None
    expert_authors: dict[str, str] = field(default_factory=dict)
    """By part key."""
    exclusion: dict[str, str] | None = None
    """If flagged experts are left out, how this model ID follows from a stored one."""
    _reduced_models: dict[frozenset[str], "LoadedModel"] = field(default_factory=dict)

    def get_flag_time(self, plan: ServingPlan) -> float:
        """Return when its release was last known to be unflagged, or infinity if it still is."""
        return plan.flag_times.get(self.release_key or "", math.inf)

    def list_active_expert_keys(self) -> list[str]:
        digests = self.scorer.model.expert_digests
        return [key for key, author in self.expert_authors.items() if author in digests]

    def exclude_experts(self, flagged_keys: Container[str]) -> "LoadedModel | None":
        """Return this model without its flagged experts, or None if no part remains."""
        authors = frozenset(v for k, v in self.expert_authors.items() if k in flagged_keys)
        if not authors:
            return self
        if (reduced := self._reduced_models.get(authors)) is None:
            scorer = Scorer(self.scorer.model.exclude_experts(authors), self.scorer.alert_rate)
            exclusion = {
                "model_id": scorer.model_id,
                "source_model_id": self.scorer.model_id,
                "authors": ", ".join(sorted(authors)),
            }
            reduced = replace(self, scorer=scorer, exclusion=exclusion, _reduced_models={})
            self._reduced_models[authors] = reduced
        model = reduced.scorer.model
        has_local_model = model.ensemble and model.ensemble.local_model
        return reduced if self.has_backbone or has_local_model or model.expert_digests else None


class Selection(NamedTuple):
    plan: ServingPlan
    model: LoadedModel | None
    expiry_time: float
    is_follower_silent: bool = False
    is_local_only: bool = False
    """Whether no shared part may score, because its flag could be missed or have been lost."""

    def may_score(self, model: LoadedModel | None) -> bool:
        """Return whether a result of model, from an earlier selection, may still be returned."""
        if model is None or model is self.model:
            return True
        keys = model.release_key, *model.list_active_expert_keys()
        is_flagged = any(key in self.plan.flag_times for key in keys)
        return not (is_flagged or (self.is_local_only and any(keys)))

    @property
    def problem(self) -> str | None:
        return SILENCE_PROBLEM if self.is_follower_silent else self.plan.problem

    def get_scorer(self) -> Scorer:
        if self.model is None:
            cause = self.problem or "it is flagged or not yet loaded, or the ring is silent"
            raise NoModelError(f"no model may score: {cause}")
        return self.model.scorer

    def get_age_seconds(self) -> float | None:
        """Return for how long a flag could have gone unnoticed, or None without any answer."""
        confirmation_time = self.plan.confirmation_time
        return None if confirmation_time is None else read_clock() - confirmation_time


def load_source(
    source: ModelSource, alert_rate: float, images: ImageStore | None = None
) -> LoadedModel:
    model = images.map_image(source) if images else None
    model = model or load_model(source.directory)
    scorer = Scorer(model, alert_rate)
    scorer.warm_up()
    parts = get_shared_parts(scorer.model.release, scorer.model.expert_digests)
    has_backbone = scorer.model.backbone is not None
    authors = {parts.get_expert_key(author): author for author in parts.expert_digests}
    return LoadedModel(source, scorer, parts.release_id, has_backbone, parts.release_key, authors)


class ModelSwitch:
    """Thread-safe. The caller reads the plan and the clock, so no other thread can delay a flag."""

    def __init__(
        self,
        plan_file: PlanFile,
        alert_rate: float,
        report_event: EventReporter,
        images: ImageStore | None = None,
    ) -> None:
        self.load_error: str | None = None
        self._plan_file, self._alert_rate, self._report_event = plan_file, alert_rate, report_event
        self._model: LoadedModel | None = None
        self._fallback: LoadedModel | None = None
        self._local_model: LoadedModel | None = None
        self._selection = Selection(ServingPlan(), None, -math.inf)
        self._images, self._request_times = images, dict[ModelSource, float]()
        self._reduced_exports, self._stopping = ReducedExports(), threading.Event()

    def start_loader(self) -> None:
        threading.Thread(target=self._load_continuously, name="loader", daemon=True).start()

    def stop_loader(self) -> None:
        self._stopping.set()

    def select_model(self) -> Selection:
        selection = self._selection  # A delayed thread may overwrite it with an expired one.
        if (now := read_clock()) > selection.expiry_time:
            # In this order, so that the plan is at least as new as the heartbeat.
            heartbeat_time = self._plan_file.read_heartbeat_time()
            plan, previous = self._plan_file.read_plan() or selection.plan, selection
            silent_seconds = now - max(heartbeat_time, plan.confirmation_time or -math.inf)
            is_silent = plan.requires_heartbeat and silent_seconds > SILENCE_TIMEOUT_SECONDS
            # A member that the ring refuses learns of no flag, so it gets only the time of one.
            limit_seconds = FLAG_GRACE_SECONDS if plan.is_refused else math.inf
            is_local_only = is_silent or _is_knowledge_stale(plan, now, limit_seconds)
            model = self._choose_model(plan, now, is_local_only)
            self._selection = selection = Selection(
                plan, model, now + REFRESH_INTERVAL_SECONDS, is_silent, is_local_only
            )
            if is_silent and self._model and not previous.is_follower_silent:
                self._report_event("followers_silent", {"error": SILENCE_PROBLEM})
            if model and model.exclusion and model is not previous.model:
                self._report_event("experts_excluded", model.exclusion)
                directory, scorer = model.source.directory, model.scorer
                self._reduced_exports.add_model(directory, scorer.model, scorer.model_id)
        return selection

    def has_loaded_plan(self, plan: ServingPlan) -> bool:
        pairs = zip(plan.list_sources(), self._list_models(), strict=True)
        return all(not source or (loaded and loaded.source == source) for source, loaded in pairs)

    def _list_models(self) -> tuple[LoadedModel | None, ...]:
        """Return them in the order of ServingPlan.list_sources."""
        return self._fallback, self._model, self._local_model

    def load_planned_models(self) -> None:
        """Load the fallback first, since it is small. A failure leaves its predecessor loaded."""
        previous_error, errors = self.load_error, list[str]()
        previous_models = self._list_models()

        def try_source(
            source: ModelSource | None, predecessor: LoadedModel | None, is_required: bool
        ) -> LoadedModel | None:
            if source is None:
                return predecessor if is_required else None
            try:
                return self._load_model(source) or predecessor
            except Exception as error:  # The loader must survive any export.
                errors.append(f"{type(error).__name__}: {error}")
                return predecessor

        if plan := self._plan_file.read_plan():
            # A plan without a model, as for an unreadable store, unloads nothing.
            self._fallback = try_source(plan.fallback, self._fallback, plan.model is None)
            # A flag may have arrived meanwhile.
            plan = self._plan_file.read_plan() or plan
            self._model = try_source(plan.model, self._model, True)
            self._local_model = try_source(plan.local_model, self._local_model, plan.model is None)
        if any(map(operator.is_not, previous_models, self._list_models())):
            self._selection = self._selection._replace(expiry_time=-math.inf)
        self.load_error = errors[0] if errors else None
        if self.load_error not in (None, previous_error):
            self._report_event("model_load_failed", {"error": errors[0]})
        if problem := self._reduced_exports.store_pending_models():
            self._report_event("reduced_model_not_stored", {"error": problem})

    def _is_image_awaited(self, source: ModelSource) -> bool:
        if self._images is None or self._images.has_image(source):
            self._request_times.pop(source, None)
            return False
        selection, now = self.select_model(), read_clock()
        is_flagged = self._model and self._model.get_flag_time(selection.plan) < math.inf
        timeout_seconds = IMAGE_TIMEOUT_AFTER_FLAG_SECONDS if is_flagged else IMAGE_TIMEOUT_SECONDS
        return now < self._request_times.setdefault(source, now) + timeout_seconds

    def _load_model(self, source: ModelSource) -> LoadedModel | None:
        for loaded in self._list_models():
            if loaded and loaded.source == source:
                return loaded
        if self._is_image_awaited(source):
            return None
        loaded = load_source(source, self._alert_rate, self._images)
        scorer = loaded.scorer
        fields = {"model_id": scorer.model_id, "parts": scorer.model.describe_parts()}
        self._report_event("model_loaded", fields)
        if not scorer.is_threshold_calibrated:
            fields = {"model_id": scorer.model_id, "warning": UNCALIBRATED_WARNING}
            self._report_event("threshold_uncalibrated", fields)
        return loaded

    def _load_continuously(self) -> None:
        while not self._stopping.wait(
            RETRY_INTERVAL_SECONDS if self.load_error else REFRESH_INTERVAL_SECONDS
        ):
            self.load_planned_models()

    def _choose_model(
        self, plan: ServingPlan, now: float, is_local_only: bool
    ) -> LoadedModel | None:
        """Return the first model without a flagged release, or else one in its grace period."""
        models = [model for model in (self._model, self._fallback, self._local_model) if model]
        if is_local_only or _is_knowledge_stale(plan, now, plan.max_age_seconds or 0):
            models = [model for model in models if not model.has_backbone]
        if is_local_only:
            models.reverse()  # Only _local_model is calibrated without the experts.
        for limit in (math.inf, now - FLAG_GRACE_SECONDS):
            for model in models:
                if model.get_flag_time(plan) >= limit:
                    keys = model.expert_authors if is_local_only else plan.flag_times
                    reduced = model.exclude_experts(keys) if keys else model
                    return None if plan.is_fixed and reduced is not model else reduced
        return None


def _is_knowledge_stale(plan: ServingPlan, now: float, max_age_seconds: float) -> bool:
    """Knowledge of unknown age is always stale: a previous run may have failed to store a flag."""
    if plan.max_age_seconds is None:
        return False
    start_time = plan.start_time if plan.confirmation_time is None else plan.confirmation_time
    return start_time is None or now - start_time > max_age_seconds
