"""The options that all machines share, and the ring that follows from them."""

import math
import random
from dataclasses import dataclass, replace
from pathlib import Path

from ringvet.bench.links import LinkConditions
from ringvet.consortium.settings import choose_default_settings, divide_batches, override_settings
from ringvet.errors import RingvetError
from ringvet.model.threads import MIN_THREADED_PARAMETER_COUNT
from ringvet.model.weights import count_parameters
from ringvet.protocol.document import Document
from ringvet.protocol.rules import RingRules
from ringvet.settings import LearningSettings
from ringvet.simulation.attacks.catalog import get_attack
from ringvet.simulation.attacks.scenario import AttackScenario, create_scenario, get_lap_order
from ringvet.simulation.attacks.workload import create_generator, create_triggers
from ringvet.simulation.generators.base import DEFAULT_FRAUD_RATE, BankProfile, DataGenerator

LINKS = {
    "loopback": LinkConditions(),
    "1gbit": LinkConditions(round_trip_seconds=0.03, bits_per_second=1e9),
    "100mbit": LinkConditions(round_trip_seconds=0.08, bits_per_second=1e8),
}
PORTS_PER_REPLICA = 3


class RingWorkload(Document):
    """The options of `ringvet bench ring`, which documents them."""

    model: str
    bank_count: int
    mean_row_count: int
    turn_count: int
    warmup_turn_count: int
    generator: str = "transactions"
    idle_row_count: int | None = None
    zipf_exponent: float = 0.7
    attack: str = "heavy"
    malicious_bank_count: int = 0
    link: str = "loopback"
    slow_bank_count: int = 0
    slow_megabits_per_second: float | None = None
    leader_failure_turn: int | None = None
    is_leader_frozen: bool = False
    replica_count: int = 3
    hosts: tuple[str, ...] = ("127.0.0.1",)
    port: int = 0
    """The first of the consecutive ports. 0 selects free loopback ports, for one machine."""
    device: str = "cpu"
    bank_device: str = "cpu"
    thread_count: int | None = None
    bank_thread_count: int | None = None
    seed: int = 0
    includes_unsplit: bool = False
    training_changes: dict[str, int | str] = {}  # noqa: RUF012
    model_changes: dict[str, int | str] = {}  # noqa: RUF012
    rule_changes: dict[str, int | str] = {}  # noqa: RUF012

    @property
    def replica_names(self) -> list[str]:
        return [f"replica-{index}" for index in range(self.replica_count)]

    @property
    def bank_machine_indexes(self) -> range:
        """Replicas have their machines to themselves if that leaves any for the banks."""
        count = len(self.hosts)
        return range(self.replica_count if count > self.replica_count else 0, count)


@dataclass(frozen=True)
class RingPlan:
    """Every machine computes the same plan from the workload."""

    workload: RingWorkload
    generator: DataGenerator
    profiles: dict[str, BankProfile]
    settings: LearningSettings
    rules: RingRules
    scenario: AttackScenario
    slow_banks: frozenset[str]

    def list_replicas(self, machine_index: int) -> list[str]:
        return self.workload.replica_names[machine_index :: len(self.workload.hosts)]

    def list_banks(self, machine_index: int) -> list[str]:
        if machine_index not in (indexes := self.workload.bank_machine_indexes):
            return []
        return list(self.profiles)[indexes.index(machine_index) :: len(indexes)]

    def get_link(self, bank: str) -> LinkConditions:
        """Return what the emulator adds to the network between bank and the replicas."""
        link, rate = LINKS[self.workload.link], self.workload.slow_megabits_per_second
        if bank not in self.slow_banks:
            return link
        return replace(link, bits_per_second=1e6 * rate) if rate else LINKS["100mbit"]

    def choose_thread_counts(self, machine_index: int, core_count: int) -> tuple[int | None, ...]:
        """Return the threads of a replica and of a bank. None is a deployment's default."""
        workload, bank_count = self.workload, len(self.list_banks(machine_index))
        replica_threads = bank_threads = None
        if bank_count and count_parameters(self.settings.model) >= MIN_THREADED_PARAMETER_COUNT:
            # Only the trainer and its committee work, but two of them often share a machine.
            mean_active_count = (self.rules.committee_size + 1) / len(workload.bank_machine_indexes)
            active_count = min(bank_count, max(2, math.ceil(mean_active_count)))
            bank_threads = max(1, core_count // active_count)
            replica_threads = max(1, core_count // (2 if workload.device == "cpu" else 4))
        return (
            workload.thread_count or replica_threads,
            workload.bank_thread_count or workload.thread_count or bank_threads,
        )


def plan_ring(workload: RingWorkload, settings_path: Path | None = None) -> RingPlan:
    """Return an open-ended ring with a deployment's defaults, except that its order is seeded."""
    _validate_workload(workload)
    generator, seed = create_generator(workload.generator, workload.seed), workload.seed
    sizes = workload.bank_count, workload.mean_row_count
    profiles = {
        profile.name: profile
        for profile in generator.create_profiles(*sizes, zipf_exponent=workload.zipf_exponent)
    }
    row_counts = {name: profile.row_count for name, profile in profiles.items()}
    fraction = workload.malicious_bank_count / workload.bank_count
    attack = get_attack(workload.attack).model_copy(update={"attacker_fraction": fraction})
    settings, rules = choose_default_settings(
        generator.schema, workload.model, list(row_counts.values()), None
    )
    model = settings.model.model_copy(update=workload.model_changes)
    training = divide_batches(settings.training.model_copy(update=workload.training_changes), model)
    training = training.model_copy(update=workload.training_changes)
    settings = settings.model_copy(update={"training": training, "model": model})
    order = {"lap_count": None, "order": attack.order, "order_seed": seed}
    rules = rules.model_copy(update=order | workload.rule_changes)
    if settings_path:
        settings, rules = override_settings(settings, rules, settings_path)
    names, triggers = list(profiles), create_triggers(generator)
    scenario = create_scenario(attack, names, rules, triggers, seed, row_counts)
    for name in scenario.attacker_names:  # A bank without fraud rows has none to poison with.
        profiles[name] = replace(profiles[name], fraud_rate=DEFAULT_FRAUD_RATE)
    lap_order = get_lap_order(names, rules, 1)
    active_count = workload.warmup_turn_count + workload.turn_count + 2 * rules.committee_size
    for name in lap_order[active_count:] if workload.idle_row_count else ():
        profiles[name] = replace(profiles[name], row_count=workload.idle_row_count or 0)
    slow_banks = _choose_slow_banks(workload, lap_order, scenario)
    return RingPlan(workload, generator, profiles, settings, rules, scenario, slow_banks)


def _choose_slow_banks(
    workload: RingWorkload, lap_order: list[str], scenario: AttackScenario
) -> frozenset[str]:
    """Return random banks. The first is an honest one that trains amid the measured turns."""
    middle_index = min(workload.warmup_turn_count + workload.turn_count // 2, len(lap_order) - 1)
    candidates = lap_order[middle_index:] + lap_order[::-1]
    first = next(name for name in candidates if name not in scenario.attacker_names)
    names = random.Random(f"slow banks {workload.seed}").sample(lap_order, len(lap_order))
    return frozenset(sorted(names, key=lambda name: name != first)[: workload.slow_bank_count])


def _validate_workload(workload: RingWorkload) -> None:
    if 2 * workload.malicious_bank_count >= workload.bank_count:
        raise RingvetError(f"--malicious-banks must be under half of --banks {workload.bank_count}")
    if workload.is_leader_frozen and not workload.leader_failure_turn:
        raise RingvetError("--freeze-leader needs --kill-leader-turn")
    if (turn := workload.leader_failure_turn) and (
        turn >= workload.turn_count or workload.replica_count < 3
    ):
        raise RingvetError(
            f"--kill-leader-turn {turn} needs more than {turn} --turns and at least 3 --replicas"
        )
