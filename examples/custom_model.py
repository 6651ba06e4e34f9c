"""A consortium's own head, backbone and tail. See docs/custom-models.md.

Run this file to train the model round a small ring in one process, without vetting, and to
export it. That is a quick check of new layers before a consortium agrees to them:

    export PYTHONPATH=examples RINGVET_MODEL_FACTORY=custom_model:GatedModelFactory
    python examples/custom_model.py OUTPUT_DIRECTORY
"""

import sys
from pathlib import Path

import torch
from torch import Tensor, nn

from ringvet.data.dataset import Dataset, encode_frame
from ringvet.model.batches import LabelledBatchSource
from ringvet.model.config import ModelConfig
from ringvet.model.delta import apply_delta, encode_delta
from ringvet.model.end_layers import EndLayers
from ringvet.model.export import export_model, load_model
from ringvet.model.factory import ModelFactory
from ringvet.model.metrics import compute_pr_auc
from ringvet.model.schedule import TrainingConfig, plan_turn
from ringvet.model.sessions import BackboneTrainer, BankSession, train_in_process
from ringvet.model.weights import create_initial_weights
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
        return nn.Sequential(nn.Linear(feature_count, self.config.input_width), nn.Tanh())

    def create_backbone(self) -> nn.Module:
        config = self.config
        return nn.Sequential(
            nn.Linear(config.input_width, config.width),
            *(GatedBlock(config.width, config.hidden_width) for _ in range(config.block_count)),
            nn.Linear(config.width, config.output_width),
        )

    def create_tail(self) -> nn.Module:
        return nn.Sequential(nn.GELU(), nn.Linear(self.config.output_width, 1))


def train_example(output_directory: Path, bank_count: int = 8) -> None:
    """Train one lap, export the last bank's model and print its PR-AUC on new rows."""
    config = ModelConfig(factory="custom_model:GatedModelFactory", hidden_width=96, block_count=2)
    generator = GENERATORS["transactions"](0)
    schema = generator.schema
    weights, trainer = create_initial_weights(config, seed=0), BackboneTrainer(config)

    for turn_index, frame in enumerate(generator.generate_banks(bank_count).values()):
        dataset = Dataset.from_tensors(*encode_frame(frame, schema))
        end_layers = EndLayers(config, schema.level_counts, seed=b"shared by all banks")
        plan = plan_turn(TrainingConfig(), turn_index, bank_count, dataset.row_count)
        batches = LabelledBatchSource(dataset, plan, torch.Generator().manual_seed(turn_index))
        server_session = trainer.start_session(weights, plan)
        train_in_process(BankSession(config, end_layers, batches, plan), server_session)
        weights = apply_delta(weights, encode_delta(server_session.get_update(), plan.damping))

    export_model(output_directory, config, schema, weights, end_layers, {"source": "example"})
    rows, labels = encode_frame(generator.generate_test_set(20_000), schema)
    scores = load_model(output_directory).compute_logits(rows)
    print(f"PR-AUC {compute_pr_auc(scores, labels):.3f}, fraud rate {labels.mean():.3f}")


if __name__ == "__main__":
    train_example(Path(sys.argv[1]))
