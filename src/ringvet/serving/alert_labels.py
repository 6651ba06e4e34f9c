"""Lists the alerts that a bank should label, and corrects its model from their labels."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import polars as pl

from ringvet.bank.alert_sample_store import load_alert_samples, store_alert_sample
from ringvet.bank.rows.bank_rows import BankRows, load_bank_rows
from ringvet.bank.rows.hashing import load_id_key
from ringvet.bank.rows.history import KEY, is_in
from ringvet.bank.rows.id_keys import IdResolver
from ringvet.consortium.config import BankConfig
from ringvet.data.file_lists import list_input_files
from ringvet.data.options import InputOptions
from ringvet.data.parsing.ids import mark_ids_as_text, parse_ids
from ringvet.data.tables import open_table
from ringvet.errors import RingvetError
from ringvet.model.ensemble.alert_samples import STRATUM_RATES, sample_alerts
from ringvet.model.ensemble.correction import LabelledAlerts, measure_excess_rates
from ringvet.model.ensemble.curves import Values
from ringvet.model.ensemble.signals import Signal
from ringvet.model.parallel import list_batch_slices
from ringvet.model.scoring import ScoringModel
from ringvet.settings import LearningSettings
from ringvet.storage.files import write_atomically

MIN_WINDOW_ROW_COUNT, MAX_WINDOW_ROW_COUNT = 5000, 200_000
MIN_BATCH_COVERAGE = 0.5
"""The files must list this share of an imported batch. Chosen rows would overstate every rate."""
_PART_NAMES = {
    "backbone": "the backbone",
    "minority": "a few experts",
    "pattern": "patterns",
    "confirmed_pattern": "confirmed patterns",
}


class AlertSampleError(RingvetError):
    """No sample can be drawn from the given files."""


@dataclass(frozen=True)
class SampleSummary:
    window_row_count: int
    sampled_count: int
    unlabelled_count: int


def write_alert_sample(
    config: BankConfig,
    model: ScoringModel,
    paths: Sequence[Path],
    options: InputOptions,
    output_path: Path,
) -> SampleSummary:
    """Store a sample of the alerts among the rows of paths, and write those that lack a label.

    The row store holds only hashes of ids, so paths supply the ids, and the store the values.
    """
    rows = load_bank_rows(config, model.schema)
    if rows is None or not rows.has_ids or not options.id_columns:
        raise AlertSampleError(
            "labels need ids. Set id_columns under [input] in bank.toml, and import the files with "
            "`ringvet bank import`."
        )
    if model.ensemble is None:
        raise AlertSampleError("the backbone scores alone, so there are no ranks to correct")
    ids = _read_ids(paths, options, model.schema.version)
    resolver = IdResolver(
        load_id_key(config.kit_directory), model.schema.version, rows.index["key"]
    )
    id_keys = pl.Series(resolver.resolve_keys(ids))
    window = _select_window(rows, id_keys)
    sample = sample_alerts(_compute_surprisals(model, rows, window), window["key"].to_numpy())
    store_alert_sample(config.state_directory, sample)
    keys = pl.Series("key", sample.list_keys(), pl.UInt64)
    unlabelled = keys.filter(~keys.is_in(window.filter("has_imported_label")["key"].implode()))
    positions = unlabelled.to_frame().join(
        id_keys.to_frame("key").with_row_index().unique("key"), on="key", maintain_order="left"
    )
    frame = mark_ids_as_text(ids[positions["index"]])
    frame = frame.with_columns(pl.lit(None, pl.String).alias(model.schema.label))
    text = frame.write_csv(separator=options.separator or ",")
    write_atomically(output_path, text.encode(options.encoding.removesuffix("-sig")))
    return SampleSummary(window.height, len(keys), len(unlabelled))


def _read_ids(paths: Sequence[Path], options: InputOptions, schema_version: int) -> pl.DataFrame:
    names = options.id_columns
    frames = (
        parse_ids(batch, names)
        for path in paths
        for file in list_input_files(path, names)
        for batch in open_table(file, options, names, schema_version).iterate_batches(names)
    )
    return pl.concat([pl.DataFrame(schema=dict.fromkeys(names, pl.String)), *frames])


def _select_window(rows: BankRows, keys: pl.Series) -> pl.DataFrame:
    """Return the newest of the rows with keys, oldest first, with their positions in rows.index."""
    is_listed = is_in(KEY, keys)
    window = (
        rows.index.with_row_index()
        .filter(is_listed & (is_listed.mean().over("batch") >= MIN_BATCH_COVERAGE))
        .sort("unix_seconds", "index")
        .tail(MAX_WINDOW_ROW_COUNT)
    )
    if window.height < MIN_WINDOW_ROW_COUNT:
        raise AlertSampleError(
            f"the files have {len(keys):,} rows, of which {window.height:,} are from a whole "
            f"imported file, and {MIN_WINDOW_ROW_COUNT:,} are required. Pass the newest files "
            "that `ringvet bank import` has read, unfiltered."
        )
    return window


def _compute_surprisals(
    model: ScoringModel, rows: BankRows, selection: pl.DataFrame
) -> dict[Signal, Values]:
    ensemble, indexes = model.ensemble, selection["index"].to_numpy().astype(np.int64)
    assert ensemble is not None
    slices = list_batch_slices(len(indexes), model.batch_row_count)
    results = list(
        model.map_batches(
            lambda batch: ensemble.compute_surprisals(batch, model.compute_backbone_logits(batch)),
            (rows.encoded[indexes[item]] for item in slices),
        )
    )
    return {name: np.concatenate([item[name] for item in results]) for name in results[0]}


def measure_floods(
    config: BankConfig, settings: LearningSettings, build_model: Callable[[], ScoringModel]
) -> dict[Signal, Values]:
    """Return the excess rates of build_model's model that the bank's labelled samples show.

    Only labels from a file of labels count. A row's age says nothing about an alert that nobody
    reviewed, and a 0 in a file of rows often means that no chargeback has arrived yet.
    """
    samples = load_alert_samples(config.state_directory)
    rows = load_bank_rows(config, settings.data_schema) if samples else None
    if rows is None:
        return {}
    keys = pl.Series([key for sample in samples for key in sample.list_keys()], dtype=pl.UInt64)
    labelled = rows.index.with_row_index().filter(pl.col("has_imported_label") & is_in(KEY, keys))
    if labelled.is_empty():
        return {}
    alerts = LabelledAlerts(
        labelled["key"].to_numpy(),
        labelled["label"].to_numpy().astype(np.bool_),
        _compute_surprisals(build_model(), rows, labelled),
    )
    return measure_excess_rates(samples, alerts)


def describe_flood(signal: Signal, excess_rates: Values) -> str:
    index = np.flatnonzero(excess_rates)[-1]
    return (
        f"labelled samples show false alerts of {_PART_NAMES[signal]} on {excess_rates[index]:.2%} "
        f"of the rows, where the calibration expects {STRATUM_RATES[index]:.2%}. Those alerts rank "
        "lower until later samples of `ringvet bank sample-alerts` lift the correction."
    )
