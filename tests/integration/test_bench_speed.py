import json

from tests.commands import run_command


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
