import json

import torch
from typer.testing import CliRunner

from ringvet.bench import commands as bench
from ringvet.model.config import MODEL_PRESETS


def test_each_backbone_learns_and_the_routed_one_is_balanced(monkeypatch):
    sizes = {"width": 64, "hidden_width": 32, "branch_hidden_width": 32, "branch_count": 8}
    monkeypatch.setitem(MODEL_PRESETS, "routed", MODEL_PRESETS["routed"].model_copy(update=sizes))
    monkeypatch.setattr("ringvet.bench.backbones.TEST_ROW_COUNT", 10_000)
    arguments = "backbones --data segments --banks 4 --rows 5000 --turns 10 --steps 32"
    models = "--model small --model active --model routed"
    thread_count = torch.get_num_threads()

    result = CliRunner().invoke(bench.app, f"{arguments} {models}", catch_exceptions=False)

    torch.set_num_threads(thread_count)
    small, active, routed = map(json.loads, result.stdout.splitlines())
    assert min(item["pr_auc"] for item in (small, active, routed)) > 0.3
    assert 0.95 < active["parameter_count"] / routed["active_parameter_count"] < 1.05
    assert 0.25 < routed["min_branch_load"] < 1
