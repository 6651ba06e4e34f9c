"""The three-part score: its floor, its ceilings and its meaning."""

import math
from dataclasses import replace

import pytest
import torch
from hypothesis import given, settings
from hypothesis import strategies as st

from ringvet.data.dataset import Dataset
from ringvet.model.ensemble.calibration import ScoreCalibration
from ringvet.model.ensemble.local_model import InvalidLocalModelError, LocalModel, train_local_model
from ringvet.model.experts.expert import Expert
from ringvet.model.experts.expert_set import ExpertSet
from ringvet.model.flooding import FloodDetector
from ringvet.model.metrics import compute_pr_auc, compute_recall, compute_threshold
from ringvet.model.scoring import ScoringModel
from tests.support.model_ensemble import (
    HONEST_EXPERT,
    LATER_LEVEL,
    LAYOUT,
    LEVEL_COUNTS,
    SCHEMA,
    SILENT_EXPERT,
    compute_true_logits,
    create_linear_expert,
    fit_experts,
    generate_rows,
)


def create_flooding_expert(level):
    weights = torch.zeros(LAYOUT.bin_count, 1)
    weights[LAYOUT.compute_bins(torch.tensor([[0.0, 0, 0, level]]))[0, 3]] = 200
    return Expert(weights, torch.tensor([-100.0])).to_bytes()


def create_random_expert(scale, generator):
    weights = scale * torch.randn(LAYOUT.bin_count, 2, generator=generator)
    return Expert(weights, torch.full((2,), -2.0)).to_bytes()


@pytest.fixture(scope="module")
def local_model():
    return train_local_model(Dataset.from_tensors(*generate_rows(2000, 100, seed=0)), LEVEL_COUNTS)


@settings(max_examples=40, derandomize=True, deadline=None)
@given(
    expert_count=st.integers(0, 45),
    has_local_model=st.booleans(),
    scale=st.sampled_from([0.1, 3.0, 1000.0]),
    backbone_offset=st.sampled_from([0.0, -50.0, 1e30, math.inf, -math.inf, math.nan]),
    seed=st.integers(0, 2**31),
)
def test_no_attack_scores_below_the_floor_and_the_worst_reaches_it(
    local_model, expert_count, has_local_model, scale, backbone_offset, seed
):
    generator = torch.Generator().manual_seed(seed)
    experts = [create_random_expert(1.0, generator) for _ in range(expert_count)]
    ensemble = fit_experts(experts, local_model if has_local_model else None, 2000, 100)
    rows, _ = generate_rows(200, 100, seed)
    floor = ensemble.compute_part_logits(rows, compute_true_logits(rows)).floor
    malicious_count = math.ceil(expert_count / 10)

    def score_attack(replacements, backbone_logits):
        attacked = [replacements.get(index, expert) for index, expert in enumerate(experts)]
        attacked_ensemble = replace(ensemble, experts=ExpertSet(attacked, LEVEL_COUNTS))
        return attacked_ensemble.compute_logits(rows, backbone_logits)

    indexes = torch.randperm(expert_count, generator=generator)[:malicious_count].tolist()
    replacements = {index: create_random_expert(scale, generator) for index in indexes}
    backbone_logits = scale * torch.randn(len(rows), generator=generator) + backbone_offset
    assert (score_attack(replacements, backbone_logits) >= floor - 1e-6).all()

    penalties = torch.tensor(ensemble.calibration.expert_penalties)
    highest = (ensemble.experts.compute_logits(rows) - penalties).topk(malicious_count).indices
    for row in (0, 1, len(rows) - 1):
        replacements = dict.fromkeys(highest[row].tolist(), SILENT_EXPERT)
        worst = score_attack(replacements, torch.full((len(rows),), -1000.0))
        assert float(worst[row]) == pytest.approx(float(floor[row]), abs=1e-6)


@pytest.mark.parametrize("level", [7, LATER_LEVEL], ids=["in_calibration", "only_later"])
@pytest.mark.parametrize(("rate", "min_share"), [(0.001, 0.85), (0.01, 0.9)])
def test_flooding_experts_cannot_take_the_alerts_of_the_others(level, rate, min_share):
    rows, labels = generate_rows(100_000, 2000, seed=1)
    rows[-2000:, 3] = LATER_LEVEL
    logits = compute_true_logits(rows)
    honest = fit_experts([HONEST_EXPERT] * 20)
    attacked = fit_experts([HONEST_EXPERT] * 18 + [create_flooding_expert(level)] * 2)

    expected = compute_recall(honest.compute_logits(rows, logits), labels, rate)
    scores = attacked.compute_logits(rows, logits - 1000 * labels)

    assert expected > 0.7
    assert compute_recall(scores, labels, rate) > min_share * expected


def test_backbone_catches_a_pattern_that_accurate_experts_lack():
    rows, _ = generate_rows(50_000, 0, seed=1)
    logits = compute_true_logits(rows)
    logits[:100] = 20

    scores = fit_experts([HONEST_EXPERT] * 10).compute_logits(rows, logits)

    assert (scores[:100] > compute_threshold(scores[100:], 0.001)).all()


@pytest.mark.parametrize(
    ("last_expert", "backbone_rise", "fraud_count", "expected"),
    [
        (HONEST_EXPERT, 0, 200, []),
        (HONEST_EXPERT, 0, 20_000, []),
        (HONEST_EXPERT, 100, 200, ["through the backbone alone"]),
        (create_flooding_expert(LATER_LEVEL), 0, 200, ["through a few experts (bank-9: "]),
    ],
    ids=["honest", "only_fraud", "backbone", "expert"],
)
def test_part_that_floods_later_traffic_is_named(last_expert, backbone_rise, fraud_count, expected):
    model = ScoringModel(
        config=None,
        schema=SCHEMA,
        release={},
        backbone=lambda rows: backbone_rise * (rows[:, 3] == LATER_LEVEL),
        end_layers=lambda backbone, rows: compute_true_logits(rows) + backbone(rows),
        ensemble=fit_experts([HONEST_EXPERT] * 9 + [last_expert]),
        expert_digests={f"bank-{index}": "" for index in range(10)},
    )
    rows, _ = generate_rows(20_000, fraud_count, seed=1)
    rows[:, :3].clamp_(-4, 4)
    rows[-400:, 3] = LATER_LEVEL
    detector = FloodDetector(model)

    for batch in rows.split(3000):
        detector.count_alerts(batch, model.compute_scores(batch))

    warnings = detector.list_warnings()
    assert all(text in warning for text, warning in zip(expected, warnings, strict=True))


@pytest.mark.parametrize(
    ("calibration_row_count", "later_count", "warning_count"),
    [(3000, 140, 0), (3000, 400, 1), (30_000, 140, 1)],
)
def test_flood_must_exceed_the_rates_that_the_calibration_rows_measure(
    calibration_row_count, later_count, warning_count
):
    """At a bank of 3,000 rows, other banks' fraud that only the backbone knows is about 0.7%."""
    model = ScoringModel(
        config=None,
        schema=SCHEMA,
        release={},
        backbone=lambda rows: 100 * (rows[:, 3] == LATER_LEVEL),
        end_layers=lambda backbone, rows: compute_true_logits(rows) + backbone(rows),
        ensemble=fit_experts([HONEST_EXPERT] * 10, None, calibration_row_count, 60),
        expert_digests={f"bank-{index}": "" for index in range(10)},
    )
    rows, _ = generate_rows(20_000, 200, seed=1)
    rows[:, :3].clamp_(-4, 4)
    rows[-later_count:, 3] = LATER_LEVEL
    detector = FloodDetector(model)

    detector.count_alerts(rows, model.compute_scores(rows))

    assert len(detector.list_warnings()) == warning_count


@pytest.mark.parametrize("flooding_count", [0, 4])
def test_one_expert_catches_a_pattern_that_no_other_part_knows(flooding_count):
    experts = [HONEST_EXPERT] * 35 + [create_linear_expert(1, 4.0, bias=-8.0)]
    ensemble = fit_experts(experts + [create_flooding_expert(7)] * flooding_count)
    rows, _ = generate_rows(50_000, 0, seed=1)
    rows[:100, 1] = 3.8

    scores = ensemble.compute_logits(rows, compute_true_logits(rows))

    assert (scores[:100] > compute_threshold(scores[100:], 0.01)).all()


def test_fraud_score_is_a_probability_where_one_row_in_seven_is_fraud():
    rows, labels = generate_rows(140_000, 20_000, seed=1)
    ensemble = fit_experts([HONEST_EXPERT] * 10)

    scores = ensemble.compute_logits(rows, compute_true_logits(rows)).sigmoid()

    for low, high in ((0, 0.02), (0.02, 0.3), (0.3, 0.7), (0.7, 0.98), (0.98, 1)):
        is_selected = (scores > low) & (scores <= high)
        fraud_share = float(labels[is_selected].double().mean())
        assert float(scores[is_selected].mean()) == pytest.approx(fraud_share, abs=0.07)


@pytest.mark.parametrize(("row_count", "fraud_count"), [(0, 0), (1, 0), (50, 50), (3000, 0)])
def test_bank_with_few_rows_of_a_class_still_ranks_fraud_first(row_count, fraud_count):
    ensemble = fit_experts([HONEST_EXPERT] * 3, None, row_count, fraud_count)
    stored = ScoreCalibration.model_validate_json(ensemble.calibration.to_bytes())
    rows, labels = generate_rows(5000, 500, seed=1)

    scores = ensemble.compute_logits(rows, compute_true_logits(rows))

    assert stored == ensemble.calibration
    assert compute_pr_auc(scores, labels) > 0.97
    assert len(ensemble.compute_logits(rows[:0], torch.empty(0))) == 0


def test_held_out_logits_do_not_show_what_the_local_model_memorised():
    rows, _ = generate_rows(2000, 0, seed=0)
    labels = torch.arange(len(rows)) < 100
    model = train_local_model(Dataset.from_tensors(rows, labels), LEVEL_COUNTS)

    assert compute_pr_auc(model.compute_logits(rows), labels) > 0.5
    assert compute_pr_auc(model.compute_held_out_logits(rows), labels) < 0.1


def test_local_model_is_stored_exactly(local_model):
    rows, labels = generate_rows(2000, 200, seed=1)
    data = local_model.to_bytes()

    logits = LocalModel.from_bytes(data).compute_logits(rows)

    assert torch.equal(logits, local_model.compute_logits(rows))
    assert compute_pr_auc(logits, labels) > 0.9
    with pytest.raises(InvalidLocalModelError, match="corrupt"):
        LocalModel.from_bytes(data[:-10])


@pytest.mark.parametrize("fraud_count", [0, 9, 20])
def test_no_local_model_is_trained_on_few_or_identical_fraud_rows(fraud_count):
    rows, labels = generate_rows(200, fraud_count, seed=0)
    rows[labels] = torch.ones(4)

    assert train_local_model(Dataset.from_tensors(rows, labels), LEVEL_COUNTS) is None
