"""The cost in PR-AUC and the remaining leakage of each level of row noise."""

import copy
import itertools
import statistics
from collections.abc import Sequence

import torch
from torch import Tensor

from ringvet.bench import privacy_bank
from ringvet.bench.plain_ring import create_scorer, train_plain_ring
from ringvet.bench.privacy_inversion import attack_values
from ringvet.bench.privacy_replica import (
    RecordingSession,
    Transcript,
    attack_features,
    attack_labels,
)
from ringvet.bench.quality import create_honest_ring
from ringvet.bench.quality_data import load_quality_data
from ringvet.bench.tables import format_number, format_table
from ringvet.data.dataset import Dataset, RowTransform, encode_frame
from ringvet.errors import RingvetError
from ringvet.model.codec.delta import apply_delta, encode_delta
from ringvet.model.metrics import compute_pr_auc
from ringvet.model.privacy import RowNoise
from ringvet.model.schedule import TrainingConfig, plan_turn
from ringvet.model.sessions import BackboneTrainer, train_in_process
from ringvet.model.weights import Weights
from ringvet.protocol.document import Document
from ringvet.simulation.attacks.experiment import Experiment
from ringvet.simulation.planning import plan_learning
from ringvet.vetting.participant import Candidate

VICTIM_COUNT = 3
"""The banks with the most fraud rows train on half of their rows. The rest are the control."""
AUXILIARY_ROW_COUNT = 8192
VERDICT_COUNT = 32

ROW_NOISE_LEVELS = (0.0, TrainingConfig().row_noise, 0.1, 0.5)


class PrivacyResult(Document):
    case: Experiment
    row_noise: float
    measures: dict[str, float]


class SplitWorkload:
    """A data set's banks, where each victim's rows are split into members and non-members."""

    def __init__(self, case: Experiment) -> None:
        data = load_quality_data(case)
        self.schema, self.prevalence = data.schema, data.prevalence
        self.test_rows, self.test_labels = encode_frame(data.test_frame, self.schema)
        self.is_numeric = torch.tensor(self.schema.level_counts) == 0
        frames = sorted(
            data.frames.values(), key=lambda frame: -int(frame[self.schema.label].sum())
        )
        banks = [encode_frame(frame, self.schema) for frame in frames]
        if len(banks) <= VICTIM_COUNT or not self.is_numeric.any():
            raise RingvetError(
                f'--data "{case.data_name}" has {len(banks)} banks and '
                f"{int(self.is_numeric.sum())} numeric columns; the attacks need "
                f"{VICTIM_COUNT + 1} banks and 1 numeric column"
            )
        self.members = [(rows[::2], labels[::2]) for rows, labels in banks[:VICTIM_COUNT]]
        self.non_members = [(rows[1::2], labels[1::2]) for rows, labels in banks[:VICTIM_COUNT]]
        others = banks[VICTIM_COUNT:]
        self.datasets = [Dataset.from_tensors(*bank) for bank in (*self.members, *others)]
        self._auxiliary = Dataset.from_tensors(*map(torch.cat, zip(*others, strict=True)))

    def sample_auxiliary_rows(self, fraud_row_count: int, legitimate_row_count: int) -> Tensor:
        """Return shuffled rows of banks that are not victims."""
        generator = torch.Generator().manual_seed(0)
        fraud = self._auxiliary.sample_fraud(fraud_row_count, generator)
        rows = torch.cat(
            [fraud, self._auxiliary.sample_legitimate(legitimate_row_count, generator)]
        )
        return rows[torch.randperm(len(rows), generator=generator)]


def create_unkeyed_noise(deviation: float, level_counts: Sequence[int]) -> RowTransform:
    """Return noise that is drawn anew for each batch: the control of the averaging attack."""
    keys = (str(index).encode() for index in itertools.count())
    return lambda rows: RowNoise(next(keys), deviation, level_counts).perturb_rows(rows)


def measure_privacy(case: Experiment, row_noise: float) -> PrivacyResult:
    """Train a ring with row_noise, then attack one more turn of each victim."""
    workload = SplitWorkload(case)
    datasets, level_counts = workload.datasets, workload.schema.level_counts
    row_counts = [dataset.row_count for dataset in datasets]
    settings, rules = plan_learning(row_counts, workload.schema, lap_count=case.lap_count)
    model, lap_count = settings.model, rules.lap_count or 1
    training = settings.training.model_copy(update={"row_noise": row_noise})
    ring = train_plain_ring(model, training, level_counts, datasets, lap_count, case.seed)
    parent, attacker = ring.release, ring.end_layers[-1]
    parent_scorer = create_scorer(model, parent, attacker)
    fraud_count = round(training.fraud_fraction * AUXILIARY_ROW_COUNT)
    auxiliary = workload.sample_auxiliary_rows(fraud_count, AUXILIARY_ROW_COUNT - fraud_count)
    guesses = workload.sample_auxiliary_rows(privacy_bank.GUESS_COUNT, 0)

    def record_turn(index: int, add_noise: RowTransform) -> tuple[Transcript, Weights]:
        plan = plan_turn(training, len(datasets) * lap_count, None, row_counts[index])
        end_layers = copy.deepcopy(ring.end_layers[index])
        bank = RecordingSession(model, end_layers, datasets[index], plan, add_noise)
        server = BackboneTrainer(model).start_session(parent, plan)
        train_in_process(bank, server)
        delta = encode_delta(server.get_update(), plan.damping)
        return bank.get_transcript(), apply_delta(parent, delta)

    def attack_victim(index: int) -> dict[str, float]:
        noise = RowNoise(str(case.seed).encode(), row_noise, level_counts)
        transcript, candidate = record_turn(index, noise.perturb_rows)
        unkeyed_transcript, _ = record_turn(index, create_unkeyed_noise(row_noise, level_counts))
        members, others = (
            rows[labels != 0]
            for rows, labels in (workload.members[index], workload.non_members[index])
        )
        features = attack_features(transcript, attacker, auxiliary, workload.is_numeric)
        values, control = (
            attack_values(item, ring.end_layers[index], auxiliary, workload.is_numeric)
            for item in (transcript, unkeyed_transcript)
        )
        reconstructed = privacy_bank.reconstruct_rows(
            model, attacker, parent, candidate, guesses, workload.is_numeric
        )
        return {
            **{f"Features: {name}": value for name, value in features.items()},
            **{f"Labels: {name}": value for name, value in attack_labels(transcript).items()},
            **{f"Values: {name}": value for name, value in values.items()},
            "Values: averaged error, unkeyed": control["averaged error"],
            "Delta: membership": privacy_bank.infer_membership(
                parent_scorer, create_scorer(model, candidate, attacker), members, others
            ),
            "Delta: reconstruction": privacy_bank.compare_proximity(reconstructed, members, others),
        }

    scores = parent_scorer(workload.test_rows)
    pr_auc = compute_pr_auc(scores, workload.test_labels, workload.prevalence)
    measures = _average_measures([attack_victim(index) for index in range(VICTIM_COUNT)])
    return PrivacyResult(case=case, row_noise=row_noise, measures={"PR-AUC": pr_auc} | measures)


def measure_verdict_leakage(case: Experiment) -> list[bool]:
    """Run a vetted ring, and guess each victim's rows from its verdicts on the last turns."""
    workload = SplitWorkload(case)
    ring = create_honest_ring(case, workload.schema, workload.datasets)
    ring.run()
    context = ring.policy.build_context(ring.evidence.build_history(ring.state))
    checkpoints = ring.state.checkpoints
    candidates = [
        Candidate(
            attempt_id=item.id,
            author=item.bank,
            parent_digest=checkpoints[item.parent_id].digest,
            parent=ring.get_weights(item.parent_id),
            weights=ring.get_weights(item.id),
            delta=ring.get_delta(item.id),
            plan=None,
        )
        for item in map(checkpoints.__getitem__, list(ring.state.lineage)[-VERDICT_COUNT:])
        if item.parent_id is not None
    ]
    return [
        outcome
        for verifier, decoy in zip(ring.participants.values(), workload.non_members, strict=False)
        for outcome in privacy_bank.guess_verifier_rows(
            ring, context, candidates, verifier, Dataset.from_tensors(*decoy)
        )
    ]


def format_privacy_table(results: Sequence[PrivacyResult]) -> str:
    """Return one row per data set and noise level, with means over seeds, in percent."""
    groups: dict[tuple[str, str], list[dict[str, float]]] = {}
    for result in results:
        groups.setdefault((result.case.data_name, f"{result.row_noise:g}"), []).append(
            result.measures
        )
    rows = [
        [*key, *(format_number(100 * value) for value in _average_measures(runs).values())]
        for key, runs in groups.items()
    ]
    return format_table(["Data", "Row noise", *results[0].measures], rows)


def _average_measures(runs: Sequence[dict[str, float]]) -> dict[str, float]:
    return {name: statistics.mean(run[name] for run in runs) for name in runs[0]}
