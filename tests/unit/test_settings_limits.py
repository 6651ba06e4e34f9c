"""Settings that would exceed a limit of the protocol are refused by name."""

from pathlib import Path

import pytest

from ringvet.consortium import settings
from ringvet.consortium.config import ConfigError
from ringvet.protocol.identity import MAX_NAME_BYTES
from ringvet.protocol.rules import RingRules
from ringvet.protocol.statements import MAX_EVIDENCE_BYTES, Assessment
from tests.ring_driver import RingDriver
from tests.unit.test_consortium_enrolment import (
    initialize_consortium,
    make_requests,  # noqa: F401  (an autouse fixture)
)

WIDE_MODEL = "[model]\ninput_width = 256\n"


def initialize_with_settings(text):
    Path("settings.toml").write_text(text)
    initialize_consortium("--settings", "../settings.toml")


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
