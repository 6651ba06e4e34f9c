"""Lower bounds on a turn and a hand-off, from measured hardware. See docs/benchmarks.md."""

import time
from collections.abc import Callable
from functools import partial

import torch

from ringvet.bench.ring.messages import Hardware, Network
from ringvet.bench.speed_components import measure_seconds
from ringvet.model.config import ModelConfig
from ringvet.model.devices import choose_compute_dtype, parse_device
from ringvet.model.linear import apply_linear
from ringvet.model.schedule import TrainingConfig
from ringvet.model.sessions.backbone_optimizer import BRANCH_UPDATE_INTERVAL
from ringvet.model.threads import set_thread_count
from ringvet.model.weights import count_active_parameters, count_parameters
from ringvet.vetting.settings import LearningSettings

MEASUREMENT_SECONDS = 0.5
MATRIX_SHAPE = (4096, 1024)
COPY_BYTE_COUNT = 256 << 20
OPTIMIZER_BYTES_PER_PARAMETER = 28
"""Adam reads and writes a float32 weight and two moments, and reads the gradient."""
HANDOFF_BYTES_PER_PARAMETER = 12
"""The leader reads float32 weights. It and then a verifier read a parent and write a candidate."""
HANDOFF_ROUND_TRIP_COUNT = 2
"""A delta and its verdict, then the next turn's opening and its first activations."""


def _measure_best_seconds(function: Callable[[], object]) -> float:
    """A limit needs the peak rate, which a virtual machine does not deliver at every moment."""
    durations, deadline = [measure_seconds(function, 1)], time.monotonic() + MEASUREMENT_SECONDS
    while time.monotonic() < deadline:
        durations.append(measure_seconds(function, 1))
    return min(durations)


def measure_hardware(
    settings: LearningSettings, device_name: str, thread_count: int | None
) -> Hardware:
    set_thread_count(config := settings.model, thread_count, settings.training.batch_row_count)
    device = parse_device(device_name)
    dtype, width = choose_compute_dtype(config, device), MATRIX_SHAPE[1]
    inputs = torch.randn(MATRIX_SHAPE, dtype=dtype, device=device)
    matrix_seconds = _measure_best_seconds(partial(apply_linear, inputs, inputs[:width].clone()))
    source = torch.ones(COPY_BYTE_COUNT // 4, device=device)
    memory_seconds = _measure_best_seconds(source.neg_)
    return Hardware(
        processor=torch.cuda.get_device_name(device)
        if device.type == "cuda"
        else str(torch.cpu.get_capabilities()["cpu_name"]),
        thread_count=torch.get_num_threads(),
        compute_dtype=str(dtype).removeprefix("torch."),
        matrix_gigaflops=2e-9 * inputs.numel() * width / matrix_seconds,
        memory_gigabytes_per_second=2e-9 * COPY_BYTE_COUNT / memory_seconds,
    )


def compute_training_limits(
    config: ModelConfig,
    training: TrainingConfig,
    hardware: Hardware,
    network: Network,
    counts: dict[str, float],
) -> dict[str, float]:
    """Return seconds. counts has the means of the leader's training_finished events."""
    pass_row_count = counts["forward_row_count"] + 2 * counts["backward_row_count"]
    matrix = 2e-9 * count_active_parameters(config) * pass_row_count / hardware.matrix_gigaflops
    updated_count = count_parameters(config, branch_fraction=1 / BRANCH_UPDATE_INTERVAL)
    optimizer_bytes = OPTIMIZER_BYTES_PER_PARAMETER * updated_count
    memory = 1e-9 * optimizer_bytes * counts["update_count"] / hardware.memory_gigabytes_per_second
    link_byte_count = max(counts["received_byte_count"], counts["sent_byte_count"])
    link = 8e-6 * link_byte_count / network.megabits_per_second
    round_trips = counts["update_count"] / training.pipeline_depth * network.round_trip_seconds
    return {
        "matrix": matrix,
        "memory": memory,
        "link": link,
        "round_trips": round_trips,
        "limit": max(matrix + memory, link, round_trips),
    }


def compute_handoff_limits(
    config: ModelConfig,
    hardware: Hardware,
    network: Network,
    delta_byte_count: int,
    seat_count: int,
    replica_count: int,
) -> dict[str, float]:
    """Return seconds, without the verifiers' scoring. The three parts cannot overlap."""
    parameter_count = count_parameters(config)
    memory_byte_count = HANDOFF_BYTES_PER_PARAMETER * parameter_count
    copies_per_link = max(1.0, (seat_count + replica_count - 1) / replica_count)
    delta_megabits = 8e-6 * delta_byte_count
    limits = {
        "memory": 1e-9 * memory_byte_count / hardware.memory_gigabytes_per_second,
        "link": copies_per_link * delta_megabits / network.megabits_per_second,
        "round_trips": HANDOFF_ROUND_TRIP_COUNT * network.round_trip_seconds,
    }
    return limits | {"limit": sum(limits.values())}
