"""The deferred updates of branches."""

import pytest
import torch
from torch.nn.utils import parameters_to_vector

from ringvet.model.backbone import Backbone
from ringvet.model.config import MODEL_PRESETS
from ringvet.model.sessions.backbone_optimizer import BRANCH_UPDATE_INTERVAL, BackboneOptimizer
from ringvet.model.sessions.optimizer import BETAS
from ringvet.model.weights import create_initial_weights

CONFIG = MODEL_PRESETS["tiny"].model_copy(
    update={"routed_layer_count": 2, "branch_count": 8, "branch_hidden_width": 8}
)
BASE = create_initial_weights(CONFIG, seed=0) + 0.01


@pytest.fixture(params=[torch.float32, torch.bfloat16], ids=str)
def backbone(request):
    return Backbone(CONFIG, torch.empty_like(BASE, dtype=request.param), requires_grad=True)


@pytest.fixture
def optimizer(backbone):
    optimizer = BackboneOptimizer(backbone, epsilon=1e-8)
    optimizer.start_turn(BASE, BETAS, weight_decay=0, step_row_count=16_000)
    return optimizer


def train_step(backbone, optimizer, branches):
    rows = torch.randn(32, CONFIG.cut_width, generator=torch.Generator().manual_seed(0))
    rows[:, CONFIG.input_width :] = torch.tensor(branches).repeat(32)[:32, None]
    optimizer.add_gradients(torch.autograd.grad(backbone(rows).sum(), optimizer.shared_parameters))
    optimizer.take_step(learning_rate=0.01, micro_batch_count=1)
    optimizer.update_branches()


def find_changed_matrices(update):
    """Return a boolean for each routed parameter and branch."""
    layers = Backbone(CONFIG, update).layers.routed
    return torch.stack([parameter.flatten(1).any(1) for parameter in layers.parameters()])


def test_each_step_updates_an_equal_share_of_the_matrices(backbone, optimizer):
    changes = []
    for _ in range(BRANCH_UPDATE_INTERVAL):
        previous = parameters_to_vector(backbone.parameters()).detach()
        train_step(backbone, optimizer, branches=range(8))
        changes.append(find_changed_matrices(backbone.vector - previous))

    assert {int(change.sum()) for change in changes} == {32 // BRANCH_UPDATE_INTERVAL}
    assert (sum(changes) == 1).all()


def test_update_includes_the_gradients_that_were_still_pending(backbone, optimizer):
    train_step(backbone, optimizer, branches=[2, 7])

    changed = find_changed_matrices(optimizer.compute_update(BASE))

    assert changed.tolist() == 4 * [[index in (2, 7) for index in range(8)]]


def test_pending_gradients_of_an_abandoned_turn_are_discarded(backbone, optimizer):
    train_step(backbone, optimizer, branches=[1])
    expected = optimizer.compute_update(BASE).clone()
    optimizer.start_turn(BASE, BETAS, weight_decay=0, step_row_count=16_000)
    train_step(backbone, optimizer, branches=range(8))
    optimizer.add_gradients([torch.ones_like(item) for item in optimizer.shared_parameters])

    optimizer.start_turn(BASE, BETAS, weight_decay=0, step_row_count=16_000)
    train_step(backbone, optimizer, branches=[1])

    assert torch.equal(optimizer.compute_update(BASE), expected)


@pytest.mark.parametrize(("step_row_count", "expected_ratio"), [(1000, 0.25), (4000, 1)])
def test_small_batch_lowers_only_the_learning_rate_of_branches(
    backbone, optimizer, step_row_count, expected_ratio
):
    def measure_update():
        train_step(backbone, optimizer, branches=range(8))
        layers = Backbone(CONFIG, optimizer.compute_update(BASE)).layers
        parts = layers.shared, layers.routed
        return [float(parameters_to_vector(part.parameters()).norm()) for part in parts]

    shared_norm, branch_norm = measure_update()
    optimizer.start_turn(BASE, BETAS, weight_decay=0, step_row_count=step_row_count)

    assert measure_update() == pytest.approx([shared_norm, expected_ratio * branch_norm], rel=1e-3)
