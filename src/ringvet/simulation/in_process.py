"""A whole ring in one process, for experiments on vetting and model quality.

It runs the product's policy, participants, training sessions, delta codec and state transitions.
It leaves out the network, disks, signatures and timeouts, so every verdict arrives in time.
"""

from collections.abc import Callable, Mapping, Sequence
from functools import partial

from ringvet.model.delta import Delta, apply_delta, combine_deltas, encode_delta
from ringvet.model.end_layers import EndLayers
from ringvet.model.schedule import TurnPlan, plan_turn
from ringvet.model.sessions import BackboneTrainer, InvalidFrameError, train_in_process
from ringvet.model.weights import Weights, compute_weights_digest, create_initial_weights
from ringvet.protocol import decisions, records
from ringvet.protocol.document import compute_digest
from ringvet.protocol.order import select_verifiers
from ringvet.protocol.records import AttemptKind, RefusalReason
from ringvet.protocol.rules import RingRules
from ringvet.protocol.state import Attempt, Checkpoint
from ringvet.protocol.statements import Receipt, Verdict
from ringvet.protocol.voting import Outcome
from ringvet.simulation.in_process_ledger import REPLICA_NAME, InProcessLedger
from ringvet.vetting.evidence import Report
from ringvet.vetting.participant import Candidate, Participant
from ringvet.vetting.policies import create_policy
from ringvet.vetting.policy import WindowEntry
from ringvet.vetting.settings import LearningSettings


class InProcessRing:
    """Trains participants in ring order, which is their order in the mapping if it is fixed."""

    def __init__(
        self,
        settings: LearningSettings,
        rules: RingRules,
        participants: Mapping[str, Participant],
        seed: int,
    ) -> None:
        self.settings, self.participants, self.seed = settings, participants, seed
        self.policy = create_policy(settings)
        self.trainer = BackboneTrainer(settings.model, "cpu")
        self.weights = {0: create_initial_weights(settings.model, seed)}
        self.deltas: dict[int, Delta] = {}
        self.end_layers: dict[int, EndLayers] = {}
        """The end layers that each attempt trained."""
        self.initial_end_layers = self.create_end_layers()
        digest = compute_weights_digest(self.weights[0])
        self.ledger = InProcessLedger(rules, list(participants), digest, seed)
        self.state = self.ledger.state

    def create_end_layers(self) -> EndLayers:
        seed = bytes.fromhex(compute_digest(f"end layers {self.seed}".encode()))
        return EndLayers(self.settings.model, self.settings.data_schema.level_counts, seed)

    def get_end_layers(self, bank: str) -> EndLayers:
        """Return the version of bank's end layers that is in step with the lineage."""
        attempt_ids = self.state.list_lineage_turns(bank)
        return self.end_layers[attempt_ids[0]] if attempt_ids else self.initial_end_layers

    def run(self, on_release: Callable[[Checkpoint], None] = lambda release: None) -> None:
        """Run until the tip is released or the extra turns are spent."""
        release = None
        while self.run_attempt():
            if self.state.release is not None and self.state.release is not release:
                on_release(release := self.state.release)

    def run_attempt(self) -> bool:
        """Decide the attempt that is due. Return False if the run is over."""
        state = self.state
        self.ledger.plan_laps()
        if state.is_complete():
            return False
        history, is_final = self.ledger.get_history(), not state.is_scheduled(state.slots[0])
        if required := decisions.find_required_attempt(state):
            self.run_required_attempt(*required)
        elif poisoned_ids := set(self.policy.find_poisoned_updates(history)) & set(state.lineage):
            self.ledger.flag_checkpoints(sorted(poisoned_ids))
        elif (
            decisions.is_release_due(state)
            and (coefficients := self.policy.plan_release(history, is_final)) is not None
        ):
            self.run_release(coefficients)
        elif is_final and state.extra_turn_count >= state.rules.max_extra_turns:
            return False
        else:
            self.run_turn()
        return True

    def open_attempt(self, kind: AttemptKind, parent_id: int, **fields: object) -> Attempt:
        context = self.policy.build_context(self.ledger.get_history())
        return self.ledger.open_attempt(kind, parent_id, context, fields)

    def run_turn(self) -> None:
        slot, history = self.state.slots[0], self.ledger.get_history()
        participant = self.participants[slot.bank]
        plan = plan_turn(
            self.settings.training,
            history.turn_index,
            history.planned_turn_count,
            participant.dataset.row_count,
        )
        attempt = self.open_attempt(
            AttemptKind.TRAIN,
            self.state.tip.id,
            bank=slot.bank,
            lap=slot.lap,
            plan=plan.model_dump_json(),
        )
        context, base = attempt.opening.context, self.weights[self.state.tip.id]
        end_layers = self.end_layers[attempt.id] = self.create_end_layers()
        end_layers.load_state_dict(self.get_end_layers(slot.bank).state_dict())
        server = self.trainer.start_session(base, plan)
        try:
            train_in_process(
                participant.create_session(context, plan, end_layers, base, attempt.id), server
            )
        except InvalidFrameError as error:
            reason = RefusalReason(error.reason)
            self.ledger.append(records.AttemptRefused(attempt_id=attempt.id, reason=reason))
            return
        finally:
            participant.release_memory()
        delta = self.policy.seal_update(context, plan, server.get_update())
        self.vet_delta(attempt, delta, server.row_count)

    def run_release(self, coefficients: Mapping[int, float]) -> None:
        terms = [(factor, self.deltas[item]) for item, factor in coefficients.items()]
        delta = combine_deltas(terms) if terms else self.create_zero_delta()
        self.vet_delta(self.open_attempt(AttemptKind.RELEASE, self.state.tip.id), delta)

    def run_required_attempt(self, kind: AttemptKind, source: Checkpoint | None) -> None:
        if source is None:
            self.vet_delta(self.open_attempt(kind, self.state.tip.id), self.create_zero_delta())
            return
        parent_id = source.parent_id if kind is AttemptKind.REVIEW else self.state.tip.id
        assert parent_id is not None
        attempt = self.open_attempt(
            kind, parent_id, bank=source.bank, source_id=source.id, plan=source.plan
        )
        self.vet_delta(attempt, self.deltas[source.id])

    def create_zero_delta(self) -> Delta:
        return encode_delta(self.weights[0].new_zeros(len(self.weights[0])).float())

    def vet_delta(self, attempt: Attempt, delta: Delta, row_count: int = 0) -> None:
        """Seal parent + delta as the candidate of attempt, check it, vote on it and decide."""
        opening = attempt.opening
        parent = self.weights[opening.parent_id]
        weights = self.weights[attempt.id] = apply_delta(parent, delta)
        self.deltas[attempt.id] = delta
        self.ledger.seal_candidate(attempt, compute_weights_digest(weights), row_count)
        plan = TurnPlan.model_validate_json(opening.plan) if opening.plan else None
        check = Report.from_score(0.0)
        if opening.kind in (AttemptKind.TRAIN, AttemptKind.REPLAY):
            check = self.policy.check_delta(opening.context, delta, plan)
        receipts = (self.ledger.create_attestation(Receipt, REPLICA_NAME, check),)
        candidate = Candidate(
            attempt_id=attempt.id,
            author=opening.bank,
            parent_digest=self.state.checkpoints[opening.parent_id].digest,
            parent=parent,
            weights=weights,
            delta=delta,
            plan=plan,
        )
        verdicts = self.collect_verdicts(attempt, candidate)
        passed = decisions.decide_vote(self.state, attempt, verdicts) is Outcome.PASSED
        if opening.kind is AttemptKind.REVIEW:
            self.ledger.append(
                records.ReviewConcluded(
                    attempt_id=attempt.id, confirmed=not passed, verdicts=verdicts
                )
            )
        elif passed and check.passed:
            self.accept_candidate(attempt, verdicts, receipts)
        else:
            self.ledger.refuse_candidate(attempt, verdicts, receipts)

    def collect_verdicts(self, attempt: Attempt, candidate: Candidate) -> tuple[Verdict, ...]:
        """Return the committee's verdicts, and a panel's if the attempt needs one."""
        panel_seed = compute_digest(f"panel {attempt.id} of {self.seed}".encode())
        is_panel_only = attempt.opening.kind in decisions.PANEL_KINDS
        verdicts: dict[str, Verdict] = {}
        for seed in (panel_seed,) if is_panel_only else (None, panel_seed):
            names = select_verifiers(self.state, attempt.opening.bank, (), seed)
            self.ledger.append(
                records.VerifiersSelected(attempt_id=attempt.id, verifiers=names, panel_seed=seed)
            )
            for name in names:
                if name not in verdicts:
                    report = self.score_candidate(name, attempt, candidate)
                    verdicts[name] = self.ledger.create_attestation(Verdict, name, report)
            outcome = decisions.decide_vote(self.state, attempt, verdicts.values())
            if outcome is not Outcome.CONTESTED:
                break
        upcoming = {slot.bank for slot in self.state.slots[: self.state.rules.committee_size]}
        for name in set(verdicts) - upcoming:
            self.participants[name].release_memory()
        return tuple(verdicts.values())

    def score_candidate(self, bank: str, attempt: Attempt, candidate: Candidate) -> Report:
        participant, context = self.participants[bank], attempt.opening.context
        end_layers = self.get_end_layers(bank)
        if attempt.opening.kind is AttemptKind.RESTORE:
            return Report.from_score(0.0)
        if attempt.opening.kind is AttemptKind.RELEASE:
            return participant.audit(context, end_layers, candidate.weights)
        if bank in attempt.committee:
            participant.prepare(context, end_layers, candidate.parent_digest, candidate.parent)
        return participant.verify(context, end_layers, candidate)

    def accept_candidate(
        self, attempt: Attempt, verdicts: Sequence[Verdict], receipts: Sequence[Receipt]
    ) -> None:
        anomaly = decisions.compute_anomaly(attempt, verdicts, receipts)
        selection = None
        if attempt.opening.bank:
            parent_ids = {
                item: self.state.checkpoints[item].parent_id for item in self.state.window
            }
            parent_ids[attempt.id] = attempt.opening.parent_id
            load: Callable[[int], Weights] = self.weights.__getitem__
            selection = self.policy.select_base(
                [
                    WindowEntry(item, partial(load, item), partial(load, parent_id or 0))
                    for item, parent_id in parent_ids.items()
                ]
            )
        base_id, pruned_id = selection or decisions.rank_window(self.state, attempt, anomaly)
        self.ledger.append(
            records.CheckpointAccepted(
                attempt_id=attempt.id,
                anomaly=anomaly,
                verdicts=tuple(verdicts),
                receipts=tuple(receipts),
                base_id=base_id,
                pruned_id=pruned_id,
            )
        )
