"""Fixtures and helpers that test_idle_training.py shares with other tests."""

import shutil
from contextlib import contextmanager
from datetime import timedelta

import polars as pl
import structlog

from ringvet.data.options import InputOptions
from ringvet.model.experts.training import train_expert
from ringvet.protocol.document import compute_digest
from ringvet.simulation.generators import GENERATORS
from ringvet.simulation.idle_training import is_training
from ringvet.storage.files import write_atomically
from tests.support.commands import wait_until
from tests.support.live_cluster import (
    list_log_events,
)

BATCH_ROW_COUNT = 8000
ID_OPTIONS = InputOptions(id_columns=("transaction_id",))


def create_logged_expert(name, settings, dataset, previous):
    level_counts = settings.data_schema.level_counts
    expert = train_expert(dataset, level_counts, settings.ensemble, previous, seed=0)
    structlog.get_logger().info(
        "expert_trained",
        row_count=dataset.row_count,
        digest=compute_digest(expert),
        previous=previous and compute_digest(previous),
    )
    return expert


def generate_batches(bank, *indexes):
    banks = GENERATORS["transactions"](0).generate_banks(4, 4 * BATCH_ROW_COUNT, zipf_exponent=0)
    frames = [banks[bank].slice(index * BATCH_ROW_COUNT, BATCH_ROW_COUNT) for index in indexes]
    return pl.concat(frames)


def write_batches(cluster, bank, *indexes, is_future=True):
    """Only rows that are dated after the loss of a bank's budget record have a budget."""
    shift = timedelta(weeks=2600 * is_future)
    rows = generate_batches(bank, *indexes).with_columns(pl.col("timestamp") + shift)
    content = rows.write_csv().encode()
    write_atomically(cluster.bank_configs[bank].data_path, content)


def wait_for_training(cluster, bank):
    """Return the log event of each expert that bank has ever trained."""
    schema = cluster.spec.settings.data_schema
    wait_until(lambda: not is_training(cluster.bank_configs[bank], schema))
    return list_log_events(cluster, bank, "expert_trained")


@contextmanager
def replace_disk(cluster, bank):
    cluster.kill(bank, restart=False)
    shutil.rmtree(cluster.get_state_directory(bank))
    yield
    cluster.start(bank)
