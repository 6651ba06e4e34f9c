"""The replica from which a bank downloads, so that all replicas' links carry equal loads."""

import zlib
from collections.abc import Sequence


def choose_source(
    replicas: Sequence[str], leader: str | None, bank: str, seats: Sequence[str] = ()
) -> str:
    """Return the replica that bank asks first, while the banks in seats download the same object.

    A bank without a seat uses a follower, since the leader's link carries the training stream.
    """
    leader, *followers = sorted(replicas, key=lambda name: (name != leader, name))
    if not followers:
        return leader
    if bank not in seats:
        return followers[zlib.crc32(bank.encode()) % len(followers)]
    # The leader has a delta first, so it serves seat 0, whose verdict is always required. It also
    # serves each follower, and so gets no other seat until they serve as many copies.
    sources = [leader, *followers * len(replicas), *[*followers, leader] * len(seats)]
    return sources[seats.index(bank)]
