"""Faults in the first second of a new etcd cluster, while it still lacks the ledger."""

import asyncio
import random
import signal
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager

from ringvet.bench.faults.plan import FaultKind
from ringvet.bench.faults.session import FaultSession
from ringvet.bench.faults.steps import FOUNDING_STEPS
from ringvet.replica.recovery.cluster_switch import load_stored_set
from ringvet.replica.recovery.layout import StateLayout

POLL_INTERVAL_SECONDS = 0.01


async def _fail_at_step(
    session: FaultSession,
    step: str,
    signal_number: signal.Signals,
    pause_seconds: float,
    change_ended: asyncio.Event,
) -> None:
    """SIGSTOP spares the replica's etcd member, which still counts in a quorum."""
    board = session.failpoints
    while not (victim := board.pop_victim(step)) and not change_ended.is_set():
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
    board.disarm_step(step)
    await asyncio.sleep(pause_seconds)
    if victim := victim or board.pop_victim(step):
        fields = {"target": victim, "step": step, "signal": signal_number.name}
        session.writer.record("fault_injected", kind="founding_step", **fields)
        if signal_number is signal.SIGSTOP:
            session.injector.send_signal(victim, signal.SIGCONT)


async def _restore_disk_at_switch(session: FaultSession, name: str, fault: AsyncExitStack) -> None:
    """End fault, which restores the old disk, once name has left its etcd cluster."""
    layout = StateLayout(session.cluster.get_state_directory(name))
    revision = session.observer.state.replica_set.cluster_revision
    async with fault:
        while not ((stored := load_stored_set(layout)) and stored.cluster_revision > revision):
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
    await session.observer.wait_for_replicas([name])


@asynccontextmanager
async def disturb_founding(
    session: FaultSession, generator: random.Random, pause_seconds: float, old_disk_name: str | None
) -> AsyncIterator[None]:
    """Kill one replica and pause one at FOUNDING_STEPS. The block must change the voters once.

    The voter old_disk_name enters the new cluster with its disk from before the block.
    """
    change_ended, signals = asyncio.Event(), (signal.SIGKILL, signal.SIGSTOP)
    async with asyncio.TaskGroup() as tasks:
        if old_disk_name:
            fault = AsyncExitStack()
            held_fault = session.injector.hold_fault(FaultKind.DISK_OLD, old_disk_name)
            await fault.enter_async_context(held_fault)
            tasks.create_task(_restore_disk_at_switch(session, old_disk_name, fault))
        for step, number in zip(generator.sample(FOUNDING_STEPS, 2), signals, strict=True):
            session.failpoints.arm_step(step, number)
            tasks.create_task(_fail_at_step(session, step, number, pause_seconds, change_ended))
        yield
        change_ended.set()
