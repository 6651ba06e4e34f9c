"""Collects verdicts and receipts for the open candidate until they decide it."""

from math import inf
from time import monotonic

from ringvet.protocol.decisions import PANEL_KINDS, decide_vote, is_vote_split
from ringvet.protocol.identity import Role
from ringvet.protocol.order import (
    get_max_unavailable_count,
    list_eligible_verifiers,
    select_verifiers,
)
from ringvet.protocol.records import AttemptKind, VerifiersSelected
from ringvet.protocol.state import Attempt
from ringvet.protocol.statements import Attestation, Receipt, Verdict
from ringvet.protocol.validation import validate_attestation
from ringvet.protocol.voting import Outcome, get_majority
from ringvet.replica.leader.context import LeaderContext

POLL_INTERVAL_SECONDS = 0.25
SILENCE_FACTOR = 5
"""A verifier is replaced once it has taken this many times as long as the majority did."""
AUDIT_TIMEOUT_FACTOR = 4
"""Extends verdict_timeout_seconds for an audit beside training, which pauses for every turn."""


class VoteCollector:
    """Without a quorum it waits, with the candidate kept. It never accepts on silence."""

    def __init__(
        self, term: LeaderContext, attempt: Attempt, panel_seed: str | None = None
    ) -> None:
        self.attempt = attempt
        self._term, self._panel_seed = term, panel_seed
        self._attestations: dict[str, tuple[Attestation, str]] = {}
        self._excluded_banks: set[str] = set()
        self._reassigned_banks: set[str] = set()
        """Those that returned to a split vote. Silent banks could otherwise alternate for ever."""
        self._minimum_wait_seconds = 2 * term.timeouts.heartbeat_timeout_seconds
        self._assigned_at = monotonic()
        self._deadline = self._assigned_at + self._get_timeout_seconds()

    def _get_timeout_seconds(self) -> float:
        state = self._term.state
        is_training = state.pause_reason is None and not state.is_audit_awaited()
        factor = AUDIT_TIMEOUT_FACTOR if self.attempt is state.audit and is_training else 1
        return factor * self._term.timeouts.verdict_timeout_seconds

    def add(self, attestation: Attestation) -> None:
        """Record a member's first attestation. Raises InvalidRecordError for an invalid one."""
        if attestation.signer not in {item.signer for item in self._list_attestations()}:
            state = self._term.state
            validate_attestation(state, self.attempt, attestation)
            public_key = state.members[attestation.signer].identity.public_key
            self._attestations[attestation.signer] = attestation, public_key
            self._term.log.changes.notify()

    def _list_attestations(self) -> list[Attestation]:
        """Return the attestations whose signers have not since left or changed their key."""
        state = self._term.state
        return [
            attestation
            for name, (attestation, public_key) in self._attestations.items()
            if state.is_active(name) and state.members[name].identity.public_key == public_key
        ]

    @property
    def verdicts(self) -> tuple[Verdict, ...]:
        assigned_banks = self.attempt.verifiers
        attestations = self._list_attestations()
        return tuple(
            a for a in attestations if isinstance(a, Verdict) and a.signer in assigned_banks
        )

    @property
    def receipts(self) -> tuple[Receipt, ...]:
        return tuple(item for item in self._list_attestations() if isinstance(item, Receipt))

    @property
    def has_failed_check(self) -> bool:
        return any(not receipt.assessment.passed for receipt in self.receipts)

    async def decide(self) -> Outcome:
        """Return PASSED once the candidate may be accepted, or FAILED once it must be refused.

        Return UNDECIDED if a split vote outlasts the timeout and no bank can replace the silent.
        """
        term, attempt = self._term, self.attempt
        if not attempt.verifiers:
            await self._assign_verifiers(draw_panel=attempt.opening.kind in PANEL_KINDS)
        grace_deadline = inf
        while True:
            assigned_banks = attempt.panel or attempt.committee
            voters = {verdict.signer for verdict in self.verdicts}
            silent = [bank for bank in assigned_banks if bank not in voters]
            has_majority = len(assigned_banks) - len(silent) >= get_majority(len(assigned_banks))
            silent += [bank for bank in attempt.committee[:1] if bank not in (*voters, *silent)]
            outcome = decide_vote(term.state, attempt, self.verdicts)
            if self.has_failed_check and has_majority:
                outcome = Outcome.FAILED
            now, timeout = monotonic(), POLL_INTERVAL_SECONDS
            if outcome is Outcome.CONTESTED:
                await self._assign_verifiers(draw_panel=True)
                continue
            if outcome is Outcome.UNDECIDED:
                grace_deadline = inf
                if await self._replace_silent_verifiers(silent, has_majority):
                    continue
                is_overdue = now - self._assigned_at >= self._get_timeout_seconds()
                is_overdue |= not any(map(term.sessions.can_vote, silent)) and all(
                    map(term.sessions.is_alive, silent)
                )
                if is_overdue and is_vote_split(term.state, attempt, self.verdicts):
                    return outcome
                term.set_activity(f"verdicts on attempt {attempt.id}", silent, self._deadline)
            elif missing_replicas := self._list_awaited_replicas(outcome):
                term.set_activity(f"storage receipts for attempt {attempt.id}", missing_replicas)
            else:
                grace_deadline = min(grace_deadline, self._get_grace_deadline(outcome, now))
                if now >= grace_deadline or not any(map(term.sessions.can_vote, silent)):
                    return outcome
                timeout = min(timeout, grace_deadline - now)
            await term.log.changes.wait(timeout)

    def _get_grace_deadline(self, outcome: Outcome, now: float) -> float:
        """Return until when the other verdicts are awaited once the vote has outcome."""
        timeouts = self._term.timeouts
        if outcome is Outcome.PASSED and self.attempt.opening.kind is AttemptKind.RELEASE:
            # The largest banks answer last, and their figures weigh most in the release check.
            return self._assigned_at + self._get_timeout_seconds()
        return min(
            now + (now - self._assigned_at) * timeouts.straggler_wait_fraction, self._deadline
        )

    def _list_awaited_replicas(self, outcome: Outcome) -> list[str]:
        """A refusal needs one receipt, for the calibration. An acceptance needs a majority."""
        state, signers = self._term.state, {receipt.signer for receipt in self.receipts}
        required_count = state.replica_quorum if outcome is Outcome.PASSED else 1
        if self.attempt.opening.kind is AttemptKind.REVIEW or len(signers) >= required_count:
            return []
        return [name for name in state.list_members(Role.REPLICA) if name not in signers]

    async def _replace_silent_verifiers(self, silent: list[str], has_majority: bool) -> bool:
        now, timeout_seconds = monotonic(), self._get_timeout_seconds()
        self._deadline = min(self._deadline, now + timeout_seconds)
        if has_majority:
            wait_seconds = SILENCE_FACTOR * (now - self._assigned_at)
            wait_seconds = max(wait_seconds, self._minimum_wait_seconds)
            self._deadline = min(self._deadline, self._assigned_at + wait_seconds)
        if now >= self._deadline:
            self._excluded_banks.update(silent)
            # A replacement may have to download the parent, which the majority already held.
            self._minimum_wait_seconds = min(2 * self._minimum_wait_seconds, timeout_seconds)
            self._deadline = now + timeout_seconds
        elif all(map(self._term.sessions.can_vote, silent)):
            return False
        return await self._assign_verifiers(draw_panel=False)

    def _list_returned_banks(self, non_voting_banks: set[str]) -> list[str]:
        """Return an unselected bank that can vote for each excluded bank among the verifiers."""
        eligible = set(list_eligible_verifiers(self._term.state, self.attempt.opening.bank))
        assigned_banks = self.attempt.panel or self.attempt.committee
        vacancy_count = max(0, len(assigned_banks) - len(eligible - self._excluded_banks))
        returned_banks = (eligible & self._excluded_banks).difference(
            assigned_banks, non_voting_banks
        )
        return sorted(returned_banks - self._reassigned_banks)[:vacancy_count]

    async def _assign_verifiers(self, draw_panel: bool) -> bool:
        """Append the verifiers that follow from who is available. Return whether they changed."""
        state, attempt = self._term.state, self.attempt
        voters = {verdict.signer for verdict in self.verdicts}
        non_voting_banks = set(self._term.sessions.list_non_voting_banks())
        # A bank stays excluded, since its return would displace one that has already voted.
        self._excluded_banks = (self._excluded_banks | non_voting_banks) - voters
        limit = get_max_unavailable_count(state)
        if len(self._excluded_banks) > limit:
            self._excluded_banks = set(sorted(non_voting_banks - voters)[:limit])
        is_split = is_vote_split(state, attempt, self.verdicts)
        if not is_split:
            self._reassigned_banks.clear()  # Any other vote waits without a timeout.
        returned_banks = self._list_returned_banks(non_voting_banks)
        self._excluded_banks.difference_update(returned_banks)
        self._reassigned_banks.update(returned_banks if is_split else ())
        unavailable = tuple(sorted(self._excluded_banks))
        panel_seed = attempt.panel_seed
        if draw_panel:
            panel_seed = self._panel_seed or self._term.draw_seed()
        if not draw_panel and attempt.committee and attempt.committee[0] in self._excluded_banks:
            # The next bank's verdict is required under a panel too, so it is replaced first.
            committee = select_verifiers(state, attempt.opening.bank, unavailable, None)
            panel_seed = panel_seed if committee == attempt.committee else None
        verifiers = select_verifiers(
            state, attempt.opening.bank, unavailable, panel_seed, attempt is state.audit
        )
        if not draw_panel and verifiers == (attempt.panel if panel_seed else attempt.committee):
            return False
        await self._term.append(
            VerifiersSelected(
                attempt_id=attempt.id,
                verifiers=verifiers,
                unavailable=unavailable,
                panel_seed=panel_seed,
            )
        )
        self._assigned_at = monotonic()
        self._deadline = self._assigned_at + self._get_timeout_seconds()
        return True
