"""The limit on a fraud row's repetitions against the reconstruction of that row from a delta."""

from ringvet.model.schedule import TrainingConfig
from tests.support.delta_attacks import TURN_COUNT, attack_deltas


def test_limit_makes_a_banks_only_fraud_row_harder_to_reconstruct():
    unlimited_count, limited_count = (
        sum(outcome.is_reconstructed for outcome in attack_deltas(count))
        for count in (1, TrainingConfig().fraud_pool_row_count)
    )

    assert unlimited_count > max(limited_count, TURN_COUNT / 2)
