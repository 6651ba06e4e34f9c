"""A consortium's own head, backbone and tail. See docs/api.md.

Run this file to train the model round a small ring in one process, without vetting, and to
export it. That is a quick check of new layers before a consortium agrees to them:

    export PYTHONPATH=examples RINGVET_MODEL_FACTORY=custom_model:GatedModelFactory
    python examples/custom_model.py OUTPUT_DIRECTORY
"""

import sys
from pathlib import Path

from torch import Tensor, nn

from ringvet.bench.plain_ring import train_plain_ring
from ringvet.data.dataset import Dataset, encode_frame
from ringvet.model.config import choose_model_config
from ringvet.model.export import export_model, load_model
from ringvet.model.factory import ModelFactory
from ringvet.model.layer_checks import check_custom_layers
from ringvet.model.layers import DetectorLayer
from ringvet.model.metrics import compute_pr_auc
from ringvet.model.schedule import choose_training_config
from ringvet.model.threads import set_thread_count
from ringvet.simulation.generators import GENERATORS


class GatedBlock(nn.Module):
    """A residual block with a multiplicative gate, which expresses products of features."""

    def __init__(self, width: int, hidden_width: int) -> None:
        super().__init__()
        self.normalize = nn.LayerNorm(width, elementwise_affine=False)
        self.expand = nn.Linear(width, 2 * hidden_width)
        self.contract = nn.Linear(hidden_width, width)

    def forward(self, inputs: Tensor) -> Tensor:
        values, gates = self.expand(self.normalize(inputs)).chunk(2, dim=-1)
        return inputs + self.contract(values * nn.functional.silu(gates))


class GatedModelFactory(ModelFactory):
    """The class that ModelConfig.factory names."""

    def create_head(self, feature_count: int) -> nn.Module:
        return nn.Sequential(super().create_head(feature_count), nn.Hardtanh(-4, 4))

    def create_backbone(self) -> nn.Module:
        config = self.config
        return nn.Sequential(
            nn.Linear(config.input_width, config.width),
            *(GatedBlock(config.width, config.hidden_width) for _ in range(config.block_count)),
            DetectorLayer(config.width, config.output_width),
        )

    def create_tail(self) -> nn.Module:
        return nn.Sequential(nn.Hardtanh(-30, 30), super().create_tail())


def train_example(output_directory: Path) -> None:
    """Train a ring of 10 banks, export the first one's model and print its PR-AUC on new rows."""
    generator = GENERATORS["transactions"](0)
    schema = generator.schema
    changes = {"factory": "custom_model:GatedModelFactory", "hidden_width": 96}
    config = choose_model_config("small", schema.level_counts).model_copy(update=changes)
    check_custom_layers(config, schema.level_counts)
    set_thread_count(config)

    frames = generator.generate_banks(10, mean_row_count=4000).values()
    datasets = [Dataset.from_tensors(*encode_frame(frame, schema)) for frame in frames]
    training, lap_count = choose_training_config([item.row_count for item in datasets], None)
    ring = train_plain_ring(config, training, schema.level_counts, datasets, lap_count, seed=0)

    release = {"source": "example"}
    export_model(output_directory, config, schema, ring.release, ring.end_layers[0], release)
    rows, labels = encode_frame(generator.generate_test_set(20_000), schema)
    scores = load_model(output_directory).compute_logits(rows)
    print(f"PR-AUC {compute_pr_auc(scores, labels):.3f}, fraud rate {labels.mean():.3f}")


if __name__ == "__main__":
    train_example(Path(sys.argv[1]))
