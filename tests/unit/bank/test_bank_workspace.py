"""Preparing early and reusing memory leave a bank's verdicts unchanged."""

import asyncio
from types import SimpleNamespace

from ringvet.bank import workspace as workspace_module
from ringvet.bank.end_layer_store import EndLayerStore
from ringvet.model.weights import serialize_weights
from ringvet.vetting.participant import Participant
from tests.support.ring_driver import RingDriver
from tests.support.vetting_participant import (
    MIXED_LEVEL_COUNTS,
    create_poisoned_candidate,
    get_setting,
)


def test_verdicts_after_a_download_equal_those_of_fresh_participants(tmp_path, monkeypatch):
    monkeypatch.setattr(workspace_module, "LARGE_PARAMETER_COUNT", 0)
    setting = get_setting(MIXED_LEVEL_COUNTS)
    dataset, context = setting.create_dataset(20), setting.build_context()
    honest = setting.train_turn(setting.create_dataset(10), setting.base)
    candidates = [honest, create_poisoned_candidate("missing_and_unseen"), honest]
    participant = Participant("verifier", setting.settings, dataset, 0)

    async def fetch_object(digest, first_replica):
        return serialize_weights(setting.base)

    async def prepare_workspace():
        workspace = workspace_module.Workspace(
            SimpleNamespace(identity=SimpleNamespace(name="verifier")),
            SimpleNamespace(replica_names=["replica"], fetch_object=fetch_object),
            SimpleNamespace(leader="replica", state=RingDriver(3).state),
            setting.settings,
            participant,
            EndLayerStore(tmp_path, setting.settings, b"seed"),
        )
        parent = await workspace.prepare_parent(context, honest.parent_digest)
        await workspace.reserve_candidate_buffers()
        return parent

    assert asyncio.run(prepare_workspace()).equal(setting.base)
    end_layers = setting.create_end_layers()
    reports = [participant.verify(context, end_layers, candidate) for candidate in candidates]

    assert reports == [setting.verify(dataset, candidate) for candidate in candidates]
    assert [report.passed for report in reports] == [True, False, True]
