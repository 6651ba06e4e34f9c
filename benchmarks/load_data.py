"""Time encoding, reopening and sampling of one bank's file, and report peak resident memory.

Usage: python benchmarks/load_data.py DATA_FILE SCHEMA_FILE
"""

import resource
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

import torch

from ringvet.data.dataset import open_dataset
from ringvet.data.schema import load_schema

STEP_COUNT = 488
FRAUD_ROW_COUNT = 512
LEGITIMATE_ROW_COUNT = 3584


@contextmanager
def measure_phase(name: str) -> Iterator[None]:
    start_time = time.perf_counter()
    yield
    peak_mebibytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024
    print(f"{name}: {time.perf_counter() - start_time:.2f} s, peak {peak_mebibytes} MiB")


def main(data_path: Path, schema_path: Path) -> None:
    with measure_phase("load schema"):
        schema = load_schema(schema_path)
    with TemporaryDirectory() as cache_directory:
        for name in ("encode", "reopen"):
            with measure_phase(name):
                dataset = open_dataset(data_path, schema, Path(cache_directory))
        generator = torch.Generator().manual_seed(0)
        with measure_phase("sample 2M rows"):
            for _ in range(STEP_COUNT):
                dataset.sample_fraud(FRAUD_ROW_COUNT, generator)
                dataset.sample_legitimate(LEGITIMATE_ROW_COUNT, generator)


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
