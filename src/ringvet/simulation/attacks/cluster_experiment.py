"""An experiment on real replica and bank processes, measured like an in-process one."""

import tempfile
from collections.abc import Mapping
from functools import partial
from pathlib import Path

from ringvet.data.dataset import Dataset
from ringvet.model.backbone import load_backbone
from ringvet.model.end_layers import EndLayers
from ringvet.model.export import load_model
from ringvet.model.weights import (
    Weights,
    compute_weights_digest,
    count_parameters,
    deserialize_weights,
    serialize_weights,
)
from ringvet.protocol.ledger import LedgerEntry, fold_ledger
from ringvet.protocol.records import AttemptKind
from ringvet.protocol.state import Checkpoint
from ringvet.simulation.attacks.attacker import create_attacker
from ringvet.simulation.attacks.experiment import (
    MEASURING_BANK_COUNT,
    Experiment,
    ExperimentResult,
    list_honest_banks,
)
from ringvet.simulation.attacks.measurement import HoldoutRows, ReleaseMeasurement, measure_model
from ringvet.simulation.attacks.outcomes import summarize_turns
from ringvet.simulation.attacks.scenario import AttackScenario, Trigger
from ringvet.simulation.cluster import ClusterSpec
from ringvet.simulation.planning import choose_replica_count
from ringvet.simulation.run import RunError, run_simulation
from ringvet.storage.files import write_atomically
from ringvet.vetting.evidence import Report
from ringvet.vetting.participant import Participant
from ringvet.vetting.settings import LearningSettings

BACKBONE_FILE = "backbone"


class RecordingParticipant(Participant):
    """An honest bank that saves each model it audits, since only the last release is exported."""

    audit_directory: Path

    def audit(self, context: bytes, end_layers: EndLayers, weights: Weights) -> Report:
        directory = self.audit_directory / compute_weights_digest(weights)
        directory.mkdir(parents=True, exist_ok=True)
        write_atomically(directory / BACKBONE_FILE, serialize_weights(weights))
        write_atomically(directory / f"{self.name}.safetensors", end_layers.to_bytes())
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


def measure_recorded_release(
    audit_directory: Path,
    release: Checkpoint,
    settings: LearningSettings,
    holdout: HoldoutRows,
    triggers: Mapping[str, Trigger],
) -> ReleaseMeasurement:
    """Measure release through the end layers with which honest banks audited it."""
    directory, config = audit_directory / release.digest, settings.model
    data = (directory / BACKBONE_FILE).read_bytes()
    backbone = load_backbone(config, deserialize_weights(data, count_parameters(config)))
    end_layers = EndLayers(config, settings.data_schema.level_counts, b"")
    banks = {}
    for path in sorted(directory.glob("*.safetensors"))[:MEASURING_BANK_COUNT]:
        end_layers.load_bytes(path.read_bytes())
        banks[path.stem] = measure_model(partial(end_layers, backbone), holdout, triggers)
    return ReleaseMeasurement(turn_count=release.height, banks=banks)


def run_cluster_experiment(experiment: Experiment) -> ExperimentResult:
    """Run experiment on a local cluster in a temporary directory."""
    workload = experiment.create_workload()
    settings, rules, scenario = experiment.configure_ring(workload)
    with tempfile.TemporaryDirectory(prefix="ringvet-defence-") as temporary:
        directory = Path(temporary)
        audit_directory, ledger_path = directory / "audits", directory / "ledger.jsonl"
        spec = ClusterSpec(
            workload.write_files(directory / "data", scenario),
            settings,
            rules,
            choose_replica_count(),
            experiment.seed,
            create_participant=partial(create_participant, scenario, audit_directory),
        )
        failure = None
        try:
            run_simulation(directory, spec)
        except RunError as error:
            failure = error
        lines = ledger_path.read_bytes().splitlines() if ledger_path.exists() else []
        entries = list(map(LedgerEntry.from_bytes, lines))
        # A ring that paused itself is a result. Any other failure is not.
        if failure and not (entries and entries[-1].record.type == "ring_paused"):
            raise failure
        state = fold_ledger(entries)
        releases = [
            measure_recorded_release(
                audit_directory, checkpoint, settings, workload.holdout, scenario.triggers
            )
            for checkpoint in state.checkpoints.values()
            if checkpoint.kind is AttemptKind.RELEASE
        ]
        models = {
            name: load_model(directory / "banks" / name / "model")
            for name in ([] if failure else list_honest_banks(workload, scenario))
        }
    return ExperimentResult(
        experiment=experiment,
        outcomes=summarize_turns(entries, state, scenario),
        releases=tuple(releases),
        final_pr_aucs={
            name: measure_model(model.compute_logits, workload.holdout, {}).pr_auc
            for name, model in models.items()
        },
        elapsed_seconds=entries[-1].unix_seconds - entries[0].unix_seconds,
    )
