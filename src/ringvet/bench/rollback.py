"""The quality of the first release after a flag, beside a run that never had the flagged turns."""

import math
import statistics
from collections.abc import Sequence
from pathlib import Path
from typing import Literal

from torch import Tensor

from ringvet.bench.plain_ring import create_scorer
from ringvet.bench.quality_data import create_experiment
from ringvet.bench.tables import format_table
from ringvet.data.dataset import Dataset, encode_frame
from ringvet.data.schema import Schema, load_schema
from ringvet.model.metrics import compute_pr_auc, compute_recall
from ringvet.protocol.commands import Action, FlagBanks, FlagCheckpoint
from ringvet.protocol.document import Document
from ringvet.protocol.identity import Role
from ringvet.simulation.attacks.bank_data import load_bank_data
from ringvet.simulation.attacks.workload import GENERATOR_PREVALENCE
from ringvet.simulation.in_process import InProcessRing
from ringvet.simulation.planning import plan_learning
from ringvet.vetting.participant import Participant

Target = Literal["first turn", "one bank", "10% of banks"]
Rows = tuple[Tensor, Tensor]
"""Encoded rows and their labels."""

SCORING_BANK_COUNT = 5


class RollbackCase(Document):
    data: str
    """A generator, or a directory with banks/*.parquet and test.parquet."""
    schema_path: Path | None
    """The directory's schema. None for a generator."""
    bank_count: int
    seed: int
    target: Target
    lap_count: int | None = None


class ReleaseQuality(Document):
    """Medians over some banks' end layers. All are 0 if the run ended without a release."""

    pr_auc: float = 0.0
    recall_at_0_1_percent: float = 0.0
    recall_at_1_percent: float = 0.0
    missing_bank_count: int = 0
    """Active banks without a turn in the release, the flagged turn's author excepted."""


def load_case_data(case: RollbackCase) -> tuple[Schema, list[Rows], Rows]:
    """Return the schema, each bank's rows and the test rows. Files are split to make more banks."""
    if case.schema_path is None:
        data = create_experiment(case.data, case.seed, case.bank_count).load_data()
    else:
        data = load_bank_data(Path(case.data), load_schema(case.schema_path))
    files = [encode_frame(frame, data.schema) for frame in data.frames.values()]
    stride = math.ceil(case.bank_count / len(files))
    banks = [
        (rows[start::stride], labels[start::stride])
        for rows, labels in files
        for start in range(stride)
    ]
    return data.schema, banks[: case.bank_count], encode_frame(data.test_frame, data.schema)


def measure_rollback(case: RollbackCase, is_control: bool) -> ReleaseQuality:
    """Flag the target at the end of the run, or in the control before anyone builds on it."""
    schema, banks, test_rows = load_case_data(case)
    row_counts = [len(labels) for _, labels in banks]
    settings, rules = plan_learning(row_counts, schema, lap_count=case.lap_count, seed=case.seed)
    participants = {
        (name := f"bank-{index:03d}"): Participant(
            name, settings, Dataset.from_tensors(*rows), case.seed
        )
        for index, rows in enumerate(banks)
    }
    ring = InProcessRing(settings, rules, participants, case.seed)
    state = ring.state
    while not state.slots or (case.target == "first turn" and not state.tip.height):
        ring.run_step()
    # The banks that train first are the worst to flag, since every later turn is rolled back.
    count = 1 if case.target == "one bank" else math.ceil(len(banks) / 10)
    action: Action = FlagBanks(names=tuple(slot.bank for slot in state.slots[:count]))
    if not is_control:
        ring.run()
    if case.target == "first turn":
        updates = [item.id for item in state.iterate_ancestors(state.tip.id) if item.bank]
        action = FlagCheckpoint(checkpoint_id=updates[-1])
    flag_index = state.length
    ring.submit_action(action)
    while ring.run_step():
        if not is_control and state.release and state.release.id > flag_index:
            break
    prevalence = None if case.schema_path else GENERATOR_PREVALENCE
    return measure_release(ring, test_rows, prevalence)


def measure_release(
    ring: InProcessRing, test_rows: Rows, prevalence: float | None
) -> ReleaseQuality:
    (rows, labels), state = test_rows, ring.state
    if state.release is None:
        return ReleaseQuality()
    names, weights = state.list_members(Role.BANK), ring.get_weights(state.release.id)
    scores = [
        create_scorer(ring.settings.model, weights, ring.get_end_layers(name, state.release.id))(
            rows
        )
        for name in names[:: math.ceil(len(names) / SCORING_BANK_COUNT)]
    ]
    expected_banks = set(names) - {bank for _, bank in state.removed_turns}
    return ReleaseQuality(
        pr_auc=statistics.median(compute_pr_auc(item, labels, prevalence) for item in scores),
        recall_at_0_1_percent=statistics.median(compute_recall(s, labels, 0.001) for s in scores),
        recall_at_1_percent=statistics.median(compute_recall(s, labels, 0.01) for s in scores),
        missing_bank_count=len(expected_banks - state.release_turns[state.release.id].keys()),
    )


def format_rollback_table(
    results: Sequence[tuple[RollbackCase, ReleaseQuality, ReleaseQuality]],
) -> str:
    """Return one row per data set, ring size and target, from (case, flagged run, control)."""
    groups: dict[tuple[str, ...], list[tuple[ReleaseQuality, ReleaseQuality]]] = {}
    for case, *pair in results:
        key = Path(case.data).name, str(case.bank_count), case.target
        groups.setdefault(key, []).append((pair[0], pair[1]))

    def format_means(pairs: list[tuple[ReleaseQuality, ReleaseQuality]], field: str) -> str:
        sides = zip(*pairs, strict=True)
        return " / ".join(
            f"{statistics.mean(getattr(i, field) for i in side):.3f}" for side in sides
        )

    fields = ("pr_auc", "recall_at_0_1_percent", "recall_at_1_percent")
    rows = [
        [
            *key,
            *(format_means(pairs, field) for field in fields),
            ", ".join(
                f"{after.pr_auc / (control.pr_auc or math.nan):.1%}" for after, control in pairs
            ),
            str(sum(after.missing_bank_count for after, _ in pairs)),
        ]
        for key, pairs in groups.items()
    ]
    headers = ["Data", "Banks", "Flagged", "PR-AUC / control", "Recall at 0.1%", "Recall at 1%"]
    return format_table([*headers, "PR-AUC ratio by seed", "Banks missing"], rows)
