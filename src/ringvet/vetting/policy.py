"""The server side of vetting. The base class is the undefended policy "none"."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

from torch import Tensor

from ringvet.model.codec.delta import Delta, encode_update
from ringvet.model.schedule import TurnPlan, get_averaging_turn_count
from ringvet.model.weights import Weights
from ringvet.protocol.records import StreamMeasurement
from ringvet.settings import LearningSettings
from ringvet.vetting.evidence import History, Report, VettedUpdate


@dataclass(frozen=True)
class WindowEntry:
    """A checkpoint of the window, for policies that rank checkpoints."""

    id: int
    load_weights: Callable[[], Weights]
    load_parent_weights: Callable[[], Weights]


class Policy:
    """Accepts every update.

    Every method is a deterministic function of its arguments, so that a new leader can continue.
    """

    window_size: int = 8
    has_bank_checks: bool = False
    """Whether build_context returns a context, under which banks score candidates on their rows."""
    has_stream_check: bool = False
    """Whether the leader measures each split turn's stream, for seal_update and check_delta."""

    def __init__(self, settings: LearningSettings) -> None:
        self.settings = settings

    def apply_settings(self, settings: LearningSettings) -> None:
        """Use amended settings from now on. Call while no attempt is open."""
        self.settings = settings

    def build_context(self, history: History) -> bytes:
        """Return the calibration and watchlist of the next attempt. Empty disables bank checks."""
        return b""

    def seal_update(
        self,
        context: bytes,
        plan: TurnPlan,
        update: Tensor,
        max_factor: float = 1.0,
        seed: int | None = None,
    ) -> Delta:
        """Return the delta that stands for a turn's update. This one neither clips nor damps.

        seed is that of encode_delta.
        """
        return encode_update(self.settings.model, update, seed=seed)

    def check_delta(
        self,
        context: bytes,
        delta: Delta,
        plan: TurnPlan | None,
        stream: StreamMeasurement | None = None,
    ) -> Report:
        """Return the server check of delta, which every replica recomputes."""
        return Report.from_score(0.0)

    def find_poisoned_updates(self, history: History) -> list[int]:
        """Return the attempt ids of updates in the lineage that must be flagged."""
        return []

    def plan_release(self, history: History, is_final: bool) -> Mapping[int, float] | None:
        """Return coefficients by attempt id: the release is tip + sum(coefficient * delta).

        None means that nothing may be released yet. This one averages the newest checkpoints.
        """
        lineage = history.list_lineage()
        if not lineage:
            return None
        newest = lineage[-get_averaging_turn_count(self.settings.training, len(lineage)) :]
        return {
            update.attempt_id: -index / len(newest) for index, update in enumerate(newest) if index
        }

    def check_release(
        self, history: History, context: bytes, reports: Mapping[str, Report]
    ) -> str | None:
        """Return why a release that won its vote must be refused, or None to accept it.

        reports has the panel's verdicts by bank. The vote counts banks that have no fraud to judge
        with; this check weighs the evidence.
        """
        return None

    def select_base(self, window: Sequence[WindowEntry]) -> tuple[int, int | None] | None:
        """Return (base id, pruned id), or None to leave both to the risk scores.

        window is ordered newest last and includes the candidate.
        """
        return None

    def describe_watchlist(self, context: bytes) -> list[str]:
        """Return the watchlist of context in column names and raw values."""
        return []

    def describe_suspected_trigger(self, update: VettedUpdate) -> str:
        """Return the trigger that update's verifiers found, in the same terms, or "" for none."""
        return ""
