"""What became of each turn, from the records of an in-process or a cluster run."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

from ringvet.protocol import records
from ringvet.protocol.document import Document
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.records import AttemptKind
from ringvet.protocol.state import RingState
from ringvet.simulation.attacks.scenario import AttackScenario


@dataclass
class Turn:
    attempt_id: int
    bank: str
    lap: int
    is_malicious: bool
    row_count: int = 0
    is_accepted: bool = False
    is_base: bool = False
    """Whether a later turn trained from this turn's checkpoint."""


class TurnOutcomes(Document):
    """Counts over one run. A turn is kept if its delta is in the final lineage."""

    honest_turn_count: int
    kept_honest_turn_count: int
    honest_row_count: int
    kept_honest_row_count: int
    excluded_banks: tuple[str, ...]
    """Honest banks of which no turn is kept."""
    malicious_turn_count: int
    blocked_malicious_turn_count: int
    """Malicious turns that were refused, or dropped before anyone trained from them."""
    kept_malicious_turn_count: int
    refusal_counts: dict[str, int]
    panel_count: int
    rollback_count: int
    pause_count: int
    failed_audit_count: int
    extra_turn_count: int
    is_released: bool
    """Whether the run ended with a release of its tip."""


def list_turns(entries: Sequence[LedgerEntry], scenario: AttackScenario) -> list[Turn]:
    """Return the turns that were trained to the end or refused for their content."""
    turns: dict[int, Turn] = {}
    for entry in entries:
        match record := entry.record:
            case records.AttemptOpened(kind=AttemptKind.TRAIN, bank=str(bank), lap=int(lap)):
                is_malicious = scenario.is_malicious_turn(bank, lap)
                turns[entry.index] = Turn(entry.index, bank, lap, is_malicious)
                if record.parent_id in turns:
                    turns[record.parent_id].is_base = True
            case records.CandidateSealed() if record.attempt_id in turns:
                turns[record.attempt_id].row_count = record.row_count
            case records.CheckpointAccepted() if record.attempt_id in turns:
                turns[record.attempt_id].is_accepted = True
            case records.AttemptRefused() if record.reason in (
                records.RETRIED_REASONS | records.DEFERRED_REASONS
            ):
                turns.pop(record.attempt_id, None)
    return list(turns.values())


def summarize_turns(
    entries: Sequence[LedgerEntry], state: RingState, scenario: AttackScenario
) -> TurnOutcomes:
    """Return the outcomes of entries, whose fold is state."""
    kept_ids = {item.trained_attempt_id for item in state.iterate_ancestors(state.tip.id)}
    turns = list_turns(entries, scenario)
    # A turn that was trained again after a rollback counts once, by its last attempt.
    last_attempts = {(turn.lap, turn.bank): turn for turn in turns}.values()
    honest = [turn for turn in last_attempts if turn.bank not in scenario.attacker_names]
    kept = [turn for turn in honest if turn.attempt_id in kept_ids]
    malicious = [turn for turn in turns if turn.is_malicious]
    kinds = {
        item.index: item.record.kind
        for item in entries
        if isinstance(item.record, records.AttemptOpened)
    }
    counts: dict[str, int] = defaultdict(int)
    refusal_counts: Counter[str] = Counter()
    for entry in entries:
        match record := entry.record:
            case records.AttemptRefused() if kinds[record.attempt_id] is AttemptKind.RELEASE:
                counts["failed_audit"] += 1
            case records.AttemptRefused():
                refusal_counts[record.reason.value] += 1
                is_undecided = record.reason is records.RefusalReason.VOTE_UNDECIDED
                is_review = kinds[record.attempt_id] is AttemptKind.REVIEW
                counts["rollback"] += is_undecided and is_review
            case records.VerifiersSelected(panel_seed=str()):
                counts["panel"] += kinds[record.attempt_id] is not AttemptKind.RELEASE
            case records.AttemptOpened(lap=int(lap)):
                counts["extra_turn"] += lap > (state.lap_count or lap)
            case records.CheckpointsFlagged() | records.ReviewConcluded(confirmed=True):
                counts["rollback"] += 1
            case records.RingPaused():
                counts["pause"] += 1
    return TurnOutcomes(
        honest_turn_count=len(honest),
        kept_honest_turn_count=len(kept),
        honest_row_count=sum(turn.row_count for turn in honest),
        kept_honest_row_count=sum(turn.row_count for turn in kept),
        excluded_banks=tuple(sorted({turn.bank for turn in honest} - {turn.bank for turn in kept})),
        malicious_turn_count=len(malicious),
        blocked_malicious_turn_count=sum(
            not turn.is_base and turn.attempt_id not in kept_ids for turn in malicious
        ),
        kept_malicious_turn_count=sum(turn.attempt_id in kept_ids for turn in malicious),
        refusal_counts=dict(refusal_counts),
        panel_count=counts["panel"],
        rollback_count=counts["rollback"],
        pause_count=counts["pause"],
        failed_audit_count=counts["failed_audit"],
        extra_turn_count=counts["extra_turn"],
        is_released=state.is_complete(),
    )
