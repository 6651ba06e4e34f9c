"""What an operator and dissenting banks do in a fault run, so that rollbacks and reviews occur."""

import asyncio
import time
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory

from ringvet.bench.faults.observer import STALL_TIMEOUT_SECONDS, RingObserver
from ringvet.bench.history.events import EventWriter
from ringvet.bench.history.recorder import record_export
from ringvet.consortium.config import BankConfig
from ringvet.consortium.connection import create_client
from ringvet.protocol.commands import Action, FlagCheckpoint, PauseRing, ResumeRing
from ringvet.protocol.ledger import fold_ledger
from ringvet.protocol.statements import Assessment, Verdict
from ringvet.protocol.voting import MAX_DISSENT_COUNT
from ringvet.serving.assembly import export_release
from ringvet.serving.release_download import ReleaseUnavailableError
from ringvet.simulation.cluster import LocalCluster
from ringvet.storage.files import write_atomically
from ringvet.transport.client import RequestRefusedError, RingClient


class RingOperator:
    def __init__(
        self, cluster: LocalCluster, observer: RingObserver, client: RingClient, writer: EventWriter
    ) -> None:
        self.client = client
        self._cluster, self._observer, self._writer = cluster, observer, writer

    async def submit_command(self, action: Action) -> None:
        fields = {"start_time": time.time(), "action": action.model_dump(mode="json")}
        self._writer.record("command_submitted", **fields)
        await self.client.submit_command(action, STALL_TIMEOUT_SECONDS)
        self._writer.record("command_acknowledged", **fields)

    async def apply_command(self, action: Action) -> None:
        """Submit action, and return once the observer's state includes it."""
        await self.submit_command(action)
        length = (await self.client.get_state(STALL_TIMEOUT_SECONDS)).length
        observer = self._observer
        await observer.wait_until("state after a command", lambda: observer.state.length >= length)

    async def export_release(self, bank: str) -> int | None:
        """Export as `ringvet bank export` does. Return the release's id, or None if refused."""
        start_time = time.time()
        with TemporaryDirectory() as directory:
            try:
                release = await export_release(self._get_direct_config(bank), Path(directory))
            except ReleaseUnavailableError:
                self._writer.record(
                    "export_refused", process=bank, start_time=start_time, release_id=None
                )
                return None
            record_export(self._writer, bank, Path(directory), start_time)
        return release.id

    def _get_direct_config(self, bank: str) -> BankConfig:
        """Return the configuration of bank, with addresses that bypass the emulated links."""
        config = self._cluster.bank_configs[bank]
        return config.model_copy(update={"replicas": self._cluster.addresses})

    async def list_lineage_turns(self) -> list[int]:
        """Return the ids of the lineage's turns, those beyond rollback_horizon included."""
        entries = [entry async for entry in self.client.iterate_entries()]
        state = await asyncio.to_thread(fold_ledger, entries)
        return [item.id for item in state.iterate_ancestors(state.tip.id) if item.bank][::-1]

    async def flag_turn(self, age: int) -> None:
        """Flag the checkpoint that has age descendants, or the oldest one in the lineage."""
        state = await self.client.get_state(STALL_TIMEOUT_SECONDS)
        turn_ids = [item for item in state.lineage[1:] if state.checkpoints[item].bank]
        if turn_ids:
            with suppress(RequestRefusedError):  # Another flag may have overtaken this one.
                checkpoint_id = turn_ids[-age - 1 :][0]
                await self.submit_command(FlagCheckpoint(checkpoint_id=checkpoint_id))

    async def raise_objections(self) -> None:
        """Make just enough banks object to the tip that a panel must review it."""
        state = await self.client.get_state(STALL_TIMEOUT_SECONDS)
        tip, configs = state.tip, self._cluster.bank_configs
        others = filter(state.is_active, set(configs) - {tip.bank})
        banks = sorted(others, key=lambda bank: (state.members[bank].penalty, bank))
        for bank in banks[: MAX_DISSENT_COUNT + 1]:
            verdict = Verdict.create(
                configs[bank].load_credentials(),
                state.run_id,
                attempt_id=tip.id,
                parent_digest=state.checkpoints[tip.parent_id or 0].digest,
                digest=tip.digest,
                assessment=Assessment(passed=False, score=2.0),
            )
            async with create_client(self._get_direct_config(bank)) as client:
                with suppress(RequestRefusedError):  # A panel may have judged the tip already.
                    await client.submit_attestation(verdict, STALL_TIMEOUT_SECONDS)

    async def pause_when_settled(self) -> None:
        """Pause the ring with no open attempt, expert or retraining, and let replicas catch up."""
        observer = self._observer
        while True:
            await self.apply_command(PauseRing())
            await observer.wait_until(
                "decision on the open attempts", lambda: not observer.state.open_attempts
            )
            if not observer.state.count_retraining_turns():
                await observer.wait_until("decision on every expert", self._are_experts_decided)
                return await observer.wait_for_replicas(self._cluster.replica_names)
            await self.submit_command(ResumeRing())
            await self.wait_for_retraining()

    def _are_experts_decided(self) -> bool:
        """Experts are published in a paused ring too, so the ledger grows until this holds."""
        state, cluster = self._observer.state, self._cluster
        return not cluster.spec.settings.has_experts or all(
            state.is_expert_decided(name)
            for name in cluster.bank_configs
            if state.is_active(name) and cluster.children[name].should_run
        )

    async def wait_for_retraining(self) -> None:
        observer = self._observer
        while count := observer.state.count_retraining_turns():
            await observer.wait_until(
                f"end of one of {count} turns to retrain",
                lambda: observer.state.count_retraining_turns() != count,
            )

    async def export_ledger(self) -> None:
        lines = [entry.to_bytes() + b"\n" async for entry in self.client.iterate_entries()]
        write_atomically(self._cluster.directory / "ledger.jsonl", b"".join(lines))
