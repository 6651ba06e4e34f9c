"""Frames of local turns, and banks that upload another update than they trained."""

from ringvet.simulation.attacks.sessions import MaliciousSession
from ringvet.transport import upload
from ringvet.transport.compression import decompress_chunk


def encode_frames(plan, update):
    return [b""] * plan.step_count + list(upload.iterate_upload_chunks(update))


def list_decompressed_sizes(frames):
    return [len(frame and decompress_chunk(frame)) for frame in frames]


def patch_attackers(monkeypatch, craft_update):
    """Make attackers upload craft_update(their update)."""
    monkeypatch.setattr(
        MaliciousSession, "transform_update", lambda _, update: craft_update(update)
    )
