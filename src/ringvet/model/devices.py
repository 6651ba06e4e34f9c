"""Selection of the device and the floating-point type that the backbone runs in."""

import torch

from ringvet.errors import RingvetError
from ringvet.model.config import ModelConfig

MIN_BFLOAT16_CUDA_CAPABILITY = (8, 0)


class DeviceUnavailableError(RingvetError):
    """The configured device does not exist on this machine."""


def parse_device(name: str | torch.device) -> torch.device:
    """Return the device called name; "auto" is the first CUDA device if any, else the CPU."""
    if name == "auto":
        return torch.device("cuda" if torch.cuda.is_available() else "cpu")
    try:
        device = torch.device(name)
    except RuntimeError as error:
        raise DeviceUnavailableError(
            f'device "{name}" is not valid. Use "cpu", "cuda", "cuda:N" or "auto".'
        ) from error
    if device.type == "cuda" and (device.index or 0) >= torch.cuda.device_count():
        raise DeviceUnavailableError(
            f'device "{name}": PyTorch {torch.__version__} finds {torch.cuda.device_count()} '
            'CUDA devices. Install a CUDA build of PyTorch, or use device "cpu".'
        )
    return device


def has_native_bfloat16(device: torch.device) -> bool:
    """Return whether device has bfloat16 matrix instructions. Emulation is slower than float32."""
    if device.type == "cuda":
        return torch.cuda.get_device_capability(device) >= MIN_BFLOAT16_CUDA_CAPABILITY
    capabilities = torch.cpu.get_capabilities()
    return any(capabilities.get(name) for name in ("avx512_bf16", "amx_bf16"))


def choose_compute_dtype(config: ModelConfig, device: torch.device) -> torch.dtype:
    """Return the type of the backbone's activations and working parameters on device."""
    if config.mixed_precision and has_native_bfloat16(device):
        return torch.bfloat16
    return torch.float32
