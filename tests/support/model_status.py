"""Asks a driven ring which parts of a model are flagged."""

from ringvet.protocol.model_status import (
    ModelStatus,
    SharedParts,
    get_release_statuses,
    summarize_ring,
)


def get_current_parts(ring):
    release = ring.state.release
    return SharedParts(
        run_id=ring.state.run_id,
        release_id=release and release.id,
        release_digest=release and release.digest,
        expert_digests=ring.state.list_experts(release and release.id),
    )


def list_reasons(ring, parts):
    releases = get_release_statuses(ring.state, [parts.release_id or 0])
    status = ModelStatus(epoch=0, ring=summarize_ring(ring.state), releases=releases)
    return list(status.find_flagged_parts(parts).values())


def accept_release(ring):
    ring.accept_attempts(ring.state.rules.release_interval_turns)
    return ring.accept_attempts(release=True)[0]
