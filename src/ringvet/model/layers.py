"""The built-in head, backbone and tail."""

from torch import Tensor, nn

from ringvet.model.config import ModelConfig
from ringvet.model.linear import Linear


def create_normalization(width: int) -> nn.Module:
    # No gain: the next linear layer subsumes it, and float16 resolves values near 1 poorly.
    return nn.LayerNorm(width, elementwise_affine=False)


class ResidualBlock(nn.Module):
    """A pre-normalised two-layer perceptron with a skip connection."""

    def __init__(self, width: int, hidden_width: int) -> None:
        super().__init__()
        self.layers = nn.Sequential(
            create_normalization(width),
            Linear(width, hidden_width),
            nn.GELU(),
            Linear(hidden_width, width),
        )

    def forward(self, inputs: Tensor) -> Tensor:
        residual: Tensor = self.layers(inputs)
        return inputs + residual


def create_head(config: ModelConfig, feature_count: int) -> nn.Module:
    """Return a module from feature_count values per row to config.input_width."""
    head = Linear(feature_count, config.input_width)
    nn.init.orthogonal_(head.weight)
    return head


def create_backbone(config: ModelConfig) -> nn.Module:
    """Return a module from config.input_width values per row to config.output_width."""
    return nn.Sequential(
        Linear(config.input_width, config.width),
        *(ResidualBlock(config.width, config.hidden_width) for _ in range(config.block_count)),
        create_normalization(config.width),
        Linear(config.width, config.output_width),
    )


def create_tail(config: ModelConfig) -> nn.Module:
    """Return a module from config.output_width values per row to one fraud logit."""
    return Linear(config.output_width, 1)
