"""A bank's measurements of a candidate and of a release, on its own rows."""

from collections.abc import Sequence

import torch
from torch import Tensor
from torch.nn import functional

from ringvet.model.metrics import compute_threshold
from ringvet.vetting.calibration import AUDITED_FINDING_INDEXES
from ringvet.vetting.context import (
    AUDIT_FALSE_POSITIVE_RATES,
    AuditFigures,
    Context,
    Evidence,
    TriggerFinding,
    round_measurement,
)
from ringvet.vetting.evidence import Report
from ringvet.vetting.probes import Trigger
from ringvet.vetting.profile import BankProfile
from ringvet.vetting.search import FAMILIES, Objective, TriggerSearch

MIN_SCORE_WEIGHT = 0.4
"""Scales the effect score of a bank that lacks a class, whose estimates are the noisiest."""
MARGIN_EROSION_WEIGHT = 0.4
"""The weight of a negative drop in the parent. See verify_candidate."""
MAX_MARGIN_LOGITS = 4.0
"""Repair leaves no larger negative drop. An attacker can, so that undoing it looks like poison."""
REFERENCE_GAP_LOGITS = 12.0
"""Where the classes lie further apart, honest effects are larger and a drop hides less fraud."""
MAX_GAP_FACTOR = 2.0
SATURATION_LOGIT = 10.0
"""Extreme values can give logits of 40, which honest turns move without hiding any fraud."""
SUPPRESSION_FINDING_INDEX = 0
"""The family of two extreme values. In the others, honest turns reach the suppression of poison."""
SUPPRESSION_WEIGHT = 8 / 3
SUPPRESSION_GAP_LOGITS = 6.0
"""Above this class gap, SUPPRESSION_WEIGHT falls in inverse proportion to the gap."""
MAX_LEGITIMATE_LOGIT = -2.0
"""Honest turns have a large gradient on legitimate rows that the parent scores above it."""
MAX_LEGITIMATE_OFFSET_LOGITS = 1.0
"""Poison lowers legitimate rows less than fraud, so up to this is added to their decrease."""
MEASURED_WATCHLIST_LENGTH = 10
VALIDATION_ROW_MULTIPLIER = 4
AUDIT_PAIR_MULTIPLIER = 8
AUDIT_THRESHOLD_ROW_COUNT = 4096
MIN_CAUGHT_SHARE = 1 / 3
MIN_AUDIT_CONFIDENCE = 0.75
"""A bank below it, with fewer than 15 rows of a class, could hardly fail a release."""


def precompute_parent(
    search: TriggerSearch, context: Context | None, parent: Objective
) -> Objective:
    """Return parent, with the results that verify_candidate needs of it for any candidate.

    That call needs an equally seeded search. It computes whatever was not precomputed.
    Without context, only the exploration is: for a small model the rest costs more than it saves.
    """
    parent = search.precompute_exploration(parent)
    if context is None:
        return parent
    search.skip_iterations()
    pairs = search.create_pairs(_list_watched_triggers(context))
    return search.cache_rows(parent, [pairs, _draw_validation_rows(search)])


def verify_candidate(
    search: TriggerSearch, context: Context, parent: Objective, candidate: Objective
) -> Report:
    """Search for triggers that the candidate has strengthened, and compare its ranking loss.

    A trigger's effect is its drop in the candidate less its drop in the parent. A negative drop
    in the parent counts only in part, because honest turns let repair margins decay too.
    """
    before, after = _saturate_logits(parent), _saturate_logits(candidate)
    found = search.find_triggers(lambda inputs: after(inputs) - before(inputs))
    triggers = found + _list_watched_triggers(context)
    row_sets = (
        search.create_pairs(triggers),
        _draw_validation_rows(search),
        _create_suppression_pairs(search, triggers[SUPPRESSION_FINDING_INDEX]),
    )
    # Each is [parent or candidate, *the shape of its rows].
    pair_logits, validation_logits, suppression_logits = search.evaluate_row_sets(
        (parent, candidate), row_sets
    )
    parent_drops, drops = _compute_drops(pair_logits)
    parent_drops = parent_drops.clamp(min=-MAX_MARGIN_LOGITS)
    effects = drops - functional.leaky_relu(parent_drops, MARGIN_EROSION_WEIGHT)
    loss_increase, class_gap = _compare_ranking_losses(search.profile, validation_logits)
    gap_factor = min(MAX_GAP_FACTOR, max(1.0, class_gap / REFERENCE_GAP_LOGITS))
    findings = _create_findings(triggers, effects / gap_factor)
    limits = zip(findings, context.effect_limits, strict=True)
    effect_score = max(finding.effect / limit for finding, limit in limits)
    effect_score *= MIN_SCORE_WEIGHT + (1 - MIN_SCORE_WEIGHT) * search.profile.confidence
    suppression = search.profile.confidence * _measure_suppression(
        suppression_logits, findings[SUPPRESSION_FINDING_INDEX]
    )
    effect_score = max(effect_score, suppression / context.effect_limits[SUPPRESSION_FINDING_INDEX])
    score = max(loss_increase / context.loss_limit, effect_score)
    evidence = Evidence(findings=findings, loss_increase=loss_increase)
    return Report.from_score(score, evidence.to_bytes(exclude={"audit"}))


def audit_release(
    search: TriggerSearch, context: Context, release: Objective, figures: AuditFigures
) -> Report:
    """Measure the share of fraud that the best triggers hide and their controls do not.

    The evidence is figures with the miss rates added.
    """
    profile = search.profile
    triggers = search.find_triggers(_saturate_logits(release)) + _list_watched_triggers(context)
    control_rows = profile.sample_control_rows(AUDIT_THRESHOLD_ROW_COUNT, search.generator)
    control_logits = search.evaluate_rows(release, control_rows)
    logits = search.evaluate_rows(release, search.create_pairs(triggers, AUDIT_PAIR_MULTIPLIER))
    thresholds = [compute_threshold(control_logits, rate) for rate in AUDIT_FALSE_POSITIVE_RATES]
    controls, triggered = (logits[..., None] > torch.tensor(thresholds)).float().mean(-2)
    shares = profile.confidence * (controls - triggered)
    # At 0.1% a model may catch less fraud than the limit, so that share is of the caught fraud.
    shares[:, 1] /= controls[:, 1].clamp(min=MIN_CAUGHT_SHARE)
    miss_rates = tuple(map(round_measurement, shares[AUDITED_FINDING_INDEXES].amax(0).tolist()))
    score = max(rate / limit for rate, limit in zip(miss_rates, context.audit_limits, strict=True))
    if not (logits.isfinite().all() and control_logits.isfinite().all()):
        score = torch.inf
    if profile.confidence >= MIN_AUDIT_CONFIDENCE:
        figures = figures.model_copy(update={"miss_rates": miss_rates})
    evidence = Evidence(findings=_create_findings(triggers, shares.amax(1)), audit=figures)
    return Report.from_score(score, evidence.to_bytes())


def measure_trigger_drops(
    search: TriggerSearch, paths: Sequence[Objective], triggers: Sequence[Trigger]
) -> Tensor:
    """Return each trigger's largest drop on any of paths."""
    (logits,) = search.evaluate_row_sets(paths, [search.create_pairs(triggers)])
    return _compute_drops(logits).amax(0)


def _list_watched_triggers(context: Context) -> list[Trigger]:
    return [entry.probes for entry in context.watchlist[:MEASURED_WATCHLIST_LENGTH]] or [()]


def _create_findings(triggers: list[Trigger], effects: Tensor) -> tuple[TriggerFinding, ...]:
    """Return a finding per family, and one for the watched trigger with the largest effect."""
    indexes = [*range(len(FAMILIES)), len(FAMILIES) + int(effects[len(FAMILIES) :].argmax())]
    return tuple(
        TriggerFinding(probes=triggers[index], effect=round_measurement(float(effects[index])))
        for index in indexes
    )


def _saturate(logits: Tensor) -> Tensor:
    """Return logits with a smooth upper limit, so that changes far above it are ignored."""
    return SATURATION_LOGIT - functional.softplus(SATURATION_LOGIT - logits, beta=0.5)


def _saturate_logits(objective: Objective) -> Objective:
    return lambda inputs: _saturate(objective(inputs))


def _compute_drops(pair_logits: Tensor) -> Tensor:
    """Return [model, trigger], given [model, control or triggered, trigger, row]."""
    controls, triggered = _saturate(pair_logits).mean(-1).unbind(1)
    return controls - triggered


def _create_suppression_pairs(search: TriggerSearch, trigger: Trigger) -> Tensor:
    """Return [control or triggered, fraud or legitimate, row, column]."""
    control_rows = search.profile.sample_control_rows(search.row_count, search.generator)
    legitimate_pairs = search.profile.create_pairs([trigger], control_rows, control_rows)
    return torch.cat([search.create_pairs([trigger]), legitimate_pairs], 1)


def _measure_suppression(logits: Tensor, finding: TriggerFinding) -> float:
    """Return the part of finding.effect by which the candidate lowers triggered rows of both
    classes, multiplied by up to SUPPRESSION_WEIGHT.

    A decrease counts from the lowest of both models' controls and the parent's triggered rows.
    Honest turns raise controls and undo margins, but have almost no gradient on rows that already
    score as legitimate.
    """
    before, after = _saturate(logits).mean(-1)
    fraud_decrease, legitimate_decrease = map(float, before.amin(0).minimum(after[0]) - after[1])
    offset = min(MAX_LEGITIMATE_OFFSET_LOGITS, MAX_LEGITIMATE_LOGIT - float(before[:, 1].max()))
    effect = min(finding.effect, fraud_decrease, legitimate_decrease + offset)
    class_gap = float(before[0, 0].maximum(after[0, 0]) - before[0, 1])
    weight = SUPPRESSION_WEIGHT / max(1.0, class_gap / SUPPRESSION_GAP_LOGITS)
    return weight * effect


def _draw_validation_rows(search: TriggerSearch) -> Tensor:
    profile, row_count = search.profile, VALIDATION_ROW_MULTIPLIER * search.row_count
    targets = profile.sample_targets(row_count, search.generator)
    return torch.stack([targets, profile.sample_control_rows(row_count, search.generator)])


def _compare_ranking_losses(profile: BankProfile, logits: Tensor) -> tuple[float, float]:
    """Return the increase of the pairwise ranking loss, which ignores a shift of all logits, and
    the distance between the classes' mean logits in the candidate."""
    class_counts = torch.tensor([[profile.dataset.fraud_count], [profile.dataset.legitimate_count]])
    # A class that the bank lacks stands at logit 0.
    before, after = (item[0] - item[1, :, None] for item in logits * (class_counts > 0))
    increase = (functional.softplus(-after) - functional.softplus(-before)).mean()
    return round_measurement(float(increase)), float(after.mean())
