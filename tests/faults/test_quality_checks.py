"""The checker's limits on the PR-AUC of a sequence of releases."""

import pytest

from ringvet.simulation.history.ledger_model import LedgerModel
from ringvet.simulation.history.quality_checks import check_release_quality


class ResetModel(LedgerModel):
    """A ledger of which only the policy and the resets are known."""

    def __init__(self, reset_indices):
        self.settings, self.reset_indices = {"policy": "ringvet"}, reset_indices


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
    releases = {10 * number: value for number, value in enumerate(pr_aucs, start=1)}

    violations = check_release_quality(ResetModel(reset_indices), releases)

    assert [int(item.description.split()[1]) for item in violations] == failing_ids
