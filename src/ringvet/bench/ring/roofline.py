"""Lower bounds on a turn and a hand-off, from measured hardware. See benchmarks/README.md."""

import time
from collections.abc import Callable, Iterable
from functools import partial

import torch

from ringvet.bench.ring.messages import Hardware, Network
from ringvet.bench.speed_components import measure_seconds
from ringvet.model.config import ModelConfig
from ringvet.model.devices import choose_compute_dtype, parse_device
from ringvet.model.linear import apply_linear
from ringvet.model.schedule import TrainingConfig
from ringvet.model.sessions.backbone_optimizer import BRANCH_UPDATE_INTERVAL
from ringvet.model.sessions.kernel_choice import choose_kernels
from ringvet.model.threads import set_thread_count
from ringvet.model.weights import count_active_parameters, count_parameters
from ringvet.settings import LearningSettings
from ringvet.vetting.participant import FORWARD_PASSES_PER_SEARCH_ROW, SEARCH_ROW_COUNTS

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


def _measure_int8_gigaflops() -> float:
    """Return the better rate of the trainer's kernels and of PyTorch's, on operands in cache."""
    from ringvet.model.kernels.perceptrons import QuantizedPerceptrons

    inputs, width = torch.randn(MATRIX_SHAPE), MATRIX_SHAPE[1]
    codes, perceptrons = inputs.to(torch.int8), QuantizedPerceptrons(1, width, width)
    perceptrons.load_weights(inputs[:width], inputs[:width])
    with torch.no_grad():
        seconds = min(
            _measure_best_seconds(partial(perceptrons.compute_outputs, inputs)) / 2,
            _measure_best_seconds(partial(torch._int_mm, codes, codes[:width].clone())),
        )
    return 2e-9 * inputs.numel() * width / seconds


def measure_hardware(
    settings: LearningSettings, device_name: str, thread_count: int | None
) -> Hardware:
    set_thread_count(config := settings.model, thread_count, settings.training.batch_row_count)
    device = parse_device(device_name)
    dtype, width = choose_compute_dtype(config, device), MATRIX_SHAPE[1]
    inputs = torch.randn(MATRIX_SHAPE, dtype=dtype, device=device)
    matrix_seconds = _measure_best_seconds(partial(apply_linear, inputs, inputs[:width].clone()))
    int8_gigaflops = None
    if choose_kernels(config, device).has_int8_branches:
        int8_gigaflops = _measure_int8_gigaflops()
    source = torch.ones(COPY_BYTE_COUNT // 4, device=device)
    memory_seconds = _measure_best_seconds(source.neg_)
    return Hardware(
        processor=torch.cuda.get_device_name(device)
        if device.type == "cuda"
        else str(torch.cpu.get_capabilities()["cpu_name"]),
        thread_count=torch.get_num_threads(),
        compute_dtype=str(dtype).removeprefix("torch."),
        matrix_gigaflops=2e-9 * inputs.numel() * width / matrix_seconds,
        int8_gigaflops=int8_gigaflops,
        memory_gigabytes_per_second=2e-9 * COPY_BYTE_COUNT / memory_seconds,
    )


def find_peak_rates(leader: Hardware, replicas: Iterable[Hardware | None]) -> Hardware:
    """Return leader with the best rates of the replicas of its kind.

    A probe on a busy host once gave a limit that the measured turns were below.
    """
    kind = leader.processor, leader.thread_count, leader.compute_dtype
    peers = [
        item
        for item in replicas
        if item and (item.processor, item.thread_count, item.compute_dtype) == kind
    ]
    names = "matrix_gigaflops", "int8_gigaflops", "memory_gigabytes_per_second"
    rates = {name: max(getattr(item, name) or 0 for item in (leader, *peers)) for name in names}
    return leader.model_copy(update={name: rate for name, rate in rates.items() if rate})


def compute_training_limits(
    config: ModelConfig,
    training: TrainingConfig,
    hardware: Hardware,
    network: Network,
    counts: dict[str, float],
) -> dict[str, float]:
    """Return seconds. counts has the means of the leader's training_finished events."""
    pass_row_count = counts["forward_row_count"] + 2 * counts["backward_row_count"]
    gigaflops = max(hardware.matrix_gigaflops, hardware.int8_gigaflops or 0)
    matrix = 2e-9 * count_active_parameters(config) * pass_row_count / gigaflops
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
    settings: LearningSettings,
    hardware: Hardware,
    network: Network,
    delta_byte_count: int,
    verifier_count: int,
    replica_count: int,
) -> dict[str, float]:
    """Return seconds, if a verifier is as fast as the leader. The parts cannot overlap."""
    parameter_count = count_parameters(settings.model)
    row_flop_count = 2 * count_active_parameters(settings.model) * FORWARD_PASSES_PER_SEARCH_ROW
    search_flop_count = min(
        settings.vetting.search_flop_count, SEARCH_ROW_COUNTS[1] * row_flop_count
    )
    memory_byte_count = HANDOFF_BYTES_PER_PARAMETER * parameter_count
    copies_per_link = max(1.0, (verifier_count + replica_count - 1) / replica_count)
    delta_megabits = 8e-6 * delta_byte_count
    limits = {
        "matrix": 1e-9 * search_flop_count / hardware.matrix_gigaflops,
        "memory": 1e-9 * memory_byte_count / hardware.memory_gigabytes_per_second,
        "link": copies_per_link * delta_megabits / network.megabits_per_second,
        "round_trips": HANDOFF_ROUND_TRIP_COUNT * network.round_trip_seconds,
    }
    return limits | {"limit": sum(limits.values())}
