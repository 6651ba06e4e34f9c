"""Each script in benchmarks/ runs to its output at a small size. No test asserts a speed."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from ringvet.ledger.etcd_binary import find_etcd
from ringvet.simulation.generators.files import GenerationConfig, write_consortium_data
from tests.support.commands import reserve_run_ports, run_command

BENCHMARK_DIRECTORY = Path(__file__).parents[2] / "benchmarks"
SMALL_WORKLOAD = (
    "script.WORKLOAD = script.WORKLOAD.model_copy("
    "update={'model': 'tiny', 'turn_count': 1, 'warmup_turn_count': 100})"
)
SHORT_TRAINING = """
from concurrent.futures import ThreadPoolExecutor
from ringvet.simulation.planning import plan_learning

def plan_short_training(*arguments, **options):
    settings, rules = plan_learning(*arguments, lap_count=2, **options | {"model": "tiny"})
    update = {"min_step_count": 64, "max_step_count": 64}
    training = settings.training.model_copy(update=update)
    return settings.model_copy(update={"training": training}), rules

script.plan_learning = plan_short_training
script.create_worker_pool = lambda _: ThreadPoolExecutor(1)  # A process would lack these changes.
"""
SMOKE_RUNS = {
    "continuous_training": (
        "sys.argv[1:] = '--banks 4 --days 1 --laps 1 --steps 16 --model tiny --pattern-day 1 "
        "--windows 2'.split(); script.main()",
        r'"day": 1, .*"2": \{"pr_auc": [\d.]+, "pattern 1%"',
    ),
    "daily_import": ("script.TIMED_DAY_COUNT = 1; script.main(6000, 2)", "stored: "),
    "download_loop": (
        f"{SMALL_WORKLOAD}; script.ROUND_COUNT = 1; script.main(Path('run'))",
        r"loop: [\d.]+ MB a turn",
    ),
    # A thread for each core would spin at its barriers, while other tests occupy those cores.
    "ensemble_speed": (
        "import os; os.sched_setaffinity(0, [max(os.sched_getaffinity(0))]); script.CORE_COUNT = 1"
        "; script.measure_training(rows=5000, repeats=1)",
        r"local model [\d.]+ s",
    ),
    "export_speed": (
        "script.measure_commands(Path('run'), 'tiny', 5000, 4, 100, 1)",
        r"(?s)bank export: first.*predict input.csv",
    ),
    "load_data": (
        "script.STEP_COUNT = 2; script.main(DATA / 'banks/bank-000.parquet', DATA / 'schema.toml')",
        "sample 2M rows",
    ),
    "pattern_delay": (
        "script.MODEL, script.REPLICA_COUNT, script.PATTERN_NAMES = 'tiny', 1, ('card testing',); "
        "script.ROW_COUNT = script.TEST_ROW_COUNT = 3000; script.main(Path('run'), None, 2, 1, 0)",
        r"\| card testing \| [\d.]+ \|",
    ),
    "pattern_quality": (
        "script.BANK_COUNT, script.TRAINING_BANK_COUNT, script.SCORING_BANK_COUNT = 2, 2, 1; "
        "script.ROW_COUNT, script.TEST_ROW_COUNT, script.LAP_COUNT = 2000, 2000, 1; "
        "script.MODEL, script.PATTERN_COUNTS = 'tiny', {'card testing': 1}; "
        "script.main('transactions', 0)",
        r"\| As a pattern \| [\d.]+ \|",
    ),
    "release_detection": (
        f"{SHORT_TRAINING}script.RINGS, script.FILE_DATA_NAMES = [('transactions', 5)], (); "
        "script.SEQUENCE_COUNT, script.NOISE_DRAW_COUNT = 2, 1; "
        "script.PR_AUC_RELATIVE_TOLERANCE = 0.05; "
        "sys.argv[1:] = ['data', 'cache']; script.main()",
        r"\| transactions \| 5 \| Flagged",
    ),
    "ring_size": (
        "script.SMALL_BANK_COUNT, script.WARMUP_TURN_COUNT, script.TURN_COUNT = 3, 1, 2; "
        "script.main(Path('run'), 4, 1)",
        "all rounds: ",
    ),
    "scorer_speed": (
        "import os; os.sched_setaffinity(0, [max(os.sched_getaffinity(0))]); scorer = script; "
        f"import ensemble_speed as script; script.CORE_COUNT = 1{SHORT_TRAINING}"
        "script.BANK_COUNT, script.MEAN_ROW_COUNT, scorer.SMALLER_ROW_COUNTS = 2, 5000, [500]; "
        "scorer.prepare_files(Path(), rows=2000, experts=2); scorer.measure_commands(Path()); "
        "scorer.measure_scorer(Path()); scorer.measure_lightgbm(Path())",
        r"(?s)predict all.csv: .*difference from predict: 0.*LightGBM frame",
    ),
    "scoring_checks": (
        "script.CORRUPTED_ROW_COUNTS, script.REPEAT_COUNT, script.MAX_PAIR_COUNT = (50,), 1, 2; "
        "sys.argv[1:] = [str(DATA), str(DATA / 'schema.toml')]; script.main()",
        r"\| numbers swapped, up to 50 rows \| \d",
    ),
    "serving_speed": (
        "import os; os.sched_setaffinity(0, [max(os.sched_getaffinity(0))]); serving = script; "
        f"import ensemble_speed as script; script.CORE_COUNT = 1{SHORT_TRAINING}"
        "script.BANK_COUNT, script.MEAN_ROW_COUNT, serving.WARM_UP_SECONDS = 2, 5000, 0; "
        "serving.measure_servers(Path(), 'small', 2, 1, [50], [50], seconds=3)",
        r"(?s)small, 1 cores, 50/s: .* 0 wrong.*FastAPI, 1 cores, 50/s: .* 0 wrong",
    ),
    "step_speed": (
        "import os; os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:]); "
        "script.MODEL, script.ROW_COUNT = 'tiny', 2000; "
        "sys.argv[1:] = '--steps 8 --repeats 1 --share 0.3 --idle-ms 5'.split(); script.main()",
        r"(?s)none, .*preemption, .*steal, 1 threads: median [\d.]+",
    ),
    "turn_kinds": (
        "script.MODEL, script.ROW_COUNT = 'tiny', 2000; "
        "script.measure_turn(Path('run'), 'split', script.LinkConditions(0.001, 1e9))",
        r"attempt_seconds=[\d.]+\ntrain_seconds=",
    ),
    "vetting_speed": (
        "script.MEAN_ROW_COUNT = 5000; script.measure_vetting('tiny', repeats=1)",
        "spectral check: ",
    ),
}
"""By script, the statements that shrink and run it, and a pattern of its output."""
LEDGER_SCRIPTS = {"ledger_age", "long_ledger", "replica_restart"}


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory):
    config = GenerationConfig(bank_count=3, mean_row_count=3000, file_format="parquet")
    write_consortium_data(directory := tmp_path_factory.mktemp("data"), config)
    return directory


def run_script(name, statements, directory, data_directory):
    """Return the output. The script is imported, so that its worker processes can import it too."""
    program = f"import sys; from pathlib import Path; import {name} as script; "
    program += f"DATA = Path({str(data_directory)!r})\n{statements}"
    environment = os.environ | {
        "PYTHONPATH": str(BENCHMARK_DIRECTORY),
        "PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}",
    }
    command = [sys.executable, "-c", program]
    result = subprocess.run(command, cwd=directory, env=environment, capture_output=True, text=True)
    reserve_run_ports(directory)
    assert result.returncode == 0, result.stderr[-4000:]
    return result.stdout


def test_every_script_has_a_smoke_test():
    names = {path.stem for path in BENCHMARK_DIRECTORY.glob("*.py")}

    assert names == SMOKE_RUNS.keys() | LEDGER_SCRIPTS


@pytest.mark.parametrize("name", SMOKE_RUNS)
def test_script_prints_its_figures(name, tmp_path, data_directory):
    statements, expected_pattern = SMOKE_RUNS[name]

    assert re.search(expected_pattern, run_script(name, statements, tmp_path, data_directory))


@pytest.mark.skipif(not find_etcd(), reason="needs etcd")
def test_replicas_restart_on_a_built_ledger(tmp_path, data_directory):
    options = ["--data", data_directory / "banks", "--schema", data_directory / "schema.toml"]
    options += ["--output", "template", "--model", "tiny", "--replicas", "1", "--laps", "1"]
    run_command("simulate", *options, cwd=tmp_path)
    statements = (
        "script.BATCH_ENTRY_COUNT, script.WORKER_COUNT = 50, 2; "
        "script.main(Path('template/ledger.jsonl'), Path('long'), 1100, 4)"
    )
    assert "1,100 entries" in run_script("long_ledger", statements, tmp_path, data_directory)

    statements = "script.CASES = script.CASES[-1:]; "
    statements += "script.SNAPSHOT_INTERVAL_ENTRIES = 500; script.main(Path('long'), 1)"
    output = run_script("replica_restart", statements, tmp_path, data_directory)
    assert re.search(r"all, after a crash, cold: .* 1,1\d\d entries", output)

    statements = "import replica_restart; replica_restart.SNAPSHOT_INTERVAL_ENTRIES = 50; "
    statements += (
        "script.ARCHIVE_OPTIONS = {'local_entry_count': 100, 'segment_entry_count': 200}; "
    )
    output = run_script(
        "ledger_age", f"{statements}script.main(Path('long'))", tmp_path, data_directory
    )
    assert re.search(r"(?s)replacement until healthy: .*flag of a bank, which undoes 2\d\d", output)
