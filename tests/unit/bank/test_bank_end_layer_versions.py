"""A bank uses the stored end layers that the ledger names, whatever their age or epoch."""

import asyncio
import errno
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
import torch

from ringvet.bank.duplicates import DuplicateGuard, DuplicateProcessError
from ringvet.bank.end_layer_store import COMMITTED, PENDING, EndLayerStore
from ringvet.bank.version_finder import VersionFinder
from ringvet.bank.workspace import Workspace
from ringvet.protocol.commands import FlagCheckpoint, SetMemberStatus
from ringvet.protocol.document import compute_digest
from ringvet.protocol.end_layer_versions import count_missing_turns, list_ranked_keys, list_versions
from ringvet.protocol.ledger import fold_entry, parse_snapshot
from ringvet.protocol.statements import Completion
from ringvet.protocol.validation import InvalidRecordError
from ringvet.simulation.in_process_links import InlineThread
from tests.support.bank_data_watcher import SETTINGS
from tests.support.bank_end_layer_versions import deny_listing
from tests.support.ring_driver import RUN_ID, RingDriver, get_member

BANK, BANK_COUNT, HORIZON, PAGE_SIZE = "bank-00", 3, 32, 7


@pytest.fixture
def store(tmp_path):
    return EndLayerStore(tmp_path, SETTINGS, b"seed")


def create_end_layers(store, value):
    end_layers = store.load(None)
    with torch.no_grad():
        next(end_layers.parameters()).fill_(value)
    return end_layers


def train_lap(ring, store, value, start_id="newest"):
    """Accept a turn of each bank. Return the id of BANK's, whose end layers stay pending."""
    ring.append(ring.build_opening())
    attempt_id = ring.attempt.id
    if start_id == "newest":
        start_id = next(iter(ring.state.list_lineage_turns(BANK)), None)
    completion = Completion.create(
        get_member(BANK),
        RUN_ID,
        attempt_id=attempt_id,
        end_layer_attempt_id=start_id,
        end_layer_checksum=store.store_pending(attempt_id, create_end_layers(store, value)),
    )
    ring.append(ring.build_sealing().model_copy(update={"completion": completion}))
    ring.append(ring.build_verifier_selection())
    ring.append(ring.build_acceptance())
    ring.accept_attempts(BANK_COUNT - 1)
    return attempt_id


def create_workspace(ring, store, epoch=0):
    """Return the workspace of a process that has only a snapshot, after it has reconciled."""

    async def list_page(checkpoint_id):
        return list_versions(ring.state, BANK, checkpoint_id, PAGE_SIZE)

    state = parse_snapshot(ring.state.model_dump_json().encode())
    view = SimpleNamespace(state=state, epoch=epoch, store_witness=AsyncMock())
    client = SimpleNamespace(list_end_layer_versions=AsyncMock(side_effect=list_page))
    workspace = Workspace(get_member(BANK), client, view, SETTINGS, None, store)
    workspace.thread = InlineThread(BANK)
    asyncio.run(workspace.reconcile_end_layers())
    return workspace


def get_version_and_value(workspace, release_id=None):
    attempt_id, end_layers = asyncio.run(workspace.get_end_layers(release_id))
    return attempt_id, next(end_layers.parameters()).flatten()[0].item()


@pytest.mark.parametrize("is_flagged", [False, True])
def test_version_beyond_the_snapshot_is_used_unless_it_was_flagged(store, is_flagged):
    ring = RingDriver(BANK_COUNT, rollback_horizon=HORIZON)
    turn_ids = [train_lap(ring, store, value) for value in (1, 2)]
    if is_flagged:
        ring.append(ring.build_command(FlagCheckpoint(checkpoint_id=turn_ids[1], reason="test")))
    ring.accept_attempts(2 * HORIZON)
    (release_id,) = ring.accept_attempts(release=True)
    workspace = create_workspace(ring, store)
    expected = (turn_ids[0], 1) if is_flagged else (turn_ids[1], 2)

    assert expected[0] not in workspace.state.list_lineage_turns(BANK)
    assert get_version_and_value(workspace) == expected
    call_count = workspace.client.list_end_layer_versions.call_count
    assert get_version_and_value(workspace, release_id) == expected
    assert workspace.client.list_end_layer_versions.call_count == call_count > 1


@pytest.mark.parametrize("later_turn_count", [0, 2 * HORIZON], ids=["recent", "archived"])
@pytest.mark.parametrize(("copy_turn_count", "expected_value"), [(1, 3), (2, 3), (3, 12)])
def test_version_trained_in_the_most_turns_is_used(
    store, copy_turn_count, expected_value, later_turn_count
):
    ring = RingDriver(BANK_COUNT, rollback_horizon=HORIZON)
    start_id, *_ = (train_lap(ring, store, value) for value in (1, 2, 3))
    assert BANK not in ring.state.forked_banks
    for index in range(copy_turn_count):
        start_id = train_lap(ring, store, 10 + index, start_id)
    ring.append(ring.build_command(SetMemberStatus(name=BANK, status="suspended")))
    ring.accept_attempts(later_turn_count)
    workspace = create_workspace(ring, store)

    attempt_id, value = get_version_and_value(workspace)
    assert value == expected_value
    assert asyncio.run(workspace.version_finder.find_version(workspace.state))[1] == 0
    assert list_ranked_keys(ring.state, BANK)[0][0] == attempt_id


def test_bank_does_not_return_to_the_fork_that_it_left(store):
    ring = RingDriver(BANK_COUNT)
    first_id, second_id = (train_lap(ring, store, value) for value in (1, 2))
    train_lap(ring, store, 3, first_id)
    expected_id = train_lap(ring, store, 4, second_id)

    assert get_version_and_value(create_workspace(ring, store)) == (expected_id, 4)


@pytest.mark.parametrize("version", [3, 4])
def test_turn_may_start_from_a_version_beyond_the_snapshot_since_version_4(version):
    ring = RingDriver(BANK_COUNT, version, rollback_horizon=HORIZON)
    first_id, *_ = ring.accept_attempts(BANK_COUNT * HORIZON)
    ring.append(ring.build_opening())
    completion = ring.build_completion(BANK, end_layer_attempt_id=first_id)
    entry = ring.build_entry(ring.build_sealing().model_copy(update={"completion": completion}))

    for state in (parse_snapshot(ring.state.model_dump_json().encode()), ring.state):
        if version == 3:
            with pytest.raises(InvalidRecordError, match="not in the lineage"):
                fold_entry(state, entry)
        else:
            assert fold_entry(state, entry).attempt.candidate.completion == completion


def test_abandoned_version_with_a_reused_attempt_id_is_ignored(store, tmp_path):
    abandoned_ring, ring = RingDriver(BANK_COUNT), RingDriver(BANK_COUNT)
    first_id, reused_id = (train_lap(abandoned_ring, store, value) for value in (1, 2))
    lost_store = EndLayerStore(tmp_path / "lost", SETTINGS, b"seed")
    assert [train_lap(ring, lost_store, value) for value in (1, 3)] == [first_id, reused_id]
    workspace = create_workspace(ring, store, epoch=1)

    assert get_version_and_value(workspace) == (first_id, 1)
    assert asyncio.run(workspace.version_finder.find_version(workspace.state))[1] == 1


@pytest.mark.parametrize("has_checksum", [True, False], ids=["version_4", "version_3"])
def test_second_recovery_finds_the_version_of_the_original_history(store, has_checksum):
    original_ring, other_ring = RingDriver(BANK_COUNT), RingDriver(BANK_COUNT)
    if has_checksum:
        attempt_id = train_lap(original_ring, store, 1)
    else:
        (attempt_id,), data = (
            original_ring.accept_attempts(),
            create_end_layers(store, 1).to_bytes(),
        )
        name = f"{attempt_id}.{compute_digest(data)[:16]}.{COMMITTED}.safetensors"
        (store.directory / name).write_bytes(data)
    assert train_lap(other_ring, store, 2) == attempt_id

    assert get_version_and_value(create_workspace(other_ring, store, epoch=1)) == (attempt_id, 2)
    assert get_version_and_value(create_workspace(original_ring, store, epoch=2)) == (attempt_id, 1)


@pytest.mark.parametrize("epoch", [0, 1])
def test_pending_version_outside_the_ledger_is_kept_only_after_a_recovery(store, epoch):
    ring = RingDriver(BANK_COUNT)
    _, other_id, own_id = ring.accept_attempts(BANK_COUNT)
    store.store_pending(other_id, create_end_layers(store, 1))
    workspace = create_workspace(ring, store, epoch)
    asyncio.run(workspace.store_pending_end_layers(own_id, create_end_layers(store, 2)))
    asyncio.run(workspace.reconcile_end_layers())

    assert store.list_attempt_ids(PENDING) == ({other_id} if epoch else set())


def test_old_version_is_used_if_the_first_page_holds_the_settled_turn(store):
    ring = RingDriver(BANK_COUNT, rollback_horizon=HORIZON)
    expected_id = train_lap(ring, store, 1)
    ring.accept_attempts(2 * HORIZON)
    (release_id,) = ring.accept_attempts(release=True)

    for _ in range(2 * HORIZON):
        ring.accept_attempts()
        for release in (None, ring.state.checkpoints[release_id]):
            finder = VersionFinder(store, None, BANK)
            version, _ = asyncio.run(finder.find_version(ring.state, release))
            assert version and version.attempt_id == expected_id


@pytest.mark.parametrize("failure", ["listing", "reading"])
def test_read_error_is_neither_absence_nor_damage(store, monkeypatch, failure):
    ring = RingDriver(BANK_COUNT)
    attempt_id = train_lap(ring, store, 1)
    workspace = create_workspace(ring, store)

    with monkeypatch.context() as patch, pytest.raises(OSError):
        if failure == "listing":
            deny_listing(patch, store.directory)
        else:
            patch.setattr(Path, "read_bytes", Mock(side_effect=OSError(errno.EIO, "I/O error")))
        get_version_and_value(workspace)

    assert get_version_and_value(workspace) == (attempt_id, 1)


@pytest.mark.parametrize("later_turn_count", [0, 2 * HORIZON], ids=["recent", "archived"])
def test_copy_with_an_abandoned_version_under_a_reused_attempt_id_is_stale(
    store, tmp_path, later_turn_count
):
    ring = RingDriver(BANK_COUNT, rollback_horizon=HORIZON)
    copy_store = EndLayerStore(tmp_path / "copy", SETTINGS, b"seed")
    assert train_lap(RingDriver(BANK_COUNT), copy_store, 1) == train_lap(ring, store, 2)
    ring.append(ring.build_command(SetMemberStatus(name=BANK, status="suspended")))
    ring.accept_attempts(later_turn_count)
    client = SimpleNamespace(
        credentials=get_member(BANK),
        get_state=AsyncMock(return_value=parse_snapshot(ring.state.model_dump_json().encode())),
        list_end_layer_versions=AsyncMock(
            return_value=list_versions(ring.state, BANK, ring.state.tip.id, 4 * HORIZON)
        ),
    )
    guards = [DuplicateGuard(item.directory.parent) for item in (store, copy_store)]
    for guard in guards:
        guard.record_refusal("test")

    counts = [count_missing_turns(ring.state, BANK, item.list_stored_versions()) for item in guards]
    assert counts == [0, 1]
    asyncio.run(guards[0].check_end_layers(client))
    with pytest.raises(DuplicateProcessError, match="lacks the last 1 turns"):
        asyncio.run(guards[1].check_end_layers(client))


def test_page_of_versions_reads_no_archived_turn_of_another_bank():
    ring = RingDriver(20, rollback_horizon=HORIZON)
    turn_ids = ring.accept_attempts(200)

    page = list_versions(ring.state, BANK, ring.state.tip.id, 2 * HORIZON)

    expected_ids = [item for item in turn_ids if ring.state.get_checkpoint(item).bank == BANK]
    assert [version.attempt_id for version in page.versions] == expected_ids[::-1]
    assert (len(expected_ids), page.next_checkpoint_id) == (10, None)
