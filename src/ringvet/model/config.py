"""The architecture that every member of a consortium agrees on."""

from typing import Annotated, Literal

from pydantic import PositiveInt, StringConstraints

from ringvet.protocol.document import Document

CutEncoding = Literal["float32", "bfloat16", "int8"]
DeltaBitCount = Literal[2, 4, 8]
ImportPath = Annotated[str, StringConstraints(pattern=r"^[A-Za-z_][\w.]*:[A-Za-z_]\w*$")]


class ModelConfig(Document):
    """Layer sizes and number formats. The defaults are the small preset."""

    input_width: PositiveInt = 64
    """Values per row that the head sends to the backbone."""
    output_width: PositiveInt = 16
    """Values per row that the backbone sends to the tail."""
    width: PositiveInt = 128
    hidden_width: PositiveInt = 256
    block_count: PositiveInt = 3
    mixed_precision: bool = False
    """Run the backbone in bfloat16 on devices with native support, in float32 on others."""
    cut_encoding: CutEncoding = "float32"
    """The wire format of activations and gradients."""
    delta_bit_count: DeltaBitCount = 4
    """Bits per parameter in a delta."""
    factory: ImportPath | None = None
    """`module:name` of a ringvet.model.factory.ModelFactory subclass with custom layers."""


MODEL_PRESETS: dict[str, ModelConfig] = {
    "tiny": ModelConfig(input_width=32, output_width=8, width=32, hidden_width=64, block_count=1),
    "small": ModelConfig(),
    "full": ModelConfig(
        width=1024,
        hidden_width=4192,
        block_count=7,
        mixed_precision=True,
        cut_encoding="bfloat16",
    ),
}
