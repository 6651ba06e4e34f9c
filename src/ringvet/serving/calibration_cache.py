"""Calibrates a bank's score on its own rows, once for each set of inputs."""

from collections.abc import Callable, Mapping
from contextlib import suppress
from pathlib import Path

from torch import Tensor

from ringvet.bank.local_model_store import StoredLocalModel
from ringvet.bank.private_files import encode_private_file, read_private_file
from ringvet.model.ensemble.calibration import ScoreCalibration
from ringvet.model.ensemble.ensemble import fit_ensemble
from ringvet.model.export import SerializedEnsemble, load_parts
from ringvet.protocol.document import compute_digest, encode_json
from ringvet.settings import LearningSettings
from ringvet.storage.files import (
    PRIVATE_FILE_MODE,
    DiskFullError,
    create_directory,
    write_atomically,
)

CALIBRATION_DIRECTORY = "calibrations"
MAX_ENTRY_COUNT = 4
CALIBRATION_VERSION = 9
"""Part of each entry's key. Increment it when the same inputs give another calibration."""


def calibrate_ensemble(
    state_directory: Path,
    settings: LearningSettings,
    experts: Mapping[str, bytes],
    malicious_bank_count: int,
    local: StoredLocalModel,
    backbone_key: str | None,
    compute_backbone_logits: Callable[[Tensor], Tensor | None],
) -> SerializedEnsemble:
    """backbone_key identifies the weights and end layers behind compute_backbone_logits."""
    expert_digests = {author: compute_digest(data) for author, data in experts.items()}
    inputs = [
        CALIBRATION_VERSION,
        backbone_key,
        expert_digests,
        malicious_bank_count,
        local.file_digest,
    ]
    key = compute_digest(encode_json(inputs) + settings.to_bytes())
    path = state_directory / CALIBRATION_DIRECTORY / f"{key}.bin"
    if cached := read_private_file(path, ScoreCalibration):
        return SerializedEnsemble(experts, local.model, cached[0])
    calibration = fit_ensemble(
        local.calibration_rows,
        local.calibration_labels,
        compute_backbone_logits(local.calibration_rows),
        *load_parts(experts, local.model, settings.data_schema),
        settings.ensemble,
        malicious_bank_count,
        settings.data_schema,
        local.recent_rows,
    ).calibration
    with suppress(DiskFullError, OSError):  # Without the entry, the next command calibrates again.
        create_directory(path.parent, 0o700)
        write_atomically(path, encode_private_file(calibration), PRIVATE_FILE_MODE)
        paths = sorted(path.parent.glob("*.bin"), key=lambda item: item.stat().st_mtime)
        for old_path in paths[:-MAX_ENTRY_COUNT]:
            old_path.unlink()
    return SerializedEnsemble(experts, local.model, calibration)
