import pytest
import torch
from scipy import stats

from ringvet.bench.privacy_replica import RecordingSession, attack_features
from ringvet.data.dataset import Dataset
from ringvet.model.config import MODEL_PRESETS
from ringvet.model.end_layers import EndLayers
from ringvet.model.privacy import SecretGenerator, perturb_rows
from ringvet.model.schedule import NO_PRIVACY, PrivacyConfig, TrainingConfig, plan_turn
from ringvet.model.sessions import BackboneTrainer, train_in_process
from ringvet.model.weights import create_initial_weights

CONFIG = MODEL_PRESETS["tiny"]
LEVEL_COUNTS = (0,) * 4
ROWS = torch.rand(4000, 4, generator=torch.Generator().manual_seed(0)) * 4 - 2


def compute_rms(values):
    return float(values.square().mean().sqrt())


def record_turn(privacy):
    plan = plan_turn(TrainingConfig(privacy=privacy), 0, None, len(ROWS))
    dataset = Dataset.from_tensors(ROWS, ROWS[:, 0] > 1.5)
    session = RecordingSession(CONFIG, EndLayers(CONFIG, LEVEL_COUNTS, b"seed"), dataset, plan)
    weights = create_initial_weights(CONFIG, seed=0)
    train_in_process(session, BackboneTrainer(CONFIG).start_session(weights, plan))
    return session.get_transcript(), plan


def test_noise_is_standard_normal_and_never_repeats():
    generator, shape = SecretGenerator(b"secret"), torch.Size([50_000])
    first, second = generator.draw_normal(shape), generator.draw_normal(shape)

    assert stats.kstest(first, "norm").pvalue > 0.01
    assert abs(stats.pearsonr(first, second).statistic) < 0.02
    assert torch.equal(SecretGenerator(b"secret").draw_normal(shape), first)
    assert not torch.equal(SecretGenerator(b"other").draw_normal(shape), first)


def test_clipping_shortens_only_outlying_rows():
    rows = torch.cat([ROWS, torch.full((1, 4), 100.0)])

    clipped = perturb_rows(rows, 3.0, 0.0, SecretGenerator(b""))

    assert torch.equal(clipped[:-1], ROWS)
    assert float(clipped[-1].norm()) == pytest.approx(3 * compute_rms(rows.norm(dim=1)), rel=1e-4)


@pytest.mark.parametrize("scale", [0.0, 1e-6, 1e3])
def test_noise_is_relative_to_the_batch(scale):
    rows = ROWS * scale

    noise = perturb_rows(rows, 10.0, 0.5, SecretGenerator(b"")) - rows

    assert compute_rms(noise) == pytest.approx(0.5 * compute_rms(rows), rel=0.03, abs=1e-30)


def test_index_of_a_row_in_its_frame_does_not_reveal_its_label():
    transcript, plan = record_turn(PrivacyConfig())

    fraud_counts = transcript.labels.view(plan.step_count, -1).sum(0)

    assert stats.chisquare(fraud_counts.double()).pvalue > 0.01


def test_activation_noise_reduces_what_known_rows_reveal():
    def measure_leakage(privacy):
        end_layers = EndLayers(CONFIG, LEVEL_COUNTS, b"attacker")
        is_numeric = torch.ones(4, dtype=torch.bool)
        return attack_features(record_turn(privacy)[0], end_layers, ROWS, is_numeric)["known rows"]

    assert measure_leakage(NO_PRIVACY) > 0.999
    assert measure_leakage(PrivacyConfig(activation_noise=2)) < 0.75
