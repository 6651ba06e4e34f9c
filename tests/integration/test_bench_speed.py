import json

import pytest

from ringvet.settings import VettingConfig
from tests.support.commands import run_command


def test_ring_benchmark_reports_every_phase_over_an_emulated_link(tmp_path):
    options = "--model tiny --banks 3 --replicas 1 --rows 500 --link 1gbit --unsplit"
    options += " --generator segments"
    turns = "--steps 4 --batch-rows 64 --micro-batches 2 --turns 2 --warmup-turns 1"

    output = run_command("bench", "ring", *options.split(), *turns.split(), cwd=tmp_path)
    result = json.loads(output.splitlines()[0])

    assert (result["turn_count"], result["rows_per_turn"]) == (2, 256)
    assert result["phase_seconds_p50"].keys() == {"handoff", "seal", "train", "vet"}
    assert result["megabytes_to_banks_per_turn"] > 0
    assert result["unsplit_rows_per_second"] > 0


@pytest.mark.parametrize("has_repair", [False, True])
def test_bank_on_a_slow_link_keeps_its_steps_and_is_credited_only_the_rows_it_sent(
    tmp_path, has_repair
):
    options = "--model tiny --banks 3 --replicas 1 --rows 500 --slow-banks 1 --slow-mbit 5"
    turns = "--steps 16 --batch-rows 8192 --cut int8 --turns 1 --warmup-turns 1"
    # Repair rows pass forward without being credited, and a bank's private seed decides whether
    # its turn has any.
    (tmp_path / "settings.toml").write_text("[vetting]\nrepair_weight = 0\n")
    options += "" if has_repair else " --settings settings.toml"

    output = run_command("bench", "ring", *options.split(), *turns.split(), cwd=tmp_path)
    result = json.loads(output.splitlines()[0])

    assert result["slow_banks"] and result["turn_count"] == 1
    assert result["backward_rows_per_turn"] == 16 * 1024
    row_count = result["rows_per_turn"]
    assert 16 * 1024 < row_count < 16 * 8192
    repair_count = has_repair * (VettingConfig().repair_row_fraction * row_count + 16)
    assert row_count <= result["forward_rows_per_turn"] <= row_count + repair_count
