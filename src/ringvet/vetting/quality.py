"""Whether a proposed release is clearly worse than earlier ones (journal/release-quality.md)."""

import math
import statistics
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from operator import attrgetter

from ringvet.settings import VettingConfig
from ringvet.vetting.context import AuditFigures, Quality
from ringvet.vetting.panel import Estimate, EvidenceCarrier, Panel, estimate_mean, parse_figures

METRIC_NAMES = ("pr_auc", "recall_at_1_percent", "recall_at_0_1_percent")
PAIRED_ROW_DEVIATION = 0.15
"""Per fraud row, the deviation of the difference between two honest releases' quality indexes."""
ROW_DEVIATION = 0.35
"""The same for one release's quality index."""
MIN_BANK_DEVIATION = 0.03
NORMAL_DEVIATIONS_PER_MEDIAN_DEVIATION = 1.48
LEGITIMATE_ROWS_PER_EFFECTIVE_ROW = 20
RECORDED_TOLERANCE_FACTOR = 2
"""A recorded release may have been trained by banks that have since left, or on other files."""
MIN_PAIRED_SHARE = 0.75
"""Above this overlap of two panels, their levels are not compared."""
SUFFICIENT_PAIR_COUNT = 21
"""Liars are a majority of this many random banks less than once in a million draws."""
MIN_SHARED_BANK_COUNT = 11
"""Liars are a majority of this many random banks 3 times in 10,000 draws."""
ROW_EFFECT_ERROR_COUNT = 5
"""Standard errors from which two panels' levels of one release show that the rows became harder.
Liars shift each level by about one, and every false result would lower the records permanently."""
LEARNING_CURVE_EXPONENT = 0.25
"""A model of a share s of the banks may reach only s to this power of the whole ring's index."""
MIN_RECALL = 0.05
"""At 1% false positives, where random scores have a recall of 0.01."""
MIN_USABLE_RECALL = 0.1
"""At the same rate. The dashboard and the model card advise against a release with less."""


@dataclass(frozen=True)
class Comparison:
    """How far the quality index of a proposed release lies below a baseline."""

    baseline_name: str
    baseline: float
    tolerance: float
    """The share of baseline that may be lost, apart from sampling error."""
    drop: Estimate
    bank_drops: Sequence[float]
    is_paired: bool = False
    """Whether the same banks measured both sides."""
    release_id: int | None = None
    """The recorded release that is the baseline. None for the served one on the same rows."""


@dataclass(frozen=True)
class QualityLoss:
    description: str
    release_id: int | None = None
    """The release whose record the proposal falls short of, if any."""


def iterate_quality_losses(
    config: VettingConfig,
    panel: Panel,
    releases: Mapping[int, Panel],
    paired_limit_factor: float = 1.0,
) -> Iterator[QualityLoss]:
    """Yield each comparison that panel's release fails.

    releases has the audits of the earlier releases by attempt id, oldest first.
    """
    for row_kind, comparison in _select_comparisons(config, panel, releases):
        factor = paired_limit_factor if comparison.is_paired else 1
        limit = factor * _compute_limit(config, comparison)
        # Liars may be most of a few banks, so then more banks than them must see the loss.
        drops, liar_count = comparison.bank_drops, panel.max_liar_count
        is_supported = len(drops) > 2 * liar_count or sum(d > limit for d in drops) > liar_count
        if comparison.drop.mean > limit and is_supported:
            yield QualityLoss(
                f"quality index is {comparison.drop.mean:.3f} below the {comparison.baseline:.3f} "
                f"of {comparison.baseline_name}, by {len(comparison.bank_drops)} banks' {row_kind} "
                f"rows; the limit is {limit:.3f}",
                comparison.release_id,
            )


def find_insufficient_recall(config: VettingConfig, panel: Panel) -> QualityLoss | None:
    """Return a loss if the recall is below MIN_RECALL, and significantly below twice it."""
    limit = MIN_RECALL * (1 - config.quality_tolerance)
    audits = {"held-out": panel}
    if panel.has_enough_training_figures():
        audits["training"] = panel.select_training_figures()
    for row_kind, audit in audits.items():
        qualities = _get_qualities(audit).values()
        if len(qualities) <= 2 * panel.max_liar_count:
            continue
        recall = _estimate_level(qualities, MIN_BANK_DEVIATION, attrgetter("recall_at_1_percent"))
        error = config.quality_standard_error_count * recall.standard_error
        # A good model has no recall at 1% if more of the legitimate rows tie at its highest score.
        pr_auc = _estimate_level(qualities, MIN_BANK_DEVIATION, attrgetter("pr_auc"))
        if recall.mean < min(limit, 2 * limit - error) and pr_auc.mean < limit:
            return QualityLoss(
                f"recall at 1% false positives is {recall.mean:.3f}, by {len(qualities)} banks' "
                f"{row_kind} rows; the minimum is {limit:.3f}"
            )
    return None


def is_loss_ruled_out(config: VettingConfig, panel: Panel, releases: Mapping[int, Panel]) -> bool:
    """Return whether the held-out rows are enough to show that panel's release is no worse."""
    tolerance = RECORDED_TOLERANCE_FACTOR * config.quality_tolerance
    records = _adjust_records(panel, releases)
    comparisons = [
        item
        for item in _iterate_comparisons(config, panel, records, config.quality_tolerance)
        if len(item.bank_drops) > 2 * panel.max_liar_count
    ]

    paired_ids = {item.release_id for item in comparisons if item.is_paired}

    def is_conclusive(item: Comparison) -> bool:
        error = config.quality_standard_error_count * item.drop.standard_error
        if item.is_paired:
            # estimate_mean clips a few banks' large drops. The second error term covers liars.
            drops = sorted(item.bank_drops, reverse=True)[panel.max_liar_count :]
            drop = max(statistics.fmean(drops), max(0.0, item.drop.mean) + 2 * error)
            return drop < tolerance * item.baseline
        # The drop of levels varies with the draw of the panel, so only their precision counts.
        return item.release_id in paired_ids or error < tolerance * item.baseline

    return bool(paired_ids) and all(map(is_conclusive, comparisons))


def summarize_quality(reports: Iterable[EvidenceCarrier]) -> Quality | None:
    """Return the figures of a release over its panel, or None unless most reports have some.

    Liars can always report figures, and honest banks only if the policy and their rows allow it.
    """
    figures = [parse_figures(report.evidence) for report in reports]
    qualities = [item.quality for item in figures if item and item.quality]
    return estimate_quality(qualities) if 2 * len(qualities) > len(figures) else None


def estimate_quality(qualities: Collection[Quality]) -> Quality:
    """Return the robust mean of each figure, with the row counts of the median bank."""
    deviation = _estimate_bank_deviation(qualities)
    metrics = {
        name: round(_estimate_level(qualities, deviation, attrgetter(name)).mean, 3)
        for name in METRIC_NAMES
    }
    return Quality(
        **metrics,
        fraud_count=statistics.median_low(item.fraud_count for item in qualities),
        legitimate_count=statistics.median_low(item.legitimate_count for item in qualities),
    )


def compute_quality_index(quality: Quality) -> float:
    """Return the mean of the metrics, which is less noisy than any one of them."""
    return statistics.fmean(getattr(quality, name) for name in METRIC_NAMES)


def _compute_limit(config: VettingConfig, comparison: Comparison) -> float:
    return math.hypot(
        comparison.tolerance * comparison.baseline,
        config.quality_standard_error_count * comparison.drop.standard_error,
    )


def _select_comparisons(
    config: VettingConfig, panel: Panel, releases: Mapping[int, Panel]
) -> Iterator[tuple[str, Comparison]]:
    """Compare on held-out rows, then on training rows unless the former rule out a loss.

    Training rows can only refuse a release: an overfitted model has high figures on them.
    """
    tolerance = RECORDED_TOLERANCE_FACTOR * config.quality_tolerance
    records = _adjust_records(panel, releases)
    comparisons = list(_iterate_comparisons(config, panel, records, config.quality_tolerance))
    yield from (("held-out", item) for item in comparisons)
    error_count = config.quality_standard_error_count
    has_honest_majority = any(len(i.bank_drops) > 2 * panel.max_liar_count for i in comparisons)
    if has_honest_majority and all(
        item.drop.mean + error_count * item.drop.standard_error < tolerance * item.baseline
        for item in comparisons
    ):
        return
    if not panel.has_enough_training_figures():
        return
    training_panel = panel.select_training_figures()
    records = {key: item.select_training_figures() for key, item in releases.items()}
    records = _adjust_records(training_panel, records)
    better_ids = {item.release_id for item in comparisons if item.drop.mean > 0}
    records = _select_training_records(training_panel, records, better_ids)
    for item in _iterate_comparisons(config, training_panel, records, tolerance):
        if item.is_paired:
            yield "training", item


def _select_training_records(
    panel: Panel, releases: Mapping[int, Panel], better_ids: Collection[int | None]
) -> dict[int, Panel]:
    """Of the served release and later flagged ones, return the nearest in turns per panel bank.

    An earlier release in better_ids, whose held-out figures exceed panel's, is returned too, unless
    it had more turns or fewer banks. Both raise the training figures, by memorisation alone.
    """
    release_ids = [
        key for key in sorted(releases, reverse=True) if key >= (panel.reference_id or 0)
    ]
    if not release_ids:
        return {}

    def count_turns_per_bank(audit: Panel) -> float:
        return audit.height / max(1, len(_get_qualities(audit)))

    turn_count = count_turns_per_bank(panel)
    nearest_id = min(
        release_ids, key=lambda key: abs(count_turns_per_bank(releases[key]) - turn_count)
    )
    return {
        key: item
        for key, item in releases.items()
        if key == nearest_id
        or (
            key in better_ids
            and key < nearest_id
            and item.height <= releases[nearest_id].height
            and len(_get_qualities(item)) >= MIN_PAIRED_SHARE * len(_get_qualities(panel))
        )
    }


def _adjust_records(panel: Panel, releases: Mapping[int, Panel]) -> dict[int, Panel]:
    """Return the baselines of releases, with their figures on the rows of panel's audit.

    Each audit measures an earlier release again. A difference from its record is due to the rows.
    """
    offsets = {bank: 0.0 for audit in releases.values() for bank in audit.figures}
    offsets_by_id: dict[int, dict[str, float]] = {}
    for key, audit in (*releases.items(), (-1, panel)):
        release_id, repeated = audit.select_repeated_figures()
        if release_id is not None and release_id in offsets_by_id:
            old = _get_qualities(releases[release_id])
            changes, default = _estimate_row_effects(old, repeated, audit.max_liar_count)
            earlier = offsets_by_id[release_id]
            offsets = {bank: item + changes.get(bank, default) for bank, item in earlier.items()}
        offsets_by_id[key] = offsets

    def adjust_figures(key: int, bank: str, quality: Quality) -> AuditFigures:
        change = offsets[bank] - offsets_by_id[key][bank]
        factor = releases[key].retained_bank_share ** LEARNING_CURVE_EXPONENT
        metrics = {name: factor * (getattr(quality, name) + change) for name in METRIC_NAMES}
        return AuditFigures(quality=quality.model_copy(update=metrics))

    return {
        key: replace(
            audit,
            figures={
                bank: adjust_figures(key, bank, item)
                for bank, item in _get_qualities(audit).items()
            },
        )
        for key, audit in releases.items()
        if audit.is_baseline
    }


def _estimate_row_effects(
    old: Mapping[str, Quality], new: Mapping[str, Quality], max_liar_count: int
) -> tuple[dict[str, float], float]:
    """Return how the index of one release changed from its record to a later audit.

    The results are the change at each bank on both panels, and an estimate for the other banks.
    """
    changes = {
        bank: compute_quality_index(new[bank]) - compute_quality_index(old[bank])
        for bank in new.keys() & old.keys()
    }
    if min(len(old), len(new)) <= 2 * max_liar_count:
        return changes, 0.0
    if len(changes) >= min(2 * max_liar_count + 1, MIN_SHARED_BANK_COUNT):
        return changes, statistics.median(changes.values())
    deviation = max(_estimate_bank_deviation(item.values()) for item in (old, new))
    drop = _estimate_level_drop(_estimate_level(old.values(), deviation), new.values(), deviation)
    is_harder = drop.mean > ROW_EFFECT_ERROR_COUNT * drop.standard_error
    return {}, -drop.mean if is_harder else 0.0


def _iterate_comparisons(
    config: VettingConfig, panel: Panel, releases: Mapping[int, Panel], served_tolerance: float
) -> Iterator[Comparison]:
    """Compare on the same rows, then with the records of the newest and of the best release."""
    pairs = [
        (item.quality, item.reference_quality)
        for item in panel.figures.values()
        if item.quality and item.reference_quality
    ]
    qualities = _get_qualities(panel)
    # Every honest bank measures a served release. If none is served, only liars report one.
    if 2 * len(pairs) > len(qualities):
        yield _compare_pairs("the served release on the same rows", served_tolerance, pairs)
    if not (qualities and releases):
        return
    tolerance = RECORDED_TOLERANCE_FACTOR * config.quality_tolerance
    levels, deviation = _estimate_baseline_levels(releases)
    # Liars can omit figures until the newest record has no level. Its pairs are still valid.
    for release_id in dict.fromkeys((max(releases), *levels)):
        recorded, level = _get_qualities(releases[release_id]), levels.get(release_id)
        name = f"release {release_id} as recorded"
        # The best of many records is partly sampling error, of its banks and of their rows.
        is_selected = release_id < max(levels, default=0)
        bias_error_count = math.sqrt(math.log(len(releases))) if is_selected else 0.0
        pairs = [(item, recorded[bank]) for bank, item in qualities.items() if bank in recorded]
        if pairs:
            paired = _compare_pairs(name, tolerance, pairs)
            drop = paired.drop.subtract_errors(bias_error_count)
            paired = replace(paired, drop=drop, release_id=release_id)
            yield paired
            # If the pairs show a loss but too few banks support it, the levels decide.
            is_within_limit = paired.drop.mean <= _compute_limit(config, paired)
            if is_within_limit and len(pairs) >= SUFFICIENT_PAIR_COUNT:
                continue
        min_pair_count = MIN_PAIRED_SHARE * max(len(recorded), len(qualities))
        is_same_panel = len(pairs) > max(min_pair_count, 2 * panel.max_liar_count)
        if level is None or is_same_panel:
            continue
        # Levels are compared only where pairs are few, since liars can shift them further.
        level = level.subtract_errors(bias_error_count)
        drop = _estimate_level_drop(level, qualities.values(), deviation)
        drops = [level.mean - compute_quality_index(item) for item in qualities.values()]
        yield Comparison(name, level.mean, tolerance, drop, drops, release_id=release_id)


def _estimate_baseline_levels(releases: Mapping[int, Panel]) -> tuple[dict[int, Estimate], float]:
    """Return the levels of the newest and the best record, and the deviation between banks."""
    records = {
        release_id: recorded
        for release_id, audit in releases.items()
        if len(recorded := _get_qualities(audit)) > 2 * audit.max_liar_count
    }
    if not records:
        return {}, MIN_BANK_DEVIATION
    # The records give the deviation between banks, or an erratic model would widen its own limit.
    deviation = statistics.median(_estimate_bank_deviation(i.values()) for i in records.values())
    levels = {key: _estimate_level(item.values(), deviation) for key, item in records.items()}
    best_id = max(levels, key=lambda item: levels[item].mean - levels[item].standard_error)
    return {key: levels[key] for key in (max(records), best_id)}, deviation


def _compare_pairs(
    name: str, tolerance: float, pairs: Sequence[tuple[Quality, Quality]]
) -> Comparison:
    """Compare each bank's figures of the proposed release with its figures of the baseline."""
    drops = [compute_quality_index(old) - compute_quality_index(new) for new, old in pairs]
    row_counts = [min(map(_count_effective_rows, pair)) for pair in pairs]
    baseline = statistics.median(compute_quality_index(old) for _, old in pairs)
    drop = estimate_mean(drops, row_counts, PAIRED_ROW_DEVIATION)
    return Comparison(name, baseline, tolerance, drop, drops, is_paired=True)


def _estimate_level_drop(
    level: Estimate, qualities: Collection[Quality], bank_deviation: float
) -> Estimate:
    """Estimate how far the level of qualities lies below that of another panel."""
    current = _estimate_level(qualities, bank_deviation)
    error = math.hypot(level.standard_error, current.standard_error)
    return Estimate(level.mean - current.mean, error)


def _get_qualities(panel: Panel) -> dict[str, Quality]:
    return {bank: item.quality for bank, item in panel.figures.items() if item.quality}


def _estimate_level(
    qualities: Collection[Quality],
    bank_deviation: float,
    get_value: Callable[[Quality], float] = compute_quality_index,
) -> Estimate:
    """Estimate the mean of a figure over the consortium, of which the panel is a sample."""
    row_counts = list(map(_count_effective_rows, qualities))
    return estimate_mean(list(map(get_value, qualities)), row_counts, ROW_DEVIATION, bank_deviation)


def _estimate_bank_deviation(qualities: Collection[Quality]) -> float:
    """Return the deviation of the banks' quality indexes that their rows' noise leaves."""
    values = list(map(compute_quality_index, qualities))
    center = statistics.median(values)
    spread = statistics.median(abs(value - center) for value in values)
    variance = (NORMAL_DEVIATIONS_PER_MEDIAN_DEVIATION * spread) ** 2
    variance -= ROW_DEVIATION**2 / statistics.median(map(_count_effective_rows, qualities))
    return math.sqrt(max(MIN_BANK_DEVIATION**2, variance))


def _count_effective_rows(quality: Quality) -> float:
    """Return the fraud row count, reduced where few legitimate rows make the thresholds noisy."""
    legitimate_term = LEGITIMATE_ROWS_PER_EFFECTIVE_ROW / quality.legitimate_count
    return 1 / (1 / quality.fraud_count + legitimate_term)
