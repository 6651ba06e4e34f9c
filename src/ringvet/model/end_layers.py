"""A bank's private head and tail, and its exception rules."""

import copy
import math
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING

import safetensors.torch
import torch
from blake3 import blake3
from pydantic import ValidationError
from safetensors import SafetensorError
from torch import Tensor, nn

from ringvet.data.level_counts import LevelCounts, count_founding_columns
from ringvet.errors import RingvetError
from ringvet.model.added_columns import create_directions, list_feature_columns, widen_tensor
from ringvet.model.config import ModelConfig
from ringvet.model.exception_rules.rules import ExceptionRules
from ringvet.model.factory import ModelFactoryError, load_factory, seed_initialization
from ringvet.model.feature_layout import FeatureLayout
from ringvet.model.layer_constants import EXCEPTIONS_KEY, MAX_BRANCH_DROP_LOGITS
from ringvet.model.layers import ACTIVATION_NORM, MixingHead
from ringvet.model.routing import RoutingHead
from ringvet.model.weights import view_buffer

if TYPE_CHECKING:
    from ringvet.data.dataset import Dataset

BALANCING_ROW_COUNT = 8192


class InvalidEndLayersError(RingvetError):
    """Serialized end layers are corrupt or belong to another model or schema."""


class EndLayers(nn.Module):
    """The head and the tail. All banks derive the same initial values from seed."""

    def __init__(self, config: ModelConfig, level_counts: Sequence[int], seed: bytes) -> None:
        super().__init__()
        founding_count = count_founding_columns(level_counts)
        self.level_counts = LevelCounts(level_counts, founding_count)
        counts = torch.tensor(level_counts)
        self._numeric_columns = (counts == 0).nonzero().flatten()
        self._categorical_columns = counts.nonzero().flatten()
        counts = counts[self._categorical_columns]
        self._level_offsets = counts.cumsum(0) - counts
        self.layout = layout = FeatureLayout.choose(
            level_counts, config.input_width, config.fine_ramps
        )
        knots = torch.linspace(-layout.ramp_limit, layout.ramp_limit, layout.ramp_count + 1)
        self._ramp_starts, self._ramp_ends = knots[:-1, None], knots[1:, None]
        self._ramp_origins = torch.zeros(()).clamp(self._ramp_starts, self._ramp_ends)
        self.feature_count = self.layout.feature_count
        self.feature_scale = layout.feature_scale
        self._feature_columns = list_feature_columns(level_counts, layout.ramp_count)
        founding_feature_count = int((self._feature_columns < founding_count).sum())
        self._direction_norm = ACTIVATION_NORM / math.sqrt(founding_feature_count)
        self._output_width = config.output_width
        self.exceptions = ExceptionRules()
        """Those of the turn that trained these layers. Only forward applies them."""
        factory = load_factory(config)
        with seed_initialization(int.from_bytes(blake3(seed).digest(8))):
            self.head = factory.create_head(founding_feature_count)
            self.tail = factory.create_tail()
            if config.routed_layer_count:
                shape = config.routed_layer_count, config.branch_count
                self.head = RoutingHead(self.head, level_counts, self.feature_scale, *shape)
        if founding_count < len(level_counts):
            self._get_mixing_head()
            for name, tensor in self.head.state_dict(keep_vars=True).items():
                tensor.data = self._widen_tensor(name, tensor.data)

    def _get_mixing_head(self) -> MixingHead:
        head = self.head.head if isinstance(self.head, RoutingHead) else self.head
        if type(head) is not MixingHead:
            raise ModelFactoryError("a custom head cannot read columns or levels that are added")
        return head

    def _widen_tensor(self, name: str, tensor: Tensor) -> Tensor:
        sign_count = self.layout.numeric_column_count + self.layout.level_count
        return widen_tensor(name, tensor, self._feature_columns, sign_count)

    def _list_disabled_columns(self, indexes: Sequence[int]) -> list[int]:
        return [
            index
            for index in indexes
            if not self._get_mixing_head().rotation[:, self._feature_columns == index].any()
        ]

    def enable_columns(self, indexes: Sequence[int]) -> None:
        """Let the added columns at indexes reach the backbone. Until then they have no effect."""
        for index in self._list_disabled_columns(indexes):
            rotation, layout = self._get_mixing_head().rotation, self.layout
            count = self.level_counts[index]
            directions = create_directions(len(rotation), count, layout.ramp_count, index)
            rotation[:, self._feature_columns == index] = self._direction_norm * directions

    def copy_with_columns(self, indexes: Sequence[int]) -> "EndLayers":
        """Like enable_columns, but return a copy, or self if those columns are enabled."""
        result = copy.deepcopy(self) if self._list_disabled_columns(indexes) else self
        result.enable_columns(indexes)
        return result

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
        one_hot = rows.new_zeros(len(rows), self.layout.level_count).scatter_(1, levels, 1.0)
        ramps = values[:, None].clamp(self._ramp_starts, self._ramp_ends).sub_(self._ramp_origins)
        ramps = ramps.div_(self._ramp_ends - self._ramp_starts).flatten(1)
        is_missing = numeric.isnan().to(values)
        return torch.cat([values, one_hot, ramps, is_missing], 1).mul_(self.feature_scale)

    def forward(self, backbone: Callable[[Tensor], Tensor], rows: Tensor) -> Tensor:
        """Return one fraud logit per row, less the offset of a row that is an exception."""
        logits = self.compute_path_logits(backbone, rows)
        if logits.dim() > 1:
            shared, routed = logits.unbind()
            # fmax ignores NaN, which a poisoned branch can return for its trigger.
            logits = routed.fmax(shared - MAX_BRANCH_DROP_LOGITS)
        if not self.exceptions.rules:
            return logits
        return logits - torch.from_numpy(self.exceptions.compute_offsets(rows.numpy(force=True)))

    def compute_path_logits(self, backbone: Callable[[Tensor], Tensor], rows: Tensor) -> Tensor:
        """Return the logits that training fits, in the shape of apply_tail."""
        return self.apply_tail(backbone(self.head(self.expand_rows(rows))))

    def apply_tail(self, outputs: Tensor) -> Tensor:
        """Return [row] logits, or [path, row] logits if outputs has more than one path."""
        # A custom tail may modify its input in place.
        logits = [self.tail(path.clone()) for path in torch.split(outputs, self._output_width, -1)]
        return torch.stack(logits).squeeze(-1).squeeze(0)

    def to_bytes(self) -> bytes:
        """Return the parameters and the exception rules in safetensors format."""
        # safetensors refuses tied and non-contiguous tensors.
        tensors = {name: item.contiguous().clone() for name, item in self.state_dict().items()}
        if self.exceptions.rules:
            data = bytearray(self.exceptions.to_bytes())
            tensors[EXCEPTIONS_KEY] = view_buffer(data, torch.uint8)
        return safetensors.torch.save(tensors, metadata={"version": "1"})

    def load_bytes(self, data: bytes) -> None:
        """Replace the parameters and the exception rules with those that to_bytes returned.

        They may be of an earlier schema. The columns added since are then not enabled.
        """
        try:
            tensors, self.exceptions = safetensors.torch.load(data), ExceptionRules()
            if (text := tensors.pop(EXCEPTIONS_KEY, None)) is not None:
                self.exceptions = ExceptionRules.model_validate_json(text.numpy().tobytes())
            if self.level_counts.founding_count < len(self.level_counts):
                tensors |= {
                    name: self._widen_tensor(name, tensor)
                    for name, tensor in tensors.items()
                    if name.startswith("head.")
                }
            self.load_state_dict(tensors)
        except (SafetensorError, RuntimeError, ValidationError) as error:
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
