"""Settings that etcd would reject, a full database and a missing DNS record cost no data."""

import socket
from contextlib import suppress
from functools import partial

import grpc
import pytest
from aetcd.rpc import rpc_pb2 as rpc
from aetcd.rpc import rpc_pb2_grpc as stubs

from ringvet.consortium.config import split_address
from ringvet.ledger import etcd_settings
from ringvet.ledger.etcd_binary import ETCD_VARIABLE, find_etcd
from ringvet.ledger.etcd_client import EtcdClient
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.records import TurnSkipped
from ringvet.protocol.timeouts import Timeouts
from ringvet.replica.recovery.operations import request_recovery
from ringvet.simulation.cluster import find_free_address
from tests.support.etcd_programs import (
    TESTED_RELEASES,
    list_archives,
    read_position,
    select_etcd_release,
    select_etcd_script,
)
from tests.support.ledger_cluster import connect_etcd, run_in_event_loop, run_ledger_cluster

# A DNS label has at most 63 bytes, so no resolver can send a query for this name.
UNRESOLVABLE_HOST = "x" * 64 + ".invalid"
QUOTA_BYTES = 8 << 20
PADDING = "0" * (64 << 10)
OVERFLOW_ENTRY_COUNT = 2 * QUOTA_BYTES // len(PADDING)


def update_config(cluster, name, **fields):
    cluster.configs[name] = cluster.configs[name].model_copy(update=fields)


def replace_host(address, host):
    return f"{host}:{split_address(address)[1]}"


@pytest.mark.parametrize("setting", ["host_name", "heartbeat_timeout"])
@run_in_event_loop
async def test_setting_that_etcd_rejects_as_written_works(tmp_path, setting):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 5)
        await cluster.kill(cluster.names)
        for name, config in cluster.configs.items():
            fields = {"timeouts": Timeouts(heartbeat_timeout_seconds=180)}
            if setting == "host_name":
                # /etc/hosts ignores case, and etcd accepts no name but the lowercase "localhost".
                keys = ("bind_address", "etcd_peer_bind_address", "etcd_client_bind_address")
                fields = {key: replace_host(getattr(config, key), "LOCALHOST") for key in keys}
            update_config(cluster, name, **fields)

        await cluster.start(cluster.names)

        await cluster.check_entries(cluster.names)
        assert list_archives(cluster) == []


@run_in_event_loop
async def test_unusable_bind_address_is_named_before_data_is_discarded(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 5)
        await cluster.check_entries("c")
        await cluster.kill("c")
        config, position = cluster.configs["c"], read_position(cluster, "c")
        for address, expected_reason in (
            (replace_host(config.etcd_peer_bind_address, UNRESOLVABLE_HOST), "does not resolve"),
            (replace_host(config.etcd_peer_bind_address, "192.0.2.1"), "of this machine"),
            (config.etcd_client_bind_address, "the port is in use"),
        ):
            update_config(cluster, "c", etcd_peer_bind_address=address)
            await cluster.start("c")
            assert f"bind_address = {address!r}" in await cluster.wait_for_reason(
                "c", expected_reason
            )
            await cluster.kill("c")
            assert read_position(cluster, "c") == position

        cluster.configs["c"] = config
        with socket.create_server(split_address(config.etcd_peer_bind_address)):
            await cluster.start("c")
            reason = await cluster.wait_for_reason("c", "the port is in use")
            assert "change etcd_peer_bind_address" in reason
            assert read_position(cluster, "c") == position
        await cluster.check_entries("c")


@run_in_event_loop
async def test_rejoin_names_an_outdated_etcd_client_address_of_a_peer(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 5)
        await cluster.kill("c")
        address, (peer, *others) = find_free_address(), cluster.configs["c"].replicas
        peer = peer.model_copy(update={"etcd_client_address": address})
        update_config(cluster, "c", replicas=(peer, *others))

        await cluster.start("c")

        reason = await cluster.wait_for_reason("c", "no version from a")
        assert f"etcd_client_address = {address!r}" in reason


@run_in_event_loop
async def test_unforeseen_exit_is_quoted_and_keeps_the_data(tmp_path, monkeypatch):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 5)
        await cluster.check_entries(cluster.names)
        await cluster.kill(cluster.names)
        positions, etcd_path = [read_position(cluster, name) for name in "abc"], find_etcd()
        select_etcd_script(monkeypatch, tmp_path, f'exec {etcd_path} "$@" --election-timeout=1')

        await cluster.start(cluster.names)

        for name in cluster.names:
            await cluster.wait_for_reason(name, "--election-timeout[1ms] should be at least")
        await cluster.kill(cluster.names)
        assert [read_position(cluster, name) for name in "abc"] == positions
        monkeypatch.setenv(ETCD_VARIABLE, str(etcd_path))
        await cluster.start(cluster.names)
        await cluster.check_entries(cluster.names)


@run_in_event_loop
async def test_rejoin_outlasts_an_unresolvable_peer_name(tmp_path):
    """c's own configuration also lags behind: it still has e's earlier address."""
    async with run_ledger_cluster(tmp_path, 5) as cluster:
        await cluster.append("a", 5)
        await cluster.kill("ce")
        address = replace_host(cluster.configs["e"].etcd_peer_bind_address, UNRESOLVABLE_HOST)
        await cluster.append("a")
        async with connect_etcd(cluster, "a") as channel:
            client = EtcdClient(channel)
            member = next(item for item in await client.list_members() if item.name == "e")
            await client.update_peer_url(member.member_id, f"https://{address}")
        state_directory = cluster.configs["c"].state_directory

        await cluster.start("c")
        log_path = state_directory / "etcd.log"
        await cluster.wait_until(lambda: "failed to resolve URL Host" in log_path.read_text())
        first_pid = cluster.get_etcd_pid("c")

        await cluster.check_entries("c")
        assert cluster.get_etcd_pid("c") == first_pid


def create_padded_entry(cluster, name):
    return LedgerEntry.create(
        cluster.credentials[name],
        cluster.charter.run_id,
        index=len(cluster.entries),
        previous_hash=PADDING,
        record=TurnSkipped(bank="bank-0"),
        unix_seconds=0.0,
        epoch=cluster.ledgers[name].epoch,
    )


@TESTED_RELEASES
@run_in_event_loop
async def test_ledger_outgrows_the_quota_while_a_replica_is_down(tmp_path, monkeypatch, release):
    select_etcd_release(monkeypatch, release)
    monkeypatch.setattr(etcd_settings, "QUOTA_BYTES", QUOTA_BYTES)
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        cluster.create_entry = partial(create_padded_entry, cluster)
        await cluster.kill("c")

        await cluster.append("a", OVERFLOW_ENTRY_COUNT)

        assert sum(map(len, cluster.entries)) > 2 * QUOTA_BYTES
        await cluster.start("c")
        await cluster.check_entries(cluster.names)

        # A forced recovery writes the whole ledger into a new etcd cluster.
        request_recovery(cluster.configs["a"])
        await cluster.wait_until(lambda: all(item.epoch for item in cluster.ledgers.values()))
        await cluster.append("b")
        await cluster.check_entries(cluster.names)


@TESTED_RELEASES
@run_in_event_loop
async def test_full_database_is_reported_until_space_is_freed(tmp_path, monkeypatch, release):
    select_etcd_release(monkeypatch, release)
    monkeypatch.setattr(etcd_settings, "QUOTA_BYTES", QUOTA_BYTES)
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 5)
        async with connect_etcd(cluster, "c") as channel:
            for index in range(OVERFLOW_ENTRY_COUNT):
                request = rpc.PutRequest(key=b"other/%d" % index, value=PADDING.encode())
                with suppress(grpc.aio.AioRpcError):
                    await stubs.KVStub(channel).Put(request)
        for name in cluster.names:
            await cluster.wait_for_reason(name, "reached its quota of 8 MiB")
        await cluster.kill("c")  # The member that raised the alarm cannot clear it.
        await cluster.wait_for_reason("a", "reached its quota")

        async with connect_etcd(cluster, "a") as channel:
            request = rpc.DeleteRangeRequest(key=b"other/", range_end=b"other0")
            while True:
                with suppress(grpc.aio.AioRpcError):  # c may have been the Raft leader.
                    await stubs.KVStub(channel).DeleteRange(request, timeout=2)
                    break

        await cluster.append("a")
        await cluster.start("c")
        await cluster.check_entries(cluster.names)
