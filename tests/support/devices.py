"""Selects the tests that need a GPU. `pytest -k cuda` runs them."""

import pytest
import torch

requires_cuda = pytest.mark.skipif(not torch.cuda.is_available(), reason="no CUDA device")
