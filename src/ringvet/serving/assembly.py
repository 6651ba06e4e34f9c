"""A bank's model from the live cluster: a release, the experts, and the bank's own parts."""

import asyncio
import random
from contextlib import suppress
from dataclasses import dataclass, field, replace
from pathlib import Path

import structlog
from torch import Tensor

from ringvet.bank.amendments import fetch_bank_settings
from ringvet.bank.end_layer_store import EndLayerStore
from ringvet.bank.local_model_store import NoStoredRowsError, load_or_train_local_model
from ringvet.bank.pruned_end_layers import EndLayerBackups
from ringvet.bank.rows.bank_rows import load_bank_rows
from ringvet.bank.rows.labels import describe_label_delay
from ringvet.bank.rows.manifest import Manifest, get_stored_options, load_manifest
from ringvet.bank.rows.profile_store import ProfileStore
from ringvet.bank.version_finder import VersionFinder
from ringvet.bank.witness import require_witnessed_entry
from ringvet.consortium.config import BankConfig
from ringvet.consortium.connection import create_client
from ringvet.consortium.kits import load_end_layer_seed, load_settings
from ringvet.data.checks.profile import TrainingProfile
from ringvet.data.encoding import list_filled_columns
from ringvet.data.options import InputOptions
from ringvet.data.schema import Schema
from ringvet.errors import RingvetError
from ringvet.model.end_layers import EndLayers, check_end_layer_serialization
from ringvet.model.ensemble.correction import correct_calibration
from ringvet.model.exception_rules.search import revise_exception_rules
from ringvet.model.experts.expert import validate_expert
from ringvet.model.experts.format import InvalidExpertError
from ringvet.model.export import SerializedEnsemble, export_model, load_parts
from ringvet.model.scoring import ScoringModel, create_backbone
from ringvet.model.thread_team import reserve_threads
from ringvet.model.threads import map_rows, set_thread_count
from ringvet.model.weights import Weights, count_parameters, deserialize_weights
from ringvet.protocol.document import compute_digest
from ringvet.serving.alert_labels import describe_flood, measure_floods
from ringvet.serving.calibration_cache import calibrate_ensemble
from ringvet.serving.model_card import CardFacts, fetch_audit, write_model_card
from ringvet.serving.release_download import (
    ReleaseUnavailableError,
    Selection,
    describe_unavailability,
    fetch_parts,
    select_parts,
)
from ringvet.settings import LearningSettings
from ringvet.storage.buffers import retain_freed_memory
from ringvet.storage.failpoints import reach_failpoint
from ringvet.storage.files import Buffer
from ringvet.transport.client import ClusterUnavailableError, RequestRefusedError, RingClient

logger = structlog.get_logger()


class NoCalibrationError(RingvetError):
    """The bank has no rows to calibrate on, or no part to calibrate."""


class NoFloorError(RingvetError):
    """A backdoor could lower every score of the model without limit."""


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
    training_options: InputOptions | None = None
    """The options with which the local model's rows were read, if they are not input_options."""
    no_floor_reason: str | None = None
    """Why the model has no floor, although the consortium's policy provides for one."""
    card_facts: CardFacts = field(default_factory=CardFacts)
    training_schema: Schema | None = None
    """The local model's. settings also withholds the columns that the calibration rows lack."""

    def build_model(self, device: str) -> ScoringModel:
        config, schema = self.settings.model, self.settings.data_schema
        return ScoringModel(
            config,
            schema,
            self.provenance,
            None if self.weights is None else create_backbone(config, self.weights, device),
            self.end_layers,
            self.input_options,
            self.profile,
            self.ensemble.build_ensemble(schema) if self.ensemble else None,
            self.ensemble.compute_expert_digests() if self.ensemble else {},
        )


def configure_scoring_threads(config: BankConfig) -> None:
    """Apply the bank's thread_count to this process."""
    retain_freed_memory()
    set_thread_count(load_settings(config.kit_directory).model, config.thread_count)
    reserve_threads()  # For concurrent batches. A team of threads only slows the other operations.


async def load_release(
    config: BankConfig,
    release_id: int | None = None,
    expert_directory: Path | None = None,
    is_exported: bool = False,
) -> Release:
    """Return a bank's model after a linearizable check that none of its parts is flagged.

    expert_directory replaces the bank's own cache of experts, so that simulated banks share one.
    is_exported also reads the release's audit, for the model card.
    """
    async with create_client(config) as client:
        client.prefer_replica(random.choice(client.replica_names))  # All banks download at once.
        state = await client.get_state()
        await require_witnessed_entry(client, config.state_directory)
        while True:  # Downloading and calibrating may take minutes, so the check follows them.
            selection = select_parts(state, release_id)
            settings = (await fetch_bank_settings(config, client, state)).settings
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
            facts = CardFacts(state)
            if is_exported and backbone.id is not None:
                facts = replace(facts, audit=await fetch_audit(client, state, backbone.id))
            backbone = replace(backbone, card_facts=facts)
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
        release = replace(release, warnings=(*release.warnings, warning), no_floor_reason=problem)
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
    options = (load_manifest(config.state_directory) or Manifest()).attach_format(config.input)
    if checkpoint is None or data is None:
        warning = (
            f"{describe_unavailability(state, None)}, so only the unflagged experts and the local "
            "model are used."
        )
        profile = await asyncio.to_thread(profiles.find_profile, settings.data_schema, None)
        return Release(settings, options, profile, provenance, (warning,))
    seed = load_end_layer_seed(config.kit_directory)
    store = EndLayerStore(config.state_directory, settings, seed, EndLayerBackups(config))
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
            options,
            profiles.find_profile(settings.data_schema, version),
            provenance | ({} if version is None else {"end_layer_attempt_id": version.attempt_id}),
            warnings=(warning,) if missing_turn_count else (),
            id=checkpoint.id,
            weights=deserialize_weights(data, count_parameters(settings.model)),
            end_layers=_revise_rules(config, settings, store.load(version)),
        )
    )


def _revise_rules(
    config: BankConfig, settings: LearningSettings, end_layers: EndLayers
) -> EndLayers:
    """Apply the current labels to the stored exception rules, which date from the bank's turn.

    This cannot wait for a later turn, since the ring may be complete or may refuse that turn.
    """
    schema = settings.data_schema
    if end_layers.exceptions.rules and (rows := load_bank_rows(config, schema)):
        dataset, _ = rows.create_dataset().split_rows(settings.vetting.held_out_fraction)
        end_layers.exceptions = revise_exception_rules(
            end_layers.exceptions, dataset, schema.level_counts
        )
    return end_layers


def _add_ensemble(
    config: BankConfig, release: Release, experts: dict[str, bytes], malicious_bank_count: int
) -> Release:
    """Raises NoCalibrationError, after which the backbone may score alone, or a fatal error."""
    schema = release.training_schema or release.settings.data_schema
    release = replace(release, training_schema=schema)
    try:
        local = load_or_train_local_model(config, schema)
    except NoStoredRowsError as error:
        raise NoCalibrationError(
            f"{config.data_path} gives no rows, and no local model is stored"
        ) from error
    # No part is calibrated for values of an added column that the calibration rows lack.
    filled = list_filled_columns(local.calibration_rows.numpy(), schema.level_counts)
    schema = schema.withhold_columns(
        {*range(schema.founding_count, len(schema.columns))} - {*filled}
    )
    release = replace(release, settings=release.settings.model_copy(update={"data_schema": schema}))
    if local.calibration_labels.all():
        has_pending_rows = local.recent_rows is not None and len(local.recent_rows) > 0
        raise NoCalibrationError(
            f"{config.data_path} has no legitimate rows to calibrate on"
            + (f", since {describe_label_delay(config.label_delay_days)}" * has_pending_rows)
        )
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
    stored_options = get_stored_options(config.state_directory, config.input)
    if any(item not in (None, config.input) for item in (local.input, stored_options)):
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
    if local.input and local.input != config.input:
        options = local.input.attach_format(release.input_options.stored_format)
        release = replace(release, training_options=options)
    facts = replace(release.card_facts, data_period=local.data_period)
    release = replace(release, ensemble=ensemble, profile=profile, card_facts=facts)
    return _correct_floods(config, release)


def remove_backbone(config: BankConfig, release: Release) -> Release:
    """Return the experts and the local model of release, calibrated by themselves."""
    assert release.ensemble is not None
    provenance = {key: release.provenance[key] for key in ("run_id", "bank")}
    parts = Release(release.settings, release.input_options, release.profile, provenance, ())
    facts = CardFacts(release.card_facts.state)
    parts = replace(parts, card_facts=facts, training_schema=release.training_schema)
    experts, calibration = dict(release.ensemble.experts), release.ensemble.calibration
    return _add_ensemble(config, parts, experts, calibration.malicious_count)


def _correct_floods(config: BankConfig, release: Release) -> Release:
    settings, ensemble = release.settings, release.ensemble
    excess_rates = measure_floods(config, settings, lambda: release.build_model(config.device))
    if ensemble is None or not excess_rates:
        return release
    calibration = correct_calibration(ensemble.calibration, excess_rates, settings.ensemble)
    warnings = [describe_flood(signal, rates) for signal, rates in excess_rates.items()]
    return replace(
        release,
        ensemble=replace(ensemble, calibration=calibration),
        warnings=(*release.warnings, *warnings),
    )


async def export_release(
    config: BankConfig,
    directory: Path,
    release_id: int | None = None,
    expert_directory: Path | None = None,
    require_floor: bool = False,
) -> Release:
    """Write the result of load_release to directory, for `ringvet predict` to load offline.

    With require_floor, a model without a floor raises NoFloorError and is not written.
    """
    release = await load_release(config, release_id, expert_directory, is_exported=True)
    check_end_layer_serialization(release.settings.model, release.settings.data_schema.level_counts)
    ensemble = release.ensemble
    # The floor's consensus is the mean of the experts ranked 2k + 1 to 3k.
    if ensemble and len(ensemble.experts) <= 3 * (count := ensemble.calibration.malicious_count):
        warning = (
            f"the floor has too few experts: {len(ensemble.experts)}, of which it distrusts "
            f"{count}. Its recall may be zero; `ringvet bank evaluate` measures it."
        )
        release = replace(release, warnings=(*release.warnings, warning))
        if ensemble.local_model is None and len(ensemble.experts) < 3 * count:
            reason = (
                f"{len(ensemble.experts)} experts are accepted, {3 * count} are required, and the "
                "bank has too few rows of a class for a local model"
            )
            release = replace(release, no_floor_reason=reason)
    if require_floor and release.no_floor_reason:
        raise NoFloorError(
            f"the model has no floor, so a backdoor could hide any fraud: {release.no_floor_reason}"
            ". Export once the bank has labelled rows and the ring has experts, or pass "
            "--allow-no-floor."
        )
    reach_failpoint("bank.before_export")
    warnings = write_export(release, directory)
    logger.info(
        "release_exported", checkpoint_id=release.id, digest=release.provenance.get("digest")
    )
    return replace(release, warnings=(*release.warnings, *warnings))


def write_export(release: Release, directory: Path) -> tuple[str, ...]:
    """Write the model and its card. Return the warnings of write_model_card."""
    manifest = export_model(
        directory,
        release.settings.model,
        release.settings.data_schema,
        release.weights,
        release.end_layers,
        release.provenance,
        # An export shows no warning, so it reads files as its training rows were read.
        release.training_options or release.input_options,
        release.profile,
        release.ensemble,
    )
    return write_model_card(
        directory, manifest, release.settings, release.card_facts, release.warnings
    )
