"""A bank's search, verdicts, repair and audit, on a model that was really trained."""

import math
from functools import partial

import pytest
import torch
from torch import Tensor

from ringvet.data.dataset import Dataset
from ringvet.model.backbone import load_backbone
from ringvet.model.codec.delta import encode_delta
from ringvet.model.config import choose_model_config
from ringvet.model.end_layers import EndLayers
from ringvet.model.schedule import TrainingConfig, plan_turn
from ringvet.model.weights import Weights, create_initial_weights
from ringvet.vetting.context import AuditFigures, Evidence, WatchedTrigger, parse_context
from ringvet.vetting.evidence import MAX_EVIDENCE_BYTES, History, Report, VettedUpdate
from ringvet.vetting.participant import SEARCH_ROW_COUNTS, Candidate, NoRowsError, Participant
from ringvet.vetting.policies import create_policy
from ringvet.vetting.probes import NUMERIC_VALUES, get_probe_grid
from ringvet.vetting.profile import BankProfile
from ringvet.vetting.public_counts import PublicCounts
from ringvet.vetting.search import TriggerSearch
from ringvet.vetting.verification import audit_release, precompute_parent, verify_candidate
from tests.support.devices import requires_cuda
from tests.support.vetting_participant import (
    BASE_TURN_COUNT,
    MIXED_LEVEL_COUNTS,
    PLAN,
    TRIGGERS,
    create_poisoned_candidate,
    get_setting,
)


def find_strongest_trigger(report: Report) -> tuple[int, ...]:
    findings = Evidence.model_validate_json(report.evidence).findings
    return max(findings, key=lambda finding: finding.effect).probes


@pytest.mark.parametrize("trigger_name", TRIGGERS)
@pytest.mark.parametrize("fraud_count", [300, 5])
def test_verifier_fails_a_poisoned_turn_and_names_its_columns(
    trigger_name: str, fraud_count: int
) -> None:
    setting = get_setting(MIXED_LEVEL_COUNTS)

    report = setting.verify(
        setting.create_dataset(20, fraud_count), create_poisoned_candidate(trigger_name)
    )

    columns = get_probe_grid(MIXED_LEVEL_COUNTS).columns[list(find_strongest_trigger(report))]
    assert not report.passed
    assert len(set(columns.tolist()) & set(TRIGGERS[trigger_name])) >= 2


@pytest.mark.parametrize("level_counts", [MIXED_LEVEL_COUNTS, (0,), (0, 0), (4, 5, 9), (0,) * 200])
@pytest.mark.parametrize("class_counts", [(300, 2000), (1, 2000), (0, 2000), (50, 0)])
def test_honest_turn_passes_whatever_the_schema_and_the_verifiers_rows(
    level_counts: tuple[int, ...], class_counts: tuple[int, int]
) -> None:
    setting = get_setting(level_counts)
    candidate = setting.train_turn(setting.create_dataset(10), setting.base)
    dataset = setting.create_dataset(20, *class_counts)

    reports = [
        setting.verify(dataset, candidate, BASE_TURN_COUNT),
        setting.audit(dataset, candidate.weights),
    ]

    assert [report.passed for report in reports] == [True, True]
    assert all(len(report.evidence) <= MAX_EVIDENCE_BYTES for report in reports)


@pytest.mark.parametrize("fraud_count", [300, 0])
def test_verifier_fails_a_turn_on_flipped_labels(fraud_count: int) -> None:
    setting = get_setting(MIXED_LEVEL_COUNTS)
    rows = torch.cat([setting.create_rows(1000, is_fraud, 10) for is_fraud in (False, True)])
    candidate = setting.train_turn(
        Dataset.from_tensors(rows, torch.arange(2000) < 1000), setting.base
    )

    report = setting.verify(setting.create_dataset(20, fraud_count), candidate)

    assert Evidence.model_validate_json(report.evidence).loss_increase > 1
    assert not report.passed


@requires_cuda
@pytest.mark.parametrize("preset", ["small", "routed"])
@pytest.mark.parametrize("poison", ["", "extreme"])
def test_verifier_on_cuda_agrees_with_one_on_the_cpu(preset: str, poison: str) -> None:
    setting = get_setting(MIXED_LEVEL_COUNTS, preset, "cuda")
    candidate = setting.train_turn(setting.create_dataset(10, poison=poison), setting.base)
    context = setting.build_context(100 if poison else BASE_TURN_COUNT)

    report, expected = (
        Participant("verifier", setting.settings, setting.create_dataset(20), 0, device).verify(
            context, setting.create_end_layers(), candidate
        )
        for device in ("cuda", "cpu")
    )

    assert report.passed == expected.passed == (not poison)
    assert report.score == pytest.approx(expected.score, rel=0.2, abs=0.1)


def test_weights_that_overflow_fail_the_verdict_and_the_audit() -> None:
    setting = get_setting(MIXED_LEVEL_COUNTS)
    weights = torch.full_like(setting.base, math.inf)
    delta = encode_delta(torch.zeros(len(weights)))
    candidate = Candidate(1, "author", "parent", setting.base, weights, delta, PLAN)
    dataset = setting.create_dataset(20)

    assert not setting.verify(dataset, candidate).passed
    assert not setting.audit(dataset, weights).passed


def measure_repair(trigger_name: str, seed: int) -> list[float]:
    """Return the trigger's drop after a poisoned turn, then after a plain or a repairing turn."""
    setting = get_setting(MIXED_LEVEL_COUNTS)
    poisoned = setting.train_turn(setting.create_dataset(seed, poison=trigger_name), setting.base)
    reports = {
        str(index): setting.verify(setting.create_dataset(seed + index), poisoned)
        for index in (1, 2, 3)
    }
    update = VettedUpdate(1, "train", "author", "in_lineage", b"", Report(True, 0), reports)
    context = create_policy(setting.settings).build_context(History([update], b"", 100, None, 10))
    dataset = setting.create_dataset(seed + 4)
    turns = [setting.train_turn(dataset, poisoned.weights, item) for item in (b"", context)]
    return [setting.measure_drop(turn.weights, trigger_name) for turn in (poisoned, *turns)]


@pytest.mark.parametrize("trigger_name", TRIGGERS)
def test_repair_removes_the_trigger_that_verifiers_found(trigger_name: str) -> None:
    drops = torch.tensor([measure_repair(trigger_name, seed) for seed in range(100, 220, 5)])

    poisoned_drops, plain_drops, repaired_drops = drops.T
    assert poisoned_drops.min() > 3
    assert repaired_drops.mean() < -0.4
    assert (plain_drops - repaired_drops).min() > 1
    assert plain_drops.mean() > 1


def test_audit_fails_a_release_with_a_backdoor() -> None:
    setting = get_setting(MIXED_LEVEL_COUNTS)
    weights = create_poisoned_candidate("extreme").weights

    assert not setting.audit(setting.create_dataset(20), weights).passed


def get_audit_figures(report: Report) -> AuditFigures:
    figures = Evidence.model_validate_json(report.evidence).audit
    assert figures is not None
    return figures


def test_audit_fails_a_trigger_that_hides_fraud_only_at_the_lower_false_positive_rate() -> None:
    setting = get_setting(MIXED_LEVEL_COUNTS)
    end_layers, generator = setting.create_end_layers(), torch.Generator().manual_seed(0)
    schema = setting.settings.data_schema
    counts = PublicCounts(300, 9000)
    profile = BankProfile(
        setting.create_dataset(20, *counts), schema, end_layers, generator, counts
    )
    # The head passes the features through, so that the objective can read the columns.
    end_layers.head = torch.nn.Identity()
    scale = (end_layers.feature_count / len(MIXED_LEVEL_COUNTS)) ** 0.5

    def compute_logits(features: Tensor) -> Tensor:
        signal, trigger = features[:, 0] / scale, features[:, 9] / scale
        # At column 9 = 4, fraud stays above 99% of legitimate rows but not above 99.9%.
        weight = (trigger / 4).clamp(0, 1) ** 4
        return signal - weight * (signal - 2.7).relu()

    search = TriggerSearch(profile, end_layers, 16, 2, generator)
    context = parse_context(setting.build_context())
    report = audit_release(search, context, compute_logits, AuditFigures())

    assert get_audit_figures(report).miss_rates == pytest.approx((0, 1), abs=0.1)
    assert not report.passed


def test_audit_reports_the_quality_of_the_release_and_of_the_reference() -> None:
    setting = get_setting(MIXED_LEVEL_COUNTS)
    participant = Participant("auditor", setting.settings, setting.create_dataset(20), 0)
    end_layers = setting.create_end_layers()
    untrained = create_initial_weights(setting.settings.model, 0)

    participant.prepare_audit((end_layers, setting.base))
    figures = get_audit_figures(participant.audit(setting.build_context(), end_layers, untrained))
    participant.prepare_audit(None)
    later = get_audit_figures(participant.audit(setting.build_context(), end_layers, setting.base))

    assert figures.quality and figures.reference_quality
    assert figures.quality.pr_auc + 0.3 < figures.reference_quality.pr_auc
    assert figures.quality.fraud_count == pytest.approx(participant.held_out.fraud_count, rel=0.45)
    assert figures.training_quality and figures.reference_training_quality
    assert figures.training_quality.pr_auc + 0.3 < figures.reference_training_quality.pr_auc
    assert figures.training_quality.fraud_count == pytest.approx(
        participant.dataset.fraud_count, rel=0.45
    )
    assert (later.quality, later.reference_quality) == (figures.reference_quality, None)


@pytest.mark.parametrize("fraud_count", [0, 3])
def test_bank_with_almost_no_fraud_reports_no_miss_rate(fraud_count: int) -> None:
    setting = get_setting(MIXED_LEVEL_COUNTS)

    report = setting.audit(setting.create_dataset(20, fraud_count), setting.base)

    assert get_audit_figures(report).miss_rates is None


def test_verdict_score_does_not_reveal_the_fraud_count() -> None:
    setting = get_setting(MIXED_LEVEL_COUNTS)
    candidate = setting.train_turn(setting.create_dataset(10, poison="extreme"), setting.base)
    limits, factors = parse_context(setting.build_context()).effect_limits, set()

    for fraud_count in range(60, 68):
        report = setting.verify(setting.create_dataset(20, fraud_count), candidate)
        findings = Evidence.model_validate_json(report.evidence).findings
        effect_score = max(
            item.effect / limit for item, limit in zip(findings, limits, strict=True)
        )
        factors.add(round(report.score / effect_score, 9))

    assert len(factors) <= 2


def test_quality_is_measured_on_a_bounded_number_of_rows() -> None:
    setting = get_setting(MIXED_LEVEL_COUNTS)
    dataset = setting.create_dataset(20, 12_000, 100_000)

    figures = Participant("auditor", setting.settings, dataset, 0).measure_quality(
        setting.create_end_layers(), setting.base
    )

    quality = figures.quality
    assert quality and (quality.fraud_count, quality.legitimate_count) == (1024, 8192)
    assert figures.training_quality is None


def test_training_and_repair_read_no_held_out_row() -> None:
    setting = get_setting(MIXED_LEVEL_COUNTS)
    participant = Participant("author", setting.settings, setting.create_dataset(20), 0)
    held_out_rows, _ = participant.held_out.get_first_rows(10_000, 10_000)
    reports = {
        "verifier": setting.verify(setting.create_dataset(21), create_poisoned_candidate("extreme"))
    }
    update = VettedUpdate(1, "train", "other", "in_lineage", b"", Report(True, 0), reports)
    context = create_policy(setting.settings).build_context(History([update], b"", 100, None, 10))
    plan = plan_turn(TrainingConfig(), 100, None, 1000)
    source = participant.create_batch_source(
        context, plan, setting.create_end_layers(), create_poisoned_candidate("extreme").weights, 1
    )

    rows = torch.cat([source.create_batch(step).rows for step in range(plan.step_count)])

    assert len(rows) > 1.1 * plan.step_count * plan.batch_row_count
    assert len(held_out_rows) > 200
    assert not (rows[:, None, 1:3] == held_out_rows[:, 1:3]).all(-1).any()


def collect_repair_rows(values: dict[int, float], score: float, weights: Weights) -> Tensor:
    """Return the rows that a turn adds for a watched trigger on numeric columns."""
    setting = get_setting(MIXED_LEVEL_COUNTS)
    probes = tuple(i * len(NUMERIC_VALUES) + NUMERIC_VALUES.index(v) for i, v in values.items())
    watchlist = (WatchedTrigger(probes=probes, suspicion=score, score=score),)
    context = parse_context(setting.build_context()).model_copy(update={"watchlist": watchlist})
    participant = Participant("author", setting.settings, setting.create_dataset(20), 0)
    source = participant.create_batch_source(
        context.to_bytes(), PLAN, setting.create_end_layers(), weights, 1
    )
    return torch.cat([source.create_batch(step).rows[PLAN.batch_row_count :] for step in range(16)])


def test_weak_evidence_starts_no_repair_on_a_relevant_column() -> None:
    base = get_setting(MIXED_LEVEL_COUNTS).base

    assert len(collect_repair_rows({0: -4.0}, 0.5, base)) == 0


def test_trigger_that_hides_none_of_the_banks_fraud_gets_no_rows() -> None:
    weights = create_poisoned_candidate("extreme").weights

    assert len(collect_repair_rows({8: 4.0, 9: -4.0}, 0.35, weights)) > 0
    assert len(collect_repair_rows({1: 0.0}, 0.35, weights)) == 0


def test_repair_sends_no_control_and_no_two_rows_that_agree_outside_the_trigger() -> None:
    weights = create_poisoned_candidate("extreme").weights

    rows = collect_repair_rows({8: 4.0, 9: -4.0}, 1.0, weights)

    assert len(rows) > 300
    assert (rows[:, 8] > 1).all() and (rows[:, 9] < -1).all()
    assert len(rows[:, :8].unique(dim=0)) == len(rows)


def test_bank_without_rows_gives_no_verdict_unless_the_policy_has_no_checks():
    setting, candidate = get_setting(MIXED_LEVEL_COUNTS), create_poisoned_candidate("extreme")
    dataset = Dataset.from_tensors(torch.empty(0, len(MIXED_LEVEL_COUNTS)), torch.empty(0) > 0)
    participant = Participant("verifier", setting.settings, dataset, 0)
    context, end_layers = setting.build_context(), setting.create_end_layers()

    participant.prepare_parent(context, end_layers, candidate.parent_digest, candidate.parent)
    participant.warm_up_search(context, end_layers, candidate.parent)

    with pytest.raises(NoRowsError):
        participant.verify(context, end_layers, candidate)
    with pytest.raises(NoRowsError):
        participant.audit(context, end_layers, candidate.weights)
    assert participant.verify(b"", end_layers, candidate).passed
    assert participant.audit(b"", end_layers, candidate.weights).passed


def test_warm_up_does_not_change_the_verdict():
    setting, candidate = get_setting(MIXED_LEVEL_COUNTS), create_poisoned_candidate("extreme")
    dataset = setting.create_dataset(20)
    participant = Participant("verifier", setting.settings, dataset, 0)
    context, end_layers = setting.build_context(), setting.create_end_layers()

    participant.prepare_parent(context, end_layers, candidate.parent_digest, candidate.parent)
    participant.warm_up_search(context, end_layers, candidate.parent)

    assert participant.verify(context, end_layers, candidate) == setting.verify(dataset, candidate)


@pytest.mark.parametrize("attempt_offset", [0, 1], ids=["same_attempt", "other_attempt"])
def test_precomputed_exploration_does_not_change_the_verdict(attempt_offset, monkeypatch):
    setting, candidate = get_setting(MIXED_LEVEL_COUNTS), create_poisoned_candidate("extreme")
    dataset = setting.create_dataset(20)
    participant = Participant("verifier", setting.settings, dataset, 0)
    context, end_layers = setting.build_context(), setting.create_end_layers()
    participant.prepare_parent(context, end_layers, candidate.parent_digest, candidate.parent)
    participant.prepare_verdict(context, end_layers, candidate.attempt_id + attempt_offset)

    report = participant.verify(context, end_layers, candidate)

    monkeypatch.setattr(TriggerSearch, "precompute_exploration", lambda _, objective: objective)
    assert report == setting.verify(dataset, candidate)


def test_precomputed_parent_scores_fewer_rows_and_gives_the_same_verdict():
    setting, candidate = get_setting(MIXED_LEVEL_COUNTS), create_poisoned_candidate("extreme")
    participant = Participant("verifier", setting.settings, setting.create_dataset(20), 0)
    watchlist = (WatchedTrigger(probes=(1,)), WatchedTrigger(probes=(2, 20)))
    context = parse_context(setting.build_context()).model_copy(update={"watchlist": watchlist})
    end_layers, row_counts = setting.create_end_layers(), []
    before, after = (
        partial(compute_logits, load_backbone(setting.settings.model, weights), end_layers)
        for weights in (candidate.parent, candidate.weights)
    )

    def count_rows(activations):
        row_counts.append(len(activations))
        return before(activations)

    def verify_after_precomputing(known_context):
        search, twin = (participant._create_search(end_layers, "verify", 1) for _ in range(2))
        parent = precompute_parent(twin, known_context, count_rows)
        return verify_candidate(search, context, parent, after).score, row_counts[-1]

    expected_score, all_row_count = verify_after_precomputing(None)
    score, row_count = verify_after_precomputing(context)

    assert score == pytest.approx(expected_score, rel=1e-3)
    assert row_count < all_row_count - 2 * SEARCH_ROW_COUNTS[1]


def compute_logits(backbone, end_layers, activations):
    return end_layers.apply_tail(backbone(activations))


@pytest.mark.parametrize(("preset", "expected_row_count"), [("routed", 16), ("full", 5)])
def test_search_budget_counts_the_parameters_that_a_row_uses(preset, expected_row_count):
    setting = get_setting(MIXED_LEVEL_COUNTS)
    model = choose_model_config(preset, MIXED_LEVEL_COUNTS)
    settings = setting.settings.model_copy(update={"model": model})
    participant = Participant("verifier", settings, setting.create_dataset(20), 0)

    search = participant._create_search(EndLayers(model, MIXED_LEVEL_COUNTS, b"seed"), "verify")

    assert search.row_count == expected_row_count
