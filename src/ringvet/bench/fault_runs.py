"""The long random fault run, and what a crashed leader or bank costs in time."""

import asyncio
import random
import signal
import time
from contextlib import AsyncExitStack
from pathlib import Path
from statistics import median

import numpy

from ringvet.bench.faults.experts import open_expert_workload
from ringvet.bench.faults.plan import FaultKind, FaultPlan
from ringvet.bench.faults.scenarios import FaultReport, inject_faults, run_scenario
from ringvet.bench.faults.session import FaultSession
from ringvet.bench.faults.workload import create_workload_spec
from ringvet.bench.history.events import load_history
from ringvet.protocol.commands import ResumeRing

LONG_RUN_INTERVAL_SECONDS = 1.5
LONG_RUN_RELEASE_INTERVAL_TURNS = 24
REPLICA_CHANGE_INTERVAL_SECONDS = 15.0
PROGRESS_TURN_COUNT = 10
WARM_UP_LAP_COUNT = 2
DEAD_BANK_RING_SIZE = 20
DEAD_BANK_COUNT = 2
NO_RELEASES = 10**9
SIGNALS = {"killed": signal.SIGKILL, "frozen": signal.SIGSTOP}
CRASH_STEPS = {"trainer": "bank.training_step", "verifier": "bank.candidate_scored"}


async def wait_for_progress(session: FaultSession) -> None:
    """Wait for a few more turns. As an operator would, resume a ring whose breaker has opened."""
    observer = session.observer

    def count_turns() -> int:
        # The flags come at a fixed rate, so on a slow machine they undo as much as is trained.
        return observer.state.tip.height + observer.flagged_turn_count

    turn_count = count_turns() + PROGRESS_TURN_COUNT
    await observer.wait_until(
        "progress", lambda: count_turns() >= turn_count or observer.state.pause_reason
    )
    if observer.state.pause_reason:
        length = observer.state.length
        await session.operator.submit_command(ResumeRing())
        await observer.wait_until("resumption", lambda: observer.state.length > length)


def run_long_fault_run(
    directory: Path,
    replica_count: int,
    fault_count: int,
    turn_count: int,
    seed: int,
    changes_replicas: bool = False,
) -> FaultReport:
    """Inject random faults until there have been fault_count, and turn_count turns are kept."""

    async def inject_until_done(session: FaultSession) -> None:
        plan = FaultPlan(
            seed=seed,
            mean_interval_seconds=LONG_RUN_INTERVAL_SECONDS,
            replica_change_interval_seconds=REPLICA_CHANGE_INTERVAL_SECONDS
            if changes_replicas
            else None,
        )
        async with (
            open_expert_workload(session, seed) as experts,
            experts.run_in_background(),
            inject_faults(session, plan) as runner,
        ):
            while runner.injected_count < fault_count:
                await wait_for_progress(session)
        # Processes that no fault restarts show whether resources grow.
        while session.observer.state.tip.height < turn_count:
            await wait_for_progress(session)

    spec = create_workload_spec(
        directory,
        replica_count=replica_count,
        seed=seed,
        release_interval_turns=LONG_RUN_RELEASE_INTERVAL_TURNS,
    )
    return run_scenario(directory, spec, inject_until_done)


def measure_recovery_seconds(directory: Path, sample_count: int) -> dict[str, list[float]]:
    """Return the seconds from each crash to the start of the next turn, by victim and manner.

    A killed process closes its connections. A frozen one is silent, like a machine without power.
    """
    generator = random.Random(0)

    async def crash_repeatedly(session: FaultSession) -> None:
        observer, spec = session.observer, session.cluster.spec
        await observer.wait_for_turns(WARM_UP_LAP_COUNT * len(spec.bank_files))
        for _ in range(sample_count):
            for manner, kind in (("killed", FaultKind.KILL), ("frozen", FaultKind.PAUSE)):
                await observer.wait_for_replicas(spec.replica_names)
                await observer.wait_for_turns(1)
                await asyncio.sleep(generator.random() / 4)
                await observer.wait_until("leader", observer.get_leader)
                session.writer.record("crash_timed", case=f"leader {manner}")
                async with session.injector.hold_fault(kind, str(observer.get_leader())):
                    await observer.wait_for_turns(3)
        for _ in range(max(1, sample_count // 4)):
            for role, step in CRASH_STEPS.items():
                for manner, signal_number in SIGNALS.items():
                    session.writer.record("crash_timed", case=f"{role} {manner}")
                    bank = await session.fail_at_step(step, signal_number)
                    await observer.wait_for_turns(3)
                    session.injector.send_signal(str(bank), signal.SIGCONT)
                    await observer.wait_for_turns(2)

    spec = create_workload_spec(
        directory, attack_name="no_attack", release_interval_turns=NO_RELEASES
    )
    run_scenario(directory, spec, crash_repeatedly).raise_violations()
    history = load_history(directory)
    events = history.events
    step_times = [event["time"] for event in events["step_failed"]]
    seconds: dict[str, list[float]] = {}
    for crash in events["crash_timed"]:
        crash_time = crash["time"]
        if not crash["case"].startswith("leader"):
            crash_time = min(step_time for step_time in step_times if step_time > crash_time)
        # Only a turn that is completed counts: one may start just as its leader dies.
        trained_ids = {event["attempt_id"] for event in events["turn_trained"]}
        start_time = min(
            event["time"]
            for event in events["turn_started"]
            if event["attempt_id"] in trained_ids
            and history.entries[event["attempt_id"]]["unix_seconds"] > crash_time
        )
        seconds.setdefault(crash["case"], []).append(start_time - crash_time)
    return seconds


def measure_turn_seconds_with_dead_banks(
    directory: Path, repeat_count: int
) -> dict[str, list[float]]:
    """Return the seconds of a lap per live bank, alternately with none and 10% of banks dead."""
    seconds: dict[str, list[float]] = {"no bank dead": [], "10% of banks dead": []}

    async def time_laps(session: FaultSession) -> None:
        observer, banks = session.observer, list(session.cluster.bank_configs)
        await observer.wait_for_turns(WARM_UP_LAP_COUNT * len(banks))
        for _ in range(repeat_count):
            for samples, dead_count in zip(seconds.values(), (0, DEAD_BANK_COUNT), strict=True):
                async with AsyncExitStack() as stack:
                    for bank in banks[:dead_count]:
                        await stack.enter_async_context(
                            session.injector.hold_fault(FaultKind.KILL, bank)
                        )
                    await observer.wait_for_turns(len(banks))
                    start_time, start_height = time.monotonic(), observer.state.tip.height
                    await observer.wait_for_turns(2 * (len(banks) - dead_count))
                    turn_count = observer.state.tip.height - start_height
                    samples.append((time.monotonic() - start_time) / turn_count)

    spec = create_workload_spec(
        directory, DEAD_BANK_RING_SIZE, attack_name="no_attack", release_interval_turns=NO_RELEASES
    )
    run_scenario(directory, spec, time_laps).raise_violations()
    return seconds


def format_durations(seconds_by_case: dict[str, list[float]]) -> str:
    return "\n".join(
        f"{case}: median {median(seconds):.3f} s, p99 {numpy.quantile(seconds, 0.99):.3f} s, "
        f"maximum {max(seconds):.3f} s, {len(seconds)} samples"
        for case, seconds in seconds_by_case.items()
    )
