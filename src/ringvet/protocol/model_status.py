"""A small summary of the ring state, from which a bank learns whether its models are flagged.

A snapshot cannot tell: it leaves out old releases, and is too large to read every second.
"""

from collections.abc import Iterable
from functools import lru_cache
from typing import Annotated

from pydantic import Field, NonNegativeInt

from ringvet.protocol.document import Document, Items, compute_digest, encode_json
from ringvet.protocol.identity import Role
from ringvet.protocol.records import AttemptKind
from ringvet.protocol.state import RingState

MAX_QUERIED_RELEASE_COUNT = 256


class SharedParts(Document):
    """The parts of a bank's model that come from the ring."""

    run_id: str
    release_id: int | None
    release_digest: str | None
    expert_digests: dict[str, str]
    """By author."""

    @property
    def release_key(self) -> str | None:
        """Identifies the release among all parts, even if a forced recovery reuses its id."""
        if self.release_id is None:
            return None
        return f"release-{self.release_id}-{self.release_digest}"

    def get_expert_key(self, author: str) -> str:
        return _compute_expert_key(author, self.expert_digests[author])


@lru_cache(maxsize=4096)  # A server's worker needs every key at each swap of its model.
def _compute_expert_key(author: str, digest: str) -> str:
    return f"expert-{compute_digest(encode_json([author, digest]))}"


class ModelQuery(Document):
    release_ids: Annotated[Items[NonNegativeInt], Field(max_length=MAX_QUERIED_RELEASE_COUNT)]


class ReleaseStatus(Document):
    digest: str
    is_flagged: bool


class ExpertWithdrawal(Document):
    index: int
    """The ledger index of the latest flag on the author."""
    later_digests: tuple[str, ...]
    """The author's experts that were accepted since, and are still served."""


class RingSummary(Document):
    """The part of ModelStatus that is the same for every query."""

    run_id: str
    length: int
    last_flag_index: int
    """The ledger index of the latest rollback, whatever its cause."""
    selection_digest: str
    """Changes with the current release, the experts, the number of banks or the charter."""
    withdrawals: dict[str, ExpertWithdrawal]
    """By author."""


class ModelStatus(Document):
    epoch: int
    is_from_leader: bool = False
    ring: RingSummary
    releases: dict[int, ReleaseStatus]
    """The queried releases that the ledger holds."""

    def find_flagged_parts(self, parts: SharedParts) -> dict[str, str]:
        """Return, by key, why each flagged part must not score. Its release must be queried."""
        reasons, release_index = {}, parts.release_id or 0
        if parts.release_id is not None and parts.release_key:
            release = self.releases.get(parts.release_id)
            if release is None or release.digest != parts.release_digest:
                reasons[parts.release_key] = f"release {parts.release_id} is not in the ledger"
                release_index = 0  # After a forced recovery, a later flag can have a lower index.
            elif release.is_flagged:
                reasons[parts.release_key] = f"release {parts.release_id} is flagged"
        for author in sorted(self.ring.withdrawals.keys() & parts.expert_digests.keys()):
            withdrawal = self.ring.withdrawals[author]
            # A release from after the flag never lists an expert from before it.
            may_predate_flag = withdrawal.index > release_index
            if may_predate_flag and parts.expert_digests[author] not in withdrawal.later_digests:
                reasons[parts.get_expert_key(author)] = f"the expert of {author!r} is flagged"
        return reasons


def summarize_ring(state: RingState) -> RingSummary:
    release = state.release
    listings = [state.list_experts(), *map(state.list_experts, state.releases)]
    bank_count = len(state.list_members(Role.BANK))
    selection = [release.id if release else None, release and release.digest, listings[0]]
    amendment_ids = filter(None, [state.amendments.enacted_id])
    return RingSummary(
        run_id=state.run_id,
        length=state.length,
        last_flag_index=state.last_flag_index,
        selection_digest=compute_digest(encode_json([*selection, bank_count, *amendment_ids])),
        withdrawals={
            author: ExpertWithdrawal(
                index=expert.withdrawal_index,
                later_digests=tuple(sorted({item[author] for item in listings if author in item})),
            )
            for author, expert in state.experts.items()
            if expert.withdrawal_index
        },
    )


def get_release_statuses(state: RingState, release_ids: Iterable[int]) -> dict[int, ReleaseStatus]:
    """Call only with the whole archive."""
    checkpoints = (state.checkpoints.get(item) or state.archive.get(item) for item in release_ids)
    return {
        item.id: ReleaseStatus(digest=item.digest, is_flagged=not state.may_score(item))
        for item in checkpoints
        if item and item.kind is AttemptKind.RELEASE
    }
