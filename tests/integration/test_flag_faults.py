"""One flag, after a fault of each resource between the ring and a worker. No test needs root.

Each server has several faults at once, and they last until the test has seen the flag apply.
The age limit is an hour, so only the flag or the followers' silence can change a model.
"""

import asyncio
import fcntl
import os
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, ExitStack, suppress
from pathlib import Path

import grpc
import psutil
import pytest

from ringvet import Scorer
from ringvet.bank.witness import WITNESS_FILE
from ringvet.bench.links import LinkConditions, LinkEmulator
from ringvet.consortium.config import save_config
from ringvet.consortium.connection import create_client
from ringvet.serving.flags import FLAG_DIRECTORY
from ringvet.serving.following.plan import SILENCE_TIMEOUT_SECONDS
from ringvet.serving.following.ring_link import RingLink
from ringvet.serving.following.store import FALLBACK_DIRECTORY, LOCAL_MODEL_DIRECTORY, ModelStore
from ringvet.storage.locks import try_lock_directory
from ringvet.transport.access import PeerLimits
from ringvet.transport.credentials import IDENTITY_FILE
from ringvet.transport.pool import ClusterUnavailableError, PermissionDeniedError, ReplacedKeyError
from tests.support.commands import wait_until
from tests.support.live_cluster import (
    create_cluster,
    rotate_key,
    run_as_operator,
    wait_for,
)
from tests.support.serving import is_alive, run_server

pytestmark = pytest.mark.xdist_group("flag_faults")

BANK, SCORER_COUNT = "bank-000", 64
FAULTS = {
    "killed": "deleted_state deleted_tmpdir closed_log killed_follower killed_worker",
    "hung": "hung_state hung_kit hung_log hung_follower hung_supervisor",
    "failing": "failing_state failing_kit full_log hung_link",
    "read-only": "read_only_state read_only_tmpdir read_only_log killed_followers",
    "silent": "hung_followers hung_supervisor",
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("ring"), 4, 1, replica_count=1) as cluster:
        wait_for(cluster, "complete")
        wait_for(cluster, "experts")
        run_as_operator(cluster, "consortium", "pause")
        for name in cluster.bank_configs:
            cluster.kill(name, restart=False)
        yield cluster


class FaultyServer:
    """A server with its own kit, state directory, TMPDIR, log and link. It builds no model."""

    def __init__(self, cluster, stack, links, directory, *arguments):
        self._stack, self._links, self._name = stack, links, directory.name
        config, self._state, self._kit = (
            cluster.bank_configs[BANK],
            *(directory / name for name in ("state", "kit")),
        )
        shutil.copytree(config.kit_directory, self._kit)
        store_directory = ModelStore(self._state).directory
        shutil.copytree(ModelStore(config.state_directory).directory, store_directory)
        stack.enter_context(try_lock_directory(store_directory))
        address = links.add_route(self._name, config.replicas[0].address)
        replica = config.replicas[0].model_copy(update={"address": address, "follows_moves": False})
        paths = {"kit_directory": self._kit, "state_directory": self._state}
        paths["data_path"] = directory / "absent.csv"
        save_config(
            config.model_copy(update=paths | {"replicas": (replica,)}), directory / "bank.toml"
        )
        self._tmpdir = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self._log_reader, self._log = (
            stack.enter_context(os.fdopen(item, mode))
            for item, mode in zip(os.pipe(), ("rb", "wb"), strict=True)
        )
        devices = {"failing": ("/dev/full", "wb"), "read-only": (os.devnull, "rb")}
        if self._name in devices:
            path, mode = devices[self._name]
            self._log = stack.enter_context(Path(path).open(mode))  # noqa: SIM115
        options = {"stderr": self._log, "environment": {"TMPDIR": str(self._tmpdir)}}
        self.server = stack.enter_context(run_server(directory, *arguments, **options))
        self._followers = self.server.list_followers()

    def inject_fault(self, fault):
        store_directory = ModelStore(self._state).directory
        state_paths = store_directory / "pinned", self._state / WITNESS_FILE
        kit_paths = [self._kit / IDENTITY_FILE]
        match fault:
            case "deleted_state":
                self._state.rename(self._state.with_name("deleted"))
            case "deleted_tmpdir":
                for path in self._tmpdir.iterdir():
                    shutil.rmtree(path, ignore_errors=True)  # The monitor may add a file.
            case "hung_state" | "hung_kit":
                for path in state_paths if fault == "hung_state" else kit_paths:
                    path.unlink(missing_ok=True)
                    os.mkfifo(path, 0o600)
            case "failing_state" | "failing_kit":
                for path in state_paths if fault == "failing_state" else kit_paths:
                    path.unlink(missing_ok=True)
                    path.symlink_to(path.name)
            case "read_only_state" | "read_only_tmpdir":
                (self._state / FLAG_DIRECTORY).touch()  # Not even root can then store a flag.
                root = self._state if fault == "read_only_state" else self._tmpdir
                for path in (root, *filter(Path.is_dir, root.iterdir())):
                    self._stack.callback(path.chmod, path.stat().st_mode)
                    path.chmod(0o500)
            case "closed_log":
                self._log_reader.close()
            case "hung_log":  # Through another description, so that the server's writes block.
                path = f"/proc/self/fd/{self._log.fileno()}"
                descriptor = os.open(path, os.O_WRONLY | os.O_NONBLOCK)
                with suppress(BlockingIOError):
                    for _ in range(fcntl.fcntl(descriptor, fcntl.F_GETPIPE_SZ) + 1):
                        os.write(descriptor, b"\n")
                os.close(descriptor)
            case "killed_follower" | "killed_followers":
                for process in self._followers[: 1 if fault == "killed_follower" else 2]:
                    process.kill()
            case "hung_follower" | "hung_followers":
                for process in self._followers[: 1 if fault == "hung_follower" else 2]:
                    self._suspend_process(process)
            case "hung_supervisor":
                self._suspend_process(psutil.Process(self.server.process.pid))
            case "killed_worker":  # Its replacement cannot start without TMPDIR.
                (worker := self.server.list_workers()[0]).kill()
                wait_until(lambda: not is_alive(worker))
            case "hung_link":
                self.set_link_conditions(block_upstream=True, block_downstream=True)
            case _:
                assert fault in ("full_log", "read_only_log")  # These are so from the start.

    def set_link_conditions(self, **conditions):
        self._links.set_conditions(self._name, LinkConditions(**conditions))

    def get_health(self):
        return self.server.client.get("/healthz", headers={"connection": "close"}).json()

    def _suspend_process(self, process):
        def resume_process():
            with suppress(psutil.NoSuchProcess):
                process.resume()

        process.suspend()
        self._stack.callback(resume_process)


async def poll_until_answered(link):
    while True:
        try:
            return await link.fetch_status([])
        except ClusterUnavailableError as error:  # A busy machine may miss the timeout.
            assert "exceeds" not in str(error)


def test_many_followers_hold_no_stream_and_other_calls_cannot_use_up_their_quota(cluster):
    async def poll_ring():
        links = [RingLink(config) for _ in range(2 * SCORER_COUNT)]
        async with AsyncExitStack() as stack:
            for link in links:
                stack.push_async_callback(link._client.close_channels)
                await link.fetch_roster()
                await poll_until_answered(link)
            client = await stack.enter_async_context(create_client(config))
            await client.get_state()

            stub = client.get_stub(client.replica_names[0])
            calls = [stub.Train() for _ in range(PeerLimits().max_stream_count + 1)]
            codes = [asyncio.create_task(call.code()) for call in calls]
            assert await next(asyncio.as_completed(codes)) is grpc.StatusCode.RESOURCE_EXHAUSTED
            for link in links[:3]:
                await poll_until_answered(link)

    config = cluster.bank_configs[BANK]
    asyncio.run(poll_ring())


def test_flag_applies_whichever_resources_have_failed(cluster, tmp_path, monkeypatch):
    config = cluster.bank_configs[BANK]
    store, config_path = (
        ModelStore(config.state_directory),
        config.kit_directory.parent / "bank.toml",
    )
    with ExitStack() as stack:
        links = stack.enter_context(LinkEmulator())
        with monkeypatch.context() as patches:
            patches.setenv("TMPDIR", str(absent_directory := tmp_path / "absent"))
            patches.setattr(tempfile, "tempdir", str(absent_directory))
            followed = stack.enter_context(Scorer.follow(config_path))
        directory = store.directory / (record := store.list_records()[0]).model_id
        assert record.parts.release_id and followed.model_id == record.model_id
        fallback_id, local_id = (
            Scorer.load(directory / name).model_id
            for name in (FALLBACK_DIRECTORY, LOCAL_MODEL_DIRECTORY)
        )
        wait_until(lambda: stack.enter_context(try_lock_directory(store.directory)))
        commands = {name: ("bank", "serve", "--workers", 1 + (name == "killed")) for name in FAULTS}
        commands["export"] = "serve", directory, "--workers", 1

        def start_server(name):
            return FaultyServer(cluster, stack, links, tmp_path / name, *commands[name])

        with ThreadPoolExecutor(3) as pool:
            servers = dict(zip(commands, pool.map(start_server, commands), strict=True))
        export = servers.pop("export")
        for server in (*servers.values(), export):
            wait_until(lambda item=server: item.get_health().get("model_id") == record.model_id)

        for name, faults in FAULTS.items():
            for fault in faults.split():
                servers[name].inject_fault(fault)
        for fault in FAULTS["silent"].split():
            export.inject_fault(fault)
        run_as_operator(cluster, "checkpoint", "flag", record.parts.release_id)
        flag_time = time.monotonic()

        def is_backbone_kept_without_the_ring():
            health = servers["failing"].get_health()
            return health["has_backbone"] and (
                health["knowledge_age_seconds"] > 2 * SILENCE_TIMEOUT_SECONDS
            )

        def has_learned_flag(server):
            now, health = time.monotonic(), server.get_health()
            is_confirmed = now - health["knowledge_age_seconds"] > flag_time + 0.001
            assert not (is_confirmed and health["has_backbone"])
            return is_confirmed and health["model_id"] == fallback_id

        wait_until(is_backbone_kept_without_the_ring)
        servers["failing"].set_link_conditions()
        wait_until(lambda: servers["silent"].get_health()["model_id"] == local_id)
        wait_until(lambda: "no process has polled the ring" in export.get_health().get("error", ""))
        for name in FAULTS.keys() - {"silent"}:
            wait_until(lambda item=servers[name]: has_learned_flag(item))
        wait_until(lambda: followed.model_id == fallback_id)


def test_ring_tells_a_replaced_key_from_a_removal(cluster, tmp_path):
    async def poll_ring():
        link = RingLink(config.model_copy(update={"kit_directory": tmp_path / "kit"}))
        try:
            await poll_until_answered(link)
        finally:
            await link._client.close_channels()

    config = cluster.bank_configs[name := "bank-001"]
    shutil.copytree(config.kit_directory, tmp_path / "kit")

    rotate_key(cluster, config.kit_directory, count=1)
    with pytest.raises(ReplacedKeyError):
        asyncio.run(poll_ring())

    run_as_operator(cluster, "member", "remove", name, "--yes")
    with pytest.raises(PermissionDeniedError) as error:
        asyncio.run(poll_ring())
    assert error.type is PermissionDeniedError
