"""Wrong decisions of the release check, on audit figures that the tests write out."""

import pytest

from tests.known_issues.marks import BROKEN_PROMISE
from tests.support.vetting_release import (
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
