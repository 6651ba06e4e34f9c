"""Connected banks: which are alive, and which the leader keeps informed."""

import asyncio
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import filterfalse, islice
from math import ceil, inf
from time import monotonic

import structlog

from ringvet.protocol.amendments.documents import AmendmentEnacted
from ringvet.protocol.decisions import can_appeal
from ringvet.protocol.document import compute_digest
from ringvet.protocol.identity import Role
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.order import get_max_unavailable_count, iterate_successors
from ringvet.protocol.records import CandidateSealed
from ringvet.protocol.state import Attempt, RingState
from ringvet.protocol.timeouts import Timeouts
from ringvet.protocol.voting import get_decisive_count, get_majority
from ringvet.replica.log import RingLog
from ringvet.replica.row_claims import RowClaim
from ringvet.transport import ring_pb2 as messages

logger = structlog.get_logger()

MAX_QUEUED_EVENT_COUNT = 256
MAX_BATCH_COUNT = 64
"""Of one claim. An honest bank lists fewer."""
LINK_OUTAGE_TIMEOUT_FACTOR = 5
"""For how many heartbeat timeouts an outage counts. A takeover needs IMPAIRMENT_TIMEOUT_FACTOR."""
IDLE_EVENT = messages.FollowEvent(idle=messages.Empty())
HEARTBEAT_EVENT = messages.FollowEvent(heartbeat=messages.Empty())


def count_required_banks(state: RingState) -> int:
    """Return how many voting banks, with the author, the ring needs to go on with its turns.

    Unlike can_reach_quorum, it counts a panel only while the turns wait for it.
    """
    banks = state.list_members(Role.BANK)
    verifier_count = min(state.rules.committee_size, len(banks) - 1)
    count_votes = get_decisive_count if can_appeal(state, banks[0]) else get_majority
    counts = [len(banks) - get_max_unavailable_count(state), count_votes(verifier_count) + 1]
    counts += [
        get_majority(len(attempt.panel)) + (attempt.opening.bank is not None)
        for attempt in state.open_attempts.values()
        if attempt.panel and (attempt is state.attempt or state.is_audit_awaited())
    ]
    return max(counts)


@dataclass
class BankConnection:
    """One bank's Follow stream."""

    bank: str
    row_count: int
    events: asyncio.Queue[messages.FollowEvent] = field(default_factory=asyncio.Queue)
    closed: asyncio.Event = field(default_factory=asyncio.Event)
    missed_heartbeat_count: int = 0
    missed_probe_count: int = 0
    """Unanswered heartbeats to a bank that is not subscribed. They never make it count as dead."""
    is_data_file_rejected: bool = False
    has_only_fraud_rows: bool = False
    ledger_version: int = 0
    """The newest that the bank's release can fold."""
    batch_row_counts: dict[int, int] = field(default_factory=dict)

    @property
    def is_awaiting_data(self) -> bool:
        """Whether the bank has no rows because it could not load its file, as on a full disk."""
        return self.is_data_file_rejected and not self.row_count

    @property
    def has_legitimate_rows(self) -> bool:
        return bool(self.row_count) and not self.has_only_fraud_rows

    def update_data_status(self, request: messages.FollowRequest) -> None:
        self.row_count = request.ready_row_count
        self.is_data_file_rejected = request.is_data_file_rejected
        self.has_only_fraud_rows = request.has_only_fraud_rows
        self.batch_row_counts = dict(islice(request.batch_row_counts.items(), MAX_BATCH_COUNT))

    def send(self, event: messages.FollowEvent) -> None:
        """Queue event, or close the session of a bank that does not read its stream."""
        if self.events.qsize() < MAX_QUEUED_EVENT_COUNT:
            self.events.put_nowait(event)
        else:
            self.closed.set()


class SessionRegistry:
    """Every replica holds a session for each bank, so a new leader waits for no reconnection.

    The leader sends entries and heartbeats only to the banks that are about to vet or train.
    With has_bank_checks, the policy's verdicts need rows, so a bank without any cannot vote.
    """

    def __init__(self, log: RingLog, timeouts: Timeouts, has_bank_checks: bool = True) -> None:
        self._log, self._timeouts, self._has_bank_checks = log, timeouts, has_bank_checks
        self._sessions: dict[str, BankConnection] = {}
        self._subscribed: dict[str, BankConnection] = {}
        self._live_banks: set[str] = set()
        self._voting_banks: set[str] = set()
        self._is_leading = False
        self._started_at = monotonic()
        self._lost_at: dict[str, float] = {}
        self._outage_times: list[float] = []
        """The first and last link outage since a turn was last sealed."""
        self._timed_out_banks: set[str] = set()
        self._slow_link_end_time = -inf
        self._outage_seconds = LINK_OUTAGE_TIMEOUT_FACTOR * timeouts.heartbeat_timeout_seconds
        # Counting heartbeats, not seconds, keeps a stall of this process from condemning banks.
        self._missed_limit = ceil(
            timeouts.heartbeat_timeout_seconds / timeouts.heartbeat_interval_seconds
        )
        # The limit can be reached after half of the timeout, so a bank's interval is shorter.
        self._interval_event = messages.FollowEvent(
            heartbeat_interval_seconds=timeouts.heartbeat_timeout_seconds / 4
        )
        log.observers.append(self._observe)

    def open_session(self, session: BankConnection) -> None:
        if self._sessions.get(session.bank) is not session:
            self._sessions[session.bank] = session
            self._send_epoch(session)
            self._update_liveness(session.bank)

    def close_session(self, session: BankConnection) -> None:
        if self._sessions.get(session.bank) is session:
            del self._sessions[session.bank]
            self._record_loss(session.bank)

    def record_heartbeat(self, session: BankConnection) -> None:
        session.missed_heartbeat_count = session.missed_probe_count = 0
        if not self.is_alive(session.bank):
            self._update_liveness(session.bank)

    def record_data_status(self, session: BankConnection, request: messages.FollowRequest) -> None:
        previous = bool(session.row_count), session.is_awaiting_data
        session.update_data_status(request)
        if previous != (bool(session.row_count), session.is_awaiting_data):
            self._update_liveness(session.bank)

    def get_session(self, bank: str) -> BankConnection | None:
        return self._sessions.get(bank)

    def is_alive(self, bank: str) -> bool:
        """Return whether bank can take a turn. One that is awaiting its data counts as dead."""
        return bank in self._live_banks

    def can_vote(self, bank: str) -> bool:
        return bank in self._voting_banks

    def can_check_experts(self, bank: str) -> bool:
        """Return whether bank is alive and has legitimate rows to measure false positives on."""
        return self.is_alive(bank) and self._sessions[bank].has_legitimate_rows

    def __contains__(self, bank: object) -> bool:
        """Return whether bank cannot vote, so that the registry can stand for the unavailable."""
        return not self.can_vote(str(bank))

    def list_connected_banks(self) -> list[str]:
        return [bank for bank, session in self._sessions.items() if self._is_responsive(session)]

    def list_rejected_data_banks(self) -> list[str]:
        return [bank for bank, session in self._sessions.items() if session.is_data_file_rejected]

    def list_outdated_banks(self, version: int) -> list[str]:
        return [bank for bank, item in self._sessions.items() if item.ledger_version < version]

    def list_dead_banks(self) -> list[str]:
        return [
            *filterfalse(self._live_banks.__contains__, self._log.state.list_members(Role.BANK))
        ]

    def list_non_voting_banks(self) -> list[str]:
        return [*filterfalse(self.can_vote, self._log.state.list_members(Role.BANK))]

    def has_quorum(self) -> bool:
        """Return whether enough banks are connected to this replica for the turns to go on.

        Missed heartbeats are ignored: only the leader sends any, so followers would seem healthier.
        A second link outage without a turn between the two does count, and so does a slow link.
        """
        if monotonic() < self._slow_link_end_time:
            return False
        times, timeout_seconds = self._outage_times, self._timeouts.heartbeat_timeout_seconds
        if not self._log.length or (
            self.has_link_outage() and times[-1] - times[0] > timeout_seconds
        ):
            return False
        sessions = map(self._sessions.get, self.list_non_voting_banks())
        absent_count = sum(session is None or self._is_responsive(session) for session in sessions)
        state = self._log.state
        return len(state.active_names[Role.BANK]) - absent_count >= count_required_banks(state)

    def has_link_outage(self) -> bool:
        """Return whether most connected banks were just lost together."""
        return any(monotonic() - time < self._outage_seconds for time in self._outage_times)

    def record_turn_timeout(self, bank: str) -> None:
        """Allow a takeover once over a tenth of the banks have timed out without a sealed turn.

        Only another leader can show whether the banks or this replica's link are slow.
        """
        self._timed_out_banks.add(bank)
        if len(self._timed_out_banks) > max(1, len(self._log.state.active_names[Role.BANK]) // 10):
            logger.warning("slow_link_suspected", timed_out_banks=sorted(self._timed_out_banks))
            self._timed_out_banks.clear()
            self._slow_link_end_time = monotonic() + self._outage_seconds

    def list_banks_without_rows(self) -> list[str]:
        """Return the connected banks that cannot vote on turns and releases."""
        return [*filterfalse(self.can_vote, self.list_connected_banks())]

    def list_banks_without_legitimate_rows(self) -> list[str]:
        """Return the connected banks that cannot vote on experts."""
        return [*filterfalse(self.can_check_experts, self.list_connected_banks())]

    def get_absence_seconds(self, bank: str) -> float:
        return monotonic() - self._lost_at.get(bank, self._started_at)

    def get_row_claim(self, bank: str) -> RowClaim:
        """Call only for a connected bank."""
        session = self._sessions[bank]
        return RowClaim(session.row_count, session.batch_row_counts)

    def is_needed(self, bank: str) -> bool:
        """Return whether bank is about to vet or train. A follower's answer is an estimate."""
        return bank in self._list_needed_banks()

    async def inform_banks(self) -> None:
        """Send entries and heartbeats until cancelled. Call only while this replica leads."""
        self._is_leading = True
        try:
            for session in self._sessions.values():
                self._send_epoch(session)
            self._update_subscriptions()
            while True:
                await asyncio.sleep(self._timeouts.heartbeat_interval_seconds)
                self._send_heartbeats()
        finally:
            self._is_leading = False
            for session in self._subscribed.values():
                session.send(messages.FollowEvent(heartbeat_interval_seconds=0))
            self._subscribed.clear()

    def subscribe_standby(self) -> None:
        """Call once a turn is training. A snapshot grows with the membership, and would delay a
        hand-off."""
        self._update_subscriptions(adds_standby=True)

    def _send_epoch(self, session: BankConnection) -> None:
        """An idle bank gets no snapshot, but must resubmit an expert that a recovery abandoned."""
        if self._is_leading and (entry := self._log.last_entry) and entry.epoch:
            session.send(messages.FollowEvent(epoch=entry.epoch))
        self._send_settings_digest([session])

    def _send_settings_digest(self, sessions: Iterable[BankConnection]) -> None:
        """Idle banks then load their rows again before they are needed."""
        entry = self._log.last_entry
        if self._is_leading and entry and (entry.epoch or self._log.state.amendments.enacted_id):
            digest = compute_digest(self._log.state.settings.encode())
            for session in sessions:
                session.send(messages.FollowEvent(settings_digest=digest))

    def _send_heartbeats(self) -> None:
        self._probe_idle_banks()
        for bank, session in list(self._subscribed.items()):
            session.send(HEARTBEAT_EVENT)
            session.missed_heartbeat_count += 1
            if session.missed_heartbeat_count == self._missed_limit:
                logger.warning("bank_unresponsive", bank=bank)
                self._record_loss(bank)

    def _probe_idle_banks(self) -> None:
        """The few subscribed banks cannot show whether they or this replica's link are at fault."""
        late_banks = {
            bank for bank, session in self._subscribed.items() if session.missed_heartbeat_count
        }
        is_suspected = self._may_be_link_outage(late_banks)
        for bank, session in self._sessions.items():
            if not is_suspected:
                session.missed_probe_count = 0
            elif bank not in self._subscribed and session.missed_probe_count < self._missed_limit:
                session.send(HEARTBEAT_EVENT)
                session.missed_probe_count += 1

    def _may_be_link_outage(self, silent_banks: set[str]) -> bool:
        """A takeover would interrupt a trainer that the leader still reaches."""
        attempt = self._log.state.attempt
        has_trainer = attempt and attempt.slot and attempt.slot.bank not in silent_banks
        return len(silent_banks) > 1 and not has_trainer

    def _record_loss(self, bank: str) -> None:
        now = self._lost_at[bank] = monotonic()
        if self._is_leading and self._log.last_entry:
            start = now - self._timeouts.heartbeat_timeout_seconds
            silent_banks = {name for name, time in self._lost_at.items() if time > start}
            silent_banks.update(
                name
                for name, session in self._sessions.items()
                if self._is_responsive(session)
                and max(session.missed_heartbeat_count, session.missed_probe_count)
                > self._missed_limit // 2
            )
            reachable_banks = set(self.list_connected_banks()) - silent_banks
            if len(silent_banks) > len(reachable_banks) and self._may_be_link_outage(silent_banks):
                self._outage_times = [*self._outage_times[:1], now]
        self._update_liveness(bank)

    def _is_responsive(self, session: BankConnection) -> bool:
        return session.missed_heartbeat_count < self._missed_limit

    def _update_liveness(self, bank: str) -> None:
        session = self._sessions.get(bank)
        self._live_banks.discard(bank)
        self._voting_banks.discard(bank)
        if session and self._is_responsive(session) and not session.is_awaiting_data:
            self._live_banks.add(bank)
            if session.row_count or not self._has_bank_checks:
                self._voting_banks.add(bank)
        self._update_subscriptions(adds_standby=True)
        self._log.changes.notify()

    def _observe(self, entry: LedgerEntry, _attempt: Attempt | None) -> None:
        if isinstance(entry.record, CandidateSealed) and entry.record.completion:
            self._outage_times.clear()
            self._timed_out_banks.clear()
            self._slow_link_end_time = -inf
        if isinstance(entry.record, AmendmentEnacted):
            self._send_settings_digest(self._sessions.values())
        if self._log.state.last_flag_index == entry.index:
            # A flag reads the archive, which banks lack, so they get a new snapshot instead.
            stale_sessions, self._subscribed = self._subscribed, {}
            for session in stale_sessions.values():
                session.send(IDLE_EVENT)
        elif self._subscribed:
            event = messages.FollowEvent(entry=entry.to_bytes())
            for session in self._subscribed.values():
                session.send(event)
        self._update_subscriptions()

    def _list_needed_banks(self, includes_standby: bool = True) -> set[str]:
        state = self._log.state
        attempt, rules = state.attempt, state.rules
        trainer = attempt.slot.bank if attempt and attempt.slot else None
        # Between attempts, the next trainer is one of the successors.
        count = rules.committee_size + rules.standby_count * includes_standby + (trainer is None)
        needed = {*islice(iterate_successors(state, trainer, self), count)}
        needed.update(*(item.verifiers for item in state.open_attempts.values()))
        if trainer:
            needed.add(trainer)
        return set(filter(self.is_alive, needed))

    def _update_subscriptions(self, adds_standby: bool = False) -> None:
        if not self._is_leading or self._log.last_entry is None:
            return
        needed = self._list_needed_banks()
        for bank, session in list(self._subscribed.items()):
            if bank not in needed or self._sessions[bank] is not session:
                session.send(IDLE_EVENT)
                del self._subscribed[bank]
        if joining := self._list_needed_banks(adds_standby) - self._subscribed.keys():
            snapshot = messages.Snapshot(
                state=self._log.state.model_dump_json().encode(),
                last_entry=self._log.last_entry.to_bytes(),
            )
            for bank in joining:
                session = self._subscribed[bank] = self._sessions[bank]
                session.send(self._interval_event)
                session.send(messages.FollowEvent(snapshot=snapshot))
