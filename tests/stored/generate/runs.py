"""Writes version 1 runs, exports, kits and backups. Needs the released code: see ../README.md."""

import io
import json
import os
import shutil
import signal
import subprocess
import sys
import tarfile
from contextlib import ExitStack, chdir
from dataclasses import replace
from functools import partial
from itertools import count
from pathlib import Path
from tempfile import TemporaryDirectory

import rows
from ringvet.storage.entry_log import iterate_entries
from tests.commands import wait_until

from ringvet.data.schema import load_schema
from ringvet.simulation.cluster import LocalCluster, find_free_address
from ringvet.simulation.planning import find_bank_files, plan_simulation
from ringvet.storage.failpoints import set_failpoint_hook

COMMAND = [sys.executable, Path(__file__).absolute().with_name("released_cli.py")]
STORED_DIRECTORY = b"/srv/ringvet"
"""Replaces the working directory in the archives."""
SETTINGS = """\
[rules]
release_interval_turns = 48
rollback_horizon = 64

[training]
min_step_count = 96
max_step_count = 96
"""
REPLICA_SETTINGS = """
[timeouts]
heartbeat_interval_seconds = 0.5
heartbeat_timeout_seconds = 4
startup_timeout_seconds = 120
rejoin_timeout_seconds = 60
first_step_timeout_seconds = 120
step_timeout_seconds = 30
turn_timeout_seconds = 600
verdict_timeout_seconds = 60
straggler_wait_fraction = 0.5

[limits]
max_stream_count = 64
requests_per_second = 400
burst_request_count = 2000
"""
BANK_SETTINGS = """
[input]
separator = ";"
decimal_separator = ","
encoding = "cp1252"
timestamp_format = "%d.%m.%Y %H:%M:%S"
missing_values = ["-999"]
"""


def run_command(arguments):
    subprocess.run([*COMMAND, *arguments.split()], check=True)


def write_archive(name, output_directory):
    """Archive the directory name, without the paths, users and times of this machine."""
    with tarfile.open(output_directory / f"{name}.tar.xz", "w:xz", preset=9) as archive:
        for path in [Path(name), *sorted(Path(name).rglob("*"))]:
            info = tarfile.TarInfo(str(path))
            info.mode = path.stat().st_mode & 0o777
            info.type = tarfile.DIRTYPE if path.is_dir() else tarfile.REGTYPE
            data = b"" if path.is_dir() else path.read_bytes()
            if path.name in ("log.jsonl", "etcd.log") or path.suffix == ".toml":
                data = data.replace(bytes(Path.cwd()), STORED_DIRECTORY)
            assert bytes(Path.cwd()) not in data and os.fsencode(sys.prefix) not in data, path
            info.size = len(data)
            archive.addfile(info, io.BytesIO(data))


def simulate_run(name, replica_count, lap_count, model="tiny"):
    run_command(
        f"simulate --data inputs/banks --schema inputs/schema.toml --settings inputs/settings.toml "
        f"--output {name} --replicas {replica_count} --laps {lap_count} --model {model}"
    )


def write_scores(model, input_name, output):
    run_command(f"predict {model} inputs/scoring/{input_name} --output {output}")


def create_inputs():
    rows.write_bank_files(Path("inputs/banks"))
    rows.write_scoring_files(Path("inputs/scoring"))
    Path("inputs/settings.toml").write_text(SETTINGS)
    run_command(
        "schema infer inputs/banks/east.csv inputs/banks/north.csv --label fraud "
        "--output inputs/schema.toml"
    )


def create_export():
    simulate_run("export-run", replica_count=1, lap_count=3, model="small")
    shutil.copytree("export-run/banks/east/model", "export/model")
    for path in Path("inputs/scoring").iterdir():
        write_scores("export/model", path.name, f"export/{path.stem}-scores.csv")


def create_finished_run(name, replica_count):
    simulate_run(name, replica_count, lap_count=2)
    write_scores(f"{name}/banks/east/model", "iso.csv", f"{name}/expected-scores.csv")


def stop_leader_during_vote(marker_path, vote_number, role, name):
    vote_numbers = count(1)

    def stop_at_failpoint(failpoint):
        is_vote = failpoint.startswith("leader.after_verifiers_selected")
        if is_vote and next(vote_numbers) == vote_number:
            marker_path.touch()
            os.kill(os.getpid(), signal.SIGSTOP)

    set_failpoint_hook(stop_at_failpoint)


def interrupt_run(name, operator_command, vote_number):
    """Restart a finished run, apply operator_command, and kill the leader in that vote."""
    marker_path = Path(f"{name}.stopped").absolute()
    bank_files = find_bank_files(Path("inputs/banks"))
    spec = plan_simulation(bank_files, load_schema(Path("inputs/schema.toml")), replica_count=1)
    initializer = partial(stop_leader_during_vote, marker_path, vote_number)
    with LocalCluster(Path(name), replace(spec, process_initializer=initializer)) as cluster:
        for command in ("status --wait connected", operator_command):
            run_command(f"{command} --config {name}/operator/operator.toml")
        wait_until(marker_path.exists, timeout_seconds=90)
        cluster.kill("replica-0", restart=False)
    shutil.copytree(name, f"{name}-copy")  # Opening SQLite would checkpoint its write-ahead log.
    entries = iterate_entries(Path(f"{name}-copy/replicas/replica-0/state/ledger.sqlite"))
    Path(name, "expected-ledger.jsonl").write_bytes(b"".join(item + b"\n" for item in entries))


def create_unfinished_replay(name):
    """Flag the first of 4 turns: 1 replay is accepted, 1 is open and 1 is in the queue."""
    simulate_run(name, replica_count=1, lap_count=1)
    turn_id = json.loads(Path(name, "report.json").read_text())["turns"][0]["attempt_id"]
    interrupt_run(name, f"checkpoint flag {turn_id}", vote_number=2)


def create_unfinished_lap(name, vote_number):
    simulate_run(name, replica_count=1, lap_count=1)
    interrupt_run(name, "consortium set-laps 2", vote_number)


def create_deployment():
    """Leave kits, configuration files and backups, a pending request and an uninstalled grant."""
    banks = ("east", "north", "south")
    Path("deployment/operator").mkdir(parents=True)
    with chdir("deployment"):
        run_command(f"enrol request replica replica --address {find_free_address()} -C replica")
        run_command("enrol request auditor auditor -C auditor")
        for bank in rows.BANK_NAMES:
            run_command(f"enrol request bank {bank} -C {bank}")
        requests = " ".join(f"../{n}/{n}.request.json" for n in ("replica", "auditor", *banks))
        with chdir("operator"):
            run_command(
                f"consortium init {requests} --schema ../../inputs/schema.toml --model tiny "
                "--settings ../../inputs/settings.toml --rows-per-bank 1500 --laps 2"
            )
        run_command("enrol install operator/grants/replica.grant.json -C replica")
        for bank in banks:
            grant, data = f"operator/grants/{bank}.grant.json", f"../inputs/banks/{bank}.csv"
            run_command(f"enrol install {grant} -C {bank} --data {data}")
        for path, text in (
            ("replica/replica.toml", REPLICA_SETTINGS),
            ("south/bank.toml", BANK_SETTINGS),
        ):
            Path(path).write_text(Path(path).read_text() + text)
        roles = {"replica": "replica"} | dict.fromkeys(banks, "bank")
        with ExitStack() as stack:
            for name, role in roles.items():
                process = stack.enter_context(subprocess.Popen([*COMMAND, role, "run"], cwd=name))
                stack.callback(process.terminate)
            run_command("status --wait complete --config operator/operator.toml")
            run_command(
                "bank predict ../inputs/scoring/european.csv --output expected-scores.csv "
                "--config south/bank.toml"
            )
        for name, role in roles.items():
            run_command(f"{role} backup {name}/backup --config {name}/{role}.toml")
            shutil.rmtree(f"{name}/state")


def write_archives(output_directory):
    builders = {
        "inputs": create_inputs,
        "export": create_export,
        "run-1-replica": partial(create_finished_run, "run-1-replica", 1),
        "run-3-replicas": partial(create_finished_run, "run-3-replicas", 3),
        "run-open-replay": partial(create_unfinished_replay, "run-open-replay"),
        "run-open-turn": partial(create_unfinished_lap, "run-open-turn", 2),
        "run-open-release": partial(create_unfinished_lap, "run-open-release", 5),
        "deployment": create_deployment,
    }
    output_directory.mkdir(parents=True)
    with TemporaryDirectory() as directory, chdir(directory):
        for name, create_files in builders.items():
            create_files()
            write_archive(name, output_directory)


if __name__ == "__main__":
    write_archives(Path(sys.argv[1]).absolute() / "archives")
