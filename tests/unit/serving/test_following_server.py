"""Which parts of a bank's real model score, with its follower, standby and worker together."""

import asyncio
import shutil
from dataclasses import replace
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest
from polars.testing import assert_frame_equal

from ringvet import Scorer
from ringvet.consortium.config import save_config
from ringvet.model.experts.training import train_expert
from ringvet.model.export import MODEL_FILE_NAME, load_manifest
from ringvet.protocol.model_status import ExpertWithdrawal, ModelStatus, ReleaseStatus, RingSummary
from ringvet.serving import assembly, flags
from ringvet.serving.following import builder, reduced_exports
from ringvet.serving.following import follower as follower_module
from ringvet.serving.following import switch as switch_module
from ringvet.serving.following.builds import BuildScheduler
from ringvet.serving.following.follower import BankFollower
from ringvet.serving.following.plan import PlanFile
from ringvet.serving.following.store import LOCAL_MODEL_DIRECTORY, MODEL_DIRECTORY
from ringvet.serving.following.switch import ModelSwitch
from ringvet.transport.pool import ClusterUnavailableError, PermissionDeniedError
from tests.support.bank_rows import SCHEMA, SETTINGS, StoredBank, generate_days
from tests.unit.serving.test_calibration_rows import assemble_release
from tests.unit.serving.test_follower import FLAG_DEADLINE_SECONDS, fail_with_full_disk

RELEASE_ID, AUTHORS, FLAGGED_AUTHOR = 1, ["a", "b", "c"], "b"


def create_status(length, last_flag_index=0, withdrawals=(), is_release_flagged=False):
    ring = RingSummary(
        run_id="run",
        length=length,
        last_flag_index=last_flag_index,
        selection_digest=str(length),
        withdrawals=dict(withdrawals),
    )
    release = ReleaseStatus(digest="0" * 64, is_flagged=is_release_flagged)
    return ModelStatus(epoch=0, ring=ring, releases={RELEASE_ID: release})


UNFLAGGED = create_status(10)
EXPERT_FLAGGED = create_status(
    11, 10, {FLAGGED_AUTHOR: ExpertWithdrawal(index=10, later_digests=())}
)
WITHDRAWAL_ENDED = create_status(11, is_release_flagged=True)


@pytest.fixture(scope="module")
def stored_bank(tmp_path_factory):
    """A bank that has built one model, of a release and the experts of AUTHORS."""
    bank = StoredBank(tmp_path_factory.mktemp("bank"))
    bank.import_rows(generate_days(0, 10))
    dataset = bank.load_rows().create_dataset()
    experts = {
        author: train_expert(dataset, SCHEMA.level_counts, SETTINGS.ensemble, seed=ord(author))
        for author in AUTHORS
    }
    release = assemble_release(bank, experts)
    release = replace(release, provenance=release.provenance | {"checkpoint_id": RELEASE_ID})

    async def export_release(_config, directory):
        assembly.write_export(release, directory)
        return release

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(builder, "export_release", export_release)
        builder.build_model(bank.config, "key")
    return bank


class ServerDriver:
    """A server's follower, standby and worker on a manual clock. No further build finishes."""

    def __init__(self, config_path):
        self.config_path, self.clock_seconds = config_path, 1000.0
        self.restart()

    def restart(self):
        self._plan_file = PlanFile()
        self._followers = [
            BankFollower(self.config_path, PlanFile(self._plan_file.descriptor, slot_index))
            for slot_index in range(2)
        ]
        self._switch = ModelSwitch(self._plan_file, 0.01, lambda *_: None)

    def poll_ring(self, response, delay_seconds=1, slot_index=0):
        """Return the model that scores after a poll. response is a ModelStatus or an error."""

        async def poll():
            await follower._access_files()
            await follower._poll_if_due(link)
            await follower._access_files()

        follower, link = self._followers[slot_index], Mock()
        link.fetch_status = AsyncMock(side_effect=[response])
        self.clock_seconds += delay_seconds
        asyncio.run(poll())
        link.fetch_status.assert_awaited_once()
        follower._plan_file.write_heartbeat(self.clock_seconds)
        self._switch.select_model()  # A request may precede the loader's next pass.
        self._switch.load_planned_models()
        assert self._switch.load_error is None
        return self._switch.select_model().model


def list_expert_authors(model):
    return sorted(model.scorer.model.expert_digests) if model else []


@pytest.fixture
def server(stored_bank, tmp_path, monkeypatch):
    """It has polled once, and scores with the whole model."""
    shutil.copytree(
        stored_bank.config.state_directory / MODEL_DIRECTORY, tmp_path / MODEL_DIRECTORY
    )
    config = stored_bank.config.model_copy(update={"state_directory": tmp_path})
    save_config(config, config_path := tmp_path / "bank.toml")
    monkeypatch.setattr(BuildScheduler, "update_model", AsyncMock(return_value=False))
    server = ServerDriver(config_path)
    for module in (follower_module, switch_module, reduced_exports):
        monkeypatch.setattr(module, "read_clock", lambda: server.clock_seconds)
    model = server.poll_ring(UNFLAGGED)
    assert model.has_backbone and list_expert_authors(model) == AUTHORS
    return server


def test_expert_flag_that_could_not_be_stored_survives_a_restart(server, monkeypatch):
    monkeypatch.setattr(flags, "write_atomically", fail_with_full_disk)
    monkeypatch.setattr(Path, "touch", fail_with_full_disk)
    assert list_expert_authors(server.poll_ring(EXPERT_FLAGGED)) == ["a", "c"]

    server.restart()
    authors = list_expert_authors(server.poll_ring(ClusterUnavailableError("the ring is down")))

    assert FLAGGED_AUTHOR not in authors, "promise: a flagged expert does not score again"
    assert list_expert_authors(server.poll_ring(EXPERT_FLAGGED)) == ["a", "c"]


def test_restart_without_the_ring_keeps_the_unflagged_parts_after_a_stored_flag(server):
    server.poll_ring(EXPERT_FLAGGED)

    server.restart()
    model = server.poll_ring(ClusterUnavailableError("the ring is down"))

    assert model.has_backbone and list_expert_authors(model) == ["a", "c"]


def test_removed_bank_stops_scoring_with_an_expert_that_is_flagged_later(server):
    """The ring denies every poll of a removed bank, whether or not it has flagged an expert."""
    denial = PermissionDeniedError("bank 'a' is not a member")
    server.poll_ring(denial)

    model = server.poll_ring(denial, FLAG_DEADLINE_SECONDS)

    assert not (model and model.has_backbone)
    assert FLAGGED_AUTHOR not in list_expert_authors(model), (
        f"promise: a flagged expert stops scoring within {FLAG_DEADLINE_SECONDS} s"
    )
    assert model.source.directory.name == LOCAL_MODEL_DIRECTORY
    server.restart()
    assert server.poll_ring(ClusterUnavailableError("the ring is down")).source == model.source


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_model_id_after_an_expert_flag_is_that_of_a_stored_export(
    server, tmp_path, monkeypatch, is_disk_full
):
    if is_disk_full:
        with monkeypatch.context() as patch:
            patch.setattr(reduced_exports, "export_reduced_model", fail_with_full_disk)
            assert list_expert_authors(server.poll_ring(EXPERT_FLAGGED)) == ["a", "c"]

    model = server.poll_ring(EXPERT_FLAGGED, reduced_exports.RETRY_INTERVAL_SECONDS)

    assert FLAGGED_AUTHOR not in list_expert_authors(model)
    paths = tmp_path.rglob(MODEL_FILE_NAME)
    stored_ids = {load_manifest(path.parent).identity.model_id: path for path in paths}
    assert stored_ids
    assert model.scorer.model_id in stored_ids, "promise: an export reproduces each served score"
    stored, rows = Scorer.load(stored_ids[model.scorer.model_id]), generate_days(90)
    assert stored.model_id == model.scorer.model_id
    assert_frame_equal(stored.score_frame(rows), model.scorer.score_frame(rows), abs_tol=1e-6)


@pytest.mark.parametrize("poller", ["standby", "restarted follower"])
def test_backbone_scores_in_the_grace_period_after_a_withdrawal(server, poller):
    assert server.poll_ring(WITHDRAWAL_ENDED).has_backbone

    if poller == "restarted follower":
        server.restart()
    model = server.poll_ring(WITHDRAWAL_ENDED, 3, slot_index=int(poller == "standby"))

    assert model.has_backbone, "promise: a scorer keeps its backbone while it builds the new model"
