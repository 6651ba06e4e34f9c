"""Linear falls back silently if PyTorch drops the private oneDNN operator, so this detects it."""

import torch

from ringvet.model.linear import Linear


def test_large_float32_product_uses_onednn():
    outputs = Linear(128, 192)(torch.randn(256, 128))

    assert outputs.grad_fn.name() == "_OneDnnLinearBackward"
