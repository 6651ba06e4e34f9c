"""A really trained ring whose proposals stay below a flagged release, and the checker's verdict."""

import json
from dataclasses import replace

import pytest

from ringvet.bench.history.ledger_model import LedgerModel
from ringvet.bench.history.quality_checks import check_release_quality
from ringvet.cli.status import describe_progress
from ringvet.consortium.status import summarize_progress
from ringvet.protocol.commands import FlagCheckpoint, SetLapCount
from ringvet.protocol.ledger import fold_ledger
from ringvet.protocol.records import AttemptRefused
from ringvet.replica.leader import attempts
from ringvet.simulation.attacks.experiment import Experiment
from ringvet.simulation.attacks.in_process_run import create_backbone_models, create_planned_ring
from ringvet.simulation.attacks.measurement import measure_model
from ringvet.vetting import release

BANK_COUNT = 5


def run_flagged_ring(monkeypatch, is_served_release_good, **rule_changes):
    """Make two releases and flag the second. Later proposals have only a part of the first update.

    Return the ring and the checker's violations.
    """
    experiment = Experiment(
        generator="narrow",
        bank_count=BANK_COUNT,
        mean_row_count=20_000,
        lap_count=1,
        model="tiny",
        release_count=None,
        scoring_bank_count=1,
        training_overrides={"min_step_count": 32, "max_step_count": 32},
        vetting_overrides={"calibration_turn_count": 100},
    )
    plan = experiment.plan_run(experiment.create_workload())
    plan = replace(plan, rules=plan.rules.model_copy(update=rule_changes))
    ring, pr_aucs = create_planned_ring(plan), {}
    plan_release = ring.policy.plan_release

    def plan_weak_release(history, is_final):
        if plan_release(history, is_final) is None:
            return None
        first_id, *later_ids = (update.attempt_id for update in history.list_lineage())
        return dict.fromkeys(later_ids, -1.0) | {first_id: -0.6}

    def measure_release(checkpoint):
        (model,) = create_backbone_models(plan, ring, checkpoint).values()
        pr_aucs[checkpoint.id] = measure_model(model.compute_logits, plan.data.holdout, {}).pr_auc

    def run_to_release(is_good):
        monkeypatch.setattr(
            ring.policy, "plan_release", plan_release if is_good else plan_weak_release
        )
        ring.run(measure_release)

    run_to_release(is_served_release_good)
    ring.submit_action(SetLapCount(lap_count=2))
    run_to_release(is_good=True)
    ring.submit_action(FlagCheckpoint(checkpoint_id=ring.state.tip.id))
    run_to_release(is_good=False)

    first_entry, *entries = (json.loads(entry.to_bytes()) for entry in ring.entries)
    model = LedgerModel(first_entry)
    for entry in entries:
        model.apply_entry(entry)
    return ring, [item.description for item in check_release_quality(model, pr_aucs)]


@pytest.mark.parametrize("max_extra_turns", [96, 0])
def test_ring_releases_with_a_shortfall_instead_of_pausing(max_extra_turns, monkeypatch):
    ring, violations = run_flagged_ring(
        monkeypatch, is_served_release_good=False, max_extra_turns=max_extra_turns
    )

    state = fold_ledger(ring.entries)
    refusals = [entry.record for entry in ring.entries if isinstance(entry.record, AttemptRefused)]
    assert state.is_complete() and violations == []
    assert [item.reason for item in refusals] == ["release_check_failed"] * 4
    assert "as recorded" in dict(describe_progress(summarize_progress(state)))["Shortfall"]


def test_flagged_release_does_not_defer_the_pause_for_a_proposal_below_the_served_one(monkeypatch):
    ring, violations = run_flagged_ring(monkeypatch, is_served_release_good=True, max_extra_turns=8)

    assert "no release passed its audit in 8 extra turns" in ring.state.pause_reason
    assert violations == []


@pytest.mark.parametrize("bug", ["omitted shortfall", "ignored served release"])
def test_checker_reports_a_planted_bug(bug, monkeypatch):
    if bug == "omitted shortfall":
        quality = release.ReleaseQuality(is_established=False, shortfall="")
        monkeypatch.setattr(attempts, "assess_release_quality", lambda *arguments: quality)
    else:
        find_fault = release.find_release_fault

        def find_fault_during_delay(config, history, *arguments):
            is_delayed = len(release.list_failed_audits(history)) < release.DELAYED_AUDIT_COUNT
            return find_fault(config, history, *arguments) if is_delayed else None

        monkeypatch.setattr(release, "find_release_fault", find_fault_during_delay)

    ring, violations = run_flagged_ring(monkeypatch, bug == "ignored served release")

    assert bool(ring.state.release.shortfall) == (bug == "ignored served release")
    assert len(violations) == 1 and "has PR-AUC" in violations[0]
