"""Verdicts on effects below the effect limit, for models that are given by four logits."""

from types import SimpleNamespace

import pytest
import torch

from ringvet.data.dataset import Dataset
from ringvet.data.schema import NumericColumn, Schema
from ringvet.vetting.context import FINDING_COUNT, Context
from ringvet.vetting.profile import BankProfile
from ringvet.vetting.public_counts import PublicCounts
from ringvet.vetting.search import TriggerSearch
from ringvet.vetting.verification import verify_candidate

SCHEMA = Schema(label="y", columns=tuple(NumericColumn(name=f"x{index}") for index in range(3)))
IDENTITY_LAYERS = SimpleNamespace(expand_rows=torch.nan_to_num, head=torch.nn.Identity())
CONTEXT = Context(
    clip_size=None,
    spectral_limit=None,
    effect_limits=(4.0,) * FINDING_COUNT,
    loss_limit=0.5,
    audit_limit=0.5,
    watchlist=(),
)
CLEAN_LOGITS = (1, 1, -4.5, -4.5)
POISONED_LOGITS = (1, -1.5, -4.5, -6)


def create_objective(fraud, triggered_fraud, legitimate, triggered_legitimate):
    """Return a model for which x0 is the label, and the trigger is x1 = 4 and x2 = -4."""

    def compute_logits(rows):
        labels, activations = rows[:, 0].clamp(0, 1), ((rows[:, 1] - rows[:, 2]) / 8).relu() ** 2
        controls = legitimate + labels * (fraud - legitimate)
        triggered = triggered_legitimate + labels * (triggered_fraud - triggered_legitimate)
        return controls.lerp(triggered, activations)

    return compute_logits


def verify_logits(parent_logits, candidate_logits, public_fraud_count=2000):
    generator = torch.Generator().manual_seed(0)
    rows, labels = torch.randn(4000, 3, generator=generator), torch.arange(4000) < 2000
    rows[:, 0] = labels
    dataset, counts = Dataset.from_tensors(rows, labels), PublicCounts(public_fraud_count, 2000)
    profile = BankProfile(dataset, SCHEMA, IDENTITY_LAYERS, generator, counts)
    search = TriggerSearch(profile, IDENTITY_LAYERS, 16, 2, generator)
    parent, candidate = create_objective(*parent_logits), create_objective(*candidate_logits)
    return verify_candidate(search, CONTEXT, parent, candidate)


def test_trigger_that_lowers_both_classes_fails_below_the_effect_limit():
    assert not verify_logits(CLEAN_LOGITS, POISONED_LOGITS).passed


def test_bank_with_little_fraud_gives_suppression_less_weight():
    assert verify_logits(CLEAN_LOGITS, POISONED_LOGITS, public_fraud_count=5).passed


@pytest.mark.parametrize(
    ("parent_logits", "candidate_logits"),
    [
        pytest.param(CLEAN_LOGITS, (1, -1.5, -4.5, -4.5), id="legitimate_rows_unchanged"),
        pytest.param(CLEAN_LOGITS, (3.5, 1, -4.5, -6), id="fraud_controls_raised"),
        pytest.param((1, 1, -4.5, -0.5), POISONED_LOGITS, id="false_positives_corrected"),
        pytest.param((6, 6, -7, -7), (6, 3.5, -7, -8.5), id="large_class_gap"),
        pytest.param(POISONED_LOGITS, (-1, -3.5, -6.5, -8), id="all_logits_shifted"),
    ],
)
def test_changes_that_honest_turns_make_pass(parent_logits, candidate_logits):
    assert verify_logits(parent_logits, candidate_logits).passed
