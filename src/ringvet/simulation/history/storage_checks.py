"""P1 on the replicas' disks: every accepted checkpoint can still be rebuilt."""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from blake3 import blake3

from ringvet.model.config import ModelConfig
from ringvet.model.delta import Delta, apply_delta
from ringvet.model.weights import (
    Weights,
    compute_weights_digest,
    count_parameters,
    deserialize_weights,
)
from ringvet.simulation.history.ledger_checks import Violations, expect
from ringvet.simulation.history.ledger_model import AttemptModel, LedgerModel


def find_intact_objects(state_directory: Path) -> dict[str, Path]:
    paths = (path for path in state_directory.rglob("?" * 64) if path.is_file())
    return {path.name: path for path in paths if blake3(path.read_bytes()).hexdigest() == path.name}


def check_stored_objects(model: LedgerModel, disks: Sequence[Mapping[str, Path]]) -> Violations:
    """Each accepted delta is intact on a majority of disks, and rebuilds its checkpoint exactly."""
    copy_counts = Counter(digest for disk in disks for digest in disk)
    for attempt in model.attempts.values():
        if attempt.is_accepted and (digest := attempt.delta_digest):
            description = (
                f"{copy_counts[digest]} replicas hold the delta of checkpoint {attempt.id}"
            )
            yield from expect(2 * copy_counts[digest] > len(disks), "P1", description)
    has_initial = copy_counts[model.attempts[0].candidate["digest"]]
    yield from expect(has_initial, "P1", "no replica holds the initial checkpoint")
    for attempt, weights in rebuild_checkpoints(model, disks):
        is_exact = compute_weights_digest(weights) == attempt.candidate["digest"]
        yield from expect(is_exact, "P1", f"checkpoint {attempt.id} rebuilds as other weights")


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
    weights_by_id = {0: deserialize_weights(bytearray(initial_path.read_bytes()), parameter_count)}
    for attempt in accepted:
        parent_id, digest = attempt.opening["parent_id"], attempt.delta_digest
        if parent_id not in weights_by_id or (digest and digest not in paths):
            continue
        weights = weights_by_id[parent_id]
        if digest:
            delta = Delta.from_bytes(bytearray(paths[digest].read_bytes()), parameter_count)
            weights = apply_delta(weights, delta)
        yield attempt, weights
        if attempt.id in last_child_ids:
            weights_by_id[attempt.id] = weights
        if last_child_ids[parent_id] == attempt.id:
            del weights_by_id[parent_id]
