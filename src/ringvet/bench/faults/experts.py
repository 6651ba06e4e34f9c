"""Keeps experts in flight during a fault run, in which a bank would otherwise publish only once."""

import asyncio
import random
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from typing import Any, get_args

from ringvet.bank.experts.exchange import ExpertConflictError, publish_expert
from ringvet.bench.faults.observer import STALL_TIMEOUT_SECONDS
from ringvet.bench.faults.runner import STEP_TIMEOUT_SECONDS
from ringvet.bench.faults.session import FaultSession
from ringvet.bench.faults.steps import EXPERT_STEPS
from ringvet.bench.history.recorder import Function, record_expert_calls, wrap_attribute
from ringvet.concurrency import run_until_first_completes
from ringvet.consortium.connection import create_client
from ringvet.protocol.document import compute_digest
from ringvet.protocol.experts.documents import BankExpert
from ringvet.simulation.sample_experts import SampleKind, create_sample_expert
from ringvet.transport.client import ClusterUnavailableError, RequestRefusedError, RingClient

SUBMISSION_INTERVAL_SECONDS = 20.0
"""The mean time between a bank's decision and its next submission."""
DOWNLOAD_INTERVAL_SECONDS = 0.5
CRASH_INTERVAL_SECONDS = 20.0
RECENT_DIGEST_COUNT = 32


class ExpertWorkload:
    """Acts with the banks' credentials, over their emulated links."""

    def __init__(self, session: FaultSession, clients: dict[str, RingClient], seed: int) -> None:
        self.clients = clients
        self._session, self._generator = session, random.Random(seed)
        self._digests: list[str] = []
        self._publishing_banks: set[str] = set()
        self._is_rate_limited: dict[str, bool] = {}
        for client in clients.values():
            wrap_attribute(client, "submit_expert")(self._track_rate_limit)

    async def _track_rate_limit(self, original: Function, submission: Any, *rest: Any) -> Any:
        self._is_rate_limited[submission.signer] = False
        progress = await original(submission, *rest)
        self._is_rate_limited[submission.signer] = progress.delay_seconds > 0
        return progress

    async def publish_sample(self, bank: str, kind: SampleKind = "valid") -> BankExpert | None:
        """Return the decision, or None if bank is suspended or its process took the generation."""
        client, schema = self.clients[bank], self._session.cluster.spec.settings.data_schema
        data = create_sample_expert(kind, schema.level_counts, self._generator.getrandbits(32))
        if data is not None:
            self._digests.append(digest := compute_digest(data))
            self._session.writer.record("expert_created", digest=digest, kind=kind)
        self._publishing_banks.add(bank)
        try:
            generation = (await client.get_state(STALL_TIMEOUT_SECONDS)).get_expert_generation(bank)
            return await publish_expert(client, client.credentials, generation + 1, data)
        except (ExpertConflictError, RequestRefusedError):
            return None
        finally:
            self._publishing_banks.discard(bank)

    async def _publish_continuously(self, bank: str, stopping: asyncio.Event) -> None:
        generator = self._generator
        while True:
            await asyncio.sleep(generator.expovariate(1 / SUBMISSION_INTERVAL_SECONDS))
            if not stopping.is_set():
                kinds = get_args(SampleKind) if generator.random() < 0.5 else ("valid",)
                await self.publish_sample(bank, generator.choice(kinds))

    async def _download_continuously(self) -> None:
        """Request recent experts of every status. The checker judges what was served."""
        generator, clients = self._generator, list(self.clients.values())
        while True:
            await asyncio.sleep(DOWNLOAD_INTERVAL_SECONDS)
            if digests := self._digests[-RECENT_DIGEST_COUNT:]:
                with suppress(ClusterUnavailableError, RequestRefusedError):
                    await generator.choice(clients).fetch_experts([generator.choice(digests)])

    async def _crash_continuously(self, stopping: asyncio.Event) -> None:
        while True:
            await asyncio.sleep(CRASH_INTERVAL_SECONDS)
            if not stopping.is_set():
                step = self._generator.choice(EXPERT_STEPS)
                await self._session.fail_at_step(step, timeout_seconds=STEP_TIMEOUT_SECONDS)

    def _is_settled(self) -> bool:
        """Return whether every author has its decision, or was told to wait for its rate limit."""
        return all(map(self._is_rate_limited.get, self._publishing_banks))

    @asynccontextmanager
    async def run_in_background(self) -> AsyncIterator[None]:
        """After the block, raise RingStalledError unless every expert in flight is decided (E5)."""
        stopping = asyncio.Event()
        task = asyncio.create_task(
            run_until_first_completes(
                self._download_continuously(),
                self._crash_continuously(stopping),
                *(self._publish_continuously(bank, stopping) for bank in self.clients),
            )
        )
        try:
            yield
            stopping.set()
            await self._session.observer.wait_until("decision on every expert", self._is_settled)
        finally:
            task.cancel()
            await asyncio.wait([task])
        if not task.cancelled():
            task.result()


@asynccontextmanager
async def open_expert_workload(
    session: FaultSession, seed: int = 0
) -> AsyncIterator[ExpertWorkload]:
    async with AsyncExitStack() as stack:
        clients = {}
        for bank, config in session.cluster.bank_configs.items():
            clients[bank] = await stack.enter_async_context(create_client(config))
            record_expert_calls(session.writer, clients[bank])
        yield ExpertWorkload(session, clients, seed)
