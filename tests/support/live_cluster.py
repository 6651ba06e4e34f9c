"""Operates a running cluster through the command line, as its members do."""

import json
from pathlib import Path

import grpc
import httpx
from prometheus_client.parser import text_string_to_metric_families
from typer.testing import CliRunner

from ringvet.cli.main import app
from ringvet.consortium.connection import call_ring, fetch_state
from ringvet.consortium.settings import choose_default_settings
from ringvet.logs import read_log_events
from ringvet.protocol.identity import Role
from ringvet.protocol.records import Record
from ringvet.protocol.state import RingState
from ringvet.simulation.cluster import ClusterSpec, LocalCluster
from ringvet.simulation.generators import GENERATORS
from ringvet.transport.channels import create_channel
from ringvet.transport.client import RingClient
from ringvet.transport.credentials import Credentials
from ringvet.transport.versions import PROTOCOL_PACKAGE

TIMEOUT_SECONDS = 240


def run_command(*arguments: object) -> str:
    result = CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.output


def run_as_operator(cluster: LocalCluster, *arguments: object) -> str:
    return run_command(*arguments, "--config", cluster.kits.operator.with_name("operator.toml"))


def run_as_bank(cluster: LocalCluster, name: str, *arguments: object) -> str:
    return run_command("bank", *arguments, "-c", cluster.kits.banks[name].with_name("bank.toml"))


def wait_for(cluster: LocalCluster, condition: str) -> dict:
    arguments = ("status", "--json", "--wait", condition, "--timeout", TIMEOUT_SECONDS)
    return json.loads(run_as_operator(cluster, *arguments))


def get_state(cluster: LocalCluster) -> RingState:
    return fetch_state(cluster.operator_config)


def add_lap(cluster: LocalCluster) -> None:
    """Add a whole lap. Extra turns after a failed audit may have begun the laps that follow."""
    state = get_state(cluster)
    begun_lap = state.slots[0].lap if not state.is_scheduled(state.slots[0]) else 0
    is_whole = sum(slot.lap == begun_lap for slot in state.slots) == len(
        state.list_members(Role.BANK)
    )
    lap_count = max(state.lap_count + 1, begun_lap + (not is_whole))
    run_as_operator(cluster, "consortium", "set-laps", lap_count)


def train_lap(cluster: LocalCluster) -> set[str]:
    """Return the banks whose turns one more lap added to the lineage."""
    old_tip_id = get_state(cluster).tip.id
    add_lap(cluster)
    wait_for(cluster, "complete")
    state = get_state(cluster)
    return {state.checkpoints[item].bank for item in state.lineage if item > old_tip_id}


def assert_next_turn_is_accepted(cluster: LocalCluster, bank: str) -> None:
    assert bank in train_lap(cluster)


def rotate_key(cluster: LocalCluster, kit: Path, *request_options: str, count: int = 2) -> None:
    identity, directory = Credentials.load(kit).identity, kit.parent
    name = identity.name
    run_command("enrol", "request", identity.role, name, "-C", directory, *request_options)
    for _ in range(count):  # A repetition is harmless.
        run_as_operator(cluster, "member", "rotate", directory / f"{name}.request.json")
    grant_path = cluster.kits.operator.with_name("grants") / f"{name}.grant.json"
    run_command("enrol", "install", grant_path, "-C", directory)


async def call_method(cluster, kit: Path, method: str, data: bytes = b"") -> grpc.StatusCode:
    """Call the first replica. On the wire, a stream of one message is the same as a unary call."""
    replica = cluster.addresses[0]
    async with create_channel(replica.address, Credentials.load(kit), replica.name) as channel:
        call = channel.unary_stream(f"/{PROTOCOL_PACKAGE}.Ring/{method}")(
            data, timeout=TIMEOUT_SECONDS
        )
        try:
            async for _ in call:
                pass
        except grpc.aio.AioRpcError as error:
            return error.code()
        return grpc.StatusCode.OK


def create_cluster(
    directory: Path,
    bank_count: int,
    lap_count: int,
    policy: str = "ringvet",
    model: str = "tiny",
    **options,
) -> LocalCluster:
    """Return an unstarted cluster with short turns. directory also gets a test.csv."""
    generator = GENERATORS["transactions"](0)
    frames = generator.generate_banks(bank_count, mean_row_count=3000, zipf_exponent=0)
    for name, frame in (frames | {"test": generator.generate_test_set(2000)}).items():
        frame.write_csv(directory / f"{name}.csv")
    row_counts = [3000] * bank_count
    settings, rules = choose_default_settings(generator.schema, model, row_counts, lap_count)
    training = settings.training.model_copy(update={"min_step_count": 32, "max_step_count": 32})
    settings = settings.model_copy(update={"training": training, "policy": policy})
    bank_files = {name: directory / f"{name}.csv" for name in frames}
    return LocalCluster(directory, ClusterSpec(bank_files, settings, rules, **options))


def read_metrics(address: str) -> dict[tuple[str, ...], float]:
    """Return each sample by its name and its label values."""
    text = httpx.get(f"http://{address}/metrics", trust_env=False).text
    samples = (sample for item in text_string_to_metric_families(text) for sample in item.samples)
    return {(sample.name, *sample.labels.values()): sample.value for sample in samples}


def list_records(cluster: LocalCluster) -> list[Record]:
    async def read_records(client: RingClient) -> list[Record]:
        await client.get_state(TIMEOUT_SECONDS)
        return [entry.record async for entry in client.iterate_entries()]

    return call_ring(cluster.operator_config, read_records)


def list_log_events(cluster: LocalCluster, name: str, event: str) -> list[dict]:
    events = read_log_events(cluster.children[name].log_path)
    return [item for item in events if item["event"] == event]


def admit_operator(cluster: LocalCluster, name: str, directory: Path) -> Path:
    """Enrol another operator in directory, and return the path of its configuration."""
    run_command("enrol", "request", "operator", name, "-C", directory)
    run_as_operator(cluster, "member", "admit", directory / f"{name}.request.json")
    grant_path = cluster.kits.operator.with_name("grants") / f"{name}.grant.json"
    run_command("enrol", "install", grant_path, "-C", directory)
    return directory / "operator.toml"
