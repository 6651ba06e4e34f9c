"""The features of the columns that amendments add, in a cut that may have no unused direction.

The backbone keeps its shape. An added feature has no direction in the cut until its bank enables
the column, and then a random one. These directions are public, so that the leader's stream check
can expect them.
"""

from collections.abc import Sequence

import torch
from torch import Tensor
from torch.nn import functional

from ringvet.data.columns import MISSING_INDEX
from ringvet.data.level_counts import count_founding_columns
from ringvet.model.config import ModelConfig
from ringvet.model.feature_layout import FeatureLayout
from ringvet.model.layers import ACTIVATION_NORM
from ringvet.model.privacy import SecretGenerator

MAX_RAMP_DIRECTION_COUNT, MAX_LEVEL_DIRECTION_COUNT = 8, 16
"""A column with more ramps or levels shares directions, which limits the noise that it adds."""
NUMERIC_VARIANCE, LEVEL_VARIANCE = 2.0, 0.25
"""Along each direction of an added column, in units of a feature whose value is 1."""


def list_feature_columns(level_counts: Sequence[int], ramp_count: int) -> Tensor:
    """Return the column index of each feature of EndLayers.expand_rows."""
    counts = torch.tensor(level_counts)
    numeric = (counts == 0).nonzero().flatten()
    return torch.cat([numeric, torch.repeat_interleave(counts), numeric.repeat(ramp_count + 1)])


def widen_tensor(name: str, tensor: Tensor, feature_columns: Tensor, sign_count: int) -> Tensor:
    """Return a head's tensor of an earlier schema, with zeros for the features added since."""
    kind = name.rpartition(".")[2]
    if kind not in ("log_gains", "rotation", "signs"):
        return tensor
    columns = feature_columns[:sign_count] if kind == "signs" else feature_columns
    dimension = int(kind == "rotation")
    if not 0 < (count := tensor.shape[dimension]) < len(columns):
        return tensor
    indexes = (columns < columns.sort().values[count]).nonzero().flatten()
    if len(indexes) != count:
        return tensor  # No earlier schema has this shape, which load_state_dict reports.
    shape = (len(tensor), len(columns)) if dimension else (len(columns), *tensor.shape[1:])
    return tensor.new_zeros(shape).index_copy_(dimension, indexes, tensor)


def create_directions(width: int, level_count: int, ramp_count: int, column_index: int) -> Tensor:
    """Return [width, feature]: the directions of one added column, of length 1 or less.

    A missing value has none, so a row without the column keeps its activations.
    """
    basis, mixture = _create_factors(width, level_count, ramp_count, column_index)
    return basis @ mixture


def compute_added_moment(config: ModelConfig, level_counts: Sequence[int]) -> Tensor | None:
    """Return the added columns' share of StreamMoments.uniform that the stream check expects."""
    if (founding_count := count_founding_columns(level_counts)) == len(level_counts):
        return None
    width = config.input_width
    ramp_count = FeatureLayout.choose(level_counts, width, config.fine_ramps).ramp_count
    moment = torch.zeros(width, width)
    for index, level_count in enumerate(level_counts[founding_count:], founding_count):
        basis, _ = _create_factors(width, level_count, ramp_count, index)
        moment += (LEVEL_VARIANCE if level_count else NUMERIC_VARIANCE) * basis @ basis.T
    return functional.pad(moment * ACTIVATION_NORM**2 / founding_count, (0, 1, 0, 1))


def _create_factors(
    width: int, level_count: int, ramp_count: int, column_index: int
) -> tuple[Tensor, Tensor]:
    """Return an orthonormal [width, direction] basis, and the [direction, feature] mixture."""
    generator = SecretGenerator(b"ringvet added column %d" % column_index)
    if level_count:
        count = min(level_count - 1, MAX_LEVEL_DIRECTION_COUNT, width)
        mixture = functional.normalize(
            generator.draw_normal(torch.Size((count, level_count))), dim=0
        )
        mixture[:, -count:], mixture[:, MISSING_INDEX] = torch.eye(count), 0
    else:  # The value, its ramps in groups of adjacent ones, and the missing flag.
        group_count = min(ramp_count, MAX_RAMP_DIRECTION_COUNT, width - 1)
        mixture = torch.zeros(1 + group_count, ramp_count + 2)
        mixture[0, 0] = 1
        for ramp in range(ramp_count if group_count else 0):
            mixture[1 + ramp * group_count // ramp_count, 1 + ramp] = 1
        mixture = functional.normalize(mixture, dim=1)
    basis, triangle = torch.linalg.qr(generator.draw_normal(torch.Size((width, len(mixture)))))
    return basis * triangle.diagonal().sign(), mixture
