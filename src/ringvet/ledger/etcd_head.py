"""Reads the ledger's length and term so that no minority of damaged databases can falsify them.

Raft replicates requests, and each member evaluates a transaction's comparison on its own database,
which has no checksums. A member with a damaged head therefore gives its own answers.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

import structlog

from ringvet.ledger.etcd_client import EtcdClient, LastAppend, LedgerHead
from ringvet.ledger.ledger import CorruptEntryError, LedgerUnavailableError
from ringvet.protocol.voting import get_majority

logger = structlog.get_logger()


async def _compare_head(head: LedgerHead, client: EtcdClient, peer: EtcdClient) -> bool | None:
    """Return whether peer confirms head, which client has returned, or None if that is unknown."""
    with suppress(LedgerUnavailableError):
        if (peer_head := await peer.read_head()) == head:
            return True
        # All three reads are linearizable, so an intact peer's lies between the other two.
        if (later_head := await client.read_head()) == head:
            return False
        is_length_between = head.length <= peer_head.length <= later_head.length
        terms = [(item.term, item.term_revision) for item in (head, later_head)]
        if is_length_between and (peer_head.term, peer_head.term_revision) in terms:
            return True
    return None


async def read_confirmed_head(client: EtcdClient, peers: Sequence[EtcdClient]) -> LedgerHead:
    """Return the head of client's member as soon as it and the first peers form a majority.

    Raises CorruptEntryError if a majority or the member's own entries contradict it, and otherwise
    LedgerUnavailableError.
    """
    head, quorum = await client.read_head(), get_majority(len(peers) + 1)
    tasks = [asyncio.create_task(_compare_head(head, client, peer)) for peer in peers]
    results: list[bool | None] = []
    try:
        for result in asyncio.as_completed(tasks):
            results.append(await result)
            if results.count(True) + 1 >= quorum:
                return head
            if results.count(False) >= quorum:
                raise CorruptEntryError(f"a majority of the etcd members contradicts {head}")
    finally:
        for task in tasks:
            task.cancel()
    if False in results:
        # The absent member may return through a snapshot of this one, and then confirm its damage.
        await client.verify_length(head.length)
    cause = "differs from another's" if False in results else "was not confirmed by a majority"
    raise LedgerUnavailableError(f"etcd: this member's head {cause}")


async def repair_length(length: int, client: EtcdClient, peers: Sequence[EtcdClient]) -> None:
    """Correct a confirmed length that is too high, because a snapshot has spread its damage.

    An entry and its length share a revision. A majority must name the same entry for the length's
    revision, and no member another.
    """
    try:
        await client.verify_length(length)
    except CorruptEntryError:
        reads = (member.read_last_append() for member in (client, *peers))
        results = await asyncio.gather(*reads, return_exceptions=True)
        answers = [item for item in results if not isinstance(item, LedgerUnavailableError)]
        if len(answers) < get_majority(len(results)) or len(set(answers)) > 1:
            return
        if not isinstance(append := answers[0], LastAppend) or append.index + 1 >= length:
            return
        if await client.repeat_append(append):
            logger.error("etcd_length_repaired", damaged_length=length, length=append.index + 1)
