"""A routed verdict and repair rows wait for no OpenMP team, and depend on no thread count."""

from functools import partial

import pytest
import torch

from ringvet.data.dataset import Dataset
from ringvet.model import frozen_backbone
from ringvet.model.codec import delta
from ringvet.model.config import ModelConfig
from ringvet.model.end_layers import EndLayers
from ringvet.model.kernels import workers
from ringvet.model.layer_constants import DETECTOR_OFFSET
from ringvet.model.schedule import plan_turn
from ringvet.model.thread_team import get_dedicated_thread_count
from ringvet.model.weights import create_initial_weights
from ringvet.vetting.context import WatchedTrigger
from ringvet.vetting.participant import Candidate, Participant
from tests.support.vetting_policy import SCHEMA, SETTINGS, TRIGGER, build_context

MODEL = ModelConfig(
    input_width=32,
    width=64,
    hidden_width=64,
    block_count=1,
    routed_layer_count=2,
    branch_count=4,
    branch_hidden_width=64,
)


def test_routed_kernels_run_on_dedicated_threads_with_the_same_results(monkeypatch, request):
    monkeypatch.setattr(delta, "MIN_COMPILED_PARAMETER_COUNT", 0)
    request.addfinalizer(partial(torch.set_num_threads, torch.get_num_threads()))
    settings = SETTINGS.model_copy(update={"model": MODEL})
    rows = torch.randn(2000, len(SCHEMA.columns), generator=torch.Generator().manual_seed(0))
    dataset = Dataset.from_tensors(rows, rows[:, -1] > 1)
    parent, weights = (create_initial_weights(MODEL, seed) for seed in (0, 1))
    watchlist = (WatchedTrigger(probes=TRIGGER, suspicion=1.0, score=9.0),)
    context = build_context([]).model_copy(update={"watchlist": watchlist}).to_bytes()
    end_layers = EndLayers(MODEL, SCHEMA.level_counts, b"secret")
    end_layers.tail.log_priors.data += DETECTOR_OFFSET  # Only caught fraud is repaired.
    plan = plan_turn(settings.training, 0, None, len(rows))
    forward, dedicated_counts = frozen_backbone._FrozenRoutedLayer.forward, []

    def record_forward(*arguments):
        dedicated_counts.append(get_dedicated_thread_count())
        return forward(*arguments)

    monkeypatch.setattr(frozen_backbone._FrozenRoutedLayer, "forward", record_forward)

    def verify_and_repair(thread_count):
        torch.set_num_threads(thread_count)
        dedicated_counts.clear()
        bank = Participant("bank", settings, dataset, seed=0)
        candidate = Candidate(1, "author", "parent", parent, weights, None, None)
        report = bank.verify(context, end_layers, candidate)
        batch = bank.create_batch_source(context, plan, end_layers, weights, 2).create_batch(0)
        return report, batch.rows

    expected_report, expected_rows = verify_and_repair(1)
    report, batch_rows = verify_and_repair(3)

    assert set(dedicated_counts) == {3}
    assert workers.get_pool_state(0)[workers._IS_PARKED]
    assert report.score == pytest.approx(expected_report.score, rel=1e-3)
    assert len(batch_rows) > plan.batch_row_count
    torch.testing.assert_close(batch_rows, expected_rows, equal_nan=True)
