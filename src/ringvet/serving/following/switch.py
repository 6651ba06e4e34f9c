"""Holds the scorers that a ServingPlan names, and picks the one that may score now."""

import math
import threading
from collections.abc import Callable, Container
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from ringvet.errors import RingvetError
from ringvet.model.export import load_model
from ringvet.serving.flags import get_shared_parts
from ringvet.serving.following.images import ImageStore
from ringvet.serving.following.plan import ModelSource, PlanFile, ServingPlan, read_clock
from ringvet.serving.scorer import Scorer

REFRESH_INTERVAL_SECONDS, RETRY_INTERVAL_SECONDS = 0.05, 2.0
FLAG_GRACE_SECONDS = 4.5
"""How long a flagged release may score after it was last known to be unflagged. This applies only
while no other model is loaded, so to a backbone that has no fallback."""
IMAGE_TIMEOUT_SECONDS, IMAGE_TIMEOUT_AFTER_FLAG_SECONDS = 10.0, 0.5
"""How long an image is awaited, after which this process loads the export."""

EventReporter = Callable[[str, dict[str, str]], None]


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

    def get_scorer(self) -> Scorer:
        if self.model is None:
            cause = self.plan.problem or "it is flagged or not yet loaded, or the ring is silent"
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
        self._selection = Selection(ServingPlan(), None, -math.inf)
        self._images, self._request_times = images, dict[ModelSource, float]()
        self._stopping = threading.Event()

    def start_loader(self) -> None:
        threading.Thread(target=self._load_continuously, name="loader", daemon=True).start()

    def stop_loader(self) -> None:
        self._stopping.set()

    def select_model(self) -> Selection:
        selection = self._selection  # A delayed thread may overwrite it with an expired one.
        if (now := read_clock()) > selection.expiry_time:
            plan = self._plan_file.read_plan() or selection.plan
            model = self._choose_model(plan, now)
            if model and model.exclusion and model is not selection.model:
                self._report_event("experts_excluded", model.exclusion)
            self._selection = selection = Selection(plan, model, now + REFRESH_INTERVAL_SECONDS)
        return selection

    def has_loaded_plan(self, plan: ServingPlan) -> bool:
        pairs = (plan.model, self._model), (plan.fallback, self._fallback)
        return all(not source or (loaded and loaded.source == source) for source, loaded in pairs)

    def load_planned_models(self) -> None:
        """Load the fallback first, since it is small. A failure leaves its predecessor loaded."""
        previous_error, errors = self.load_error, list[str]()
        previous_models = self._model, self._fallback

        def try_source(source: ModelSource, predecessor: LoadedModel | None) -> LoadedModel | None:
            try:
                return self._load_model(source) or predecessor
            except Exception as error:  # The loader must survive any export.
                errors.append(f"{type(error).__name__}: {error}")
                return predecessor

        if plan := self._plan_file.read_plan():
            self._fallback = try_source(plan.fallback, self._fallback) if plan.fallback else None
            # A flag may have arrived meanwhile.
            plan = self._plan_file.read_plan() or plan
            self._model = try_source(plan.model, self._model) if plan.model else self._model
        if previous_models[0] is not self._model or previous_models[1] is not self._fallback:
            self._selection = self._selection._replace(expiry_time=-math.inf)
        self.load_error = errors[0] if errors else None
        if self.load_error not in (None, previous_error):
            self._report_event("model_load_failed", {"error": errors[0]})

    def _is_image_awaited(self, source: ModelSource) -> bool:
        if self._images is None or self._images.has_image(source):
            self._request_times.pop(source, None)
            return False
        selection, now = self.select_model(), read_clock()
        is_flagged = self._model and self._model.get_flag_time(selection.plan) < math.inf
        timeout_seconds = IMAGE_TIMEOUT_AFTER_FLAG_SECONDS if is_flagged else IMAGE_TIMEOUT_SECONDS
        return now < self._request_times.setdefault(source, now) + timeout_seconds

    def _load_model(self, source: ModelSource) -> LoadedModel | None:
        for loaded in (self._model, self._fallback):
            if loaded and loaded.source == source:
                return loaded
        if self._is_image_awaited(source):
            return None
        loaded = load_source(source, self._alert_rate, self._images)
        scorer = loaded.scorer
        fields = {"model_id": scorer.model_id, "parts": scorer.model.describe_parts()}
        self._report_event("model_loaded", fields)
        return loaded

    def _load_continuously(self) -> None:
        while not self._stopping.wait(
            RETRY_INTERVAL_SECONDS if self.load_error else REFRESH_INTERVAL_SECONDS
        ):
            self.load_planned_models()

    def _choose_model(self, plan: ServingPlan, now: float) -> LoadedModel | None:
        """Return the first model without a flagged release, or else one in its grace period."""
        age = math.inf if plan.confirmation_time is None else now - plan.confirmation_time
        is_stale = plan.max_age_seconds is not None and age > plan.max_age_seconds
        flag_times = [
            (model, model.get_flag_time(plan))
            for model in (self._model, self._fallback)
            if model and not (is_stale and model.has_backbone)
        ]
        for limit in (math.inf, now - FLAG_GRACE_SECONDS):
            for model, flag_time in flag_times:
                if flag_time >= limit:
                    return model.exclude_experts(plan.flag_times) if plan.flag_times else model
        return None
