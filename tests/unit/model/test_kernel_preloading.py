"""The process that runs the backbone's steps loads their kernels before its first turn."""

from unittest.mock import Mock

import pytest

from ringvet.model.config import MODEL_PRESETS
from ringvet.model.schedule import TrainingConfig
from ringvet.model.sessions.kernel_choice import KernelChoice
from ringvet.model.sessions.preloading import load_step_kernels


@pytest.mark.parametrize(
    ("is_bank", "is_local", "expected_count"),
    [(False, False, 1), (True, False, 0), (False, True, 0), (True, True, 1)],
)
def test_only_the_trainer_of_the_backbone_loads_its_kernels(
    monkeypatch, is_bank, is_local, expected_count
):
    monkeypatch.setattr(KernelChoice, "load_kernels", load_kernels := Mock())
    model = MODEL_PRESETS["routed"]
    load_step_kernels(model, TrainingConfig(), "cpu", is_bank=is_bank, is_local=is_local)
    assert load_kernels.call_count == expected_count
