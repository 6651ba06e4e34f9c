"""What happens when a dependency lacks an entry point that it does not promise."""

import os
import platform
import subprocess
import sys
from unittest.mock import Mock

import pytest
import torch

from ringvet.errors import RingvetError
from ringvet.model import linear, thread_team
from ringvet.model.sessions.optimizer import verify_adam_kernel

APPLY_LARGE_DELTA = """
import torch
from ringvet.model.codec import delta
from ringvet.model.weights import WEIGHTS_DTYPE

values = torch.randn(delta.MIN_COMPILED_PARAMETER_COUNT, generator=torch.Generator().manual_seed(0))
parent, update = values.to(WEIGHTS_DTYPE), delta.encode_delta(values.flip(0))
actual = delta.apply_delta(parent, update)
delta.MIN_COMPILED_PARAMETER_COUNT += 1
assert torch.equal(actual, delta.apply_delta(parent, update))
"""


@pytest.mark.parametrize("variable", ["NUMBA_CPU_NAME=generic", "NUMBA_ENABLE_AVX=0"])
def test_delta_is_applied_whatever_target_numba_compiles_for(variable):
    environment = os.environ | dict([variable.split("=")])

    assert (
        subprocess.run([sys.executable, "-c", APPLY_LARGE_DELTA], env=environment).returncode == 0
    )


@pytest.mark.skipif(platform.machine() != "x86_64", reason="other builds may lack them")
def test_installed_torch_has_the_fast_entry_points():
    assert linear.has_onednn() and thread_team._HAS_TEAM


@pytest.mark.parametrize(
    "operator", [Mock(side_effect=AttributeError), Mock(return_value=torch.zeros(1, 2))]
)
def test_linear_layer_works_without_onednn(monkeypatch, operator):
    monkeypatch.setattr(linear, "_call_onednn", operator)
    monkeypatch.setattr(linear, "has_onednn", linear.has_onednn.__wrapped__)
    inputs, weight = torch.randn(2, 200, 200, generator=torch.Generator().manual_seed(0))
    expected = torch.nn.functional.linear(inputs, weight)

    with torch.no_grad():
        assert torch.equal(linear.apply_linear(inputs, weight), expected)
        assert torch.equal(linear.run_onednn(inputs, weight, None, "relu"), expected.relu())


def test_tasks_run_without_libgomp(monkeypatch):
    monkeypatch.setattr(thread_team, "_HAS_TEAM", False)
    monkeypatch.setattr(thread_team, "_TORCH_LIBRARY", None)
    monkeypatch.setattr(torch, "get_num_threads", lambda: 4)

    assert thread_team.map_in_team(abs, [-1, 2, -3]) == [1, 2, 3]


@pytest.mark.parametrize("kernel", [Mock(side_effect=TypeError), Mock()])
def test_changed_adam_kernel_is_a_named_error(monkeypatch, kernel):
    verify_adam_kernel()
    monkeypatch.setattr(torch, "_fused_adamw_", kernel)

    with pytest.raises(RingvetError, match="_fused_adamw_ is missing or has changed"):
        verify_adam_kernel()
