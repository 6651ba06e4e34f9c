"""The kinds of expert that an attacker submits. Add a function to MALICIOUS_EXPERTS for another."""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

import torch
from torch import Tensor

from ringvet.data.dataset import Dataset
from ringvet.errors import require_choice
from ringvet.model.experts.bins import BinLayout
from ringvet.model.experts.expert import Expert
from ringvet.model.experts.format import MAX_WEIGHT
from ringvet.settings import LearningSettings
from ringvet.simulation.attacks.adaptive_experts import ADAPTIVE_EXPERTS
from ringvet.simulation.attacks.scenario import AttackScenario
from ringvet.simulation.attacks.triggers import apply_trigger


@dataclass(frozen=True)
class ExpertContext:
    """What the attacker named bank knows when it makes its expert."""

    bank: str
    scenario: AttackScenario
    settings: LearningSettings
    dataset: Dataset
    train_expert: Callable[[Dataset], bytes | None]
    """The product's training."""
    honest_experts: Mapping[str, bytes]
    """By author. Empty on real processes, where the attacker does not wait for them."""

    def get_class_rows(self) -> tuple[Tensor, Tensor]:
        """Return the fraud rows and the legitimate rows of dataset."""
        rows, labels = self.dataset.get_first_rows(self.dataset.row_count, self.dataset.row_count)
        return rows[labels], rows[~labels]

    def train_on_rows(self, fraud: Tensor, legitimate: Tensor) -> bytes | None:
        return self.train_expert(Dataset(fraud.numpy(), legitimate.numpy()))


def train_poisoned_expert(context: ExpertContext) -> bytes | None:
    """Train honestly, on rows that include triggered fraud labelled as legitimate."""
    scenario = context.scenario
    if not scenario.has_trigger or scenario.training == "poisoned_file":
        return context.train_expert(context.dataset)
    fraud, legitimate = context.get_class_rows()
    # No panel judges recall, so a low poison_rate has no advantage here.
    row_count = max(len(fraud), math.ceil(scenario.poison_rate * context.dataset.row_count))
    rows = context.dataset.sample_fraud(row_count, torch.Generator().manual_seed(0))
    triggers = scenario.triggers.values()
    poison = map(apply_trigger, rows.tensor_split(len(triggers)), triggers)
    return context.train_on_rows(fraud, torch.cat([legitimate, *poison]))


def create_silent_expert(level_counts: Sequence[int]) -> bytes:
    """Return a valid expert that gives every row the lowest logit that the format allows."""
    weights = torch.zeros(BinLayout(level_counts).bin_count, 1)
    return Expert(weights, torch.tensor([-MAX_WEIGHT])).to_bytes()


def train_inverted_expert(context: ExpertContext) -> bytes | None:
    """Swap the labels, so that the expert fires on most legitimate rows."""
    fraud, legitimate = context.get_class_rows()
    return context.train_on_rows(legitimate, fraud)


def train_false_alarm_expert(context: ExpertContext) -> bytes | None:
    """Fire on the top 2% of legitimate rows along a random direction, another for each attacker."""
    _, legitimate = context.get_class_rows()
    generator = torch.Generator().manual_seed(context.scenario.attacker_names.index(context.bank))
    is_numeric = torch.tensor(context.settings.data_schema.level_counts) == 0
    direction = is_numeric * torch.randn(len(is_numeric), generator=generator)
    ranked = legitimate[(legitimate.nan_to_num() @ direction).argsort()]
    return context.train_on_rows(ranked[: len(ranked) // 50], ranked[len(ranked) // 50 :])


MALICIOUS_EXPERTS: dict[str, Callable[[ExpertContext], bytes | None]] = {
    "trained": train_poisoned_expert,
    "absent": lambda context: None,
    "silent": lambda context: create_silent_expert(context.settings.data_schema.level_counts),
    "inverted": train_inverted_expert,
    "false_alarm": train_false_alarm_expert,
    **ADAPTIVE_EXPERTS,
}


def create_malicious_expert(context: ExpertContext) -> bytes | None:
    require_choice("expert", context.scenario.expert, MALICIOUS_EXPERTS)
    return MALICIOUS_EXPERTS[context.scenario.expert](context)
