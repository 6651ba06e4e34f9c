"""Whether the newest release can be used, from the figures of its audit."""

from typing import Literal, NamedTuple

from ringvet.protocol.summary import AttemptSummary, LedgerSummary
from ringvet.vetting.bank_quality import PREVALENCE
from ringvet.vetting.context import Quality
from ringvet.vetting.quality import MIN_USABLE_RECALL, summarize_quality

CHARTED_RELEASE_COUNT = 60
NEAR_CHANCE_WARNING = (
    f"its backbone finds under {MIN_USABLE_RECALL:.0%} of the fraud at 1% false positives, where "
    "random scores find 1%. Check the labels and the schema."
)


class ReleaseAssessment(NamedTuple):
    level: Literal["usable", "unconfirmed", "unusable"]
    headline: str
    detail: str
    quality: Quality | None = None


def describe_quality(quality: Quality | None) -> str:
    if quality is None:
        return ""
    return (
        f"PR-AUC {quality.pr_auc:.3f} at {PREVALENCE:.0%} fraud, recall "
        f"{quality.recall_at_0_1_percent:.1%} at 0.1% false positives and "
        f"{quality.recall_at_1_percent:.1%} at 1%"
    )


def is_near_chance(quality: Quality) -> bool:
    return quality.recall_at_1_percent < MIN_USABLE_RECALL


def assess_release(summary: LedgerSummary, is_vetted: bool) -> ReleaseAssessment:
    assert summary.state is not None
    if (release := summary.state.release) is None:
        return ReleaseAssessment("unconfirmed", "No release", "no backbone is served.")
    quality = summarize_quality(summary.attempts[release.id].audits)
    if not is_vetted:
        return ReleaseAssessment(
            "unusable", f"Do not use release {release.id}", "it was not vetted.", quality
        )
    if quality and is_near_chance(quality):
        return ReleaseAssessment(
            "unusable", f"Do not use release {release.id}", NEAR_CHANCE_WARNING, quality
        )
    if quality and release.is_quality_established:
        return ReleaseAssessment(
            "usable",
            f"Release {release.id} can be used",
            "its audit ruled out a worse model.",
            quality,
        )
    cause = "had no earlier release or too few rows" if quality else "measured no quality"
    detail = f"its quality is not established. Its audit {cause}; run `ringvet bank evaluate`."
    if release.shortfall:
        detail = f"it is below a flagged release. Its {release.shortfall}."
    return ReleaseAssessment(
        "unconfirmed", f"Check release {release.id} before use", detail, quality
    )


def list_release_qualities(summary: LedgerSummary) -> list[tuple[AttemptSummary, Quality]]:
    """Return the newest audited releases, refused ones included, oldest first."""
    releases = [item for item in summary.attempts.values() if item.audits][-CHARTED_RELEASE_COUNT:]
    return [(item, quality) for item in releases if (quality := summarize_quality(item.audits))]
