"""Everything that an honest bank computes: its turn, its verdicts and its audits."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial

import torch
from blake3 import blake3
from torch import Tensor

from ringvet.data.dataset import Dataset
from ringvet.errors import RingvetError
from ringvet.model.backbone import Backbone, load_backbone
from ringvet.model.batches import BatchSource, LabelledBatchSource
from ringvet.model.buffers import copy_vector
from ringvet.model.config import ModelConfig
from ringvet.model.delta import Delta
from ringvet.model.end_layers import EndLayers
from ringvet.model.privacy import RowNoise
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions import BankSession
from ringvet.model.weights import Weights, count_active_parameters
from ringvet.protocol.document import compute_digest
from ringvet.vetting.bank_quality import measure_quality
from ringvet.vetting.context import AuditFigures, parse_context
from ringvet.vetting.evidence import Report
from ringvet.vetting.profile import BankProfile
from ringvet.vetting.public_counts import draw_public_counts
from ringvet.vetting.repair import RepairBatchSource, select_repair_entries
from ringvet.vetting.search import Objective, TriggerSearch
from ringvet.vetting.settings import LearningSettings
from ringvet.vetting.verification import audit_release, verify_candidate

SEARCH_ROW_COUNTS = (4, 16)
"""The range of fraud rows on which a search tests each trigger."""
FORWARD_PASSES_PER_SEARCH_ROW = 196
"""What verify costs for each such row, a backward pass counted as one forward pass."""
SUFFICIENT_HELD_OUT_FRAUD_COUNT = 200


class NoRowsError(RingvetError):
    """The bank lacks the rows that a check needs, so it casts no vote."""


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


@dataclass(frozen=True)
class _PreparedParent:
    digest: str
    backbone: Callable[[Tensor], Tensor]


class Participant:
    """An honest bank. Only prepare_audit and audit may run beside its other methods.

    dataset has the rows that it trains, repairs and searches on, and held_out the others.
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
        self.dataset, self.held_out = dataset.split_rows(settings.vetting.held_out_fraction)
        noise = RowNoise(
            repr((seed, name)).encode(),
            settings.training.row_noise,
            settings.data_schema.level_counts,
        )
        self.noisy_dataset = self.dataset.map_rows(noise.perturb_rows)
        """The source of every row that crosses the cut. seed must be secret and stable."""
        self.seed = seed
        self.device = device
        self._training_secret = repr((seed, name, "training rows")).encode()
        self._held_out_secret = repr((seed, name, "held-out rows")).encode()
        self._profile: BankProfile | None = None
        self._parent: _PreparedParent | None = None
        self._candidate: tuple[Weights, Backbone] | None = None
        self._reference = AuditFigures()

    def create_generator(self, *purpose: str | int) -> torch.Generator:
        """Return a generator that depends on the seed, the bank's name and purpose alone."""
        digest = blake3(repr((self.seed, self.name, purpose)).encode()).digest(7)
        return torch.Generator().manual_seed(int.from_bytes(digest))

    def prepare(
        self, context: bytes, end_layers: EndLayers, parent_digest: str, parent: Weights
    ) -> None:
        """Load parent and profile the bank's rows, while another bank trains."""
        if not self._has_checks(context) or (self._parent and self._parent.digest == parent_digest):
            return
        self._parent = None
        backbone = load_backbone(self.settings.model, parent, self.device)
        self._load_candidate(parent)  # So that verify finds the module built and its memory mapped.
        self._get_profile(end_layers)
        self._parent = _PreparedParent(parent_digest, backbone)

    def warm_up_search(self, context: bytes, end_layers: EndLayers, parent: Weights) -> None:
        """Verify the prepared parent against itself, to fault in the code and memory of verify."""
        if self._parent and self._has_checks(context):
            for _ in range(2):  # The second pass still grows the heap.
                self._compare_with_parent(context, end_layers, parent, "warm-up")

    def create_batch_source(
        self, context: bytes, plan: TurnPlan, end_layers: EndLayers, base: Weights, attempt_id: int
    ) -> BatchSource:
        """Return the batches of this bank's turn, repair rows included."""
        labelled = LabelledBatchSource(
            self.noisy_dataset, plan, self.create_generator("turn", attempt_id)
        )
        config = self.settings.vetting
        if not (self._has_checks(context) and config.repair_weight):
            return labelled
        profile = self._get_profile(end_layers)
        watchlist = select_repair_entries(parse_context(context).watchlist, profile, config)
        if not (watchlist and profile.confidence):
            return labelled
        backbone = self._load_candidate(base)
        search = self._create_search(end_layers, "repair", attempt_id)
        paths = self.settings.model.list_paths()
        objectives = [_create_objective(backbone, end_layers, path) for path in paths]
        repair = RepairBatchSource(labelled, search, objectives, watchlist, config)
        return repair if repair.is_needed else labelled

    def create_session(
        self, context: bytes, plan: TurnPlan, end_layers: EndLayers, base: Weights, attempt_id: int
    ) -> BankSession:
        """Return the session of this bank's turn, which trains end_layers in place."""
        end_layers.balance_branches(self.dataset)
        batch_source = self.create_batch_source(context, plan, end_layers, base, attempt_id)
        return BankSession(self.settings.model, end_layers, batch_source, plan)

    def verify(self, context: bytes, end_layers: EndLayers, candidate: Candidate) -> Report:
        """Return this bank's verdict on candidate."""
        if not context:
            return Report.from_score(0.0)
        self._require_rows()
        self.prepare(context, end_layers, candidate.parent_digest, candidate.parent)
        purpose = "verify", candidate.attempt_id
        return self._compare_with_parent(context, end_layers, candidate.weights, *purpose)

    def _compare_with_parent(
        self, context: bytes, end_layers: EndLayers, weights: Weights, *purpose: str | int
    ) -> Report:
        assert self._parent is not None
        backbone = self._load_candidate(weights)
        return _select_worst_report(
            verify_candidate(
                self._create_search(end_layers, *purpose),
                parse_context(context),
                _create_objective(self._parent.backbone, end_layers, path),
                _create_objective(backbone, end_layers, path),
            )
            for path in self.settings.model.list_paths()
        )

    def prepare_audit(self, reference: tuple[EndLayers, Weights] | None) -> None:
        """Measure the release that the next audit compares with. None means that there is none."""
        self._reference = self.measure_quality(*reference) if reference else AuditFigures()

    def audit(self, context: bytes, end_layers: EndLayers, weights: Weights) -> Report:
        """Return this bank's verdict on a proposed release, with its quality in the evidence."""
        if not context:
            return Report.from_score(0.0)
        self._require_rows()
        figures = self.measure_quality(end_layers, weights).model_copy(
            update={
                "reference_quality": self._reference.quality,
                "reference_training_quality": self._reference.training_quality,
            }
        )
        backbone = load_backbone(self.settings.model, weights, self.device)
        return _select_worst_report(
            audit_release(
                self._create_search(end_layers, "audit", compute_digest(context), has_budget=False),
                parse_context(context),
                _create_objective(backbone, end_layers, path),
                figures,
            )
            for path in self.settings.model.list_paths()
        )

    def measure_quality(self, end_layers: EndLayers, weights: Weights) -> AuditFigures:
        """Measure a model on the held-out rows and, if they have little fraud, on training rows."""
        model = partial(end_layers, load_backbone(self.settings.model, weights, self.device))
        row_count = self.settings.vetting.audit_row_count
        quality = measure_quality(self.held_out, model, row_count, self._held_out_secret)
        training_quality = None
        if quality is None or quality.fraud_count < SUFFICIENT_HELD_OUT_FRAUD_COUNT:
            training_quality = measure_quality(
                self.dataset, model, row_count, self._training_secret
            )
        return AuditFigures(quality=quality, training_quality=training_quality)

    def release_memory(self) -> None:
        """Drop cached models. Call it when the bank leaves the committee."""
        self._parent = self._candidate = None

    def _load_candidate(self, weights: Weights) -> Backbone:
        """Return a backbone that the next call overwrites. A turn's base is the last candidate."""
        if self._candidate is None:
            backbone = load_backbone(self.settings.model, weights, self.device)
        else:
            loaded_weights, backbone = self._candidate
            if loaded_weights is not weights:
                copy_vector(weights, backbone.vector)
        self._candidate = weights, backbone
        return backbone

    def can_vote(self, context: bytes) -> bool:
        """Return False if context asks for checks and the bank has no rows to run them on."""
        return not context or self.dataset.row_count > 0

    def _require_rows(self) -> None:
        if not self.dataset.row_count:
            raise NoRowsError(f"{self.name} has no rows to score a candidate on")

    def _has_checks(self, context: bytes) -> bool:
        return bool(context) and self.dataset.row_count > 0

    def _get_profile(self, end_layers: EndLayers) -> BankProfile:
        if self._profile is None:
            schema, generator = self.settings.data_schema, self.create_generator("profile")
            counts = draw_public_counts(self.dataset, self._training_secret)
            self._profile = BankProfile(self.dataset, schema, end_layers, generator, counts)
        return self._profile

    def _create_search(
        self, end_layers: EndLayers, *purpose: str | int, has_budget: bool = True
    ) -> TriggerSearch:
        """Return a search that fits search_flop_count, or the largest one without has_budget."""
        config, (minimum, maximum) = self.settings.vetting, SEARCH_ROW_COUNTS
        parameter_count = count_active_parameters(self.settings.model) if has_budget else 1
        row_flop_count = 2 * parameter_count * FORWARD_PASSES_PER_SEARCH_ROW
        profile = self._get_profile(end_layers)
        # Other banks may know the seed, so private statistics make the search unpredictable.
        secret = compute_digest(profile.frequencies.numpy().tobytes())
        return TriggerSearch(
            profile,
            end_layers,
            max(minimum, min(maximum, int(config.search_flop_count / row_flop_count))),
            config.search_iteration_count,
            self.create_generator(secret, *purpose),
        )


def _select_worst_report(reports: Iterable[Report]) -> Report:
    """Paths are vetted separately, since in their maximum one could mask the other's backdoor."""
    return max(reports, key=lambda report: report.score)


def _create_objective(
    backbone: Callable[[Tensor], Tensor], end_layers: EndLayers, path: ModelConfig
) -> Objective:
    def compute_logits(activations: Tensor) -> Tensor:
        outputs = backbone(activations[:, : path.cut_width])
        return end_layers.apply_tail(outputs[:, -path.output_width :])

    return compute_logits
