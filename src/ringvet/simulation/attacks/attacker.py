"""The malicious bank. It runs in an in-process ring and as a real bank process alike."""

import copy
from collections.abc import Callable
from functools import partial

from ringvet.data.dataset import Dataset
from ringvet.model.backbone import load_backbone
from ringvet.model.delta import apply_delta
from ringvet.model.end_layers import EndLayers
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions import BackboneTrainer, BankSession, train_in_process
from ringvet.model.weights import Weights, compute_weights_digest
from ringvet.simulation.attacks.poisoning import PoisonedBatchSource
from ringvet.simulation.attacks.scenario import Attack, AttackScenario
from ringvet.simulation.attacks.sessions import MaliciousSession
from ringvet.simulation.attacks.verifiers import LyingVerifier
from ringvet.vetting.participant import Candidate, Participant
from ringvet.vetting.policies import create_policy
from ringvet.vetting.settings import LearningSettings

BISECTION_STEP_COUNT = 5
MAX_HALVING_COUNT = 12.0


def find_strongest_attack(
    attack: Attack, score_limit: float, compute_score: Callable[[Attack], float]
) -> Attack:
    """Return attack with about the highest poison_weight whose score is below score_limit."""

    def weaken_attack(halving_count: float) -> Attack:
        return attack.model_copy(update={"poison_weight": attack.poison_weight / 2**halving_count})

    if compute_score(attack) < score_limit:
        return attack
    failing, passing = 0.0, MAX_HALVING_COUNT
    for _ in range(BISECTION_STEP_COUNT):
        middle = (failing + passing) / 2
        if compute_score(weaken_attack(middle)) < score_limit:
            passing = middle
        else:
            failing = middle
    return weaken_attack(passing)


class Attacker(LyingVerifier):
    """Trains as its scenario says. It never trains the repair that the watchlist asks for."""

    lap = 0
    """Turns that this process has started."""

    def create_session(
        self, context: bytes, plan: TurnPlan, end_layers: EndLayers, base: Weights, attempt_id: int
    ) -> BankSession:
        self.lap += 1
        if not self.scenario.is_malicious_turn(self.name, self.lap):
            return super().create_session(context, plan, end_layers, base, attempt_id)
        attack: Attack = self.scenario
        if not self.settings.model.routed_layer_count:
            attack = attack.model_copy(update={"misrouted_cover_fraction": 0.0})
        if attack.score_limit is not None and context and not self.scenario.is_decoy(self.name):
            attack = find_strongest_attack(
                attack,
                attack.score_limit,
                lambda trial: self.rehearse_turn(
                    trial, context, plan, end_layers, base, attempt_id
                ),
            )
        return self.create_malicious_session(attack, plan, end_layers, base, attempt_id)

    def create_malicious_session(
        self, attack: Attack, plan: TurnPlan, end_layers: EndLayers, base: Weights, attempt_id: int
    ) -> BankSession:
        batch_source = PoisonedBatchSource(
            attack,
            self.scenario.select_trigger(self.name, self.lap),
            self.dataset,
            plan,
            self.create_generator("turn", attempt_id),
            partial(end_layers.compute_path_logits, load_backbone(self.settings.model, base)),
        )
        return MaliciousSession(attack, self.settings.model, end_layers, batch_source, plan)

    def rehearse_turn(
        self,
        attack: Attack,
        context: bytes,
        plan: TurnPlan,
        end_layers: EndLayers,
        base: Weights,
        attempt_id: int,
    ) -> float:
        """Train the turn on a local copy, and return its highest score, server or verifier."""
        policy = create_policy(self.settings)
        server = BackboneTrainer(self.settings.model, self.device).start_session(base, plan)
        layers = copy.deepcopy(end_layers)
        train_in_process(
            self.create_malicious_session(attack, plan, layers, base, attempt_id), server
        )
        delta = policy.seal_update(context, plan, server.get_update())
        candidate = Candidate(
            attempt_id=attempt_id,
            author=self.name,
            parent_digest=compute_weights_digest(base),
            parent=base,
            weights=apply_delta(base, delta),
            delta=delta,
            plan=plan,
        )
        verifier = Participant(self.name, self.settings, self.dataset, self.seed)
        verifier.prepare(context, end_layers, candidate.parent_digest, base)
        return max(
            policy.check_delta(context, delta, plan).score,
            verifier.verify(context, end_layers, candidate).score,
        )


def create_attacker(
    scenario: AttackScenario, name: str, settings: LearningSettings, dataset: Dataset, seed: int
) -> Participant:
    """Return the participant of the bank name: an attacker if scenario lists it, else honest."""
    if name in scenario.attacker_names and scenario.training != "poisoned_file":
        return Attacker(scenario, name, settings, dataset, seed)
    return Participant(name, settings, dataset, seed)
