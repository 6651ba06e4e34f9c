"""A bank's exceptions stay out of its turns, and its rules follow its rows."""

import pytest
import torch

from ringvet.model.config import choose_model_config
from ringvet.model.end_layers import EndLayers
from ringvet.model.weights import create_initial_weights
from ringvet.settings import LearningSettings, VettingConfig
from ringvet.vetting.participant import Participant
from tests.support.payroll import CHANNEL, SCHEMA, create_dataset, generate_bank
from tests.support.vetting_participant import PLAN

SETTINGS = LearningSettings(
    data_schema=SCHEMA, model=choose_model_config("tiny", SCHEMA.level_counts)
)
BASE = create_initial_weights(SETTINGS.model, 0)


def create_participant(payroll_share, **changes):
    dataset = create_dataset(generate_bank(1, payroll_share))
    return Participant("bank", SETTINGS.model_copy(update=changes), dataset, 0)


@pytest.mark.parametrize(
    ("changes", "is_payroll_trained"),
    [
        ({}, False),
        ({"vetting": VettingConfig(max_exception_rule_count=0)}, True),
        ({"policy": "none"}, True),
    ],
)
def test_no_exception_crosses_the_cut_by_default(changes, is_payroll_trained):
    end_layers = EndLayers(SETTINGS.model, SCHEMA.level_counts, b"seed")

    source = create_participant(0.05, **changes).create_batch_source(b"", PLAN, end_layers, BASE, 1)

    rows = torch.cat([source.create_batch(step).rows for step in range(PLAN.step_count)])
    assert (rows[:, -1] == CHANNEL.encode_value("payroll")).any() == is_payroll_trained


def test_each_turn_stores_the_rules_of_the_current_rows():
    end_layers, rule_counts = EndLayers(SETTINGS.model, SCHEMA.level_counts, b"seed"), []

    for payroll_share in (0, 0.05, 0):
        create_participant(payroll_share).create_session(b"", PLAN, end_layers, BASE, 1)
        rule_counts.append(len(end_layers.exceptions.rules))

    assert rule_counts == [0, 1, 0]
