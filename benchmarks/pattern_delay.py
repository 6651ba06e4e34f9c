"""Seconds from `ringvet bank import` of confirmed fraud until other banks' scorers recall it.

python benchmarks/pattern_delay.py RUN [--data DIRECTORY] [--banks N] [--scorers N] [--seed N]

Replicas, banks and Scorer.follow are real processes. The ring trains, and is then paused, so that
no release helps. DIRECTORY has banks/ and a test file. The default is the transactions generator.
"""

import argparse
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import polars as pl

import ringvet
from ringvet.bench import planted_patterns
from ringvet.consortium.connection import fetch_state
from ringvet.consortium.settings import choose_default_settings
from ringvet.data.options import InputOptions
from ringvet.simulation.attacks.bank_data import load_bank_data
from ringvet.simulation.cluster import ClusterSpec, LocalCluster
from ringvet.simulation.generators import GENERATORS
from ringvet.simulation.idle_training import is_training

MODEL, LAP_COUNT, REPLICA_COUNT = "small", 1, 3
ROW_COUNT, TEST_ROW_COUNT, CONFIRMED_ROW_COUNT = 20_000, 30_000, 100
PATTERN_NAMES = ("card testing", "ranges", "bells")
RATES, TIMEOUT_SECONDS, POLL_SECONDS = (0.01, 0.001), 300, 0.25


def load_frames(directory: Path | None, bank_count: int, seed: int):
    """Return the schema, the banks' rows by name, and the test rows of each bank."""
    if directory is None:
        generator = GENERATORS["transactions"](seed)
        frames = generator.generate_banks(bank_count, ROW_COUNT, zipf_exponent=0.3)
        test_frames = dict.fromkeys(frames, generator.generate_test_set(TEST_ROW_COUNT))
        return generator.schema, frames, test_frames
    data = load_bank_data(directory, "is_fraud")
    owners = pl.read_parquet(directory / "test.parquet")["bank"]
    test_frames = {name: data.test_frame.filter(owners == i) for i, name in enumerate(data.frames)}
    names = sorted(data.frames, key=lambda name: -data.frames[name].height)[:bank_count]
    return data.schema, {name: data.frames[name].tail(ROW_COUNT) for name in names}, test_frames


def run_command(*arguments: object) -> None:
    executable = Path(sys.executable).with_name("ringvet")
    subprocess.run([executable, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def measure_recalls(
    scorer, rows: pl.DataFrame, test_frame: pl.DataFrame, label: str
) -> list[float]:
    """Return the recall at each of RATES, then the shares of alerts in rows and in the rest."""
    legitimate, planted = map(scorer.score_frame, (test_frame.filter(pl.col(label) == 0), rows))
    thresholds = np.quantile(legitimate["fraud_score"], [1 - rate for rate in RATES])
    recalls = [(planted["fraud_score"] > threshold).mean() for threshold in thresholds]
    return [*recalls, planted["is_alert"].mean(), legitimate["is_alert"].mean()]


def count_patterns(scorer) -> int:
    return len(scorer.get_current_scorer().model.ensemble.calibration.patterns)


def main(run: Path, directory: Path | None, bank_count: int, scorer_count: int, seed: int) -> None:
    schema, frames, test_frames = load_frames(directory, bank_count, seed)
    label, rng, names = schema.label, np.random.default_rng(seed), list(frames)
    (run / "data").mkdir(parents=True)
    paths = {name: run / "data" / f"{name}.parquet" for name in names}
    for name, frame in frames.items():
        frame.with_row_index("row_id").write_parquet(paths[name])
    row_counts = [frame.height for frame in frames.values()]
    settings, rules = choose_default_settings(schema, MODEL, row_counts, LAP_COUNT)
    options = dict.fromkeys(names, InputOptions(id_columns=("row_id",)))
    spec = ClusterSpec(paths, settings, rules, REPLICA_COUNT, seed, input_options=options)
    legitimate = pl.concat(frames[name] for name in names[:20]).filter(pl.col(label) == 0)
    patterns = [
        planted_patterns.create_card_testing(schema, rng),
        planted_patterns.create_range_pattern(schema, legitimate, rng),
        planted_patterns.create_bell_pattern(schema, legitimate, rng),
    ]
    start_time = time.monotonic()
    with LocalCluster(run, spec) as cluster, ExitStack() as stack:
        operator = ["--config", cluster.kits.operator.with_name("operator.toml")]
        run_command("status", "--wait", "complete", "--timeout", 3600, *operator)
        for config in cluster.bank_configs.values():
            while is_training(config, schema):
                time.sleep(POLL_SECONDS)
        run_command("consortium", "pause", *operator)
        run_command("consortium", "set-laps", LAP_COUNT + 1, *operator)
        config_paths = {
            name: kit.with_name("bank.toml") for name, kit in cluster.kits.banks.items()
        }
        scorers = {
            name: stack.enter_context(ringvet.Scorer.follow(config_paths[name]))
            for name in names[:scorer_count]
        }
        expert_count = len(fetch_state(cluster.operator_config).list_experts())
        print(f"{len(names)} banks, {expert_count} experts, {time.monotonic() - start_time:.0f} s")
        print("| Pattern | Median s | Last s | Before | At 1% | At 0.1% | Alerts | False alerts |")
        for pattern in (item for item in patterns if item.name in PATTERN_NAMES):
            author = names[rng.integers(scorer_count, len(names))]
            wave = pattern.create_rows(frames[author], label, CONFIRMED_ROW_COUNT, rng)
            wave = wave.with_columns(row_id=rng.integers(10**9, 10**15, wave.height))
            wave.write_parquet(wave_path := run / "wave.parquet")
            cases = [
                (scorer, pattern.create_rows(test_frames[name], label, 400, rng), test_frames[name])
                for name, scorer in scorers.items()
            ]
            before = np.median([measure_recalls(*case, label)[0] for case in cases])
            waiting = {name: count_patterns(scorer) for name, scorer in scorers.items()}
            start_time, delays = time.monotonic(), []
            run_command("bank", "import", wave_path, "--config", config_paths[author])
            while waiting and time.monotonic() < start_time + TIMEOUT_SECONDS:
                time.sleep(POLL_SECONDS)
                for name in [
                    n for n, count in waiting.items() if count_patterns(scorers[n]) > count
                ]:
                    delays.append(time.monotonic() - start_time)
                    del waiting[name]
            delays += [np.inf] * len(waiting)
            shares = [before, *np.median([measure_recalls(*case, label) for case in cases], axis=0)]
            cells = [np.median(delays), max(delays), *(100 * share for share in shares)]
            print(f"| {pattern.name} | {' | '.join(f'{cell:.1f}' for cell in cells)} |", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path)
    parser.add_argument("--data", type=Path)
    parser.add_argument("--banks", type=int, default=20)
    parser.add_argument("--scorers", type=int, default=5)
    parser.add_argument("--seed", type=int, default=101)
    arguments = parser.parse_args()
    main(arguments.run, arguments.data, arguments.banks, arguments.scorers, arguments.seed)
