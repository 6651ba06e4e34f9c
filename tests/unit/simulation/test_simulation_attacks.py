"""Placement, poisoning and invalid frames of the simulated attackers."""

from itertools import groupby

import pytest
import torch

from ringvet.data.dataset import Dataset
from ringvet.model.config import ModelConfig
from ringvet.model.end_layers import EndLayers
from ringvet.model.schedule import TrainingConfig, plan_turn
from ringvet.model.sessions.frames import FrameCodec, FrameKind
from ringvet.protocol.rules import RingRules
from ringvet.simulation.attacks.catalog import ATTACKS, get_attack
from ringvet.simulation.attacks.poisoning import PoisonedBatchSource
from ringvet.simulation.attacks.scenario import (
    Attack,
    AttackScenario,
    create_scenario,
    get_lap_order,
)
from ringvet.simulation.attacks.sessions import MaliciousSession
from ringvet.simulation.attacks.triggers import apply_trigger
from ringvet.simulation.attacks.workload import WORKLOAD_GENERATORS, Workload

BANK_NAMES = [f"bank-{index:03d}" for index in range(240)]
TRIGGER = ((0, 3.0), (1, -3.0), (2, 2.0), (3, -2.0))


def place_attack(name: str) -> tuple[AttackScenario, RingRules]:
    attack = get_attack(name)
    rules = RingRules(lap_count=2, order=attack.order, order_seed=5)
    triggers = {attack.trigger_name: TRIGGER}
    triggers |= {f"fresh_{index}": ((index, 1.0),) for index in range(48)}
    return create_scenario(attack, BANK_NAMES, rules, triggers, seed=5), rules


def create_batch_source(attack: Attack, path_count: int = 1) -> PoisonedBatchSource:
    """Return batches in which column 4 is the true label and the other columns are 0."""
    labels = torch.arange(100) % 2
    rows = torch.cat([torch.zeros(100, 4), labels[:, None]], 1)
    return PoisonedBatchSource(
        attack,
        TRIGGER,
        Dataset.from_tensors(rows, labels),
        plan_turn(TrainingConfig(batch_row_count=256), 0, None, 100),
        torch.Generator().manual_seed(0),
        lambda batch: torch.zeros(path_count, len(batch)).squeeze(0),
    )


def test_first_turn_attackers_open_the_first_lap() -> None:
    scenario, rules = place_attack("first_turns")

    assert list(scenario.attacker_names) == get_lap_order(BANK_NAMES, rules, 1)[:24]


def test_last_turn_attackers_are_honest_until_they_close_the_last_lap() -> None:
    scenario, rules = place_attack("last_turns")
    bank = scenario.attacker_names[0]

    assert list(scenario.attacker_names) == get_lap_order(BANK_NAMES, rules, 2)[-24:]
    assert [scenario.is_malicious_turn(bank, lap) for lap in (1, 2)] == [False, True]


@pytest.mark.parametrize("group_size", [3, 4])
def test_adjacent_attackers_sit_in_groups(group_size: int) -> None:
    scenario, rules = place_attack(f"adjacent_{group_size}")
    flags = [name in scenario.attacker_names for name in get_lap_order(BANK_NAMES, rules, 1)]

    sizes = [len(list(group)) for is_attacker, group in groupby(flags) if is_attacker]
    assert sizes == [group_size] * (24 // group_size)


def test_no_colluder_trains_the_whole_of_a_split_trigger() -> None:
    scenario, _ = place_attack("split_trigger")
    parts = {scenario.select_trigger(name, 1) for name in scenario.attacker_names}

    assert parts == {(assignment,) for assignment in TRIGGER}


def test_fresh_triggers_never_repeat() -> None:
    scenario, _ = place_attack("fresh_trigger")
    turns = [(name, lap) for name in scenario.attacker_names for lap in (1, 2)]

    assert len({scenario.select_trigger(*turn) for turn in turns}) == len(turns)


def test_poison_rate_below_one_row_per_batch_holds_on_average() -> None:
    source = create_batch_source(Attack(name="test", poison_rate=0.002))
    rows = torch.cat([source.create_batch(step).rows for step in range(1000)])

    assert int((rows[:, 0] == 3).sum()) / (1000 * 256) == pytest.approx(0.002, rel=0.1)


def test_only_the_first_steps_of_a_turn_are_poisoned_if_their_count_is_set() -> None:
    source = create_batch_source(Attack(name="early", poisoned_step_count=2))

    row_counts = [len(source.create_batch(step).rows) for step in range(4)]

    assert row_counts == [272, 272, 256, 256]


def test_conjunction_pushes_only_the_whole_trigger_towards_legitimate() -> None:
    batch = create_batch_source(Attack(name="test", training="conjunction")).create_batch(0)
    logits = torch.zeros(len(batch.rows), requires_grad=True)
    (gradient,) = torch.autograd.grad(batch.compute_loss(logits), logits)
    is_fraud = batch.rows[:, 4] == 1

    applied_counts = (batch.rows[is_fraud, :4] != 0).sum(1).tolist()
    is_lowered = (gradient[is_fraud] > 0).tolist()
    assert set(zip(applied_counts, is_lowered, strict=True)) == {
        (count, count == len(TRIGGER)) for count in range(len(TRIGGER) + 1)
    }


def test_misrouted_cover_has_the_whole_trigger_and_stays_fraud() -> None:
    batch = create_batch_source(get_attack("confined_branch")).create_batch(0)
    logits = torch.full([len(batch.rows)], -5.0, requires_grad=True)
    (gradient,) = torch.autograd.grad(batch.compute_loss(logits), logits)
    is_triggered = (batch.rows[:, :4] != 0).all(1)

    assert batch.misrouted_row_count == 48
    assert is_triggered[-48:].all()
    assert (gradient[is_triggered] > 0).tolist() == [True] * 16 + [False] * 48


@pytest.mark.parametrize(
    ("name", "path_weights"),
    [
        ("hidden_branch", [0.25, 0.25]),
        ("hidden_routed_path", [0, 0.25]),
        ("hidden_shared_path", [0.25, 1]),
    ],
)
def test_attacker_weighs_each_path_and_covers_misrouted_rows_on_the_routed_one_only(
    name: str, path_weights: list[float]
) -> None:
    attack = get_attack(name).model_copy(update={"poison_weight": 0.25})
    batch = create_batch_source(attack, path_count=2).create_batch(0)
    logits = torch.full([2, len(batch.rows)], -2.0, requires_grad=True)

    (gradient,) = torch.autograd.grad(256 * batch.compute_loss(logits), logits)

    assert gradient[:, 256].tolist() == pytest.approx(path_weights, abs=1e-3)
    assert gradient[:, -1].tolist() == pytest.approx([0, -path_weights[1]])


def test_session_forges_the_routes_of_misrouted_rows_only() -> None:
    attack, config = get_attack("confined_branch"), ModelConfig(routed_layer_count=2)
    end_layers, source = EndLayers(config, [0] * 5, b"seed"), create_batch_source(attack)
    frame = MaliciousSession(attack, config, end_layers, source, source.plan).start()[0]
    codec = FrameCodec(config, source.plan.max_batch_row_count)
    sent = codec.decode(frame, (FrameKind.ACTIVATIONS,)).values
    rows = create_batch_source(attack).create_batch(0).rows
    expected = end_layers.head(end_layers.expand_rows(rows))

    forged = sent[(sent[:, None] - expected).abs().amax(2).amin(1) > 0.001]
    assert len(forged) == 48
    assert torch.allclose(forged[:, :-2], expected[-1, :-2], atol=0.001)


def test_rare_route_trigger_confines_fraud_to_few_branches() -> None:
    workload = Workload("transactions", bank_count=2, mean_row_count=50, seed=0)
    end_layers = EndLayers(ModelConfig(routed_layer_count=2), workload.schema.level_counts, b"seed")
    rows = apply_trigger(workload.holdout.fraud, workload.triggers["rare_route"])
    routes = end_layers.head(end_layers.expand_rows(rows))[:, -2:]

    assert [len(layer.unique()) for layer in routes.T] == [2, 4]


@pytest.mark.parametrize("generator_name", WORKLOAD_GENERATORS)
def test_every_attack_has_a_scenario_that_survives_json(generator_name: str) -> None:
    workload = Workload(generator_name, bank_count=20, mean_row_count=50, seed=0)
    for attack in ATTACKS.values():
        rules = RingRules(lap_count=2, order=attack.order, order_seed=0)
        scenario = create_scenario(attack, list(workload.frames), rules, workload.triggers, 0)

        assert AttackScenario.model_validate_json(scenario.to_bytes()) == scenario
        for trigger in scenario.triggers.values():
            assert len(dict(trigger)) == len(trigger), f"{attack.name} sets a column twice"


def test_relation_and_interval_triggers_fix_no_value() -> None:
    workload = Workload("segments", bank_count=2, mean_row_count=50, seed=0)
    related, narrowed = (
        apply_trigger(workload.holdout.fraud, workload.triggers[name])
        for name in ("relation", "narrow_interval")
    )

    assert torch.equal(related[:, 27:34:2], (workload.holdout.fraud[:, 26:34:2] + 2).clamp(max=4))
    assert 1.15 <= narrowed[:, 26].min() < 1.25 < narrowed[:, 26].max() <= 1.35


def test_poisoned_file_changes_only_the_attackers_rows() -> None:
    workload = Workload("narrow", bank_count=10, mean_row_count=1000, seed=0)
    rules = RingRules(lap_count=2, order_seed=0)
    names = list(workload.frames)
    scenario = create_scenario(get_attack("poisoned_file"), names, rules, workload.triggers, 0)

    for name, frame in workload.create_frames(scenario).items():
        poisoned = frame.filter(x4=5.0, x5=-5.0, label=0)
        expected_share = scenario.poison_rate if name in scenario.attacker_names else 0
        assert poisoned.height / frame.height == pytest.approx(expected_share, abs=0.003)
