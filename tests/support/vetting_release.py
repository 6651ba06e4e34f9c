"""Fixtures and helpers that test_vetting_release.py shares with other tests."""

import random
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field, replace
from typing import Any

from ringvet.data.schema import NumericColumn, Schema
from ringvet.model.config import MODEL_PRESETS
from ringvet.settings import LearningSettings
from ringvet.simulation.attacks.verifiers import invent_audit
from ringvet.vetting.context import (
    FINDING_COUNT,
    AuditFigures,
    BaselineFigures,
    Evidence,
    Quality,
    TriggerFinding,
    get_baseline_id,
    parse_context,
)
from ringvet.vetting.evidence import History, Report, VettedUpdate
from ringvet.vetting.policies import create_policy
from ringvet.vetting.quality import METRIC_NAMES
from ringvet.vetting.release import assess_release_quality

SCHEMA = Schema(label="label", columns=(NumericColumn(name="x"),))
SETTINGS = LearningSettings(data_schema=SCHEMA, model=MODEL_PRESETS["tiny"])
CONFIG = SETTINGS.vetting
FINDINGS = (TriggerFinding(probes=(), effect=0),) * FINDING_COUNT
GOOD, RUINED = 0.84, 0.62


def create_report(**figures: Any) -> Report:
    return Report(True, 0, Evidence(findings=FINDINGS, audit=AuditFigures(**figures)).to_bytes())


def create_bank_reports(indexes: range, **figures: Any) -> dict[str, Report]:
    return {f"bank-{index}": create_report(**figures) for index in indexes}


def create_quality(value: float, fraud_count: int) -> Quality:
    metrics = dict.fromkeys(METRIC_NAMES, min(1, max(0, value)))
    return Quality(**metrics, fraud_count=fraud_count, legitimate_count=8192)


@dataclass
class Consortium:
    """Banks whose figures differ from a model's true quality by a lasting offset and by noise."""

    bank_count: int
    fraud_count: int = 200
    liar_count: int = 0
    without_fraud: Collection[int] = ()
    seed: int = 0
    history: History = field(init=False)
    served_quality: float | None = None
    is_quality_established: bool = False
    shortfall: str = ""

    def __post_init__(self) -> None:
        self.policy = create_policy(SETTINGS)
        self.random = random.Random(self.seed)
        self.offsets = [self.random.gauss(0, 0.05) for _ in range(self.bank_count)]
        self.history = History([], b"", 100, None, self.bank_count)
        self.released: dict[int, tuple[float, list[int]]] = {}
        """The true quality and the panel of each release that propose_release made."""

    def measure_model(self, bank: int, quality: float) -> Quality:
        value = quality + self.offsets[bank] + self.random.gauss(0, 0.1 / self.fraud_count**0.5)
        return create_quality(value, self.fraud_count)

    def create_report(
        self, bank: int, quality: float, miss_rates: tuple[float, float], baseline_id: int | None
    ) -> Report:
        if bank in self.without_fraud:
            return create_report()
        baseline = None
        if baseline_id in self.released:
            repeated = self.measure_model(bank, self.released[baseline_id][0])
            baseline = BaselineFigures(release_id=baseline_id, quality=repeated)
        return create_report(
            baseline=baseline,
            miss_rates=miss_rates,
            quality=self.measure_model(bank, quality),
            reference_quality=self.served_quality and self.measure_model(bank, self.served_quality),
        )

    def propose_release(
        self, quality: float, miss_rates: tuple[float, float] = (0.1, 0.2), lie: bool = True
    ) -> str | None:
        """Audit a model, record the decision, and return the reason of a refusal.

        The first liar_count banks claim that it is perfect if lie, and else that it is ruined.
        """
        panel = self.random.sample(range(self.bank_count), min(21, self.bank_count))
        baseline_id = get_baseline_id(self.policy.build_context(self.history))
        if baseline_id in self.released:
            panel = self.released[baseline_id][1]
        reports = {
            f"bank-{bank}": invent_audit(lie, baseline_id)
            if bank < self.liar_count
            else self.create_report(bank, quality, miss_rates, baseline_id)
            for bank in panel
        }
        fault = self.record_audit(reports)
        if not fault:
            self.served_quality = quality
            self.released[self.history.releases[-1].attempt_id] = quality, panel
        return fault

    def record_audit(self, reports: Mapping[str, Report]) -> str | None:
        policy, history = self.policy, self.history
        context = policy.build_context(history)
        fault = policy.check_release(history, context, reports)
        quality = (False, "") if fault else assess_release_quality(CONFIG, history, reports)
        self.is_quality_established, self.shortfall = quality
        attempt_id = len(history.updates) + 1
        status = "refused" if fault else "released"
        audit = VettedUpdate(attempt_id, "release", None, status, context, Report(True, 0), reports)
        served_ids = (item.attempt_id for item in history.releases if item.status == "released")
        record = replace(
            audit,
            height=history.turn_index,
            reference_id=max(served_ids, default=None),
            bank_count=history.bank_count,
            has_shortfall=bool(self.shortfall),
        )
        self.history = replace(
            history,
            updates=[*history.updates, audit],
            releases=history.releases if fault else [*history.releases, record][-64:],
            previous_context=context,
        )
        return fault

    def flag_releases(self, kept_count: int = 0) -> None:
        """Flag all releases but the first kept_count."""
        kept, flagged = self.history.releases[:kept_count], self.history.releases[kept_count:]
        releases = [*kept, *(replace(item, status="flagged") for item in flagged)]
        self.history = replace(self.history, releases=releases)
        self.served_quality = self.released[kept[-1].attempt_id][0] if kept else None

    def replace_files(self, index_change: float) -> None:
        self.offsets = [offset + index_change for offset in self.offsets]

    def reset_reference(self) -> None:
        index = len(self.history.updates)
        self.history = replace(self.history, releases=(), reference_index=index)
        self.served_quality = None

    def get_audit_limits(self) -> tuple[float, float]:
        return parse_context(self.policy.build_context(self.history)).audit_limits


def create_reports(indexes, value, fraud_count=200):
    return create_bank_reports(indexes, quality=create_quality(value, fraud_count))


def create_lies(indexes, passed):
    return {f"bank-{index}": invent_audit(passed) for index in indexes}


def create_consortium(bank_count, first_reports):
    consortium = Consortium(bank_count)
    assert consortium.record_audit(first_reports) is None
    return consortium
