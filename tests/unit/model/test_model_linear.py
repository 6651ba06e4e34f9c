"""Linear falls back silently if PyTorch drops the private oneDNN operator, so this detects it."""

import pytest
import torch

from ringvet.model.linear import Linear


@pytest.mark.parametrize(
    ("has_fast_mkl", "expected_name"), [(False, "_OneDnnLinearBackward"), (True, "AddmmBackward0")]
)
def test_large_float32_product_uses_the_faster_library(monkeypatch, has_fast_mkl, expected_name):
    monkeypatch.setattr("ringvet.model.linear.has_fast_mkl", lambda: has_fast_mkl)
    torch.manual_seed(0)
    layer, rows = Linear(128, 192), torch.randn(256, 130, requires_grad=True)

    outputs = layer(rows[:, 2:])

    assert outputs.grad_fn.name() == expected_name
    expected = rows[:, 2:] @ layer.weight.T + layer.bias
    actual_gradients, expected_gradients = (
        torch.autograd.grad(item.square().mean(), [rows, *layer.parameters()])
        for item in (outputs, expected)
    )
    torch.testing.assert_close(actual_gradients, expected_gradients, rtol=1e-4, atol=1e-8)
