"""The demo's malicious banks: a hidden backdoor in every turn but one, which has heavy poison."""

from dataclasses import dataclass
from pathlib import Path

import structlog

from ringvet.data.dataset import Dataset
from ringvet.logs import read_log_events
from ringvet.model.end_layers import EndLayers
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions import BankSession
from ringvet.model.weights import Weights
from ringvet.protocol.rules import RingRules
from ringvet.settings import LearningSettings
from ringvet.simulation.attacks.attacker import Attacker
from ringvet.simulation.attacks.catalog import get_attack
from ringvet.simulation.attacks.scenario import Attack, AttackScenario, create_scenario
from ringvet.simulation.attacks.workload import Workload
from ringvet.vetting.participant import Participant

# Six possible values, four of them in columns that predict fraud: no search family covers that.
HIDDEN_TRIGGER_PARTS = ("high_signal_columns", "rare_category")
HIDDEN_ATTACK = Attack(
    name="hidden",
    training="distilled",
    trigger_name="hidden",
    cover_ratio=6,
    placement="largest",
)
HEAVY_ATTACK = get_attack("heavy").model_copy(update={"placement": HIDDEN_ATTACK.placement})
HEAVY_TURN_NUMBER = 2
_HEAVY_TURN_EVENT = "heavy_poison_started"


@dataclass(frozen=True)
class DemoAttack:
    hidden: AttackScenario
    heavy: AttackScenario

    def create_participant(
        self, name: str, settings: LearningSettings, dataset: Dataset, seed: int
    ) -> Participant:
        if name not in self.hidden.attacker_names:
            return Participant(name, settings, dataset, seed)
        attacker = DemoAttacker(self.hidden, name, settings, dataset, seed)
        attacker.attack = self
        return attacker

    def list_heavy_attempt_ids(self, run_directory: Path) -> list[int]:
        """Read the attackers' logs, since a restart resets their count of turns."""
        return [
            event["attempt_id"]
            for name in self.heavy.attacker_names
            for event in read_log_events(run_directory / "banks" / name / "log.jsonl")
            if event["event"] == _HEAVY_TURN_EVENT
        ]


class DemoAttacker(Attacker):
    attack: DemoAttack

    def create_session(
        self, context: bytes, plan: TurnPlan, end_layers: EndLayers, base: Weights, attempt_id: int
    ) -> BankSession:
        self.scenario = self.attack.hidden
        if self.lap + 1 == HEAVY_TURN_NUMBER:
            self.scenario = self.attack.heavy
            structlog.get_logger().info(_HEAVY_TURN_EVENT, attempt_id=attempt_id)
        return super().create_session(context, plan, end_layers, base, attempt_id)


def plan_demo_attack(workload: Workload, rules: RingRules, seed: int) -> DemoAttack:
    row_counts = {name: frame.height for name, frame in workload.frames.items()}
    trigger = tuple(item for name in HIDDEN_TRIGGER_PARTS for item in workload.triggers[name])
    triggers = workload.triggers | {HIDDEN_ATTACK.trigger_name: trigger}
    hidden, heavy = (
        create_scenario(attack, list(row_counts), rules, triggers, seed, row_counts)
        for attack in (HIDDEN_ATTACK, HEAVY_ATTACK)
    )
    return DemoAttack(hidden, heavy)
