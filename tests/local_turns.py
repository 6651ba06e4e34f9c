"""Malicious banks that use what only a local turn permits: more steps, and any update."""

from ringvet.bank import trainer
from ringvet.model.sessions import (
    BackboneTrainer,
    InvalidFrameError,
    iterate_local_frames,
    train_in_process,
)
from ringvet.model.sessions.local import CHUNK_VALUE_COUNT
from ringvet.model.sessions.update_bounds import validate_update
from ringvet.simulation.attacks.sessions import MaliciousSession


def encode_frames(plan, update):
    chunks = [chunk.numpy().tobytes() for chunk in update.split(CHUNK_VALUE_COUNT)]
    return [b""] * plan.step_count + chunks


def shrink_to_bounds(config, plan, base, update):
    """Return update, scaled down until validate_update accepts it."""
    try:
        validate_update(config, plan, base, update)
    except InvalidFrameError:
        return shrink_to_bounds(config, plan, base, 0.9 * update)
    return update


def patch_attackers(monkeypatch, craft_update=shrink_to_bounds, step_factor=1):
    """Make attackers train step_factor times the plan's steps, and upload craft_update's result."""

    def iterate_frames(config, device, base, plan, session):
        if not isinstance(session, MaliciousSession):
            return iterate_local_frames(config, device, base, plan, session)
        long_plan = plan.model_copy(update={"step_count": step_factor * plan.step_count})
        server = BackboneTrainer(config).start_session(base, long_plan)
        arguments = session.attack, config, session.end_layers, session.batch_source, long_plan
        train_in_process(MaliciousSession(*arguments), server)
        return iter(encode_frames(plan, craft_update(config, plan, base, server.get_update())))

    monkeypatch.setattr(trainer, "iterate_local_frames", iterate_frames)
