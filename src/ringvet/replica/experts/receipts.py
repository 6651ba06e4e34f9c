"""Makes a batch of experts durable on a majority of the replicas."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from ringvet.concurrency import run_until_first_completes
from ringvet.protocol.experts.decisions import list_pending_experts
from ringvet.protocol.experts.documents import ExpertBatch, ExpertReceipt, compute_batch_digest
from ringvet.replica.log import RingLog
from ringvet.replica.store import STORAGE_ERRORS, CheckpointStore
from ringvet.storage.failpoints import reach_failpoint
from ringvet.transport.client import ClusterUnavailableError, RingClient
from ringvet.transport.expert_client import TRANSFER_TIMEOUT_SECONDS

POLL_INTERVAL_SECONDS = 0.2


class ExpertReplicator:
    def __init__(self, log: RingLog, store: CheckpointStore, peers: RingClient) -> None:
        self._log, self._store, self._peers = log, store, peers
        self._batch: ExpertBatch | None = None
        self._receipts: dict[str, ExpertReceipt] = {}

    async def create_receipt(self, batch: ExpertBatch) -> ExpertReceipt:
        """Store batch on this disk. Call only once the log has applied its submissions."""
        for expert in batch.experts:
            await self._store.store_object(expert.digest)
        reach_failpoint("replica.experts_stored")
        return ExpertReceipt.create(
            self._peers.credentials,
            self._log.charter.run_id,
            batch_digest=compute_batch_digest(batch.experts),
        )

    async def attest_continuously(self, is_leader: Callable[[], bool]) -> None:
        """Store the leader's batches. As for a turn, only the followers make calls."""
        log, peers = self._log, self._peers
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            if is_leader() or not log.length or not list_pending_experts(log.state):
                continue
            with suppress(*STORAGE_ERRORS):  # The leader reports missing receipts.
                batch = await peers.exchange_expert_receipt(None)
                if batch and self._is_pending(batch):
                    await peers.exchange_expert_receipt(await self.create_receipt(batch))

    def _is_pending(self, batch: ExpertBatch) -> bool:
        return set(batch.experts).issubset(list_pending_experts(self._log.state))

    def get_awaited_batch(self, replica: str) -> ExpertBatch | None:
        """Return the batch of collect_receipts, unless replica has signed for it."""
        return None if replica in self._receipts else self._batch

    def add_receipt(self, receipt: ExpertReceipt) -> None:
        """Count a receipt for the batch of collect_receipts, and ignore a late one."""
        if self._batch and receipt.batch_digest == compute_batch_digest(self._batch.experts):
            self._receipts[receipt.signer] = receipt
            self._log.changes.notify()

    async def collect_receipts(self, batch: ExpertBatch) -> tuple[ExpertReceipt, ...]:
        """Return the receipts of the fastest majority, or raise ClusterUnavailableError."""
        quorum = self._log.state.replica_quorum
        self._batch, self._receipts = batch, {}

        async def add_own_receipt() -> None:
            """Return only after an error, since an unreadable expert must leave the batch."""
            with suppress(*STORAGE_ERRORS):
                self.add_receipt(await self.create_receipt(batch))
                await asyncio.Event().wait()

        try:
            await run_until_first_completes(
                add_own_receipt(),
                self._log.changes.wait_until(
                    lambda: len(self._receipts) >= quorum or not self._is_pending(batch)
                ),
                asyncio.sleep(TRANSFER_TIMEOUT_SECONDS),
            )
        finally:
            self._batch = None
        if (count := len(self._receipts)) < quorum:
            raise ClusterUnavailableError(f"{count} storage receipts, {quorum} required")
        return tuple(self._receipts.values())
