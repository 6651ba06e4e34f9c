"""The replica from which a bank downloads, so that all replicas' links carry equal loads."""

import zlib
from collections.abc import Sequence

from ringvet.protocol.state import RingState


def choose_source(replicas: Sequence[str], leader: str | None, bank: str, state: RingState) -> str:
    """Return the replica that bank asks first for what a turn or its vote needs."""
    leader, *followers = _sort_replicas(replicas, leader)
    rotation, attempt = [*followers, leader], state.attempt
    if attempt and bank in attempt.panel and bank not in attempt.committee:
        return rotation[attempt.verifiers.index(bank) % len(rotation)]
    # The leader also sends each delta to each follower, and so serves fewer seats than they do.
    size = state.rules.committee_size
    sources = [leader, *followers * len(replicas), *rotation * size]
    # Counted from the end, a bank's position is the same in all the committees that it sits on.
    # It thus keeps one connection, whose TCP window has grown during the download of the tip.
    index = next((index for index, slot in enumerate(state.slots) if slot.bank == bank), 0)
    return sources[(len(state.slots) - index) % size]


def choose_audit_source(replicas: Sequence[str], leader: str | None, bank: str) -> str:
    """Prefer a follower, since the leader's link carries the training stream."""
    sources = _sort_replicas(replicas, leader)[1:] or replicas
    return sources[zlib.crc32(bank.encode()) % len(sources)]


def _sort_replicas(replicas: Sequence[str], leader: str | None) -> list[str]:
    return sorted(replicas, key=lambda name: (name != leader, name))
