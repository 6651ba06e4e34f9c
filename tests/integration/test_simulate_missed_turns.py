"""`simulate` on a ring whose banks are all too slow for its timeouts."""

from dataclasses import replace

import pytest

from ringvet.protocol.timeouts import Timeouts
from ringvet.simulation.planning import plan_simulation
from ringvet.simulation.run import RunError, run_simulation
from tests.support.simulate_inputs import SCHEMA, create_rows

SHORT_TIMEOUTS = Timeouts(
    first_step_timeout_seconds=0.001, step_timeout_seconds=0.001, turn_timeout_seconds=0.001
)


def test_run_fails_while_every_turn_times_out_and_completes_once_resumed(tmp_path):
    files = {name: tmp_path / f"{name}.parquet" for name in "abc"}
    for path in files.values():
        create_rows().write_parquet(path)
    spec = plan_simulation(files, SCHEMA, replica_count=1, model="tiny", policy="none", lap_count=1)

    with pytest.raises(RunError, match="not complete: most banks keep missing"):
        run_simulation(tmp_path / "run", replace(spec, timeouts=SHORT_TIMEOUTS))
    assert not (tmp_path / "run/report.json").exists()

    report = run_simulation(tmp_path / "run", spec)
    kept_banks = {turn.bank for turn in report.turns if turn.in_final_model}
    assert len(kept_banks) >= 2
    assert kept_banks ^ {turn.bank for turn in report.missed_turns} == set(files)
