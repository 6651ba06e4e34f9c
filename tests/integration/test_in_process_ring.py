"""The in-process ring, end to end on a tiny model."""

import asyncio
import math

import pytest
import torch

from ringvet.model.sessions import ServerSession
from ringvet.protocol.commands import FlagBanks, FlagCheckpoint
from ringvet.protocol.experts.decisions import build_submission_record
from ringvet.protocol.experts.documents import ExpertSubmission
from ringvet.protocol.ledger import LedgerEntry, fold_ledger
from ringvet.replica.leader.candidates import CandidateBuilder
from ringvet.replica.store import MAXIMUM_CACHE_CAPACITY
from ringvet.simulation.attacks.catalog import get_attack
from ringvet.simulation.attacks.experiment import Experiment, create_ring, run_experiment
from ringvet.simulation.attacks.late_flag import FLAG_AGE_TURNS, LATE_FLAG_ATTACK, run_late_flag

EXPERIMENT = Experiment(
    policy="none",
    generator="segments",
    bank_count=10,
    lap_count=2,
    mean_row_count=1000,
    model="tiny",
    training_overrides={"min_step_count": 8, "max_step_count": 8},
)


def vary_experiment(**fields: object) -> Experiment:
    return EXPERIMENT.model_copy(update=fields)


def test_same_seed_gives_the_same_result() -> None:
    experiment = vary_experiment(attack=get_attack("heavy"))
    first, second = (run_experiment(experiment) for _ in range(2))

    assert first.outcomes.is_released
    assert first.outcomes.kept_malicious_turn_count == 2
    assert (first.releases, first.final_pr_aucs) == (second.releases, second.final_pr_aucs)


@pytest.mark.parametrize(
    ("attack_name", "reason"),
    [
        ("nan_frame", "non_finite"),
        ("infinite_frame", "non_finite"),
        ("wrong_shape_frame", "wrong_shape"),
        ("oversized_frame", "oversized"),
    ],
)
def test_invalid_frames_cost_only_the_attackers_turns(attack_name: str, reason: str) -> None:
    outcomes = run_experiment(vary_experiment(attack=get_attack(attack_name))).outcomes

    assert outcomes.refusal_counts == {reason: 2}
    assert outcomes.blocked_malicious_turn_count == 2
    assert outcomes.kept_honest_turn_count == outcomes.honest_turn_count == 18


def test_non_finite_update_from_valid_frames_costs_only_its_turn(monkeypatch) -> None:
    get_update, errors = ServerSession.get_update, iter([math.nan])
    monkeypatch.setattr(
        ServerSession, "get_update", lambda session: get_update(session) + next(errors, 0)
    )

    outcomes = run_experiment(EXPERIMENT).outcomes

    assert outcomes.refusal_counts == {"non_finite": 1}
    assert outcomes.kept_honest_turn_count == 19


def fill_device_in_turns(monkeypatch, turn_indexes: set[int]) -> None:
    original, sessions = ServerSession.get_update, []

    def get_update(session: ServerSession) -> torch.Tensor:
        sessions.append(session)
        if len(sessions) - 1 in turn_indexes:
            raise torch.OutOfMemoryError("CUDA out of memory")
        return original(session)

    monkeypatch.setattr(ServerSession, "get_update", get_update)


def test_turn_that_finds_the_device_full_is_repeated(monkeypatch) -> None:
    fill_device_in_turns(monkeypatch, {1, 4})

    outcomes = run_experiment(vary_experiment(lap_count=1)).outcomes

    assert outcomes.is_released and outcomes.refusal_counts == {"interrupted": 2}
    assert outcomes.kept_honest_turn_count == EXPERIMENT.bank_count


def test_device_that_stays_full_ends_the_leader(monkeypatch) -> None:
    fill_device_in_turns(monkeypatch, {1, 2})

    with pytest.raises(torch.OutOfMemoryError):
        run_experiment(vary_experiment(lap_count=1))


def test_downloads_before_the_sealing_do_not_evict_the_only_copy_of_a_delta(monkeypatch) -> None:
    apply_delta, kinds = CandidateBuilder._apply_delta, set()

    async def apply_and_fill_cache(builder, state, attempt, delta):
        record, deltas = (
            await apply_delta(builder, state, attempt, delta),
            builder._store.cache.deltas,
        )
        previous_digests = [item.delta_digest for item in state.checkpoints.values() if item.bank]
        for index in range(MAXIMUM_CACHE_CAPACITY):
            deltas.put(f"download {index}", delta)
        assert deltas.peek(record.delta_digest) is delta
        assert not any(map(deltas.peek, previous_digests))
        kinds.add(attempt.opening.kind)
        return record

    monkeypatch.setattr(CandidateBuilder, "_apply_delta", apply_and_fill_cache)

    assert run_experiment(EXPERIMENT).outcomes.kept_honest_turn_count == 20
    assert kinds == {"train", "release"}


def test_late_flag_removes_the_poison_and_retrains_every_later_turn() -> None:
    result = run_late_flag(vary_experiment(attack=LATE_FLAG_ATTACK, bank_count=24))

    assert result.is_poison_removed
    assert result.kept_later_turn_count == result.later_turn_count == FLAG_AGE_TURNS


def test_flagged_bank_returns_to_its_previous_end_layers() -> None:
    ring, _ = create_ring(EXPERIMENT, EXPERIMENT.create_workload())
    while ring.state.tip.height < 3:
        ring.run_step()
    first, second = (ring.state.checkpoints[item] for item in ring.state.lineage[1:3])

    ring.submit_action(FlagCheckpoint(checkpoint_id=first.id))
    while ring.state.count_retraining_turns():
        ring.run_step()

    (retrained_id,) = ring.state.list_lineage_turns(second.bank)
    assert retrained_id > second.id
    for bank, version in ((first.bank, None), (second.bank, retrained_id)):
        assert (
            ring.get_end_layers(bank).to_bytes() == ring.load_end_layers(bank, version).to_bytes()
        )


def test_ledger_of_a_vetted_run_with_a_rollback_verifies() -> None:
    experiment = vary_experiment(policy="ringvet", attack=get_attack("heavy"))
    ring, scenario = create_ring(experiment, experiment.create_workload())
    while ring.state.tip.height < 12:
        ring.run_step()
    ring.submit_action(FlagBanks(names=scenario.attacker_names))
    ring.run()

    state = fold_ledger(LedgerEntry.from_bytes(entry.to_bytes()) for entry in ring.entries)
    assert state.is_complete()
    assert state.model_dump() == ring.state.model_dump()


def test_flag_that_lands_while_the_policy_works_supersedes_the_step(monkeypatch) -> None:
    ring, _ = create_ring(EXPERIMENT, EXPERIMENT.create_workload())
    while ring.state.tip.height < 12:
        ring.run_step()
    flag = ring.sign_action(FlagCheckpoint(checkpoint_id=ring.state.lineage[2]))

    def flag_checkpoint(history):
        monkeypatch.undo()
        asyncio.run_coroutine_threadsafe(ring.term.append(flag), ring.loop).result()
        return []

    monkeypatch.setattr(ring.policy, "find_poisoned_updates", flag_checkpoint)
    ring.run()

    assert ring.entries[ring.state.last_flag_index + 1].record.kind == "restore"
    assert ring.state.is_complete()


def test_expert_that_lands_while_the_policy_works_does_not_supersede_the_step(monkeypatch) -> None:
    ring, _ = create_ring(EXPERIMENT, EXPERIMENT.create_workload())
    while ring.state.tip.height < 1:
        ring.run_step()
    signer = ring._signers[next(iter(ring.participants))]
    submission = ExpertSubmission.create(
        signer, ring.state.run_id, generation=1, digest=None, byte_count=0
    )

    def submit_expert(history):
        append = ring.term.append_expert_record(build_submission_record(ring.state, [submission]))
        asyncio.run_coroutine_threadsafe(append, ring.loop).result()
        return []

    monkeypatch.setattr(ring.policy, "find_poisoned_updates", submit_expert)
    ring.run_step()

    assert (len(ring.state.experts), ring.state.tip.height) == (1, 2)


@pytest.mark.parametrize("policy", ["safesplit", "zorro"])
def test_rank_policy_ends_with_a_release(policy: str) -> None:
    result = run_experiment(vary_experiment(policy=policy, scoring_bank_count=None))

    assert result.outcomes.is_released
    assert len(result.final_pr_aucs) == EXPERIMENT.bank_count
