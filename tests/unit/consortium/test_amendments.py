"""Which amendments an operator can make, and what a bank takes from a ring that it distrusts."""

import asyncio

import pytest
from typer import BadParameter

from ringvet.bank.amendments import (
    exposes_added_columns,
    give_consent,
)
from ringvet.cli.amendments import parse_assignments
from ringvet.consortium.amendable_keys import KEY_RULES, list_values
from ringvet.consortium.amendable_ranges import KEY_RANGES
from ringvet.consortium.amendments import check_amendment, describe_amendment, plan_amendment
from ringvet.consortium.bank_settings import (
    AdoptedSettings,
    constrain_settings,
    get_adopted_path,
    list_terms,
    list_unshared_keys,
    load_bank_settings,
    store_adopted_settings,
)
from ringvet.data.schema import CategoricalColumn, NumericColumn
from ringvet.data.schema_growth import collapse_schema, grow_schema
from ringvet.errors import RingvetError
from ringvet.model.schedule import TrainingConfig, is_plan_permitted, plan_turn, restrict_plan
from ringvet.protocol.amendments.rules import apply_enactment, find_enactment
from ringvet.protocol.rules import RingRules
from ringvet.settings import LearningSettings
from tests.support.bank_rows import SCHEMA, SETTINGS, StoredBank
from tests.support.ring_driver import RingDriver

AMOUNT, AGE, SHOP, *TIMES = SCHEMA.columns
RISK = NumericColumn(name="risk")


def replace_columns(*columns):
    return SCHEMA.model_copy(update={"columns": columns})


def replace_shop(**fields):
    return replace_columns(AMOUNT, AGE, SHOP.model_copy(update=fields), *TIMES)


def create_ring(**changes):
    ring = RingDriver(4)
    ring.state.settings = SETTINGS.model_copy(update=changes).model_dump_json()
    return ring


def propose(ring, values=None, schema=None):
    ring.append(ring.build_command(plan_amendment(ring.state, schema, values)))


def enact(ring, values=None, schema=None):
    """Act as a leader that does not wait for consent."""
    if values or schema:
        propose(ring, values, schema)
    ring.state.amendments.consent_indexes.update(dict.fromkeys(ring.banks, ring.state.length))
    apply_enactment(ring.state, find_enactment(ring.state))
    return LearningSettings.model_validate_json(ring.state.settings)


def test_every_key_of_the_rules_and_settings_is_classified():
    assert list_values(SETTINGS, RingRules()).keys() == KEY_RULES.keys(), (
        "add each new key to KEY_RULES in consortium/amendable_keys.py"
    )


def test_every_amendable_number_has_a_range_that_contains_its_default():
    values = list_values(SETTINGS, RingRules())
    keys = {
        key
        for key, value in values.items()
        if type(value) in (int, float) and not KEY_RULES[key].fixed_reason
    }
    bounded_by_type = {"vetting.audit_row_count", *(key for key in keys if "ensemble." in key)}

    assert keys - bounded_by_type == KEY_RANGES.keys(), "see consortium/amendable_ranges.py"
    assert not [key for key, (low, high) in KEY_RANGES.items() if not low <= values[key] <= high]


def test_charter_value_outside_its_range_may_stay_or_approach_it():
    state = create_ring(training=TrainingConfig(min_step_count=4)).state

    for values in ({"training.damping": 0.5}, {"training.min_step_count": 8}):
        assert plan_amendment(state, None, values).changes
    with pytest.raises(RingvetError, match="min_step_count = 3 is outside"):
        plan_amendment(state, None, {"training.min_step_count": 3})


def test_bank_without_consent_does_not_share_a_shorter_split_turn():
    ring = create_ring()
    settings = enact(ring, {"training.min_step_count": 16, "training.row_noise": 0})

    unconsenting, consenting = (
        constrain_settings(SETTINGS, settings, terms) for terms in ({}, list_terms(settings))
    )

    assert list_unshared_keys(unconsenting, ring.state.settings) == ["training.min_step_count"]
    assert not list_unshared_keys(consenting, ring.state.settings)


def test_consent_warns_when_an_added_column_first_enters_split_turns():
    ring = create_ring(turn_kind="local")
    local = AdoptedSettings(
        ring_digest="", settings=enact(ring, schema=replace_columns(*SCHEMA.columns, RISK))
    )
    assert not exposes_added_columns(local, ring.state)
    propose(ring, {"turn_kind": "split"})
    assert exposes_added_columns(local, ring.state)

    split = AdoptedSettings(ring_digest="", settings=enact(ring))

    assert not exposes_added_columns(split, ring.state)
    assert exposes_added_columns(AdoptedSettings(ring_digest="", settings=SETTINGS), ring.state)


@pytest.mark.parametrize(
    ("values", "turn_kind", "consent"),
    [
        ({"training.damping": 0.5, "rules.committee_size": 5}, "split", "none"),
        ({"ensemble.epsilon": 4}, "split", "none"),
        ({"training.row_noise": 0.1}, "split", "each"),
        ({"training.fraud_pool_row_count": 10}, "local", "each"),
        ({"training.min_step_count": 32}, "split", "all"),
        ({"training.min_step_count": 32}, "local", "all"),
        ({"training.backbone_learning_rate": 0.001}, "split", "all"),
        ({"training.max_step_count": 512}, "split", "all"),
        ({"turn_kind": "split"}, "local", "all"),
    ],
)
def test_consent_follows_from_what_a_bank_would_reveal(values, turn_kind, consent):
    assert plan_amendment(create_ring(turn_kind=turn_kind).state, None, values).consent == consent


@pytest.mark.parametrize(
    ("values", "cause"),
    [
        ({"policy": "none"}, "never trains without vetting"),
        ({"model.width": 128}, "have that shape"),
        ({"rules.lap_count": 3}, "set-laps"),
        ({"vetting.held_out_fraction": 0.2}, "rows that trained them"),
        ({"training.dampng": 0.5}, "Did you mean training.damping"),
        ({"training.damping": 2}, "training.damping"),
        ({"training.damping": float("nan")}, "training.damping"),
        ({"ensemble.epsilon": 9}, "ensemble.epsilon"),
        ({"vetting.loss_floor": 1e-9}, "range of an amendment, 0.1 to 2"),
        ({"turn_kind": "local", "training.min_step_count": 1}, "16 to 16384"),
        ({"training.batch_row_count": 2}, "batch_row_count = 2 is outside"),
        ({"training.micro_batch_count": 64}, "micro_batch_count = 2 must be at least 32"),
        ({"training.pass_count": 1e308}, "pass_count = .* is outside"),
        ({"rules.committee_size": 1}, "committee_size = 1 is outside"),
        ({"rules.standby_count": 10**30}, "standby_count = .* is outside"),
        ({"vetting.repair_weight": 0}, "repair_weight = 0.0 is outside"),
        ({"vetting.audit_miss_rate": 1}, "audit_miss_rate = 1.0 is outside"),
    ],
)
def test_refused_value_names_its_cause(values, cause):
    with pytest.raises(RingvetError, match=cause):
        plan_amendment(create_ring().state, None, values)


@pytest.mark.parametrize(
    ("schema", "cause"),
    [
        (replace_columns(AMOUNT, SHOP, *TIMES), 'column "age" is removed'),
        (replace_columns(AGE, AMOUNT, SHOP, *TIMES), 'column "age" is moved before "amount"'),
        (replace_columns(AMOUNT, NumericColumn(name="age"), SHOP, *TIMES), "center changes"),
        (replace_columns(AMOUNT, CategoricalColumn(name="age"), SHOP, *TIMES), "kind changes"),
        (replace_shop(levels=("a", "b")), 'level "c" is removed'),
        (replace_shop(levels=("b", "a", "c")), 'level "b" is moved'),
        (replace_shop(levels=("a", "b", "c", "null")), "already read as a missing value"),
        (replace_shop(bucket_count=8), "bucket_count changes"),
        (SCHEMA.model_copy(update={"label": "other"}), "label changes"),
    ],
)
def test_schema_that_does_more_than_add_is_refused(schema, cause):
    with pytest.raises(RingvetError, match=cause):
        plan_amendment(create_ring().state, schema)


def test_schema_grows_in_several_amendments_and_a_repetition_changes_nothing():
    ring = create_ring()
    enact(ring, schema=replace_shop(levels=("a", "b", "c", "d")))
    shop = SHOP.model_copy(update={"levels": ("a", "b", "c", "d", "e")})
    target = replace_columns(AMOUNT, AGE, shop, *TIMES, RISK)
    amendment = plan_amendment(ring.state, target)
    assert describe_amendment(ring.state, amendment) == [
        "add to column 'shop' the levels 'e' (needs consent)",
        "add the numeric column 'risk' (needs consent)",
    ]

    schema = enact(ring, schema=target).data_schema

    assert schema.level_counts[:5] == SCHEMA.level_counts
    assert collapse_schema(schema) == target
    assert not plan_amendment(ring.state, target).columns
    with pytest.raises(RingvetError, match="invalid value"):
        check_amendment(ring.state, amendment)


def test_bank_keeps_fixed_and_revealing_values_against_a_dishonest_ring():
    tables = SETTINGS.model_dump()
    tables["training"] |= {"row_noise": 0, "fraud_pool_row_count": 1, "damping": 0.3}
    tables["vetting"] |= {"held_out_fraction": 0, "max_exception_rule_count": 0}
    rescaled = replace_columns(AMOUNT, AGE.model_copy(update={"scale": 0.01}), SHOP, *TIMES)
    tables |= {"policy": "none", "turn_kind": "local", "data_schema": rescaled}
    ring = LearningSettings.model_validate(tables)

    settings = constrain_settings(SETTINGS, ring, {})

    assert settings == SETTINGS.model_copy(update={"training": TrainingConfig(damping=0.3)})
    accepted = constrain_settings(SETTINGS, ring, list_terms(ring))
    assert (accepted.policy, accepted.data_schema) == ("ringvet", SCHEMA)
    assert (accepted.turn_kind, accepted.training.row_noise) == ("local", 0)


def test_consent_to_one_column_does_not_cover_another_in_its_position():
    offered, swapped = (
        SETTINGS.model_copy(
            update={"data_schema": grow_schema(SCHEMA, replace_columns(*SCHEMA.columns, column))}
        )
        for column in (RISK, NumericColumn(name="salary"))
    )
    own = constrain_settings(SETTINGS, offered, list_terms(offered))

    assert own.data_schema.optional_source_names == ("risk",)
    assert constrain_settings(own, offered, {}) == own
    assert not constrain_settings(
        own, swapped, list_terms(offered)
    ).data_schema.optional_source_names


def test_bank_without_consent_trains_the_leaders_plan_within_its_own_limits():
    own = TrainingConfig(noise_per_feature=0.01)
    ring = TrainingConfig(fraud_pool_row_count=1, fraud_fraction=0.5)
    plan = plan_turn(ring, turn_index=0, planned_turn_count=None, row_count=1000)

    assert not is_plan_permitted(own, plan)
    assert is_plan_permitted(own, restrict_plan(own, plan))


def test_values_of_the_command_line_are_read_as_toml_or_text():
    values = parse_assignments(["training.damping=0.5", "turn_kind = local", "a=true"])
    assert values == {"training.damping": 0.5, "turn_kind": "local", "a": True}
    for assignments in (["training.damping"], ["a=1", "a=2"]):
        with pytest.raises(BadParameter):
            parse_assignments(assignments)


def test_damaged_file_of_adopted_settings_counts_as_lost(tmp_path):
    config = StoredBank(tmp_path).config
    config.state_directory.mkdir()
    amended = SETTINGS.model_copy(update={"training": TrainingConfig(row_noise=0.5)})
    store_adopted_settings(config, AdoptedSettings(ring_digest="", settings=amended))
    assert load_bank_settings(config) == amended

    path = get_adopted_path(config)
    path.write_bytes(path.read_bytes().replace(b'"row_noise":0.5', b'"row_noise":0.0'))

    assert load_bank_settings(config) == SETTINGS


def test_bank_can_accept_the_charter_after_a_recovery_has_undone_every_amendment(tmp_path):
    config = StoredBank(tmp_path).config
    config.state_directory.mkdir()
    amended = SETTINGS.model_copy(update={"turn_kind": "local"})
    store_adopted_settings(config, AdoptedSettings(ring_digest="", settings=amended))

    asyncio.run(give_consent(config, None, create_ring().state))

    assert load_bank_settings(config) == SETTINGS
