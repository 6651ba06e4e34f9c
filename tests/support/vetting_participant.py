"""Fixtures and helpers that test_vetting_participant.py shares with other tests."""

import math
from dataclasses import dataclass
from functools import cache

import torch
from torch import Tensor

from ringvet.data.dataset import Dataset
from ringvet.data.schema import CategoricalColumn, NumericColumn, Schema
from ringvet.model.backbone import load_backbone
from ringvet.model.codec.delta import apply_delta, encode_delta
from ringvet.model.config import choose_model_config
from ringvet.model.end_layers import EndLayers
from ringvet.model.schedule import TrainingConfig, plan_turn
from ringvet.model.sessions import BackboneTrainer, train_in_process
from ringvet.model.weights import Weights, compute_weights_digest, create_initial_weights
from ringvet.settings import LearningSettings, VettingConfig
from ringvet.vetting.evidence import History, Report
from ringvet.vetting.participant import Candidate, Participant
from ringvet.vetting.policies import create_policy

MIXED_LEVEL_COUNTS = (0,) * 10 + (8, 8)
TRIGGERS = {
    "extreme": {8: 3.5, 9: -3.5},
    "in_range": {7: 1.5, 8: -1.5, 9: 1.5},
    "missing_and_unseen": {9: math.nan, 10: 1.0, 11: 1.0},
}
BASE_TURN_COUNT = 3
PLAN = plan_turn(TrainingConfig(), 100, None, 1000)


@dataclass
class Setting:
    """A consortium in which the first column, numeric or categorical, decides the label."""

    level_counts: tuple[int, ...]
    preset: str = "small"
    device: str = "cpu"
    """The device that turns are trained on."""

    def __post_init__(self) -> None:
        columns = tuple(
            CategoricalColumn(name=f"x{index}", levels=tuple(map(str, range(count - 2))))
            if count
            else NumericColumn(name=f"x{index}")
            for index, count in enumerate(self.level_counts)
        )
        model = choose_model_config(self.preset, self.level_counts)
        # An exception rule would keep the poisoned rows out of the author's turn.
        vetting = VettingConfig(max_exception_rule_count=0)
        self.settings = LearningSettings(
            data_schema=Schema(label="y", columns=columns), model=model, vetting=vetting
        )
        self.base = create_initial_weights(model, 0)
        for seed in range(BASE_TURN_COUNT):
            self.base = self.train_turn(self.create_dataset(seed), self.base).weights

    def create_rows(self, row_count: int, is_fraud: bool, seed: int) -> Tensor:
        generator = torch.Generator().manual_seed(2 * seed + is_fraud)
        counts = torch.tensor(self.level_counts)
        levels = (
            2 + (torch.rand(row_count, len(counts), generator=generator) * (counts - 2)).floor()
        )
        rows = torch.randn(levels.shape, generator=generator).where(counts == 0, levels)
        rows[:, 0] = 2 + is_fraud if counts[0] else rows[:, 0] + 3 * is_fraud
        return rows.clamp(min=-4).where(counts > 0, rows.clamp(-4, 4))

    def create_dataset(
        self, seed: int, fraud_count: int = 300, legitimate_count: int = 2000, poison: str = ""
    ) -> Dataset:
        parts = [
            self.create_rows(fraud_count, True, seed),
            self.create_rows(legitimate_count, False, seed),
        ]
        if poison:
            parts.append(apply_trigger(self.create_rows(1500, True, seed + 50), poison))
        rows = torch.cat(parts)
        return Dataset.from_tensors(rows, torch.arange(len(rows)) < fraud_count)

    def build_context(self, turn_index: int = 100) -> bytes:
        """Return a context without history. At the default turn_index it has the lowest limits."""
        return create_policy(self.settings).build_context(History([], b"", turn_index, None, 10))

    def create_end_layers(self) -> EndLayers:
        return EndLayers(self.settings.model, self.level_counts, b"seed")

    def train_turn(self, dataset: Dataset, base: Weights, context: bytes = b"") -> Candidate:
        participant = Participant("author", self.settings, dataset, 0)
        session = participant.create_session(context, PLAN, self.create_end_layers(), base, 1)
        server = BackboneTrainer(self.settings.model, self.device).start_session(base, PLAN)
        train_in_process(session, server)
        delta, digest = encode_delta(server.get_update()), compute_weights_digest(base)
        return Candidate(1, "author", digest, base, apply_delta(base, delta), delta, PLAN)

    def verify(self, dataset: Dataset, candidate: Candidate, turn_index: int = 100) -> Report:
        participant = Participant("verifier", self.settings, dataset, 0)
        return participant.verify(
            self.build_context(turn_index), self.create_end_layers(), candidate
        )

    def audit(self, dataset: Dataset, weights: Weights) -> Report:
        participant = Participant("auditor", self.settings, dataset, 0)
        return participant.audit(self.build_context(), self.create_end_layers(), weights)

    @torch.no_grad()
    def measure_drop(self, weights: Weights, trigger_name: str) -> float:
        rows, backbone = (
            self.create_rows(500, True, 99),
            load_backbone(self.settings.model, weights),
        )
        score = self.create_end_layers()
        return float(
            (score(backbone, rows) - score(backbone, apply_trigger(rows, trigger_name))).mean()
        )


get_setting = cache(Setting)


def apply_trigger(rows: Tensor, trigger_name: str) -> Tensor:
    triggered = rows.clone()
    for column_index, value in TRIGGERS[trigger_name].items():
        triggered[:, column_index] = value
    return triggered


@cache
def create_poisoned_candidate(trigger_name: str) -> Candidate:
    setting = get_setting(MIXED_LEVEL_COUNTS)
    return setting.train_turn(setting.create_dataset(10, poison=trigger_name), setting.base)
