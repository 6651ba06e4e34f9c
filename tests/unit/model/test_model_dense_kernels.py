"""The kernels of the dense layers against PyTorch."""

from functools import partial

import pytest
import torch

from ringvet.model.backbone import Backbone
from ringvet.model.config import MODEL_PRESETS
from ringvet.model.kernels.products import HAS_FAST_BFLOAT16, MAX_CODE, find_instruction_set
from ringvet.model.linear import Linear
from ringvet.model.schedule import TrainingConfig, plan_turn
from ringvet.model.sessions import BackboneTrainer
from ringvet.model.sessions.kernel_choice import choose_kernels
from ringvet.model.weights import create_initial_weights

pytestmark = pytest.mark.skipif(not find_instruction_set(), reason="needs AVX2 or VNNI")

CONFIG = MODEL_PRESETS["small"]
UNEVEN_CONFIG = CONFIG.model_copy(
    update={"input_width": 32, "width": 96, "hidden_width": 160, "output_width": 48}
)
# Branches are zero before training, so their int8 rounding changes no result.
ROUTED_CONFIG = MODEL_PRESETS["routed"].model_copy(
    update={"branch_count": 2, "branch_hidden_width": 32}
)
SCREENED_ROW_COUNT = 8000


@pytest.fixture(autouse=True)
def restore_thread_count(request):
    request.addfinalizer(partial(torch.set_num_threads, torch.get_num_threads()))
    torch.manual_seed(0)


def start_trainer(config=CONFIG, batch_row_count=128, trainer=None):
    trainer = trainer or BackboneTrainer(config)
    plan = plan_turn(TrainingConfig(batch_row_count=batch_row_count), 0, None, 0)
    trainer.start_session(create_initial_weights(config, seed=0), plan)
    return trainer


def run_passes(trainer, batches, output_gradients):
    """Return the outputs, the rows' gradient and the shared parameters' gradient."""
    outputs = [trainer.compute_outputs([rows])[0] for rows in batches]
    assert not outputs[0].requires_grad
    gradients = trainer.add_gradients(batches, outputs, output_gradients)
    (total,), trainer.optimizer._sums = trainer.optimizer._sums, ()
    return torch.cat(outputs), torch.cat(list(gradients)), total


@pytest.mark.parametrize("config", [CONFIG, UNEVEN_CONFIG, ROUTED_CONFIG])
@pytest.mark.parametrize("row_counts", [[1], [127], [257, 33]])
@pytest.mark.parametrize("scale", [1, 30])
def test_backbone_matches_float64(config, row_counts, scale):
    trainer = start_trainer(config)
    reference = Backbone(config, trainer.backbone.vector.double(), requires_grad=True)
    rows = scale * torch.randn(sum(row_counts), config.cut_width + 3)[:, 1:-2]
    gradient = torch.randn(len(rows), 2 * config.output_cut_width)[:, ::2]

    results = run_passes(trainer, rows.split(row_counts), gradient.split(row_counts))

    inputs, parameters = rows.double().requires_grad_(), trainer.optimizer.shared_parameters
    values = inputs[:, : config.input_width]
    outputs = reference.layers(values).repeat(1, len(config.list_paths()))
    leaves = [inputs, *list(reference.parameters())[: len(parameters)]]
    row_gradient, *gradients = torch.autograd.grad(outputs, leaves, gradient)
    expected_results = outputs, row_gradient, torch.cat([item.flatten() for item in gradients])
    for actual, expected in zip(results, expected_results, strict=True):
        assert actual.shape == expected.shape
        assert (actual - expected).norm() <= 1e-5 * scale * expected.norm()


class RoundedLinear(torch.autograd.Function):
    """A layer whose three products have operands in bfloat16."""

    @staticmethod
    def forward(context, inputs, weight, bias):
        context.operands = inputs, weight = inputs.bfloat16().float(), weight.bfloat16().float()
        return inputs @ weight.T + bias

    @staticmethod
    def backward(context, gradient):
        (inputs, weight), gradient = context.operands, gradient.bfloat16().float()
        return gradient @ weight, gradient.T @ inputs, gradient.sum(0)


def apply_rounded_layer(layer, inputs):
    return RoundedLinear.apply(inputs, layer.weight, layer.bias)


@pytest.mark.skipif(not HAS_FAST_BFLOAT16, reason="needs AMD's bfloat16 instructions")
@pytest.mark.parametrize("changes", [{}, {"width": 96, "hidden_width": 160, "block_count": 2}])
@pytest.mark.parametrize("row_count", [9, 127, 301])
def test_turn_that_screens_rows_rounds_only_the_operands_to_bfloat16(changes, row_count):
    config = ROUTED_CONFIG.model_copy(update=changes)
    trainer, parameters = start_trainer(config, SCREENED_ROW_COUNT), []
    # The kernels round ties away from zero, and PyTorch to even. This leaves no ties.
    for parameter in trainer.optimizer.shared_parameters:
        parameter.data.view(torch.int32).bitwise_or_(1)
    reference = Backbone(config, trainer.backbone.vector.clone(), requires_grad=True)
    for layer in filter(lambda module: isinstance(module, Linear), reference.modules()):
        layer.forward = partial(apply_rounded_layer, layer)
        parameters += layer.parameters()
    rows = torch.randn(row_count, config.cut_width)
    gradient = torch.randn(row_count, config.output_cut_width)

    results = run_passes(trainer, [rows], [gradient])

    stream = reference.layers.shared(rows.requires_grad_()[:, : config.input_width])
    outputs = torch.cat([reference.layers.detectors(stream) for _ in config.list_paths()], 1)
    row_gradient, *gradients = torch.autograd.grad(outputs, [rows, *parameters], gradient)
    # In a few rows, the order of a sum changes the direction of a later rounding.
    for actual, expected in zip(results, [outputs, row_gradient], strict=False):
        assert ((actual - expected).norm(dim=1) / expected.norm(dim=1)).median() < 1e-5
    sums = results[2].split([item.numel() for item in gradients])
    for actual, expected in zip(
        [*results[:2], *sums], [outputs, row_gradient, *gradients], strict=True
    ):
        assert (actual.view_as(expected) - expected).norm() < 2**-6 * expected.norm()


@pytest.mark.parametrize("config", [CONFIG, ROUTED_CONFIG])
def test_bfloat16_needs_mixed_precision_and_ends_with_its_turn(config):
    trainer, rows, outputs = BackboneTrainer(config), torch.randn(9, config.cut_width), []
    for batch_row_count in (128, SCREENED_ROW_COUNT, 128):
        outputs += start_trainer(config, batch_row_count, trainer).compute_outputs([rows])

    assert outputs[0].equal(outputs[2])
    assert outputs[0].equal(outputs[1]) != (HAS_FAST_BFLOAT16 and config.mixed_precision)


@pytest.mark.parametrize("config", [CONFIG, ROUTED_CONFIG])
def test_results_do_not_depend_on_the_thread_count(config):
    trainer, results = start_trainer(config, SCREENED_ROW_COUNT), []
    rows, gradient = torch.randn(300, config.cut_width), torch.randn(300, config.output_cut_width)
    for thread_count in (1, 3):
        torch.set_num_threads(thread_count)
        results.append(run_passes(trainer, [rows], [gradient]))

    torch.testing.assert_close(*results, rtol=0, atol=0)


@pytest.mark.parametrize("batch_row_count", [128, SCREENED_ROW_COUNT])
def test_record_that_bypasses_the_cache_gives_the_same_results(batch_row_count, monkeypatch):
    trainer, results = start_trainer(ROUTED_CONFIG, batch_row_count), []
    rows = torch.randn(301, ROUTED_CONFIG.cut_width)
    gradient = torch.randn(len(rows), ROUTED_CONFIG.output_cut_width)
    for max_bytes in (0, 1 << 30):
        monkeypatch.setattr("ringvet.model.kernels.dense.MAX_CACHED_BYTES", max_bytes)
        results.append(run_passes(trainer, [rows], [gradient]))

    torch.testing.assert_close(*results, rtol=0, atol=0)


@pytest.mark.parametrize("config", [CONFIG, UNEVEN_CONFIG])
def test_pass_without_gradient_approximates_the_outputs_in_int8(config):
    trainer, rows = start_trainer(config), torch.randn(333, config.input_width)

    with torch.no_grad():
        (outputs,) = trainer.compute_outputs([rows])

    error = outputs - trainer.backbone(rows)
    assert 1e-4 < error.norm() / (outputs - outputs.mean()).norm() < 4 / MAX_CODE


@pytest.mark.parametrize("config", [CONFIG, UNEVEN_CONFIG])
@pytest.mark.parametrize("pipeline_depth", [1, 2])
def test_update_matches_pytorchs_adam(config, pipeline_depth):
    training, results = TrainingConfig(pipeline_depth=pipeline_depth, weight_decay=0.1), []
    for has_kernel in (True, False):
        trainer, generator = BackboneTrainer(config), torch.Generator().manual_seed(0)
        trainer.start_session(create_initial_weights(config, 0), plan_turn(training, 0, None, 0))
        optimizer, vector = trainer.optimizer, trainer.backbone.vector
        optimizer.apply_flat_gradient = optimizer.apply_flat_gradient if has_kernel else None
        for scale in (1e-3, 1, 1e-2):
            optimizer.add_gradients([scale * torch.randn(len(vector), generator=generator)])
            optimizer.take_step(learning_rate=0.5, micro_batch_count=1)
        results.append([vector, *optimizer._adam.moments.view(2, -1)])

    for actual, expected in zip(*results, strict=True):
        assert (actual - expected).abs().max() <= 1e-6 * expected.abs().max()


@pytest.mark.parametrize("has_gradient", [False, True])
def test_passes_follow_a_step_and_a_new_base(has_gradient):
    trainer, rows = start_trainer(), torch.randn(50, CONFIG.input_width)

    def compute_outputs():
        with torch.set_grad_enabled(has_gradient):
            return trainer.compute_outputs([rows])[0]

    before = compute_outputs()
    trainer.optimizer.add_gradients([torch.randn(len(trainer.backbone.vector))])
    trainer.optimizer.take_step(learning_rate=1, micro_batch_count=1)
    change = trainer.backbone(rows) - before
    assert (compute_outputs() - before - change).norm() < 0.2 * change.norm()
    trainer.preload_base(create_initial_weights(CONFIG, seed=0))
    assert compute_outputs().equal(before)


@pytest.mark.parametrize("has_gradient", [False, True])
@pytest.mark.parametrize("value", [torch.nan, torch.inf])
@pytest.mark.parametrize("config", [CONFIG, ROUTED_CONFIG])
def test_non_finite_input_reaches_the_outputs_of_its_row(config, value, has_gradient):
    trainer, rows = start_trainer(config, SCREENED_ROW_COUNT), torch.ones(3, config.cut_width)
    rows[1, 5] = value

    with torch.set_grad_enabled(has_gradient):
        assert trainer.compute_outputs([rows])[0].isfinite().all(1).tolist() == [True, False, True]


def test_wrong_shapes_are_refused():
    trainer = start_trainer()

    with pytest.raises(ValueError, match=r"\[3, 32\], expected float32 \[n, 224\]"):
        trainer.compute_outputs([torch.ones(3, 32)])
    with pytest.raises(ValueError, match="output_gradient has 2 rows, expected 3"):
        run_passes(trainer, [torch.ones(3, 224)], [torch.ones(2, 16)])


@pytest.mark.parametrize("changes", [{"input_width": 40}, {"output_width": 8}, {"width": 4096}])
def test_other_widths_stay_with_pytorch(changes):
    config = CONFIG.model_copy(update=changes)

    assert not choose_kernels(config, torch.device("cpu")).has_dense_kernels
