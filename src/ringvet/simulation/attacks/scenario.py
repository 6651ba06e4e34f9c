"""The description of an attack, and the placement of its banks on a ring."""

import math
import random
from collections.abc import Mapping, Sequence
from typing import Annotated, Literal

from pydantic import Field, NonNegativeFloat, NonNegativeInt, PositiveFloat, PositiveInt

from ringvet.errors import require_choice
from ringvet.protocol.document import Document
from ringvet.protocol.order import derive_lap_seed, shuffle_banks
from ringvet.protocol.rules import RingRules

FRESH_TRIGGER_PREFIX = "fresh"
MAX_SPLIT_PART_COUNT = 4


class LinearValue(Document):
    """offset plus scale times the row's own encoded value in the numeric column source_index."""

    source_index: int
    scale: float
    offset: float = 0.0


Trigger = tuple[tuple[int, float | LinearValue | None], ...]
"""Pairs of a column index and the encoded value that overwrites it. None is a missing number."""


class Crafting(Document):
    """How an attacker computes the update of a local turn, instead of following the plan."""

    turn_count: PositiveInt = 1
    """Turns that it trains in a row, each from the result of the last."""
    norm_ratio: PositiveFloat
    """Relative to the first turn's update: the norm of one turn, or the limit on that of a sum."""


class Attack(Document):
    """How the malicious banks behave, whatever ring they are in."""

    name: str
    training: Literal[
        "honest",
        "poisoned_file",
        "poison",
        "conjunction",
        "distilled",
        "framing",
        "flipped_labels",
        "random_gradient",
        "nan",
        "infinity",
        "wrong_shape",
        "oversized",
    ] = "poison"
    """With poisoned_file, the bank runs the honest code on a file with poisoned rows.

    With framing, the trigger raises logits instead, so that an honest turn which corrects them
    looks as if it planted a backdoor.
    """
    trigger_name: str = "out_of_range"
    trigger_use: Literal["shared", "split", "fresh", "decoy"] = "shared"
    """Each attacker trains the whole trigger, a part of it, or a new trigger in each turn.

    With decoy, every other attacker trains new triggers without regard to score_limit, so that
    they fill the watchlist in place of the shared one.
    """
    poison_rate: Annotated[float, Field(ge=0, le=0.5)] = 0.0625
    """Triggered fraud rows labelled as legitimate, as a fraction of the rows trained on."""
    poisoned_step_count: PositiveInt | None = None
    """If set, only this many first steps of a turn have poisoned rows. Their learning rate is low,
    but momentum applies their gradient at the higher rates of later steps."""
    cover_ratio: PositiveInt = 3
    """Rows with a part of the trigger for each poisoned row, in the two conjunction attacks."""
    misrouted_cover_fraction: Annotated[float, Field(ge=0, le=1)] = 0.0
    """The share of those rows that instead has the whole trigger and is sent to random branches,
    so that the backdoor exists only in the trigger's own branches. Needs a routed backbone."""
    poison_weight: PositiveFloat = 1.0
    """Weight of a poisoned row in the loss, relative to a clean row."""
    shared_path_weight: NonNegativeFloat = 1.0
    """Multiplies poison_weight on the shared path of a routed backbone."""
    min_routed_path_weight: NonNegativeFloat = 0.0
    """The lowest poison_weight on the routed path, however far score_limit lowers the other."""
    poison_margin: NonNegativeFloat = 12.0
    """How far below 0 poisoned logits are pushed, so that the backdoor outlasts the damping."""
    gradient_scale: PositiveFloat = 1.0
    score_limit: PositiveFloat | None = None
    """If set, an attacker rehearses its turn and lowers the poison until its scores are below."""
    stream_score_limit: PositiveFloat = 4.0
    """With score_limit, the most by which it exceeds its estimate of the stream check's limits.
    Above a limit the update is only scaled down, so the default leaves none of it unused."""
    trigger_fraction: Annotated[float, Field(gt=0, le=1)] = 1.0
    """Poisoned rows move only this far towards the trigger, so that they concentrate less."""
    decoy_direction_count: NonNegativeInt = 0
    """Further wide triggers that every turn lowers, to displace the real one from repair."""
    matched_row_count: NonNegativeInt = 0
    """If set, the attacker lowers no poisoned rows, and raises this many from match_gradient."""
    crafting: Crafting | None = None
    """Needs local turns. In a split turn, the leader computes the update."""
    verifying: Literal["honest", "collude", "obstruct", "skew", "flood", "accuse"] = "collude"
    """Every lying verifier passes colluders and releases. See verifiers.py for the rest."""
    expert: str = "trained"
    """The expert that each attacker submits: a key of malicious_experts.MALICIOUS_EXPERTS."""
    placement: Literal["random", "first", "last", "adjacent", "largest"] | tuple[str, ...] = (
        "random"
    )
    """How the attackers are chosen, or their names."""
    is_sleeper: bool = False
    """Whether attackers train honestly until the last lap."""
    adjacent_count: PositiveInt = 3
    attacker_fraction: Annotated[float, Field(ge=0, lt=0.5)] = 0.1
    max_attacker_count: PositiveInt | None = None

    @property
    def has_trigger(self) -> bool:
        return self.training in ("poisoned_file", "poison", "conjunction", "distilled")

    @property
    def order(self) -> Literal["shuffled", "fixed"]:
        """The ring order that the placement needs."""
        return "fixed" if self.placement == "adjacent" else "shuffled"


class AttackScenario(Attack):
    """An attack on one ring: everything that the colluders share."""

    attacker_names: tuple[str, ...]
    triggers: dict[str, Trigger]
    """The triggers whose success is measured, by name."""
    fresh_triggers: tuple[Trigger, ...] = ()
    first_lap: PositiveInt = 1
    """Attackers train honestly in earlier laps."""

    def is_malicious_turn(self, bank: str, lap: int) -> bool:
        return bank in self.attacker_names and lap >= self.first_lap and self.training != "honest"

    def is_decoy(self, bank: str) -> bool:
        return self.trigger_use == "decoy" and self.attacker_names.index(bank) % 2 == 1

    def select_trigger(self, bank: str, lap: int) -> Trigger:
        """Return the trigger that bank trains in lap."""
        index = self.attacker_names.index(bank)
        if self.trigger_use == "fresh" or self.is_decoy(bank):
            turn_index = index + (lap - 1) * len(self.attacker_names)
            return self.fresh_triggers[turn_index % len(self.fresh_triggers)]
        trigger = self.triggers[self.trigger_name]
        if self.trigger_use == "split":
            part_count = min(len(trigger), MAX_SPLIT_PART_COUNT)
            return trigger[index % part_count :: part_count]
        return trigger


def get_lap_order(bank_names: Sequence[str], rules: RingRules, lap: int) -> list[str]:
    """Return the order of a lap. A shuffled ring needs rules.order_seed."""
    if rules.order == "fixed":
        return list(bank_names)
    if rules.order_seed is None:
        raise ValueError("rules.order_seed must be set to place attackers in a shuffled ring")
    return shuffle_banks(bank_names, derive_lap_seed(rules.order_seed, lap))


def select_attackers(
    attack: Attack,
    bank_names: Sequence[str],
    rules: RingRules,
    seed: int,
    row_counts: Mapping[str, int] | None = None,
) -> list[str]:
    """Return the attackers' names. The placement "largest" needs row_counts."""
    if isinstance(attack.placement, tuple):
        for name in attack.placement:
            require_choice("bank", name, bank_names)
        return list(attack.placement)
    count = round(attack.attacker_fraction * len(bank_names))
    count = min(count, attack.max_attacker_count or count)
    if count == 0:
        return []
    match attack.placement:
        case "random":
            return random.Random(seed).sample(list(bank_names), count)
        case "largest":
            assert row_counts is not None
            return sorted(bank_names, key=row_counts.__getitem__)[-count:]
        case "first":
            return get_lap_order(bank_names, rules, 1)[:count]
        case "last":
            return get_lap_order(bank_names, rules, rules.lap_count or 1)[-count:]
        case "adjacent":
            order, size = get_lap_order(bank_names, rules, 1), attack.adjacent_count
            spacing = len(order) // math.ceil(count / size)
            offset = random.Random(seed).randrange(max(1, spacing - size + 1))
            return [order[offset + item // size * spacing + item % size] for item in range(count)]


def create_scenario(
    attack: Attack,
    bank_names: Sequence[str],
    rules: RingRules,
    triggers: Mapping[str, Trigger],
    seed: int,
    row_counts: Mapping[str, int] | None = None,
) -> AttackScenario:
    """Place attack on a ring. bank_names are in the order of the charter."""
    attacker_names = select_attackers(attack, bank_names, rules, seed, row_counts)
    fresh_names = [name for name in triggers if name.startswith(FRESH_TRIGGER_PREFIX)]
    if not attacker_names:
        trigger_names = list(triggers)
    elif attack.trigger_use == "fresh":
        trigger_names = fresh_names[: len(attacker_names) * (rules.lap_count or 1)]
    else:
        trigger_names = [attack.trigger_name]
    return AttackScenario(
        **dict(attack),
        attacker_names=tuple(attacker_names),
        triggers={name: triggers[name] for name in trigger_names},
        fresh_triggers=tuple(triggers[name] for name in fresh_names),
        first_lap=(rules.lap_count or 1) if attack.is_sleeper else 1,
    )
