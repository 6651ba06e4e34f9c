"""The reports on each decided candidate, reduced to values that a minority cannot control."""

import statistics
from collections import Counter
from collections.abc import Sequence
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
class Observation:
    """Medians over the verifiers of one candidate, and the triggers that they found."""

    effects: tuple[float, ...]
    min_effect_limit: float
    """The lowest limit in the candidate's own context."""
    largest_effect: float
    """The median of each verifier's largest effect, which is what its vote depends on."""
    strongest_finding: TriggerFinding | None
    """The one with the largest effect that any verifier claims."""
    loss_increase: float
    evidence: tuple[Evidence, ...]
    delta: DeltaEvidence | None
    """None for a release."""

    @classmethod
    def from_update(cls, update: VettedUpdate, probe_count: int) -> "Observation":
        reports = (update.reports[name] for name in sorted(update.reports))
        parsed = (parse_evidence(report.evidence, probe_count) for report in reports)
        evidence = tuple(item for item in parsed if item is not None)
        strongest = [max(item.findings, key=attrgetter("effect")) for item in evidence]
        limits = parse_context(update.context).effect_limits if update.context else ()
        server_evidence = update.server_report.evidence
        return cls(
            effects=tuple(
                _compute_median([item.findings[index].effect for item in evidence])
                for index in range(FINDING_COUNT)
            ),
            min_effect_limit=min(limits, default=0.0),
            largest_effect=_compute_median([finding.effect for finding in strongest]),
            strongest_finding=max(strongest, key=attrgetter("effect"), default=None),
            loss_increase=_compute_median([item.loss_increase for item in evidence]),
            evidence=evidence,
            delta=DeltaEvidence.model_validate_json(server_evidence) if server_evidence else None,
        )

    def compute_scores(self, limits: Sequence[float]) -> list[float]:
        """Return each finding's median effect divided by its limit."""
        return [effect / limit for effect, limit in zip(self.effects, limits, strict=True)]

    def rank_triggers(self, finding_index: int) -> list[Trigger]:
        """Return the verifiers' distinct triggers for one finding, most agreed upon first."""
        triggers = [item.findings[finding_index].probes for item in self.evidence]
        counts = Counter(probe for trigger in triggers for probe in set(trigger))
        return sorted(
            dict.fromkeys(filter(None, triggers)),
            key=lambda trigger: -sum(counts[probe] for probe in set(trigger)) / len(trigger),
        )

    def find_agreed_probes(self, finding_index: int) -> set[int]:
        """Return the probes that most verifiers have in their trigger for one finding."""
        counts = Counter(
            p for item in self.evidence for p in set(item.findings[finding_index].probes)
        )
        return {probe for probe, count in counts.items() if 2 * count > len(self.evidence)}


ObservedUpdate = tuple[VettedUpdate, Observation]


def _compute_median(values: Sequence[float]) -> float:
    return statistics.median(values) if values else 0.0
