"""Time the leader's steps of a default routed turn, alone and while its cores are taken from it.

The frames of one turn are recorded, then replayed under each disturbance in rotation.
"""

import argparse
import ctypes
import hashlib
import multiprocessing
import os
import random
import signal
import time
from contextlib import suppress
from pathlib import Path

from ringvet.model.openmp import REPLICA_SPIN_COUNT, limit_spin_count

limit_spin_count(REPLICA_SPIN_COUNT)

import numba  # noqa: E402
import numpy as np  # noqa: E402
import torch  # noqa: E402

from ringvet.consortium.settings import choose_default_settings  # noqa: E402
from ringvet.model.batches import LabelledBatchSource  # noqa: E402
from ringvet.model.end_layers import EndLayers  # noqa: E402
from ringvet.model.schedule import plan_turn  # noqa: E402
from ringvet.model.sessions import BackboneTrainer, BankSession  # noqa: E402
from ringvet.model.threads import set_thread_count  # noqa: E402
from ringvet.model.weights import create_initial_weights  # noqa: E402
from ringvet.simulation.attacks.workload import Workload  # noqa: E402

MODEL, ROW_COUNT = "routed", 2_000_000
EDGE_STEP_COUNT = 3
"""Not timed at either end of a turn, where a step screens more or fewer batches than one."""
DISTURBANCES = "none", "preemption", "steal"
LIBC = ctypes.CDLL(None)
CLOCK_MONOTONIC, TIMER_ABSTIME = time.CLOCK_MONOTONIC, 1
STAT_PROCESSOR_INDEX = 36
"""Among the fields of /proc/PID/stat that follow the name."""


class RecordedTurn:
    def __init__(self, generator: str, step_count: int, thread_count: int | None) -> None:
        workload = Workload(generator, 1, 100_000, seed=100)
        settings, _ = choose_default_settings(workload.schema, MODEL, [ROW_COUNT] * 240, 2)
        model, training = settings.model, settings.training
        set_thread_count(model, thread_count, training.batch_row_count)
        plan = plan_turn(training, turn_index=0, planned_turn_count=None, row_count=0)
        frame_count = (step_count + 2 * EDGE_STEP_COUNT) * plan.micro_batch_count
        self._plan = plan = plan.model_copy(update={"step_count": frame_count})
        self._trainer, self._base = BackboneTrainer(model), create_initial_weights(model, seed=0)
        (dataset,) = workload.create_datasets().values()
        source = LabelledBatchSource(dataset, plan, torch.Generator().manual_seed(0))
        bank = BankSession(model, EndLayers(model, workload.schema.level_counts, b""), source, plan)
        server, self._frames = self._trainer.start_session(self._base, plan), list(bank.start())
        for frame in self._frames:  # The list grows until the turn is complete.
            for reply in server.handle_frame(frame):
                self._frames += bank.handle_frame(reply)
        self._digest = hashlib.sha256(server.get_update().numpy()).hexdigest()

    def time_steps(self, idle_seconds: float) -> list[float]:
        """Return the seconds of each step, without the idle_seconds that follow it."""
        server, step_seconds = self._trainer.start_session(self._base, self._plan), list[float]()
        server.sample_stream(torch.Generator().manual_seed(0))
        started_at = time.monotonic()
        for frame in self._frames:
            server.handle_frame(frame)
            if server.completed_step_count // self._plan.micro_batch_count > len(step_seconds):
                step_seconds.append(time.monotonic() - started_at)
                time.sleep(idle_seconds)
                started_at = time.monotonic()
        if hashlib.sha256(server.get_update().numpy()).hexdigest() != self._digest:
            raise SystemExit("the replayed turn has another update than the recorded one")
        return step_seconds[EDGE_STEP_COUNT:-EDGE_STEP_COUNT]


class Disturber:
    """A process that spins on one core in bursts at random times. It forks, so create it early.

    The scheduler can move a preempted thread to another core, but not one whose virtual core the
    host has stopped. For "steal", a signal handler therefore holds the core's threads in a burst.
    """

    def __init__(self, core: int, signal_number: int, share: float, burst_seconds: float) -> None:
        self._core, self._signal_number = core, signal_number
        self._share, self._burst_seconds = share, burst_seconds
        self.disturbance_index = multiprocessing.RawValue(ctypes.c_int)
        self.cpu_seconds = multiprocessing.RawValue(ctypes.c_double)
        self._deadline = multiprocessing.RawArray(ctypes.c_int64, 2)  # A timespec.
        clock_nanosleep, address = LIBC.clock_nanosleep, ctypes.addressof(self._deadline)
        clock_nanosleep.argtypes = ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64

        def sleep_until_deadline(_: int) -> None:
            clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, address, 0)

        self._handler = numba.cfunc("void(int32)")(sleep_until_deadline)
        LIBC.signal(signal_number, ctypes.c_void_p(self._handler.address))
        context = multiprocessing.get_context("fork")
        context.Process(target=self._run_bursts, args=(os.getpid(),), daemon=True).start()

    def _run_bursts(self, parent_id: int) -> None:
        os.sched_setaffinity(0, [self._core])
        while os.getppid() == parent_id:
            time.sleep(random.expovariate(self._share / (1 - self._share) / self._burst_seconds))
            if (disturbance := DISTURBANCES[self.disturbance_index.value]) == "none":
                continue
            end_nanoseconds = time.monotonic_ns() + int(self._burst_seconds * 1e9)
            self._deadline[:] = divmod(end_nanoseconds, 10**9)
            if disturbance == "steal":
                self._signal_threads(parent_id)
            while time.monotonic_ns() < end_nanoseconds:
                pass
            self.cpu_seconds.value = time.process_time()

    def _signal_threads(self, process_id: int) -> None:
        for path in Path(f"/proc/{process_id}/task").iterdir():
            with suppress(OSError):  # The thread has ended.
                fields = (path / "stat").read_bytes().rpartition(b")")[2].split()
                if int(fields[STAT_PROCESSOR_INDEX]) == self._core:
                    LIBC.tgkill(process_id, int(path.name), self._signal_number)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--generator", default="transactions")
    parser.add_argument("--steps", type=int, default=32, help="timed steps of the turn")
    parser.add_argument("--repeats", type=int, default=3, help="replays under each disturbance")
    parser.add_argument("--threads", type=int, help="a replica's default without it")
    parser.add_argument("--idle-ms", type=float, default=0, help="untimed sleep after each step")
    parser.add_argument("--share", type=float, help="of each core's time that is taken, like 0.05")
    parser.add_argument("--burst-ms", type=float, default=3)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    cores = sorted(os.sched_getaffinity(0))
    disturbers = [
        Disturber(core, signal.SIGRTMIN + index, arguments.share, arguments.burst_ms / 1e3)
        for index, core in enumerate(cores if arguments.share else ())
    ]
    turn = RecordedTurn(arguments.generator, arguments.steps, arguments.threads)
    names = DISTURBANCES if disturbers else DISTURBANCES[:1]
    step_seconds, shares = {name: [] for name in names}, {name: [] for name in names}
    for index, name in [*enumerate(names)] * arguments.repeats:
        for disturber in disturbers:
            disturber.disturbance_index.value = index
        started_at, cpu_seconds = time.monotonic(), sum(d.cpu_seconds.value for d in disturbers)
        step_seconds[name] += turn.time_steps(arguments.idle_ms / 1e3)
        cpu_seconds = sum(d.cpu_seconds.value for d in disturbers) - cpu_seconds
        shares[name].append(cpu_seconds / len(cores) / (time.monotonic() - started_at))
    for name, seconds in step_seconds.items():
        median, p99 = np.percentile(seconds, [50, 99]) * 1e3
        print(
            f"{name}, {torch.get_num_threads()} threads: median {median:.1f}, "
            f"mean {np.mean(seconds) * 1e3:.1f}, p99 {p99:.1f} ms; {np.mean(shares[name]):.1%} "
            f"taken, {np.mean(seconds) / np.mean(step_seconds['none']) - 1:.1%} slower"
        )


if __name__ == "__main__":
    main()
