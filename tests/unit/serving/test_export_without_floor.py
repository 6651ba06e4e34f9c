"""`bank export` refuses a model whose scores a backdoor could lower without limit."""

import asyncio
from dataclasses import replace

import pytest

from ringvet.data.options import DEFAULT_INPUT_OPTIONS
from ringvet.model.export import MODEL_FILE_NAME, SerializedEnsemble, load_model
from ringvet.serving import assembly
from ringvet.serving.assembly import NoFloorError, Release, export_release
from ringvet.serving.model_card import CARD_FILE_NAME
from tests.support.bank_calibration_cache import SETTINGS
from tests.support.model_ensemble import HONEST_EXPERT, fit_experts


def create_release(expert_count):
    experts = {f"bank-{index}": HONEST_EXPERT for index in range(expert_count)}
    calibration = fit_experts(list(experts.values()), None, 2000, 100).calibration
    ensemble = SerializedEnsemble(experts, None, calibration)
    return Release(SETTINGS, DEFAULT_INPUT_OPTIONS, None, {}, (), ensemble=ensemble)


@pytest.fixture
def export_to_tmp_path(tmp_path, monkeypatch):
    def export(release, require_floor):
        monkeypatch.setattr(assembly, "load_release", lambda *_, **__: asyncio.sleep(0, release))
        asyncio.run(export_release(None, tmp_path, require_floor=require_floor))

    return export


@pytest.mark.parametrize(
    ("expert_count", "reason", "expected"),
    [(2, None, "2 experts are accepted, 3 are required"), (3, "no rows", "no rows")],
)
def test_model_without_a_floor_replaces_an_export_only_on_request(
    export_to_tmp_path, tmp_path, expert_count, reason, expected
):
    export_to_tmp_path(create_release(4), require_floor=True)
    content = (tmp_path / MODEL_FILE_NAME).read_bytes()
    release = replace(create_release(expert_count), no_floor_reason=reason)

    with pytest.raises(NoFloorError, match=f"{expected}.*--allow-no-floor"):
        export_to_tmp_path(release, require_floor=True)
    assert (tmp_path / MODEL_FILE_NAME).read_bytes() == content

    export_to_tmp_path(release, require_floor=False)
    assert len(load_model(tmp_path).expert_digests) == expert_count


@pytest.mark.parametrize(("expert_count", "has_floor"), [(2, False), (3, True)])
def test_card_claims_a_floor_only_with_enough_experts(
    export_to_tmp_path, tmp_path, expert_count, has_floor
):
    export_to_tmp_path(create_release(expert_count), require_floor=has_floor)
    card = (tmp_path / CARD_FILE_NAME).read_text()

    assert ("The floor limits" in card, "has no floor" not in card) == (has_floor, has_floor)
