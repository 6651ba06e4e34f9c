"""Wraps the calls of one replica or bank process in order to record what they really did.

The wrappers sit at the edges of the process: the file system, the client, and the tensors that
training and scoring receive. They change no argument and no result.
"""

import json
import os
import stat
import time
from collections import defaultdict
from collections.abc import Callable
from contextvars import ContextVar
from functools import wraps
from pathlib import Path
from types import SimpleNamespace
from typing import Any, cast
from weakref import WeakKeyDictionary

import safetensors.numpy
from numpy.typing import NDArray
from safetensors import safe_open

from ringvet.bank.experts import checks as expert_checks
from ringvet.bench.history.events import EventWriter
from ringvet.model.end_layers import EndLayers
from ringvet.model.export import MODEL_FILE_NAME
from ringvet.model.sessions import BackboneTrainer, BankSession
from ringvet.model.weights import compute_weights_digest
from ringvet.protocol.document import compute_digest
from ringvet.protocol.state import RingState
from ringvet.replica.downloads import DownloadServer
from ringvet.storage.objects import DIGEST_PATTERN
from ringvet.transport.client import RingClient
from ringvet.transport.compression import decompress_chunk
from ringvet.transport.delta_feed import DeltaPrefetch
from ringvet.vetting.participant import Candidate, Participant

Function = Callable[..., Any]

_OTHER_PART_PREFIXES = ("backbone", "local_model", "expert/")


def wrap_attribute(owner: object, name: str) -> Callable[[Function], Function]:
    """Replace owner.name by the decorated function, whose first argument is the original."""
    original = getattr(owner, name)

    def install(wrapper: Function) -> Function:
        @wraps(original)
        def call_wrapper(*arguments: Any, **options: Any) -> Any:
            return wrapper(original, *arguments, **options)

        setattr(owner, name, call_wrapper)
        return wrapper

    return install


def install_recorder(writer: EventWriter) -> None:
    """Record this process from now on. Call once, before the replica or bank starts."""
    writer.record("process_started")
    record_ledger_views(writer)
    record_file_operations(writer)
    record_downloads(writer)
    record_feeds(writer)
    record_training(writer)
    record_expert_calls(writer, RingClient)
    record_expert_checks(writer)


def record_export(writer: EventWriter, bank: str, model_directory: Path, start_time: float) -> None:
    """Record the model that an export, which began at start_time, has written."""
    with safe_open(model_directory / MODEL_FILE_NAME, "np") as file:
        manifest = json.loads(file.metadata()["ringvet"])
        names = [name for name in file.keys() if not name.startswith(_OTHER_PART_PREFIXES)]  # noqa: SIM118
        tensors = {name: file.get_tensor(name) for name in names}
    writer.record(
        "model_exported",
        process=bank,
        start_time=start_time,
        release_id=manifest["release"].get("checkpoint_id"),
        experts=manifest["expert_digests"],
        weights_digest=manifest["weights_digest"],
        end_layers_digest=digest_used_features(tensors) if tensors else None,
    )


def digest_used_features(tensors: dict[str, NDArray[Any]]) -> str:
    """Return the digest of end layers without the features that are zero throughout.

    A bank pads stored layers with such features for the columns that amendments have added.
    """
    tensors = dict(tensors)
    for prefix in ("head.", "head.head."):
        gains_name, rotation_name = f"{prefix}log_gains", f"{prefix}rotation"
        if {gains_name, rotation_name} <= tensors.keys():
            gains, rotation = tensors[gains_name], tensors[rotation_name]
            is_used = (gains != 0) | rotation.any(0)
            tensors |= {gains_name: gains[is_used], rotation_name: rotation[:, is_used].copy("C")}
    if (signs := tensors.get("head.signs")) is not None:
        tensors["head.signs"] = signs[signs.any(1)]
    return compute_digest(safetensors.numpy.save(tensors, metadata={"version": "1"}))


def record_ledger_views(writer: EventWriter) -> None:
    """Record every ledger position that a state reaches, by an entry or by a snapshot."""

    @wrap_attribute(RingState, "__setattr__")
    def set_field(original: Function, state: RingState, name: str, value: object) -> None:
        original(state, name, value)
        if name == "head_hash":
            writer.record("entry_applied", length=state.length, hash=value)

    @wrap_attribute(RingState, "model_validate_json")
    def load_snapshot(original: Function, data: bytes, **options: object) -> Any:
        state = original(data, **options)
        writer.record("entry_applied", length=state.length, hash=state.head_hash)
        return state


def record_file_operations(writer: EventWriter) -> None:
    """Record the two fsyncs that make an object durable: of its file, and of its directory.

    A kill can separate a rename from any record of it. So the file's event precedes the rename,
    and a directory's event lists the objects that it held when its fsync began.
    """
    synced_inodes: set[int] = set()
    listed_directories: set[Path] = set()
    unreported_names: defaultdict[Path, set[str]] = defaultdict(set)

    @wrap_attribute(os, "fsync")
    def sync_file(original: Function, descriptor: int) -> None:
        status = os.fstat(descriptor)
        if not stat.S_ISDIR(status.st_mode):
            original(descriptor)
            synced_inodes.add(status.st_ino)
            return
        directory = Path(f"/proc/self/fd/{descriptor}").readlink()
        names = unreported_names[directory].copy()
        if directory not in listed_directories:
            names.update(filter(DIGEST_PATTERN.fullmatch, os.listdir(descriptor)))
        original(descriptor)
        if names:
            writer.record("directory_synced", directory=str(directory), digests=sorted(names))
        listed_directories.add(directory)
        unreported_names[directory] -= names

    @wrap_attribute(os, "replace")
    def replace_file(original: Function, source: Path, target: Path) -> None:
        inode, digest = Path(source).stat().st_ino, Path(target).name
        directory = Path(target).parent.resolve()
        is_synced_object = inode in synced_inodes and DIGEST_PATTERN.fullmatch(digest)
        synced_inodes.discard(inode)
        if is_synced_object:
            writer.record("object_synced", directory=str(directory), digest=digest)
        original(source, target)
        if is_synced_object:
            unreported_names[directory].add(digest)


def record_downloads(writer: EventWriter) -> None:
    """Record what a process requested by digest. record_feeds covers the bytes of a feed."""
    fed_byte_count = ContextVar("fed_byte_count", default=0)

    @wrap_attribute(RingClient, "_take_prefetched_bytes")
    async def take_prefetched_bytes(original: Function, *arguments: Any) -> Any:
        download = await original(*arguments)
        fed_byte_count.set(download.offset)
        return download

    @wrap_attribute(RingClient, "fetch_object")
    async def fetch_object(original: Function, *arguments: Any, **options: Any) -> Any:
        start_time = time.time()
        data = await original(*arguments, **options)
        if byte_count := len(data) - fed_byte_count.get():
            fields = {"digest": compute_digest(data), "byte_count": byte_count}
            writer.record("object_fetched", start_time=start_time, **fields)
        return data


def record_feeds(writer: EventWriter) -> None:
    """Record each chunk that a replica feeds, used or not, and the digest of each whole delta."""

    @wrap_attribute(DownloadServer, "serve_feed")
    async def serve_feed(
        original: Function, server: Any, attempt_id: int, context: Any, identity: Any
    ) -> None:
        async def write_chunk(chunk: Any) -> None:
            if chunk.data or chunk.stream_summary:
                writer.record(
                    "feed_chunk_sent",
                    attempt_id=attempt_id,
                    target=identity.name,
                    length=server._log.length,
                    byte_count=len(decompress_chunk(chunk.data)) if chunk.data else 0,
                    has_summary=bool(chunk.stream_summary),
                )
            await context.write(chunk)

        await original(server, attempt_id, SimpleNamespace(write=write_chunk), identity)

    @wrap_attribute(DeltaPrefetch, "add_chunk")
    def add_chunk(original: Function, prefetch: DeltaPrefetch, chunk: Any) -> None:
        original(prefetch, chunk)
        if 0 < chunk.object_size == prefetch.download.offset:
            digest = compute_digest(prefetch.download.data)
            writer.record("feed_received", attempt_id=prefetch.attempt.id, digest=digest)


def record_expert_calls(writer: EventWriter, client: RingClient | type[RingClient]) -> None:
    """Record the uploads, decisions and downloads of one client, or of all in this process."""

    @wrap_attribute(client, "submit_expert")
    async def submit_expert(original: Function, *arguments: Any) -> Any:
        submission, data = arguments[-2:]
        fields = {"bank": submission.signer, "generation": submission.generation}
        if data is not None:
            writer.record("expert_sent", **fields)
        progress = await original(*arguments)
        if (expert := progress.expert) and not expert.is_pending:
            fields |= {"generation": expert.generation, "status": expert.status}
            writer.record("expert_decision_received", **fields)
        return progress

    @wrap_attribute(client, "fetch_expert_page")
    async def fetch_expert_page(original: Function, *arguments: Any) -> Any:
        start_time = time.time()
        page = await original(*arguments)
        digests = list(map(compute_digest, page.values()))
        writer.record("experts_fetched", start_time=start_time, digests=digests)
        return page


def record_expert_checks(writer: EventWriter) -> None:
    @wrap_attribute(expert_checks, "check_expert")
    def check_expert(original: Function, data: bytes, *arguments: Any) -> Any:
        failure = original(data, *arguments)
        writer.record("expert_checked", digest=compute_digest(data), passed=failure is None)
        return failure


def record_training(writer: EventWriter) -> None:
    attempt_ids: WeakKeyDictionary[BankSession, int] = WeakKeyDictionary()

    def create_session(original: Function, *arguments: Any) -> Any:
        _, _, end_layers, base, attempt_id = arguments
        participant: Participant = cast(Any, original).__self__
        writer.record(
            "turn_started",
            attempt_id=attempt_id,
            base_digest=compute_weights_digest(base),
            end_layers_digest=digest_used_features(safetensors.numpy.load(end_layers.to_bytes())),
            added_columns=participant.filled_columns,
            legitimate_count=participant.dataset.legitimate_count
            + participant.held_out.legitimate_count,
        )
        session = original(*arguments)
        attempt_ids[session] = attempt_id
        return session

    def verify(original: Function, context: bytes, layers: EndLayers, candidate: Candidate) -> Any:
        report = original(context, layers, candidate)
        writer.record("candidate_scored", digest=compute_weights_digest(candidate.weights))
        return report

    def audit(original: Function, context: bytes, layers: EndLayers, weights: Any) -> Any:
        report = original(context, layers, weights)
        writer.record("candidate_scored", digest=compute_weights_digest(weights))
        return report

    @wrap_attribute(Participant, "__init__")
    def create_participant(
        original: Function, participant: Any, *rest: Any, **options: Any
    ) -> None:
        original(participant, *rest, **options)
        for wrapper in (create_session, verify, audit):  # On the instance, to cover subclasses.
            wrap_attribute(participant, wrapper.__name__)(wrapper)

    @wrap_attribute(BankSession, "handle_frame")
    def handle_frame(original: Function, session: BankSession, *arguments: Any) -> Any:
        frames = original(session, *arguments)
        if session.is_complete and session in attempt_ids:
            data = session.end_layers.to_bytes()
            writer.store_object(digest := compute_digest(data), data)
            writer.record(
                "turn_trained",
                attempt_id=attempt_ids[session],
                object_digest=digest,
                end_layers_digest=digest_used_features(safetensors.numpy.load(data)),
            )
        return frames

    @wrap_attribute(BackboneTrainer, "start_session")
    def start_session(original: Function, trainer: BackboneTrainer, base: Any, plan: Any) -> Any:
        session = original(trainer, base, plan)
        # start_session skips the load of a preloaded base, so its argument proves nothing.
        loaded = trainer.optimizer.master_weights.to("cpu", base.dtype)
        digest, base_digest = map(compute_weights_digest, (loaded, base))
        writer.record("backbone_loaded", digest=digest, base_digest=base_digest)
        return session
