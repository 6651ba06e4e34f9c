"""An export gives the scores of the release that wrote it. See tests/stored/README.md."""

import json
from dataclasses import replace
from pathlib import Path
from typing import get_args

import pytest
import torch

from ringvet.model.ensemble.calibration import RuleVersion
from ringvet.model.export import load_manifest, load_model

STORED_DIRECTORY = Path(__file__).parents[2] / "stored"


@pytest.mark.parametrize("version", [2, 3, 4])
def test_export_keeps_its_scores_and_model_id(version):
    directory = STORED_DIRECTORY / f"version-{version}" / "export"
    expected, model = json.loads((directory / "scores.json").read_text()), load_model(directory)

    scores = model.compute_scores(torch.tensor(expected["rows"]))

    assert scores.tolist() == pytest.approx(expected["scores"], abs=1e-5)
    assert model.identity == load_manifest(directory).identity
    assert expected["model_id"] in (None, model.identity.model_id)  # 0.2.0 had no model ID.


def test_each_rule_version_has_its_own_model_id():
    model = load_model(STORED_DIRECTORY / "version-4" / "export")
    versions = set(get_args(RuleVersion)) - {3}  # 0.3.0 and 0.4.0 did not distinguish theirs.

    def compute_model_id(version):
        calibration = model.ensemble.calibration.model_copy(update={"rule_version": version})
        ensemble = replace(model.ensemble, calibration=calibration)
        return replace(model, ensemble=ensemble).identity.model_id

    assert len(set(map(compute_model_id, versions))) == len(versions)
