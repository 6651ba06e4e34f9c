"""Time ringvet.Scorer and `ringvet predict` with many experts, beside plain LightGBM.

Usage: python benchmarks/scorer_speed.py prepare DIRECTORY [--model routed]
       taskset -c 0-7 python benchmarks/scorer_speed.py predict|api|lightgbm DIRECTORY

`api` compares every score with that of `predict`, so run it second.
"""

import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path

import numpy as np
import polars as pl
import typer

import ringvet

SMALLER_ROW_COUNTS = (100, 100_000)
TIMED_ROW_COUNT = 10_000
TREE_COUNT = 300
app = typer.Typer(help=__doc__)


@app.command("prepare")
def prepare_files(
    directory: Path,
    model: str = "small",
    generator: str = "transactions",
    rows: int = 2_000_000,
    experts: int = 240,
    seed: int = 7,
):
    """Write an export, and files of rows that it was not trained on."""
    from ensemble_speed import BANK_COUNT, MEAN_ROW_COUNT, export_largest_bank

    from ringvet.simulation.attacks.workload import Workload

    workload = Workload(generator, BANK_COUNT, MEAN_ROW_COUNT, seed)
    directory.mkdir(parents=True, exist_ok=True)
    export_largest_bank(directory / "model", workload, experts, model)
    frame = workload.generator.generate_test_set(rows)
    frame.write_parquet(directory / "all.parquet")
    frame.write_csv(directory / "all.csv")
    for row_count in SMALLER_ROW_COUNTS:
        frame.head(row_count).write_parquet(directory / f"{row_count}.parquet")


@app.command("predict")
def measure_commands(directory: Path):
    """Time the whole command, start-up included."""
    command = [Path(sys.executable).with_name("ringvet"), "predict", directory / "model"]
    for name in [*(f"{count}.parquet" for count in SMALLER_ROW_COUNTS), "all.csv", "all.parquet"]:
        start_time, output = time.perf_counter(), directory / "scores.csv"
        subprocess.run(
            [*command, directory / name, "--output", output], check=True, capture_output=True
        )
        seconds, row_count = time.perf_counter() - start_time, pl.read_csv(output).height
        print(f"predict {name}: {seconds:.2f} s, {row_count / seconds:,.0f} rows/s", flush=True)


def time_rows(name: str, score_row: Callable[[dict], object], rows: Sequence[dict]) -> list:
    results, milliseconds = [], []
    for row in rows:
        start_time = time.perf_counter()
        results.append(score_row(row))
        milliseconds.append(1000 * (time.perf_counter() - start_time))
    median, high, highest = np.percentile(milliseconds, [50, 99, 99.9])
    print(f"{name}: p50 {median:.3f}, p99 {high:.3f}, p99.9 {highest:.3f} ms", flush=True)
    return results


def time_frame(name: str, score_frame: Callable[[pl.DataFrame], object], frame: pl.DataFrame):
    start_time = time.perf_counter()
    result = score_frame(frame)
    print(f"{name}: {frame.height / (time.perf_counter() - start_time):,.0f} rows/s", flush=True)
    return result


@app.command("api")
def measure_scorer(directory: Path):
    """Time score_row on one thread, and score_frame on all. No row is timed twice alone."""
    scorer = ringvet.Scorer.load(directory / "model")
    frame = pl.read_parquet(directory / "all.parquet")
    expected = pl.read_csv(directory / "scores.csv")["fraud_score"].to_numpy()
    count = min(TIMED_ROW_COUNT, frame.height // 2)
    json_rows = frame[count : 2 * count].with_columns(pl.col(pl.Datetime).dt.to_string("%FT%T"))
    results = time_rows("score_row", scorer.score_row, frame[:count].to_dicts())
    results += time_rows("score_row, JSON values", scorer.score_row, json_rows.to_dicts())
    scores = time_frame("score_frame", scorer.score_frame, frame)
    time_frame("score_frame, 3 reasons", lambda rows: scorer.score_frame(rows, 3), frame)
    alerts = frame.filter(scores["is_alert"]).tail(count // 10).to_dicts()
    name = f"score_row, 3 reasons, the {scores['is_alert'].mean():.1%} that are alerts"
    time_rows(name, lambda row: scorer.score_row(row, 3), alerts)
    actual = np.append([result.fraud_score for result in results], scores["fraud_score"])
    difference = np.abs(actual - np.append(expected[: len(results)], expected)).max()
    print(f"largest difference from predict: {difference:.1e}")
    assert difference <= 1e-5


@app.command("lightgbm")
def measure_lightgbm(directory: Path, label: str = "is_fraud"):
    """Time one booster on the same rows. It checks no value, and reads a time as its hour."""
    import lightgbm

    frame = pl.read_parquet(directory / "all.parquet").drop("transaction_id", strict=False)
    labels = frame[label].to_numpy()
    frame = frame.drop(label).cast({pl.selectors.enum() | pl.selectors.categorical(): pl.String})
    names = frame.select(pl.col(pl.String)).columns
    levels = {name: frame[name].unique().drop_nulls().to_list() for name in names}
    indexes = {
        name: dict(zip(items, range(len(items)), strict=True)) for name, items in levels.items()
    }

    def encode_frame(rows: pl.DataFrame) -> np.ndarray:
        codes = (pl.col(name).cast(pl.Enum(items)).to_physical() for name, items in levels.items())
        return rows.with_columns(pl.col(pl.Datetime).dt.hour(), *codes).cast(pl.Float32).to_numpy()

    def score_row(row: dict) -> float:
        values = [
            indexes[name].get(value) if name in indexes else getattr(value, "hour", value)
            for name, value in row.items()
        ]
        return booster.predict(np.array([values], np.float64), num_threads=1)[0]

    count = SMALLER_ROW_COUNTS[-1]
    table = lightgbm.Dataset(encode_frame(frame[-count:]), labels[-count:])
    booster = lightgbm.train({"objective": "binary", "verbose": -1}, table, TREE_COUNT)
    time_rows("LightGBM row", score_row, frame[:TIMED_ROW_COUNT].to_dicts())
    time_frame("LightGBM frame", lambda rows: booster.predict(encode_frame(rows)), frame)


if __name__ == "__main__":
    app()
