"""Replica and bank processes that compute on a GPU."""

import json

import pytest

from tests.support.commands import run_command
from tests.support.devices import requires_cuda


@requires_cuda
@pytest.mark.parametrize("preset", ["small", "routed"])
def test_ring_trains_and_vets_on_cuda(preset, tmp_path):
    options = f"--model {preset} --banks 3 --replicas 1 --rows 500 --device cuda --bank-device cuda"
    turns = "--steps 4 --batch-rows 64 --micro-batches 2 --turns 2 --warmup-turns 1"

    output = run_command("bench", "ring", *options.split(), *turns.split(), cwd=tmp_path)
    result = json.loads(output.splitlines()[0])

    assert (result["turn_count"], result["rows_per_turn"]) == (2, 256)
