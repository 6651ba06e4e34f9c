"""Release quality, measured by the checker and not by the panel, and the vetting limits."""

import json
from base64 import urlsafe_b64decode
from collections.abc import Mapping, Sequence
from itertools import pairwise
from pathlib import Path
from statistics import median

import safetensors.torch
import torch
from torch import Tensor

from ringvet.bench.history.events import EventWriter, RecordedHistory
from ringvet.bench.history.ledger_checks import Violations, expect
from ringvet.bench.history.ledger_model import AttemptModel, LedgerModel
from ringvet.bench.history.membership import Json
from ringvet.bench.history.storage_checks import rebuild_checkpoints
from ringvet.data.encoding import pad_rows
from ringvet.data.schema import Schema
from ringvet.model.backbone import load_backbone
from ringvet.model.config import ModelConfig
from ringvet.model.end_layers import EndLayers
from ringvet.model.metrics import compute_pr_auc

TEST_ROWS_NAME = "test-rows"
PREVALENCE = 0.01
SCORING_BANK_COUNT = 5
MAX_PR_AUC_LOSS = 0.12
"""Between consecutive releases. Honest runs lost up to 0.106, and a faulty rollback 0.22."""
MAX_PR_AUC_DECLINE = 0.2
"""From the best of the last BASELINE_RELEASE_COUNT releases. Honest runs lost up to 0.10."""
BASELINE_RELEASE_COUNT = 64
DELAYED_AUDIT_COUNT = 4
AUDIT_LIMIT_KEYS = ("audit_limit", "strict_audit_limit")
CALIBRATED_LIMIT_KEYS = ("clip_size", "spectral_limit")


def store_test_rows(writer: EventWriter, rows: Tensor, labels: Tensor) -> None:
    writer.store_object(TEST_ROWS_NAME, safetensors.torch.save({"rows": rows, "labels": labels}))


@torch.no_grad()
def measure_releases(
    history: RecordedHistory,
    model: LedgerModel,
    disks: Sequence[Mapping[str, Path]],
    object_directory: Path,
) -> dict[int, float]:
    """Return each accepted release's PR-AUC on the test rows, as the median of a few banks.

    Each bank scores with the end layers that its newest turn in that release produced.
    """
    config = ModelConfig.model_validate(model.settings["model"])
    level_counts = Schema.model_validate(model.settings["data_schema"]).level_counts
    end_layers = EndLayers(config, level_counts, seed=b"").eval()
    test = safetensors.torch.load_file(object_directory / TEST_ROWS_NAME)
    rows = torch.from_numpy(pad_rows(test["rows"].numpy(), level_counts))
    digests = {e["attempt_id"]: e["object_digest"] for e in history.events["turn_trained"]}
    pr_aucs = {}
    for release, weights in rebuild_checkpoints(model, disks):
        if release.kind != "release":
            continue
        turns = reversed(list(model.iterate_turns(release.id)))
        newest_ids = {turn.opening["bank"]: turn.id for turn in turns}
        backbone, values = load_backbone(config, weights), []
        for bank in sorted(newest_ids)[:SCORING_BANK_COUNT]:
            end_layers.load_bytes((object_directory / digests[newest_ids[bank]]).read_bytes())
            logits = end_layers(backbone, rows)
            values.append(compute_pr_auc(logits, test["labels"], PREVALENCE))
        pr_aucs[release.id] = median(values)
    return pr_aucs


def check_release_quality(model: LedgerModel, pr_aucs: Mapping[int, float]) -> Violations:
    """No release is clearly worse than the previous or the best one since the last reset.

    That holds among the releases that are unflagged at its acceptance. It also holds with the
    flagged ones, except those before a release whose ledger entry states a shortfall.
    """
    if model.settings["policy"] != "ringvet":
        return  # The comparison policies promise no quality.
    release_ids, shortfall_id = list(pr_aucs), 0
    for index, later_id in enumerate(release_ids):
        later = model.attempts[later_id]
        earlier_ids = release_ids[:index][-BASELINE_RELEASE_COUNT:]
        earlier_ids = [item for item in earlier_ids if not model.has_reset_between(item, later_id)]
        unflagged_ids = [
            item
            for item in earlier_ids
            if not 0 < (model.attempts[item].flagged_index or 0) < later_id
        ]
        if later.decision.get("shortfall"):
            shortfall_id = later_id
            yield from _check_shortfall(model, later, earlier_ids, unflagged_ids)
        baseline_ids = [i for i in earlier_ids if i >= shortfall_id or i in unflagged_ids]
        limits: dict[int, float] = {}
        for ids in filter(None, (baseline_ids, unflagged_ids)):
            # If the previous release is the best one, its stricter limit applies.
            limits.setdefault(max(ids, key=pr_aucs.__getitem__), MAX_PR_AUC_DECLINE)
            limits[ids[-1]] = MAX_PR_AUC_LOSS
        for earlier_id, max_loss in limits.items():
            description = (
                f"release {later_id} has PR-AUC {pr_aucs[later_id]:.3f}, "
                f"after {pr_aucs[earlier_id]:.3f} of release {earlier_id}"
            )
            loss = pr_aucs[earlier_id] - pr_aucs[later_id]
            yield from expect(loss <= max_loss, "quality", description)


def _check_shortfall(
    model: LedgerModel, release: AttemptModel, earlier_ids: list[int], unflagged_ids: list[int]
) -> Violations:
    """A shortfall needs a flagged release and the whole delay, and is never established."""
    previous_id = max(earlier_ids, default=0)
    refusal_count = sum(
        previous_id < item.id < release.id and item.decision.get("reason") == "release_check_failed"
        for item in model.attempts.values()
    )
    problems = {
        "without a flagged release": earlier_ids == unflagged_ids,
        f"after {refusal_count} refusals": refusal_count < DELAYED_AUDIT_COUNT,
        "and established quality": release.decision.get("is_quality_established"),
    }
    for problem, is_present in problems.items():
        description = f"release {release.id} has a shortfall {problem}"
        yield from expect(not is_present, "quality", description)


def check_vetting_limits(model: LedgerModel) -> Violations:
    """No audit limit rises without a reset, and no rollback switches a calibrated limit off."""
    if model.settings["policy"] != "ringvet":
        return
    attempts = list(model.attempts.values())[1:]
    contexts = {
        item.id: json.loads(urlsafe_b64decode(item.opening["context"])) for item in attempts
    }
    # A review may repeat the context of the turn that it judges, which was checked there.
    attempts = [
        item
        for item in attempts
        if item.opening["kind"] != "review"
        or contexts[item.id] != contexts[item.opening["source_id"]]
    ]
    contexts = {item.id: contexts[item.id] for item in attempts}
    for (earlier_id, earlier), (later_id, later) in pairwise(contexts.items()):
        for key in () if model.has_reset_between(earlier_id, later_id) else AUDIT_LIMIT_KEYS:
            description = f"attempt {later_id} raises {key} from {earlier[key]} to {later[key]}"
            yield from expect(later[key] <= earlier[key], "P4", description)
    first_contexts: dict[int, Json] = {}
    for attempt in attempts:
        context = contexts[attempt.id]
        first_context = first_contexts.setdefault(attempt.opening["parent_id"], context)
        for key in CALIBRATED_LIMIT_KEYS:
            description = f"attempt {attempt.id} has no {key}, unlike the first on its base"
            yield from expect(context[key] or not first_context[key], "P4", description)
