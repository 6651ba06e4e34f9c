"""Defences that one bank, or the size of the ring or of the schema, disables."""

from types import SimpleNamespace

import torch
from torch.overrides import TorchFunctionMode

from ringvet.data.dataset import Dataset
from ringvet.data.schema import CategoricalColumn, Schema
from ringvet.model.config import ModelConfig, choose_model_config
from ringvet.model.end_layers import EndLayers
from ringvet.model.schedule import TrainingConfig, plan_turn
from ringvet.settings import VettingConfig
from ringvet.vetting.decoding import DirectionDecoder
from ringvet.vetting.profile import BankProfile
from ringvet.vetting.public_counts import draw_public_counts
from ringvet.vetting.stream.refusal import compute_refusal_score
from ringvet.vetting.stream.state import StreamState
from tests.known_issues.marks import BROKEN_PROMISE
from tests.support.stream_moments import add_turn, create_moments, create_sparse_moments

pytestmark = BROKEN_PROMISE


def compute_second_turn_score(first_moments):
    state, _ = add_turn(StreamState(VettingConfig(), bank_count=12), first_moments)
    _, measurement = add_turn(state, create_sparse_moments(1))
    settings = SimpleNamespace(vetting=VettingConfig(), model=ModelConfig())
    context = SimpleNamespace(concentration_limit=0.0)  # One turn of 12 does not raise it.
    plan = plan_turn(TrainingConfig(), 1, None, 1)
    return compute_refusal_score(settings, context, plan, measurement)


def test_small_activations_in_the_first_turn_do_not_get_an_honest_turn_refused():
    assert compute_second_turn_score(create_sparse_moments(0)) < 1

    score = compute_second_turn_score(create_moments(0, scale=0.08, gradient_scale=1e-7))

    assert score < 1, "promise: one bank cannot make the stream check refuse honest turns"


class TensorSizeLimit(TorchFunctionMode):
    """Fails at the first dense tensor of element_count elements, before any larger allocation."""

    def __init__(self, element_count):
        super().__init__()
        self._element_count = element_count

    def __torch_function__(self, function, types, args=(), kwargs=None):
        result = function(*args, **kwargs or {})
        if isinstance(result, torch.Tensor) and not result.is_sparse:
            is_small = result.numel() < self._element_count
            assert is_small, f"promise: 20,000 hash buckets fit a bank's memory: {result.shape}"
        return result


def test_memory_of_the_direction_decoder_is_not_quadratic_in_the_hash_buckets():
    """With 16,400 buckets, each matrix of features by features has 1 GB, and seven are built."""
    levels = tuple(map(str, range(1024)))
    columns = tuple(CategoricalColumn(name=f"code_{index}", levels=levels) for index in range(4))
    schema, generator = Schema(label="y", columns=columns), torch.Generator().manual_seed(0)
    rows = torch.randint(2, len(levels), (4096, len(columns)), generator=generator).float()
    dataset = Dataset.from_tensors(rows, torch.arange(len(rows)) < 512)
    model = choose_model_config("small", schema.level_counts)
    end_layers = EndLayers(model, schema.level_counts, b"seed")
    counts = draw_public_counts(dataset, b"secret")
    profile = BankProfile(dataset, schema, end_layers, generator, counts)
    assert end_layers.feature_count >= 4096

    with TensorSizeLimit(end_layers.feature_count**2):
        DirectionDecoder(profile, end_layers, model.input_width, generator)
