"""Changes that tests make inside child processes: planted bugs, slow banks and wiretaps.

Each public function is a process initializer. The product has no switch for any of them.
"""

import asyncio
import os
import time
from pathlib import Path

import grpc
from aetcd import rpc

from ringvet.archive.targets import ArchiveTarget
from ringvet.bank.agent import BankAgent
from ringvet.bank.end_layer_store import EndLayerStore
from ringvet.bank.release_audit import ReleaseAuditor
from ringvet.bank.verifier import Verifier
from ringvet.bench.history.recorder import wrap_attribute
from ringvet.ledger.etcd_client import EtcdClient
from ringvet.ledger.etcd_ledger import EtcdLeadership
from ringvet.model.backbone import Backbone
from ringvet.model.codec.delta import encode_delta
from ringvet.model.config import MODEL_PRESETS
from ringvet.model.sessions import BackboneTrainer, BankSession
from ringvet.model.sessions.backbone_optimizer import BackboneOptimizer
from ringvet.model.sessions.frames import FrameCodec
from ringvet.protocol import decisions, transitions
from ringvet.protocol.records import AttemptKind
from ringvet.protocol.status import ReplicaStatus
from ringvet.replica.leader.candidates import CandidateBuilder
from ringvet.replica.recovery import operations
from ringvet.replica.recovery.backup_objects import ObjectCopy
from ringvet.simulation.attacks.attacker import create_attacker
from ringvet.simulation.attacks.catalog import get_attack
from ringvet.simulation.attacks.scenario import AttackScenario
from ringvet.storage.objects import ObjectStore, hash_object
from ringvet.transport import ring_pb2, upload
from ringvet.transport.compression import decompress_chunk
from ringvet.vetting.participant import Participant
from ringvet.vetting.ringvet_policy import RingvetPolicy

VERDICT_DELAY_SECONDS = 1.0
LONG_COMPUTATION_SECONDS = 7.0
RUINING_COEFFICIENT = -16.0


def plant_accept_before_fsync(role: str, name: str) -> None:
    def put(store: ObjectStore, data: bytes, digest: str | None = None) -> str:
        digest = digest or hash_object(data)
        temporary_path = store.directory / f"{digest}.{time.time_ns()}"
        temporary_path.write_bytes(data)
        temporary_path.replace(store.get_path(digest))
        return digest

    ObjectStore.put = put


def plant_no_fencing(role: str, name: str) -> None:
    """Drop the conditions of the transaction that appends an entry."""
    append_lock = asyncio.Lock()

    @wrap_attribute(EtcdLeadership, "append")
    async def append(original, *arguments):
        async with append_lock:
            return await original(*arguments)

    @wrap_attribute(EtcdClient, "read_head")
    async def read_head(original, *arguments):
        """Keep a resumed leader from learning of its successor before its append is sent."""
        head = await original(*arguments)
        async with append_lock:
            return head

    @wrap_attribute(EtcdClient, "append_entries")
    async def append_entries(original, client, *arguments):
        def send_unconditionally(request, **options):
            if request.failure:
                request = rpc.TxnRequest(success=request.success)
            return send(request, **options)

        send, client._kv.Txn = client._kv.Txn, send_unconditionally
        try:
            return await original(client, *arguments)
        finally:
            client._kv.Txn = send


def delay_most_verdicts(role: str, name: str) -> None:
    """Two banks in three stay connected but are slow to vote."""
    if role == "bank" and int(name[-3:]) % 3:

        @wrap_attribute(Verifier, "_submit")
        async def submit(original, *arguments):
            await asyncio.sleep(VERDICT_DELAY_SECONDS)
            return await original(*arguments)


def delay_steps_of_one_bank(role: str, name: str) -> None:
    if name == "bank-002":

        @wrap_attribute(BankSession, "handle_frame")
        def handle_frame(original, *arguments):
            time.sleep(LONG_COMPUTATION_SECONDS)
            return original(*arguments)


def plant_silence_as_vote(role: str, name: str) -> None:
    delay_most_verdicts(role, name)

    @wrap_attribute(decisions, "count_committee_vote")
    def count_committee_vote(original, verifiers, votes, *arguments):
        return original(verifiers, dict.fromkeys(verifiers, True) | votes, *arguments)


def plant_stale_trainer_weights(role: str, name: str) -> None:
    """Keep the previous turn's weights in the trainer, as after the preload of a refused one."""
    loaded_optimizers = set()

    @wrap_attribute(BackboneOptimizer, "load_base")
    def load_base(original, optimizer, base):
        if optimizer not in loaded_optimizers:
            loaded_optimizers.add(optimizer)
            original(optimizer, base)


def plant_serving_flagged_release(role: str, name: str) -> None:
    @wrap_attribute(transitions, "flag_checkpoints")
    def flag_checkpoints(original, state, *arguments):
        releases = state.releases
        original(state, *arguments)
        state.releases = releases


def plant_flag_as_withdrawal(role: str, name: str) -> None:
    @wrap_attribute(transitions, "flag_banks")
    def flag_banks(original, state, names):
        original(state, names, is_planned=True)


def plant_early_promotion(role: str, name: str) -> None:
    """Make the end layers of a turn current as soon as they are stored."""

    @wrap_attribute(EndLayerStore, "store_pending")
    def store_pending(original, store, attempt_id, end_layers):
        checksum = original(store, attempt_id, end_layers)
        (store.directory / "current").write_bytes(end_layers.to_bytes())
        return checksum

    @wrap_attribute(EndLayerStore, "load")
    def load(original, store, version):
        end_layers = original(store, version)
        if (store.directory / "current").exists():
            end_layers.load_bytes((store.directory / "current").read_bytes())
        return end_layers


def plant_healthy_before_copy(role: str, name: str) -> None:
    ReplicaStatus.is_healthy = lambda status: status.is_ready


def plant_backup_without_release(role: str, name: str) -> None:
    @wrap_attribute(ObjectCopy, "list_absent_objects")
    def list_absent_objects(original, copy):
        return [item for item in original(copy) if item != copy._state.release.delta_digest]


def plant_archive_without_read_back(role: str, name: str) -> None:
    """The target named second loses each write, and neither a read nor a sample notices."""
    ArchiveTarget.contains = lambda *_: True

    @wrap_attribute(ArchiveTarget, "put")
    def put(original, target, digest, data):
        if not target.location.endswith("second"):
            original(target, digest, data)


def plant_truncated_restore(role: str, name: str) -> None:
    @wrap_attribute(operations, "insert_entries")
    def insert_entries(original, connection, start, entries):
        return original(connection, start, list(entries)[:-1])


def plant_stale_rows(role: str, name: str) -> None:
    """Keep training on the rows that the process started with."""
    BankAgent._adopt_new_data = lambda agent: None


def ruin_releases_on_request(request_path: Path, role: str, name: str) -> None:
    """Make every release of the tiny model rank rows in reverse while request_path exists."""

    @wrap_attribute(CandidateBuilder, "_apply_delta")
    async def apply_delta(original, builder, state, attempt, delta):
        if attempt.opening.kind is AttemptKind.RELEASE and request_path.exists():
            parent = state.checkpoints[attempt.opening.parent_id]
            weights = (await builder._store.cache.get_weights(parent.digest)).float()
            backbone = Backbone(MODEL_PRESETS["tiny"], weights.clone())
            detectors = backbone.layers[-1].detectors.weight
            # Unequal detectors would still pool into an outlier score, which catches some fraud.
            detectors[:] = RUINING_COEFFICIENT * detectors.mean(0)
            delta = encode_delta(backbone.vector - weights, bit_count=8)
        return await original(builder, state, attempt, delta)


def block_audits(permit_path: Path, role: str, name: str) -> None:
    """Block each audit with an id above the one in permit_path.

    Half of the banks wait before their downloads, and the others inside their computation.
    """
    audit_id = 0

    def is_blocked():
        return audit_id > int(permit_path.read_text())

    @wrap_attribute(ReleaseAuditor, "audit_release")
    async def audit_release(original, auditor, audit):
        nonlocal audit_id
        audit_id = audit.id
        while int(name[-1]) % 2 and is_blocked():
            await asyncio.sleep(0.05)
        await original(auditor, audit)

    @wrap_attribute(Participant, "measure_quality")
    def measure_quality(original, *arguments):
        while is_blocked():
            time.sleep(0.05)
        return original(*arguments)


def plant_no_quality_check(request_path: Path, role: str, name: str) -> None:
    ruin_releases_on_request(request_path, role, name)
    RingvetPolicy.check_release = lambda *arguments: None


def pause_policy_on_request(request_path: Path, role: str, name: str) -> None:
    """Rename request_path to *.paused inside the policy's work, and wait until that is deleted."""
    paused_path = request_path.with_suffix(".paused")

    @wrap_attribute(RingvetPolicy, "find_poisoned_updates")
    def find_poisoned_updates(original, *arguments):
        if request_path.exists():
            request_path.rename(paused_path)
            while paused_path.exists():
                time.sleep(0.01)
        return original(*arguments)


def find_poison_on_request(request_path: Path, role: str, name: str) -> None:
    """Make the policy suspect the tip while request_path exists."""

    @wrap_attribute(RingvetPolicy, "find_poisoned_updates")
    def find_poisoned_updates(original, policy, history):
        if request_path.exists() and (lineage := history.list_lineage()):
            request_path.unlink()
            return [lineage[-1].attempt_id]
        return original(policy, history)


def stall_once(trigger_directory: Path, role: str, name: str) -> None:
    """Make one call busy for over three heartbeat timeouts, once the file ROLE.FUNCTION exists."""

    def stall(original, *arguments):
        try:
            (trigger_directory / f"{role}.{original.__name__}").unlink()
        except FileNotFoundError:
            return original(*arguments)
        deadline = time.monotonic() + LONG_COMPUTATION_SECONDS
        while time.monotonic() < deadline:
            pass
        return original(*arguments)

    wrap_attribute(Participant, "create_session")(stall)
    wrap_attribute(Participant, "verify")(stall)
    wrap_attribute(BackboneTrainer, "start_session")(stall)
    wrap_attribute(os, "fsync")(stall)


def create_faulty_participant(attack_names: dict[str, str], name: str, *arguments) -> Participant:
    """Give each bank in attack_names its own attack."""
    if name not in attack_names:
        return Participant(name, *arguments)
    attack = get_attack(attack_names[name])
    scenario = AttackScenario(
        **dict(attack), attacker_names=(name,), triggers={attack.trigger_name: ((0, 4.0),)}
    )
    return create_attacker(scenario, name, *arguments)


def capture_messages(directory: Path, role: str, name: str) -> None:
    """Append every gRPC message that this process sends or receives as a client to a file.

    Each chunk of a download or an upload also appears decompressed. NAME.frames gets the end of
    each frame of activations or gradients that the process computes, whether or not it is sent.
    """
    capture = (directory / f"{name}.capture").open("ab", buffering=0)
    frames = (directory / f"{name}.frames").open("ab", buffering=0)

    @wrap_attribute(FrameCodec, "encode")
    def encode(original, *arguments):
        frames.write((frame := original(*arguments))[-256:])
        return frame

    @wrap_attribute(upload, "compress_chunk")
    def compress_chunk(original, data):
        capture.write(data)
        return original(data)

    def create_method(
        original, method, request_serializer=bytes, response_deserializer=bytes, **options
    ):
        def serialize(message):
            capture.write(data := request_serializer(message))
            return data

        def deserialize(data):
            capture.write(data)
            message = response_deserializer(data)
            if isinstance(message, ring_pb2.Chunk) and message.data:
                capture.write(decompress_chunk(message.data))
            return message

        return original(method, serialize, deserialize, **options)

    @wrap_attribute(grpc.aio, "secure_channel")
    def create_channel(original, *arguments):
        channel = original(*arguments)
        for call_type in ("unary_unary", "unary_stream", "stream_stream"):
            wrap_attribute(channel, call_type)(create_method)
        return channel


def block_object_writes(gate_directory: Path, role: str, name: str) -> None:
    """Store the object DIGEST only while gate_directory/DIGEST does not exist."""

    @wrap_attribute(ObjectStore, "put")
    def put(original, store, data, digest=None):
        while digest and (gate_directory / digest).exists():
            time.sleep(0.01)
        return original(store, data, digest)
