"""The ledger entry that a replica must hold before it opens, because a peer was seen with it.

A new etcd cluster is empty until a replica publishes its local log, so a linearizable read proves
nothing about earlier entries. Each admission therefore stores the head of the longest local log. A
replica that holds that log stores nothing, since it publishes the log before it opens.
"""

import asyncio
from collections.abc import Sequence

import structlog
from pydantic import ValidationError

from ringvet.ledger.entry_log import EntryLog
from ringvet.protocol.document import compute_digest
from ringvet.protocol.ledger import LedgerEntry
from ringvet.replica.recovery.admission import PeerStatus, describe_fork
from ringvet.replica.recovery.layout import RequiredHead, StateLayout
from ringvet.replica.recovery.lineage import read_last_epoch
from ringvet.replica.recovery.peers import Peers
from ringvet.storage.files import write_atomically

logger = structlog.get_logger()


class RequiredHeadStore:
    def __init__(self, layout: StateLayout, log: EntryLog, peers: Peers) -> None:
        self._path, self._log, self._peers = layout.required_head_path, log, peers
        self._head: RequiredHead | None = None
        try:
            self._head = RequiredHead.model_validate_json(self._path.read_bytes())
        except FileNotFoundError:
            pass
        except (ValidationError, OSError) as error:  # The next admission stores it again.
            logger.error("required_head_file_corrupt", path=str(self._path), error=str(error))

    def get_head(self, epoch: int) -> RequiredHead | None:
        """Return None if the head was stored before the forced recovery that began epoch."""
        return self._head if self._head and self._head.epoch == epoch else None

    async def store_from_peers(self, own: PeerStatus, peers: Sequence[PeerStatus]) -> None:
        """Call before the member starts, with the statuses that admitted it.

        Raises LedgerUnavailableError if the longest log cannot be read.
        """
        heads = [item.required_head for item in (own, *peers) if item.required_head]
        # A peer with a quorum has published its log, and reports any head that etcd still lacks.
        if not any(peer.has_quorum for peer in peers):
            holders = [own, *(peer for peer in peers if not peer.is_log_abandoned)]
            longest = max(holders, key=lambda item: item.ledger_length)
            if longest.ledger_length > max([own.ledger_length, *(item.length for item in heads)]):
                heads.append(await self._fetch_head(longest))
        head = max(heads, key=lambda item: (item.entry_epoch, item.length), default=None)
        if head and head != self._head and head.length > self._log.length:
            await asyncio.to_thread(write_atomically, self._path, head.to_bytes())
            self._head = head
            logger.info("required_head_stored", length=head.length, local_length=self._log.length)

    async def _fetch_head(self, peer: PeerStatus) -> RequiredHead:
        length = peer.ledger_length
        (data,) = (await self._peers.read_page(peer.name, length - 1, length)).entries
        entry_epoch = LedgerEntry.from_bytes(data).epoch
        return RequiredHead(
            epoch=peer.epoch,
            length=length,
            entry_hash=compute_digest(data),
            entry_epoch=entry_epoch,
        )

    async def verify_log(self, epoch: int, etcd_length: int) -> str | None:
        """Return the wait reason if the local log contradicts the head. Delete a head that is met.

        Both etcd and the local log must hold etcd_length entries.
        """
        if not (head := self._head):
            return None
        # An entry of a later epoch shows that a forced recovery abandoned the peer's last entries.
        if head.epoch == epoch and await read_last_epoch(self._log) <= head.entry_epoch:
            if etcd_length < head.length:
                return None
            if head.length >= self._log.prefix.length:
                (data,) = await self._log.read(head.length - 1, 1)
                if compute_digest(data) != head.entry_hash:
                    return describe_fork(f"a peer held a different entry {head.length - 1}")
        await asyncio.to_thread(self._path.unlink, missing_ok=True)
        self._head = None
        return None
