from types import SimpleNamespace

import numpy as np
import pytest
import torch
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from scipy import stats

from ringvet.bank.private_seed import PRIVATE_SEED_FILE, load_private_seed
from ringvet.bench.privacy import create_unkeyed_noise
from ringvet.bench.privacy_inversion import attack_values
from ringvet.bench.privacy_replica import RecordingSession, attack_features
from ringvet.data.columns import NumericColumn
from ringvet.data.dataset import Dataset
from ringvet.data.schema import Schema
from ringvet.model.batches import LabelledBatchSource
from ringvet.model.config import MODEL_PRESETS
from ringvet.model.end_layers import EndLayers
from ringvet.model.privacy import RowNoise, SecretGenerator
from ringvet.model.schedule import TrainingConfig, plan_turn
from ringvet.model.sessions import BackboneTrainer, train_in_process
from ringvet.model.weights import create_initial_weights
from ringvet.settings import LearningSettings
from ringvet.vetting.participant import Participant

CONFIG = MODEL_PRESETS["tiny"]
LEVEL_COUNTS = (0,) * 4
IS_NUMERIC = torch.ones(4, dtype=torch.bool)
ROWS = torch.rand(4000, 4, generator=torch.Generator().manual_seed(0)) * 4 - 2


def create_noise(deviation, secret=b"secret"):
    return RowNoise(secret, deviation, LEVEL_COUNTS).perturb_rows


def record_turn(add_noise, fraud_threshold=1.5):
    plan = plan_turn(TrainingConfig(), 0, None, len(ROWS))
    dataset = Dataset.from_tensors(ROWS, ROWS[:, 0] > fraud_threshold)
    session = RecordingSession(
        CONFIG, EndLayers(CONFIG, LEVEL_COUNTS, b"seed"), dataset, plan, add_noise
    )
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


def test_row_noise_is_normal_and_independent_between_keys_columns_and_deviations():
    rows = ROWS.numpy()
    noise, *others = (
        (create_noise(deviation, secret)(rows) - rows) / deviation
        for deviation, secret in [(0.1, b"secret"), (0.1, b"other"), (0.2, b"secret")]
    )

    correlations = np.corrcoef(np.hstack([noise, *others]), rowvar=False)

    assert stats.kstest(noise.flatten(), "norm").pvalue > 0.01
    assert np.abs(correlations - np.eye(12)).max() < 0.06


def test_row_noise_keeps_levels_missing_values_and_the_encoded_range():
    rows = np.array([[level, np.nan, 4] for level in range(50)], dtype=np.float32)

    perturbed = RowNoise(b"secret", 1, (50, 0, 0)).perturb_rows(rows)

    np.testing.assert_array_equal(perturbed[:, :2], rows[:, :2])
    assert perturbed[:, 2].min() < perturbed[:, 2].max() == 4


@pytest.mark.parametrize(("row_count", "level_counts"), [(0, (0, 0)), (5, (3, 3))])
def test_rows_without_a_numeric_value_are_unchanged(row_count, level_counts):
    rows = np.ones((row_count, 2), dtype=np.float32)

    np.testing.assert_array_equal(RowNoise(b"secret", 1, level_counts).perturb_rows(rows), rows)


def test_averaging_the_copies_of_a_fraud_row_removes_only_unkeyed_noise():
    def measure_error(add_noise):
        transcript, _ = record_turn(add_noise, fraud_threshold=1.95)
        end_layers = EndLayers(CONFIG, LEVEL_COUNTS, b"seed")
        return attack_values(transcript, end_layers, 2 * ROWS, IS_NUMERIC)["averaged error"]

    assert measure_error(create_unkeyed_noise(0.2, LEVEL_COUNTS)) < 0.05
    assert measure_error(create_noise(0.2)) > 0.17


def select_fraud_rows(batch):
    return batch.rows[batch.compute_loss.labels == 1]


@pytest.mark.parametrize("fraud_count", [0, 1, 7, 49, 50, 400])
def test_turn_repeats_a_fraud_row_at_most_as_often_as_one_of_the_pool(fraud_count):
    plan = plan_turn(TrainingConfig(min_step_count=1024), 0, None, len(ROWS))
    dataset = Dataset.from_tensors(ROWS, torch.arange(len(ROWS)) < fraud_count)
    source = LabelledBatchSource(dataset, plan, torch.Generator().manual_seed(0))

    batches = list(map(source.create_batch, range(plan.step_count)))

    expected_count = plan.step_count * plan.fraud_row_count * min(1, fraud_count / 50)
    assert len(torch.cat([*map(select_fraud_rows, batches)])) == pytest.approx(expected_count, 0.1)
    assert {len(batch.rows) for batch in batches} == {plan.batch_row_count}


def test_fraud_row_keeps_its_noise_across_turns_restarts_and_appended_rows():
    columns = tuple(NumericColumn(name=f"x{index}") for index in range(4))
    settings = LearningSettings(data_schema=Schema(label="y", columns=columns), model=CONFIG)
    plan = plan_turn(settings.training, 0, None, len(ROWS))
    end_layers, base = EndLayers(CONFIG, LEVEL_COUNTS, b"seed"), create_initial_weights(CONFIG, 0)

    def collect_fraud_rows(seed, attempt_id, row_count):
        dataset = Dataset.from_tensors(ROWS[:row_count], torch.arange(row_count) % 100 == 0)
        participant = Participant("bank", settings, dataset, seed)
        source = participant.create_session(b"", plan, end_layers, base, attempt_id).batch_source
        batches = map(source.create_batch, range(plan.step_count))
        return {tuple(row) for batch in batches for row in select_fraud_rows(batch).tolist()}

    first_rows = collect_fraud_rows(seed=7, attempt_id=1, row_count=2000)

    assert first_rows < collect_fraud_rows(seed=7, attempt_id=2, row_count=4000)
    assert first_rows.isdisjoint(collect_fraud_rows(seed=8, attempt_id=1, row_count=2000))
    assert first_rows.isdisjoint(map(tuple, ROWS.tolist()))


@pytest.mark.parametrize("damaged_content", [None, b"", bytes(32)])
def test_private_seed_survives_a_key_rotation_or_a_damaged_file(tmp_path, damaged_content):
    signer, rotated_signer = (
        SimpleNamespace(sign=Ed25519PrivateKey.from_private_bytes(byte * 32).sign)
        for byte in (b"a", b"b")
    )
    seed, path = load_private_seed(tmp_path, signer), tmp_path / PRIVATE_SEED_FILE
    assert path.stat().st_mode & 0o777 == 0o600
    assert load_private_seed(tmp_path, rotated_signer) == seed

    path.unlink()
    if damaged_content is not None:
        path.write_bytes(damaged_content)
    assert load_private_seed(tmp_path, signer) == seed

    path.unlink()
    assert load_private_seed(tmp_path, rotated_signer) != seed


def test_index_of_a_row_in_its_frame_does_not_reveal_its_label():
    transcript, plan = record_turn(create_noise(0))

    fraud_counts = transcript.labels.view(plan.step_count, -1).sum(0)

    assert stats.chisquare(fraud_counts.double()).pvalue > 0.01


def test_row_noise_reduces_what_known_rows_reveal():
    def measure_leakage(deviation):
        end_layers = EndLayers(CONFIG, LEVEL_COUNTS, b"attacker")
        transcript, _ = record_turn(create_noise(deviation))
        return attack_features(transcript, end_layers, ROWS, IS_NUMERIC)["known rows"]

    assert measure_leakage(0) > 0.999
    assert measure_leakage(1) < 0.75
