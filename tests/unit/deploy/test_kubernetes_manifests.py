"""The manifests fit the Kubernetes schemas, the command line and the configuration files."""

import re
import shlex
import tomllib
from importlib.metadata import version
from pathlib import Path

import kubernetes_validate
import pytest
import yaml
from typer.main import get_command

from ringvet.cli.main import app
from ringvet.consortium.config import BankConfig, ReplicaConfig, parse_config, split_address
from ringvet.consortium.local import provision_local_consortium
from ringvet.protocol.rules import RingRules
from tests.support.bank_rows import SETTINGS
from tests.support.deploy_files import DEPLOY_DIRECTORY, get_pod_spec, load_kubernetes_resources

RESOURCES = {(item["kind"], item["metadata"]["name"]): item for item in load_kubernetes_resources()}
POD_NAMES = ("ringvet-replica", "ringvet-bank", "ringvet-scorer")


def parse_arguments(arguments):
    """Return the parameters of the command, without running it. Raises for an unknown option."""
    command, arguments = get_command(app), list(arguments)
    while hasattr(command, "commands"):
        command = command.commands[arguments.pop(0)]
    return command.make_context(command.name, arguments).params


def load_mounted_config(pod):
    (container,) = pod["containers"]
    path = Path(
        next(item["value"] for item in container["env"] if item["name"] == "RINGVET_CONFIG")
    )
    (name,) = (m["name"] for m in container["volumeMounts"] if m["mountPath"] == str(path.parent))
    (volume,) = (item for item in pod["volumes"] if item["name"] == name)
    text = RESOURCES["ConfigMap", volume["configMap"]["name"]]["data"][path.name]
    return parse_config(
        ReplicaConfig if path.stem == "replica" else BankConfig, tomllib.loads(text), path
    )


@pytest.mark.parametrize("kubernetes_version", ["1.28", "1.37"])
def test_resources_fit_the_schemas(kubernetes_version):
    for resource in RESOURCES.values():
        assert kubernetes_validate.validate(resource, kubernetes_version, strict=True)


def test_schemas_refuse_an_unknown_field_of_a_container():
    (resource,) = (item for item in load_kubernetes_resources() if item["kind"] == "Deployment")
    resource["spec"]["template"]["spec"]["containers"][0]["readyProbe"] = {}
    with pytest.raises(kubernetes_validate.ValidationError, match="readyProbe"):
        kubernetes_validate.validate(resource, "1.37", strict=True)


@pytest.mark.parametrize("name", POD_NAMES)
def test_pod_runs_a_valid_command_with_its_files_and_ports(name):
    pod = get_pod_spec(name)
    (container,) = pod["containers"]
    parameters, config = parse_arguments(container["args"]), load_mounted_config(pod)
    mounts = {Path(item["mountPath"]): item.get("readOnly") for item in container["volumeMounts"]}
    if name == "ringvet-scorer":
        addresses = [parameters["bind_address"]]
        assert all(mounts[Path(parameters[key]).parent] for key in ("tls_path", "token_path"))
    else:
        keys = ("bind_address", "etcd_peer_bind_address", "etcd_client_bind_address")
        addresses = [*filter(None, map(vars(config).get, keys)), config.metrics_address]

    assert container["image"] == f"ringvet:{version('ringvet')}"
    assert pod["securityContext"]["runAsNonRoot"]
    assert mounts[config.kit_directory]
    assert not mounts[config.state_directory.parent]
    ports = [(item["name"], item["containerPort"]) for item in container["ports"]]
    assert [port for _, port in ports] == [split_address(item)[1] for item in addresses]
    service = RESOURCES["Service", name]["spec"]
    assert [(item["name"], item["port"]) for item in service["ports"]] == ports


def test_each_replica_mounts_a_whole_kit(tmp_path):
    kits = provision_local_consortium(tmp_path, ["a", "b"], ["r", "s"], RingRules(), SETTINGS, 0)
    names = {path.name for path in kits.replicas["r"].iterdir()}
    volume = next(
        item for item in get_pod_spec("ringvet-replica")["volumes"] if "projected" in item
    )
    sources = [source["secret"]["items"] for source in volume["projected"]["sources"]]

    assert len(sources) == RESOURCES["StatefulSet", "ringvet-replica"]["spec"]["replicas"]
    for index, items in enumerate(sources):
        expected = {name: f"ringvet-replica-{index}/{name}" for name in names}
        assert {item["key"]: item["path"] for item in items} == expected


def test_units_and_compose_services_run_valid_commands():
    text = "".join(path.read_text() for path in DEPLOY_DIRECTORY.glob("*.service"))
    commands = list(map(shlex.split, re.findall(r"^ExecStart=\S+ (.*)", text, re.MULTILINE)))
    services = yaml.safe_load((DEPLOY_DIRECTORY / "compose.yaml").read_text())["services"]
    commands += [service["command"] for service in services.values() if "command" in service]

    assert len(commands) == 5
    assert all("config" in parse_arguments(arguments) for arguments in commands)
