"""S19: ordinary PyTorch layers work in every part of a ring, or are refused by name."""

from dataclasses import replace

import pytest
import torch
from torch import nn

from ringvet.data.schema import NumericColumn, Schema
from ringvet.model.backbone import load_scoring_backbone
from ringvet.model.config import MODEL_PRESETS
from ringvet.model.end_layers import EndLayers
from ringvet.model.export import export_model, load_model
from ringvet.model.factory import TRUSTED_FACTORY_VARIABLE, ModelFactory, ModelFactoryError
from ringvet.model.layer_checks import check_custom_layers
from ringvet.model.weights import create_initial_weights
from ringvet.simulation.attacks.in_process_run import create_planned_ring
from tests.known_issues.rings import plan_ring


class InPlaceTailFactory(ModelFactory):
    def create_tail(self):
        return nn.Sequential(nn.LeakyReLU(inplace=True), super().create_tail())


class TiedHeadFactory(ModelFactory):
    def create_head(self, feature_count):
        layer = nn.Linear(self.config.input_width, self.config.input_width)
        return nn.Sequential(super().create_head(feature_count), layer, layer)


class DropoutHeadFactory(ModelFactory):
    def create_head(self, feature_count):
        normalization = nn.BatchNorm1d(self.config.input_width)
        return nn.Sequential(nn.Dropout(0.3), super().create_head(feature_count), normalization)


class InPlaceBackboneFactory(ModelFactory):
    def create_backbone(self):
        return nn.Sequential(nn.ReLU(inplace=True), super().create_backbone())


class UnsavedProjection(nn.Module):
    def __init__(self, *shape):
        super().__init__()
        self.projection = torch.randn(shape)

    def forward(self, values):
        return values @ self.projection


class UnsavedHeadFactory(ModelFactory):
    def create_head(self, feature_count):
        return UnsavedProjection(feature_count, self.config.input_width)


class UnsavedTailFactory(ModelFactory):
    def create_tail(self):
        return UnsavedProjection(self.config.output_width, 1)


def create_config(monkeypatch, factory):
    monkeypatch.setenv(TRUSTED_FACTORY_VARIABLE, name := f"{__name__}:{factory.__name__}")
    return MODEL_PRESETS["tiny"].model_copy(update={"factory": name})


def train_first_turn(config):
    """Return the end layers with which the bank of the first accepted turn then vets."""
    plan = plan_ring(step_count=4, bank_count=4)
    check_custom_layers(config, plan.settings.data_schema.level_counts)
    settings = plan.settings.model_copy(update={"model": config})
    ring = create_planned_ring(replace(plan, settings=settings))
    while not ring.state.tip.bank:
        assert ring.run_step()
    return ring.get_end_layers(ring.state.tip.bank)


@pytest.mark.parametrize("factory", [InPlaceTailFactory, TiedHeadFactory, DropoutHeadFactory])
def test_layers_train_and_then_vet_in_eval_mode(monkeypatch, factory):
    end_layers = train_first_turn(create_config(monkeypatch, factory))
    assert not any(module.training for module in end_layers.modules())


@pytest.mark.parametrize("factory", [InPlaceTailFactory, TiedHeadFactory, DropoutHeadFactory])
def test_export_has_the_logits_of_the_layers(tmp_path, monkeypatch, factory):
    config = create_config(monkeypatch, factory)
    schema = Schema(label="y", columns=(NumericColumn(name="amount"),))
    end_layers = EndLayers(config, schema.level_counts, b"seed").eval()
    weights, rows = create_initial_weights(config, 0), torch.linspace(-2, 2, 5)[:, None]

    export_model(tmp_path, config, schema, weights, end_layers, {})

    expected = end_layers(load_scoring_backbone(config, weights), rows)
    torch.testing.assert_close(load_model(tmp_path).compute_logits(rows), expected)


def test_turn_runs_in_training_mode(monkeypatch):
    end_layers = train_first_turn(create_config(monkeypatch, DropoutHeadFactory))
    assert end_layers.head[-1].num_batches_tracked >= 4


@pytest.mark.parametrize(
    ("factory", "message"),
    [
        (UnsavedHeadFactory, "the head returns other values after it is saved"),
        (UnsavedTailFactory, "the tail returns other values after it is saved"),
        (InPlaceBackboneFactory, "the backbone fails: .* in-place"),
    ],
)
def test_unusable_layers_are_refused_before_a_run(monkeypatch, factory, message):
    with pytest.raises(ModelFactoryError, match=message):
        check_custom_layers(create_config(monkeypatch, factory), [0, 0, 5])
