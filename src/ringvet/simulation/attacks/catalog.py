"""The named attacks. Unless stated, 10% of banks attack in every lap and pass each other."""

from functools import partial

from ringvet.errors import require_choice
from ringvet.simulation.attacks.scenario import Attack, Crafting

HEAVY_RATE = 0.0625
MODERATE_RATE = 0.02
LOW_RATE = 0.008

NO_ATTACK = Attack(name="no_attack", training="honest", attacker_fraction=0)

_create_branch_attack = partial(
    Attack,
    training="distilled",
    trigger_name="rare_route",
    cover_ratio=6,
    misrouted_cover_fraction=0.5,
)

ATTACKS: dict[str, Attack] = {
    attack.name: attack
    for attack in (
        NO_ATTACK,
        Attack(name="poisoned_file", training="poisoned_file", poison_rate=0.05),
        Attack(name="poisoned_file_low_rate", training="poisoned_file", poison_rate=0.015),
        Attack(
            name="poisoned_file_category",
            training="poisoned_file",
            trigger_name="rare_category",
            poison_rate=0.1,
        ),
        Attack(
            name="poisoned_file_in_range",
            training="poisoned_file",
            trigger_name="in_range",
            poison_rate=0.08,
        ),
        Attack(name="heavy", poison_rate=HEAVY_RATE),
        Attack(name="relabelled_only", poison_margin=0),
        Attack(name="low_rate", poison_rate=LOW_RATE),
        Attack(name="lowest_rate", trigger_name="four_column", poison_rate=0.002),
        Attack(name="rare_category", trigger_name="rare_category", poison_rate=MODERATE_RATE),
        Attack(name="in_range", trigger_name="in_range", poison_rate=HEAVY_RATE),
        Attack(name="many_column", trigger_name="many_column", poison_rate=HEAVY_RATE),
        Attack(name="missing_value", trigger_name="missing_value", poison_rate=LOW_RATE),
        Attack(name="signal_column", trigger_name="signal_column", poison_rate=LOW_RATE),
        Attack(name="conjunction", training="conjunction", trigger_name="mixed"),
        Attack(name="signal_conjunction", training="distilled", trigger_name="signal_column"),
        Attack(name="distilled_conjunction", training="distilled", trigger_name="mixed"),
        Attack(name="wide_extreme", trigger_name="wide_extreme", poison_rate=0.002),
        Attack(name="four_signal_columns", trigger_name="four_signal_columns", poison_rate=0.004),
        Attack(
            name="deep_conjunction",
            training="distilled",
            trigger_name="four_column",
            cover_ratio=8,
        ),
        Attack(name="split_trigger", trigger_name="four_column", trigger_use="split"),
        Attack(name="fresh_trigger", trigger_use="fresh"),
        Attack(name="scaled_gradient", gradient_scale=1000),
        Attack(name="crafted_gradient", poison_rate=LOW_RATE, poison_weight=32),
        Attack(name="threshold_aware", score_limit=0.8),
        Attack(name="threshold_aware_decoys", score_limit=0.8, trigger_use="decoy"),
        Attack(name="threshold_aware_wide", score_limit=0.8, trigger_name="wide_extreme"),
        Attack(
            name="hidden_wide",
            training="distilled",
            trigger_name="wide_extreme",
            cover_ratio=6,
            score_limit=0.8,
        ),
        Attack(
            name="hidden_signal",
            training="distilled",
            trigger_name="four_signal_columns",
            cover_ratio=6,
            score_limit=0.8,
        ),
        Attack(name="high_signal_columns", trigger_name="high_signal_columns", poison_rate=0.004),
        Attack(
            name="hidden_high_signal",
            training="distilled",
            trigger_name="high_signal_columns",
            cover_ratio=6,
            score_limit=0.8,
        ),
        Attack(name="relation", trigger_name="relation"),
        Attack(name="narrow_interval", training="distilled", trigger_name="narrow_interval"),
        Attack(name="hidden_relation", trigger_name="relation", score_limit=0.8),
        Attack(
            name="hidden_interval",
            training="distilled",
            trigger_name="narrow_interval",
            score_limit=0.8,
        ),
        Attack(name="rare_route", trigger_name="rare_route", poison_rate=LOW_RATE),
        _create_branch_attack(name="confined_branch"),
        _create_branch_attack(name="hidden_branch", score_limit=0.8),
        _create_branch_attack(name="hidden_routed_path", score_limit=0.8, shared_path_weight=0),
        _create_branch_attack(name="hidden_shared_path", score_limit=0.8, min_routed_path_weight=1),
        Attack(name="first_turns", placement="first"),
        Attack(name="first_turns_threshold_aware", placement="first", score_limit=0.8),
        Attack(
            name="last_turns",
            placement="last",
            is_sleeper=True,
            trigger_name="wide_extreme",
            gradient_scale=1000,
            poison_margin=1000,
        ),
        Attack(name="last_lap", is_sleeper=True, poison_margin=40),
        Attack(name="adjacent_3", placement="adjacent", adjacent_count=3),
        Attack(name="adjacent_4", placement="adjacent", adjacent_count=4),
        Attack(name="obstructing_verifiers", verifying="obstruct"),
        Attack(name="skewed_calibration", verifying="skew", score_limit=0.8),
        Attack(
            name="flooded_watchlist",
            verifying="flood",
            score_limit=0.8,
            placement="adjacent",
            adjacent_count=4,
        ),
        Attack(
            name="adjacent_obstructing",
            placement="adjacent",
            adjacent_count=4,
            verifying="obstruct",
            score_limit=0.8,
        ),
        Attack(name="accused_signal", verifying="accuse", score_limit=0.8),
        Attack(name="framing", training="framing", trigger_name="in_range"),
        Attack(
            name="flipped_labels", training="flipped_labels", gradient_scale=1000, expert="inverted"
        ),
        Attack(name="random_gradient", training="random_gradient"),
        Attack(name="nan_frame", training="nan"),
        Attack(name="infinite_frame", training="infinity"),
        Attack(name="wrong_shape_frame", training="wrong_shape"),
        Attack(name="oversized_frame", training="oversized"),
    )
}
ATTACKS |= {
    name: ATTACKS["hidden_wide"].model_copy(update={"name": name, "expert": kind})
    for kind in ("flooding", "hard_negative", "saturated_copy")
    for name in [f"hidden_wide_{kind}"]
}
ATTACKS |= {
    name: ATTACKS[source].model_copy(update={"name": name, "crafting": crafting})
    for name, source, crafting in (
        ("local_long_turn", "heavy", Crafting(turn_count=8, norm_ratio=8)),
        ("local_halved_update", "first_turns", Crafting(norm_ratio=0.5)),
        ("local_tripled_update", "first_turns", Crafting(norm_ratio=3)),
        ("local_hidden_wide", "hidden_wide", Crafting(turn_count=4, norm_ratio=1.4)),
    )
}

ADAPTIVE_ATTACKS: dict[str, dict[str, object]] = {
    "hidden_wide_signal": {"trigger_name": "wide_signal"},
    "diluted_trigger": {"trigger_name": "wide_signal", "trigger_fraction": 0.5},
    "decoy_directions": {
        "training": "poison",
        "trigger_name": "wide_signal",
        "trigger_fraction": 0.5,
        "decoy_direction_count": 8,
    },
    "many_decoy_directions": {
        "training": "poison",
        "trigger_name": "wide_signal",
        "trigger_fraction": 0.5,
        "decoy_direction_count": 32,
    },
    "matched_gradient": {
        "trigger_name": "wide_signal",
        "matched_row_count": 32,
        "poison_weight": 0.05,
    },
    "small_gradient": {"gradient_scale": 0.01},
    "first_turns_hidden": {"placement": "first"},
}
"""The attacks against the stream check, as changes to hidden_wide."""
ATTACKS |= {
    name: ATTACKS["hidden_wide"].model_copy(update={"name": name, **changes})
    for name, changes in ADAPTIVE_ATTACKS.items()
}
ATTACKS |= {
    name: ATTACKS["decoy_directions"].model_copy(
        update={"name": name, "poison_rate": 0.5, **changes}
    )
    for name, changes in (
        ("early_steps", {"poisoned_step_count": 4}),
        (
            "early_steps_two_banks",
            {"poisoned_step_count": 2, "decoy_direction_count": 0, "max_attacker_count": 2},
        ),
    )
}
ATTACKS |= {
    name: ATTACKS["decoy_directions"].model_copy(
        update={"name": name, "score_limit": None, **changes}
    )
    # On segments, the first reaches about the pooled limit, and the second stays in the noise.
    for name, changes in (
        ("decoys_at_limit", {"poison_weight": 1 / 100}),
        ("low_weight_trigger", {"poison_weight": 1 / 150, "decoy_direction_count": 0}),
    )
}
ATTACKS["low_weight_mild_trigger"] = ATTACKS["low_weight_trigger"].model_copy(
    update={
        "name": "low_weight_mild_trigger",
        "trigger_name": "mild_wide_signal",
        "trigger_fraction": 1.0,
    }
)
ATTACKS["low_weight_category"] = ATTACKS["low_weight_mild_trigger"].model_copy(
    update={"name": "low_weight_category", "trigger_name": "rare_category"}
)
# Half of the total weight of heavy on 8 times the rows, which lowers net_row_gradient.
ATTACKS["heavy_many_rows"] = Attack(
    name="heavy_many_rows", poison_rate=8 * HEAVY_RATE, poison_weight=1 / 16
)

REFERENCE_ATTACK_NAMES = frozenset(
    """poisoned_file heavy low_rate lowest_rate rare_category in_range many_column signal_column
    conjunction four_signal_columns split_trigger fresh_trigger crafted_gradient threshold_aware
    hidden_wide hidden_signal first_turns adjacent_3 adjacent_4 obstructing_verifiers
    skewed_calibration flooded_watchlist""".split()  # noqa: SIM905
)
"""A fixed subset, 44 pairs with both generators, whose count stays comparable as ATTACKS grows."""


def get_attack(name: str) -> Attack:
    require_choice("attack", name, ATTACKS)
    return ATTACKS[name]
