"""A bank's copies of the releases that it audited."""

from types import SimpleNamespace

import pytest
import torch

from ringvet.bank import audited_releases
from ringvet.bank.audited_releases import AUDITED_RELEASE_DIRECTORY, AuditedReleases
from ringvet.model.config import MODEL_PRESETS
from ringvet.model.end_layers import EndLayers
from ringvet.model.weights import create_initial_weights
from ringvet.protocol.commands import FlagCheckpoint
from tests.support.ring_driver import RingDriver

CONFIG = MODEL_PRESETS["tiny"]
WEIGHTS = create_initial_weights(CONFIG, 0)


def create_end_layers(seed):
    return EndLayers(CONFIG, (0, 0, 3), seed)


def list_release_ids(directory):
    paths = (directory / AUDITED_RELEASE_DIRECTORY).iterdir()
    return sorted(int(path.name.partition(".")[0]) for path in paths)


def test_copy_returns_the_weights_and_the_end_layers_that_were_audited(tmp_path):
    audited, loaded = create_end_layers(b"a"), create_end_layers(b"b")
    AuditedReleases(tmp_path).store_release(7, audited, WEIGHTS)

    assert torch.equal(AuditedReleases(tmp_path).load_release(7, loaded), WEIGHTS)
    assert loaded.to_bytes() == audited.to_bytes()


@pytest.mark.parametrize("damage", ["absent", "empty", "truncated", "flipped"])
def test_damaged_copy_is_not_measured(tmp_path, damage):
    copies = AuditedReleases(tmp_path)
    copies.store_release(7, create_end_layers(b"a"), WEIGHTS)
    (path,) = (tmp_path / AUDITED_RELEASE_DIRECTORY).iterdir()
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= damage == "flipped"
    path.write_bytes(data[: {"empty": 0, "truncated": len(data) // 2}.get(damage)])
    if damage == "absent":
        path.unlink()

    assert copies.load_release(7, create_end_layers(b"a")) is None


def test_refused_and_oldest_copies_are_deleted_but_not_the_baseline(tmp_path, monkeypatch):
    monkeypatch.setattr(audited_releases, "MAX_COPY_COUNT", 2)
    copies = AuditedReleases(tmp_path)
    for release_id in (1, 2, 3, 20, 30):
        copies.store_release(release_id, create_end_layers(b"a"), WEIGHTS)
    state = SimpleNamespace(
        checkpoints={10, 20}, lineage=[10], reference_index=0, last_flag_index=0
    )

    copies.delete_unneeded_copies(state, baseline_id=1)

    assert list_release_ids(tmp_path) == [1, 3, 20]


def test_copies_survive_a_flag_that_archives_their_releases(tmp_path):
    ring, copies = (
        RingDriver(rollback_horizon=32, release_interval_turns=8),
        AuditedReleases(tmp_path),
    )
    turn_ids, release_ids = [], []
    for _ in range(6):
        turn_ids += ring.accept_attempts(8)
        release_ids += ring.accept_attempts(release=True)
        copies.store_release(release_ids[-1], create_end_layers(b"a"), WEIGHTS)
    ring.append(ring.build_command(FlagCheckpoint(checkpoint_id=turn_ids[0])))
    assert release_ids[0] in ring.state.archive

    copies.delete_unneeded_copies(ring.state, baseline_id=release_ids[-1])

    assert list_release_ids(tmp_path) == release_ids
