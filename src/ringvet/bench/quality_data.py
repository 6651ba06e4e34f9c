"""The data that --data names, and stress cases unlike the generators in size and structure."""

import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import polars as pl
from numpy.random import Generator
from numpy.typing import NDArray

from ringvet.data.inference import infer_schema
from ringvet.data.schema import Schema
from ringvet.errors import RingvetError
from ringvet.simulation.attacks.bank_data import BankData
from ringvet.simulation.attacks.experiment import Experiment
from ringvet.simulation.attacks.workload import WORKLOAD_GENERATORS
from ringvet.simulation.generators.base import DEFAULT_MEAN_ROW_COUNT, get_bank_names

Values = NDArray[np.float64]
Codes = NDArray[np.int64]
LogitFunction = Callable[[Values, Codes, Generator], Values]
"""Maps latent values, level codes and a generator of coefficients to unshifted fraud logits."""

LABEL = "label"
MIN_BANK_ROW_COUNT = 2000
BANK_SHIFT_DEVIATION = 0.3
MISSING_RATE = 0.01
TEST_FRAUD_COUNT = 1500
MAX_TEST_ROW_COUNT = 1_000_000
_EXPERIMENT_DEFAULTS: dict[str, object] = {
    "holdout_row_count": 44_000,
    "release_count": None,
    "scoring_bank_count": None,
    "use_ensemble": True,
}


@dataclass(frozen=True)
class StressCase:
    """Banks of Zipf sizes with shifted Gaussian latents. Every third column is log-normal."""

    compute_logits: LogitFunction
    bank_count: int
    row_count: int
    fraud_rate: float
    numeric_count: int
    level_counts: tuple[int, ...] = ()

    def generate_frames(self, seed: int) -> tuple[list[pl.DataFrame], pl.DataFrame]:
        """Return each bank's rows, and test rows that have no bank's shift."""
        rng = np.random.default_rng(seed)
        shares = _compute_zipf_shares(self.bank_count)
        sizes = np.maximum(MIN_BANK_ROW_COUNT, shares * self.row_count).astype(int).tolist()
        sizes.append(min(MAX_TEST_ROW_COUNT, round(TEST_FRAUD_COUNT / self.fraud_rate)))
        shifts = rng.normal(0, BANK_SHIFT_DEVIATION, (len(sizes), self.numeric_count))
        shifts[-1] = 0
        latents = np.repeat(shifts, sizes, axis=0)
        latents += rng.standard_normal(latents.shape)
        codes = np.zeros((len(self.level_counts), len(latents)), dtype=np.int64)
        for row, count in zip(codes, self.level_counts, strict=True):
            row[:] = rng.choice(count, len(row), p=_compute_zipf_shares(count))
        risks = self.compute_logits(latents.T, codes, rng) + rng.logistic(size=len(latents))
        latents[:, ::3] = np.exp(2 * latents[:, ::3] + 3)
        latents[rng.random(latents.shape) < MISSING_RATE] = np.nan
        frame = pl.DataFrame(latents.astype(np.float32)).fill_nan(None)
        frame = frame.with_columns(
            *(pl.Series(f"category_{i}", np.char.mod("v%d", row)) for i, row in enumerate(codes)),
            pl.Series(LABEL, risks > np.quantile(risks, 1 - self.fraud_rate), pl.Int8),
        )
        starts = np.cumsum([0, *sizes]).tolist()
        *banks, test = (frame.slice(start, size) for start, size in zip(starts, sizes))  # noqa: B905
        return banks, test


def create_experiment(
    data: str | Path,
    seed: int,
    bank_count: int = 40,
    mean_row_count: int = DEFAULT_MEAN_ROW_COUNT,
    **fields: object,
) -> Experiment:
    """Return an experiment with the product's defaults that measures every bank.

    data is a generator, a stress case or a data directory. Only a generator takes the two counts.
    """
    source: dict[str, object]
    if data in WORKLOAD_GENERATORS:
        source = {"generator": data, "bank_count": bank_count, "mean_row_count": mean_row_count}
    elif isinstance(data, str) and (case := STRESS_CASES.get(data)):
        source = {"generator": data, "bank_count": case.bank_count}
        source["mean_row_count"] = case.row_count // case.bank_count
    elif Path(data).is_dir():
        source = {"data_directory": data}
    else:
        names = ", ".join([*WORKLOAD_GENERATORS, *STRESS_CASES])
        alternatives = f" or one of: {names}" * isinstance(data, str)
        raise RingvetError(f'--data "{data}" is not a directory{alternatives}')
    return Experiment.model_validate(_EXPERIMENT_DEFAULTS | source | {"seed": seed} | fields)


def load_quality_data(experiment: Experiment) -> BankData:
    """Return the rows of experiment, whose generator may be a stress case."""
    if experiment.generator not in STRESS_CASES:
        return experiment.load_data()
    frames, test_frame = STRESS_CASES[experiment.generator].generate_frames(experiment.seed)
    named_frames = dict(zip(get_bank_names(len(frames)), frames, strict=True))
    return BankData(infer_frame_schema(frames), named_frames, test_frame)


def infer_frame_schema(frames: list[pl.DataFrame]) -> Schema:
    """Return the schema that `ringvet schema infer` gives for frames."""
    with tempfile.TemporaryDirectory() as directory:
        paths = [Path(directory) / f"{index}.parquet" for index in range(len(frames))]
        for path, frame in zip(paths, frames, strict=True):
            frame.write_parquet(path)
        return infer_schema(paths, LABEL).schema


def _compute_zipf_shares(count: int) -> Values:
    weights = 1 / np.arange(1.0, count + 1)
    return np.asarray(weights / weights.sum())


def _sum_level_effects(codes: Codes, rng: Generator) -> Values:
    return np.asarray(sum(rng.normal(size=row.max() + 1)[row] for row in codes))


def _compute_smooth_logits(x: Values, codes: Codes, rng: Generator) -> Values:
    nonlinear = 1.5 * x[0] * x[1] + 1.2 * np.abs(x[2]) + 1.5 * np.sin(2 * x[3])
    linear = rng.normal(size=len(x[:12])) @ x[:12]
    return np.asarray(linear + nonlinear + _sum_level_effects(codes, rng))


def _compute_rule_logits(x: Values, codes: Codes, rng: Generator) -> Values:
    matches = (
        (x[0] > 1.3) & (x[7] < -0.8) & (codes[0] != 0)
        | (x[1] < -1.2) & (x[2] > 1) & (codes[1] % 3 == 1)
        | (np.abs(x[3] - 0.7) < 0.15) & (x[4] > 1.2) & (codes[3] < 2)
        | (x[5] > 0.8) & (codes[2] == 7)
    )
    return np.asarray(7.0 * matches + 0.5 * x[6])


def _compute_checkerboard_logits(x: Values, codes: Codes, rng: Generator) -> Values:
    return np.asarray(8 * np.sin(3 * x[0]) * np.sin(3 * x[1]))


def _compute_outlier_logits(x: Values, codes: Codes, rng: Generator) -> Values:
    directions = rng.normal(size=(3, len(x)))
    directions /= np.linalg.norm(directions, axis=1, keepdims=True)
    return np.asarray(12 * (directions @ x).max(axis=0))


STRESS_CASES = {
    "smooth": StressCase(_compute_smooth_logits, 12, 150_000, 0.02, 20, (5, 12, 30)),
    "rules": StressCase(_compute_rule_logits, 24, 300_000, 0.012, 14, (4, 20, 40, 8)),
    "wide": StressCase(_compute_smooth_logits, 6, 60_000, 0.05, 500),
    "checkerboard": StressCase(_compute_checkerboard_logits, 2, 22_000, 0.3, 2),
    "rare": StressCase(_compute_outlier_logits, 40, 2_000_000, 0.00015, 12),
    "many_levels": StressCase(_compute_smooth_logits, 8, 400_000, 0.03, 6, (2000, 200, 10)),
    "tiny": StressCase(_compute_smooth_logits, 5, 12_000, 0.03, 16, (6, 15)),
}
