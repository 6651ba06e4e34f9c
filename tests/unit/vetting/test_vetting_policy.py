"""The server side of the defence, on histories written out by the tests."""

import json
import math
from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import pytest
import torch
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from ringvet.model.codec.delta import decode_delta
from ringvet.model.schedule import TrainingConfig, plan_turn
from ringvet.vetting.context import (
    FINDING_COUNT,
    AuditFigures,
    DeltaEvidence,
    Evidence,
    TriggerFinding,
    parse_context,
)
from ringvet.vetting.evidence import MAX_CONTEXT_BYTES, Report, VettedUpdate
from ringvet.vetting.policies import create_policy
from ringvet.vetting.probes import Trigger
from ringvet.vetting.verification import MEASURED_WATCHLIST_LENGTH
from tests.support.vetting_policy import (
    HONEST,
    POISONED,
    REFUSED,
    SETTINGS,
    TRIGGER,
    build_context,
    create_history,
    create_report,
    create_update,
)

PLAN = plan_turn(TrainingConfig(), 100, None, 1000)


def create_audit(miss_rate: float, status: str) -> VettedUpdate:
    return create_update([create_report(miss_rate, TRIGGER)] * 15, kind="release", status=status)


JSON_VALUES = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats() | st.text(max_size=4),
    lambda children: st.lists(children, max_size=12),
)


@st.composite
def create_altered_evidence(draw: st.DrawFn) -> bytes:
    fields = json.loads(create_report(1).evidence)
    target = draw(st.sampled_from([fields, fields["findings"][0]]))
    target[draw(st.sampled_from(sorted(target)))] = draw(JSON_VALUES)
    return json.dumps(fields).encode()


@settings(deadline=None, suppress_health_check=[HealthCheck.too_slow])
@given(st.binary(max_size=64) | create_altered_evidence() | st.just(b"[" * 8000))
def test_arbitrary_evidence_from_every_verifier_raises_no_error(evidence: bytes) -> None:
    reports = [Report.from_score(0, evidence)] * 7
    audit = create_update(reports, kind="release", status="refused")
    history = create_history([*[create_update(reports)] * 17, audit])
    policy = create_policy(SETTINGS)

    context = policy.build_context(history)
    policy.describe_watchlist(context)
    policy.find_poisoned_updates(history)

    assert len(context) <= MAX_CONTEXT_BYTES
    assert all(-1 <= value <= 0 for value in (policy.plan_release(history, True) or {}).values())


def test_new_leader_builds_the_same_context() -> None:
    updates, policy = [*[HONEST] * 20, REFUSED, *[HONEST] * 5], create_policy(SETTINGS)
    for length in range(len(updates)):
        policy.build_context(create_history(updates[:length]))

    assert parse_context(policy.build_context(create_history(updates))) == build_context(updates)


def test_three_lying_verifiers_in_every_committee_do_not_move_the_limits() -> None:
    skewed = create_update([create_report(0.1)] * 4 + [create_report(9999)] * 3)

    assert build_context([skewed] * 40).effect_limits == build_context([HONEST] * 40).effect_limits


def test_attackers_that_open_a_large_ring_do_not_raise_the_limits() -> None:
    attacked, honest = (build_context([update] * 24, 240) for update in (POISONED, HONEST))

    assert attacked.effect_limits == honest.effect_limits


@pytest.mark.parametrize("turn_count", [5, 30])
@pytest.mark.parametrize(("step_count", "is_refused"), [(4, True), (16, True), (64, False)])
def test_short_turns_have_lower_limits_before_calibration(
    turn_count: int, step_count: int, is_refused: bool
) -> None:
    honest_effect, poisoned_effect = 1.5, 3

    context = build_context([HONEST] * turn_count, 240, step_count)

    assert honest_effect < min(context.effect_limits)
    assert (min(context.effect_limits) < poisoned_effect) == is_refused


@pytest.mark.parametrize(("effect", "is_repaired"), [(1, False), (1.5, True)])
def test_lower_limits_of_short_turns_cause_no_more_repair(effect: float, is_repaired: bool) -> None:
    updates = [*[HONEST] * 30, create_update([create_report(effect, TRIGGER)] * 7)]

    short, default = (build_context(updates, 240, step_count) for step_count in (16, 64))

    assert short.watchlist == default.watchlist
    assert any(entry.suspicion for entry in short.watchlist) == is_repaired


def test_limits_rise_when_most_turns_are_refused() -> None:
    assert min(build_context([*[HONEST] * 40, *[REFUSED] * 20]).effect_limits) > 5


def test_refused_trigger_leads_the_watchlist_in_column_names() -> None:
    policy = create_policy(SETTINGS)
    context = policy.build_context(create_history([*[HONEST] * 20, REFUSED, *[HONEST] * 20]))

    assert policy.describe_watchlist(context) == [
        "x0 = 3 and x1 = -2 (score 2.27 in a turn of bank-21)"
    ]


def test_watchlist_names_no_bank_for_a_score_that_honest_turns_reach() -> None:
    policy, update = create_policy(SETTINGS), create_update([create_report(1, TRIGGER)] * 7)
    context = policy.build_context(create_history([*[HONEST] * 40, update]))

    (description,) = policy.describe_watchlist(context)
    assert description.endswith("in the range of honest turns)")
    assert "bank" not in description


def test_lying_verifiers_do_not_displace_a_trigger_from_the_watchlist() -> None:
    lies = [create_report(9999, (40 + index, 70)) for index in range(3)]
    flooded = create_update([create_report(0.1)] * 4 + lies)
    refused = create_update([create_report(5, TRIGGER)] * 4 + lies, status="refused")

    context = build_context([*[flooded] * 20, refused, *[flooded] * 20])

    assert context.watchlist[0].probes == TRIGGER


def list_repaired_triggers(updates: Sequence[VettedUpdate]) -> list[Trigger]:
    return [entry.probes for entry in build_context(updates).watchlist if entry.suspicion]


def test_accepted_poison_is_repaired_for_two_half_lives() -> None:
    updates = [*[HONEST] * 40, POISONED]
    turn_count = int(2 * SETTINGS.vetting.suspicion_half_life_turns)

    assert list_repaired_triggers([*updates, *[HONEST] * turn_count]) == [TRIGGER]
    assert list_repaired_triggers([*updates, *[HONEST] * (turn_count + 1)]) == []


def test_honest_turns_start_no_repair() -> None:
    assert list_repaired_triggers([HONEST] * 40) == []


def test_refused_turns_do_not_displace_accepted_poison() -> None:
    decoys = [create_update([create_report(9, (i,))] * 7, status="refused") for i in range(8)]

    watchlist = build_context([*[HONEST] * 40, POISONED, *decoys, REFUSED]).watchlist

    suspicions = {entry.probes: entry.suspicion for entry in watchlist if entry.suspicion}
    assert suspicions == {TRIGGER: 0.91, (7,): 0.3}


def test_claim_of_a_minority_is_measured_but_not_repaired() -> None:
    accused = create_update([create_report(0.1)] * 4 + [create_report(9999, TRIGGER)] * 3)

    watchlist = build_context([accused] * 40).watchlist

    assert TRIGGER in [entry.probes for entry in watchlist[:MEASURED_WATCHLIST_LENGTH]]
    assert list_repaired_triggers([accused] * 40) == []


def test_first_turn_is_scored_against_its_own_limits() -> None:
    context = create_policy(SETTINGS).build_context(create_history([]))
    first = create_update([create_report(2, TRIGGER)] * 7, context=context)

    assert list_repaired_triggers([first, *[HONEST] * 40]) == []


@pytest.mark.parametrize(("failing_count", "expected"), [(3, []), (8, [TRIGGER])])
def test_refused_release_starts_repair_only_if_most_auditors_found_a_trigger(
    failing_count: int, expected: list[Trigger]
) -> None:
    findings = (TriggerFinding(probes=TRIGGER, effect=0.5),) * FINDING_COUNT
    evidence = Evidence(findings=findings, audit=AuditFigures(miss_rates=(0.5, 0.5))).to_bytes()
    reports = [Report.from_score(float(index < failing_count), evidence) for index in range(15)]
    audit = create_update(reports, kind="release", status="refused")

    assert list_repaired_triggers([*[HONEST] * 40, audit]) == expected


def test_limits_cover_verifiers_whose_largest_effects_are_in_different_families() -> None:
    reports = []
    for family_index in range(7):
        effects = [3.0 * (index == family_index) for index in range(FINDING_COUNT)]
        findings = tuple(TriggerFinding(probes=TRIGGER, effect=effect) for effect in effects)
        reports.append(Report.from_score(0, Evidence(findings=findings).to_bytes()))

    assert min(build_context([create_update(reports)] * 40).effect_limits) > 3


def test_stored_evidence_with_a_parent_trigger_still_counts() -> None:
    stored = json.loads(create_report(5, TRIGGER).evidence) | {"parent_trigger": [40, 60]}
    update = create_update([Report.from_score(0, json.dumps(stored).encode())] * 7)

    assert list_repaired_triggers([*[HONEST] * 40, update]) == [TRIGGER]


def test_large_update_is_clipped_and_a_far_larger_one_refused() -> None:
    policy = create_policy(SETTINGS)
    context = policy.build_context(create_history([HONEST] * 20))
    typical = torch.randn(20_000, generator=torch.Generator().manual_seed(0))
    typical *= 0.01 * PLAN.backbone_learning_rate * PLAN.step_count**0.5
    deltas = [policy.seal_update(context, PLAN, factor * typical) for factor in (0, 1, 2.5, 20)]

    ratios = [float(decode_delta(delta).norm() / typical.norm()) / PLAN.damping for delta in deltas]
    outcomes = [policy.check_delta(context, delta, PLAN).passed for delta in deltas]

    clip_ratio = SETTINGS.vetting.clip_ratio
    assert ratios == pytest.approx([0, 1, clip_ratio, clip_ratio], abs=0.03)
    assert outcomes == [True, True, True, False]


@pytest.mark.parametrize(
    ("later_update", "expected_ids"),
    [
        (REFUSED, [2]),
        (HONEST, []),
        (create_update([create_report(5)] * 7, status="refused"), []),
    ],
)
def test_cold_start_turn_is_flagged_only_if_its_trigger_was_refused_elsewhere(
    later_update: VettedUpdate, expected_ids: list[int]
) -> None:
    history = create_history([HONEST, POISONED, *[HONEST] * 18, later_update])

    assert create_policy(SETTINGS).find_poisoned_updates(history) == expected_ids


@pytest.mark.parametrize(("turn_count", "expected_ids"), [(20, []), (119, []), (120, [2])])
def test_cold_start_is_scored_again_only_after_half_a_lap(
    turn_count: int, expected_ids: list[int]
) -> None:
    history = create_history([HONEST, POISONED, *[HONEST] * (turn_count - 2), REFUSED], 240)

    assert create_policy(SETTINGS).find_poisoned_updates(history) == expected_ids


def test_retrained_cold_start_is_not_flagged_again() -> None:
    history = create_history([HONEST, POISONED, *[HONEST] * 18, REFUSED])
    policy = create_policy(SETTINGS)

    assert policy.find_poisoned_updates(history) == [2]
    assert policy.find_poisoned_updates(replace(history, has_policy_flagged=True)) == []


def test_only_the_final_release_may_precede_the_end_of_calibration() -> None:
    policy, history = create_policy(SETTINGS), create_history([HONEST] * 3)

    assert policy.plan_release(history, is_final=False) is None
    assert policy.plan_release(history, is_final=True) is not None


@pytest.mark.parametrize(("limit", "turn_count"), [(None, 100), (32, 32), (150, 100)])
def test_continuous_ring_limits_the_average(limit: int | None, turn_count: int) -> None:
    history = replace(create_history([HONEST] * 200), max_averaged_turn_count=limit)

    assert len(create_policy(SETTINGS).plan_release(history, True) or {}) == turn_count - 1


def test_release_holds_almost_none_of_a_suspicious_last_turn() -> None:
    suspicious = create_update([create_report(2, TRIGGER)] * 7)
    plans = [
        create_policy(SETTINGS).plan_release(create_history([*[HONEST] * 39, last]), True) or {}
        for last in (HONEST, suspicious)
    ]
    honest_share, suspicious_share = (1 + plan[40] for plan in plans)

    assert honest_share == pytest.approx(1 / 20, rel=0.1)
    assert 0 < suspicious_share < honest_share / 10


def test_failed_audit_feeds_the_watchlist_and_shortens_the_average() -> None:
    updates = [*[HONEST] * 40, create_audit(0.9, "refused")]
    plan = create_policy(SETTINGS).plan_release(create_history(updates), True) or {}

    assert build_context(updates).watchlist[0].probes == TRIGGER
    assert min(plan) > 30


def test_average_keeps_the_newer_half_of_the_turns_since_the_first_failed_audit() -> None:
    updates = [*[HONEST] * 40, *[create_audit(0.9, "refused"), *[HONEST] * 8] * 6]

    plan = create_policy(SETTINGS).plan_release(create_history(updates), True) or {}

    assert len(plan) + 1 == 6 * 8 // 2


def create_sized_update(factor: float, **fields: Any) -> VettedUpdate:
    evidence = DeltaEvidence(size=0.01 * factor, spectral_size=0.008 * factor).to_bytes()
    return replace(HONEST, server_report=Report.from_score(0, evidence), **fields)


@pytest.mark.parametrize("bank_count", [3, 10, 40, 240])
def test_updates_just_under_the_spectral_limit_do_not_raise_it(bank_count: int) -> None:
    attacker_count = max(1, bank_count // 10)
    updates = [HONEST] * (bank_count * math.ceil(32 / bank_count))
    initial_limit = limit = build_context(updates, bank_count).spectral_limit
    for _ in range(3):
        assert limit is not None
        updates += [HONEST] * (bank_count - attacker_count)
        updates += [create_sized_update(0.99 * limit / 0.008)] * attacker_count
        limit = build_context(updates, bank_count).spectral_limit

    assert limit == initial_limit


def test_spectral_limit_stays_above_the_updates_of_the_first_banks() -> None:
    context = build_context([*[create_sized_update(10)] * 5, *[HONEST] * 100])

    assert context.spectral_limit == pytest.approx(2 * 10 * 0.008)


def test_turns_that_teach_nothing_set_the_size_limits_only_once_they_fill_a_window() -> None:
    evidence = DeltaEvidence(size=0.0005, spectral_size=0.0004).to_bytes()
    idle = create_update([create_report(0)] * 7, server_report=Report.from_score(0, evidence))

    opening, mixed, honest, all_idle = map(
        build_context, ([idle] * 20, [idle] * 30 + [HONEST] * 10, [HONEST] * 10, [idle] * 40)
    )

    assert (opening.clip_size, opening.spectral_limit) == (None, None)
    assert (mixed.clip_size, mixed.spectral_limit) == (honest.clip_size, honest.spectral_limit)
    assert all_idle.clip_size == pytest.approx(1.5 * 0.0005)


def test_adjacent_colluders_do_not_raise_the_clip_size() -> None:
    attacked = [*[HONEST] * 216, *[create_sized_update(1000, status="refused")] * 24]

    assert build_context(attacked, 240).clip_size == build_context([HONEST] * 240, 240).clip_size


def test_retried_turns_give_colluders_no_more_weight_in_the_limits() -> None:
    retries = [
        replace(create_sized_update(1000), author=f"colluder-{index % 4}", reports=REFUSED.reports)
        for index in range(16)
    ]
    attacked, honest = (
        build_context([*[HONEST] * 40, *[replace(item, status="refused") for item in updates]])
        for updates in (retries, [])
    )

    limit_names = {"clip_size", "spectral_limit", "effect_limits"}
    assert attacked.model_dump(include=limit_names) == honest.model_dump(include=limit_names)


def test_turns_of_2_steps_have_the_whole_cold_start_margin_for_16_steps() -> None:
    limits = [min(build_context([HONEST] * count, 240, 2).effect_limits) for count in (0, 7, 8)]

    assert min(limits[:2]) > 5 > 3 > limits[2]
    assert min(build_context([], 240, 16).effect_limits) < 5
