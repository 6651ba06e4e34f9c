"""A bank's private head and tail."""

import math
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING

import safetensors.torch
import torch
from blake3 import blake3
from safetensors import SafetensorError
from torch import Tensor, nn

from ringvet.errors import RingvetError
from ringvet.model.config import ModelConfig
from ringvet.model.factory import ModelFactoryError, load_factory, seed_initialization
from ringvet.model.feature_layout import FeatureLayout
from ringvet.model.routing import RoutingHead

if TYPE_CHECKING:
    from ringvet.data.dataset import Dataset

BALANCING_ROW_COUNT = 8192
MAX_BRANCH_DROP_LOGITS = 1.0
"""How far branches can lower a row's logit below the shared path's (journal/routed-defence.md)."""


class InvalidEndLayersError(RingvetError):
    """Serialized end layers are corrupt or belong to another model or schema."""


class EndLayers(nn.Module):
    """The head and the tail. All banks derive the same initial values from seed."""

    def __init__(self, config: ModelConfig, level_counts: Sequence[int], seed: bytes) -> None:
        super().__init__()
        counts = torch.tensor(level_counts)
        self._numeric_columns = (counts == 0).nonzero().flatten()
        self._categorical_columns = counts.nonzero().flatten()
        counts = counts[self._categorical_columns]
        self._level_offsets = counts.cumsum(0) - counts
        self._layout = layout = FeatureLayout.choose(
            level_counts, config.input_width, config.fine_ramps
        )
        knots = torch.linspace(-layout.ramp_limit, layout.ramp_limit, layout.ramp_count + 1)
        self._ramp_starts, self._ramp_ends = knots[:-1, None], knots[1:, None]
        self._ramp_origins = torch.zeros(()).clamp(self._ramp_starts, self._ramp_ends)
        self.feature_count = self._layout.feature_count
        self._feature_scale = math.sqrt(self.feature_count / len(level_counts))
        self._output_width = config.output_width
        factory = load_factory(config)
        with seed_initialization(int.from_bytes(blake3(seed).digest(8))):
            self.head = factory.create_head(self.feature_count)
            self.tail = factory.create_tail()
            if config.routed_layer_count:
                shape = config.routed_layer_count, config.branch_count
                self.head = RoutingHead(self.head, level_counts, self._feature_scale, *shape)

    def balance_branches(self, dataset: "Dataset") -> None:
        """Make the rows of dataset reach every branch, if there are any. Call before a turn."""
        if isinstance(self.head, RoutingHead):
            fraud_count = BALANCING_ROW_COUNT * dataset.fraud_count // max(1, dataset.row_count)
            rows, _ = dataset.get_spaced_rows(fraud_count, BALANCING_ROW_COUNT - fraud_count)
            self.head.balance_branches(self.expand_rows(rows))

    def expand_rows(self, rows: Tensor) -> Tensor:
        """Return the head's input: numeric values, one-hot levels, ramps and missing flags.

        A ramp rises by 1 between two knots and is flat elsewhere, so thresholds are easy to
        learn. The features are scaled to a mean square of about 1.
        """
        numeric = rows.index_select(1, self._numeric_columns)
        values = numeric.nan_to_num()
        levels = rows.index_select(1, self._categorical_columns).long() + self._level_offsets
        one_hot = rows.new_zeros(len(rows), self._layout.level_count).scatter_(1, levels, 1.0)
        ramps = values[:, None].clamp(self._ramp_starts, self._ramp_ends).sub_(self._ramp_origins)
        ramps = ramps.div_(self._ramp_ends - self._ramp_starts).flatten(1)
        is_missing = numeric.isnan().to(values)
        return torch.cat([values, one_hot, ramps, is_missing], 1).mul_(self._feature_scale)

    def forward(self, backbone: Callable[[Tensor], Tensor], rows: Tensor) -> Tensor:
        """Return one fraud logit per row."""
        logits = self.compute_path_logits(backbone, rows)
        if logits.dim() == 1:
            return logits
        shared, routed = logits.unbind()
        # fmax ignores NaN, which a poisoned branch can return for its trigger.
        return routed.fmax(shared - MAX_BRANCH_DROP_LOGITS)

    def compute_path_logits(self, backbone: Callable[[Tensor], Tensor], rows: Tensor) -> Tensor:
        """Return the logits that training fits, in the shape of apply_tail."""
        return self.apply_tail(backbone(self.head(self.expand_rows(rows))))

    def apply_tail(self, outputs: Tensor) -> Tensor:
        """Return [row] logits, or [path, row] logits if outputs has more than one path."""
        # A custom tail may modify its input in place.
        logits = [self.tail(path.clone()) for path in torch.split(outputs, self._output_width, -1)]
        return torch.stack(logits).squeeze(-1).squeeze(0)

    def to_bytes(self) -> bytes:
        """Return the parameters in safetensors format."""
        # safetensors refuses tied and non-contiguous tensors.
        tensors = {name: item.contiguous().clone() for name, item in self.state_dict().items()}
        return safetensors.torch.save(tensors, metadata={"version": "1"})

    def load_bytes(self, data: bytes) -> None:
        """Replace the parameters with those that to_bytes returned."""
        try:
            self.load_state_dict(safetensors.torch.load(data))
        except (SafetensorError, RuntimeError) as error:
            raise InvalidEndLayersError(
                f"end layers are corrupt or do not match the model and schema: {error}"
            ) from error


@torch.no_grad()
def check_end_layer_serialization(config: ModelConfig, level_counts: Sequence[int]) -> None:
    """Raise ModelFactoryError if custom end layers depend on the seed, which an export lacks."""
    if config.factory is None:
        return
    original, loaded = (EndLayers(config, level_counts, seed).eval() for seed in (b"0", b"1"))
    loaded.load_bytes(original.to_bytes())
    generator = torch.Generator().manual_seed(0)
    for name, width in (("head", original.feature_count), ("tail", config.output_width)):
        values = torch.randn(8, width, generator=generator)
        expected, actual = (item.get_submodule(name)(values.clone()) for item in (original, loaded))
        if not torch.allclose(actual, expected, rtol=1e-4, atol=1e-5, equal_nan=True):
            raise ModelFactoryError(
                f'model factory "{config.factory}": the {name} returns other values after it is '
                "saved and loaded, so an export would score wrongly. Make each random tensor a "
                "parameter or a persistent buffer, and draw no random values in eval mode."
            )
