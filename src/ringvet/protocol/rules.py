"""The parameters of the ring that every member agrees to in the charter."""

from math import ceil
from typing import Annotated, Literal

from pydantic import Field, NonNegativeFloat, NonNegativeInt, PositiveFloat, PositiveInt

from ringvet.protocol.document import Document


class RingRules(Document):
    """Order, window, vote and rollback parameters. See docs/protocol.md."""

    lap_count: PositiveInt | None = None
    """Laps to train before the final release. None trains until an operator pauses the ring."""
    is_continuous: bool = False
    """Whether lap_count covers only the first model, and new rows then start further laps."""
    lap_interval_seconds: NonNegativeFloat = 6 * 3600.0
    """From the start of such a lap to the next, unless most banks have new rows."""
    has_full_laps: bool = True
    """Whether every bank trains in such a lap, which holds colluders to their share of the turns.
    False shortens laps with few claimants, and lets colluders have twice their share
    (journal/continuous-training.md)."""
    release_interval_seconds: PositiveFloat = 3600.0
    """In a continuous ring, the longest time from one proposal to the next while turns run."""
    averaging_lap_count: PositiveFloat = 2.0
    """In a continuous ring, a release averages at most this many turns for each bank."""
    order: Literal["shuffled", "fixed"] = "shuffled"
    order_seed: int | None = None
    """Makes the shuffle reproducible for simulations. None draws a fresh seed for each lap."""
    base_selection: Literal["lowest_risk", "policy"] = "lowest_risk"
    """With "policy", a comparison policy names the base and the pruned checkpoint."""
    window_size: Annotated[int, Field(ge=2)] = 8
    window_check_depth: PositiveInt = 4
    """Newest checkpoints that a bank must have scored itself before it trains."""
    committee_size: PositiveInt = 7
    standby_count: NonNegativeInt = 1
    malicious_fraction: Annotated[float, Field(ge=0, lt=0.5)] = 0.1
    panel_capture_probability: Annotated[float, Field(gt=0, lt=1)] = 1e-6
    minimum_panel_size: PositiveInt = 15
    minimum_audit_panel_size: NonNegativeInt = 0
    """Enlarges the panel of a release only, for banks that hold out few fraud rows each."""
    max_deferral_count: NonNegativeInt = 3
    """Times that a bank's turn moves back in the queue before the bank misses the lap."""
    release_interval_turns: PositiveInt = 240
    max_extra_turns: NonNegativeInt = 96
    """Turns after the last lap in which honest banks repair a model that failed its audit."""
    max_automatic_rollbacks_per_lap: NonNegativeInt = 4
    max_retraining_laps: PositiveInt = 16
    """Whole laps that a rollback may train again before the next release is audited."""
    rollback_horizon: Annotated[int, Field(ge=32)] = 1024
    """Checkpoints of the lineage in a snapshot of the ring state. Older ones are archived."""
    max_expert_bytes: Annotated[int, Field(gt=0, le=8 << 20)] = 1 << 20
    """The size above which an expert is refused without being uploaded."""

    def count_malicious_banks(self, bank_count: int) -> int:
        """Return malicious_fraction of bank_count, rounded up."""
        return ceil(self.malicious_fraction * bank_count)
