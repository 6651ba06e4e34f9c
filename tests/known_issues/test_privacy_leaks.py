"""What the leader of a split turn and the other banks learn about a bank's rows and end layers."""

from functools import cache

import pytest
import torch

from ringvet.bench.privacy_replica import RecordingSession, attack_features, attack_labels
from ringvet.consortium.kits import load_end_layer_seed
from ringvet.consortium.local import provision_local_consortium
from ringvet.data.level_counts import LevelCounts
from ringvet.model.added_columns import create_directions
from ringvet.model.end_layers import EndLayers
from ringvet.model.privacy import RowNoise
from ringvet.model.schedule import TrainingConfig, plan_turn
from ringvet.model.sessions import BackboneTrainer, train_in_process
from ringvet.model.weights import create_initial_weights
from ringvet.simulation.attacks.workload import Workload
from ringvet.simulation.planning import plan_learning
from ringvet.vetting.bank_quality import measure_quality
from tests.known_issues.marks import BROKEN_PROMISE
from tests.known_issues.rings import NARROW_BRANCHES
from tests.support.delta_attacks import attack_deltas

pytestmark = BROKEN_PROMISE

DATA_PROMISE = "promise: no one sees another bank's data"
ROW_COUNT = 8000


@pytest.fixture(scope="module")
def workload():
    return Workload("transactions", 1, ROW_COUNT, seed=0)


@cache
def record_turn(workload, preset):
    """Return the frames of a turn with the default row noise, and end layers of another seed."""
    settings, _ = plan_learning([ROW_COUNT] * 20, workload.schema, model=preset)
    model, level_counts = (
        settings.model.model_copy(update=NARROW_BRANCHES),
        workload.schema.level_counts,
    )
    plan = plan_turn(settings.training, 0, None, ROW_COUNT)
    (dataset,) = workload.create_datasets().values()
    noise = RowNoise(b"secret", settings.training.row_noise, level_counts)
    end_layers = EndLayers(model, level_counts, b"seed")
    end_layers.balance_branches(dataset)
    session = RecordingSession(model, end_layers, dataset, plan, noise.perturb_rows)
    weights = create_initial_weights(model, seed=0)
    train_in_process(session, BackboneTrainer(model).start_session(weights, plan))
    return session.get_transcript(), EndLayers(model, level_counts, b"leader")


def test_leader_cannot_recover_the_labels(workload):
    transcript, _ = record_turn(workload, "small")

    assert transcript.labels.float().mean() < 0.3  # The PR-AUC of a random guess.
    assert max(attack_labels(transcript).values()) < 0.5, DATA_PROMISE


def test_leader_that_knows_some_rows_cannot_recover_the_others(workload):
    transcript, end_layers = record_turn(workload, "small")
    is_numeric = torch.tensor(workload.schema.level_counts) == 0

    shares = attack_features(transcript, end_layers, workload.holdout.legitimate[:500], is_numeric)

    assert shares["known rows"] < 0.5, DATA_PROMISE


@torch.no_grad()
def test_leader_without_any_rows_cannot_read_an_added_column(workload):
    schema, index = workload.schema, len(workload.schema.columns)
    model = plan_learning([ROW_COUNT] * 20, schema)[0].model
    end_layers = EndLayers(model, LevelCounts((*schema.level_counts, 0), index), b"seed")
    end_layers.enable_columns([index])
    rows = workload.holdout.legitimate[:2000]
    values = torch.randn(len(rows), generator=torch.Generator().manual_seed(0))
    activations = end_layers.head(end_layers.expand_rows(torch.column_stack([rows, values])))

    directions = create_directions(model.input_width, 0, end_layers.layout.ramp_count, index)
    correlation = torch.corrcoef(torch.stack([activations @ directions[:, 0], values]))[0, 1]

    assert correlation**2 < 0.5, DATA_PROMISE


def test_routes_do_not_give_the_level_of_a_categorical_column(workload):
    transcript, _ = record_turn(workload, "routed")
    levels = transcript.rows[:, torch.tensor(workload.schema.level_counts).argmax()]
    routes = transcript.activations[:, -2]

    groups = [levels[routes == route] for route in routes.unique()]
    correct_count = sum(int((group == group.mode().values).sum()) for group in groups)

    assert (levels == levels.mode().values).float().mean() < 0.35  # The best guess without routes.
    assert correct_count / len(levels) < 0.6, DATA_PROMISE


def test_delta_does_not_identify_a_banks_only_fraud_row():
    outcomes = attack_deltas(TrainingConfig().fraud_pool_row_count)

    assert sum(outcome.is_identified for outcome in outcomes) <= 1, DATA_PROMISE


def test_bank_cannot_compute_another_banks_end_layers_from_its_kit(workload, tmp_path):
    settings, rules = plan_learning([ROW_COUNT] * 2, workload.schema)
    kits = provision_local_consortium(tmp_path, ["a", "b"], ["replica"], rules, settings, seed=0)

    distinct_layers = {
        EndLayers(settings.model, workload.schema.level_counts, load_end_layer_seed(kit)).to_bytes()
        for kit in kits.banks.values()
    }

    assert len(distinct_layers) == 2, "promise: no one sees another bank's end layers"


def test_audit_does_not_give_a_banks_fraud_count_within_a_factor_of_two(workload):
    (dataset,) = workload.create_datasets().values()

    qualities = [
        measure_quality(dataset, lambda rows: rows[:, 0], 8192, bytes([key])) for key in range(20)
    ]

    ratios = [quality.fraud_count / dataset.fraud_count for quality in qualities]
    assert not all(0.5 < ratio < 2 for ratio in ratios), DATA_PROMISE
