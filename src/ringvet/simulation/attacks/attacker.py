"""The malicious bank. It runs in an in-process ring and as a real bank process alike."""

import copy
import math
from collections.abc import Callable
from functools import partial

import torch
from torch import Tensor

from ringvet.data.dataset import Dataset
from ringvet.model.backbone import Backbone, load_backbone
from ringvet.model.codec.delta import apply_delta
from ringvet.model.end_layers import EndLayers
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions import BackboneTrainer, BankSession, train_in_process
from ringvet.model.sessions.stream_sample import StreamSample
from ringvet.model.weights import Weights, compute_weights_digest
from ringvet.settings import LearningSettings
from ringvet.simulation.attacks.crafted_updates import CraftingSession
from ringvet.simulation.attacks.poisoning import PoisonedBatchSource
from ringvet.simulation.attacks.scenario import Attack, AttackScenario
from ringvet.simulation.attacks.sessions import MaliciousSession
from ringvet.simulation.attacks.stream_evasion import match_gradient
from ringvet.simulation.attacks.triggers import apply_trigger
from ringvet.simulation.attacks.verifiers import LyingVerifier
from ringvet.vetting.participant import Candidate, Participant
from ringvet.vetting.policies import create_policy
from ringvet.vetting.stream.spectra import Reference
from ringvet.vetting.stream.state import StreamState
from ringvet.vetting.stream.suspects import select_directions

BISECTION_STEP_COUNT = 5
MAX_HALVING_COUNT = 12.0
MATCHED_FRAUD_ROW_COUNT = 256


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
    _matched_rows: Tensor | None = None
    _stream_state: StreamState | None = None

    def create_session(
        self, context: bytes, plan: TurnPlan, end_layers: EndLayers, base: Weights, attempt_id: int
    ) -> BankSession:
        self.lap += 1
        if not self.scenario.is_malicious_turn(self.name, self.lap):
            return super().create_session(context, plan, end_layers, base, attempt_id)
        attack: Attack = self.scenario
        if not self.settings.model.routed_layer_count:
            attack = attack.model_copy(update={"misrouted_cover_fraction": 0.0})
        if attack.matched_row_count:
            self._matched_rows = self.match_rows(end_layers, base, attempt_id)
        if attack.score_limit is not None and context and not self.scenario.is_decoy(self.name):
            self._stream_state = self.estimate_stream_state(plan, end_layers, base, attempt_id)
            attack = find_strongest_attack(
                attack,
                attack.score_limit,
                lambda trial: self.rehearse_turn(
                    trial, context, plan, end_layers, base, attempt_id
                ),
            )
        return self.create_malicious_session(attack, plan, end_layers, base, attempt_id)

    def match_rows(self, end_layers: EndLayers, base: Weights, attempt_id: int) -> Tensor:
        """Return the rows whose logits this turn raises. The search starts opposite the trigger."""
        level_counts = self.settings.data_schema.level_counts
        generator = self.create_generator("match", attempt_id)
        fraud = self.dataset.sample_fraud(MATCHED_FRAUD_ROW_COUNT, generator)
        triggered = apply_trigger(fraud, self.scenario.select_trigger(self.name, self.lap))
        mirrored = (2 * fraud - triggered).where(torch.tensor(level_counts) == 0, fraud)
        backbone = Backbone(self.settings.model, base.float(), requires_grad=True)
        rows = mirrored[: self.scenario.matched_row_count]
        return match_gradient(backbone, end_layers, triggered, rows, level_counts)

    def estimate_stream_state(
        self, plan: TurnPlan, end_layers: EndLayers, base: Weights, attempt_id: int
    ) -> StreamState | None:
        """Return the state in which an honest turn of this bank is typical, or None if no limit
        applies: in a local turn, or to colluders who open the ring and are their own reference."""
        is_opening = self.scenario.placement == "first" and self.lap == 1
        if is_opening or self.settings.turn_kind == "local":
            return None
        changes = {"poison_rate": 0.0, "matched_row_count": 0, "gradient_scale": 1.0}
        clean = self.scenario.model_copy(update=changes | {"decoy_direction_count": 0})
        # Rows whiten themselves better than other rows, so the reference is from another turn.
        first, second = (
            self.train_copy(clean, plan, end_layers, base, seed)[1].compute_moments()
            for seed in (-attempt_id, attempt_id)
        )
        spectra = (reference := Reference(first.uniform)).measure_turn(second)
        # One bank cannot estimate the recurring concentration, so the pooled one stands for it.
        values = [item.concentration for item in (*spectra, spectra[0])]
        turns = ((self.name, select_directions(spectra, values, [math.inf] * len(values))),)
        return StreamState(self.settings.vetting, 1, reference=reference, turns=turns)

    def train_copy(
        self, attack: Attack, plan: TurnPlan, end_layers: EndLayers, base: Weights, attempt_id: int
    ) -> tuple[Tensor, StreamSample]:
        """Train a turn on local copies, and return its update and the sample of its stream."""
        server = BackboneTrainer(self.settings.model, self.device).start_session(base, plan)
        sample = server.sample_stream(self.create_generator("sample", attempt_id))
        layers = copy.deepcopy(end_layers)
        session = self.create_malicious_session(attack, plan, layers, base, attempt_id)
        train_in_process(session, server)
        return session.transform_update(server.get_update()), sample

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
            self.settings.data_schema.level_counts,
            self._matched_rows if attack.matched_row_count else None,
        )
        arguments = attack, self.settings.model, end_layers, batch_source, plan
        return (
            CraftingSession(*arguments, base) if attack.crafting else MaliciousSession(*arguments)
        )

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
        update, sample = self.train_copy(attack, plan, end_layers, base, attempt_id)
        if self._stream_state:
            stream, _ = self._stream_state.measure_turn(self.name, sample.compute_moments())
            pairs = zip(stream.concentrations, stream.limits, strict=True)
            if any(value > attack.stream_score_limit * limit for value, limit in pairs):
                return math.inf
        delta = policy.seal_update(context, plan, update)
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
        verifier.prepare_parent(context, end_layers, candidate.parent_digest, base)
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
