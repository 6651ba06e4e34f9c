"""A release panel's figures, and estimates from them that its lying members cannot control."""

import math
import statistics
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from functools import lru_cache
from typing import Protocol

from ringvet.model.config import LARGE_PRESETS
from ringvet.vetting.context import AuditFigures, BaselineFigures, Quality, parse_evidence

CLIP_DEVIATION_COUNT = 1.5
"""A bank's value counts as at most this many of its standard deviations from the median."""
AUDIT_PANEL_ROW_COUNT = 4_200_000
"""The rows that a default release panel's banks have together. Small banks hold out little
fraud, so a panel needs more of them to measure a loss of quality."""
MAX_AUDIT_PANEL_SIZE = 63


class EvidenceCarrier(Protocol):
    """A Report, or the Assessment in a signed verdict."""

    @property
    def evidence(self) -> bytes: ...


@dataclass(frozen=True)
class Panel:
    """The valid figures of one audit."""

    figures: Mapping[str, AuditFigures]
    """By bank. Empty for an audit that was stored before quality was measured."""
    max_liar_count: int
    """A conclusion needs the support of more banks than this."""
    ring_liar_count: int
    """The most liars in the whole ring, which also bounds those of several pooled panels."""
    height: int = 0
    """The number of turns in the audited release."""
    reference_id: int | None = None
    """The release that reference_quality describes."""
    retained_bank_share: float = 1.0
    """For a flagged release, the ring's size now divided by its size then, if that is below 1."""
    is_baseline: bool = True
    """If False, the audit only shows how the banks' rows changed between the other audits."""

    @classmethod
    def from_reports(cls, reports: Mapping[str, EvidenceCarrier], bank_count: int) -> "Panel":
        parsed = {name: parse_figures(report.evidence) for name, report in reports.items()}
        # A tenth of the banks lie. More than a quarter of a large ring's panel rarely does.
        ring_liar_count = bank_count // 10
        figures = {name: item for name, item in parsed.items() if item}
        return cls(figures, min(ring_liar_count, len(reports) // 4), ring_liar_count)

    def has_enough_training_figures(self) -> bool:
        """Banks with enough held-out fraud omit these figures, so liars may be most of a few."""
        held_out_count = sum(item.quality is not None for item in self.figures.values())
        count = sum(item.training_quality is not None for item in self.figures.values())
        return count > min(held_out_count // 2, 2 * self.ring_liar_count)

    def select_training_figures(self) -> "Panel":
        """Return the panel with the quality on training rows in place of that on held-out rows."""
        figures = {
            name: AuditFigures(
                quality=item.training_quality,
                reference_quality=item.reference_training_quality,
                baseline=item.baseline
                and BaselineFigures(
                    release_id=item.baseline.release_id, quality=item.baseline.training_quality
                ),
            )
            for name, item in self.figures.items()
        }
        # Fewer banks raise the figures on training rows.
        return replace(self, figures=figures, retained_bank_share=1.0)

    def select_repeated_figures(self) -> tuple[int | None, dict[str, Quality]]:
        """Return the earlier release that this audit measured again, and its figures by bank.

        That is the baseline if honest banks are a majority of those that have a copy of it, and
        otherwise the served release.
        """
        baselines = {
            name: (item.baseline.release_id, item.baseline.quality)
            for name, item in self.figures.items()
            if item.baseline and item.baseline.quality
        }
        for release_id, count in Counter(key for key, _ in baselines.values()).most_common(1):
            if count > 2 * self.max_liar_count:
                return release_id, {n: q for n, (key, q) in baselines.items() if key == release_id}
        references = {name: item.reference_quality for name, item in self.figures.items()}
        return self.reference_id, {name: item for name, item in references.items() if item}


@dataclass(frozen=True)
class Estimate:
    mean: float
    standard_error: float

    def subtract_errors(self, error_count: float) -> "Estimate":
        return replace(self, mean=self.mean - error_count * self.standard_error)


def choose_audit_panel_size(row_counts: Sequence[int], preset: str) -> int:
    """Return the default minimum_audit_panel_size for banks with row_counts."""
    if preset in LARGE_PRESETS:
        return 0  # 63 banks would have to download 30 GB within verdict_timeout_seconds.
    size = math.ceil(AUDIT_PANEL_ROW_COUNT / max(1, statistics.median(row_counts)))
    return min(size, MAX_AUDIT_PANEL_SIZE)


@lru_cache(maxsize=2048)
def parse_figures(evidence: bytes) -> AuditFigures | None:
    parsed = parse_evidence(evidence)
    return parsed.audit if parsed else None


def estimate_mean(
    values: Sequence[float],
    row_counts: Sequence[float],
    row_deviation: float,
    bank_deviation: float = 0.0,
) -> Estimate:
    """Return the inverse-variance mean of the banks' values, each clipped around the median.

    Variances follow from the two deviations, not from what a bank claims, and no row count
    exceeds the median one. So a minority moves the mean by about one standard error at most.
    """
    center, max_row_count = statistics.median(values), statistics.median(row_counts)
    weights = [
        1 / (row_deviation**2 / min(count, max_row_count) + bank_deviation**2)
        for count in row_counts
    ]
    bounds = [CLIP_DEVIATION_COUNT / math.sqrt(weight) for weight in weights]
    offsets = [max(-b, min(b, value - center)) for value, b in zip(values, bounds, strict=True)]
    return Estimate(center + statistics.fmean(offsets, weights), 1 / math.sqrt(sum(weights)))
