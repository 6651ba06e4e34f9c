"""What a curious bank learns about another bank from its delta and its verdicts."""

from collections.abc import Sequence

import torch
from torch import Tensor

from ringvet.bench.plain_ring import Scorer
from ringvet.data.dataset import Dataset
from ringvet.model.backbone import load_backbone
from ringvet.model.config import ModelConfig
from ringvet.model.end_layers import EndLayers
from ringvet.model.weights import Weights
from ringvet.simulation.in_process import InProcessRing
from ringvet.vetting.context import Evidence
from ringvet.vetting.participant import Candidate, Participant

INVERSION_STEP_COUNT = 40
INVERSION_STEP_SIZE = 0.05
GUESS_COUNT = 512


def compute_roc_auc(positives: Tensor, negatives: Tensor) -> float:
    """Return the probability that a positive outranks a negative. Chance is 0.5."""
    ordered = negatives.sort().values
    ranks = [torch.searchsorted(ordered, positives, side=side) for side in ("left", "right")]
    return float(torch.cat(ranks).double().mean()) / len(negatives)


def infer_membership(parent: Scorer, candidate: Scorer, members: Tensor, others: Tensor) -> float:
    """Return how well a turn's rise in the logit tells the author's fraud rows from others."""
    return compute_roc_auc(*(candidate(rows) - parent(rows) for rows in (members, others)))


def reconstruct_rows(
    config: ModelConfig,
    end_layers: EndLayers,
    parent: Weights,
    candidate: Weights,
    guesses: Tensor,
    is_numeric: Tensor,
) -> Tensor:
    """Move the numeric columns of guesses to where candidate raised the fraud logit most."""
    before, after = load_backbone(config, parent), load_backbone(config, candidate)
    start = rows = guesses.nan_to_num()
    for _ in range(INVERSION_STEP_COUNT):
        rows = rows.detach().requires_grad_()
        rise = end_layers(after, rows) - end_layers(before, rows)
        prior = (rows - start).square().sum(1) / 4
        (gradient,) = torch.autograd.grad((rise - prior).sum(), rows)
        rows = rows + INVERSION_STEP_SIZE * gradient.sign() * is_numeric
    return rows.detach()


def compare_proximity(guesses: Tensor, members: Tensor, others: Tensor) -> float:
    """Return the probability that a member is nearer to a guess than another row is."""
    return compute_roc_auc(
        *(-torch.cdist(rows.nan_to_num(), guesses).amin(1) for rows in (members, others))
    )


def guess_verifier_rows(
    ring: InProcessRing,
    context: bytes,
    candidates: Sequence[Candidate],
    verifier: Participant,
    decoy: Dataset,
) -> list[bool]:
    """Return, per candidate, whether the verdict identifies the verifier's true rows.

    The attacker holds the true rows and a decoy from the same distribution, recomputes the
    verdict on both with its own sampling seed, and picks the nearer one.
    """
    end_layers = ring.load_end_layers(verifier.name, None)
    hypotheses = [
        Participant("attacker", ring.settings, dataset, ring.seed)
        for dataset in (verifier.dataset, decoy)
    ]
    outcomes = []
    for candidate in candidates:
        published, true, other = (
            _compute_verdict_values(participant, context, end_layers, candidate)
            for participant in (verifier, *hypotheses)
        )
        outcomes.append(bool((published - true).abs().sum() < (published - other).abs().sum()))
    return outcomes


def _compute_verdict_values(
    participant: Participant, context: bytes, end_layers: EndLayers, candidate: Candidate
) -> Tensor:
    report = participant.verify(context, end_layers, candidate)
    evidence = Evidence.model_validate_json(report.evidence)
    effects = [finding.effect for finding in evidence.findings]
    return torch.tensor([report.score, evidence.loss_increase, *effects])
