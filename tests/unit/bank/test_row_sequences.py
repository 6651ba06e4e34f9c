"""Random sequences of `ringvet bank` commands give the rows that a model of docs/data.md gives.

RINGVET_ROW_SEQUENCE_COUNT sets the number of sequences, and RINGVET_ROW_FIRST_SEED the first seed.
For a long run, add pytest's `-n auto` and set POLARS_MAX_THREADS=1.
"""

import os

import pytest

from tests.support.row_sequences import generate_steps, run_steps, shorten_steps

SEQUENCE_COUNT = int(os.environ.get("RINGVET_ROW_SEQUENCE_COUNT", "60"))
FIRST_SEED = int(os.environ.get("RINGVET_ROW_FIRST_SEED", "0"))


@pytest.fixture(scope="module")
def parent_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("row-sequences")


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEQUENCE_COUNT))
def test_commands_agree_with_the_model(parent_directory, seed):
    steps = generate_steps(seed)

    if failure := run_steps(parent_directory, seed, steps):
        steps = shorten_steps(parent_directory, seed, steps)
        difference, transcript = run_steps(parent_directory, seed, steps) or failure
        pytest.fail(f"{difference}\n{transcript}", pytrace=False)
