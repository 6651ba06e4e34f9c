"""What an operator and dissenting banks do in a fault run, so that rollbacks and reviews occur."""

from contextlib import suppress

from ringvet.consortium.connection import create_client
from ringvet.protocol.commands import Action, FlagCheckpoint, PauseRing, ResumeRing
from ringvet.protocol.statements import Assessment, Verdict
from ringvet.protocol.voting import MAX_DISSENT_COUNT
from ringvet.simulation.cluster import LocalCluster
from ringvet.simulation.faults.observer import STALL_TIMEOUT_SECONDS, RingObserver
from ringvet.storage.files import write_atomically
from ringvet.transport.client import RequestRefusedError, RingClient


class RingOperator:
    def __init__(self, cluster: LocalCluster, observer: RingObserver, client: RingClient) -> None:
        self.client = client
        self._cluster, self._observer = cluster, observer

    async def submit_command(self, action: Action) -> None:
        await self.client.submit_command(action, STALL_TIMEOUT_SECONDS)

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
        banks = sorted(
            set(configs) - {tip.bank}, key=lambda bank: (state.members[bank].penalty, bank)
        )
        for bank in banks[: MAX_DISSENT_COUNT + 1]:
            verdict = Verdict.create(
                configs[bank].load_credentials(),
                state.run_id,
                attempt_id=tip.id,
                parent_digest=state.checkpoints[tip.parent_id or 0].digest,
                digest=tip.digest,
                assessment=Assessment(passed=False, score=2.0),
            )
            config = configs[bank].model_copy(update={"replicas": self._cluster.addresses})
            async with create_client(config) as client:
                with suppress(RequestRefusedError):  # A panel may have judged the tip already.
                    await client.submit_attestation(verdict, STALL_TIMEOUT_SECONDS)

    async def pause_when_settled(self) -> None:
        """Pause the ring with no attempt open or turn to retrain, and let replicas catch up."""
        observer = self._observer
        while True:
            await self.submit_command(PauseRing())
            length = (await self.client.get_state(STALL_TIMEOUT_SECONDS)).length
            await observer.wait_until(
                "decision on the open attempt",
                lambda: observer.state.length >= length and not observer.state.attempt,  # noqa: B023
            )
            if not observer.state.count_retraining_turns():
                return await observer.wait_for_replicas(self._cluster.spec.replica_names)
            await self.submit_command(ResumeRing())
            await self.wait_for_retraining()

    async def wait_for_retraining(self) -> None:
        while self._observer.state.count_retraining_turns():
            await self._observer.wait_for_turns(1)

    async def export_ledger(self) -> None:
        lines = [entry.to_bytes() + b"\n" async for entry in self.client.iterate_entries()]
        write_atomically(self._cluster.directory / "ledger.jsonl", b"".join(lines))
