"""Everything that an honest bank computes: its turn, its verdicts and its audits."""

from dataclasses import dataclass

import torch
from blake3 import blake3

from ringvet.data.dataset import Dataset
from ringvet.model.backbone import load_backbone
from ringvet.model.batches import BatchSource, LabelledBatchSource, compute_classification_loss
from ringvet.model.delta import Delta
from ringvet.model.end_layers import EndLayers
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions import BankSession
from ringvet.model.weights import Weights
from ringvet.vetting.evidence import Report
from ringvet.vetting.settings import LearningSettings


@dataclass(frozen=True)
class Candidate:
    """A checkpoint that awaits a verdict."""

    attempt_id: int
    author: str | None
    parent_digest: str
    parent: Weights
    weights: Weights
    delta: Delta
    plan: TurnPlan | None


class Participant:
    """An honest bank. Its methods must not be called concurrently.

    An empty context means that the policy asks nothing of banks: no repair, and every check passes.
    """

    def __init__(
        self,
        name: str,
        settings: LearningSettings,
        dataset: Dataset,
        seed: int,
        device: str = "cpu",
    ) -> None:
        self.name = name
        self.settings = settings
        self.dataset = dataset
        self.seed = seed
        self.device = device

    def create_generator(self, *purpose: str | int) -> torch.Generator:
        """Return a generator that depends on the seed, the bank's name and purpose alone."""
        digest = blake3(repr((self.seed, self.name, purpose)).encode()).digest(7)
        return torch.Generator().manual_seed(int.from_bytes(digest))

    def prepare(
        self, context: bytes, end_layers: EndLayers, parent_digest: str, parent: Weights
    ) -> None:
        """Do the work on the parent while another bank trains."""

    def create_batch_source(
        self, context: bytes, plan: TurnPlan, end_layers: EndLayers, base: Weights, attempt_id: int
    ) -> BatchSource:
        """Return the batches of this bank's turn, repair rows included."""
        return LabelledBatchSource(self.dataset, plan, self.create_generator("turn", attempt_id))

    def create_session(
        self, context: bytes, plan: TurnPlan, end_layers: EndLayers, base: Weights, attempt_id: int
    ) -> BankSession:
        """Return the session of this bank's turn, which trains end_layers in place."""
        batch_source = self.create_batch_source(context, plan, end_layers, base, attempt_id)
        return BankSession(self.settings.model, end_layers, batch_source, plan)

    def verify(self, context: bytes, end_layers: EndLayers, candidate: Candidate) -> Report:
        """Return this bank's verdict on candidate."""
        if not context:
            return Report.from_score(0.0)
        before, after = (
            self._measure_loss(end_layers, weights)
            for weights in (candidate.parent, candidate.weights)
        )
        return Report.from_score((after - before) / self.settings.vetting.loss_threshold)

    def audit(self, context: bytes, end_layers: EndLayers, weights: Weights) -> Report:
        """Return this bank's verdict on a proposed release."""
        if not context:
            return Report.from_score(0.0)
        return Report.from_score(self._measure_loss(end_layers, weights) / 4)

    def release_memory(self) -> None:
        """Drop cached models. Call it when the bank leaves the committee."""

    @torch.no_grad()
    def _measure_loss(self, end_layers: EndLayers, weights: Weights) -> float:
        generator = self.create_generator("validation")
        legitimate = self.dataset.sample_legitimate(112, generator)
        fraud = self.dataset.sample_fraud(16, generator)
        labels = torch.cat([torch.zeros(len(legitimate)), torch.ones(len(fraud))])
        backbone = load_backbone(self.settings.model, weights)
        logits = end_layers(backbone, torch.cat([legitimate, fraud]))
        return float(compute_classification_loss(logits, labels))
