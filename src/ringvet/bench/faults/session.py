"""A local cluster whose processes are recorded and whose links can fail."""

import asyncio
import signal
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import asynccontextmanager, closing, contextmanager
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from ringvet.bench.faults import steps
from ringvet.bench.faults.failpoints import FailpointBoard, FailpointHook
from ringvet.bench.faults.injector import FaultInjector
from ringvet.bench.faults.network import FaultNetwork
from ringvet.bench.faults.observer import STALL_TIMEOUT_SECONDS, RingObserver
from ringvet.bench.faults.operator import RingOperator
from ringvet.bench.faults.plan import FaultKind
from ringvet.bench.faults.resources import sample_resources
from ringvet.bench.history.events import EventWriter
from ringvet.bench.history.recorder import install_recorder
from ringvet.bench.links import LinkEmulator
from ringvet.concurrency import run_until_first_completes
from ringvet.simulation.cluster import ClusterSpec, LocalCluster
from ringvet.simulation.processes import ProcessInitializer
from ringvet.storage.failpoints import set_failpoint_hook

TRIGGER_INTERVAL_TURNS = 2


def initialize_process(
    directory: Path, initialize: ProcessInitializer | None, role: str, name: str
) -> None:
    writer = EventWriter(directory, name)
    install_recorder(writer)
    set_failpoint_hook(FailpointHook(FailpointBoard(directory), writer, role, name))
    if initialize:
        initialize(role, name)


@contextmanager
def instrument_spec(
    directory: Path, spec: ClusterSpec
) -> Iterator[tuple[ClusterSpec, FaultNetwork]]:
    """Yield spec with the recorder in each process and every connection through the emulator."""
    with LinkEmulator() as emulator:
        network = FaultNetwork(emulator, spec.replica_names)
        initializer = partial(initialize_process, directory.absolute(), spec.process_initializer)
        instrumented_spec = replace(
            spec,
            process_initializer=initializer,
            route_address=network.route_address,
            relay_etcd_peer=network.relay_etcd_peer,
        )
        yield instrumented_spec, network


@dataclass(frozen=True)
class FaultSession:
    cluster: LocalCluster
    writer: EventWriter
    network: FaultNetwork
    failpoints: FailpointBoard
    injector: FaultInjector
    observer: RingObserver
    operator: RingOperator

    async def fail_at_step(
        self,
        step: str,
        signal_number: signal.Signals = signal.SIGKILL,
        timeout_seconds: float = STALL_TIMEOUT_SECONDS,
    ) -> str | None:
        """Steer the ring to step, and return the process that got signal_number there, if any."""
        self.failpoints.arm_step(step, signal_number)
        trigger = asyncio.create_task(self._trigger_step(step))
        deadline = time.monotonic() + timeout_seconds
        try:
            while not (victim := self.failpoints.pop_victim(step)) and time.monotonic() < deadline:
                self.cluster.raise_failure()
                if trigger.done():
                    trigger.result()
                await asyncio.sleep(0.01)
        finally:
            self.failpoints.disarm_step(step)
            trigger.cancel()
            await asyncio.wait([trigger])
        if victim:
            self.writer.record(
                "fault_injected", kind=FaultKind.CRASH_STEP, target=victim, step=step
            )
        return victim

    async def _trigger_step(self, step: str) -> None:
        """Repeat what leads to a step that ordinary turns and releases do not reach."""
        action: Callable[[], Awaitable[object]]
        if step in steps.REFUSAL_CAUSES:
            action = partial(self.fail_at_step, steps.REFUSAL_CAUSES[step])
        elif step in steps.SKIP_STEPS:
            action = self._cut_off_bank_for_a_lap
        elif step in steps.FLAG_STEPS:
            action = partial(self.operator.flag_turn, 2)
        elif step in steps.RESTORE_STEPS:
            action = partial(self.operator.flag_turn, self.cluster.spec.rules.window_size)
        elif step in steps.REVIEW_STEPS:
            action = self.operator.raise_objections
        else:
            return
        while True:
            await self.operator.wait_for_retraining()
            await action()
            await self.observer.wait_for_turns(TRIGGER_INTERVAL_TURNS)

    async def _cut_off_bank_for_a_lap(self) -> None:
        bank = self.observer.state.slots[TRIGGER_INTERVAL_TURNS].bank
        async with self.injector.hold_fault(FaultKind.PARTITION, bank):
            await self.observer.wait_for_turns(len(self.cluster.bank_configs))


@asynccontextmanager
async def open_session(cluster: LocalCluster, network: FaultNetwork) -> AsyncIterator[FaultSession]:
    """Observe a running cluster that instrument_spec prepared."""
    with closing(EventWriter(cluster.directory, "runner")) as writer:
        failpoints, observer = FailpointBoard(cluster.directory), RingObserver(cluster, writer)
        injector = FaultInjector(cluster, network, failpoints, writer)
        observing = asyncio.create_task(
            run_until_first_completes(observer.run(), sample_resources(cluster, writer))
        )
        try:
            async with cluster.create_operator_client() as client:
                operator = RingOperator(cluster, observer, client, writer)
                yield FaultSession(
                    cluster, writer, network, failpoints, injector, observer, operator
                )
        finally:
            observing.cancel()
            await asyncio.wait([observing])
