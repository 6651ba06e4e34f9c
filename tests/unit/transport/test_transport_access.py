"""TLS, roles, lock-out, limits and their diagnosis, on a real server with real kits."""

import asyncio
import shutil
from contextlib import asynccontextmanager
from dataclasses import dataclass, field, replace
from datetime import timedelta
from pathlib import Path

import grpc
import psutil
import pytest

from ringvet.bench.links import LinkConditions, LinkEmulator
from ringvet.consortium.authority import Authority
from ringvet.consortium.config import BankConfig, ClientConfig, ReplicaAddress
from ringvet.consortium.doctor import check_certificate, check_data, diagnose_member
from ringvet.consortium.kits import PrivateKeys, write_kit
from ringvet.consortium.reachability import check_replicas
from ringvet.consortium.settings import choose_default_settings
from ringvet.consortium.status import fetch_status
from ringvet.ledger.ledger import LedgerUnavailableError
from ringvet.protocol.identity import Role
from ringvet.protocol.records import Charter
from ringvet.simulation.cluster import find_free_address
from ringvet.simulation.generators import GENERATORS
from ringvet.transport.access import AccessControl, PeerLimits
from ringvet.transport.channels import MAX_MESSAGE_BYTES, BindError, create_channel, create_server
from ringvet.transport.client import ClusterUnavailableError, RingClient
from ringvet.transport.credentials import Credentials
from ringvet.transport.echo import create_echo_handler
from ringvet.transport.roster_exchange import create_roster_handler
from ringvet.transport.versions import PROTOCOL_PACKAGE, PROTOCOL_VERSION

GENERATOR = GENERATORS["transactions"](0)
SETTINGS, RULES = choose_default_settings(GENERATOR.schema, "tiny", [1000, 1000], 1)
TIMEOUT_SECONDS = 60


@dataclass
class Consortium:
    directory: Path
    authority: Authority = field(default_factory=Authority.create)

    def enrol(self, name: str, role: Role, validity_days: float = 365) -> Credentials:
        keys = PrivateKeys()
        request = keys.create_request(name, role, "r.test:1" if role is Role.REPLICA else None)
        certificate = self.authority.issue_certificate(request, timedelta(validity_days))
        charter = Charter(
            run_id="run",
            root_certificate=self.authority.root.certificate_pem,
            certificates=(),
            rules=RULES,
            settings=SETTINGS.model_dump_json(),
            seed=0,
        )
        directory = self.directory / role / name
        write_kit(directory, keys, self.authority.create_grant(request, certificate, (), charter))
        return Credentials.load(directory)


class Server:
    """Echoes for every role, and sends an endless stream to banks."""

    def __init__(self, limits: PeerLimits) -> None:
        self.address = find_free_address()
        self.removed_names: set[str] = set()
        self.access = AccessControl(lambda peer: peer.name not in self.removed_names, limits)
        self.stream_ended = asyncio.Event()

    async def send_forever(self, _request, context):
        async with self.access.authorize(context, Role.BANK):
            try:
                while True:
                    await context.write(bytes(2**20))
            finally:
                self.stream_ended.set()


@asynccontextmanager
async def serve(credentials: Credentials, **limits: float):
    server = Server(PeerLimits(**limits))
    grpc_server = create_server(server.address, credentials)
    handlers = {"Stream": grpc.unary_stream_rpc_method_handler(server.send_forever)}
    grpc_server.add_generic_rpc_handlers(
        [create_echo_handler(server.access), grpc.method_handlers_generic_handler("Test", handlers)]
    )
    grpc_server.add_generic_rpc_handlers([create_roster_handler(server.access, credentials.roster)])
    await grpc_server.start()
    try:
        yield server
    finally:
        await grpc_server.stop(None)


async def call_ping(address: str, client: Credentials, data: bytes = b"") -> grpc.StatusCode:
    async with create_channel(address, client, "r1") as channel:
        ping = channel.unary_unary(f"/{PROTOCOL_PACKAGE}.Link/Ping")
        return await ping(data, timeout=TIMEOUT_SECONDS).code()


async def diagnose(address: str, client: Credentials) -> str | None:
    replicas = (ReplicaAddress(name="r1", address=address),)
    config = ClientConfig(kit_directory=client.directory, replicas=replicas)
    (finding,) = await check_replicas(config, client)
    return finding.cause


@pytest.fixture
def consortium(tmp_path):
    return Consortium(tmp_path)


@pytest.fixture
def replica(consortium):
    return consortium.enrol("r1", Role.REPLICA)


@pytest.fixture
def bank(consortium):
    return consortium.enrol("Bank Süd", Role.BANK)


def test_member_connects_despite_proxy_variables(replica, bank, monkeypatch):
    for variable in ("grpc_proxy", "https_proxy"):
        monkeypatch.setenv(variable, f"http://{find_free_address()}")
    for variable in ("no_grpc_proxy", "no_proxy"):
        monkeypatch.delenv(variable, raising=False)

    async def run():
        async with serve(replica) as server:
            assert await call_ping(server.address, bank, b"a") is grpc.StatusCode.OK
            assert await diagnose(server.address, bank) in (None, "slow_link")
            with pytest.raises(BindError, match="in use"):
                create_server(server.address, replica)

    asyncio.run(run())


@pytest.mark.parametrize(
    ("is_foreign", "name", "role", "validity_days", "expected_cause"),
    [
        (True, "r1", Role.REPLICA, 365, "wrong_ca"),
        (False, "r2", Role.REPLICA, 365, "wrong_name"),
        (False, "r1", Role.BANK, 365, "wrong_name"),
        (False, "r1.replica.ringvet.invalid", Role.BANK, 365, "wrong_name"),
        (False, "r1", Role.REPLICA, -0.5, "expired"),
    ],
)
def test_client_refuses_the_wrong_server_and_doctor_says_why(
    consortium, bank, is_foreign, name, role, validity_days, expected_cause
):
    issuer = Consortium(consortium.directory / "other") if is_foreign else consortium

    async def run():
        async with serve(issuer.enrol(name, role, validity_days)) as server:
            assert await call_ping(server.address, bank) is grpc.StatusCode.UNAVAILABLE
            assert await diagnose(server.address, bank) == expected_cause

    asyncio.run(run())


def test_server_refuses_foreign_and_expired_clients(consortium, replica):
    foreign = Consortium(consortium.directory / "other").enrol("a", Role.BANK)
    expired = consortium.enrol("b", Role.BANK, validity_days=-0.5)

    async def run():
        async with serve(replica) as server:
            for client in (replace(foreign, root_pem=replica.root_pem), expired):
                assert await call_ping(server.address, client) is grpc.StatusCode.UNAVAILABLE

    asyncio.run(run())
    assert check_certificate(expired).cause == "expired"
    assert check_certificate(consortium.enrol("c", Role.BANK, 10)).cause == "expiring"


def test_doctor_tells_a_closed_port_from_a_slow_link_and_a_lock_out(replica, bank):
    async def run():
        assert await diagnose(find_free_address(), bank) == "unreachable"
        async with serve(replica) as server:
            with LinkEmulator() as emulator:
                slow_address = emulator.add_route("bank", server.address)
                emulator.set_conditions("bank", LinkConditions(bits_per_second=20e6))
                assert await diagnose(slow_address, bank) == "slow_link"
            server.removed_names.add(bank.identity.name)
            assert await diagnose(server.address, bank) == "not_a_member"

    asyncio.run(run())


def test_doctor_names_the_column_that_the_file_lacks(tmp_path, replica, bank):
    config = BankConfig(
        kit_directory=bank.directory,
        state_directory=tmp_path / "state",
        data_path=tmp_path / "rows.csv",
        replicas=(ReplicaAddress(name="r1", address=find_free_address()),),
    )
    assert check_data(config).cause == "data_missing"
    column = GENERATOR.schema.columns[3].name
    GENERATOR.generate_test_set(500).drop(column).write_csv(config.data_path)

    failures = [finding for finding in diagnose_member(config) if finding.level == "failed"]
    assert [finding.cause for finding in failures] == ["schema_mismatch", "unreachable"]
    assert column in failures[0].message
    (finding,) = diagnose_member(config.model_copy(update={"kit_directory": replica.directory}))
    assert finding.cause == "kit_invalid"

    kit_directory = shutil.copytree(bank.directory, tmp_path / "damaged-kit")
    (kit_directory / "settings.json").write_text("{")
    *_, finding = diagnose_member(config.model_copy(update={"kit_directory": kit_directory}))
    assert finding.cause == "kit_invalid"


def test_removal_ends_the_handler_even_if_the_peer_has_stopped_reading(replica, bank):
    async def run():
        async with serve(replica) as server, create_channel(server.address, bank, "r1") as channel:
            call = channel.unary_stream("/Test/Stream")(b"")
            await call.read()
            await asyncio.sleep(0.5)  # The flow-control window fills.
            server.removed_names.add(bank.identity.name)
            server.access.close_revoked_calls()
            await asyncio.wait_for(server.stream_ended.wait(), TIMEOUT_SECONDS)
            with pytest.raises(grpc.aio.AioRpcError):
                while await call.read():
                    pass

    asyncio.run(run())


def test_replica_that_is_behind_catches_up_before_it_denies(replica, bank):
    async def run():
        async with serve(replica) as server:

            async def fail():
                raise LedgerUnavailableError("no quorum")

            async def read_admission():
                server.removed_names.clear()

            server.removed_names.add(bank.identity.name)
            server.access.catch_up = fail
            assert await call_ping(server.address, bank) is grpc.StatusCode.UNAVAILABLE
            server.access.catch_up = read_admission
            assert await call_ping(server.address, bank) is grpc.StatusCode.OK

    asyncio.run(run())


def test_stream_limit_spans_connections_and_spares_other_peers(consortium, replica, bank):
    async def run():
        async with (
            serve(replica, max_stream_count=2) as server,
            create_channel(server.address, bank, "r1") as channel,
        ):
            calls = [channel.unary_stream("/Test/Stream")(b"") for _ in range(2)]
            await asyncio.gather(*(call.read() for call in calls))
            other = consortium.enrol("other", Role.BANK)
            assert await call_ping(server.address, bank) is grpc.StatusCode.RESOURCE_EXHAUSTED
            assert await call_ping(server.address, other) is grpc.StatusCode.OK
            calls[0].cancel()
            await asyncio.wait_for(server.stream_ended.wait(), TIMEOUT_SECONDS)
            assert await call_ping(server.address, bank) is grpc.StatusCode.OK

    asyncio.run(run())


def test_rate_limit_counts_calls_and_stream_messages_except_from_replicas(replica, bank):
    async def run():
        async with (
            serve(replica, burst_request_count=4, requests_per_second=0.001) as server,
            create_channel(server.address, bank, "r1") as channel,
        ):
            call = channel.stream_stream(f"/{PROTOCOL_PACKAGE}.Link/Echo")()
            for message in (b"a", b"b"):
                await call.write(message)
                assert await call.read() == message
            assert await call_ping(server.address, bank) is grpc.StatusCode.OK
            assert await call_ping(server.address, bank) is grpc.StatusCode.RESOURCE_EXHAUSTED
            for _ in range(6):
                assert await call_ping(server.address, replica) is grpc.StatusCode.OK

    asyncio.run(run())


def test_oversized_message_is_refused(replica, bank):
    async def run():
        async with serve(replica) as server:
            largest = bytes(MAX_MESSAGE_BYTES)
            assert await call_ping(server.address, bank, largest) is grpc.StatusCode.OK
            code = await call_ping(server.address, bank, largest + b"a")
            assert code is grpc.StatusCode.RESOURCE_EXHAUSTED

    asyncio.run(run())


@pytest.mark.parametrize(
    ("method", "caller_version"),
    [
        ("/ringvet.v3.Recovery/ExchangeStatus", "3"),
        ("/ringvet.v99.Link/Ping", "99"),
    ],
)
def test_replica_refuses_another_protocol_version(replica, bank, method, caller_version):
    async def run():
        async with serve(replica) as server, create_channel(server.address, bank, "r1") as channel:
            call = channel.unary_unary(method)(b"", timeout=TIMEOUT_SECONDS)
            assert await call.code() is grpc.StatusCode.UNIMPLEMENTED
            assert f"the caller uses version {caller_version}," in await call.details()
            assert f"the replica uses version {PROTOCOL_VERSION}." in await call.details()

    asyncio.run(run())


def test_status_and_calls_name_a_version_mismatch(replica, bank, monkeypatch):
    monkeypatch.setattr("ringvet.transport.versions.PROTOCOL_VERSION", 3)
    expected = (
        f"mismatch: the caller uses version {PROTOCOL_VERSION}, and the replica uses version 3"
    )

    async def run():
        async with serve(replica) as server, RingClient({"r1": server.address}, bank) as client:
            assert await diagnose(server.address, bank) == "version_mismatch"
            with pytest.raises(ClusterUnavailableError, match=expected):
                await client.get_state(timeout_seconds=0)
            status = await fetch_status(client)
            assert status.phase == "unavailable"
            assert expected in status.activity.awaiting
            assert expected in status.replicas["r1"].activity.awaiting

    asyncio.run(run())


def test_unknown_method_is_not_called_a_version_mismatch(replica, bank):
    async def run():
        async with serve(replica) as server, RingClient({"r1": server.address}, bank) as client:
            with pytest.raises(ClusterUnavailableError, match="Method not found"):
                await client.get_state(timeout_seconds=0)

    asyncio.run(run())


def test_idle_member_receives_new_rosters_on_a_single_connection(tmp_path):
    consortium = Consortium(tmp_path)
    replica, other_replica = (consortium.enrol(name, Role.REPLICA) for name in ("r1", "r2"))
    bank = consortium.enrol("bank", Role.BANK)

    def count_connections(address):
        connections = psutil.Process().net_connections()
        return sum(address.endswith(f":{item.raddr.port}") for item in connections if item.raddr)

    async def run_scenario():
        async with (
            asyncio.timeout(TIMEOUT_SECONDS),
            serve(replica) as server,
            RingClient({"r1": server.address}, bank) as client,
        ):
            await client.get_stub("r1").Follow().code()
            while count_connections(server.address) != 1:
                await asyncio.sleep(0.1)
            replica.roster.add_certificates([other_replica.certificate_pem])
            await bank.roster.changes.wait_until(lambda: "r2" in bank.roster.identities)
            assert count_connections(server.address) == 1

    asyncio.run(run_scenario())
