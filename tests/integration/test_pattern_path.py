"""Fraud that one running bank confirms reaches another bank's running scorer, with no operator."""

import signal
from functools import partial

import numpy as np
import polars as pl

import ringvet
from ringvet.bank.experts.privacy_budget import BudgetStore
from ringvet.bench.planted_patterns import create_card_testing
from ringvet.storage.failpoints import set_failpoint_hook
from tests.support.commands import wait_until
from tests.support.idle_training import ID_OPTIONS, wait_for_training
from tests.support.live_cluster import (
    create_cluster,
    get_state,
    run_as_bank,
    run_as_operator,
    wait_for,
)

BANKS = AUTHOR, RECEIVER, _ = [f"bank-00{index}" for index in range(3)]


def install_crash_hook(path, role, name):
    """Kill the author once, between storing its pattern and submitting it."""

    def crash_once(failpoint):
        if (name, failpoint) == (AUTHOR, "bank.pattern_record_stored") and path.exists():
            path.unlink()
            signal.raise_signal(signal.SIGKILL)

    set_failpoint_hook(crash_once)


def test_pattern_reaches_a_running_scorer_without_a_release_and_a_flag_withdraws_it(tmp_path):
    cluster = create_cluster(
        tmp_path,
        len(BANKS),
        lap_count=1,
        replica_count=1,
        input_options={AUTHOR: ID_OPTIONS},
        process_initializer=partial(install_crash_hook, crash_path := tmp_path / "crash"),
    )
    schema, rng = cluster.spec.settings.data_schema, np.random.default_rng(0)
    own_rows, test_rows = (pl.read_csv(tmp_path / f"{name}.csv") for name in (AUTHOR, "test"))
    create_rows = partial(create_card_testing(schema, rng).create_rows, label=schema.label, rng=rng)
    wave = create_rows(own_rows, row_count=150).with_columns(transaction_id=pl.int_range(150))
    wave.write_csv(tmp_path / "wave.csv")
    later_rows = create_rows(test_rows, row_count=300)

    with cluster:
        wait_for(cluster, "complete")
        for bank in BANKS:
            wait_for_training(cluster, bank)
        run_as_operator(cluster, "consortium", "pause")
        run_as_operator(
            cluster, "consortium", "set-laps", 2
        )  # A complete run would list it anyway.
        release_id = get_state(cluster).release.id
        with ringvet.Scorer.follow(cluster.kits.banks[RECEIVER].with_name("bank.toml")) as scorer:

            def count_patterns():
                return len(scorer.get_current_scorer().model.ensemble.calibration.patterns)

            assert count_patterns() == 0
            crash_path.touch()
            run_as_bank(cluster, AUTHOR, "import", tmp_path / "wave.csv", "--confirm")
            wait_until(count_patterns)

            assert scorer.score_frame(later_rows)["is_alert"].mean() > 0.5
            assert get_state(cluster).release.id == release_id
            assert not crash_path.exists()
            records = BudgetStore(cluster.get_state_directory(AUTHOR)).pattern_records
            assert [record.pattern is not None for record in records] == [False, True]

            run_as_operator(cluster, "checkpoint", "flag", "--bank", AUTHOR)
            wait_until(lambda: not count_patterns())
