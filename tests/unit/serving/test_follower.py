"""What a follower publishes, and which flags survive its restart while the ring is down."""

import asyncio
import errno
import os
import shutil
import threading
from pathlib import Path
from types import SimpleNamespace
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
    STANDBY_AGE_SECONDS,
    STANDBY_SILENCE_SECONDS,
    BankFollower,
    ExportFollower,
)
from ringvet.serving.following.plan import SILENCE_TIMEOUT_SECONDS, PlanFile
from ringvet.serving.following.process import FollowedExport
from ringvet.serving.following.store import ModelRecord, ModelStore, compute_file_digest
from ringvet.serving.following.switch import FLAG_GRACE_SECONDS, REFRESH_INTERVAL_SECONDS
from ringvet.serving.following.withdrawal_grace import WITHDRAWAL_GRACE_SECONDS
from ringvet.storage.files import write_atomically
from ringvet.transport.client import ClusterUnavailableError
from ringvet.transport.pool import HEDGE_DELAY_SECONDS, PermissionDeniedError, ReplacedKeyError

PARTS = SharedParts(run_id="run", release_id=7, release_digest="digest", expert_digests={})
REPLICAS = (ReplicaAddress(name="replica", address="127.0.0.1:1"),)
FLAG_DEADLINE_SECONDS = 5
UPDATE_MODEL = BuildScheduler.update_model


def create_link(length=None, flag_index=10, epoch=0, error_type=ClusterUnavailableError):
    """Return a link to a ring that flags PARTS in its 11th entry. For None, it is down.

    With a later flag_index, that entry ends a withdrawal.
    """

    def fetch_status(models):
        if length is None:
            raise error_type("down")
        fields = {"length": length, "last_flag_index": flag_index if length > flag_index else 0}
        release = ReleaseStatus(digest="digest", is_flagged=length > 10)
        return ModelStatus(
            epoch=epoch,
            ring=RingSummary(run_id="run", selection_digest="", withdrawals={}, **fields),
            releases={7: release} if PARTS in models and length > 7 else {},
        )

    return MagicMock(
        fetch_status=AsyncMock(side_effect=fetch_status),
        fetch_roster=AsyncMock(),
        refresh_roster=asyncio.Event().wait,
        follow_kit=asyncio.Event().wait,
    )


def poll_once(follower, length=None, **options):
    async def poll():
        await follower._access_files()
        await follower._poll_if_due(create_link(length, **options))
        await follower._access_files()

    asyncio.run(poll())
    return follower._plan_file.read_plan()


async def wait_until(predicate):
    async with asyncio.timeout(120):
        while not predicate():
            await asyncio.sleep(0.01)


def fail_with_full_disk(*_, **__):
    raise OSError(errno.ENOSPC, "No space left on device")


@pytest.fixture
def plan_files():
    """The second is that of a restarted server."""
    return PlanFile(), PlanFile()


@pytest.fixture
def config_path(tmp_path, monkeypatch):
    """A bank that has stored one model, of PARTS."""
    config = BankConfig(
        kit_directory=tmp_path, state_directory=tmp_path, data_path=tmp_path, replicas=REPLICAS
    )
    save_config(config, tmp_path / "bank.toml")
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


def test_poll_interval_and_grace_period_fit_within_the_flag_deadline(config_path, plan_files):
    follower = BankFollower(config_path, plan_files[0])
    assert poll_once(follower, 10).model
    poll_seconds = asyncio.run(follower._poll_if_due(create_link(10)))

    hedge_seconds = 2 * HEDGE_DELAY_SECONDS  # Two of five replicas may hang.
    assert poll_seconds + max(hedge_seconds, STANDBY_SILENCE_SECONDS) < STANDBY_AGE_SECONDS
    assert STANDBY_AGE_SECONDS + hedge_seconds < FLAG_GRACE_SECONDS
    delay_seconds = max(
        STANDBY_AGE_SECONDS + hedge_seconds,
        FLAG_GRACE_SECONDS,
        poll_seconds + SILENCE_TIMEOUT_SECONDS,
    )
    assert delay_seconds + REFRESH_INTERVAL_SECONDS < FLAG_DEADLINE_SECONDS


def test_standby_reports_a_flag_while_the_follower_hangs_and_its_late_plan_is_ignored(
    config_path, plan_files, monkeypatch
):
    def run_standby(seconds):
        monkeypatch.setattr(follower_module, "read_clock", lambda: seconds)
        return asyncio.run(standby._poll_if_due(link))

    monkeypatch.setattr(follower_module, "read_clock", lambda: 100)
    follower, link = BankFollower(config_path, plan_files[0]), create_link(11)
    standby = BankFollower(config_path, PlanFile(plan_files[0].descriptor, slot_index=1))
    asyncio.run(standby._access_files())
    assert poll_once(follower, 10).model

    assert run_standby(101) == STANDBY_AGE_SECONDS - 1
    link.fetch_status.assert_not_awaited()
    run_standby(100 + STANDBY_AGE_SECONDS)

    for plan in (plan_files[0].read_plan(), poll_once(follower, 10)):
        assert plan.model is None and plan.flag_times == {PARTS.release_key: 100}
    asyncio.run(follower._poll_if_due(create_link()))
    assert plan_files[0]._plans[0].read_content().flag_times == {PARTS.release_key: 100}


def test_standby_leaves_a_silent_ring_to_a_follower_that_is_alive(
    config_path, plan_files, monkeypatch
):
    standby, link = BankFollower(config_path, PlanFile(plan_files[0].descriptor, 1)), create_link()
    plan_files[0].write_heartbeat(100)

    for seconds, expected_count in ((100, 0), (100 + STANDBY_SILENCE_SECONDS, 1)):
        monkeypatch.setattr(follower_module, "read_clock", lambda now=seconds: now)
        asyncio.run(standby._poll_if_due(link))
        assert link.fetch_status.await_count == expected_count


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
        assert restarted_plan.confirmation_time is None  # No shared part scores.


@pytest.mark.parametrize("poller", ["follower", "replacement", "restarted follower"])
@pytest.mark.parametrize("cause", ["timeout", "flag", "forced recovery"])
def test_release_scores_after_the_end_of_a_withdrawal_only_in_its_grace_period(
    config_path, plan_files, monkeypatch, cause, poller
):
    def poll_at(seconds, length, epoch=0):
        monkeypatch.setattr(follower_module, "read_clock", lambda: seconds)
        monkeypatch.setattr(follower_module, "time", SimpleNamespace(time=lambda: 1e9 + seconds))
        plan_file = PlanFile() if poller == "restarted follower" else plan_files[0]
        current = follower if poller == "follower" else BankFollower(config_path, plan_file)
        return poll_once(current, length, flag_index=20, epoch=epoch)

    follower = BankFollower(config_path, plan_files[0])
    assert poll_at(0, 10).model
    for seconds in (1, WITHDRAWAL_GRACE_SECONDS - 2):
        assert (plan := poll_at(seconds, 11)).model and not plan.flag_times

    seconds = WITHDRAWAL_GRACE_SECONDS - (cause != "timeout")
    for _ in range(2):
        plan = poll_at(seconds, 21 if cause == "flag" else 11, int(cause == "forced recovery"))
        assert plan.model is None and PARTS.release_key in plan.flag_times


def test_read_only_store_confirms_nothing_after_a_restart(config_path, plan_files, monkeypatch):
    assert poll_once(BankFollower(config_path, plan_files[0]), 10).model
    assert poll_once(BankFollower(config_path, PlanFile())).confirmation_time is not None

    monkeypatch.setattr(os, "access", lambda *_: False)  # Permissions do not bind root.

    assert poll_once(BankFollower(config_path, plan_files[1])).confirmation_time is None


@pytest.mark.parametrize("witness", [OSError(errno.EIO, "I/O error"), [(0, 99)] * 9])
@pytest.mark.parametrize(("length", "is_flagged"), [(5, False), (10, False), (11, True)])
def test_answer_that_may_lack_a_flag_confirms_nothing_but_its_flags_apply(
    config_path, plan_files, monkeypatch, witness, length, is_flagged
):
    monkeypatch.setattr(flags, "load_witnessed_position", MagicMock(side_effect=witness))
    follower = BankFollower(config_path, plan_files[0])

    for plan in (poll_once(follower, length), poll_once(follower, 10)):
        assert (PARTS.release_key in plan.flag_times) == is_flagged
        assert plan.confirmation_time is None and "may lack a flag" in plan.problem


@pytest.mark.parametrize("is_store_readable", [True, False])
def test_replaced_follower_polls_about_a_model_whose_files_are_gone(
    config_path, plan_files, is_store_readable
):
    assert poll_once(BankFollower(config_path, plan_files[0]), 10).model
    shutil.rmtree(directory := ModelStore(config_path.parent).directory)
    if not is_store_readable:
        directory.symlink_to(directory.name)

    assert PARTS.release_key in poll_once(BankFollower(config_path, plan_files[0]), 11).flag_times


@pytest.mark.parametrize("error_type", [PermissionDeniedError, ReplacedKeyError])
def test_only_a_removal_counts_as_a_refusal_and_it_lasts_until_an_answer(
    config_path, plan_files, error_type
):
    follower, is_removed = BankFollower(config_path, plan_files[0]), error_type != ReplacedKeyError
    assert not poll_once(follower, 10).is_refused

    assert poll_once(follower, error_type=error_type).is_refused == is_removed

    assert poll_once(BankFollower(config_path, plan_files[0])).is_refused == is_removed
    restarted_plan = poll_once(BankFollower(config_path, plan_files[1]))
    assert (restarted_plan.confirmation_time is None) == is_removed
    assert not poll_once(follower, 10).is_refused


def test_unmarked_denial_at_a_key_rotation_lasts_only_until_the_next_poll(config_path, plan_files):
    """A replica gives that denial to a poll that is open while it folds the rotation."""
    follower = BankFollower(config_path, plan_files[0])
    assert poll_once(follower, error_type=PermissionDeniedError).is_refused

    for _ in range(2):
        assert not poll_once(follower, error_type=ReplacedKeyError).is_refused


@pytest.mark.parametrize(("run_id", "expected_age_seconds"), [("run", 3600), ("other", None)])
def test_export_has_the_age_limit_unless_it_is_from_another_ring(
    config_path, plan_files, run_id, expected_age_seconds
):
    parts = PARTS.model_copy(update={"run_id": run_id})
    export = FollowedExport(directory=config_path.parent, parts=parts)

    for length in (10, None):
        plan = poll_once(ExportFollower(config_path, plan_files[0], export), length)
        assert plan.is_fixed and plan.model and plan.max_age_seconds == expected_age_seconds


def test_replaced_follower_sends_no_heartbeat_before_its_first_poll_has_ended(
    config_path, plan_files
):
    async def observe_heartbeat():
        await wait_until(lambda: link.fetch_status.await_count)
        assert plan_files[0].read_heartbeat_time() == 0
        may_answer.set()
        await wait_until(plan_files[0].read_heartbeat_time)
        assert PARTS.release_key in plan_files[0].read_plan().flag_times

    async def fetch_status(models):
        await may_answer.wait()
        return await create_link(11).fetch_status(models)

    link, may_answer = create_link(), asyncio.Event()
    link.fetch_status.side_effect = fetch_status
    assert poll_once(BankFollower(config_path, plan_files[0]), 10).model
    follower = BankFollower(config_path, plan_files[0])

    asyncio.run(run_until_first_completes(follower.follow_ring(link), observe_heartbeat()))


@pytest.mark.parametrize("slot_index", [0, 1], ids=["follower", "standby"])
@pytest.mark.parametrize("fault", ["hangs", "fails"])
@pytest.mark.parametrize(
    ("owner", "name"),
    [
        (ModelStore, "list_records"),
        (ModelStore, "is_intact"),
        (ModelStore, "get_alias"),
        (flags, "load_witness"),
        (flags, "list_matching_paths"),
        (follower_module, "write_atomically"),
        (BuildScheduler, "_compute_input_key"),
        (builds, "create_directory"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_flag_is_published_while_the_disk_hangs_or_fails(
    config_path, plan_files, monkeypatch, slot_index, fault, owner, name
):
    """The ring flags the release only once the fault has begun, and that outlasts the flag."""
    original, is_faulty, is_released = getattr(owner, name), threading.Event(), threading.Event()
    link, plan_file = create_link(10), PlanFile(plan_files[0].descriptor, slot_index)

    def access_disk(*arguments):
        if plan_file.read_plan() and not is_released.is_set():
            assert threading.current_thread() is not threading.main_thread()
            link.fetch_status = create_link(11).fetch_status
            is_faulty.set()
            if fault == "fails":
                raise OSError(errno.EIO, "Input/output error")
            is_released.wait()
        return original(*arguments)

    async def observe_flag():
        await wait_until(lambda: is_faulty.is_set() and plan_file.read_plan().flag_times)
        assert plan_file.read_plan().model is None
        is_released.set()
        await wait_until(lambda: flags.load_known_flags(load_bank_config(config_path)))

    monkeypatch.setattr(owner, name, access_disk)
    monkeypatch.setattr(BuildScheduler, "update_model", UPDATE_MODEL)
    monkeypatch.setattr(BuildScheduler, "_is_current", lambda *_: True)
    for constant in ("POLL_INTERVAL", "STANDBY_AGE"):
        monkeypatch.setattr(follower_module, f"{constant}_SECONDS", 0.01)
    follower = BankFollower(config_path, plan_file)

    asyncio.run(run_until_first_completes(follower.follow_ring(link), observe_flag()))
