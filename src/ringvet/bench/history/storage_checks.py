"""P1 on the replicas' disks and in the archives: every accepted checkpoint can still be rebuilt."""

import json
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

import zstandard
from blake3 import blake3

from ringvet.bench.history.ledger_checks import Violations, expect
from ringvet.bench.history.ledger_model import AttemptModel, LedgerModel
from ringvet.model.codec.delta import Delta, apply_delta
from ringvet.model.config import ModelConfig
from ringvet.model.weights import (
    Weights,
    compute_weights_digest,
    count_parameters,
    deserialize_weights,
)


def read_content(path: Path) -> bytearray:
    """Return the bytes of an object's file, decompressed unless they have its digest already."""
    data = path.read_bytes()
    if blake3(data).hexdigest() != path.name:
        with suppress(zstandard.ZstdError):
            data = zstandard.ZstdDecompressor().stream_reader(data).read()
    return bytearray(data)


def find_intact_objects(state_directory: Path) -> dict[str, Path]:
    paths = (path for path in state_directory.rglob("?" * 64) if path.is_file())
    return {
        path.name: path for path in paths if blake3(read_content(path)).hexdigest() == path.name
    }


def list_accepted_digests(model: LedgerModel) -> set[str]:
    """Return those of the initial weights and of the accepted artifacts."""
    accepted = (item.candidate for item in model.attempts.values() if item.is_accepted)
    artifacts = {digest for item in accepted for digest in item.get("artifacts", {}).values()}
    return artifacts | {model.attempts[0].candidate["digest"]}


def check_stored_objects(
    model: LedgerModel,
    disks: Sequence[Mapping[str, Path]],
    archives: Sequence[Mapping[str, Path]] = (),
) -> Violations:
    """Each artifact is intact on a majority of disks or in two archives, and rebuilds exactly."""
    copy_counts = Counter(digest for disk in disks for digest in disk)
    archived_counts = Counter(digest for archive in archives for digest in archive)
    for attempt in model.attempts.values():
        artifacts = attempt.candidate.get("artifacts", {}) if attempt.is_accepted else {}
        for name, digest in artifacts.items():
            count = copy_counts[digest]
            holders = f"{count} replicas" + f" and {archived_counts[digest]} archives" * bool(
                archives
            )
            description = f"{holders} hold the {name} of checkpoint {attempt.id}"
            is_durable = 2 * count > len(disks) or archived_counts[digest] >= 2
            yield from expect(is_durable, "P1", description)
    disks = [*archives, *disks]
    yield from check_delta_scales(model, disks)
    has_initial = (copy_counts + archived_counts)[model.attempts[0].candidate["digest"]]
    yield from expect(has_initial, "P1", "no replica holds the initial checkpoint")
    for attempt, weights in rebuild_checkpoints(model, disks):
        is_exact = compute_weights_digest(weights) == attempt.candidate["digest"]
        yield from expect(is_exact, "P1", f"checkpoint {attempt.id} rebuilds as other weights")


def check_delta_scales(model: LedgerModel, disks: Sequence[Mapping[str, Path]]) -> Violations:
    """A delta's header shows that the stream check's factor was applied to the update."""
    paths = {digest: path for disk in disks for digest, path in disk.items()}
    parameter_count = count_parameters(ModelConfig.model_validate(model.settings["model"]))
    for attempt in model.attempts.values():
        stream, path = attempt.candidate.get("stream"), paths.get(attempt.delta_digest or "")
        if stream and path and attempt.is_accepted:
            scale = Delta.from_bytes(read_content(path), parameter_count).scale
            limit = json.loads(attempt.opening["plan"])["damping"] * stream["factor"]
            description = f"the delta of checkpoint {attempt.id} has scale {scale}, above {limit}"
            yield from expect(scale <= limit, "P4", description)


def rebuild_checkpoints(
    model: LedgerModel, disks: Sequence[Mapping[str, Path]]
) -> Iterator[tuple[AttemptModel, Weights]]:
    """Yield each accepted checkpoint whose objects are on disks, oldest first."""
    paths = {digest: path for disk in disks for digest, path in disk.items()}
    initial, *accepted = (attempt for attempt in model.attempts.values() if attempt.is_accepted)
    if (initial_path := paths.get(initial.candidate["digest"])) is None:
        return
    parameter_count = count_parameters(ModelConfig.model_validate(model.settings["model"]))
    last_child_ids = {attempt.opening["parent_id"]: attempt.id for attempt in accepted}
    weights_by_id = {0: deserialize_weights(read_content(initial_path), parameter_count)}
    for attempt in accepted:
        parent_id, digest = attempt.opening["parent_id"], attempt.delta_digest
        if parent_id not in weights_by_id or (digest and digest not in paths):
            continue
        weights = weights_by_id[parent_id]
        if digest:
            delta = Delta.from_bytes(read_content(paths[digest]), parameter_count)
            weights = apply_delta(weights, delta)
        yield attempt, weights
        if attempt.id in last_child_ids:
            weights_by_id[attempt.id] = weights
        if last_child_ids[parent_id] == attempt.id:
            del weights_by_id[parent_id]
