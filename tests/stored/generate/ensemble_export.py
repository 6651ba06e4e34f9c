"""Write an export of experts alone, and its scores of rows with out-of-range values.

Usage: ensemble_export.py OUTPUT_DIRECTORY, with release 0.2.0, 0.3.0 or 0.4.0 on PYTHONPATH.
"""

import json
import sys
from pathlib import Path

import torch
from ringvet.model.ensemble.expert import Expert
from ringvet.model.ensemble.expert_bins import BinLayout

from ringvet.data.checks.profile import TrainingProfile
from ringvet.data.schema import NumericColumn, Schema
from ringvet.model.config import choose_model_config
from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.ensemble.ensemble import fit_ensemble
from ringvet.model.export import SerializedEnsemble, export_model, load_model, load_parts

directory = Path(sys.argv[1])
schema = Schema(label="label", columns=(NumericColumn(name="x"), NumericColumn(name="y")))
generator, bin_count = torch.Generator().manual_seed(0), BinLayout(schema.level_counts).bin_count
experts = {
    name: Expert(torch.randn(bin_count, 1, generator=generator), torch.tensor([-2.0])).to_bytes()
    for name in ("north", "south", "west")
}
rows, labels = torch.rand(500, 2, generator=generator), torch.arange(500) < 50
parts = load_parts(experts, None, schema)
calibration = fit_ensemble(rows, labels, None, *parts, EnsembleConfig(), 1, schema).calibration
export_model(
    directory,
    choose_model_config("small", schema.level_counts),
    schema,
    None,
    None,
    {},
    profile=TrainingProfile(columns={}),
    ensemble=SerializedEnsemble(experts, None, calibration),
)
model, rows = load_model(directory), 4 * torch.rand(30, 2, generator=generator) - 3
result = {
    "model_id": model.identity.model_id if hasattr(model, "identity") else None,
    "rows": rows.tolist(),
    "scores": model.compute_scores(rows).tolist(),
}
(directory / "scores.json").write_text(json.dumps(result) + "\n")
