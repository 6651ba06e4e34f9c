"""A bank's model from the live cluster: the current release with the bank's own end layers."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import structlog

from ringvet.bank.end_layer_store import EndLayerStore
from ringvet.bank.profile_store import ProfileStore
from ringvet.consortium.config import BankConfig
from ringvet.consortium.connection import create_client
from ringvet.consortium.kits import load_end_layer_seed, load_settings
from ringvet.data.checks.profile import TrainingProfile
from ringvet.data.options import InputOptions
from ringvet.errors import RingvetError
from ringvet.model.backbone import load_backbone
from ringvet.model.end_layers import EndLayers
from ringvet.model.export import ScoringModel, export_model
from ringvet.model.weights import Weights, count_parameters, deserialize_weights
from ringvet.protocol.records import AttemptKind
from ringvet.protocol.state import Checkpoint, RingState
from ringvet.storage.failpoints import reach_failpoint
from ringvet.storage.files import Buffer
from ringvet.storage.objects import ObjectStore, ObjectUnavailableError
from ringvet.transport.client import ClusterUnavailableError, RequestRefusedError, RingClient
from ringvet.vetting.settings import LearningSettings

logger = structlog.get_logger()


class ReleaseUnavailableError(RingvetError):
    """The requested release does not exist, is flagged or is no longer served."""


@dataclass(frozen=True)
class Release:
    id: int
    digest: str
    settings: LearningSettings
    weights: Weights
    end_layers: EndLayers
    input_options: InputOptions
    profile: TrainingProfile | None
    provenance: dict[str, str | int]
    missing_turn_count: int
    """The bank's turns in the release that are newer than its stored end layers."""

    def build_model(self, device: str) -> ScoringModel:
        backbone = load_backbone(self.settings.model, self.weights, device)
        schema = self.settings.data_schema
        return ScoringModel(
            self.settings.model,
            schema,
            self.provenance,
            backbone,
            self.end_layers.eval(),
            self.input_options,
            self.profile,
        )


def select_release(state: RingState, release_id: int | None) -> Checkpoint:
    """Return the release with release_id, or the current one for None, if it may score."""
    if release_id in state.releases:
        return state.checkpoints[release_id]
    if release_id is None and state.release:
        return state.release
    flagged_ids = [
        checkpoint.id
        for checkpoint in state.checkpoints.values()
        if checkpoint.kind is AttemptKind.RELEASE and checkpoint.flagged
    ]
    if release_id is None and not flagged_ids:
        is_archived = bool(state.last_flag_index)
        problem = "no unflagged release exists" if is_archived else "the ring has no release yet"
    elif release_id is None or release_id in flagged_ids:
        problem = f"release {release_id or flagged_ids[-1]} is flagged and must not score"
    else:
        problem = f"checkpoint {release_id} is not one of the two newest releases"
    advice = (
        f"Use the current release, {state.release.id}."
        if state.release
        else "`ringvet status` shows the progress towards the next one."
    )
    raise ReleaseUnavailableError(f"{problem}. {advice}")


async def load_release(config: BankConfig, release_id: int | None = None) -> Release:
    """Return a release after a linearizable check that it is not flagged."""
    name = config.load_credentials().identity.name
    settings = load_settings(config.kit_directory)
    async with create_client(config) as client:
        cache_directory = config.state_directory / "release"
        state, checkpoint, data = await _fetch_release(client, cache_directory, release_id)
    seed = load_end_layer_seed(config.kit_directory)
    store = EndLayerStore(config.state_directory, settings, seed)
    # End layers from turns after the release were not audited with it.
    version = store.find_version(state, name, checkpoint.id)
    turn_ids = state.list_lineage_turns(name, checkpoint.id)
    return Release(
        id=checkpoint.id,
        digest=checkpoint.digest,
        settings=settings,
        weights=deserialize_weights(data, count_parameters(settings.model)),
        end_layers=store.load(version),
        input_options=config.input,
        profile=await asyncio.to_thread(
            ProfileStore(config).find_profile, settings.data_schema, version
        ),
        provenance={
            "run_id": state.run_id,
            "checkpoint_id": checkpoint.id,
            "digest": checkpoint.digest,
            "bank": name,
            **({} if version is None else {"end_layer_attempt_id": version}),
        },
        missing_turn_count=len(turn_ids) if version is None else turn_ids.index(version),
    )


async def _fetch_release(
    client: RingClient, cache_directory: Path, release_id: int | None
) -> tuple[RingState, Checkpoint, Buffer]:
    """Return a release that is still served after its download, which may take minutes."""
    state = await client.get_state()
    while True:
        checkpoint = select_release(state, release_id)
        try:
            data = await _fetch_weights(client, cache_directory, checkpoint.digest)
        except (ClusterUnavailableError, RequestRefusedError):
            state = await client.get_state()
            if checkpoint.id in state.releases:
                raise
        else:
            state = await client.get_state()
            if checkpoint.id in state.releases:
                return state, checkpoint, data


async def _fetch_weights(client: RingClient, cache_directory: Path, digest: str) -> Buffer:
    cache = ObjectStore(cache_directory)
    with suppress(ObjectUnavailableError):
        return bytearray(cache.get(digest))  # PyTorch warns about read-only buffers.
    data = await client.fetch_object(digest)
    for stale_digest in cache.list_digests():
        cache.delete(stale_digest)
    cache.put(data, digest)
    return data


async def export_release(
    config: BankConfig, directory: Path, release_id: int | None = None
) -> Release:
    """Write a release to directory, as a model that `ringvet predict` loads offline."""
    release = await load_release(config, release_id)
    settings = release.settings
    reach_failpoint("bank.before_export")
    export_model(
        directory,
        settings.model,
        settings.data_schema,
        release.weights,
        release.end_layers,
        release.provenance,
        release.input_options,
        release.profile,
    )
    logger.info("release_exported", checkpoint_id=release.id, digest=release.digest)
    return release
