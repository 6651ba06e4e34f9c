"""P5: what crosses the network and what replicas store, in a run with crashes and a rollback."""

import re
from base64 import b64encode
from dataclasses import replace
from functools import partial
from pathlib import Path

import pytest
import safetensors.torch
import torch

from ringvet.bank.experts.privacy_budget import BudgetStore
from ringvet.bank.local_model_store import load_local_model
from ringvet.bank.private_seed import read_private_seed
from ringvet.bench.faults.scenarios import run_scenario
from ringvet.bench.faults.session import FaultSession
from ringvet.bench.faults.workload import create_workload_spec
from ringvet.consortium.config import BankConfig
from ringvet.consortium.kits import load_end_layer_seed
from ringvet.data.loading import iterate_batches
from ringvet.data.options import InputOptions
from ringvet.model.end_layers import EndLayers
from ringvet.model.experts.bins import BinLayout
from ringvet.model.experts.expert import Expert
from ringvet.simulation.cluster import ClusterSpec
from ringvet.simulation.idle_training import is_training
from tests.faults import patches
from tests.faults.leaks import LeakDetector, encode_tensor

TREE_VALUES_PATTERN = re.compile(rb"\\n(?:threshold|leaf_value)=([^\\]+)")
TREE_STRIDE = 25
"""The detector needs a minute to index the learned values of every tree."""


def collect_secrets(directory: Path, spec: ClusterSpec) -> dict[str, list[bytes]]:
    schema = spec.settings.data_schema
    seed = load_end_layer_seed(directory / "banks" / next(iter(spec.bank_files)) / "kit")
    initial_layers = EndLayers(spec.settings.model, schema.level_counts, seed)
    versions = [
        dict(initial_layers.named_parameters()),
        *map(safetensors.torch.load_file, directory.glob("banks/*/state/end-layers/*.safetensors")),
    ]
    assert len(versions) > len(spec.bank_files)
    row_batches = [
        rows
        for path in spec.bank_files.values()
        for rows, _ in iterate_batches(path, schema, InputOptions(), require_label=True)
    ]
    return {
        "the end-layer seed": [seed],
        "end-layer weights": [
            data
            for version in versions
            for name, _ in initial_layers.named_parameters()
            for data in encode_tensor(version[name])
        ],
        "encoded rows": [data for rows in row_batches for data in encode_tensor(rows)],
        "raw rows": [path.read_bytes().partition(b"\n")[2] for path in spec.bank_files.values()],
    }


def collect_local_secrets(configs: list[BankConfig]) -> dict[str, list[bytes]]:
    directories = [config.state_directory for config in configs]
    entries = [entry for directory in directories for entry in BudgetStore(directory).entries]
    models = filter(None, (load_local_model(config).model for config in configs))
    return {
        "a private seed": list(map(read_private_seed, directories)),
        "a local model": [
            values
            for model in models
            for values in TREE_VALUES_PATTERN.findall(model)[::TREE_STRIDE]
        ],
        "row hashes": [
            hashes.tobytes()
            for item in entries
            for hashes in (item.row_hashes, item.value_hashes)
            if hashes is not None
        ],
    }


def collect_expert_weights(configs: list[BankConfig], spec: ClusterSpec) -> list[torch.Tensor]:
    """Return each expert's biases and weights, in the order in which its file has them."""
    layout = BinLayout(spec.settings.data_schema.level_counts)
    experts = [
        Expert.from_bytes(entry.expert, layout)
        for config in configs
        for entry in BudgetStore(config.state_directory).entries
        if entry.expert
    ]
    return [torch.cat([expert.biases, expert.weights.flatten()]) for expert in experts]


@pytest.mark.parametrize("turn_kind", ["split", "local"])
def test_no_message_and_no_replica_file_contains_a_secret(tmp_path, turn_kind):
    configs = []

    async def train_crash_and_roll_back(session: FaultSession) -> None:
        observer = session.observer
        await observer.wait_until("release", lambda: observer.state.release)
        await session.fail_at_step("leader.training_step")
        await session.fail_at_step("bank.training_step")
        await session.operator.flag_turn(2)
        await observer.wait_for_turns(8)
        configs.extend(session.cluster.bank_configs.values())
        await observer.wait_until(
            "expert and local model of every bank",
            lambda: not any(is_training(config, spec.settings.data_schema) for config in configs),
        )
        await observer.wait_until("accepted expert", lambda: observer.state.list_experts())

    spec = replace(
        create_workload_spec(tmp_path, turn_kind=turn_kind),
        process_initializer=partial(patches.capture_messages, tmp_path),
    )
    assert run_scenario(tmp_path, spec, train_crash_and_roll_back).violations == []

    captures = list(tmp_path.glob("*.capture"))
    assert len(captures) == len(spec.bank_files) + spec.replica_count
    assert all(path.stat().st_size > 100_000 for path in captures)
    secrets = collect_secrets(tmp_path, spec) | collect_local_secrets(configs)
    expert_weights = collect_expert_weights(configs, spec)
    detector = LeakDetector(secrets, expert_weights)
    for path in filter(Path.is_file, [*captures, *(tmp_path / "replicas").rglob("*")]):
        assert detector.find_leaks(path.read_bytes().rstrip(b"\0")) == set(), path
    frames = [path.read_bytes() for path in tmp_path.glob("bank-*.frames")]
    frame_detector = LeakDetector({"per-row values": frames}, expert_weights)
    has_frames = any(frame_detector.find_leaks(path.read_bytes()) for path in captures)
    assert has_frames == (turn_kind == "split")
    # Objects cross the network compressed, and the search must see inside them.
    objects = [path.read_bytes() for path in tmp_path.glob("replicas/replica-0/state/objects/*")]
    received = (tmp_path / "bank-000.capture").read_bytes()
    assert any(data.startswith(b"RVDL") and data in received for data in objects)
    own_file = next(tmp_path.glob("banks/*/state/end-layers/*.safetensors"))
    assert "end-layer weights" in detector.find_leaks(own_file.read_bytes())
    for name, pattern in [
        ("a private seed", "private.seed"),
        ("a local model", "local-model.bin"),
        ("row hashes", "privacy-budget/*.spent"),
    ]:
        paths = tmp_path.glob(f"banks/*/state/{pattern}")
        assert any(name in detector.find_leaks(path.read_bytes()) for path in paths)


@pytest.mark.parametrize("format_index", range(4))
def test_detector_finds_one_row_or_one_batch_of_labels(format_index):
    generator = torch.Generator().manual_seed(0)
    rows, noise = torch.randn(2, 100, 26, generator=generator)
    labels = (torch.rand(128, generator=generator) < 0.125).float()
    detector = LeakDetector({"rows": encode_tensor(rows)})
    padding = encode_tensor(noise)[format_index] + b"x"

    assert detector.find_leaks(padding) == set()
    assert detector.find_leaks(padding + encode_tensor(rows[7])[format_index]) == {"rows"}
    assert detector.find_leaks(padding + encode_tensor(labels)[format_index]) == {"labels"}


def test_detector_finds_any_31_bytes_of_a_raw_row_and_not_four_equal_integers():
    row = b"40,56,224,259.17,2026-03-18 13:59:53,atm,4121,US,debit,pin,en,classic,2395.21,4700,0"
    detector = LeakDetector({"rows": [row]})

    assert detector.find_leaks(b64encode(b"40,56,224,252,287,306,317,323")) == set()
    for start in range(len(row) - 30):
        leak = row[start : start + 31]
        for data in (leak, b64encode(leak), b64encode(b"x" + leak), b64encode(b"xx" + leak)):
            assert detector.find_leaks(data) == {"rows"}


def test_detector_finds_labels_beside_expert_weights_of_zeros_and_ones():
    expert = Expert(torch.tensor([[0, 1]] * 16).half(), biases=torch.zeros(2).half())
    secrets = {"a seed": [bytes(range(32))]}
    detector = LeakDetector(secrets, [torch.cat([expert.biases, expert.weights.flatten()])])
    sorted_one_hot_labels = torch.tensor([[1, 0]] * 112 + [[0, 1]] * 16)

    assert LeakDetector(secrets).find_leaks(expert.to_bytes()) == {"labels"}
    assert detector.find_leaks(expert.to_bytes()) == set()
    for labels in encode_tensor(sorted_one_hot_labels):
        assert detector.find_leaks(expert.to_bytes() + labels) == {"labels"}
