"""The checker's limits on the PR-AUC of a sequence of releases."""

import pytest

from ringvet.bench.history.ledger_model import AttemptModel, LedgerModel
from ringvet.bench.history.quality_checks import check_release_quality


class ResetModel(LedgerModel):
    """A ledger of which only the policy, the resets and the releases are known."""

    def __init__(self, reset_indices, release_ids):
        self.settings, self.reset_indices = {"policy": "ringvet"}, reset_indices
        self.attempts = {item: AttemptModel(item, {"kind": "release"}) for item in release_ids}

    def add_shortfall(self, release_id, refusal_count=4, **fields):
        self.attempts[release_id].decision = {"shortfall": "below", **fields}
        for index in range(release_id - refusal_count, release_id):
            refusal = {"reason": "release_check_failed"}
            self.attempts[index] = AttemptModel(index, {"kind": "release"}, decision=refusal)


def number_releases(pr_aucs):
    return {10 * number: value for number, value in enumerate(pr_aucs, start=1)}


def list_failing_ids(model, releases):
    return [int(item.description.split()[1]) for item in check_release_quality(model, releases)]


@pytest.mark.parametrize(
    ("pr_aucs", "reset_indices", "failing_ids"),
    [
        pytest.param([0.5, 0.39, 0.5, 0.4, 0.31], [], [], id="noise"),
        pytest.param([0.5, 0.37], [], [20], id="one loss"),
        pytest.param([0.5, 0.2], [], [20], id="one loss beyond both limits"),
        pytest.param([0.3, 0.5, 0.44, 0.38, 0.32, 0.26], [], [60], id="slow decline"),
        pytest.param([0.5, 0.44, 0.38, 0.32, 0.26], [25], [], id="decline across a reset"),
        pytest.param([0.9, 0.5, 0.42, 0.34, 0.26], [15], [50], id="decline after a reset"),
        pytest.param([0.5, *[0.39] * 63, 0.29, 0.29], [], [650], id="64 baselines"),
    ],
)
def test_release_is_compared_with_the_previous_and_the_best(pr_aucs, reset_indices, failing_ids):
    releases = number_releases(pr_aucs)

    assert list_failing_ids(ResetModel(reset_indices, releases), releases) == failing_ids


@pytest.mark.parametrize(
    ("pr_aucs", "flagged_index", "has_shortfall", "failing_ids"),
    [
        pytest.param([0.5, 0.8, 0.55, 0.55], 21, True, [], id="stated shortfall"),
        pytest.param([0.5, 0.8, 0.65], 21, False, [30], id="omitted shortfall"),
        pytest.param([0.5, 0.8, 0.37], 21, True, [30], id="shortfall below the served release"),
        pytest.param([0.5, 0.8, 0.55, 0.42], 21, True, [40], id="loss after a shortfall"),
        pytest.param([0.5, 0.8, 0.7, 0.59], 21, False, [40], id="decline without a shortfall"),
        pytest.param([0.5, 0.8, 0.65], 31, True, [30, 30], id="flag after the shortfall"),
        pytest.param([0.5, 0.42, 0.37], 21, False, [30], id="flagged release below the served"),
    ],
)
def test_only_a_stated_shortfall_excuses_a_loss_and_only_against_flagged_releases(
    pr_aucs, flagged_index, has_shortfall, failing_ids
):
    releases = number_releases(pr_aucs)
    model = ResetModel([], releases)
    model.attempts[20].flagged_index = flagged_index
    if has_shortfall:
        model.add_shortfall(30)

    assert list_failing_ids(model, releases) == failing_ids


@pytest.mark.parametrize("fields", [{"refusal_count": 3}, {"is_quality_established": True}])
def test_shortfall_needs_the_whole_delay_and_is_not_established(fields):
    releases = number_releases([0.8, 0.6])
    model = ResetModel([], releases)
    model.attempts[10].flagged_index = 11
    model.add_shortfall(20, **fields)

    assert list_failing_ids(model, releases) == [20]
