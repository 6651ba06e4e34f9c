"""A linear layer that multiplies float32 matrices with oneDNN on the CPU.

PyTorch sends them to MKL, which does not use AVX-512 on AMD processors. oneDNN is 2.5 times
as fast there.
"""

import os
from functools import cache
from typing import Any, Literal

import torch
from torch import Tensor, nn

# Below this many multiplications, oneDNN's call overhead exceeds its gain.
_MIN_MULTIPLICATION_COUNT = 2_000_000
KERNEL_CACHE_CAPACITY = 64


def limit_kernel_caches() -> None:
    """Call before the first product. PyTorch and oneDNN each cache 1,024 kernels by default.

    A kernel takes about 0.6 MB, and each row count has its own, so verdicts and audits would fill
    a gigabyte with kernels that they use once.
    """
    for name in ("LRU_CACHE_CAPACITY", "ONEDNN_PRIMITIVE_CACHE_CAPACITY"):
        os.environ.setdefault(name, str(KERNEL_CACHE_CAPACITY))


def _prefers_onednn(inputs: Tensor, weight: Tensor) -> bool:
    return (
        inputs.is_cpu
        and inputs.dtype == torch.float32
        and inputs.numel() * len(weight) >= _MIN_MULTIPLICATION_COUNT
    )


@cache
def has_fast_mkl() -> bool:
    """Return whether MKL uses the processor's widest vectors. Only AMD's have SSE4a."""
    capabilities = torch.cpu.get_capabilities()
    is_limited = capabilities.get("sse4a") and capabilities.get("avx512_f")
    return bool(torch.backends.mkl.is_available() and not is_limited)  # type: ignore[no-untyped-call]


def _call_onednn(inputs: Tensor, weight: Tensor, bias: Tensor | None, activation: str) -> Tensor:
    operator = torch.ops.mkldnn._linear_pointwise.default
    outputs: Tensor = operator(inputs, weight, bias, activation, [], "")
    return outputs


@cache
def has_onednn() -> bool:
    """Return whether the operator works. It is private, and absent from builds without oneDNN."""
    inputs, weight = torch.tensor([[1.0, 2.0]]), torch.tensor([[3.0, 4.0], [-5.0, 1.0]])
    try:
        return _call_onednn(inputs, weight, torch.ones(2), "relu").tolist() == [[12.0, 0.0]]
    except (AttributeError, RuntimeError):
        return False


def run_onednn(
    inputs: Tensor,
    weight: Tensor,
    bias: Tensor | None,
    activation: Literal["none", "relu"] = "none",
) -> Tensor:
    """Return activation(inputs @ weight.T + bias). Call it without autograd."""
    if has_onednn():
        return _call_onednn(inputs, weight, bias, activation)
    outputs = nn.functional.linear(inputs, weight, bias)
    return outputs.relu_() if activation == "relu" else outputs


class _OneDnnLinear(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, inputs: Tensor, weight: Tensor, bias: Tensor | None) -> Any:
        inputs = inputs.contiguous()  # With AVX2, a strided weight takes far longer.
        context.save_for_backward(inputs, weight)
        return run_onednn(inputs, weight, bias)

    @staticmethod
    def backward(context: Any, *output_gradients: Tensor) -> tuple[Tensor | None, ...]:
        inputs, weight = context.saved_tensors
        needs_inputs, needs_weight, needs_bias = context.needs_input_grad
        gradient = output_gradients[0].contiguous()
        return (
            apply_linear(gradient, weight.T) if needs_inputs else None,
            apply_linear(gradient.T, inputs.T) if needs_weight else None,
            gradient.sum(0) if needs_bias else None,
        )


def apply_linear(inputs: Tensor, weight: Tensor, bias: Tensor | None = None) -> Tensor:
    """Return inputs @ weight.T + bias through the fastest available library."""
    if not _prefers_onednn(inputs, weight):
        return nn.functional.linear(inputs, weight, bias)
    if not torch.is_grad_enabled():
        return run_onednn(inputs, weight, bias)
    if weight.requires_grad and has_fast_mkl():  # oneDNN would copy the transposed operands.
        return nn.functional.linear(inputs, weight, bias)
    if inputs.dim() != 2:
        return apply_linear(inputs.flatten(0, -2), weight, bias).view(*inputs.shape[:-1], -1)
    outputs: Tensor = _OneDnnLinear.apply(inputs, weight, bias)  # type: ignore[no-untyped-call]
    return outputs


class Linear(nn.Linear):
    """A drop-in replacement for torch.nn.Linear."""

    def forward(self, input: Tensor) -> Tensor:
        return apply_linear(input, self.weight, self.bias)
