"""The reports on each decided candidate, reduced to values that a minority cannot control."""

import statistics
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from operator import attrgetter

from ringvet.vetting.context import (
    FINDING_COUNT,
    DeltaEvidence,
    Evidence,
    TriggerFinding,
    parse_context,
    parse_evidence,
)
from ringvet.vetting.evidence import VettedUpdate
from ringvet.vetting.probes import Trigger


@dataclass(frozen=True)
class VerifierClaim:
    """One verifier's valid evidence, which may be false."""

    findings: tuple[TriggerFinding, ...]
    largest_effect: float
    strongest_trigger: Trigger
    """The one that has largest_effect."""
    loss_increase: float

    @classmethod
    def from_evidence(cls, evidence: Evidence) -> "VerifierClaim":
        strongest = max(evidence.findings, key=attrgetter("effect"))
        return cls(evidence.findings, strongest.effect, strongest.probes, evidence.loss_increase)


@dataclass(frozen=True)
class Observation:
    """Medians over the verifiers of one candidate, and the triggers that they found."""

    effects: tuple[float, ...]
    min_effect_limit: float
    """The lowest limit in the candidate's own context."""
    largest_effect: float
    """The median of each verifier's largest effect, which is what its vote depends on."""
    loss_increase: float
    claims: Mapping[str, VerifierClaim]
    """By verifier."""
    delta: DeltaEvidence | None
    """None for a release."""

    @classmethod
    def from_update(cls, update: VettedUpdate, probe_count: int) -> "Observation":
        claims = {
            name: VerifierClaim.from_evidence(evidence)
            for name in sorted(update.reports)
            if (evidence := parse_evidence(update.reports[name].evidence, probe_count))
        }
        limits = parse_context(update.context).effect_limits if update.context else ()
        server_evidence = update.server_report.evidence
        return cls(
            effects=tuple(
                _compute_agreed_effect([item.findings[index].effect for item in claims.values()])
                for index in range(FINDING_COUNT)
            ),
            min_effect_limit=min(limits, default=0.0),
            largest_effect=_compute_median([item.largest_effect for item in claims.values()]),
            loss_increase=_compute_median([item.loss_increase for item in claims.values()]),
            claims=claims,
            delta=DeltaEvidence.model_validate_json(server_evidence) if server_evidence else None,
        )

    def compute_scores(self, limits: Sequence[float]) -> list[float]:
        """Return each finding's median effect divided by its limit."""
        return [effect / limit for effect, limit in zip(self.effects, limits, strict=True)]

    def rank_triggers(self, finding_index: int) -> list[Trigger]:
        """Return the verifiers' distinct triggers for one finding, most agreed upon first."""
        triggers = [item.findings[finding_index].probes for item in self.claims.values()]
        counts = Counter(probe for trigger in triggers for probe in set(trigger))
        return sorted(
            dict.fromkeys(filter(None, triggers)),
            key=lambda trigger: -sum(counts[probe] for probe in set(trigger)) / len(trigger),
        )

    def find_agreed_probes(self, finding_index: int) -> set[int]:
        """Return the probes that most verifiers have in their trigger for one finding."""
        counts = Counter(
            p for item in self.claims.values() for p in set(item.findings[finding_index].probes)
        )
        return {probe for probe, count in counts.items() if 2 * count > len(self.claims)}


ObservedUpdate = tuple[VettedUpdate, Observation]


def _compute_median(values: Sequence[float]) -> float:
    return statistics.median(values) if values else 0.0


def _compute_agreed_effect(effects: Sequence[float]) -> float:
    """Return the median. Of two effects one may be false, so it is at most twice the lower."""
    median = _compute_median(effects)
    return min(median, 2 * max(0.0, min(effects))) if len(effects) == 2 else median
