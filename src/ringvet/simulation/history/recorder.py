"""Wraps the calls of one replica or bank process in order to record what they really did.

The wrappers sit at the edges of the process: the file system, the client, and the tensors that
training and scoring receive. They change no argument and no result.
"""

import json
import os
import stat
import time
from collections.abc import Callable
from functools import wraps
from pathlib import Path
from typing import Any, cast
from weakref import WeakKeyDictionary

from safetensors import safe_open

from ringvet.bank import expert_checks
from ringvet.model.end_layers import EndLayers
from ringvet.model.export import MODEL_FILE_NAME
from ringvet.model.sessions import BackboneTrainer, BankSession
from ringvet.model.weights import compute_weights_digest
from ringvet.protocol.document import compute_digest
from ringvet.protocol.state import RingState
from ringvet.simulation.history.events import EventWriter
from ringvet.storage.objects import DIGEST_PATTERN
from ringvet.transport.client import RingClient
from ringvet.vetting.participant import Candidate, Participant

Function = Callable[..., Any]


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
    record_training(writer)
    record_expert_calls(writer, RingClient)
    record_expert_checks(writer)


def record_export(writer: EventWriter, bank: str, model_directory: Path, start_time: float) -> None:
    """Record the model that an export, which began at start_time, has written."""
    with safe_open(model_directory / MODEL_FILE_NAME, "pt") as file:
        manifest = json.loads(file.metadata()["ringvet"])
    writer.record(
        "model_exported",
        process=bank,
        start_time=start_time,
        release_id=manifest["release"].get("checkpoint_id"),
        experts=manifest["expert_digests"],
        **{name: manifest[name] for name in ("weights_digest", "end_layers_digest")},
    )


def record_ledger_views(writer: EventWriter) -> None:
    """Record every ledger position that a state reaches, by an entry or by a snapshot."""

    @wrap_attribute(RingState, "__setattr__")
    def set_field(original: Function, state: RingState, name: str, value: object) -> None:
        original(state, name, value)
        if name == "head_hash":
            writer.record("entry_applied", length=state.length, hash=value)

    @wrap_attribute(RingState, "model_validate_json")
    def load_snapshot(original: Function, data: bytes) -> Any:
        state = original(data)
        writer.record("entry_applied", length=state.length, hash=state.head_hash)
        return state


def record_file_operations(writer: EventWriter) -> None:
    """Record the two steps that make an object durable: a synced file's rename, then an fsync."""
    synced_inodes: set[int] = set()

    @wrap_attribute(os, "fsync")
    def sync_file(original: Function, descriptor: int) -> None:
        status, start_time = os.fstat(descriptor), time.time()
        original(descriptor)
        if stat.S_ISDIR(status.st_mode):
            writer.record("directory_synced", start_time=start_time, inode=status.st_ino)
        else:
            synced_inodes.add(status.st_ino)

    @wrap_attribute(os, "replace")
    def replace_file(original: Function, source: Path, target: Path) -> None:
        inode, path = Path(source).stat().st_ino, Path(target)
        is_synced = inode in synced_inodes
        synced_inodes.discard(inode)
        original(source, target)
        if is_synced and DIGEST_PATTERN.fullmatch(path.name):
            writer.record("object_renamed", digest=path.name, inode=path.parent.stat().st_ino)


def record_downloads(writer: EventWriter) -> None:
    @wrap_attribute(RingClient, "fetch_object")
    async def fetch_object(original: Function, *arguments: Any, **options: Any) -> Any:
        start_time = time.time()
        data = await original(*arguments, **options)
        digest = compute_digest(data)
        writer.record("object_fetched", start_time=start_time, digest=digest, byte_count=len(data))
        return data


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
            end_layers_digest=compute_digest(end_layers.to_bytes()),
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
    def handle_frame(original: Function, session: BankSession, frame: bytes) -> Any:
        frames = original(session, frame)
        if session.is_complete and session in attempt_ids:
            data = session.end_layers.to_bytes()
            writer.store_object(digest := compute_digest(data), data)
            writer.record("turn_trained", attempt_id=attempt_ids[session], end_layers_digest=digest)
        return frames

    @wrap_attribute(BackboneTrainer, "start_session")
    def start_session(original: Function, trainer: BackboneTrainer, base: Any, plan: Any) -> Any:
        writer.record("backbone_loaded", digest=compute_weights_digest(base))
        return original(trainer, base, plan)
