"""`ringvet bench ring --machines`, with one process on the loopback interface for each machine."""

import json
import random
import secrets
import subprocess

import pytest

from tests.support.commands import RINGVET, run_command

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
        arguments += ["--output", f"output-{index}"]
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


def read_table_rows(report, title):
    section = next(part for part in report.split("### ") if part.startswith(title))
    header, _, *rows = (line[2:-2].split(" | ") for line in section.splitlines() if "|" in line)
    return [dict(zip(header, row, strict=True)) for row in rows]


def test_machines_measure_attackers_slow_banks_and_a_failover(start_machine, tmp_path):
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

    report = run_command("bench", "ring-report", "output-0", "output-1", cwd=tmp_path)
    assert report.startswith("6 turns took")
    total = read_table_rows(report, "Time and limit")[-1]
    assert float(total["Measured"]) == pytest.approx(6 * result["seconds_per_turn"], abs=0.1)
    phases = {row["Phase"]: row for row in read_table_rows(report, "When the members")}
    assert phases["Files generated and loaded"]["Members"] == "banks (4)"
    for row in phases.values():
        assert 0 <= float(row["Half"]) <= float(row["90%"]) <= float(row["Last"]), row
    assert float(phases["Delta downloaded"]["Half"]) <= float(phases["Verdict signed"]["Half"])
    assert phases["Verdict signed"]["Why the last was last"]
    assert "`leader_killed` | 1" in report
    steps = read_table_rows(report, "Single steps")[0]
    assert int(steps["Count"]) >= 8 * result["kept_honest_turn_count"]
    assert "machines [1] are missing" in run_command(
        "bench", "ring-report", "output-0", cwd=tmp_path, expected_exit_code=1
    )


def test_report_reads_the_files_of_a_killed_run(start_machine, tmp_path):
    machine = start_machine(0, 1, "--replicas 1 --turns 10000")
    assert any(line.startswith("turn 3/") for line in machine.stderr)
    machine.kill()
    machine.wait()
    for name in ("ledger.jsonl", "run/samples.jsonl"):
        with (tmp_path / "output-0" / name).open("a") as file:
            file.write('{"time": 17')

    report = run_command("bench", "ring-report", "output-0", cwd=tmp_path)

    assert int(report.split()[0]) >= 2
    rows = read_table_rows(report, "Where their time went")
    leader = next(row for row in rows if (row["Phase"], row["Members"]) == ("Steps", "leader"))
    assert 0 < int(leader["Computing"].rstrip("%")) < 100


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
