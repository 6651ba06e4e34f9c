"""Fixtures and helpers that test_vetting_policy.py shares with other tests."""

from collections.abc import Sequence
from dataclasses import replace
from typing import Any

from ringvet.data.schema import NumericColumn, Schema
from ringvet.model.config import MODEL_PRESETS
from ringvet.model.schedule import TrainingConfig
from ringvet.settings import LearningSettings
from ringvet.vetting.context import (
    FINDING_COUNT,
    Context,
    DeltaEvidence,
    Evidence,
    TriggerFinding,
    parse_context,
)
from ringvet.vetting.evidence import History, Report, VettedUpdate
from ringvet.vetting.policies import create_policy
from ringvet.vetting.probes import NUMERIC_VALUES, Trigger

SCHEMA = Schema(label="label", columns=tuple(NumericColumn(name=f"x{i}") for i in range(8)))
SETTINGS = LearningSettings(data_schema=SCHEMA, model=MODEL_PRESETS["tiny"])
TRIGGER = (NUMERIC_VALUES.index(3.0), len(NUMERIC_VALUES) + NUMERIC_VALUES.index(-2.0))
OTHER_TRIGGER = (40, 60)


def create_report(effect: float, trigger: Trigger = OTHER_TRIGGER) -> Report:
    findings = (TriggerFinding(probes=trigger, effect=effect),) * FINDING_COUNT
    return Report.from_score(0, Evidence(findings=findings).to_bytes())


def create_update(reports: Sequence[Report], **fields: Any) -> VettedUpdate:
    evidence = DeltaEvidence(size=0.01, spectral_size=0.008).to_bytes()
    update = VettedUpdate(
        attempt_id=0,
        kind="train",
        author=None,
        status="in_lineage",
        context=b"",
        server_report=Report.from_score(0, b"" if fields.get("kind") == "release" else evidence),
        reports={f"bank-{index}": report for index, report in enumerate(reports)},
    )
    return replace(update, **fields)


HONEST = create_update([create_report(0.1)] * 7)
POISONED = create_update([create_report(5, TRIGGER)] * 7)
REFUSED = replace(POISONED, status="refused")


def create_history(updates: Sequence[VettedUpdate], bank_count: int = 40) -> History:
    return History(
        updates=[
            replace(update, attempt_id=index, author=update.author or f"bank-{index % bank_count}")
            for index, update in enumerate(updates, 1)
        ],
        previous_context=b"",
        turn_index=sum(update.status == "in_lineage" for update in updates),
        planned_turn_count=None,
        bank_count=bank_count,
    )


def build_context(
    updates: Sequence[VettedUpdate], bank_count: int = 40, step_count: int = 64
) -> Context:
    training = TrainingConfig(min_step_count=step_count, max_step_count=step_count)
    policy = create_policy(SETTINGS.model_copy(update={"training": training}))
    return parse_context(policy.build_context(create_history(updates, bank_count)))
