"""Commands in the environments of batch jobs and containers."""

import json
import os
import subprocess
from pathlib import Path

import pytest

from ringvet.consortium.enrolment import write_request
from ringvet.data.schema import save_schema
from ringvet.model import parallel
from ringvet.protocol.identity import Role
from ringvet.simulation.generators import GENERATORS
from tests.support.commands import RINGVET, run_command

GENERATOR = GENERATORS["transactions"](0)
INFER_ARGUMENTS = ("schema", "infer", "--label", GENERATOR.schema.label)


def test_simulation_with_shadowing_modules_closed_streams_and_a_long_tmpdir(tmp_path):
    (tmp_path / "banks").mkdir()
    (temporary_directory := tmp_path / ("t" * 120)).mkdir()
    for index, rows in enumerate(GENERATOR.generate_test_set(2000).iter_slices(1000)):
        rows.write_csv(tmp_path / f"banks/bank-{index}.csv")
    for module_name in ("lightgbm", "random", "multiprocessing"):
        (tmp_path / f"{module_name}.py").write_text("open('executed', 'w').close()")
    run_command(*INFER_ARGUMENTS, "banks/bank-0.csv", cwd=tmp_path)
    script = (
        '"$0" simulate --data banks --schema schema.toml --output run --laps 1 --model tiny '
        "--replicas 1 <&- >&- 2>&-"
    )
    environment = os.environ | {"TMPDIR": str(temporary_directory), "HOME": os.devnull}
    command = ["sh", "-c", script, RINGVET]
    subprocess.run(command, cwd=tmp_path, env=environment, umask=0o077, check=True)

    assert not (tmp_path / "executed").exists()
    assert (tmp_path / "run/banks/bank-0/model").is_dir()


def test_characters_that_the_output_encoding_lacks_are_escaped(tmp_path):
    name = "opłata_âge"
    GENERATOR.generate_test_set(1000).rename({"amount": name}).write_csv(tmp_path / "bank.csv")
    options = {"cwd": tmp_path, "env": os.environ | {"PYTHONIOENCODING": "koi8-r"}}

    assert r"op\u0142ata_\xe2ge" in run_command(*INFER_ARGUMENTS, "bank.csv", **options)
    command = [RINGVET, "data", "validate", "bank.csv", "--schema", "schema.toml", "--json"]
    assert name in str(json.loads(subprocess.check_output(command, **options)))


@pytest.mark.skipif(not Path("/usr/share/i18n/locales/de_DE").exists(), reason="no locale sources")
def test_operator_with_a_latin_1_locale_admits_a_polish_bank(tmp_path):
    subprocess.run(["localedef", "-i", "de_DE", "-f", "ISO-8859-1", tmp_path / "de_DE"], check=True)
    save_schema(GENERATOR.schema, tmp_path / "schema.toml")
    members = [
        ("r1", Role.REPLICA, "r1.test:7400"),
        ("Łódź", Role.BANK, None),
        ("b", Role.BANK, None),
    ]
    paths = [write_request(tmp_path / member[0], *member)[1] for member in members]
    environment = os.environ | {"LOCPATH": str(tmp_path), "LC_ALL": "de_DE"}
    options = ("--schema", "schema.toml", "--rows-per-bank", "300", "--turns", "split")

    run_command(
        "consortium",
        "init",
        *paths,
        *options,
        cwd=tmp_path,
        env=environment | {"PYTHONIOENCODING": "utf-8"},
    )
    assert (tmp_path / "grants/Łódź.grant.json").exists()


@pytest.mark.parametrize(("quota", "expected_count"), [("50000", 1), ("250000", 3), ("max", 8)])
def test_core_count_respects_the_cpu_quota(tmp_path, monkeypatch, quota, expected_count):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(8))
    monkeypatch.setattr(parallel, "CPU_QUOTA_PATH", tmp_path / "cpu.max")
    parallel.CPU_QUOTA_PATH.write_text(f"{quota} 100000\n")
    assert parallel.count_usable_cores() == expected_count
