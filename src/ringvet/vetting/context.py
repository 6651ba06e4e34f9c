"""The formats of an attempt's context and of the evidence in reports."""

import math
from functools import lru_cache
from typing import Annotated, Literal

from pydantic import Field, NonNegativeFloat, NonNegativeInt, PositiveFloat, ValidationError

from ringvet.protocol.document import Document, EvolvingDocument
from ringvet.vetting.evidence import MAX_EVIDENCE_BYTES, Report
from ringvet.vetting.probes import MAX_TRIGGER_SIZE
from ringvet.vetting.search import FAMILIES

FINDING_COUNT = len(FAMILIES) + 1
"""One finding per trigger family, and the last for the watchlist."""
MAX_MEASUREMENT = 1e4
MAX_ROW_COUNT = 10**9
AUDIT_FALSE_POSITIVE_RATES = (0.01, 0.001)

Probes = Annotated[tuple[NonNegativeInt, ...], Field(max_length=MAX_TRIGGER_SIZE)]
Measurement = Annotated[float, Field(ge=-MAX_MEASUREMENT, le=MAX_MEASUREMENT)]
Share = Annotated[float, Field(ge=0, le=1)]
RowCount = Annotated[int, Field(ge=1, le=MAX_ROW_COUNT)]


class WatchedTrigger(Document):
    probes: Probes
    suspicion: Share = 0.0
    """Rises with the committee's score of the turn that it was found in, and decays with age. At 0,
    verifiers measure the trigger but nobody repairs it."""
    score: float = 0.0
    """That score: the median effect, divided by its limit."""
    author: str | None = None
    """The bank of that turn. None for an audit."""


class Context(EvolvingDocument):
    """What the leader derives from the history for one attempt."""

    retired_fields = frozenset({"anchor_miss_rate"})

    version: Literal[1] = 1
    clip_size: PositiveFloat | None
    spectral_limit: PositiveFloat | None
    effect_limits: tuple[PositiveFloat, ...]
    """In logits, one per finding."""
    loss_limit: PositiveFloat
    audit_limit: PositiveFloat
    strict_audit_limit: PositiveFloat = MAX_MEASUREMENT
    """Absent from contexts that were stored before audits covered 0.1% false positives."""
    reference_index: NonNegativeInt = 0
    """History.reference_index. The next context inherits the audit limits unless it changes."""
    baseline_id: NonNegativeInt | None = None
    """An earlier release whose own panel audits the next one, and measures it again."""
    watchlist: tuple[WatchedTrigger, ...]
    """Verifiers measure the first MEASURED_WATCHLIST_LENGTH entries."""
    concentration_limit: NonNegativeFloat = 0.0
    """No turn is refused for a pooled concentration below it."""
    suspect_directions: tuple[bytes, ...] = ()
    """Offsets from the mean activation, as int8. The training bank decodes them into triggers."""

    @property
    def audit_limits(self) -> tuple[float, float]:
        """One limit for each of AUDIT_FALSE_POSITIVE_RATES."""
        return self.audit_limit, self.strict_audit_limit


class TriggerFinding(Document):
    probes: Probes
    effect: Measurement
    """In a verdict, a drop in logits. In an audit, the larger of the two miss rates."""


class Quality(Document):
    """A model's figures on a bank's rows. Each recall is at that rate of false positives.

    The counts are those of draw_public_counts, up to the number of rows that an audit scores.
    """

    pr_auc: Share
    recall_at_1_percent: Share
    recall_at_0_1_percent: Share
    fraud_count: RowCount
    legitimate_count: RowCount


class BaselineFigures(Document):
    """The figures of the context's baseline_id on a bank's current rows."""

    release_id: NonNegativeInt
    quality: Quality | None = None
    training_quality: Quality | None = None


class AuditFigures(Document):
    """What a panel member reports about a release besides its findings."""

    miss_rates: tuple[Measurement, Measurement] | None = None
    """The most fraud that an audited trigger hides, at each of AUDIT_FALSE_POSITIVE_RATES. None
    if the bank has too few rows of a class."""
    quality: Quality | None = None
    """None if the bank's held-out rows lack a class."""
    reference_quality: Quality | None = None
    """The figures of the newest unflagged release on the same rows, if there is one."""
    training_quality: Quality | None = None
    """Like quality, on training rows. None from SUFFICIENT_HELD_OUT_FRAUD_COUNT held-out frauds."""
    reference_training_quality: Quality | None = None
    baseline: BaselineFigures | None = None
    """None unless the context names a baseline of which the bank has a copy."""


class Evidence(EvolvingDocument):
    """What a bank reports besides its score."""

    retired_fields = frozenset({"parent_trigger"})

    version: Literal[1] = 1
    findings: Annotated[
        tuple[TriggerFinding, ...], Field(min_length=FINDING_COUNT, max_length=FINDING_COUNT)
    ]
    loss_increase: Measurement = 0.0
    audit: AuditFigures | None = None
    """None in a verdict on a turn, and in audits stored before quality was measured."""


class DeltaEvidence(Document):
    """What a replica reports besides its score. Both sizes are per unit of the turn's plan."""

    version: Literal[1] = 1
    size: NonNegativeFloat
    spectral_size: NonNegativeFloat
    concentration: NonNegativeFloat | None = Field(None, exclude_if=lambda item: item is None)
    """The pooled one of the sealed StreamMeasurement, if there is one."""
    stream_score: NonNegativeFloat = Field(0.0, exclude_if=lambda item: not item)
    """From 1, the stream check refuses the turn."""


@lru_cache(maxsize=4)
def parse_context(data: bytes) -> Context:
    return Context.model_validate_json(data)


def get_baseline_id(context: bytes) -> int | None:
    return parse_context(context).baseline_id if context else None


def parse_evidence(data: bytes, probe_count: float = math.inf) -> Evidence | None:
    """Return the evidence that a bank sent, or None if data is invalid in any way."""
    if len(data) > MAX_EVIDENCE_BYTES:
        return None
    try:
        evidence = Evidence.model_validate_json(data)
    except ValidationError:
        return None
    triggers = (finding.probes for finding in evidence.findings)
    return evidence if all(probe < probe_count for item in triggers for probe in item) else None


def describe_failed_check(report: Report) -> str:
    """Return why a replica's report refuses a delta."""
    evidence = DeltaEvidence.model_validate_json(report.evidence) if report.evidence else None
    if evidence and evidence.stream_score >= 1:
        return f"the gradient's concentration is {evidence.stream_score:.2f} times its threshold"
    return f"the spectral score is {report.score:.2f} times its threshold"


def round_measurement(value: float) -> float:
    """Return value as a Measurement. NaN, which only a broken model gives, is the worst."""
    return round(max(-MAX_MEASUREMENT, value), 3) if value < MAX_MEASUREMENT else MAX_MEASUREMENT
