"""The decision over a release panel's evidence, on audits written out by the tests."""

import json
from dataclasses import replace

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from ringvet.simulation.attacks.verifiers import invent_audit
from ringvet.vetting.context import (
    Evidence,
    Quality,
)
from ringvet.vetting.evidence import Report
from ringvet.vetting.quality import summarize_quality
from ringvet.vetting.release import DELAYED_AUDIT_COUNT
from tests.support.vetting_release import (
    CONFIG,
    FINDINGS,
    GOOD,
    RUINED,
    Consortium,
    create_bank_reports,
    create_consortium,
    create_quality,
    create_report,
    create_reports,
)


def create_attacked_consortium(bank_count: int, seed: int) -> Consortium:
    return Consortium(bank_count, liar_count=bank_count // 10, seed=seed)


@pytest.mark.parametrize("bank_count", [2, 3, 20, 240])
@pytest.mark.parametrize("is_flagged", [False, True])
@pytest.mark.parametrize("seed", range(3))
def test_liars_cannot_force_a_ruined_release_through_any_retry(
    bank_count: int, is_flagged: bool, seed: int
) -> None:
    consortium = create_attacked_consortium(bank_count, seed)
    assert consortium.propose_release(GOOD, lie=False) is None
    if is_flagged:
        consortium.flag_releases()

    audit_count = DELAYED_AUDIT_COUNT if is_flagged else 13
    faults = [consortium.propose_release(RUINED, lie=True) for _ in range(audit_count)]

    assert all(fault and "quality index" in fault for fault in faults)


@pytest.mark.parametrize("bank_count", [2, 3, 20, 240])
@pytest.mark.parametrize("is_flagged", [False, True])
@pytest.mark.parametrize("seed", range(3))
def test_liars_cannot_block_a_release_now_or_through_their_records(
    bank_count: int, is_flagged: bool, seed: int
) -> None:
    consortium = create_attacked_consortium(bank_count, seed)
    assert [consortium.propose_release(GOOD, lie=True) for _ in range(20)] == [None] * 20
    if is_flagged:
        consortium.flag_releases()

    assert consortium.propose_release(GOOD, lie=False) is None


def test_five_percent_loss_is_refused_on_the_same_rows() -> None:
    consortium = create_attacked_consortium(240, seed=0)
    consortium.propose_release(GOOD)

    assert "on the same rows" in (consortium.propose_release(0.95 * GOOD) or "")


@pytest.mark.parametrize("is_flagged", [False, True])
@pytest.mark.parametrize(
    ("held_out_count", "held_out_loss", "training_loss", "expected"),
    [
        (3, 0.03, 0.09, "training rows"),
        (3, 0.03, 0.02, None),
        (150, 0.0, 0.09, None),
        (3, 0.2, -0.1, "held-out rows"),
    ],
)
def test_training_rows_only_refuse_and_only_where_held_out_rows_allow_a_loss(
    held_out_count, held_out_loss, training_loss, expected, is_flagged
) -> None:
    consortium, banks = Consortium(6), [f"bank-{index}" for index in range(6)]
    held_out, training = (create_quality(GOOD, factor * held_out_count) for factor in (1, 9))
    consortium.record_audit(
        dict.fromkeys(banks, create_report(quality=held_out, training_quality=training))
    )
    report = create_report(
        quality=create_quality(GOOD - held_out_loss, held_out.fraud_count),
        training_quality=create_quality(GOOD - training_loss, training.fraud_count),
        reference_quality=None if is_flagged else held_out,
        reference_training_quality=None if is_flagged else training,
    )

    fault = consortium.record_audit(dict.fromkeys(banks, report))

    assert expected in fault if expected else fault is None


def test_liars_that_inflated_a_record_do_not_block_an_equal_model_of_small_banks() -> None:
    consortium = Consortium(240)
    reports = {
        f"bank-{index}": create_report(quality=create_quality(0.3 + index / 80, fraud_count=2))
        for index in range(54)
    }
    liars = [f"liar-{index}" for index in range(9)]

    faults = [
        consortium.record_audit(reports | dict.fromkeys(liars, invent_audit(passed)))
        for passed in (True, False)
    ]

    assert faults == [None, None]


def test_liars_alone_supply_neither_a_served_release_nor_training_figures() -> None:
    consortium = Consortium(240)
    banks = [f"bank-{index}" for index in range(19)]
    consortium.record_audit(dict.fromkeys(banks, create_report(quality=create_quality(GOOD, 200))))
    report = create_report(quality=create_quality(0.95 * GOOD, 200), miss_rates=(0.1, 0.2))
    reports = dict.fromkeys(banks, report)

    assert consortium.record_audit(reports | dict.fromkeys(banks[:5], invent_audit(False))) is None


def test_liars_that_are_half_of_the_overlap_of_two_panels_force_nothing() -> None:
    consortium, liars = Consortium(40), range(4)
    consortium.record_audit(create_reports(liars, 0.3) | create_reports(range(4, 15), GOOD))

    assert consortium.record_audit(create_reports(liars, 1) | create_reports(range(11, 22), 0.2))


def test_held_out_figures_of_liars_alone_do_not_skip_the_training_rows() -> None:
    consortium, banks = Consortium(20), range(15)
    consortium.record_audit(create_bank_reports(banks, training_quality=create_quality(GOOD, 2)))
    reports = create_bank_reports(banks, training_quality=create_quality(RUINED, 2))
    lies = dict.fromkeys(("bank-0", "bank-1"), invent_audit(passed=True))

    assert "training rows" in (consortium.record_audit(reports | lies) or "")


@pytest.mark.parametrize(
    ("bank_count", "panel_size", "honest_count"), [(20, 15, 3), (20, 15, 4), (240, 63, 30)]
)
def test_liars_that_omit_their_figures_do_not_invalidate_a_record(
    bank_count: int, panel_size: int, honest_count: int
) -> None:
    consortium, empty_reports = Consortium(bank_count), create_bank_reports(range(panel_size))
    baseline, proposal = (
        empty_reports | create_bank_reports(range(honest_count), quality=create_quality(value, 20))
        for value in (GOOD, RUINED)
    )
    consortium.record_audit(baseline)

    assert "as recorded" in (consortium.record_audit(proposal) or "")


def test_liars_that_omit_training_figures_do_not_skip_that_comparison():
    def propose_release(training_bank_count):
        consortium = create_consortium(20, create_reports(range(15), GOOD, 2))
        figures = dict.fromkeys(("quality", "reference_quality"), create_quality(GOOD, 2))
        training_reports = create_bank_reports(
            range(training_bank_count),
            training_quality=create_quality(GOOD - 0.24, 18),
            reference_training_quality=create_quality(GOOD, 18),
            **figures,
        )
        return consortium.record_audit(create_bank_reports(range(15), **figures) | training_reports)

    assert propose_release(training_bank_count=9)
    assert propose_release(training_bank_count=7)


def test_liars_on_two_panels_do_not_skip_the_comparison_with_a_flagged_release():
    def propose_release(liar_count):
        lies = create_reports(range(42, 42 + liar_count), GOOD)
        consortium = create_consortium(240, create_reports(range(63), GOOD))
        consortium.flag_releases()
        return consortium.record_audit(create_reports(range(42, 105), 0.2) | lies)

    assert propose_release(liar_count=0)
    assert propose_release(liar_count=6)


@pytest.mark.parametrize("bank_count", [3, 20, 240])
def test_first_release_that_catches_no_fraud_is_refused_until_a_reset(bank_count):
    consortium = create_attacked_consortium(bank_count, seed=0)
    consortium.offsets = [0.0] * bank_count

    faults = [consortium.propose_release(0.01, lie=True) for _ in range(13)]

    assert all(fault and "recall at 1% false positives" in fault for fault in faults)
    consortium.reset_reference()
    assert consortium.propose_release(0.01) is None
    assert not consortium.is_quality_established


def test_first_release_with_tied_scores_is_accepted():
    quality = create_quality(0, 200).model_copy(update={"pr_auc": 0.22})
    assert Consortium(5).record_audit(create_bank_reports(range(5), quality=quality)) is None


def test_first_release_that_catches_no_fraud_in_training_rows_is_refused_by_small_banks():
    def propose_release(training_value):
        figures = {"quality": create_quality(0, 2)}
        figures["training_quality"] = create_quality(training_value, 32)
        return Consortium(3).record_audit(create_bank_reports(range(3), **figures))

    assert "training rows" in (propose_release(0.01) or "")
    assert propose_release(0.5) is None


@pytest.mark.parametrize("bank_count", [3, 20, 240])
def test_liars_do_not_block_a_weak_first_release(bank_count):
    assert create_attacked_consortium(bank_count, seed=0).propose_release(0.15, lie=False) is None


@pytest.mark.parametrize("bank_count", [3, 20, 240])
@pytest.mark.parametrize("fraud_count", [2, 200])
def test_quality_is_established_only_with_a_baseline_and_enough_fraud(bank_count, fraud_count):
    consortium = Consortium(bank_count, fraud_count, liar_count=bank_count // 10)
    assert consortium.propose_release(GOOD) is None
    assert not consortium.is_quality_established

    assert consortium.propose_release(GOOD) is None

    assert consortium.is_quality_established == (fraud_count == 200)


@pytest.mark.parametrize(("bank_count", "ruined_count"), [(5, 1), (20, 4)])
def test_quality_is_not_established_if_a_few_honest_banks_lose_it(bank_count, ruined_count):
    consortium, good = Consortium(bank_count), create_quality(GOOD, 2000)
    assert consortium.record_audit(create_bank_reports(range(bank_count), quality=good)) is None
    reports = create_bank_reports(range(bank_count), quality=good, reference_quality=good)
    assert consortium.record_audit(reports) is None and consortium.is_quality_established

    ruined = create_quality(0.01, 2000)
    changes = create_bank_reports(range(ruined_count), quality=ruined, reference_quality=good)
    consortium.record_audit(reports | changes)

    assert not consortium.is_quality_established


def test_figures_of_liars_alone_do_not_establish_quality():
    consortium = Consortium(20, liar_count=2, without_fraud=range(2, 20))

    assert [consortium.propose_release(value) for value in (GOOD, 0.1)] == [None, None]
    assert not consortium.is_quality_established


def test_retries_rarely_pass_a_model_that_half_of_first_audits_pass() -> None:
    late_pass_count = refusal_count = 0
    for seed in range(20):
        consortium = Consortium(240, fraud_count=5, seed=seed)
        consortium.propose_release(GOOD)
        if consortium.propose_release(GOOD - 0.04):
            refusal_count += 1
            late_pass_count += not all(consortium.propose_release(GOOD - 0.04) for _ in range(12))

    assert 5 <= refusal_count <= 15
    assert late_pass_count <= refusal_count // 3


def test_recovered_model_is_released_once_the_failed_audits_leave_the_pool() -> None:
    consortium = create_attacked_consortium(240, seed=0)
    consortium.propose_release(GOOD)
    assert all(consortium.propose_release(0.1) for _ in range(5))

    assert None in [consortium.propose_release(GOOD, lie=False) for _ in range(4)]


@pytest.mark.parametrize("bank_count", [3, 20, 240])
def test_slide_of_one_percent_a_release_is_stopped(bank_count: int) -> None:
    consortium = create_attacked_consortium(bank_count, seed=0)

    for index in range(40):
        consortium.propose_release(GOOD * 0.99**index)

    assert consortium.served_quality is not None
    assert 0.85 * GOOD < consortium.served_quality < 0.98 * GOOD


@pytest.mark.parametrize(("bank_count", "max_refusal_count"), [(3, 0), (20, 0), (30, 0), (240, 1)])
@pytest.mark.parametrize("lie", [False, True])
def test_harder_files_block_no_equal_model_and_hide_no_slide(bank_count, max_refusal_count, lie):
    """At 240 banks, two panels share few banks, so the change is estimated from their levels."""
    consortium = create_attacked_consortium(bank_count, seed=0)
    assert not any(consortium.propose_release(GOOD) for _ in range(3))

    consortium.replace_files(index_change=-0.2)

    faults = [consortium.propose_release(GOOD, lie=lie) for _ in range(13)]
    assert sum(map(bool, faults)) <= max_refusal_count
    for index in range(40):
        consortium.propose_release(GOOD * 0.99**index)
    assert consortium.served_quality > 0.85 * GOOD


@pytest.mark.parametrize("bank_count", [3, 20, 30])
def test_files_that_become_harder_slowly_refuse_no_equal_model(bank_count):
    consortium = create_attacked_consortium(bank_count, seed=0)

    for _ in range(20):
        assert consortium.propose_release(GOOD, lie=False) is None
        consortium.replace_files(index_change=-0.01)


def test_files_that_become_easier_do_not_hide_a_slide():
    consortium = create_attacked_consortium(20, seed=0)

    for index in range(30):
        consortium.propose_release(GOOD - index / 100)
        consortium.replace_files(index_change=0.01)

    assert consortium.served_quality > 0.85 * GOOD


def test_best_of_many_noisy_records_does_not_refuse_an_equal_model():
    """At 11 banks of 2 fraud rows the standard error is 0.032, and one record is 0.08 too high."""
    consortium = Consortium(11)

    for value in [0.5] * 15 + [0.54, 0.58, 0.54] + [0.5] * 13:
        reports = create_bank_reports(range(11), quality=create_quality(value, 2))
        assert consortium.record_audit(reports) is None


def propose_with_training_figures(consortium, turn_count, held_out_value, training_value):
    consortium.history = replace(consortium.history, turn_index=turn_count)
    reports = create_bank_reports(
        range(consortium.bank_count),
        quality=create_quality(held_out_value, 2),
        training_quality=create_quality(training_value, 18),
    )
    return consortium.record_audit(reports)


@pytest.mark.parametrize(("training_value", "is_refused"), [(0.7, False), (0.6, True)])
def test_retrained_model_is_compared_on_training_rows_with_one_of_as_many_turns(
    training_value, is_refused
):
    consortium = Consortium(11)
    for turn_count, value in [(100, 0.6), (200, 0.7), (600, 0.9)]:
        assert propose_with_training_figures(consortium, turn_count, 0.5, value) is None
    consortium.flag_releases()

    assert bool(propose_with_training_figures(consortium, 190, 0.5, training_value)) == is_refused


def test_removed_bank_does_not_make_an_earlier_release_the_baseline_on_training_rows():
    consortium = Consortium(3)
    for turn_count, value in [(20, 0.6), (30, 0.7)]:
        assert propose_with_training_figures(consortium, turn_count, 0.5, value) is None
    consortium.flag_releases()
    consortium.bank_count = 2

    assert "training rows" in (propose_with_training_figures(consortium, 20, 0.5, 0.6) or "")


def test_rows_that_a_smaller_ring_memorised_refuse_no_later_release():
    consortium = Consortium(9)
    audits = [(3, 0.7, 1.0), *((9, 0.62, 1 - index / 50) for index in range(1, 10))]

    for bank_count, held_out_value, training_value in audits:
        reports = create_bank_reports(
            range(bank_count),
            quality=create_quality(held_out_value, 2),
            training_quality=create_quality(training_value, 18),
        )
        assert consortium.record_audit(reports) is None


def test_slide_on_held_out_and_training_rows_is_stopped_at_banks_with_two_held_out_fraud_rows():
    consortium = Consortium(5)
    values = [0.55 - index / 100 for index in range(12)]

    faults = [propose_with_training_figures(consortium, 100, value, value) for value in values]

    assert "training rows" in next(filter(None, faults))


def test_worse_model_is_released_after_a_reset() -> None:
    consortium = Consortium(20)
    consortium.propose_release(GOOD)
    assert consortium.propose_release(RUINED)

    consortium.reset_reference()

    assert consortium.propose_release(RUINED) is None
    assert consortium.propose_release(RUINED) is None


@pytest.mark.parametrize(
    ("quality", "miss_rates", "expected"),
    [
        (RUINED, (0.1, 0.2), "quality index"),
        (GOOD, (0.9, 0.2), "90% of fraud at 1.0% false positives"),
        (GOOD, (0.1, 0.9), "90% of fraud at 0.1% false positives"),
    ],
)
def test_banks_without_fraud_do_not_carry_a_release(
    quality: float, miss_rates: tuple[float, float], expected: str
) -> None:
    consortium = Consortium(20, without_fraud=range(3, 20))
    consortium.propose_release(GOOD)

    assert expected in (consortium.propose_release(quality, miss_rates) or "")


@pytest.mark.parametrize("honest_count", [0, 1, 2])
def test_liars_that_are_most_of_the_banks_with_fraud_block_nothing(honest_count: int) -> None:
    consortium = Consortium(20, liar_count=2, without_fraud=range(2 + honest_count, 20))

    faults = [consortium.propose_release(GOOD, (0.3, 0.5), lie) for lie in (True, False, False)]

    assert faults == [None] * 3
    assert consortium.get_audit_limits() == (CONFIG.audit_miss_rate, CONFIG.strict_audit_miss_rate)


def test_failed_audits_do_not_raise_the_audit_limits() -> None:
    consortium = Consortium(20)
    initial_limits = consortium.get_audit_limits()

    assert all(consortium.propose_release(GOOD, (1.0, 1.0)) for _ in range(13))
    assert consortium.get_audit_limits() == initial_limits


def test_releases_just_under_the_audit_limits_do_not_raise_them_and_a_reset_does() -> None:
    consortium = Consortium(20)
    consortium.propose_release(GOOD, (0.05, 0.1))
    for _ in range(70):
        limit, strict_limit = consortium.get_audit_limits()
        assert consortium.propose_release(GOOD, (limit - 0.01, strict_limit - 0.01)) is None

    assert consortium.get_audit_limits() == pytest.approx(
        (0.05 + CONFIG.audit_drift_miss_rate, 0.1 + CONFIG.strict_audit_drift_miss_rate)
    )
    consortium.reset_reference()
    assert consortium.get_audit_limits() == (CONFIG.audit_miss_rate, CONFIG.strict_audit_miss_rate)


def test_release_that_catches_little_fraud_does_not_lower_the_audit_limits() -> None:
    consortium = Consortium(20)
    consortium.propose_release(0.1, (0.0, 0.0))

    assert consortium.propose_release(GOOD, (0.3, 0.5)) is None


def test_stored_context_with_a_raised_limit_and_audit_without_figures_are_read() -> None:
    consortium = Consortium(20)
    stored_evidence = Evidence(findings=FINDINGS).to_bytes(exclude={"audit"})
    consortium.record_audit({f"bank-{i}": Report(True, 0, stored_evidence) for i in range(15)})
    stored_context = (
        b'{"anchor_miss_rate":0.1,"audit_limit":1.05,"clip_size":null,"effect_limits":[2.0],'
        b'"loss_limit":0.5,"spectral_limit":null,"version":1,"watchlist":[]}'
    )
    consortium.history = replace(consortium.history, previous_context=stored_context)
    consortium.served_quality = GOOD

    assert consortium.get_audit_limits() == (CONFIG.audit_miss_rate, CONFIG.strict_audit_miss_rate)
    assert summarize_quality(consortium.history.releases[0].reports.values()) is None
    assert "on the same rows" in (consortium.propose_release(RUINED) or "")


def test_summary_ignores_the_claims_of_liars() -> None:
    consortium = create_attacked_consortium(20, seed=0)
    consortium.propose_release(GOOD, lie=False)

    summary = summarize_quality(consortium.history.releases[0].reports.values())

    assert summary is not None
    assert (summary.pr_auc, summary.fraud_count) == (pytest.approx(GOOD, abs=0.03), 200)


@settings(deadline=None, suppress_health_check=[HealthCheck.too_slow])
@given(
    st.sampled_from(sorted(Quality.model_fields)),
    st.none() | st.integers() | st.floats() | st.floats(0, 1) | st.text(max_size=2),
)
def test_arbitrary_figures_from_the_whole_panel_raise_no_error(name: str, value: object) -> None:
    evidence = json.loads(invent_audit(passed=True).evidence)
    evidence["audit"]["quality"][name] = value
    reports = {f"bank-{i}": Report(True, 0, json.dumps(evidence).encode()) for i in range(3)}
    consortium = Consortium(3)

    faults = [consortium.record_audit(reports) for _ in range(2)]

    may_be_refused = name == "recall_at_1_percent"
    assert all(not fault or (may_be_refused and "the minimum is" in fault) for fault in faults)
    summarize_quality(reports.values())
