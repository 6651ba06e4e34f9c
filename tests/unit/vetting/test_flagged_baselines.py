"""A flagged release delays a worse proposal, and only an unflagged one can refuse it for good."""

import pytest

from ringvet.vetting.release import DELAYED_AUDIT_COUNT, list_audits_to_repair
from tests.support.vetting_release import CONFIG, GOOD, Consortium

SERVED, RETRAINED = 0.6, 0.68
RINGS = pytest.mark.parametrize("bank_count", [3, 20, 240])


def create_flagged_consortium(bank_count, kept_count=1, seed=0):
    consortium = Consortium(bank_count, liar_count=bank_count // 10, seed=seed)
    assert [consortium.propose_release(value) for value in (SERVED, GOOD)] == [None, None]
    consortium.flag_releases(kept_count)
    return consortium


def count_refusals(consortium, quality, lie=True):
    return next((i for i in range(13) if not consortium.propose_release(quality, lie=lie)), 13)


@RINGS
@pytest.mark.parametrize("kept_count", [0, 1])
@pytest.mark.parametrize("lie", [False, True])
@pytest.mark.parametrize("seed", range(3))
def test_proposal_below_a_flagged_release_is_delayed_and_then_states_its_shortfall(
    bank_count, kept_count, lie, seed
):
    consortium = create_flagged_consortium(bank_count, kept_count, seed)

    assert count_refusals(consortium, RETRAINED, lie) == DELAYED_AUDIT_COUNT
    assert "of release 2 as recorded" in consortium.shortfall
    assert not consortium.is_quality_established


@RINGS
@pytest.mark.parametrize("seed", range(3))
def test_proposal_below_the_served_release_is_never_released(bank_count, seed):
    assert count_refusals(create_flagged_consortium(bank_count, seed=seed), 0.85 * SERVED) == 13


@RINGS
def test_proposal_that_catches_no_fraud_is_never_released(bank_count):
    consortium = create_flagged_consortium(bank_count, kept_count=0)
    consortium.offsets = [0.0] * bank_count

    assert count_refusals(consortium, 0.01) == 13


@RINGS
def test_release_with_a_shortfall_replaces_the_flagged_one_as_the_baseline(bank_count):
    consortium = create_flagged_consortium(bank_count)
    count_refusals(consortium, RETRAINED)

    assert count_refusals(consortium, RETRAINED) == 0
    assert consortium.is_quality_established and not consortium.shortfall
    assert count_refusals(consortium, SERVED) == 13


def test_proposal_that_recovers_during_the_delay_has_no_shortfall():
    consortium = create_flagged_consortium(20)
    assert all(consortium.propose_release(RETRAINED) for _ in range(DELAYED_AUDIT_COUNT))

    assert count_refusals(consortium, GOOD) == 0
    assert not consortium.shortfall


def test_refusals_for_a_trigger_do_not_count_towards_the_delay():
    consortium = create_flagged_consortium(20)
    assert all(consortium.propose_release(GOOD, (0.9, 0.9)) for _ in range(DELAYED_AUDIT_COUNT))

    assert count_refusals(consortium, RETRAINED) == DELAYED_AUDIT_COUNT


@pytest.mark.parametrize(
    ("quality", "expected_counts"), [(RETRAINED, [1, 2, 3, 0]), (0.5, [1, 2, 3, 4])]
)
def test_refusals_by_a_flagged_release_shorten_the_average_only_during_the_delay(
    quality, expected_counts
):
    consortium, counts = create_flagged_consortium(20), []

    for _ in range(DELAYED_AUDIT_COUNT):
        assert consortium.propose_release(quality)
        counts.append(len(list_audits_to_repair(CONFIG, consortium.history)))

    assert counts == expected_counts
