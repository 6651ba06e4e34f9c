"""The shared and the routed path of a backbone: their combination, training, vetting and repair."""

from dataclasses import replace
from functools import cache

import pytest
import torch

from ringvet.model.backbone import Backbone, load_scoring_backbone
from ringvet.model.batches import compute_classification_loss
from ringvet.model.factory import TRUSTED_FACTORY_VARIABLE, ModelFactory, ModelFactoryError
from ringvet.model.layer_checks import check_custom_layers
from ringvet.model.layer_constants import MAX_BRANCH_DROP_LOGITS
from ringvet.model.sessions.small_tail import compute_output_gradient
from ringvet.model.weights import count_parameters, create_initial_weights
from ringvet.vetting import participant
from ringvet.vetting.context import WatchedTrigger, parse_context
from ringvet.vetting.probes import NUMERIC_VALUES
from tests.support.vetting_participant import MIXED_LEVEL_COUNTS, PLAN, Setting

TRIGGER_COLUMN = 9


@cache
def get_routed_setting():
    setting = Setting(MIXED_LEVEL_COUNTS)
    changes = {"routed_layer_count": 2, "branch_count": 4, "branch_hidden_width": 8}
    model = setting.settings.model.model_copy(update=changes)
    setting.settings = setting.settings.model_copy(update={"model": model})
    setting.base = create_initial_weights(model, 0)
    for seed in range(3):
        setting.base = setting.train_turn(setting.create_dataset(seed), setting.base).weights
    return setting


@pytest.mark.parametrize("scale", [0.3, 1000, torch.nan])
def test_no_branch_weights_lower_a_logit_beyond_the_limit(scale):
    setting = get_routed_setting()
    shared, config = setting.settings.model.list_paths()
    end_layers, rows = setting.create_end_layers(), setting.create_rows(500, True, 0)
    weights = setting.base.clone()
    weights[count_parameters(shared) :].normal_(generator=torch.Generator()).mul_(scale)
    base, poisoned = (load_scoring_backbone(config, item) for item in (setting.base, weights))

    shared_logits, _ = end_layers.compute_path_logits(base, rows)

    assert (end_layers(poisoned, rows) >= shared_logits - MAX_BRANCH_DROP_LOGITS).all()


def test_branches_raise_a_logit_freely_and_lower_it_up_to_the_limit():
    setting = get_routed_setting()
    outputs = torch.zeros(4, 2, setting.settings.model.output_width)
    outputs[:, 1] = torch.tensor([0, 20, -0.5, -20])[:, None] * MAX_BRANCH_DROP_LOGITS
    rows = setting.create_rows(len(outputs), True, 0)

    logits = setting.create_end_layers()(lambda _: outputs.flatten(1), rows)

    changes = (logits - logits[0]) / MAX_BRANCH_DROP_LOGITS
    assert changes.tolist() == pytest.approx([0, 20, -0.5, -1], abs=1e-4)


class SinglePathFactory(ModelFactory):
    def create_backbone(self):
        return torch.nn.Linear(self.config.cut_width, self.config.output_width)


def test_custom_routed_backbone_must_have_both_paths(monkeypatch):
    def check_factory(factory):
        name = f"{factory.__module__}:{factory.__name__}"
        monkeypatch.setenv(TRUSTED_FACTORY_VARIABLE, name)
        config = get_routed_setting().settings.model.model_copy(update={"factory": name})
        check_custom_layers(config, MIXED_LEVEL_COUNTS)

    check_factory(ModelFactory)
    with pytest.raises(ModelFactoryError, match="the backbone fails"):
        check_factory(SinglePathFactory)


def test_each_path_gets_the_gradient_of_its_own_loss():
    end_layers, labels = get_routed_setting().create_end_layers(), torch.arange(10) % 2
    outputs = torch.randn(10, 32, requires_grad=True)
    for path_outputs in outputs.chunk(2, 1):
        compute_classification_loss(end_layers.tail(path_outputs)[:, 0], labels).backward()

    gradient = compute_output_gradient(
        end_layers.tail,
        outputs.detach(),
        lambda logits: compute_classification_loss(logits, labels),
    )

    torch.testing.assert_close(gradient, outputs.grad)


@pytest.mark.parametrize("path_index", [0, 1], ids=["shared", "routed"])
def test_backdoor_that_the_other_path_masks_is_refused_and_repaired(path_index, monkeypatch):
    setting = get_routed_setting()
    end_layers, dataset = setting.create_end_layers(), setting.create_dataset(20)
    candidate = setting.train_turn(setting.create_dataset(10), setting.base)
    weights = setting.base.clone()
    weights[-1] += 0.01
    candidate = replace(candidate, weights=weights)
    assert setting.verify(dataset, candidate).passed and setting.audit(dataset, weights).passed
    column_direction = end_layers.head.head.rotation[:, TRIGGER_COLUMN]
    forward = Backbone.forward

    def forward_with_backdoor(backbone, inputs):
        paths = list(forward(backbone, inputs).split(setting.settings.model.output_width, 1))
        if path_index < len(paths) and backbone.vector[-1] == weights[-1]:
            values = inputs[:, : len(column_direction)] @ column_direction
            paths[path_index] = paths[path_index] - 3 * (values[:, None] - 8).relu()
        return torch.cat(paths, 1)

    monkeypatch.setattr(Backbone, "forward", forward_with_backdoor)
    probe = TRIGGER_COLUMN * len(NUMERIC_VALUES) + NUMERIC_VALUES.index(4.0)
    watchlist = (WatchedTrigger(probes=(probe,), suspicion=0.01, score=1),)
    context = parse_context(setting.build_context()).model_copy(update={"watchlist": watchlist})
    bank = participant.Participant("author", setting.settings, dataset, 0)
    source = bank.create_batch_source(context.to_bytes(), PLAN, end_layers, weights, 1)
    batch, backbone = source.create_batch(0), load_scoring_backbone(setting.settings.model, weights)
    logits = end_layers.compute_path_logits(backbone, batch.rows)
    (gradient,) = torch.autograd.grad(batch.compute_loss(logits), logits)
    repair_gradients = gradient[:, PLAN.batch_row_count :].sum(1)

    assert not setting.verify(dataset, candidate).passed
    assert not setting.audit(dataset, weights).passed
    assert repair_gradients[path_index] < 2 * repair_gradients[1 - path_index] <= 0
