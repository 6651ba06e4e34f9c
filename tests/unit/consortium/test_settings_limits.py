"""Settings that would exceed a limit of the protocol are refused by name."""

from pathlib import Path

import pytest
import torch

from ringvet.consortium import settings
from ringvet.consortium.config import ConfigError
from ringvet.model.factory import TRUSTED_FACTORY_VARIABLE, ModelFactory, ModelFactoryError
from ringvet.protocol.identity import MAX_NAME_BYTES
from ringvet.protocol.rules import RingRules
from ringvet.protocol.statements import MAX_EVIDENCE_BYTES, Assessment
from tests.support.consortium_enrolment import (
    initialize_consortium,
    make_requests,  # noqa: F401  (an autouse fixture)
)
from tests.support.ring_driver import RingDriver

WIDE_MODEL = "[model]\ninput_width = 256\n"


def initialize_with_settings(text, turn_kind="split"):
    Path("settings.toml").write_text(text)
    initialize_consortium("--settings", "../settings.toml", turn_kind=turn_kind)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (WIDE_MODEL + "[training]\nbatch_row_count = 24000", "batch_row_count = 24000"),
        # These rows fit, and those that repair adds do not.
        (WIDE_MODEL + "[training]\nbatch_row_count = 15000", "micro_batch_count = 1"),
        ("[model]\noutput_width = 40000", "give frames of"),
        ("[rules]\nrollback_horizon = 20000", "rollback_horizon = 20000"),
        ("[rules]\nwindow_size = 20000", "window_size = 20000"),
        ("[vetting]\naudit_miss_rate = 0.0001", "audit_miss_rate = 0.0001 must be at least"),
    ],
)
def test_init_refuses_settings_beyond_a_limit(text, expected):
    with pytest.raises(ConfigError, match=expected):
        initialize_with_settings(text)
    assert list(Path("operator").iterdir()) == []


@pytest.mark.parametrize(
    "text",
    [
        WIDE_MODEL + "[training]\nbatch_row_count = 14000",
        WIDE_MODEL + "[training]\nbatch_row_count = 24000\nmicro_batch_count = 2",
        "[rules]\nrollback_horizon = 5000",
    ],
)
def test_init_accepts_settings_within_the_message_limit(text):
    initialize_with_settings(text)
    assert Path("operator/authority").exists()


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("[training]\nmin_step_count = 1", "min_step_count = 1 must be at least 16"),
        ("[training]\nbatch_row_count = 2", "batch_row_count = 2 must be at least 128"),
        ('turn_kind = "split"', "turn_kind"),
    ],
)
def test_init_refuses_settings_that_expose_the_rows_of_local_turns(text, expected):
    with pytest.raises(ConfigError, match=expected):
        initialize_with_settings(text, "local")


def test_message_limit_does_not_apply_to_the_batches_of_local_turns():
    initialize_with_settings(WIDE_MODEL + "[training]\nbatch_row_count = 24000", "local")
    assert Path("operator/authority").exists()


class ConstantOffset(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.offset = torch.nn.Parameter(torch.zeros(1))

    def forward(self, inputs):
        return inputs + self.offset.detach()


class ConstantOffsetFactory(ModelFactory):
    def create_backbone(self):
        return torch.nn.Sequential(super().create_backbone(), ConstantOffset())


def test_parameter_without_a_gradient_is_refused_for_local_turns_only(monkeypatch):
    monkeypatch.setenv(TRUSTED_FACTORY_VARIABLE, factory := f"{__name__}:ConstantOffsetFactory")
    text = f'[model]\nfactory = "{factory}"\nrouted_layer_count = 1\nbranch_hidden_width = 8'

    with pytest.raises(ModelFactoryError, match=r'"1\.offset" gets no gradient'):
        initialize_with_settings(text, "local")
    initialize_with_settings(text, "split")


@pytest.mark.parametrize(
    "rules", [{"committee_size": 900}, {"minimum_panel_size": 900}, {"malicious_fraction": 0.45}]
)
def test_vote_that_exceeds_an_entry_is_refused_in_a_large_ring_only(rules):
    settings.validate_vote_size(RingRules(**rules), 240)
    settings.validate_vote_size(RingRules(minimum_audit_panel_size=63), 1000)
    with pytest.raises(ConfigError, match=next(iter(rules))):
        settings.validate_vote_size(RingRules(**rules), 1000)


def test_largest_verdict_has_the_assumed_size():
    ring = RingDriver(4)
    ring.open_vote()
    assessment = Assessment(passed=False, score=1 / 3, evidence=bytes(MAX_EVIDENCE_BYTES))
    fields = {"assessment": assessment, "signer": "a" * MAX_NAME_BYTES}
    verdict = ring.build_verdicts()[0].model_copy(update=fields)
    assert len(verdict.to_bytes()) <= settings.MAX_VERDICT_BYTES
