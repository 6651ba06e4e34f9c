"""The Markdown file that describes an export to those who approve or audit it. Nothing reads it."""

import os
import re
import textwrap
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

import tomli_w

from ringvet.model.ensemble.config import MAX_DELTA, MAX_EPSILON
from ringvet.model.export import Manifest
from ringvet.model.weights import count_parameters
from ringvet.protocol.records import CheckpointAccepted
from ringvet.protocol.state import Checkpoint, RingState
from ringvet.settings import LearningSettings
from ringvet.storage.files import PRIVATE_FILE_MODE, write_atomically
from ringvet.transport.client import ClusterUnavailableError, RequestRefusedError, RingClient
from ringvet.vetting.bank_quality import PREVALENCE
from ringvet.vetting.context import Quality
from ringvet.vetting.quality import MIN_USABLE_RECALL, summarize_quality

CARD_FILE_NAME = "model-card.md"
_TITLE_PATTERN = re.compile(rb"# Model card of [0-9a-f]{16}\n\nThis model scores transactions")

_TURN_LIMITS = {
    "split": "Turns are split: the leading replica can recover every training label and most "
    "feature values.",
    "local": "Turns are local: a malicious bank can craft its update, which makes a backdoor in "
    "the backbone much more likely than with split turns.",
}


@dataclass(frozen=True)
class ReleaseAudit:
    unix_seconds: float
    """When the release was accepted, by the leader's clock."""
    verdict_count: int
    quality: Quality | None


@dataclass(frozen=True)
class CardFacts:
    """What the card reports beyond the export's manifest and the settings."""

    state: RingState | None = None
    """The one from which the model's parts were selected."""
    audit: ReleaseAudit | None = None
    data_period: tuple[int, int] | None = None
    """That of StoredLocalModel."""


async def fetch_audit(client: RingClient, state: RingState, release_id: int) -> ReleaseAudit | None:
    """Return None if one attempt cannot read the entries, as from an unreachable archive."""
    index = release_id
    try:
        while index < state.length and (
            entries := await client.read_entries(index, timeout_seconds=0)
        ):
            for entry in entries:
                record = entry.record
                if isinstance(record, CheckpointAccepted) and record.attempt_id == release_id:
                    quality = summarize_quality(item.assessment for item in record.verdicts)
                    return ReleaseAudit(entry.unix_seconds, len(record.verdicts), quality)
            index += len(entries)
    except (ClusterUnavailableError, RequestRefusedError):
        pass
    return None


def delete_model_card(directory: Path) -> bool:
    """Delete a card that ringvet wrote. Return False if another file has its name, and stays."""
    path = directory / CARD_FILE_NAME
    with suppress(OSError):
        if path.is_file() and not path.is_symlink() and _TITLE_PATTERN.match(path.read_bytes()):
            path.unlink()
    return not os.path.lexists(path)


def write_model_card(
    directory: Path,
    manifest: Manifest,
    settings: LearningSettings,
    facts: CardFacts,
    warnings: Sequence[str],
) -> tuple[str, ...]:
    """Call once the export is written. A failure leaves no card of an earlier export.

    Return a warning instead of replacing a user's file.
    """
    path = directory / CARD_FILE_NAME
    if not delete_model_card(directory):
        return (
            f"the export has no model card, because {path} exists and ringvet did not write it. "
            "Rename that file and export again.",
        )
    release_id, state = manifest.release.get("checkpoint_id"), facts.state
    release = state.checkpoints[int(release_id)] if state and release_id else None
    sections = {
        "Model": _describe_parts(manifest, release),
        "Data period": _describe_period(manifest, facts),
        "Quality": _describe_quality(release, facts.audit),
        "Limits": _describe_limits(manifest, settings, state, warnings),
        "Privacy budget": _describe_budget(settings, state),
        "Contributors": _list_contributors(manifest, state, release),
    }
    blocks = [
        f"# Model card of {manifest.identity.model_id}",
        "This model scores transactions for fraud. The card describes only the export with this "
        "model ID, as of the time of the export. It holds no row and no count of rows. Beyond the "
        "export, it reveals the first and last day of this bank's rows, the export's warnings, "
        "and names, settings and audit figures from the consortium's ledger.",
    ]
    for title, items in sections.items():
        blocks += [f"## {title}", "\n".join(f"- {item}" for item in items) or "None."]
    values = settings.model_dump(mode="json", exclude={"data_schema"}, exclude_none=True)
    if state:
        values["rules"] = state.rules.model_dump(mode="json", exclude_none=True)
    blocks += ["## Settings", textwrap.indent(tomli_w.dumps(values), "    ")]
    write_atomically(path, "\n\n".join(blocks).encode(), PRIVATE_FILE_MODE)
    return ()


def quote_text(value: object) -> str:
    """Return a code span, in which a name or a path cannot become Markdown or HTML."""
    text = "".join(item if item.isprintable() else ascii(item)[1:-1] for item in str(value))
    fence = "`" * (1 + max(map(len, re.findall("`+", text)), default=0))
    padding = " " if "`" in text else ""
    return f"{fence}{padding}{text}{padding}{fence}"


def _format_time(unix_seconds: float, pattern: str = "%F %H:%M UTC") -> str:
    try:
        return datetime.fromtimestamp(unix_seconds, UTC).strftime(pattern)
    except (ValueError, OverflowError, OSError):  # No rule bounds the time of a row or an entry.
        return f"Unix time {unix_seconds}"


def _describe_parts(manifest: Manifest, release: Checkpoint | None) -> Iterator[str]:
    bank, run_id = (quote_text(manifest.release.get(key)) for key in ("bank", "run_id"))
    yield f"Exported by {bank}, in run {run_id}, at {_format_time(datetime.now(UTC).timestamp())}"
    yield (
        f"Backbone: release {release.id}, with {count_parameters(manifest.model):,} parameters, "
        f"after {release.height:,} turns. Its digest is `{release.digest}`."
        if release
        else "Backbone: none"
    )
    yield f"Experts: {len(manifest.expert_digests)}"
    yield f"Local model: {'yes' if manifest.local_model_digest else 'none'}"
    schema = manifest.data_schema
    sources = dict.fromkeys(item.source for item in schema.columns if not item.is_withheld)
    yield f"Label: {quote_text(schema.label)}"
    yield f"Columns: {', '.join(map(quote_text, sources))}"


def _describe_period(manifest: Manifest, facts: CardFacts) -> Iterator[str]:
    if facts.data_period:
        first, last = (_format_time(item, "%F") for item in facts.data_period)
        subject = "local model and the calibration use"
        subject = subject if manifest.local_model_digest else "calibration uses"
        yield f"The {subject} this bank's rows from {first} to {last}."
    elif manifest.calibration:
        yield (
            "The period of this bank's rows is unknown: they have no time column, or a version of "
            "ringvet before 0.5.0 trained the local model."
        )
    if facts.audit:
        yield (
            f"The release was accepted at {_format_time(facts.audit.unix_seconds)}. Its backbone "
            "learned from no row that was imported later."
        )
    yield "The ledger does not record the period of the other banks' rows."


def _describe_quality(release: Checkpoint | None, audit: ReleaseAudit | None) -> Iterator[str]:
    if release is None:
        yield "No audit measured this model, since it has no release."
    elif audit is None:
        yield "The audit's figures could not be read from the ledger. Export again to add them."
    elif (quality := audit.quality) is None:
        yield "The release's audit measured no quality."
    else:
        if quality.recall_at_1_percent < MIN_USABLE_RECALL:
            yield "**Do not use this model:** its backbone is hardly better than random scores."
        yield f"PR-AUC at {PREVALENCE:.0%} fraud: {quality.pr_auc:.3f}"
        yield f"Recall at 0.1% false positives: {quality.recall_at_0_1_percent:.1%}"
        yield f"Recall at 1% false positives: {quality.recall_at_1_percent:.1%}"
        yield (
            "These are the figures of the backbone alone, on the held-out rows of the banks that "
            f"audited it. The audit had {audit.verdict_count} verdicts."
        )
    if release and release.is_quality_established:
        yield "Its quality is established: the audit ruled out a worse model."
    elif release:
        yield "**Its quality is not established:** the audit did not rule out a worse model."
    if release and release.shortfall:
        yield f"It is below a flagged release: {quote_text(release.shortfall)}"
    yield "`ringvet bank evaluate` measures the whole score on this bank's own labelled rows."


def _describe_limits(
    manifest: Manifest, settings: LearningSettings, state: RingState | None, warnings: Sequence[str]
) -> Iterator[str]:
    for warning in warnings:
        yield f"**Warning of this export:** {quote_text(warning)}"
    if settings.policy != "ringvet":
        yield f"**The policy is {quote_text(settings.policy)},** not ringvet's own vetting."
    if (calibration := manifest.calibration) and (
        manifest.local_model_digest
        or len(manifest.expert_digests) >= 3 * calibration.malicious_count
    ):
        yield (
            "Vetting can miss a backdoor. The floor limits how far one can lower a score, if at "
            f"most {calibration.malicious_count} of the experts are malicious."
        )
    else:
        yield "**The model has no floor,** so a backdoor could hide any fraud."
    yield _TURN_LIMITS[settings.turn_kind]
    if state and state.amendments.enacted_id:
        yield (
            "The charter has been amended. Earlier turns and experts may have had another kind of "
            "turn, privacy budget or settings than this card shows."
        )
    if state and (names := ", ".join(map(quote_text, state.withdrawing_banks))):
        yield (
            f"**A withdrawal is in progress:** {names}. Export again once it is complete, since "
            "their turns and experts then count as flagged."
        )
    yield "A part may have been flagged since the export. `ringvet model check` asks the ring."
    yield "Thresholds hold only for this model ID, and for rows that resemble this bank's."
    yield "Fairness was not assessed: no figure is broken down by group of customers."


def _describe_budget(settings: LearningSettings, state: RingState | None) -> Iterator[str]:
    if settings.has_experts:
        # A lower budget does not return what experts have spent, and state has no earlier values.
        is_amended = bool(state and state.amendments.enacted_id)
        own = settings.ensemble
        epsilon, delta = (MAX_EPSILON, MAX_DELTA) if is_amended else (own.epsilon, own.delta)
        yield (
            f"Experts are differentially private, with epsilon {epsilon:g} and delta {delta:g} "
            "for each row, over all experts of its bank."
        )
        if (epsilon, delta) != (own.epsilon, own.delta):
            yield (
                "These are the largest values that a charter allows, since this one has been "
                "amended, and an expert may have had another budget. This bank's present budget "
                f"is epsilon {own.epsilon:g} and delta {own.delta:g}."
            )
    yield (
        "The backbone, the end layers and the local model have no such guarantee, and can reveal "
        "training rows."
    )


def _list_contributors(
    manifest: Manifest, state: RingState | None, release: Checkpoint | None
) -> Iterator[str]:
    trainers = state.release_turns.get(release.id, {}) if state and release else {}
    for bank in sorted({*trainers, *manifest.expert_digests}):
        parts = ["turns"] * (bank in trainers) + ["expert"] * (bank in manifest.expert_digests)
        status = (
            f" (now {state.members[bank].status})" if state and not state.is_active(bank) else ""
        )
        yield f"{quote_text(bank)}{status}: {' and '.join(parts)}"
