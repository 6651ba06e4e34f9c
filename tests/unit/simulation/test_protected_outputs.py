"""No command writes over its own input, or over keys and state that it did not create."""

import shutil
from pathlib import Path

import pytest

from ringvet.consortium.config import load_bank_config
from ringvet.data.schema import load_schema, save_schema
from ringvet.errors import RingvetError
from ringvet.simulation.cluster import LocalCluster
from ringvet.simulation.planning import find_bank_files, plan_simulation
from ringvet.simulation.run_directory import claim_run_directory
from ringvet.storage import files, outputs
from ringvet.storage.outputs import ProtectedPathError
from tests.support.scoring_paths import VERSION_1_EXPORT, run_command

GENERATE = ("data", "generate", "--banks", 2, "--rows", 300, "--test-rows", 50, "--output")
BANK_CONFIG = ("--config", "run/banks/bank-000/bank.toml")
BANK_FILE = "data/banks/bank-000.csv"
WRITERS = {
    "report": ("report", "export/ledger.jsonl"),
    "predict": ("predict", "export", "export/rows.csv"),
    "schema infer": ("schema", "infer", BANK_FILE, "--label", "is_fraud"),
    "bank predict": ("bank", "predict", "data/test.csv", *BANK_CONFIG),
    "ledger export": ("ledger", "export", *BANK_CONFIG),
}


def read_files():
    return {path: path.read_bytes() for path in Path().rglob("*") if path.is_file()}


def create_cluster(directory):
    bank_files, schema = find_bank_files(Path("data/banks")), load_schema(Path("data/schema.toml"))
    return LocalCluster(Path(directory), plan_simulation(bank_files, schema, replica_count=1))


def assert_refused(*arguments):
    expected_files = read_files()
    with pytest.raises(ProtectedPathError):
        run_command(*arguments)
    assert read_files() == expected_files


@pytest.fixture(autouse=True)
def create_files(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    shutil.copytree(VERSION_1_EXPORT, "export", ignore=shutil.ignore_patterns("archives"))
    run_command(*GENERATE, "data")
    create_cluster("run")


@pytest.mark.parametrize(
    ("command", "output"),
    [
        ("report", "export/ledger.jsonl"),
        ("predict", "export/rows.csv"),
        ("predict", "export/model.safetensors"),
        ("schema infer", BANK_FILE),
        ("bank predict", BANK_FILE),
        ("ledger export", BANK_FILE),
    ],
)
def test_input_is_not_replaced_directly_or_through_a_link(command, output):
    Path("link").symlink_to(output)
    assert_refused(*WRITERS[command], "--output", output)
    assert_refused(*WRITERS[command], "--output", "link")


def test_input_with_any_name_is_not_replaced():
    Path("export/ledger.jsonl").rename("entries")
    Path("export/model.safetensors").rename("weights")
    assert_refused("report", "entries", "--output", "entries")
    assert_refused("predict", "weights", "export/rows.csv", "--output", "weights")


@pytest.mark.parametrize("command", WRITERS)
def test_no_file_of_a_member_is_replaced(command):
    paths = [path for path in read_files() if path.parts[0] == "run" and len(path.parts) > 2]
    assert Path("run/operator/authority/root-key.pem") in paths
    for path in [*paths, *Path("export/objects").iterdir(), *Path("export/end-layers").iterdir()]:
        assert_refused(*WRITERS[command], "--output", path)


def test_ledger_export_does_not_replace_the_ledger_of_a_backup():
    Path("export/backup.json").write_text("{}")
    assert_refused(*WRITERS["ledger export"], "--output", "export/ledger.jsonl")


@pytest.mark.parametrize("name", ["schema.toml", "test.csv", "banks/bank-001.csv", "manifest.json"])
def test_data_generate_replaces_only_its_own_files(name):
    files.write_atomically(Path("real", name), b"real")
    assert_refused(*GENERATE, "real")

    expected_files = read_files()
    assert run_command(*GENERATE, "data").exit_code == 0
    assert read_files() == expected_files


def test_failed_write_keeps_the_previous_schema(monkeypatch):
    path, expected_files = Path("data/schema.toml"), read_files()

    def raise_error(step):
        if step == "file.before_fsync":
            raise OSError("the disk failed")

    monkeypatch.setattr(files, "reach_failpoint", raise_error)
    with pytest.raises(RingvetError, match="the disk failed"):
        save_schema(load_schema(path), path, ["another comment"])
    assert read_files() == expected_files


@pytest.mark.parametrize("output", ["deployment", "run/operator/authority", "data", "export"])
def test_simulate_and_demo_refuse_a_directory_with_foreign_entries(output):
    shutil.copytree("run/operator", "deployment/operator")
    expected_files = read_files()
    inputs = ("--data", "data/banks", "--schema", "data/schema.toml", "--replicas", 1)

    with pytest.raises(ProtectedPathError):
        run_command("simulate", *inputs, "--output", output)
    with pytest.raises(RingvetError, match="another --output"):
        run_command("demo", "--output", output)

    assert read_files() == expected_files


def test_interrupted_provisioning_is_repeated_unless_a_replica_has_run():
    Path("run/charter.json").unlink()
    create_cluster("run")
    assert Path("run/charter.json").exists()

    Path("run/charter.json").unlink()
    Path("run/replicas/replica-0/state").mkdir()
    with pytest.raises(ProtectedPathError, match="replica-0/state"):
        claim_run_directory(Path("run"))


def test_configuration_in_a_copied_run_names_the_copy():
    shutil.copytree("run", "copy")
    config = load_bank_config(Path("copy/banks/bank-000/bank.toml").absolute())
    assert config.state_directory == Path("copy/banks/bank-000/state").absolute()
    assert config.kit_directory == Path("copy/banks/bank-000/kit").absolute()


@pytest.mark.parametrize(
    "name",
    ["witness.txt", "expert-source.txt", "trained-data.json", "1.ab12.spent", "7.ab12cd34.json"],
)
def test_small_state_file_is_not_replaced(tmp_path, name):
    (tmp_path / name).touch()
    with pytest.raises(outputs.ProtectedPathError):
        outputs.validate_output_path(tmp_path / name)
