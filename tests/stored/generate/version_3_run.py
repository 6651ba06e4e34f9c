"""Writes a finished simulation with 3 replicas. Needs the released code: see ../README.md."""

import shutil
import sys
from contextlib import chdir
from datetime import timedelta
from pathlib import Path
from tempfile import TemporaryDirectory

import runs
from released_cli import PORTS, VALIDITY

from ringvet.cli.main import main
from ringvet.consortium import authority, issuer
from ringvet.simulation import cluster

SIMULATION = (
    "simulate --data inputs/banks --schema inputs/schema.toml --settings inputs/settings.toml "
    "--output run-3-replicas --replicas 3 --laps 1 --model tiny"
)


def run_main(command):
    sys.argv[1:] = command.split()
    try:
        main()
    except SystemExit as error:
        assert not error.code


def write_run(output_directory, *commands):
    """Archive the simulation after commands, which run beside its directory."""
    create_builder = issuer.create_builder
    for module in (authority, issuer):
        module.create_builder = lambda name, key, _: create_builder(name, key, VALIDITY)
    issuer.MAX_CLOCK_SKEW = timedelta(days=3650)
    cluster.find_free_address = (f"127.0.0.1:{port}" for port in PORTS).__next__
    runs.COMMAND = [Path(sys.executable).with_name("ringvet")]
    with TemporaryDirectory() as directory, chdir(directory):
        runs.create_inputs()
        for command in (SIMULATION, *commands):
            run_main(command)
        shutil.rmtree("run-3-replicas/banks")
        runs.write_archive("run-3-replicas", output_directory)


if __name__ == "__main__":
    write_run(Path(sys.argv[1]).absolute())
