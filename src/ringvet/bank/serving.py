"""A bank's model from the live cluster: a release, the experts, and the bank's own parts."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path

import structlog
from torch import Tensor

from ringvet.bank.accepted_data import get_accepted_config
from ringvet.bank.calibration_cache import calibrate_ensemble
from ringvet.bank.end_layer_store import EndLayerStore
from ringvet.bank.local_model_store import load_local_model, load_or_train_local_model
from ringvet.bank.profile_store import ProfileStore
from ringvet.bank.release_download import (
    ReleaseUnavailableError,
    Selection,
    describe_unavailability,
    fetch_parts,
    select_parts,
)
from ringvet.bank.version_finder import VersionFinder
from ringvet.bank.view import require_witnessed_entry
from ringvet.consortium.config import BankConfig
from ringvet.consortium.connection import create_client
from ringvet.consortium.kits import load_end_layer_seed, load_settings
from ringvet.data.checks.profile import TrainingProfile
from ringvet.data.options import InputOptions
from ringvet.errors import RingvetError
from ringvet.model.backbone import load_scoring_backbone
from ringvet.model.end_layers import EndLayers, check_end_layer_serialization
from ringvet.model.ensemble.expert import InvalidExpertError, validate_expert
from ringvet.model.export import SerializedEnsemble, export_model, load_parts
from ringvet.model.scoring import ScoringModel
from ringvet.model.threads import map_rows
from ringvet.model.weights import Weights, count_parameters, deserialize_weights
from ringvet.protocol.document import compute_digest
from ringvet.storage.failpoints import reach_failpoint
from ringvet.storage.files import Buffer
from ringvet.transport.client import ClusterUnavailableError, RequestRefusedError, RingClient
from ringvet.vetting.settings import LearningSettings

logger = structlog.get_logger()


class NoCalibrationError(RingvetError):
    """The bank has no rows to calibrate on, or no part to calibrate."""


@dataclass(frozen=True)
class Release:
    """What a bank scores with. id, weights and end_layers are None if no release is usable."""

    settings: LearningSettings
    input_options: InputOptions
    profile: TrainingProfile | None
    provenance: dict[str, str | int]
    warnings: tuple[str, ...]
    """One sentence for each part that is missing or out of date."""
    id: int | None = None
    weights: Weights | None = None
    end_layers: EndLayers | None = None
    ensemble: SerializedEnsemble | None = None

    def build_model(self, device: str) -> ScoringModel:
        config, schema = self.settings.model, self.settings.data_schema
        return ScoringModel(
            config,
            schema,
            self.provenance,
            None if self.weights is None else load_scoring_backbone(config, self.weights, device),
            self.end_layers,
            self.input_options,
            self.profile,
            self.ensemble.build_ensemble(schema) if self.ensemble else None,
            self.ensemble.compute_expert_digests() if self.ensemble else {},
        )


async def load_release(
    config: BankConfig, release_id: int | None = None, expert_directory: Path | None = None
) -> Release:
    """Return a bank's model after a linearizable check that none of its parts is flagged.

    expert_directory replaces the bank's own cache of experts, so that simulated banks share one.
    """
    settings = load_settings(config.kit_directory)
    async with create_client(config) as client:
        state = await client.get_state()
        await require_witnessed_entry(client, config.state_directory)
        while True:  # Downloading and calibrating may take minutes, so the check follows them.
            selection = select_parts(state, release_id)
            try:
                parts = await fetch_parts(
                    client, selection, config.state_directory, expert_directory
                )
            except (ClusterUnavailableError, RequestRefusedError):
                state = await client.get_state()
                if selection.list_digests() == select_parts(state, release_id).list_digests():
                    raise
                continue
            backbone = await _load_backbone(config, settings, client, selection, parts[0])
            release = await asyncio.to_thread(
                _assemble_model, config, backbone, selection, parts[1]
            )
            state = await client.get_state()
            if selection.is_usable(state):
                return release


def _assemble_model(
    config: BankConfig,
    release: Release,
    selection: Selection,
    experts: dict[str, bytes],
) -> Release:
    settings = release.settings
    problem = f'the policy is "{settings.policy}"'
    if settings.has_experts:
        experts, warnings = _drop_invalid_experts(experts, settings)
        release = replace(release, warnings=(*release.warnings, *warnings))
        try:
            return _add_ensemble(config, release, experts, selection.count_malicious_banks())
        except NoCalibrationError as error:
            problem = str(error)
        warning = f"the backbone scores alone, with no floor: {problem}"
        release = replace(release, warnings=(*release.warnings, warning))
    if release.id is None:
        raise ReleaseUnavailableError(
            f"{describe_unavailability(selection.state, None)}, and neither experts nor a local "
            f"model can score instead: {problem}"
        )
    return release


def _drop_invalid_experts(
    experts: dict[str, bytes], settings: LearningSettings
) -> tuple[dict[str, bytes], list[str]]:
    """Return the valid experts, and a warning for each that only a lying panel can have passed."""
    with suppress(InvalidExpertError):
        load_parts(experts, None, settings.data_schema)  # Calibration reuses the result.
        return experts, []
    valid_experts, warnings = {}, []
    for author, data in experts.items():
        try:
            validate_expert(data, settings.data_schema.level_counts)
            valid_experts[author] = data
        except InvalidExpertError as error:
            warnings.append(f"the expert of {author!r} is left out: {error}")
    return valid_experts, warnings


async def _load_backbone(
    config: BankConfig,
    settings: LearningSettings,
    client: RingClient,
    selection: Selection,
    data: Buffer | None,
) -> Release:
    state, checkpoint, profiles = selection.state, selection.release, ProfileStore(config)
    name = config.load_credentials().identity.name
    provenance: dict[str, str | int] = {"run_id": state.run_id, "bank": name}
    if checkpoint is None or data is None:
        warning = (
            f"{describe_unavailability(state, None)}, so only the unflagged experts and the local "
            "model are used."
        )
        profile = await asyncio.to_thread(profiles.find_profile, settings.data_schema, None)
        return Release(settings, config.input, profile, provenance, (warning,))
    seed = load_end_layer_seed(config.kit_directory)
    store = EndLayerStore(config.state_directory, settings, seed)
    # End layers from turns after the release were not audited with it.
    finder = VersionFinder(store, client, name)
    version, missing_turn_count = await finder.find_version(state, checkpoint)
    quality = "established" if checkpoint.is_quality_established else "not established"
    provenance |= {"checkpoint_id": checkpoint.id, "digest": checkpoint.digest, "quality": quality}
    warning = (
        f"the end layers of this bank's last {missing_turn_count} turns are missing, so "
        f"{'the initial' if version is None else 'older'} ones are used. `ringvet bank restore` "
        "brings them back from a backup that has them."
    )
    return await asyncio.to_thread(
        lambda: Release(
            settings,
            config.input,
            profiles.find_profile(settings.data_schema, version),
            provenance | ({} if version is None else {"end_layer_attempt_id": version.attempt_id}),
            warnings=(warning,) if missing_turn_count else (),
            id=checkpoint.id,
            weights=deserialize_weights(data, count_parameters(settings.model)),
            end_layers=store.load(version),
        )
    )


def _add_ensemble(
    config: BankConfig, release: Release, experts: dict[str, bytes], malicious_bank_count: int
) -> Release:
    """Raises NoCalibrationError, after which the backbone may score alone, or a fatal error."""
    schema, accepted_config = release.settings.data_schema, get_accepted_config(config)
    data_paths = config.data_path, accepted_config.data_path
    if not any(path.exists() for path in data_paths) and load_local_model(config) is None:
        raise NoCalibrationError(f"{config.data_path} does not exist, and no local model is stored")
    local = load_or_train_local_model(config, schema)
    if local.calibration_labels.all():
        raise NoCalibrationError(f"{config.data_path} has no legitimate rows to calibrate on")
    if local.model is None and not experts:
        raise NoCalibrationError(
            f"no expert is accepted, and {config.data_path} has too few rows of a class for a "
            "local model"
        )
    if not local.has_current_reading:
        warning = (
            "the local model and the calibration are from an earlier release, which may have "
            f"misread {config.data_path}. Run the bank with a valid file until it logs "
            "local_model_stored, then repeat this command."
        )
        release = replace(release, warnings=(*release.warnings, warning))
    if {local.input, accepted_config.input} - {None, config.input}:
        warning = (
            "the local model or the bank's training rows were read with other options than [input] "
            "in bank.toml, so the scores may be wrong. Check that table and restart the bank. If "
            "`ringvet doctor` then reports data_held and the table is correct, run `ringvet bank "
            "confirm-data`. Then repeat this command."
        )
        release = replace(release, warnings=(*release.warnings, warning))
    backbone_key = None
    if release.end_layers is not None:
        end_layers_digest = compute_digest(release.end_layers.to_bytes())
        backbone_key = f"{release.provenance['digest']} {end_layers_digest}"

    def compute_backbone_logits(rows: Tensor) -> Tensor | None:
        model = release.build_model(config.device)
        if model.backbone is None:
            return None
        return map_rows(model.compute_logits, rows, model.batch_row_count)

    ensemble = calibrate_ensemble(
        config.state_directory,
        release.settings,
        experts,
        malicious_bank_count,
        local,
        backbone_key,
        compute_backbone_logits,
    )
    # The calibration scales every part for the local model's rows, so the input must match those.
    profile = local.profile or ProfileStore(config).find_profile(schema, None) or release.profile
    return replace(release, ensemble=ensemble, profile=profile)


async def export_release(
    config: BankConfig,
    directory: Path,
    release_id: int | None = None,
    expert_directory: Path | None = None,
) -> Release:
    """Write the result of load_release to directory, for `ringvet predict` to load offline."""
    release = await load_release(config, release_id, expert_directory)
    check_end_layer_serialization(release.settings.model, release.settings.data_schema.level_counts)
    ensemble = release.ensemble
    # The floor's consensus is the mean of the experts ranked 2k + 1 to 3k.
    if ensemble and len(ensemble.experts) <= 3 * (count := ensemble.calibration.malicious_count):
        warning = (
            f"the floor has too few experts: {len(ensemble.experts)}, of which it distrusts "
            f"{count}. Its recall may be zero; `ringvet bank evaluate` measures it."
        )
        release = replace(release, warnings=(*release.warnings, warning))
    reach_failpoint("bank.before_export")
    export_model(
        directory,
        release.settings.model,
        release.settings.data_schema,
        release.weights,
        release.end_layers,
        release.provenance,
        release.input_options,
        release.profile,
        release.ensemble,
    )
    logger.info(
        "release_exported", checkpoint_id=release.id, digest=release.provenance.get("digest")
    )
    return release
