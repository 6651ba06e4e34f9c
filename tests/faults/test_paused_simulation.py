"""`simulate --flag-bank` on a run that has ended or has paused itself."""

from dataclasses import replace
from functools import partial

import pytest

from ringvet.bench.faults.workload import create_workload_spec
from ringvet.protocol.commands import FlagBanks
from ringvet.simulation.run import RunError, run_simulation
from tests.faults import patches


def test_flag_of_a_bank_resumes_a_paused_run_and_withdraws_its_export(tmp_path):
    request_path = tmp_path / "ruin-releases"
    spec = create_workload_spec(tmp_path, 6, 1, attack_name="no_attack", generator_name="narrow")
    initializer = partial(patches.ruin_releases_on_request, request_path)
    rules = spec.rules.model_copy(update={"lap_count": 2, "max_extra_turns": 8})
    spec = replace(spec, rules=rules, process_initializer=initializer)
    run_simulation(tmp_path, spec)
    request_path.touch()
    spec = replace(spec, rules=rules.model_copy(update={"lap_count": 3}))
    with pytest.raises(RunError, match="--flag-bank"):
        run_simulation(tmp_path, spec)
    request_path.unlink()

    run_simulation(tmp_path, spec, actions=[FlagBanks(names=("bank-002",))])

    exported_banks = {path.parent.name for path in tmp_path.glob("banks/*/model")}
    assert exported_banks == set(spec.bank_files) - {"bank-002"}
