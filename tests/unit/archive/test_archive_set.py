"""Archives in directories and on a real S3 server: copies, independence and confidentiality."""

import asyncio
import errno
import os
import shutil
import stat
import threading
from pathlib import Path
from unittest.mock import Mock

import pytest
from pydantic import ValidationError

from ringvet.archive import archive_set
from ringvet.archive.backends import ArchiveError, BucketBackend
from ringvet.concurrency import run_in_daemon_thread
from ringvet.consortium.archives import open_archives
from ringvet.consortium.authority import Authority
from ringvet.consortium.config import (
    ArchiveLocation,
    ArchiveSettings,
    ConfigError,
    ReplicaAddress,
    ReplicaConfig,
    load_replica_config,
    save_config,
)
from ringvet.consortium.kits import (
    ARCHIVE_KEY_FILE,
    PrivateKeys,
    load_archive_key,
    load_charter,
    write_kit,
)
from ringvet.consortium.local import provision_local_consortium
from ringvet.protocol.identity import Role
from ringvet.protocol.rules import RingRules
from ringvet.replica.recovery.backup import create_backup
from ringvet.storage.files import PRIVATE_FILE_MODE, write_atomically
from ringvet.storage.objects import ObjectStore, ObjectUnavailableError, hash_object
from ringvet.transport.credentials import KitError
from tests.support.memory_bucket import run_memory_bucket
from tests.support.replica_backup import StoppedReplica
from tests.support.s3_server import CREDENTIALS, run_s3_server

DATA = b"the delta of a turn"
DIGEST = hash_object(DATA)
BLOB_NAME = f"objects/{DIGEST[:3]}/{DIGEST}"
pytestmark = pytest.mark.xdist_group("archive_set")


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with run_s3_server(tmp_path_factory.mktemp("s3") / "server") as server:
        yield server


def create_config(directory, *targets, key=bytes(32), **settings):
    write_atomically(directory / "kit" / ARCHIVE_KEY_FILE, key, PRIVATE_FILE_MODE)
    locations = [
        ArchiveLocation(directory=item) if isinstance(item, Path) else item for item in targets
    ]
    return ReplicaConfig(
        kit_directory=directory / "kit",
        state_directory=directory / "state",
        bind_address="127.0.0.1:1",
        replicas=(ReplicaAddress(name="r", address="127.0.0.1:1"),),
        archive=ArchiveSettings(targets=locations, **settings),
    )


def create_archives(directory, *targets, **settings):
    return open_archives(create_config(directory, *targets, **settings))


def create_replica_with_backup_target(directory, target_directory, backup_directory):
    replica = StoppedReplica(directory)
    targets = [ArchiveLocation(directory=target_directory)]
    settings = ArchiveSettings(targets=targets, backup_directory=backup_directory)
    replica.config = replica.config.model_copy(update={"archive": settings})
    replica.accept_turns(1)
    return replica


@pytest.fixture
def directories(tmp_path):
    paths = tmp_path / "first", tmp_path / "second"
    for path in paths:
        path.mkdir()
    return paths


def test_two_archives_hold_private_encrypted_copies(tmp_path, directories):
    archives = create_archives(tmp_path, *directories)
    assert asyncio.run(archives.store(DIGEST, DATA))
    assert asyncio.run(archives.fetch(DIGEST)) == DATA
    for directory in directories:
        assert DATA not in (directory / BLOB_NAME).read_bytes()
        assert not any(stat.S_IMODE(path.stat().st_mode) & 0o77 for path in directory.rglob("*"))


def test_one_archive_is_not_enough(tmp_path, directories):
    assert not asyncio.run(create_archives(tmp_path, directories[0]).store(DIGEST, DATA))


@pytest.mark.parametrize("create_alias", [os.symlink, shutil.copytree])
def test_alias_of_an_archive_is_not_independent(tmp_path, directories, create_alias):
    asyncio.run(create_archives(tmp_path, directories[0]).store(DIGEST, DATA))
    create_alias(directories[0], tmp_path / "alias")
    archives = create_archives(tmp_path, directories[0], tmp_path / "alias")
    assert not asyncio.run(archives.store(DIGEST, DATA))
    assert f"same archive as {directories[0]}" in archives.connections[1].error


def test_absent_directory_is_not_created(tmp_path, directories):
    archives = create_archives(tmp_path, directories[0], tmp_path / "unmounted")
    assert not asyncio.run(archives.store(DIGEST, DATA))
    assert not (tmp_path / "unmounted").exists()


def test_backup_counts_as_the_second_copy(tmp_path, directories):
    replica = create_replica_with_backup_target(tmp_path, *directories)

    def store_object():
        return asyncio.run(open_archives(replica.config).store(DIGEST, DATA))

    assert not store_object()
    create_backup(replica.config, directories[1])
    assert store_object()
    assert ObjectStore(directories[1] / "objects").get(DIGEST) == DATA


@pytest.mark.parametrize(
    ("manifest", "expected"),
    [(b'{"run_id": "other"}', "a backup of run other, not"), (b"", "malformed")],
)
def test_backup_of_another_run_is_no_copy(tmp_path, directories, manifest, expected):
    archives = open_archives(create_replica_with_backup_target(tmp_path, *directories).config)
    (path := directories[1] / "backup.json").write_bytes(manifest)

    assert not asyncio.run(archives.store(DIGEST, DATA))

    assert expected in archives.connections[1].error
    assert list(directories[1].iterdir()) == [path]


@pytest.mark.parametrize("name", ["archive-id", BLOB_NAME])
def test_io_error_is_damage_only_for_an_object(tmp_path, directories, monkeypatch, name):
    archives, open_path = create_archives(tmp_path, *directories), Path.open
    asyncio.run(archives.store(DIGEST, DATA))
    errors = [OSError(errno.EIO, "Input/output error")]

    def fail_first_read(path, *arguments, **options):
        if path == directories[0] / name and errors:
            raise errors.pop()
        return open_path(path, *arguments, **options)

    monkeypatch.setattr(Path, "open", fail_first_read)
    asyncio.run(archives.probe_targets())
    copies, connection = asyncio.run(archives.replicate(DIGEST)), archives.connections[0]

    if name == BLOB_NAME:
        assert copies.is_redundant and copies.damaged == {connection.identity}
    else:
        assert connection.error == "cannot read archive-id: Input/output error"


@pytest.mark.parametrize("asks_failed_targets", [True, False])
def test_slow_fetch_outlasts_failed_writes(tmp_path, directories, monkeypatch, asks_failed_targets):
    archives, is_released = create_archives(tmp_path, *directories), threading.Event()
    asyncio.run(archives.store(DIGEST, DATA))
    monkeypatch.setattr(archive_set, "HEDGE_SECONDS", 0)

    def get_slowly(digest):
        return is_released.wait() and DATA if digest == DIGEST else None

    for target in (item.target for item in archives.connections):
        monkeypatch.setattr(target, "_write", Mock(side_effect=OSError(errno.ENOSPC, "full")))
        monkeypatch.setattr(target, "get", get_slowly)

    async def fetch_after_failed_writes():
        assert not await archives.store(hash_object(b"new"), b"new")
        task = asyncio.create_task(archives.fetch(DIGEST, asks_failed_targets))
        for _ in range(100):  # With HEDGE_SECONDS = 0, a check takes a few loop iterations.
            await asyncio.sleep(0)
        is_released.set()
        return await task

    assert asyncio.run(fetch_after_failed_writes()) == DATA
    assert not archives.list_usable()


@pytest.mark.parametrize("index", [0, 4, 10, 20, -1, None])
def test_damaged_copy_is_skipped_and_repaired(tmp_path, directories, index):
    archives = create_archives(tmp_path, *directories)
    asyncio.run(archives.store(DIGEST, DATA))
    blob = bytearray((directories[0] / BLOB_NAME).read_bytes())
    if index is None:
        del blob[3:]
    else:
        blob[index] ^= 1
    (directories[0] / BLOB_NAME).write_bytes(blob)
    assert asyncio.run(archives.fetch(DIGEST)) == DATA
    copies = asyncio.run(archives.replicate(DIGEST))
    assert copies.is_redundant and copies.damaged == {archives.connections[0].identity}
    assert archives.connections[0].target.get(DIGEST) == DATA


def test_write_that_does_not_read_back_is_no_copy(tmp_path, directories, monkeypatch):
    archives = create_archives(tmp_path, *directories)
    monkeypatch.setattr(archives.connections[1].target, "_write", lambda *_: None)
    assert not asyncio.run(archives.store(DIGEST, DATA))
    assert "read back" in archives.connections[1].error


def test_other_key_neither_reads_nor_overwrites(tmp_path, directories):
    asyncio.run(create_archives(tmp_path, *directories).store(DIGEST, DATA))
    blob = (directories[0] / BLOB_NAME).read_bytes()
    archives = create_archives(tmp_path, *directories, key=b"1" * 32)
    assert not asyncio.run(archives.store(DIGEST, DATA))
    assert "another consortium" in archives.connections[0].error
    assert (directories[0] / BLOB_NAME).read_bytes() == blob
    with pytest.raises(ObjectUnavailableError):
        asyncio.run(archives.fetch(DIGEST))


def test_fetch_passes_an_archive_that_hangs(tmp_path, directories, monkeypatch):
    archives, is_released = create_archives(tmp_path, *directories), threading.Event()
    asyncio.run(archives.store(DIGEST, DATA))
    monkeypatch.setattr(archive_set, "HEDGE_SECONDS", 0.01)
    monkeypatch.setattr(
        archives.connections[0].target, "get", lambda _: is_released.wait() and None
    )
    assert asyncio.run(archives.fetch(DIGEST)) == DATA
    is_released.set()


def test_only_replicas_hold_the_key_and_the_authority_derives_it(tmp_path):
    banks, rules = [f"bank-{index}" for index in range(4)], RingRules()
    kits = provision_local_consortium(tmp_path, banks, ["r0", "r1"], rules, rules, 0)
    key = Authority.load(kits.authority_directory).derive_archive_key()
    assert [load_archive_key(kit) for kit in kits.replicas.values()] == [key, key]
    assert key != Authority.create().derive_archive_key()
    authority, keys = Authority.load(kits.authority_directory), PrivateKeys()
    request = keys.create_request("r0", Role.REPLICA, "127.0.0.1:1")
    certificate, charter = authority.issue_certificate(request), load_charter(kits.replicas["r0"])
    write_kit(tmp_path / "rotated", keys, authority.create_grant(request, certificate, (), charter))
    assert load_archive_key(tmp_path / "rotated") == key
    for kit in (*kits.banks.values(), kits.operator, kits.auditor):
        with pytest.raises(KitError, match="another replica"):
            load_archive_key(kit)


@pytest.mark.parametrize(
    ("targets", "expected"),
    [
        ([{"endpoint": "http://s3.example", "bucket": "a"}], "must use https"),
        ([{"endpoint": "https://s3.example/a", "bucket": "a"}], "must be https://HOST"),
        ([{"bucket": "a"}], "either directory"),
        ([{"directory": "/a", "bucket": "a"}], "either directory"),
        ([{}], "either directory"),
        ([{"directory": "/a"}, {"directory": "/b/../a/c"}], "not independent"),
        (
            [{"endpoint": f"https://s3.example{end}", "bucket": "a"} for end in ("/", ":443")],
            "two targets name the bucket",
        ),
    ],
)
def test_invalid_targets_are_refused(tmp_path, targets, expected):
    with pytest.raises(ValidationError, match=expected):
        create_config(tmp_path, *targets)


def test_archive_in_the_state_directory_is_refused(tmp_path):
    with pytest.raises(ValidationError, match="not independent"):
        create_config(tmp_path, tmp_path / "state" / "archive")


def test_settings_survive_saving(tmp_path, directories):
    bucket = {"endpoint": "http://127.0.0.1:1", "bucket": "a"}
    config = create_config(tmp_path, directories[0], bucket, local_checkpoint_count=5)
    save_config(config, tmp_path / "replica.toml")
    assert load_replica_config(tmp_path / "replica.toml") == config


def test_bucket_without_credentials_is_refused_before_any_call(tmp_path, monkeypatch):
    monkeypatch.delenv("AWS_ACCESS_KEY_ID", raising=False)
    with pytest.raises(ConfigError, match="has no credentials"):
        create_archives(tmp_path, {"endpoint": "http://127.0.0.1:1", "bucket": "a"})


def test_bucket_stores_and_repairs(tmp_path, directories, server, monkeypatch):
    location = server.create_bucket("repairs")
    monkeypatch.setenv("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:1")
    archives, bucket = (
        create_archives(tmp_path, location, directories[0]),
        server.open_bucket("repairs"),
    )
    large = os.urandom(9 << 20)
    for data in (DATA, large):
        assert asyncio.run(archives.store(hash_object(data), data))
        assert archives.connections[0].target.get(hash_object(data)) == data
    assert DATA not in bytes(bucket.read(BLOB_NAME))
    bucket.write(BLOB_NAME, b"damaged")
    assert asyncio.run(archives.replicate(DIGEST)).damaged == {archives.connections[0].identity}
    assert archives.connections[0].target.get(DIGEST) == DATA
    assert not archives.connections[0].target.contains(hash_object(b"absent"))
    bucket.create("created", b"replaced")
    assert bucket.read("created") == b"1"


@pytest.mark.parametrize("is_root_trusted", [True, False])
def test_bucket_certificate_is_verified(
    tmp_path, directories, server, monkeypatch, is_root_trusted
):
    monkeypatch.setenv("AWS_ALLOW_INVALID_CERTIFICATES", "true")
    root_path = server.root_certificate_path if is_root_trusted else None
    fields = {"endpoint": server.tls_endpoint, "root_certificate_path": root_path}
    location = server.create_bucket("tls").model_copy(update=fields)
    archives = create_archives(tmp_path, location, directories[0])
    assert asyncio.run(archives.store(DIGEST, DATA)) == is_root_trusted
    error = archives.connections[0].error
    assert error is None if is_root_trusted else "certificate" in error.lower(), error


def test_one_bucket_under_two_host_names_is_not_independent(tmp_path, server):
    location = server.create_bucket("aliased")
    endpoint = server.endpoint.replace("127.0.0.1", "localhost")
    archives = create_archives(
        tmp_path, location, location.model_copy(update={"endpoint": endpoint})
    )
    assert not asyncio.run(archives.store(DIGEST, DATA))
    assert "same archive" in archives.connections[1].error


@pytest.mark.parametrize("is_secret_right", [True, False])
def test_credentials_from_the_environment(
    tmp_path, directories, server, monkeypatch, is_secret_right
):
    location = server.create_bucket("environment").model_copy(update={"credentials_path": None})
    secret = CREDENTIALS["secret_access_key"] if is_secret_right else "a wrong secret"
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", CREDENTIALS["access_key_id"])
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", secret)
    monkeypatch.delenv("AWS_SESSION_TOKEN", raising=False)
    archives = create_archives(tmp_path, location, directories[0])
    assert asyncio.run(archives.store(DIGEST, DATA)) == is_secret_right
    error = archives.connections[0].error
    assert error is None if is_secret_right else "403" in error and secret not in error


@pytest.mark.parametrize(
    ("name", "value"), [("AWS_ACCESS_KEY_ID", "key\n"), ("AWS_CONDITIONAL_PUT", "disabled")]
)
def test_bucket_works_with_unusual_variables(tmp_path, directories, monkeypatch, name, value):
    with run_memory_bucket(monkeypatch) as bucket:
        monkeypatch.setenv(name, value)
        archives = create_archives(tmp_path, bucket.location, directories[0])
        assert asyncio.run(archives.store(DIGEST, DATA))


def test_invalid_bucket_settings_are_configuration_errors(tmp_path, monkeypatch):
    (path := tmp_path / "root.der").write_bytes(b"\x30\x82\x01\x00")
    with run_memory_bucket(monkeypatch) as bucket:
        with pytest.raises(ConfigError, match=r"root\.der"):
            create_archives(
                tmp_path, bucket.location.model_copy(update={"root_certificate_path": path})
            )
        monkeypatch.setenv("AWS_SESSION_TOKEN", "first\nsecond")
        with pytest.raises(ConfigError, match="token of the archive bucket"):
            create_archives(tmp_path, bucket.location)


def test_panic_of_the_s3_library_is_an_archive_error(monkeypatch):
    credentials = CREDENTIALS | {"access_key_id": "invalid\nheader", "token": None}
    with run_memory_bucket(monkeypatch) as bucket, pytest.raises(ArchiveError):
        BucketBackend(bucket.location.endpoint, "ring", "us-east-1", credentials).read("name")


def test_daemon_thread_passes_on_a_base_exception():
    class PanicError(BaseException):
        pass

    async def call_function():
        async with asyncio.timeout(30):
            await run_in_daemon_thread(Mock(side_effect=PanicError))

    with pytest.raises(PanicError):
        asyncio.run(call_function())
