"""`ringvet bench ring --machines`, with one process on the loopback interface for each machine."""

import json
import random
import secrets
import subprocess

import pytest

from tests.commands import RINGVET, run_command

OPTIONS = "--model tiny --banks 4 --rows 500 --steps 8 --batch-rows 64 --warmup-turns 1"


@pytest.fixture
def start_machine(tmp_path):
    host = ".".join(map(str, [127, *random.SystemRandom().sample(range(1, 255), 3)]))
    (tmp_path / "secret").write_text(secrets.token_hex(32))
    processes = []

    def start(index, machine_count, options):
        machines = ",".join([host] * machine_count)
        shared = f"--machines {machines} --secret-file secret --cache cache {OPTIONS}"
        arguments = f"bench ring {shared} --machine-index {index} {options}".split()
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        processes.append(subprocess.Popen([RINGVET, *arguments], cwd=tmp_path, **pipes))
        return processes[-1]

    yield start
    for process in processes:
        process.kill()
        process.communicate()


def wait_for_exit(process, expected_exit_code):
    output, errors = process.communicate(timeout=280)
    assert process.returncode == expected_exit_code, errors
    assert "Traceback" not in errors
    return output, errors


def test_machines_measure_attackers_slow_banks_and_a_failover(start_machine):
    options = "--turns 6 --malicious-banks 1 --attack nan_frame --slow-banks 1 --slow-mbit 50"
    machines = [start_machine(index, 2, f"{options} --kill-leader-turn 1") for index in range(2)]

    output, progress = wait_for_exit(machines[0], 0)
    assert wait_for_exit(machines[1], 0) == ("", "")

    result = json.loads(output)
    assert result["refusal_counts"]["interrupted"] >= 1 and result["failover_seconds"] > 0
    assert result["refused_malicious_turn_count"] == result["malicious_turn_count"] >= 1
    assert result["kept_honest_turn_count"] == result["honest_turn_count"] >= 2
    assert result["slow_banks"]["turn_count"] + result["other_banks"]["turn_count"] == 6
    assert result["forward_rows_per_turn"] >= result["backward_rows_per_turn"] >= 8 * 64
    assert result["roofline_seconds"].keys() == {"train", "handoff"}
    assert len(progress.splitlines()) == 7


def test_stopped_machine_ends_the_run_with_the_figures_so_far(start_machine):
    machines = [start_machine(index, 2, "--replicas 1 --turns 10000") for index in range(2)]
    assert any(line.startswith("turn 2/") for line in machines[0].stderr)

    machines[1].terminate()

    (output, errors), (_, other_errors) = (wait_for_exit(machine, 1) for machine in machines)
    assert json.loads(output)["kept_honest_turn_count"] >= 2
    assert "machine 1: interrupted" in errors and "machine 1: interrupted" in other_errors


def test_machine_with_other_options_is_refused(start_machine):
    for machine in [start_machine(index, 2, f"--replicas 1 --seed {index}") for index in range(2)]:
        assert "machines 0 and 1 differ in their options" in wait_for_exit(machine, 1)[1]


@pytest.mark.parametrize(
    ("options", "expected_option"),
    [
        ("--machines 127.0.0.1,127.0.0.1", "--secret-file"),
        ("--machines 127.0.0.1:7500", "--machines"),
        ("--machine-index 1", "--machine-index"),
    ],
)
def test_invalid_machine_options_are_named(tmp_path, options, expected_option):
    output = run_command("bench", "ring", *options.split(), cwd=tmp_path, expected_exit_code=2)

    assert expected_option in output
