"""The server check reads every parameter of a delta."""

import pytest
import torch

from ringvet.data.schema import NumericColumn, Schema
from ringvet.model.codec.delta import MIN_COMPILED_PARAMETER_COUNT, decode_delta, encode_delta
from ringvet.model.codec.quantization import BLOCK_SIZE
from ringvet.model.config import MODEL_PRESETS
from ringvet.model.schedule import TrainingConfig, plan_turn
from ringvet.settings import LearningSettings
from ringvet.vetting.context import DeltaEvidence
from ringvet.vetting.evidence import History
from ringvet.vetting.policies import create_policy
from ringvet.vetting.spectral import measure_delta

SCHEMA = Schema(label="label", columns=(NumericColumn(name="x"),))
POLICY = create_policy(LearningSettings(data_schema=SCHEMA, model=MODEL_PRESETS["tiny"]))
PLAN = plan_turn(TrainingConfig(), 100, None, 1000)
SIZE_UNIT = PLAN.backbone_learning_rate * PLAN.step_count**0.5
LARGE_PARAMETER_COUNT = MIN_COMPILED_PARAMETER_COUNT + 1001


def create_noise(parameter_count: int) -> torch.Tensor:
    return torch.randn(parameter_count, generator=torch.Generator().manual_seed(0))


def check_update(update: torch.Tensor) -> DeltaEvidence:
    context = POLICY.build_context(History([], b"", 100, None, 10))
    report = POLICY.check_delta(context, encode_delta(update), PLAN)
    return DeltaEvidence.model_validate_json(report.evidence)


@pytest.mark.parametrize("parameter_count", [1, 50_000, 600_001, LARGE_PARAMETER_COUNT])
def test_size_is_the_root_mean_square_of_the_whole_delta(parameter_count: int) -> None:
    update = create_noise(parameter_count) * torch.linspace(1, 9, parameter_count) ** 4
    energy = float(decode_delta(encode_delta(update)).double().square().sum())
    expected = (energy / (parameter_count + -parameter_count % BLOCK_SIZE)) ** 0.5 / SIZE_UNIT

    assert check_update(update).size == pytest.approx(expected, rel=1e-4)


@pytest.mark.parametrize("index", [BLOCK_SIZE, 1003 * BLOCK_SIZE + 7, LARGE_PARAMETER_COUNT - 1])
def test_one_huge_parameter_is_seen_at_any_index(index: int) -> None:
    update = create_noise(LARGE_PARAMETER_COUNT)
    honest = check_update(update)
    update[index] = 20_000

    assert check_update(update).spectral_size > 8 * honest.spectral_size


def test_energy_outside_the_low_band_is_seen() -> None:
    update = create_noise(50_000)
    highest_frequency = 10 * (-1) ** torch.arange(len(update))

    evidence = check_update(update + highest_frequency)

    assert evidence.spectral_size > 8 * check_update(update).spectral_size


def test_low_frequencies_count_for_more_than_their_energy() -> None:
    smooth = create_noise(LARGE_PARAMETER_COUNT // 4096 + 1).repeat_interleave(16)
    smooth = smooth[:, None] * create_noise(BLOCK_SIZE)

    evidence = check_update(smooth.flatten())

    assert evidence.spectral_size > 1.5 * evidence.size


def test_result_does_not_depend_on_the_thread_count() -> None:
    update, thread_count, results = create_noise(LARGE_PARAMETER_COUNT), torch.get_num_threads(), []
    try:
        for count in (1, 3):
            torch.set_num_threads(count)
            results.append(check_update(update))
    finally:
        torch.set_num_threads(thread_count)

    assert results[0] == results[1]


@pytest.mark.parametrize("parameter_count", [1 << 20, 1 << 22])
@pytest.mark.parametrize("deviation", [2e-4, 2e-3])
def test_stochastic_rounding_does_not_change_the_sizes(parameter_count, deviation):
    """The error of the spectral size depends on the dither, so it is averaged over 8 updates."""
    generator, errors = torch.Generator().manual_seed(0), []
    for _ in range(8):
        update = deviation * torch.randn(parameter_count, generator=generator)

        expected = measure_delta(encode_delta(update, 0.6, bit_count=8), 1.0)
        actual = measure_delta(encode_delta(update, 0.6, resolution=2**-10), 1.0)

        assert actual.size == pytest.approx(expected.size, rel=0.001)
        errors.append(abs(actual.spectral_size / expected.spectral_size - 1))
    assert sum(errors) / len(errors) < 0.06
