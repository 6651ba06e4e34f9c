"""Loads each planned model once, and writes its image for the workers."""

import time
from collections.abc import Callable
from contextlib import suppress

from ringvet.serving.following.images import ImageStore
from ringvet.serving.following.plan import PlanFile, ServingPlan
from ringvet.serving.following.switch import REFRESH_INTERVAL_SECONDS, load_source


def write_images(
    plan_file: PlanFile, images: ImageStore, alert_rate: float, send_heartbeat: Callable[[], None]
) -> None:
    """Run for ever."""
    while True:
        send_heartbeat()
        plan = plan_file.read_plan() or ServingPlan()
        sources = list(filter(None, plan.list_sources()))
        if source := next((item for item in sources if not images.has_image(item)), None):
            images.delete_other_images(sources)
            model = None
            with suppress(Exception):  # Each worker then meets the error, and reports it.
                model = load_source(source, alert_rate).scorer.model
            images.write_image(source, model)
            del model
        time.sleep(REFRESH_INTERVAL_SECONDS)
