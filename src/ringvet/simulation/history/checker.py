"""Checks a recorded history against the promises."""

from collections.abc import Sequence
from pathlib import Path

from ringvet.simulation.history import event_checks
from ringvet.simulation.history.events import RecordedHistory
from ringvet.simulation.history.ledger_checks import (
    Violation,
    check_ledger,
    check_progress_is_kept,
    expect,
)
from ringvet.simulation.history.storage_checks import check_stored_objects

MAX_CHECKPOINTS_PER_TURN = 4
"""480 MB at 60M parameters, a quarter of a naively copied window of float32 checkpoints."""


def find_violations(
    history: RecordedHistory, replica_directories: Sequence[Path]
) -> list[Violation]:
    """Return every broken promise. Call once the ring is idle and all faults have been undone."""
    model, violations = check_ledger(history.entries)
    violations += check_progress_is_kept(model, history.entries)
    violations += event_checks.check_observers(history)
    violations += event_checks.check_durability(history, model)
    violations += event_checks.check_bases(history, model)
    violations += event_checks.check_verdicts(history, model)
    violations += event_checks.check_serving(history, model)
    violations += event_checks.check_end_layers(history, model)
    violations += check_stored_objects(model, replica_directories)
    traffic = event_checks.measure_checkpoint_traffic(history, model)
    description = f"banks downloaded {traffic:.1f} checkpoints a turn"
    violations += expect(traffic <= MAX_CHECKPOINTS_PER_TURN, "P8", description)
    return violations
