"""Wrong decisions of the release check, on audit figures that the tests write out."""

import pytest

from ringvet.simulation.attacks.verifiers import invent_audit
from tests.known_issues.marks import BROKEN_PROMISE
from tests.unit.test_vetting_release import (
    GOOD,
    Consortium,
    create_bank_reports,
    create_quality,
    create_report,
)

pytestmark = BROKEN_PROMISE

REFUSAL_PROMISE = "promise: a clearly worse release is refused"
PROGRESS_PROMISE = "promise: honest progress is not thrown away"


def create_reports(indexes, value, fraud_count=200):
    return create_bank_reports(indexes, quality=create_quality(value, fraud_count))


def create_lies(indexes, passed):
    return {f"bank-{index}": invent_audit(passed) for index in indexes}


def create_consortium(bank_count, first_reports):
    consortium = Consortium(bank_count)
    assert consortium.record_audit(first_reports) is None
    return consortium


def test_first_release_that_catches_no_fraud_is_refused():
    assert Consortium(20).record_audit(create_reports(range(15), 0.0)), REFUSAL_PROMISE


def test_small_ring_refuses_an_overfitted_release():
    """Each of 3 banks holds out 1 of its 10 fraud rows, and measures a loss of 0.13 on it."""
    held_out, training = create_quality(GOOD, 1), create_quality(GOOD, 9)
    consortium = create_consortium(
        3, create_bank_reports(range(3), quality=held_out, training_quality=training)
    )
    reports = create_bank_reports(
        range(3),
        quality=create_quality(GOOD - 0.13, 1),
        reference_quality=held_out,
        training_quality=training,
        reference_training_quality=training,
    )

    assert consortium.record_audit(reports), REFUSAL_PROMISE


def test_slow_decline_is_stopped_at_banks_with_two_held_out_fraud_rows():
    consortium = Consortium(11)
    values = [0.55 - index / 100 for index in range(9)]

    faults = [consortium.record_audit(create_reports(range(7), value, 2)) for value in values]

    assert any(faults), REFUSAL_PROMISE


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
    assert propose_release(training_bank_count=7), REFUSAL_PROMISE


def test_liars_on_two_panels_do_not_skip_the_comparison_with_a_flagged_release():
    def propose_release(liar_count):
        lies = create_reports(range(42, 42 + liar_count), GOOD)
        consortium = create_consortium(240, create_reports(range(63), GOOD))
        consortium.flag_releases()
        return consortium.record_audit(create_reports(range(42, 105), 0.2) | lies)

    assert propose_release(liar_count=0)
    assert propose_release(liar_count=6), REFUSAL_PROMISE


@pytest.mark.parametrize("loss", [0.0, 0.07], ids=["block", "force"])
def test_liars_do_not_decide_at_banks_with_two_held_out_fraud_rows(loss):
    """Of a panel of 63, 31 banks have noisy figures, 9 may lie, and the others have no fraud."""
    baseline = create_quality(0.6, 2)
    reports = create_bank_reports(range(63)) | {
        f"bank-{index}": create_report(
            quality=create_quality(0.6 - loss + (index - 15) / 80, 2), reference_quality=baseline
        )
        for index in range(31)
    }
    first_lies, lies = (create_lies(range(31, 40), passed) for passed in (not loss, loss > 0))
    first_reports = create_bank_reports(range(63)) | create_reports(range(31), 0.6, 2)

    honest_fault = create_consortium(240, first_reports).record_audit(reports)
    fault = create_consortium(240, first_reports | first_lies).record_audit(reports | lies)

    assert bool(honest_fault) == (loss > 0)
    assert bool(fault) == (loss > 0), "promise: a tenth of the banks cannot decide a release"


def test_files_that_become_harder_slowly_do_not_pause_a_ring_whose_panels_share_few_banks():
    consortium = Consortium(240)
    for _ in range(20):
        consortium.propose_release(GOOD)
        consortium.replace_files(index_change=-0.005)

    faults = [consortium.propose_release(GOOD) for _ in range(13)]

    assert None in faults, PROGRESS_PROMISE


def test_harder_files_do_not_pause_a_ring_whose_releases_are_all_flagged():
    consortium = Consortium(20)
    consortium.propose_release(GOOD)
    consortium.flag_releases()
    consortium.replace_files(index_change=-0.2)

    faults = [consortium.propose_release(GOOD) for _ in range(13)]

    assert None in faults, PROGRESS_PROMISE
