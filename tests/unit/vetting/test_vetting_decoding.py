"""Decoding suspect directions in a schema with many hash buckets."""

import torch
from torch.overrides import TorchFunctionMode

from ringvet.data.dataset import Dataset
from ringvet.data.schema import CategoricalColumn, Schema
from ringvet.model.config import choose_model_config
from ringvet.model.end_layers import EndLayers
from ringvet.vetting.decoding import DirectionDecoder
from ringvet.vetting.profile import BankProfile
from ringvet.vetting.public_counts import draw_public_counts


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
    """With 16,400 buckets, a matrix of features by features has 1 GB."""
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
    triggered = rows.index_fill(1, torch.tensor(0), 7)
    offset = end_layers.head(
        (end_layers.expand_rows(triggered) - end_layers.expand_rows(rows)).mean(0, keepdim=True)
    )[0]
    direction = (127 * offset / offset.abs().max()).to(torch.int8).numpy().tobytes()

    with TensorSizeLimit(end_layers.feature_count**2):
        decoder = DirectionDecoder(profile, end_layers, model.input_width, generator)
        triggers = decoder.decode_directions([direction])

    assert any(profile.grid.offsets[0] + 7 in trigger for trigger in triggers)
