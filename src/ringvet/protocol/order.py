"""Ring order, and the committees and panels that follow from it."""

from collections import deque
from collections.abc import Collection, Container, Iterable, Iterator, Sequence
from itertools import chain, islice

from ringvet.protocol.document import compute_digest
from ringvet.protocol.identity import Role
from ringvet.protocol.state import RingState
from ringvet.protocol.voting import compute_audit_panel_size, compute_panel_size


def derive_lap_seed(order_seed: int, lap: int) -> str:
    return compute_digest(f"lap {lap} of {order_seed}".encode())


def shuffle_banks(banks: Iterable[str], seed: str) -> list[str]:
    return sorted(banks, key=lambda bank: compute_digest(f"{seed}{bank}".encode()))


def list_eligible_verifiers(state: RingState, author: str | None) -> list[str]:
    return [bank for bank in state.list_members(Role.BANK) if bank != author]


def iterate_successors(
    state: RingState, author: str | None, unavailable: Container[str]
) -> Iterator[str]:
    """Yield the available banks after author: the next to train, then the rest in ring order.

    A deferred turn makes its bank a verifier only if it is next. Otherwise colluders could skip
    their turns in order to gather in one committee. So does a turn without a seat. During such
    turns, the committee slides by one bank a turn through the next lap, which has every bank.
    """
    queue = state.slots
    if unseated := [slot for slot in queue if not slot.has_seat]:
        seated = deque(slot for slot in queue if slot.has_seat)
        seated.rotate(len(unseated))
        next_slots = (slot for slot in queue if slot.bank not in unavailable)
        queue = [*islice((slot for slot in next_slots if slot.bank != author), 1), *seated]
    slots = (slot for slot in queue if slot.bank != author and slot.bank not in unavailable)
    banks = chain(
        (slot.bank for slot in islice(slots, 1)),
        (slot.bank for slot in slots if slot.deferral_count == 0),
    )
    seen = set()
    for bank in banks:
        if bank not in seen:
            seen.add(bank)
            yield bank


def choose_verifiers(
    ranking: Iterable[str],
    eligible: Sequence[str],
    verifier_count: int,
    unavailable: Container[str],
) -> tuple[str, ...]:
    """Choose available banks first. Unavailable ones make up the count, so no quorum shrinks."""
    verifiers = list(islice((bank for bank in ranking if bank not in unavailable), verifier_count))
    if len(verifiers) < verifier_count:
        remaining = [bank for bank in eligible if bank not in verifiers]
        verifiers += sorted(remaining, key=unavailable.__contains__)[
            : verifier_count - len(verifiers)
        ]
    return tuple(verifiers)


def select_verifiers(
    state: RingState,
    author: str | None,
    unavailable: Collection[str],
    panel_seed: str | None,
    is_release: bool = False,
) -> tuple[str, ...]:
    """Return the committee for a candidate by author, or the panel drawn with panel_seed."""
    eligible = list_eligible_verifiers(state, author)
    excluded = set(unavailable)
    if panel_seed is None:
        successors = iterate_successors(state, author, excluded)
        return choose_verifiers(successors, eligible, state.rules.committee_size, excluded)
    size = compute_panel_size(state.rules, len(eligible))
    if is_release:
        size = compute_audit_panel_size(state.rules, len(eligible))
    return choose_verifiers(shuffle_banks(eligible, panel_seed), eligible, size, excluded)


def get_max_unavailable_count(state: RingState) -> int:
    """Return how many banks may be excluded. Beyond half, all verifiers could be colluders."""
    return len(state.list_members(Role.BANK)) // 2
