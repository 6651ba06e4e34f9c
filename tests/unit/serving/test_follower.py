"""What a follower publishes, and which flags survive its restart while the ring is down."""

import asyncio
import errno
import tempfile
import threading
from pathlib import Path
from unittest.mock import AsyncMock, MagicMock

import pytest

from ringvet.concurrency import run_until_first_completes
from ringvet.consortium.config import (
    BankConfig,
    ClientConfig,
    ReplicaAddress,
    load_bank_config,
    save_config,
)
from ringvet.protocol.model_status import ModelStatus, ReleaseStatus, RingSummary, SharedParts
from ringvet.serving import flags
from ringvet.serving.following import builds
from ringvet.serving.following import follower as follower_module
from ringvet.serving.following.builds import BuildScheduler
from ringvet.serving.following.follower import (
    DISK_TIMEOUT_SECONDS,
    STANDBY_AGE_SECONDS,
    BankFollower,
    ExportFollower,
)
from ringvet.serving.following.plan import PlanFile
from ringvet.serving.following.process import FollowedExport
from ringvet.serving.following.store import ModelRecord, ModelStore, compute_file_digest
from ringvet.serving.following.switch import FLAG_GRACE_SECONDS, REFRESH_INTERVAL_SECONDS
from ringvet.serving.following.withdrawal_grace import WITHDRAWAL_GRACE_SECONDS
from ringvet.storage.files import write_atomically
from ringvet.transport.client import ClusterUnavailableError
from ringvet.transport.credentials import IDENTITY_FILE
from ringvet.transport.pool import HEDGE_DELAY_SECONDS

PARTS = SharedParts(run_id="run", release_id=7, release_digest="digest", expert_digests={})
REPLICAS = (ReplicaAddress(name="replica", address="127.0.0.1:1"),)
FLAG_DEADLINE_SECONDS = 5
UPDATE_MODEL = BuildScheduler.update_model


def create_client(length=None, flag_index=10, epoch=0):
    """Return a client of a ring that flags PARTS in its 11th entry. For None, it is down.

    With a later flag_index, that entry ends a withdrawal.
    """
    if length is None:
        return MagicMock(get_model_status=AsyncMock(side_effect=ClusterUnavailableError("down")))
    fields = {"length": length, "last_flag_index": flag_index if length > flag_index else 0}
    status = ModelStatus(
        epoch=epoch,
        ring=RingSummary(run_id="run", selection_digest="", withdrawals={}, **fields),
        releases={7: ReleaseStatus(digest="digest", is_flagged=length > 10)},
    )
    return MagicMock(get_model_status=AsyncMock(return_value=status))


def poll_once(follower, length=None, **options):
    asyncio.run(follower._update_plan(create_client(length, **options)))
    return follower._plan_file.read_plan()


def fail_with_full_disk(*_, **__):
    raise OSError(errno.ENOSPC, "No space left on device")


def create_plan_file():
    (plan_file := PlanFile(tempfile.TemporaryFile())).reserve_space()  # noqa: SIM115
    return plan_file


@pytest.fixture(autouse=True)
def disable_disk_timeout(monkeypatch):
    """A thread that starts late on a busy machine must not cause another poll."""
    monkeypatch.setattr(follower_module, "DISK_TIMEOUT_SECONDS", None)


@pytest.fixture
def plan_files():
    """The second is that of a restarted server."""
    plan_files = create_plan_file(), create_plan_file()
    yield plan_files
    for plan_file in plan_files:
        plan_file._file.close()


@pytest.fixture
def config_path(tmp_path, monkeypatch):
    """A bank that has stored one model, of PARTS."""
    config = BankConfig(
        kit_directory=tmp_path, state_directory=tmp_path, data_path=tmp_path, replicas=REPLICAS
    )
    save_config(config, tmp_path / "bank.toml")
    (tmp_path / IDENTITY_FILE).touch()
    store, model_id = ModelStore(tmp_path), "0" * 16
    write_atomically(path := store.directory / model_id / "model.safetensors", b"model")
    record = ModelRecord(
        model_id=model_id,
        input_key="",
        assembly_unix_seconds=0,
        parts=PARTS,
        has_local_model=True,
        file_digests={path.name: compute_file_digest(path)},
    )
    store.write_record(record)
    monkeypatch.setattr(BuildScheduler, "update_model", AsyncMock(return_value=False))
    return tmp_path / "bank.toml"


def test_poll_interval_and_grace_period_fit_within_the_flag_deadline(
    config_path, plan_files, monkeypatch
):
    monkeypatch.setattr(follower_module, "create_client", lambda _: client)
    client, follower = create_client(10), BankFollower(config_path, plan_files[0])
    client.replica_names, client.__aexit__.return_value = ["replica"], False
    follower._wake_up = MagicMock(wait=AsyncMock(side_effect=[None, None, InterruptedError]))

    with pytest.raises(InterruptedError):
        asyncio.run(follower.follow_ring())

    assert client.get_model_status.await_count == 3
    poll_seconds = max(call.args[0] for call in follower._wake_up.wait.await_args_list)
    hedge_seconds = 2 * HEDGE_DELAY_SECONDS  # Two of five replicas may hang.
    assert poll_seconds + hedge_seconds < STANDBY_AGE_SECONDS
    assert STANDBY_AGE_SECONDS + DISK_TIMEOUT_SECONDS + hedge_seconds < FLAG_GRACE_SECONDS
    delay_seconds = max(STANDBY_AGE_SECONDS + hedge_seconds, FLAG_GRACE_SECONDS)
    assert delay_seconds + REFRESH_INTERVAL_SECONDS < FLAG_DEADLINE_SECONDS


def test_standby_reports_a_flag_while_the_follower_hangs_and_its_late_plan_is_ignored(
    config_path, plan_files, monkeypatch
):
    def run_standby(seconds):
        monkeypatch.setattr(follower_module, "read_clock", lambda: seconds)
        return asyncio.run(standby._poll_if_due(client))

    monkeypatch.setattr(follower_module, "read_clock", lambda: 100)
    follower, client = BankFollower(config_path, plan_files[0]), create_client(11)
    standby = BankFollower(config_path, PlanFile(plan_files[0]._file, slot_index=1))
    assert poll_once(follower, 10).model

    assert run_standby(101) == STANDBY_AGE_SECONDS - 1
    client.get_model_status.assert_not_awaited()
    run_standby(100 + STANDBY_AGE_SECONDS)

    for plan in (plan_files[0].read_plan(), poll_once(follower, 10)):
        assert plan.model is None and plan.flag_times == {PARTS.release_key: 100}
    asyncio.run(follower._poll_if_due(create_client()))
    assert plan_files[0]._read_slot(0).flag_times == {PARTS.release_key: 100}


@pytest.mark.parametrize("length", [None, 10], ids=["ring is down", "ledger is old"])
def test_replaced_follower_of_an_export_keeps_the_flag(tmp_path, plan_files, length):
    save_config(ClientConfig(kit_directory=tmp_path, replicas=REPLICAS), path := tmp_path / "toml")
    arguments = path, plan_files[0], FollowedExport(directory=tmp_path, parts=PARTS)
    first_plan = poll_once(ExportFollower(*arguments), 11)

    plan = poll_once(ExportFollower(*arguments), length)

    assert plan.model is None and "is flagged" in plan.problem
    assert plan.confirmation_time == first_plan.confirmation_time


@pytest.mark.parametrize("can_create_files", [True, False])
def test_flag_on_a_full_disk_survives_a_restart(
    config_path, plan_files, monkeypatch, can_create_files
):
    follower = BankFollower(config_path, plan_files[0])
    assert poll_once(follower, 10).model
    (config_path.parent / flags.FLAG_DIRECTORY).mkdir()
    monkeypatch.setattr(flags, "write_atomically", fail_with_full_disk)
    if not can_create_files:
        monkeypatch.setattr(Path, "touch", fail_with_full_disk)
    assert poll_once(follower, 11).model is None

    replaced_plan, restarted_plan = (poll_once(BankFollower(config_path, x)) for x in plan_files)

    assert replaced_plan.model is None and PARTS.release_key in replaced_plan.flag_times
    if can_create_files:
        assert restarted_plan.model is None and PARTS.release_key in restarted_plan.flag_times
    else:
        assert restarted_plan.confirmation_time is None  # No backbone scores.


@pytest.mark.parametrize("cause", ["timeout", "flag", "forced recovery", "restart"])
def test_release_scores_after_the_end_of_a_withdrawal_only_in_its_grace_period(
    config_path, plan_files, monkeypatch, cause
):
    def poll_at(seconds, length, epoch=0):
        monkeypatch.setattr(follower_module, "read_clock", lambda: seconds)
        return poll_once(follower, length, flag_index=20, epoch=epoch)

    follower = BankFollower(config_path, plan_files[0])
    assert poll_at(0, 10).model
    for seconds in (1, WITHDRAWAL_GRACE_SECONDS - 2):
        assert (plan := poll_at(seconds, 11)).model and not plan.flag_times

    if cause == "restart":
        follower = BankFollower(config_path, plan_files[1])
    seconds = WITHDRAWAL_GRACE_SECONDS - (cause != "timeout")
    for _ in range(2):
        plan = poll_at(seconds, 21 if cause == "flag" else 11, int(cause == "forced recovery"))
        assert plan.model is None and PARTS.release_key in plan.flag_times


@pytest.mark.parametrize("slot_index", [0, 1], ids=["follower", "standby"])
@pytest.mark.parametrize(
    ("owner", "name"),
    [
        (follower_module, "get_file_version"),
        (ModelStore, "list_records"),
        (ModelStore, "is_intact"),
        (ModelStore, "get_alias"),
        (flags, "load_witness"),
        (flags, "store_known_flags"),
        (follower_module, "write_atomically"),
        (BuildScheduler, "_compute_input_key"),
        (builds, "create_directory"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_flag_is_published_while_the_disk_hangs(
    config_path, plan_files, monkeypatch, slot_index, owner, name
):
    """The ring flags the release only once the call hangs, and the call outlasts the flag."""
    original, is_hung, is_released = getattr(owner, name), threading.Event(), threading.Event()
    client, flagging_client = create_client(10), create_client(11)
    client.replica_names, client.__aexit__.return_value = ["replica"], False
    plan_file = PlanFile(plan_files[0]._file, slot_index)

    def hang(*arguments):
        if plan_file.read_plan():
            assert threading.current_thread() is not threading.main_thread()
            client.get_model_status = flagging_client.get_model_status
            is_hung.set()
            is_released.wait()
        return original(*arguments)

    async def wait_until(predicate):
        while not predicate():
            await asyncio.sleep(0.01)

    async def observe_flag():
        await wait_until(lambda: is_hung.is_set() and plan_file.read_plan().flag_times)
        assert plan_file.read_plan().model is None
        is_released.set()
        await wait_until(lambda: flags.load_known_flags(load_bank_config(config_path)))

    monkeypatch.setattr(owner, name, hang)
    monkeypatch.setattr(BuildScheduler, "update_model", UPDATE_MODEL)
    monkeypatch.setattr(BuildScheduler, "_is_current", lambda *_: True)
    monkeypatch.setattr(follower_module, "create_client", lambda _: client)
    for constant in ("DISK_TIMEOUT", "POLL_INTERVAL", "STANDBY_AGE"):
        monkeypatch.setattr(follower_module, f"{constant}_SECONDS", 0.01)
    follower = BankFollower(config_path, plan_file)

    asyncio.run(run_until_first_completes(follower.follow_ring(), observe_flag()))
