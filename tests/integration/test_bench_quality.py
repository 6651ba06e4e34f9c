from ringvet.bench.privacy import format_privacy_table, measure_privacy
from ringvet.bench.quality import QualityCase, format_quality_table, measure_quality


def test_two_banks_with_two_columns_come_close_to_the_pooled_models():
    result = measure_quality(QualityCase(data="checkerboard", bank_count=2, seed=0))

    assert result.kept_turn_count == result.turn_count
    assert min(result.bank_pr_aucs) > 0.9 * max(result.pooled_pr_aucs.values())
    assert "| checkerboard | 2 | 100.0 |" in format_quality_table([result])


def test_privacy_attacks_succeed_without_noise():
    result = measure_privacy(QualityCase(data="segments", bank_count=8, seed=0), "off")

    # So few rows turn on the regularising feature noise, which no privacy setting removes.
    assert result.measures["Features: known rows"] > 0.9
    assert result.measures["Labels: gradients"] > 0.99
    assert "| segments | off |" in format_privacy_table([result])
