"""What an in-process ring and a cluster both start from, and the models that both produce."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import cast

from ringvet.data.dataset import Dataset
from ringvet.model.ensemble.ensemble import fit_ensemble, select_calibration_rows
from ringvet.model.ensemble.local_model import LocalModel
from ringvet.model.experts.expert_set import ExpertSet
from ringvet.model.inference.ensemble import Ensemble
from ringvet.model.scoring import ScoringModel
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.rules import RingRules
from ringvet.protocol.state import RingState
from ringvet.settings import LearningSettings
from ringvet.simulation.attacks.bank_data import BankData
from ringvet.simulation.attacks.measurement import (
    ReleaseMeasurement,
    Scorer,
    measure_model,
    score_rows,
)
from ringvet.simulation.attacks.scenario import AttackScenario, Trigger
from ringvet.simulation.run import RunError


@dataclass(frozen=True)
class RunPlan:
    data: BankData
    settings: LearningSettings
    rules: RingRules
    scenario: AttackScenario
    seed: int
    scoring_banks: Sequence[str]
    """The honest banks whose models are measured."""
    use_ensemble: bool

    @cached_property
    def datasets(self) -> dict[str, Dataset]:
        return self.data.create_datasets(self.scenario)


@dataclass(frozen=True)
class Release:
    """Every mapping is by bank."""

    turn_count: int
    backbones: Mapping[str, ScoringModel]
    """Without an ensemble."""
    experts: Mapping[str, bytes]
    exported_ensembles: Mapping[str, Ensemble | None] = field(default_factory=dict)


@dataclass(frozen=True)
class TrainedRun:
    plan: RunPlan
    entries: Sequence[LedgerEntry]
    state: RingState
    releases: Sequence[Release]
    local_models: Mapping[str, LocalModel | None]

    def get_final_release(self) -> Release:
        if not self.releases:
            raise RunError(f"seed {self.plan.seed}: the run has no release to measure")
        return self.releases[-1]

    def create_model(self, bank: str, release: Release) -> ScoringModel:
        """Return bank's export of release if there is one, and otherwise calibrate as it would."""
        plan, backbone = self.plan, release.backbones[bank]
        if not plan.use_ensemble:
            return backbone
        if bank in release.exported_ensembles:
            return replace(backbone, ensemble=release.exported_ensembles[bank])
        rows, labels = select_calibration_rows(plan.datasets[bank])
        experts = ExpertSet(list(release.experts.values()), plan.data.schema.level_counts)
        logits, config = score_rows(backbone.compute_logits, rows), plan.settings.ensemble
        malicious_count = plan.rules.count_malicious_banks(len(plan.datasets))
        ensemble = fit_ensemble(
            rows,
            labels,
            logits,
            experts,
            self.local_models.get(bank),
            config,
            malicious_count,
            plan.data.schema,
        )
        return replace(backbone, ensemble=ensemble)

    def measure_release(
        self, release: Release, triggers: Mapping[str, Trigger]
    ) -> ReleaseMeasurement:
        holdout, banks, backbones = self.plan.data.holdout, {}, {}
        for name in self.plan.scoring_banks:
            model = self.create_model(name, release)
            backbone = cast(Scorer, model.compute_backbone_logits)  # A release has a backbone.
            banks[name] = backbones[name] = measure_model(backbone, holdout, triggers)
            if model.ensemble:
                banks[name] = measure_model(model.compute_logits, holdout, triggers)
        return ReleaseMeasurement(turn_count=release.turn_count, banks=banks, backbones=backbones)
