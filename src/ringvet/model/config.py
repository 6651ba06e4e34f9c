"""The architecture that every member of a consortium agrees on."""

import math
from collections.abc import Sequence
from typing import Annotated, Literal, Self

from pydantic import (
    Field,
    NonNegativeInt,
    PositiveFloat,
    PositiveInt,
    StringConstraints,
    model_validator,
)

from ringvet.model.feature_layout import FINE_RAMP_COUNT, FeatureLayout
from ringvet.protocol.document import Document

CutEncoding = Literal["float32", "bfloat16", "int8"]
DeltaBitCount = Literal[2, 4, 8]
ImportPath = Annotated[str, StringConstraints(pattern=r"^[A-Za-z_][\w.]*:[A-Za-z_]\w*$")]

MAX_EXPANDED_INPUT_WIDTH = 512
MAX_INPUT_WIDTH = 768
MIN_ROWS_PER_FINE_RAMP = 250
BRANCH_GAINS = (0.05, 1.5)
ROWS_PER_BRANCH_GAIN = 12_000_000
EPSILON_ROW_COUNTS = (1_000_000, 10_000_000)
"""Over this range, the routed preset's adam_epsilon falls with the square of the row count. With
a small epsilon, it fits the noise and the poison in few rows."""
MAX_FLOAT32_CUT_ROW_COUNT = 4_000_000
"""Larger consortia send int8 across the cut, since in float32 the link limits their turns."""


class ModelConfig(Document):
    """Layer sizes and number formats. The defaults are the small preset."""

    input_width: PositiveInt = 224
    """Values per row that the head sends to the backbone."""
    output_width: PositiveInt = 16
    """Values per row that the backbone sends to the tail."""
    width: PositiveInt = 64
    hidden_width: PositiveInt = 128
    block_count: PositiveInt = 2
    routed_layer_count: NonNegativeInt = 0
    """Layers after the shared blocks, in each of which a row passes through one branch."""
    branch_count: Annotated[int, Field(ge=2, le=128)] = 32
    branch_hidden_width: PositiveInt = 1824
    branch_gain: PositiveFloat = 1.0
    """Scales the branches, and so their learning rate. They memorise a small consortium's rows, so
    choose_model_config makes it proportional to the row count."""
    learning_rate_scale: PositiveFloat = 1.0
    """Multiplies the plan's backbone learning rate. Wider backbones need a lower one."""
    adam_epsilon: PositiveFloat = 0.1
    """Gradients below this size are not normalised, so a large value gives SGD with momentum.
    Weights that a bank's rows hardly use then hardly move."""
    mixed_precision: bool = False
    """Permit int8 in the branches and bfloat16, on devices that have them."""
    cut_encoding: CutEncoding = "float32"
    """The wire format of activations and gradients."""
    delta_bit_count: DeltaBitCount = 4
    """Bits per parameter in a delta. 2 halves transfers and disk use. It is off because the
    defence was evaluated at 4; use it on slow links (journal/delta-codec.md)."""
    weight_fraction_bit_count: Annotated[int, Field(ge=6, le=24)] | None = None
    """Keep every weight a multiple of 2 ** -weight_fraction_bit_count, so that checkpoints and
    deltas compress to about a third. Off outside the routed preset, since it must suit the size of
    a turn's update; set it for a large custom model (journal/hand-off.md)."""
    fine_ramps: bool = False
    """Expand numeric columns into 24 ramps instead of 8, which gains 2 to 3 points of PR-AUC at
    sharp thresholds. It overfits few rows and widens the cut, so choose_model_config turns it on
    only for enough rows (journal/fine-ramps.md)."""
    factory: ImportPath | None = None
    """`module:name` of a ringvet.model.factory.ModelFactory subclass with custom layers."""

    @model_validator(mode="after")
    def validate_routed_widths(self) -> Self:
        """Grouped products need strides, and on CUDA weight addresses, aligned to 16 bytes."""
        widths = self.width, self.hidden_width, self.output_width, self.branch_hidden_width
        if self.routed_layer_count and any(width % 8 for width in widths):
            raise ValueError(
                f"routed layers need multiples of 8 as width ({self.width}), "
                f"hidden_width ({self.hidden_width}), output_width ({self.output_width}) and "
                f"branch_hidden_width ({self.branch_hidden_width})"
            )
        return self

    @property
    def weight_resolution(self) -> float:
        """The value of which every weight is a multiple, or 0 if there is none."""
        if self.weight_fraction_bit_count is None or self.delta_bit_count == 2:
            return 0.0  # 2-bit codes have no zero, so a minimum step would move every weight.
        return 2.0**-self.weight_fraction_bit_count

    @property
    def cut_width(self) -> int:
        """The activations of a row, followed by its branch index in each routed layer."""
        return self.input_width + self.routed_layer_count

    @property
    def output_cut_width(self) -> int:
        """The outputs of a row on each path."""
        return self.output_width * len(self.list_paths())

    def list_paths(self) -> list[Self]:
        """Return the layers of the shared path and, if there are branches, of the routed path."""
        shared = self.model_copy(update={"routed_layer_count": 0})
        return [shared, self] if self.routed_layer_count else [self]


MODEL_PRESETS: dict[str, ModelConfig] = {
    "tiny": ModelConfig(input_width=32, output_width=8, width=32, hidden_width=64, block_count=1),
    "small": ModelConfig(),
    "full": ModelConfig(
        width=1024,
        hidden_width=4192,
        block_count=7,
        learning_rate_scale=0.004,
        adam_epsilon=1e-4,
        mixed_precision=True,
        cut_encoding="int8",
    ),
    "routed": ModelConfig(
        width=256,
        hidden_width=512,
        block_count=1,
        routed_layer_count=2,
        learning_rate_scale=0.025,
        adam_epsilon=1e-4,
        mixed_precision=True,
        cut_encoding="int8",
        weight_fraction_bit_count=10,
    ),
}
LARGE_PRESETS = ("full", "routed")


def choose_model_config(
    preset: str, level_counts: Sequence[int], total_row_count: float = 0
) -> ModelConfig:
    """Return a preset. All but the tiny one get a cut that is wide enough for level_counts.

    The head cannot learn which features to drop, so a narrow cut loses information for good.
    """
    if preset == "tiny":
        return MODEL_PRESETS[preset]
    layout = FeatureLayout.choose(level_counts, MAX_INPUT_WIDTH, fine_ramps=True)
    min_row_count = MIN_ROWS_PER_FINE_RAMP * FINE_RAMP_COUNT * layout.numeric_column_count
    fine_ramps = layout.ramp_count == FINE_RAMP_COUNT and total_row_count > min_row_count
    if not fine_ramps:
        layout = FeatureLayout.choose(level_counts, MAX_EXPANDED_INPUT_WIDTH, fine_ramps=False)
    input_width = min(MAX_INPUT_WIDTH, 32 * math.ceil(layout.feature_count / 32))
    changes: dict[str, object] = {"input_width": input_width, "fine_ramps": fine_ramps}
    if total_row_count > MAX_FLOAT32_CUT_ROW_COUNT:
        changes["cut_encoding"] = "int8"
    if MODEL_PRESETS[preset].routed_layer_count:
        changes |= _choose_routed_settings(total_row_count)
    return MODEL_PRESETS[preset].model_copy(update=changes)


def _choose_routed_settings(total_row_count: float) -> dict[str, float]:
    """Return the fields that regularise the routed preset on few rows.

    The optimizer moves along the line from that preset's own settings to the small preset's.
    """
    routed, small = MODEL_PRESETS["routed"], MODEL_PRESETS["small"]
    gain = min(max(total_row_count / ROWS_PER_BRANCH_GAIN, BRANCH_GAINS[0]), BRANCH_GAINS[1])
    row_count = min(max(total_row_count, EPSILON_ROW_COUNTS[0]), EPSILON_ROW_COUNTS[1])
    epsilon = routed.adam_epsilon * (EPSILON_ROW_COUNTS[1] / row_count) ** 2
    fraction = (epsilon - routed.adam_epsilon) / (small.adam_epsilon - routed.adam_epsilon)
    scale = (1 - fraction) * routed.learning_rate_scale + fraction * small.learning_rate_scale
    return {
        "branch_gain": round(gain, 2),
        "adam_epsilon": round(epsilon, 5),
        "learning_rate_scale": round(scale, 3),
    }


def find_preset_name(config: ModelConfig, level_counts: Sequence[int]) -> str:
    """Return the preset from which choose_model_config derives config, or "custom"."""
    fields = config.model_dump(include=set(_choose_routed_settings(0)))
    names = (
        name
        for name in MODEL_PRESETS
        for row_count in (0, MAX_FLOAT32_CUT_ROW_COUNT, math.inf)
        for chosen in [choose_model_config(name, level_counts, row_count)]
        if chosen.model_copy(update=fields if chosen.routed_layer_count else {}) == config
    )
    return next(names, "custom")
