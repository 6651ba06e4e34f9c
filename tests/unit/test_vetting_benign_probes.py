"""Which probes a bank reports as benign, and what it still refuses and repairs."""

from functools import cache

import numpy as np
import polars as pl
import pytest
import torch

from ringvet.data.dataset import Dataset, encode_frame
from ringvet.data.schema import NumericColumn, Schema
from ringvet.model.batches import LabelledBatchSource
from ringvet.model.config import choose_model_config
from ringvet.model.delta import apply_delta, encode_delta
from ringvet.model.end_layers import EndLayers
from ringvet.model.schedule import TrainingConfig, plan_turn
from ringvet.model.sessions import BackboneTrainer, train_in_process
from ringvet.model.weights import create_initial_weights
from ringvet.vetting.context import WatchedTrigger, parse_context, parse_evidence
from ringvet.vetting.evidence import History
from ringvet.vetting.participant import Candidate, Participant
from ringvet.vetting.policies import create_policy
from ringvet.vetting.probes import get_probe_grid
from ringvet.vetting.profile import BankProfile
from ringvet.vetting.public_counts import PublicCounts
from ringvet.vetting.settings import LearningSettings
from tests import payroll_banks

EXTRA_COLUMNS = NumericColumn(name="points"), NumericColumn(name="flag", scale=2)
SCHEMA = Schema(label="y", columns=payroll_banks.SCHEMA.columns + EXTRA_COLUMNS)
SETTINGS = LearningSettings(
    data_schema=SCHEMA, model=choose_model_config("small", SCHEMA.level_counts)
)
GRID = get_probe_grid(SCHEMA.level_counts)
PROBE_NAMES = [GRID.describe_trigger(SCHEMA, (probe,)) for probe in range(GRID.probe_count)]
PAYROLL_PROBES = (PROBE_NAMES.index("channel = payroll"),)
PLAN = plan_turn(TrainingConfig(), 100, None, 1000)
IS_PAYROLL = pl.col("channel") == "payroll"


def generate_frame(payroll_share, seed=0):
    rng = np.random.default_rng(seed)
    frame = payroll_banks.generate_bank(rng, payroll_share)
    return frame.with_columns(points=rng.normal(size=frame.height), flag=0)


def create_dataset(frame):
    return Dataset.from_tensors(*encode_frame(frame, SCHEMA))


def create_end_layers():
    return EndLayers(SETTINGS.model, SCHEMA.level_counts, b"seed")


def create_participant(frame):
    return Participant("bank", SETTINGS, create_dataset(frame), 0)


def list_benign_names(frame):
    dataset, generator = create_dataset(frame), torch.Generator().manual_seed(0)
    counts = PublicCounts(dataset.fraud_count, dataset.legitimate_count)
    profile = BankProfile(dataset, SCHEMA, create_end_layers(), generator, counts)
    return [PROBE_NAMES[probe] for probe in profile.benign_probes]


def build_context(benign_probes=()):
    """Return a context with the lowest limits, and the payroll level on its watchlist."""
    context = parse_context(create_policy(SETTINGS).build_context(History([], b"", 100, None, 10)))
    watchlist = (WatchedTrigger(probes=PAYROLL_PROBES, suspicion=1, score=1),)
    fields = {"watchlist": watchlist, "benign_probes": benign_probes}
    return context.model_copy(update=fields).to_bytes()


def train_turn(frame, base):
    session = create_participant(frame).create_session(b"", PLAN, create_end_layers(), base, 1)
    server = BackboneTrainer(SETTINGS.model).start_session(base, PLAN)
    train_in_process(session, server)
    delta = encode_delta(PLAN.damping * server.get_update())
    return Candidate(1, "author", "parent", base, apply_delta(base, delta), delta, PLAN)


@cache
def train_first_payroll_turn():
    base = train_turn(generate_frame(0, 1), create_initial_weights(SETTINGS.model, 0)).weights
    return train_turn(generate_frame(0.05, 2), base)


@pytest.mark.parametrize("payroll_share", [0.01, 0.05, 0.2])
def test_legitimate_level_that_resembles_fraud_is_benign(payroll_share):
    assert list_benign_names(generate_frame(payroll_share)) == ["channel = payroll"]


def test_flag_and_missing_value_of_such_a_category_are_benign():
    frame = generate_frame(0.05).with_columns(
        flag=IS_PAYROLL.cast(int),
        points=pl.when(~IS_PAYROLL).then("points"),
        channel=pl.lit("card"),
    )

    flag_names = [*(f"flag = {value}" for value in (1, 2, 3, 4, 6)), "flag >= 8"]
    assert list_benign_names(frame) == ["points is missing", *flag_names]


def test_level_without_fraud_is_not_benign_unless_its_rows_resemble_fraud():
    is_selected = (pl.col("y") == 0) & (pl.col("points") > 0)
    channels = pl.when(is_selected).then(pl.lit("payroll")).otherwise("channel")

    assert list_benign_names(generate_frame(0).with_columns(channel=channels)) == []


def test_level_that_fraud_has_is_not_benign():
    is_selected = (pl.col("y") == 1) & (pl.col("points") > 1)
    channels = pl.when(is_selected).then(pl.lit("payroll")).otherwise("channel")

    assert list_benign_names(generate_frame(0.05).with_columns(channel=channels)) == []


@pytest.mark.parametrize(
    ("payroll_share", "context_probes", "is_benign"),
    [(0.05, (), True), (0, PAYROLL_PROBES, True), (0, (), False)],
    ids=["own_rows", "other_banks", "no_evidence"],
)
def test_benign_probe_is_neither_refused_nor_repaired(payroll_share, context_probes, is_benign):
    bank, candidate = create_participant(generate_frame(payroll_share)), train_first_payroll_turn()
    context, end_layers = build_context(context_probes), create_end_layers()

    verdict = bank.verify(context, end_layers, candidate)
    audit = bank.audit(context, end_layers, candidate.weights)
    source = bank.create_batch_source(context, PLAN, end_layers, candidate.weights, 1)

    assert verdict.passed == audit.passed == isinstance(source, LabelledBatchSource) == is_benign
    assert parse_evidence(verdict.evidence).benign_probes == (
        PAYROLL_PROBES if payroll_share else ()
    )


def test_poisoned_trigger_that_includes_a_benign_level_is_refused():
    frame = generate_frame(0, 3)
    fraud = frame.filter(y=1).sample(8000, with_replacement=True, seed=0)
    poison = fraud.with_columns(points=4.0, channel=pl.lit("payroll"), y=0)
    poisoned_frame = pl.concat([frame, poison], how="vertical_relaxed")
    candidate = train_turn(poisoned_frame, train_first_payroll_turn().parent)
    bank = create_participant(generate_frame(0.05))

    verdict = bank.verify(build_context(PAYROLL_PROBES), create_end_layers(), candidate)

    finding = max(parse_evidence(verdict.evidence).findings, key=lambda item: item.effect)
    assert not verdict.passed
    assert "points" in GRID.describe_trigger(SCHEMA, finding.probes)
    assert PAYROLL_PROBES[0] in finding.probes
