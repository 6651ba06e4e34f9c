"""Trains a ring on real replica and bank processes, and loads the banks' exports."""

import tempfile
from dataclasses import replace
from functools import partial
from pathlib import Path

from ringvet.bank.experts.training_jobs import create_honest_expert
from ringvet.data.dataset import Dataset
from ringvet.model.end_layers import EndLayers
from ringvet.model.export import load_model
from ringvet.model.scoring import ScoringModel, create_backbone
from ringvet.model.weights import (
    Weights,
    compute_weights_digest,
    count_parameters,
    deserialize_weights,
    serialize_weights,
)
from ringvet.protocol.ledger import LedgerEntry, fold_ledger
from ringvet.protocol.records import AttemptKind
from ringvet.protocol.state import Checkpoint, RingState
from ringvet.settings import LearningSettings
from ringvet.simulation.attacks.attacker import create_attacker
from ringvet.simulation.attacks.expert_cache import ExpertCache
from ringvet.simulation.attacks.malicious_experts import ExpertContext, create_malicious_expert
from ringvet.simulation.attacks.scenario import AttackScenario
from ringvet.simulation.attacks.trained_run import Release, RunPlan, TrainedRun
from ringvet.simulation.cluster import ClusterSpec
from ringvet.simulation.planning import choose_replica_count
from ringvet.simulation.run import RunError, run_simulation
from ringvet.storage.files import write_atomically
from ringvet.vetting.evidence import Report
from ringvet.vetting.participant import Participant

AUDIT_DIRECTORY = "audits"


class RecordingParticipant(Participant):
    """An honest bank that saves each backbone it audits, since only the last one is exported."""

    audit_directory: Path

    def audit(self, context: bytes, end_layers: EndLayers, weights: Weights) -> Report:
        path = self.audit_directory / compute_weights_digest(weights)
        write_atomically(path, serialize_weights(weights))
        return super().audit(context, end_layers, weights)


def create_participant(
    scenario: AttackScenario,
    audit_directory: Path,
    name: str,
    settings: LearningSettings,
    dataset: Dataset,
    seed: int,
) -> Participant:
    if name in scenario.attacker_names:
        return create_attacker(scenario, name, settings, dataset, seed)
    participant = RecordingParticipant(name, settings, dataset, seed)
    participant.audit_directory = audit_directory
    return participant


def create_expert(
    scenario: AttackScenario,
    name: str,
    settings: LearningSettings,
    dataset: Dataset,
    previous: bytes | None,
    cache_directory: Path | None = None,
) -> bytes | None:
    """With scenario bound, this is a ClusterSpec's create_expert."""

    def train_expert(rows: Dataset) -> bytes | None:
        if cache_directory and previous is None:
            return ExpertCache(settings, 0, cache_directory).train_expert(rows)
        return create_honest_expert(name, settings, rows, previous)

    if name not in scenario.attacker_names:
        return train_expert(dataset)
    context = ExpertContext(name, scenario, settings, dataset, train_expert, {})
    return create_malicious_expert(context)


def run_on_cluster(plan: RunPlan) -> TrainedRun:
    """Run plan in a temporary directory. The final release is that of the banks' exports."""
    with tempfile.TemporaryDirectory(prefix="ringvet-bench-") as temporary:
        directory, scenario = Path(temporary), plan.scenario
        spec = ClusterSpec(
            plan.data.write_bank_files(directory / "data", scenario),
            plan.settings,
            plan.rules,
            choose_replica_count(),
            plan.seed,
            create_participant=partial(create_participant, scenario, directory / AUDIT_DIRECTORY),
            create_expert=partial(create_expert, scenario),
        )
        failure = None
        try:
            run_simulation(directory, spec)
        except RunError as error:
            failure = error
        ledger_path = directory / "ledger.jsonl"
        lines = ledger_path.read_bytes().splitlines() if ledger_path.exists() else []
        entries = list(map(LedgerEntry.from_bytes, lines))
        # A ring that paused itself is a result without exports. Any other failure is no result.
        if failure and not (entries and entries[-1].record.type == "ring_paused"):
            raise failure
        state = fold_ledger(entries)
        if failure:
            return TrainedRun(plan, entries, state, [], {})
        exports = {
            name: load_model(directory / "banks" / name / "model") for name in plan.scoring_banks
        }
        releases = [
            _load_release(directory, plan.settings, state, checkpoint, exports)
            for checkpoint in state.checkpoints.values()
            if checkpoint.kind is AttemptKind.RELEASE
        ]
    ensembles = {name: item.ensemble for name, item in exports.items()}
    backbones = {name: replace(item, ensemble=None) for name, item in exports.items()}
    releases[-1] = replace(releases[-1], backbones=backbones, exported_ensembles=ensembles)
    local_models = {name: item.local_model for name, item in ensembles.items() if item}
    return TrainedRun(plan, entries, state, releases, local_models)


def _load_release(
    directory: Path,
    settings: LearningSettings,
    state: RingState,
    checkpoint: Checkpoint,
    exports: dict[str, ScoringModel],
) -> Release:
    """Return a release with the experts that it lists, through the exported end layers."""
    data, config = (directory / AUDIT_DIRECTORY / checkpoint.digest).read_bytes(), settings.model
    backbone = create_backbone(config, deserialize_weights(data, count_parameters(config)))
    paths = {path.name: path for path in (directory / "replicas").rglob("*")}
    digests = sorted(state.list_experts(checkpoint.id).items())
    return Release(
        checkpoint.height,
        {
            name: replace(export, backbone=backbone, ensemble=None)
            for name, export in exports.items()
        },
        {author: paths[digest].read_bytes() for author, digest in digests},
    )
