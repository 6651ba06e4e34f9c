"""Draws faults from a plan and keeps several in force at once."""

import asyncio
import random
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack, suppress
from functools import partial

from ringvet.bench.faults.flags import FlagFault
from ringvet.bench.faults.founding import disturb_founding
from ringvet.bench.faults.injector import DATA_LOSS_KINDS
from ringvet.bench.faults.plan import Fault, FaultKind, FaultPlan, Target
from ringvet.bench.faults.replica_changes import ReplicaChanger
from ringvet.bench.faults.session import FaultSession
from ringvet.bench.faults.steps import RECURRING_STEPS
from ringvet.transport.client import ClusterUnavailableError, RequestRefusedError

STEP_TIMEOUT_SECONDS = 10.0


class FaultRunner:
    """Any number of replicas may be stopped or cut off, but only a minority lose data at once.

    A replica counts as having lost data until it reports that it has caught up.
    """

    def __init__(self, session: FaultSession, plan: FaultPlan) -> None:
        self.injected_count = 0
        self._session, self._plan = session, plan
        self.replica_change_count = 0
        self._busy_names: set[str] = set()
        self._damaged_replicas: set[str] = set()
        self._stopping = asyncio.Event()
        self._flags = FlagFault(session)

    @property
    def _replica_names(self) -> list[str]:
        return self._session.cluster.replica_names

    def stop(self) -> None:
        """Make run return as soon as the faults in force have been undone."""
        self._stopping.set()

    async def run(self) -> None:
        await self._session.observer.wait_until("ring state", lambda: True)
        slots = asyncio.Semaphore(self._plan.max_concurrent_count)
        async with asyncio.TaskGroup() as tasks:
            if interval_seconds := self._plan.replica_change_interval_seconds:
                tasks.create_task(self._change_replicas(interval_seconds))
            for wait_seconds, fault in self._plan.draw_faults():
                await asyncio.sleep(wait_seconds)
                await slots.acquire()
                if self._stopping.is_set():
                    break
                tasks.create_task(self._inject(fault)).add_done_callback(lambda _: slots.release())

    async def _change_replicas(self, interval_seconds: float) -> None:
        """Alternately replace a replica by one with a new name, and move one to a new address."""
        changer, generator = ReplicaChanger(self._session), random.Random(self._plan.seed)
        observer = self._session.observer
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(generator.expovariate(1 / interval_seconds)):
                    await self._stopping.wait()
            if self._stopping.is_set():
                return
            if self.replica_change_count % 2:
                name = await self._reserve_replica(generator, loses_data=True)
                await changer.move_replica(name, keeps_disk=generator.random() < 0.5)
                await observer.wait_for_replicas([name])
            else:
                await self._change_voters(
                    generator, changer.promote_replica, await changer.add_replica()
                )
                name = await self._reserve_replica(generator)
                await self._change_voters(generator, changer.remove_replica, name)
            self._damaged_replicas.discard(name)
            self._busy_names.remove(name)
            self.replica_change_count += 1

    async def _change_voters(
        self, generator: random.Random, change: Callable[[str], Awaitable[None]], name: str
    ) -> None:
        """Promote or remove name, with faults while the new etcd cluster starts."""
        has_old_disk = generator.random() < 0.5
        old_name = await self._reserve_replica(generator, loses_data=True) if has_old_disk else None
        pause_seconds = self._plan.max_duration_seconds
        async with disturb_founding(self._session, generator, pause_seconds, old_name):
            await change(name)
        if old_name:
            self._damaged_replicas.remove(old_name)
            self._busy_names.remove(old_name)

    async def _reserve_replica(self, generator: random.Random, loses_data: bool = False) -> str:
        """Return a replica that no fault holds, and keep later faults away from it."""
        await self._session.observer.wait_until(
            "replica without a fault",
            lambda: (
                set(self._replica_names) - self._busy_names
                and (not loses_data or self._can_damage_replica())
            ),
        )
        name = generator.choice(sorted(set(self._replica_names) - self._busy_names))
        self._busy_names.add(name)
        self._damaged_replicas.update([name] * loses_data)
        return name

    async def _inject(self, fault: Fault) -> None:
        session, generator = self._session, random.Random(fault.seed)
        if fault.kind is FaultKind.FLAG:
            await self._flags.inject(generator, fault.duration_seconds)
            await self._export_release(generator)
            return
        if fault.kind is FaultKind.CRASH_STEP:
            names = [generator.choice(RECURRING_STEPS)]
        elif fault.kind in (FaultKind.BLACKOUT, FaultKind.TORN_WRITE):
            names = [name for name in self._replica_names if name not in self._busy_names]
        else:
            names = [name for name in self._list_targets(fault) if name not in self._busy_names]
            names = generator.sample(names, min(1, len(names)))
        if not names or self._busy_names.intersection(names):
            return
        self._busy_names.update(names)
        if fault.kind is FaultKind.CRASH_STEP:
            victim = await session.fail_at_step(names[0], timeout_seconds=STEP_TIMEOUT_SECONDS)
            self.injected_count += victim is not None
        elif fault.kind is FaultKind.TORN_WRITE:
            await self._tear_writes(fault, generator.sample(names, len(names)))
        else:
            await self._hold_fault(fault, names)
        self._busy_names.difference_update(names)

    async def _export_release(self, generator: random.Random) -> None:
        """Let a bank export during the rollback. No fault replaces its disk meanwhile."""
        session = self._session
        banks = set(session.cluster.bank_configs) - self._busy_names
        if active_banks := sorted(filter(session.observer.state.is_active, banks)):
            self._busy_names.add(bank := generator.choice(active_banks))
            # Other faults may keep the replicas down, or suspend the bank.
            with suppress(ClusterUnavailableError, RequestRefusedError):
                await session.operator.export_release(bank)
            self._busy_names.remove(bank)

    def _list_targets(self, fault: Fault) -> list[str]:
        observer, bank_names = self._session.observer, list(self._session.cluster.bank_configs)
        state, leader = observer.state, observer.get_leader()
        if fault.target is Target.BANK:
            return bank_names
        if fault.target is Target.TRAINER:
            slot = state.attempt.slot if state.attempt else None
            return [slot.bank] if slot else [slot.bank for slot in state.slots[:1]]
        if fault.target is Target.VERIFIER:
            return [slot.bank for slot in state.slots[: state.rules.committee_size]]
        if fault.kind in DATA_LOSS_KINDS and not self._can_damage_replica():
            return []
        if fault.target is Target.ETCD:
            return self._replica_names if len(self._replica_names) > 1 else []
        is_leader = fault.target is Target.LEADER
        return [name for name in self._replica_names if (name == leader) is is_leader]

    def _can_damage_replica(self) -> bool:
        return len(self._damaged_replicas) < (self._session.cluster.spec.replica_count - 1) // 2

    async def _tear_writes(self, fault: Fault, names: list[str]) -> None:
        """Stop one replica early, so that it lags. A torn write loses no acknowledged data, so
        another replica returns with an old disk if the bound allows it.
        """
        session = self._session
        lagging, *others = names
        old_names = others[:1] if self._can_damage_replica() else []
        self._damaged_replicas.update(old_names)
        hold_fault = partial(session.injector.hold_fault, seed=fault.seed)
        async with AsyncExitStack() as late_stack:
            async with AsyncExitStack() as stack:
                for name in old_names:
                    await stack.enter_async_context(hold_fault(FaultKind.DISK_OLD, name))
                    await asyncio.sleep(self._plan.max_duration_seconds)  # The copy restarts it.
                await stack.enter_async_context(hold_fault(FaultKind.TORN_WRITE, lagging))
                self.injected_count += 1
                await asyncio.sleep(fault.duration_seconds)
                for name in others[len(old_names) :]:
                    await late_stack.enter_async_context(hold_fault(FaultKind.KILL, name))
            await asyncio.sleep(fault.duration_seconds)
        await session.observer.wait_for_replicas(old_names)
        self._damaged_replicas.difference_update(old_names)

    async def _hold_fault(self, fault: Fault, names: list[str]) -> None:
        is_blackout = fault.kind is FaultKind.BLACKOUT
        kind = FaultKind.KILL if is_blackout else fault.kind
        etcd_only = fault.target is Target.ETCD and not is_blackout
        loses_data = kind in DATA_LOSS_KINDS and names[0] in self._replica_names
        if loses_data:
            self._damaged_replicas.update(names)
        async with AsyncExitStack() as stack:
            for name in names:
                held_fault = self._session.injector.hold_fault(kind, name, etcd_only, fault.seed)
                await stack.enter_async_context(held_fault)
            self.injected_count += 1
            await asyncio.sleep(fault.duration_seconds)
        if loses_data:
            await self._session.observer.wait_for_replicas(names)
            self._damaged_replicas.difference_update(names)
