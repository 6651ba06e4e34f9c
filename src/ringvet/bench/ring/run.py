"""What the benchmark's command does on every machine."""

import asyncio
import signal
from pathlib import Path

import uvloop

from ringvet.bench.ring.channel import Channel, create_tls_context
from ringvet.bench.ring.figures import Figures
from ringvet.bench.ring.machine import Machine
from ringvet.bench.ring.messages import Admission, Conclusion, Registration
from ringvet.bench.ring.operator import Operator, compute_plan_digest
from ringvet.bench.ring.workload import RingPlan
from ringvet.bench.speed_components import measure_unsplit_rows_per_second
from ringvet.consortium.config import split_address
from ringvet.consortium.enrolment import choose_bind_address
from ringvet.errors import RingvetError

POLL_INTERVAL_SECONDS = 0.5


def run_benchmark(
    plan: RingPlan, machine_index: int, secret: bytes, directory: Path, cache_directory: Path
) -> tuple[Figures | None, str | None]:
    """Return machine 0's figures, and what cut the run short. Leaves nothing running."""
    operator = Operator(plan, directory)
    with Machine(plan, machine_index, directory / "run", cache_directory) as machine:
        registration = Registration(
            machine_index=machine_index,
            plan_digest=compute_plan_digest(plan),
            requests=machine.create_requests(),
        )
        if machine_index:
            return None, uvloop.run(_join_run(machine, registration, secret, plan.workload.port))
        failure = uvloop.run(_host_run(operator, machine, registration, secret))
    if failure or not (figures := operator.figures):
        return operator.figures, failure or "the ring completed its last lap during the warm-up"
    if plan.workload.leader_failure_turn and "failover_seconds" not in figures:
        return figures, "no failover was measured: the leader changed early, or no turn followed"
    if plan.workload.includes_unsplit:
        rate = measure_unsplit_rows_per_second(plan.settings, plan.generator, plan.workload.device)
        figures["unsplit_rows_per_second"] = rate
    return figures, None


async def _host_run(
    operator: Operator, machine: Machine, registration: Registration, secret: bytes
) -> str | None:
    workload, context = machine.plan.workload, create_tls_context(secret, is_server=True)
    host, _ = split_address(choose_bind_address(f"{workload.hosts[0]}:1"))
    server = await asyncio.start_server(operator.add_connection, host, workload.port, ssl=context)
    async with server:
        port = server.sockets[0].getsockname()[1]
        joining = _join_run(machine, registration, secret, port)
        failure, _ = await asyncio.gather(joining, operator.run())
        return failure


async def _join_run(
    machine: Machine, registration: Registration, secret: bytes, port: int
) -> str | None:
    hosts = machine.plan.workload.hosts
    channel = await Channel.connect(hosts[0], port, secret)
    try:
        channel.send(registration)
        if (admission := await channel.receive(Admission)).failure:
            return admission.failure
        if machine.index == len(hosts) - 1:
            await channel.answer_probes()
        conclusion = asyncio.create_task(channel.receive(Conclusion))
        failure = await _run_members(machine, admission, conclusion)
        channel.send(machine.create_report(failure))
        return (await conclusion).failure
    finally:
        await channel.close()


async def _run_members(
    machine: Machine, admission: Admission, conclusion: asyncio.Task[Conclusion]
) -> str | None:
    """Return None at the conclusion, or this machine's reason to end the run before it."""
    interrupted = asyncio.Event()
    try:
        await asyncio.to_thread(machine.start_members, admission.grants)
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, interrupted.set)
        while not conclusion.done():
            if interrupted.is_set():
                return "interrupted by a signal"
            machine.poll_members()
            await asyncio.wait([conclusion], timeout=POLL_INTERVAL_SECONDS)
    except (RingvetError, OSError) as error:
        return str(error)
    return None
