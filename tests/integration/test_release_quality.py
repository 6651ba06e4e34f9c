"""The release check in an in-process ring, on models that were really trained."""

import pytest

from ringvet.cli.status import describe_progress
from ringvet.consortium.status import summarize_progress
from ringvet.data.dataset import Dataset
from ringvet.protocol.commands import FlagCheckpoint, ResetReference, SetLapCount
from ringvet.protocol.ledger import fold_ledger
from ringvet.protocol.records import AttemptRefused, CheckpointAccepted, RefusalReason
from ringvet.simulation.attacks.attacker import create_attacker
from ringvet.simulation.attacks.experiment import Experiment, create_ring
from ringvet.simulation.attacks.scenario import Attack
from ringvet.simulation.in_process import InProcessRing
from ringvet.vetting.evidence import History
from ringvet.vetting.quality import summarize_quality
from ringvet.vetting.release import DELAYED_AUDIT_COUNT

IMPROVING_SEED = 1
"""With seed 0, the second proposal is 0.053 worse than the first release, at a limit of 0.051."""


def create_released_ring(verifying: str, seed: int = 0) -> InProcessRing:
    """Return a ring of 10 banks after one lap and its release. One bank lies in its verdicts."""
    experiment = Experiment(
        attack=Attack(name="liar", training="honest", verifying=verifying),
        generator="narrow",
        bank_count=10,
        lap_count=1,
        seed=seed,
        training_overrides={"min_step_count": 32, "max_step_count": 32},
    )
    workload = experiment.create_workload()
    settings, rules, scenario = experiment.configure_ring(workload)
    assert len(scenario.attacker_names) == 1
    participants = {
        name: create_attacker(scenario, name, settings, dataset, 0)
        for name, dataset in workload.create_datasets().items()
    }
    rules = rules.model_copy(update={"release_interval_turns": 240, "max_extra_turns": 8})
    ring = InProcessRing(settings, rules, participants, 0)
    ring.run()
    assert ring.state.is_complete()
    return ring


def plan_untrained_release(history: History, is_final: bool) -> dict[int, float]:
    return {update.attempt_id: -1.0 for update in history.list_lineage()}


def list_refusals(ring: InProcessRing) -> list[AttemptRefused]:
    return [entry.record for entry in ring.entries if isinstance(entry.record, AttemptRefused)]


def test_ledger_records_quality_and_a_liar_does_not_block_the_next_release() -> None:
    ring = create_released_ring("obstruct", IMPROVING_SEED)

    ring.submit_action(SetLapCount(lap_count=2))
    ring.run()

    first, second = (
        summarize_quality(verdict.assessment for verdict in entry.record.verdicts)
        for entry in ring.entries
        if isinstance(entry.record, CheckpointAccepted)
        and entry.record.attempt_id in ring.state.releases
    )
    assert ring.state.is_complete()
    assert list_refusals(ring) == []
    assert first and second
    assert 0.5 < first.pr_auc < 1
    assert second.recall_at_0_1_percent <= second.recall_at_1_percent


def test_ruined_release_is_refused_until_an_operator_resets_the_reference(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    ring = create_released_ring("collude")
    ring.submit_action(SetLapCount(lap_count=2))
    served_release = ring.state.release
    monkeypatch.setattr(ring.policy, "plan_release", plan_untrained_release)

    ring.run()

    refusals = list_refusals(ring)
    assert [item.reason for item in refusals] == [RefusalReason.RELEASE_CHECK_FAILED] * 2
    assert all("on the same rows" in item.detail for item in refusals)
    assert ring.state.release == served_release
    assert "reset-reference" in (ring.state.pause_reason or "")

    ring.submit_action(ResetReference())
    ring.run()

    assert ring.state.is_complete()


def test_ruined_release_without_a_served_one_is_delayed_and_states_its_shortfall(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    ring = create_released_ring("collude")
    ring.submit_action(FlagCheckpoint(checkpoint_id=ring.state.tip.id))
    monkeypatch.setattr(ring.policy, "plan_release", plan_untrained_release)

    ring.run()

    refusals, release = list_refusals(ring), ring.state.release
    assert ["as recorded" in item.detail for item in refusals] == [True] * DELAYED_AUDIT_COUNT
    assert release and "as recorded" in release.shortfall
    assert not release.is_quality_established


def test_ledger_marks_only_a_release_with_a_baseline_as_established() -> None:
    experiment = Experiment(
        generator="narrow",
        bank_count=4,
        mean_row_count=60_000,
        lap_count=1,
        model="tiny",
        training_overrides={"min_step_count": 32, "max_step_count": 32},
    )
    ring, _ = create_ring(experiment, experiment.create_workload())
    ring.run()
    ring.submit_action(SetLapCount(lap_count=2))
    ring.run()

    state = fold_ledger(ring.entries)

    releases = [state.checkpoints[item] for item in state.releases]
    assert [item.is_quality_established for item in releases] == [False, True]
    assert "not established" not in dict(describe_progress(summarize_progress(state)))["Release"]
    ring.submit_action(FlagCheckpoint(checkpoint_id=ring.state.tip.id))
    assert "not established" in dict(describe_progress(summarize_progress(ring.state)))["Release"]


@pytest.mark.parametrize("is_flagged", [False, True])
def test_labels_that_no_model_predicts_refuse_no_later_release(is_flagged: bool) -> None:
    ring = create_released_ring("obstruct", IMPROVING_SEED)
    if is_flagged:
        ring.submit_action(FlagCheckpoint(checkpoint_id=ring.state.tip.id))
    for participant in ring.participants.values():
        held_out = participant.held_out
        rows, labels = held_out.get_first_rows(held_out.fraud_count, held_out.legitimate_count)
        labels[: 2 * held_out.fraud_count] = True
        participant.held_out = Dataset.from_tensors(rows, labels)

    for lap_count in (2, 3):
        ring.submit_action(SetLapCount(lap_count=lap_count))
        ring.run()

    assert list_refusals(ring) == []
    assert ring.state.is_complete()


def test_panel_of_a_flagged_release_audits_the_next_one_and_no_later_one() -> None:
    experiment = Experiment(
        generator="narrow",
        bank_count=24,
        lap_count=1,
        model="tiny",
        training_overrides={"min_step_count": 8, "max_step_count": 8},
    )
    ring, _ = create_ring(experiment, experiment.create_workload())

    def run_to_release() -> set[str]:
        """Return the banks that audited the final release."""
        ring.run()
        assert ring.state.is_complete()
        return {verdict.signer for verdict in ring.entries[-1].record.verdicts}

    panel = run_to_release()
    assert len(panel) > ring.state.rules.minimum_panel_size

    ring.submit_action(FlagCheckpoint(checkpoint_id=ring.state.tip.id))
    assert run_to_release() == panel

    ring.submit_action(SetLapCount(lap_count=2))
    assert run_to_release() != panel
