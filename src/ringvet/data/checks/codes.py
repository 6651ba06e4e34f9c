"""Checks of a categorical column."""

from collections.abc import Iterable
from statistics import median

from ringvet.data.checks.findings import (
    MIN_ERROR_ROW_COUNT,
    InputFinding,
    compute_lower_bound,
    has_enough_evidence,
)
from ringvet.data.checks.profile import CodeProfile, describe_format
from ringvet.data.checks.statistics import CodeStatistics
from ringvet.data.errors import quote_text
from ringvet.data.inference.public_codes import find_public_vocabulary
from ringvet.data.names import normalize_level

_MIN_NEW_SHARE = 0.1
_MIN_ERROR_NEW_SHARE = 0.7
_MIN_ERROR_NEW_FORMAT_SHARE = 0.95
# Recoding keeps the number of codes. More of them means more customers or regions.
_MAX_RECODED_DIVERSITY_RATIO = 2.0
# Above this share, of rows or of hash buckets, new values are too common to be told apart.
_MAX_INFORMATIVE_SHARE = 0.5
# Version 1 inference kept a column whose levels covered 20% of the rows.
_MAX_INFERRED_UNLISTED_SHARE = 0.8
_MIN_FREQUENT_CODE_COUNT = 10
_MIN_FREQUENT_UNLISTED_SHARE = 0.25


def compare_codes(codes: CodeStatistics, profile: CodeProfile) -> InputFinding | None:
    """Report values that are neither in the schema nor in the training rows."""
    new_counts = {
        code: count
        for code, count in codes.unlisted_counts.items()
        if not profile.contains_code(code)
    }
    new_format_share = _compute_new_format_share(codes, profile.formats)
    new_share, occupancy = new_format_share, profile.compute_occupancy()
    if max(occupancy, profile.expected_new_share) <= _MAX_INFORMATIVE_SHARE:
        # A new code falls into an occupied bucket with the probability occupancy.
        corrected_count = min(
            sum(new_counts.values()) / (1 - occupancy), codes.unlisted_counts.total()
        )
        hashed_share = corrected_count / codes.value_count
        if compute_lower_bound(hashed_share, codes.value_count) > profile.expected_new_share:
            new_share = max(new_share, hashed_share)
    if compute_lower_bound(new_share, codes.value_count) <= _MIN_NEW_SHARE:
        return None
    is_recoded = new_format_share >= _MIN_ERROR_NEW_FORMAT_SHARE or (
        new_share >= _MIN_ERROR_NEW_SHARE
        and codes.estimate_diversity() <= _MAX_RECODED_DIVERSITY_RATIO * profile.diversity
        and not _is_one_iso_list(codes)
    )
    candidates = new_counts or codes.unlisted_counts
    example = min(candidates, key=lambda code: (-candidates[code], code))
    return InputFinding(
        cause="codes",
        column=codes.column.name,
        detail=f"{new_share:.0%} of the values, such as {quote_text(example)}, were not in the "
        "training rows; check the codes",
        affected_share=new_share,
        is_error=is_recoded
        and has_enough_evidence(codes.value_count, len(codes.unlisted_counts), 2),
    )


def check_codes_against_schema(codes: CodeStatistics) -> InputFinding | None:
    """Report unlisted values that inference cannot have left out for being rare."""
    column, share = codes.column, codes.unlisted_counts.total() / codes.value_count
    if not column.levels:
        return None
    has_new_format = _compute_new_format_share(codes, ()) >= _MIN_ERROR_NEW_FORMAT_SHARE
    if column.expects_unlisted_values:
        is_suspect = share == 1 and codes.value_count >= MIN_ERROR_ROW_COUNT
        has_new_format = False
    else:
        min_count = max(_MIN_FREQUENT_CODE_COUNT, 2 * median(codes.listed_counts.values() or [0]))
        frequent_count = sum(item for item in codes.unlisted_counts.values() if item >= min_count)
        has_new_format &= has_enough_evidence(codes.value_count, len(codes.unlisted_counts), 2)
        is_suspect = (
            has_new_format
            or frequent_count >= _MIN_FREQUENT_UNLISTED_SHARE * codes.value_count
            or compute_lower_bound(share, codes.value_count) > _MAX_INFERRED_UNLISTED_SHARE
        )
    if not is_suspect:
        return None
    return InputFinding(
        cause="codes",
        column=column.name,
        detail=f"{share:.0%} of the values are not levels in the schema; check the codes",
        affected_share=share,
        is_error=has_new_format,
    )


def _is_one_iso_list(codes: CodeStatistics) -> bool:
    """Other countries, states or currencies than the schema's are new customers, not new codes."""
    vocabulary = find_public_vocabulary({*codes.column.levels, *codes.unlisted_counts})
    return vocabulary is not None and vocabulary.name.startswith("ISO")


def _compute_new_format_share(codes: CodeStatistics, formats: Iterable[str]) -> float:
    known_formats = {*formats, *map(describe_format, map(normalize_level, codes.column.levels))}
    counts = codes.unlisted_counts.items()
    new_count = sum(count for code, count in counts if describe_format(code) not in known_formats)
    return new_count / codes.value_count
