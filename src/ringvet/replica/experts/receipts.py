"""Makes a batch of experts durable on a majority of the replicas."""

import asyncio
from contextlib import suppress

import grpc

from ringvet.protocol.experts.documents import ExpertBatch, ExpertReceipt, compute_batch_digest
from ringvet.replica.log import RingLog
from ringvet.replica.store import STORAGE_ERRORS, CheckpointStore
from ringvet.storage.failpoints import reach_failpoint
from ringvet.transport.client import ClusterUnavailableError, RingClient


class ExpertReplicator:
    def __init__(self, log: RingLog, store: CheckpointStore, peers: RingClient) -> None:
        self._log, self._store, self._peers = log, store, peers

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

    async def collect_receipts(self, batch: ExpertBatch) -> tuple[ExpertReceipt, ...]:
        """Return the receipts of the fastest majority, or raise ClusterUnavailableError."""
        peers, quorum = self._peers, self._log.state.replica_quorum
        names = set(peers.replica_names) - {peers.credentials.identity.name}
        calls = [self.create_receipt(batch), *(peers.store_experts(name, batch) for name in names)]
        tasks, receipts = [asyncio.create_task(call) for call in calls], []
        try:
            for task in asyncio.as_completed(tasks):
                with suppress(grpc.aio.AioRpcError, *STORAGE_ERRORS):
                    receipts.append(await task)
                if len(receipts) == quorum:
                    return tuple(receipts)
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        raise ClusterUnavailableError(f"{len(receipts)} storage receipts, {quorum} required")
