"""The checker's own reading of what a ledger says about experts."""

from dataclasses import dataclass, field

from ringvet.bench.history.membership import Json


@dataclass(frozen=True)
class ExpertView:
    """What a client may be told about experts while the ledger has one length."""

    accepted: dict[str, str] = field(default_factory=dict)
    """Each bank's newest accepted expert that no flag has withdrawn."""
    listed: dict[str, frozenset[str | None]] = field(default_factory=dict)
    """For each bank, what the current release may list. See ExpertModel.apply_record."""
    served_digests: frozenset[str | None] = frozenset()
    required_digests: frozenset[str] = frozenset()
    """The experts that are accepted, or that a served release certainly lists."""


class ExpertModel:
    """The state after a prefix of the ledger. It records what the entries say, valid or not."""

    def __init__(self) -> None:
        self.generations: dict[str, int] = {}
        self.pending: dict[str, Json] = {}
        """The undecided submission of each bank."""
        self.submission_indices: dict[tuple[str, int], int] = {}
        self.outcomes: dict[tuple[str, int], set[str]] = {}
        """Every final status that a (bank, generation) has had."""
        self.review: Json | None = None
        """The open review's record, with its ledger index as "id"."""
        self.acceptances: list[tuple[int, Json, Json]] = []
        """The ledger index, the expert and the closing record of each acceptance."""
        self.view = ExpertView()
        self._accepted: dict[str, str] = {}
        self._release_lists: dict[int, list[dict[str, str]]] = {}
        """For each served release, every list of experts that it may have."""

    def apply_record(
        self, index: int, record: Json, served_release_ids: list[int], has_lap_count: bool
    ) -> None:
        """A release's list is fixed unless has_lap_count, since only such a run can be complete."""
        action = record.get("command", {}).get("action", {})
        if record["type"] == "experts_submitted":
            for submission in record["submissions"]:
                self._submit_expert(index, submission, submission["signer"] in record["refused"])
        elif record["type"] == "expert_review_opened":
            self.review = record | {"id": index}
        elif record["type"] == "expert_review_closed":
            self._close_review(index, record)
        elif action.get("type") == "flag_banks":
            self.withdraw_experts(action["names"])
        elif not action and served_release_ids == list(self._release_lists):
            return
        self._update_view(served_release_ids, has_lap_count)

    def list_reviewed_experts(self) -> list[Json]:
        return list(self.review["experts"]) if self.review else []

    def _submit_expert(self, index: int, submission: Json, is_refused: bool) -> None:
        bank, generation = submission["signer"], submission["generation"]
        self.generations[bank], self.pending[bank] = generation, submission
        self.submission_indices[bank, generation] = index
        if is_refused or submission["digest"] is None:
            self._decide_expert(bank, "refused" if is_refused else "empty")

    def _decide_expert(self, bank: str, status: str) -> None:
        self.pending.pop(bank, None)
        self.outcomes.setdefault((bank, self.generations.get(bank, 0)), set()).add(status)

    def _close_review(self, index: int, record: Json) -> None:
        for expert in self.list_reviewed_experts():
            if (bank := expert["bank"]) in record["accepted"]:
                self._accepted[bank] = expert["digest"]
                self.acceptances.append((index, expert, record))
                self._decide_expert(bank, "accepted")
            elif bank in record["refused"]:
                self._decide_expert(bank, "refused")
        self.review = None

    def withdraw_experts(self, banks: list[str]) -> None:
        if any(expert["bank"] in banks for expert in self.list_reviewed_experts()):
            self.review = None
        release_lists = [item for items in self._release_lists.values() for item in items]
        for bank in banks:
            self._decide_expert(bank, "withdrawn")
            for digests in (self._accepted, *release_lists):
                digests.pop(bank, None)

    def _update_view(self, release_ids: list[int], has_lap_count: bool) -> None:
        is_same_release = release_ids[-1:] == list(self._release_lists)[-1:]
        self._release_lists = {item: self._release_lists.get(item, []) for item in release_ids}
        current_lists = [dict(self._accepted)]
        for release_id, lists in self._release_lists.items():
            if release_id == release_ids[-1]:
                if is_same_release:
                    current_lists = lists + (current_lists if has_lap_count else [])
                lists[:] = current_lists
            elif not lists:
                lists.append(dict(self._accepted))
        served_lists = [item for items in self._release_lists.values() for item in items]
        digests = [digest for item in (self._accepted, *served_lists) for digest in item.values()]
        certain_digests = (
            set.intersection(*(set(item.values()) for item in lists))
            for lists in self._release_lists.values()
        )
        self.view = ExpertView(
            dict(self._accepted),
            {bank: frozenset(item.get(bank) for item in current_lists) for bank in self._accepted},
            frozenset(digests + [expert["digest"] for expert in self.list_reviewed_experts()]),
            frozenset(self._accepted.values()).union(*certain_digests),
        )
