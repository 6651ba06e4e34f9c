"""The choice of a device and of the floating-point type on it."""

import pytest
import torch

from ringvet.model.config import MODEL_PRESETS
from ringvet.model.devices import DeviceUnavailableError, choose_compute_dtype, parse_device


def test_cuda_index_beyond_the_device_count_is_refused():
    device_count = torch.cuda.device_count()

    with pytest.raises(DeviceUnavailableError, match=f"finds {device_count} CUDA devices"):
        parse_device(f"cuda:{device_count}")


def test_compute_dtype_follows_the_configured_cuda_device(monkeypatch):
    capabilities = {torch.device("cuda:0"): (7, 5), torch.device("cuda:1"): (8, 0)}
    monkeypatch.setattr(torch.cuda, "get_device_capability", capabilities.get)

    dtypes = [choose_compute_dtype(MODEL_PRESETS["full"], device) for device in capabilities]

    assert dtypes == [torch.float32, torch.bfloat16]
