"""A recorded release is measured again by its own panel, on the rows of the new audit."""

from copy import deepcopy
from dataclasses import replace

import pytest

from ringvet.simulation.attacks.verifiers import invent_audit
from ringvet.vetting.evidence import Report
from ringvet.vetting.quality import summarize_quality
from ringvet.vetting.release import find_baseline_id
from tests.support.vetting_release import (
    CONFIG,
    GOOD,
    RUINED,
    Consortium,
    create_consortium,
    create_quality,
    create_report,
    create_reports,
)


@pytest.mark.parametrize("liar_count", [0, 24])
@pytest.mark.parametrize("miss_rates", [(0.1, 0.2), None])
@pytest.mark.parametrize("seed", range(3))
def test_slowly_harder_files_delay_a_large_ring_by_a_few_audits_at_most(
    liar_count, miss_rates, seed
):
    """A bank with under 15 fraud rows reports no miss_rates."""
    consortium = Consortium(240, liar_count=liar_count, seed=seed)

    for _ in range(40):
        assert any(
            consortium.propose_release(GOOD, miss_rates, lie=False) is None for _ in range(4)
        )
        consortium.replace_files(index_change=-0.005)


@pytest.mark.parametrize("seed", range(3))
def test_liars_do_not_hide_a_slide_behind_a_repeated_measurement(seed):
    consortium = Consortium(240, liar_count=24, seed=seed)

    for index in range(40):
        consortium.propose_release(GOOD * 0.99**index, lie=True)
        consortium.replace_files(index_change=-0.005)

    assert consortium.served_quality > 0.85 * GOOD


@pytest.mark.parametrize("bank_count", [3, 20, 240])
@pytest.mark.parametrize(("quality", "is_refused"), [(GOOD, False), (RUINED, True)])
def test_flagged_release_is_compared_on_the_harder_files(bank_count, quality, is_refused):
    consortium = Consortium(bank_count, liar_count=bank_count // 10)
    consortium.propose_release(GOOD)
    consortium.flag_releases()
    consortium.replace_files(index_change=-0.2)

    assert bool(consortium.propose_release(quality, lie=is_refused)) == is_refused


def test_flag_of_one_bank_does_not_pause_a_ring_of_four():
    """Without that bank's rows, every proposal measures 10% below the flagged release."""
    consortium = create_consortium(4, create_reports(range(4), GOOD))
    consortium.flag_releases()
    consortium.history = replace(consortium.history, bank_count=3, turn_index=75)

    assert deepcopy(consortium).record_audit(create_reports(range(3), RUINED))
    assert consortium.record_audit(create_reports(range(3), 0.9 * GOOD)) is None


def test_noisy_miss_rates_of_a_small_panel_lower_the_limit_less_than_precise_ones():
    def compute_limit(miss_rates):
        quality = create_quality(GOOD, 30)
        reports = {
            f"bank-{index}": create_report(quality=quality, miss_rates=(rate, rate))
            for index, rate in enumerate(miss_rates)
        }
        return create_consortium(len(reports), reports).get_audit_limits()[0]

    precise_limit = compute_limit([0.15] * 3)

    assert precise_limit == pytest.approx(0.15 + CONFIG.audit_drift_miss_rate)
    assert precise_limit + 0.05 < compute_limit([0.1, 0.15, 0.3]) <= CONFIG.audit_miss_rate
    assert compute_limit([0.1, 0.15, 0.3] * 7) < precise_limit + 0.05


@pytest.mark.parametrize("liar_count", [1, 2, 7])
def test_figures_of_liars_alone_are_not_shown_as_quality(liar_count):
    """Under a policy without bank checks, honest verdicts have no evidence."""
    reports = [invent_audit(passed=True)] * liar_count + [Report(True, 0)] * (15 - liar_count)

    assert summarize_quality(reports) is None


def test_older_record_that_refused_a_proposal_is_measured_before_the_flagged_newest_release():
    """The newest release's panel would otherwise repeat the same comparison until a pause."""
    consortium = create_consortium(20, create_reports(range(20), GOOD))
    assert consortium.record_audit(create_reports(range(20), 0.96 * GOOD)) is None
    best_id, newest_id = (item.attempt_id for item in consortium.history.releases)
    consortium.flag_releases()
    assert find_baseline_id(CONFIG, consortium.history) == newest_id

    assert f"release {best_id} " in consortium.record_audit(create_reports(range(20), 0.92 * GOOD))
    assert find_baseline_id(CONFIG, consortium.history) == best_id

    assert f"release {newest_id} " in consortium.record_audit(create_reports(range(20), RUINED))
    assert find_baseline_id(CONFIG, consortium.history) == newest_id
