"""What a delta reveals about single fraud rows, and what the limit on their repetition costs."""

import copy
import itertools
import statistics
from collections.abc import Sequence

import torch
from torch import Tensor, nn
from torch.nn import functional

from ringvet.bench.plain_ring import create_scorer, train_plain_ring
from ringvet.bench.quality_data import load_quality_data
from ringvet.data.dataset import Dataset, encode_frame
from ringvet.model.backbone import Backbone, load_backbone
from ringvet.model.batches import LabelledBatchSource
from ringvet.model.codec.delta import decode_delta, encode_update
from ringvet.model.config import ModelConfig
from ringvet.model.end_layers import EndLayers
from ringvet.model.metrics import compute_pr_auc
from ringvet.model.privacy import RowNoise
from ringvet.model.schedule import TrainingConfig, plan_turn
from ringvet.model.sessions import BackboneTrainer, BankSession, train_in_process
from ringvet.model.weights import Weights
from ringvet.simulation.attacks.experiment import Experiment
from ringvet.simulation.planning import plan_learning

VICTIM_FRAUD_COUNTS = (1, 2, 5, 20, 100)
VICTIM_LEGITIMATE_COUNT = 4000
AUXILIARY_ROW_COUNT = 1000
CANDIDATE_COUNT = 500
TURN_COUNT = 10
SINGULAR_VECTOR_COUNT = 2
SWEEP_COUNT = 3
NUMERIC_VALUE_COUNT = 24
RIDGE_PENALTY = 1e-3


class DeltaAttacker:
    """A bank with end layers and legitimate rows of its own, which reads the input layer's update.

    A row adds the outer product of that layer's output gradient and the row's activations.
    """

    def __init__(
        self,
        model: ModelConfig,
        level_counts: Sequence[int],
        parent: Weights,
        end_layers: EndLayers,
        auxiliary_rows: Tensor,
    ) -> None:
        self._model, self._end_layers, self._rows = model, end_layers, auxiliary_rows
        self._layers = _get_layers(load_backbone(model, parent))
        self.is_categorical = torch.tensor(level_counts) > 0
        fractions = torch.linspace(0, 1, NUMERIC_VALUE_COUNT)
        self._column_values = [
            torch.arange(float(count)) if count else values.nanquantile(fractions)
            for count, values in zip(level_counts, auxiliary_rows.T, strict=True)
        ]

    def identify_row(self, update: Tensor, candidates: Tensor) -> int:
        """Return the index of the candidate whose gradient best explains update."""
        coefficients, _ = self._regress_update(update, torch.cat([candidates, self._rows]))
        return int(coefficients[: len(candidates)].argmax())

    def reconstruct_rows(self, update: Tensor) -> Tensor:
        """Return the row nearest to each leading direction, with and without legitimate rows."""
        matrices = self._get_input_matrix(update), self._regress_update(update, self._rows)[1]
        vectors = [torch.linalg.svd(item).Vh[:SINGULAR_VECTOR_COUNT] for item in matrices]
        return torch.stack([self._find_nearest_row(vector) for vector in torch.cat(vectors)])

    def _get_input_matrix(self, update: Tensor) -> Tensor:
        return _get_layers(Backbone(self._model, update)).get_parameter("0.weight")

    @torch.no_grad()
    def _compute_activations(self, rows: Tensor) -> Tensor:
        activations: Tensor = self._end_layers.head(self._end_layers.expand_rows(rows))
        return activations

    def _regress_update(self, update: Tensor, rows: Tensor) -> tuple[Tensor, Tensor]:
        """Return the standardised coefficient of each row's gradient, and the residual."""
        activations = self._compute_activations(rows)
        hidden = self._layers[0](activations).requires_grad_()
        logits = self._end_layers.apply_tail(self._layers[1:](hidden))
        (gradients,) = torch.autograd.grad(logits.sum(), hidden)
        left, right = functional.normalize(gradients), functional.normalize(activations)
        matrix = self._get_input_matrix(update)
        gram = (left @ left.T) * (right @ right.T) + RIDGE_PENALTY * torch.eye(len(rows))
        inverse = torch.cholesky_inverse(torch.linalg.cholesky(gram))
        coefficients = inverse @ ((left @ matrix) * right).sum(1)
        return coefficients / inverse.diag().sqrt(), matrix - (left.T * coefficients) @ right

    def _find_nearest_row(self, direction: Tensor) -> Tensor:
        """Maximise the cosine by coordinate ascent, from the best auxiliary row."""

        def select_row(rows: Tensor) -> Tensor:
            cosines = functional.normalize(self._compute_activations(rows)) @ direction
            return rows[cosines.abs().argmax()]

        row = select_row(self._rows)
        for column, values in SWEEP_COUNT * list(enumerate(self._column_values)):
            rows = row.repeat(len(values), 1)
            rows[:, column] = values
            row = select_row(rows)
        return row

    def has_levels_of_any(self, guesses: Tensor, rows: Tensor) -> bool:
        """Return whether a guess has all the categorical values of one of rows."""
        is_equal = guesses[:, None, self.is_categorical] == rows[:, self.is_categorical]
        return bool(is_equal.all(2).any())


def _get_layers(backbone: Backbone) -> nn.Sequential:
    assert isinstance(backbone.layers, nn.Sequential)
    return backbone.layers


def train_victim_turn(
    model: ModelConfig,
    training: TrainingConfig,
    level_counts: Sequence[int],
    parent: Weights,
    end_layers: EndLayers,
    dataset: Dataset,
    seed: int,
) -> Tensor:
    """Return the decoded delta of an honest turn on dataset. end_layers is unchanged."""
    plan = plan_turn(training, 0, None, dataset.row_count)
    noise = RowNoise(str(seed).encode(), training.row_noise, level_counts)
    generator = torch.Generator().manual_seed(seed)
    batches = LabelledBatchSource(dataset.map_rows(noise.perturb_rows), plan, generator)
    server = BackboneTrainer(model).start_session(parent, plan)
    train_in_process(BankSession(model, copy.deepcopy(end_layers), batches, plan), server)
    return decode_delta(encode_update(model, server.get_update()))


def _limit_fraud_rows(dataset: Dataset, fraud_count: int) -> Dataset:
    return Dataset.from_tensors(*dataset.get_first_rows(fraud_count, dataset.legitimate_count))


def measure_delta_leakage(
    case: Experiment,
    fraud_pool_row_count: int,
    max_fraud_count: int | None = None,
    turn_count: int = TURN_COUNT,
) -> dict[str, float]:
    """Train a ring under the limit, then attack turn_count turns of victims of each size.

    The victims' rows come from the test set, so the ring has not trained on them. With
    max_fraud_count, the ring's banks keep from 1 to that many of their fraud rows.
    """
    data = load_quality_data(case)
    level_counts = data.schema.level_counts
    frames = data.frames.values()
    datasets = [Dataset.from_tensors(*encode_frame(frame, data.schema)) for frame in frames]
    if max_fraud_count:
        counts = itertools.cycle(range(1, max_fraud_count + 1))
        datasets = list(map(_limit_fraud_rows, datasets, counts))
    row_counts = [dataset.row_count for dataset in datasets]
    settings, rules = plan_learning(row_counts, data.schema, lap_count=case.lap_count)
    model = settings.model
    training = settings.training.model_copy(update={"fraud_pool_row_count": fraud_pool_row_count})
    ring = train_plain_ring(
        model, training, level_counts, datasets, rules.lap_count or 1, case.seed
    )
    rows, labels = encode_frame(data.test_frame, data.schema)
    fraud, legitimate = rows[labels != 0], rows[labels == 0]
    victim_layers, attacker_layers = ring.end_layers[:2]
    auxiliary_rows = legitimate[-AUXILIARY_ROW_COUNT:]
    attacker = DeltaAttacker(model, level_counts, ring.release, attacker_layers, auxiliary_rows)
    generator = torch.Generator().manual_seed(case.seed)

    def attack_turn(fraud_count: int, seed: int) -> tuple[bool, bool, bool]:
        candidates = fraud[torch.randperm(len(fraud), generator=generator)[:CANDIDATE_COUNT]]
        members, others = candidates[:fraud_count], candidates[-fraud_count:]
        victim_rows = torch.cat([members, legitimate[:VICTIM_LEGITIMATE_COUNT]])
        dataset = Dataset.from_tensors(victim_rows, torch.arange(len(victim_rows)) < fraud_count)
        update = train_victim_turn(
            model, training, level_counts, ring.release, victim_layers, dataset, seed
        )
        guesses = attacker.reconstruct_rows(update)
        return (
            attacker.has_levels_of_any(guesses, members),
            attacker.has_levels_of_any(guesses, others),
            attacker.identify_row(update, candidates) < fraud_count,
        )

    scores = create_scorer(model, ring.release, attacker_layers)(rows)
    measures = {"PR-AUC": compute_pr_auc(scores, labels, data.prevalence)}
    for count in VICTIM_FRAUD_COUNTS if turn_count else ():
        outcomes = zip(*(attack_turn(count, seed) for seed in range(turn_count)), strict=True)
        for name, values in zip(("Reconstructed", "Control", "Identified"), outcomes, strict=True):
            measures[f"{name}: {count}"] = statistics.mean(values)
    return measures
