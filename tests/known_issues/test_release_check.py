"""Wrong decisions of the release check, on audit figures that the tests write out."""

from dataclasses import replace

import pytest

from tests.known_issues.marks import BROKEN_PROMISE
from tests.unit.test_vetting_release import (
    GOOD,
    Consortium,
    create_bank_reports,
    create_consortium,
    create_lies,
    create_quality,
    create_report,
    create_reports,
)

pytestmark = BROKEN_PROMISE

REFUSAL_PROMISE = "promise: a clearly worse release is refused"
PROGRESS_PROMISE = "promise: honest progress is not thrown away"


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

    fault = consortium.record_audit(reports)

    assert not consortium.is_quality_established
    assert fault, REFUSAL_PROMISE


def test_slow_decline_is_stopped_at_banks_with_two_held_out_fraud_rows():
    consortium = Consortium(11)
    values = [0.55 - index / 100 for index in range(9)]

    faults = [consortium.record_audit(create_reports(range(7), value, 2)) for value in values]

    assert not consortium.is_quality_established
    assert any(faults), REFUSAL_PROMISE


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
    consortium = create_consortium(240, first_reports | first_lies)
    fault = consortium.record_audit(reports | lies)

    assert not consortium.is_quality_established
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


def test_flag_of_one_bank_does_not_pause_a_ring_of_four():
    """Without that bank's rows, every proposal measures 10% below the flagged release."""
    consortium = create_consortium(4, create_reports(range(4), GOOD))
    consortium.flag_releases()
    consortium.history = replace(consortium.history, bank_count=3, turn_index=75)

    faults = [consortium.record_audit(create_reports(range(3), 0.9 * GOOD)) for _ in range(13)]

    assert consortium.record_audit(create_reports(range(3), GOOD)) is None
    assert None in faults, PROGRESS_PROMISE
