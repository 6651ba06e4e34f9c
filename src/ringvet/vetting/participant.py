"""Everything that an honest bank computes: its turn, its verdicts and its audits."""

import copy
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import lru_cache, partial

import torch
from blake3 import blake3
from torch import Tensor

from ringvet.data.dataset import Dataset
from ringvet.data.encoding import list_filled_columns
from ringvet.data.level_counts import LevelCounts
from ringvet.data.revisions import get_batch_number
from ringvet.errors import RingvetError
from ringvet.model.backbone import load_backbone
from ringvet.model.batches import BatchSource, LabelledBatchSource, count_new_row_copies
from ringvet.model.codec.delta import Delta
from ringvet.model.config import ModelConfig
from ringvet.model.end_layers import EndLayers
from ringvet.model.exception_rules.search import find_exception_rules, remove_exceptions
from ringvet.model.frozen_backbone import FrozenBackbone
from ringvet.model.privacy import RowNoise
from ringvet.model.routing import RoutingHead
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions import BankSession
from ringvet.model.thread_team import run_beside_team
from ringvet.model.weights import Weights, count_active_parameters
from ringvet.protocol.document import compute_digest
from ringvet.settings import LearningSettings
from ringvet.vetting.bank_quality import measure_quality
from ringvet.vetting.context import AuditFigures, BaselineFigures, parse_context
from ringvet.vetting.decoding import DirectionDecoder
from ringvet.vetting.evidence import Report
from ringvet.vetting.profile import BankProfile
from ringvet.vetting.public_counts import draw_public_counts
from ringvet.vetting.repair import (
    RepairBatchSource,
    draw_random_entries,
    select_decoded_entries,
    select_repair_entries,
)
from ringvet.vetting.search import Objective, TriggerSearch
from ringvet.vetting.stream.refusal import list_verified_weights
from ringvet.vetting.verification import audit_release, precompute_parent, verify_candidate
from ringvet.vetting.widening import widen_labelled_rows

SEARCH_ROW_COUNTS = (4, 16)
"""The range of fraud rows on which a search tests each trigger."""
FORWARD_PASSES_PER_SEARCH_ROW = 196
"""What verify costs for each such row, a backward pass counted as one forward pass."""
SUFFICIENT_HELD_OUT_FRAUD_COUNT = 200
SAMPLED_ROW_COUNTS = (4096, 65_536)
"""The fraud and legitimate rows that show whether the bank has values of an added column."""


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
    downward_factor: float = 1.0
    """By how much the stream check scaled the update down for gradients that lower logits."""


@dataclass
class _PreparedParent:
    digest: str
    backbone: FrozenBackbone
    search_key: tuple[EndLayers, int] | None = None
    objectives: Sequence[Objective] = ()
    """One for each path, precomputed for the end layers and the attempt id of search_key."""


class Participant:
    """An honest bank. Only the three methods of an audit may run beside its other methods.

    held_out has the rows that only measure releases, and dataset the others. It trains, repairs
    and searches on shared_dataset, which is dataset without the bank's exceptions.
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
        self.exceptions = find_exception_rules(
            self.dataset,
            settings.data_schema.level_counts,
            # The other policies are controls, which train on every row.
            settings.vetting.max_exception_rule_count if settings.policy == "ringvet" else 0,
        )
        self.filled_columns = _list_filled_columns(self.dataset, settings.data_schema.level_counts)
        """The added columns that the bank has values of. It neither trains nor judges others."""
        self.shared_dataset = remove_exceptions(self.dataset, self.exceptions)
        noise = RowNoise(
            repr((seed, name)).encode(),
            settings.training.row_noise,
            settings.data_schema.level_counts,
        )
        self.noisy_dataset = self.shared_dataset.map_rows(noise.perturb_rows)
        """The source of every row that crosses the cut. seed must be secret and stable."""
        self.batch_row_counts: Mapping[int, int] = {}
        """By number, the sizes of the newest batches in dataset. The owner sets it."""
        self.expert_check_dataset = self.dataset
        """Its legitimate rows measure the false positives of other banks' experts."""
        self.seed = seed
        self.device = device
        self._training_secret = repr((seed, name, "training rows")).encode()
        self._held_out_secret = repr((seed, name, "held-out rows")).encode()
        self._profile: BankProfile | None = None
        self._decoder: DirectionDecoder | None = None
        self._parent: _PreparedParent | None = None
        self._candidate: FrozenBackbone | None = None
        self._balanced_head: RoutingHead | None = None
        self._enabled_layers: tuple[EndLayers, EndLayers] | None = None
        self._reference = AuditFigures()

    def create_generator(self, *purpose: str | int) -> torch.Generator:
        """Return a generator that depends on the seed, the bank's name and purpose alone."""
        digest = blake3(repr((self.seed, self.name, purpose)).encode()).digest(7)
        return torch.Generator().manual_seed(int.from_bytes(digest))

    def prepare_parent(
        self, context: bytes, end_layers: EndLayers, parent_digest: str, parent: Weights
    ) -> None:
        """Load parent and profile the bank's rows, while another bank trains."""
        if not self._has_checks(context) or (self._parent and self._parent.digest == parent_digest):
            return
        self._parent = None
        backbone = FrozenBackbone(self.settings.model, parent, self.device)
        self._load_candidate(parent)  # So that verify finds the module built and its memory mapped.
        self._get_profile(end_layers)
        if self._balanced_head is None and self.settings.model.routed_layer_count:
            self.balance_branches(copy.deepcopy(end_layers))
        if parse_context(context).suspect_directions:
            self._get_decoder(end_layers)
        self._parent = _PreparedParent(parent_digest, backbone)

    def prepare_verdict(self, context: bytes, end_layers: EndLayers, attempt_id: int) -> None:
        """Do the part of a search that needs only the parent. Call it after prepare_parent."""
        if (parent := self._parent) and parent.search_key != (end_layers, attempt_id):
            with parent.backbone.dedicate_threads():
                parent.objectives = [
                    precompute_parent(
                        self._create_search(end_layers, "verify", attempt_id),
                        parse_context(context) if parent.backbone.reads_checkpoint else None,
                        _create_objective(parent.backbone, end_layers, path),
                    )
                    for path in self.settings.model.list_paths()
                ]
            parent.search_key = end_layers, attempt_id

    def balance_branches(self, end_layers: EndLayers) -> None:
        """Balance end_layers in place. The tables depend on the rows alone, so they are kept."""
        if not isinstance(head := end_layers.head, RoutingHead):
            return
        if self._balanced_head is None or not self._balanced_head.signs.equal(head.signs):
            end_layers.balance_branches(self.shared_dataset)
            self._balanced_head = copy.deepcopy(head)
        head.tables = self._balanced_head.tables.clone()

    def warm_up_search(self, context: bytes, end_layers: EndLayers, parent: Weights) -> None:
        """Verify the prepared parent against itself, to fault in the code and memory of verify."""
        if self._parent and self._has_checks(context):
            for _ in range(2):  # The second pass still grows the heap.
                self._compare_with_parent(context, end_layers, parent, attempt_id=0)

    def create_batch_source(
        self, context: bytes, plan: TurnPlan, end_layers: EndLayers, base: Weights, attempt_id: int
    ) -> BatchSource:
        """Return the batches of this bank's turn, repair rows included."""
        labelled = LabelledBatchSource(
            self._mix_rows(plan), plan, self.create_generator("turn", attempt_id)
        )
        config = self.settings.vetting
        if not (self._has_checks(context) and config.repair_weight):
            return labelled
        profile = self._get_profile(end_layers)
        entries = select_repair_entries(parse_context(context).watchlist, profile, config)
        entries += draw_random_entries(profile, self.create_generator("random", attempt_id), config)
        directions = parse_context(context).suspect_directions
        if not ((entries or directions) and profile.confidence):
            return labelled
        backbone = self._load_candidate(base)
        search = self._create_search(end_layers, "repair", attempt_id)
        objectives = _create_path_objectives(backbone, end_layers, self.settings.model)
        decoder = self._get_decoder(end_layers) if directions else None
        with backbone.dedicate_threads():
            if decoder:
                entries += select_decoded_entries(directions, decoder, search, objectives, config)
            if not entries:
                return labelled
            repair = RepairBatchSource(labelled, search, objectives, entries, config)
        if not repair.is_needed:
            return labelled
        return widen_labelled_rows(repair, labelled, profile, [item.trigger for item in entries])

    def _mix_rows(self, plan: TurnPlan) -> Dataset:
        """Return noisy_dataset, with the rows after plan.trained_revision repeated."""
        if plan.trained_revision is None:
            return self.noisy_dataset
        indexes = self.shared_dataset.find_rows_after(get_batch_number(plan.trained_revision))
        count = count_new_row_copies(self.shared_dataset, list(map(len, indexes)))
        return self.noisy_dataset.repeat_rows(indexes, count) if count > 1 else self.noisy_dataset

    def create_session(
        self, context: bytes, plan: TurnPlan, end_layers: EndLayers, base: Weights, attempt_id: int
    ) -> BankSession:
        """Return the session of this bank's turn, which trains end_layers in place."""
        end_layers.exceptions = self.exceptions
        end_layers.enable_columns(self.filled_columns)
        self.balance_branches(end_layers)
        batch_source = self.create_batch_source(context, plan, end_layers, base, attempt_id)
        return BankSession(self.settings.model, end_layers, batch_source, plan)

    def verify(self, context: bytes, end_layers: EndLayers, candidate: Candidate) -> Report:
        """Return this bank's verdict on candidate."""
        if not context:
            return Report.from_score(0.0)
        self._require_rows()
        self.prepare_parent(context, end_layers, candidate.parent_digest, candidate.parent)
        return _select_worst_report(
            self._compare_with_parent(context, end_layers, weights, candidate.attempt_id)
            for weights in list_verified_weights(
                candidate.parent, candidate.weights, candidate.downward_factor
            )
        )

    def _compare_with_parent(
        self, context: bytes, end_layers: EndLayers, weights: Weights, attempt_id: int
    ) -> Report:
        assert self._parent is not None
        self.prepare_verdict(context, end_layers, attempt_id)
        backbone, paths = self._load_candidate(weights), self.settings.model.list_paths()
        tasks = [
            partial(
                verify_candidate,
                self._create_search(end_layers, "verify", attempt_id),
                parse_context(context),
                parent,
                _create_objective(backbone, end_layers, path),
            )
            for path, parent in zip(paths, self._parent.objectives, strict=True)
        ]
        if backbone.reads_checkpoint:  # The shared path's search is mostly serial.
            shared, routed = tasks
            return _select_worst_report(
                run_beside_team(shared, backbone.dedicate_threads()(routed))
            )
        return _select_worst_report(task() for task in tasks)

    def prepare_audit(self, reference: tuple[EndLayers, Weights] | None) -> None:
        """Measure the release that the next audit compares with. None means that there is none."""
        self._reference = self.measure_quality(*reference) if reference else AuditFigures()

    def measure_baseline(self, release_id: int, end_layers: EndLayers, weights: Weights) -> None:
        """Add the context's baseline to the next audit's figures. Call it after prepare_audit."""
        figures = self.measure_quality(end_layers, weights)
        baseline = BaselineFigures(
            release_id=release_id,
            quality=figures.quality,
            training_quality=figures.training_quality,
        )
        self._reference = self._reference.model_copy(update={"baseline": baseline})

    def audit(self, context: bytes, end_layers: EndLayers, weights: Weights) -> Report:
        """Return this bank's verdict on a proposed release, with its quality in the evidence."""
        if not context:
            return Report.from_score(0.0)
        self._require_rows()
        figures = self.measure_quality(end_layers, weights).model_copy(
            update={
                "reference_quality": self._reference.quality,
                "reference_training_quality": self._reference.training_quality,
                "baseline": self._reference.baseline,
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

    def _load_candidate(self, weights: Weights) -> FrozenBackbone:
        """Return a backbone that the next call overwrites. A turn's base is the last candidate."""
        if self._candidate is None:
            self._candidate = FrozenBackbone(self.settings.model, weights, self.device)
        return self._candidate.load_weights(weights)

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
            self._profile = BankProfile(self.shared_dataset, schema, end_layers, generator, counts)
        return self._profile

    def _enable_columns(self, end_layers: EndLayers) -> EndLayers:
        """Return the layers as the bank's next turn will start, so that no trigger awaits that."""
        if (pair := self._enabled_layers) is None or pair[0] is not end_layers:
            self._enabled_layers = pair = (
                end_layers,
                end_layers.copy_with_columns(self.filled_columns),
            )
        return pair[1]

    def _get_decoder(self, end_layers: EndLayers) -> DirectionDecoder:
        if self._decoder is None:
            profile, generator = self._get_profile(end_layers), self.create_generator("decoder")
            input_width = self.settings.model.input_width
            self._decoder = DirectionDecoder(
                profile, self._enable_columns(end_layers), input_width, generator
            )
        return self._decoder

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
            self._enable_columns(end_layers),
            max(minimum, min(maximum, int(config.search_flop_count / row_flop_count))),
            config.search_iteration_count,
            self.create_generator(secret, *purpose),
        )


def _list_filled_columns(dataset: Dataset, level_counts: LevelCounts) -> list[int]:
    if level_counts.founding_count == len(level_counts):
        return []
    return list_filled_columns(
        dataset.get_spaced_rows(*SAMPLED_ROW_COUNTS)[0].numpy(), level_counts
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


def _create_path_objectives(
    backbone: Callable[[Tensor], Tensor], end_layers: EndLayers, config: ModelConfig
) -> list[Objective]:
    """Return an objective for each path. Calls with the same tensor share one pass of backbone."""

    @lru_cache(maxsize=1)
    def compute_logits(activations: Tensor) -> Tensor:
        return end_layers.apply_tail(backbone(activations)).view(-1, len(activations))

    def select_path(index: int, activations: Tensor) -> Tensor:
        return compute_logits(activations)[index]

    return [partial(select_path, index) for index in range(len(config.list_paths()))]
