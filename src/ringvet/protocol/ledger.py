"""Hash-chained, signed ledger entries, and the fold from entries to the ring state."""

import re
from collections.abc import Iterable
from typing import Annotated, Self

from pydantic import Field, NonNegativeInt, PositiveInt, PrivateAttr, ValidationError

from ringvet.protocol.document import compute_digest
from ringvet.protocol.experts.validation import validate_expert_record
from ringvet.protocol.identity import Role, parse_certificate
from ringvet.protocol.ledger_rules import LedgerRule
from ringvet.protocol.records import (
    LEDGER_VERSION,
    AttemptKind,
    CertificateRenewed,
    ExpertRecord,
    LapStarted,
    Record,
    RunStarted,
)
from ringvet.protocol.replica_set import ReplicasRestored
from ringvet.protocol.state import Checkpoint, Member, RingState
from ringvet.protocol.statements import Signer, Statement
from ringvet.protocol.transitions import apply_record
from ringvet.protocol.validation import (
    MINIMUM_BANK_COUNT,
    InvalidRecordError,
    require,
    require_supported_version,
    validate_certificate,
    validate_record,
    validate_signature,
)

MAX_VALUE_COUNT = 32_768
"""JSON values in one entry. A validation error takes about 500 bytes for each value it covers."""

_JSON_STRING = re.compile(rb'"(?:[^"\\]++|\\.)*+"?', re.DOTALL)


class LedgerEntry(Statement):
    """One record, signed by the replica that led when it was appended.

    Its hash and signature cover the bytes that it was parsed from, never a new encoding.
    """

    version: PositiveInt = LEDGER_VERSION
    """The rules under which the record was validated. See LedgerUpgraded."""
    index: NonNegativeInt
    epoch: NonNegativeInt = 0
    """Number of recoveries that an operator forced. Only a higher epoch may drop entries."""
    previous_hash: str
    """The hash of the entry before, or the empty string for index 0."""
    record: Annotated[Record, Field(discriminator="type")]
    unix_seconds: float
    """The leader's wall clock. No record's validity depends on it."""
    phase_seconds: dict[str, float] = Field(default_factory=dict)
    """Durations that the leader measured since the entry before, for display."""
    _data: bytes = PrivateAttr(b"")

    @classmethod
    def create(cls, signer: Signer, run_id: str, **fields: object) -> Self:
        entry = super().create(signer, run_id, **fields)
        entry._data = entry.to_bytes()
        return entry

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        if len(data) > MAX_VALUE_COUNT:
            value_count = sum(map(_JSON_STRING.sub(b"", data).count, (b",", b"[", b"{")))
            require(value_count <= MAX_VALUE_COUNT, f"malformed entry: {value_count:,} JSON values")
        try:
            entry = cls.model_validate_json(data, strict=True)
        except ValidationError as error:
            raise InvalidRecordError(describe_first_problem(error, "entry")) from None
        entry._data = data
        return entry

    def to_bytes(self, exclude: set[str] | None = None) -> bytes:
        return self._data if self._data and not exclude else super().to_bytes(exclude)

    def compute_hash(self) -> str:
        return compute_digest(self.to_bytes())


def describe_first_problem(error: ValidationError, subject: str) -> str:
    problem = error.errors()[0]
    return f"malformed {'.'.join(map(str, problem['loc'])) or subject}: {problem['msg']}"


def parse_snapshot(data: bytes) -> RingState:
    """Return the state that a replica serialised, or raise InvalidRecordError.

    A newer release may add fields, which keep their defaults until the ledger is upgraded.
    """
    try:
        state = RingState.model_validate_json(data, extra="ignore")
    except ValidationError as error:
        raise InvalidRecordError(describe_first_problem(error, "snapshot")) from None
    require_supported_version(state.version)
    listed_ids = {*state.lineage, *state.window, *state.releases}
    is_complete = state.lineage and listed_ids <= state.checkpoints.keys()
    require(is_complete, "malformed snapshot: it lacks a checkpoint that it refers to")
    return state


def create_initial_state(record: RunStarted, version: int) -> RingState:
    require_supported_version(version)
    charter = record.charter
    identities = [
        validate_certificate(certificate, charter.root_certificate)
        for certificate in charter.certificates
    ]
    state = RingState(
        version=version,
        run_id=charter.run_id,
        root_certificate=charter.root_certificate,
        rules=charter.rules,
        settings=charter.settings,
        members={identity.name: Member(identity=identity) for identity in identities},
        lap_count=charter.rules.lap_count,
        checkpoints={0: Checkpoint(id=0, kind=AttemptKind.RESTORE, digest=record.initial_digest)},
        lineage=[0],
        window=[0],
    )
    require(len(state.members) == len(identities), "two members of the charter share a name")
    bank_count = len(state.list_members(Role.BANK))
    require(
        bank_count >= MINIMUM_BANK_COUNT,
        f"the charter has {bank_count} banks; vetting needs at least {MINIMUM_BANK_COUNT}",
    )
    if record.leader_certificate is not None:
        is_allowed = state.has_rule(LedgerRule.LEADER_CERTIFICATE)
        require(is_allowed, f"leader_certificate needs ledger version 4, not {version}")
        renewal = CertificateRenewed(certificate=record.leader_certificate)
        validate_record(state, renewal)
        apply_record(state, renewal)
    return state


def find_signer_state(state: RingState, entry: LedgerEntry) -> RingState:
    """Return state, but with the new key of a leader that records its own certificate."""
    if isinstance(record := entry.record, CertificateRenewed | ReplicasRestored):
        identity = parse_certificate(
            record.leader_certificate
            if isinstance(record, ReplicasRestored)
            else record.certificate
        )
        if identity.name == entry.signer:
            return state.model_copy(update={"members": {identity.name: Member(identity=identity)}})
    return state


def validate_entry(state: RingState | None, entry: LedgerEntry) -> RingState:
    """Return the state that entry extends (P2), or raise InvalidRecordError."""
    try:
        if state is not None and isinstance(entry.record, ExpertRecord):
            validate_expert_record(state, entry.record)
        elif state is not None:
            validate_record(state, entry.record)
        elif isinstance(entry.record, RunStarted):
            state = create_initial_state(entry.record, entry.version)
        else:
            raise InvalidRecordError("the ledger does not begin with run_started")
        require(entry.version == state.version, f"expected version {state.version}")
        require(entry.index == state.length, f"expected index {state.length}")
        require(entry.previous_hash == state.head_hash, "previous_hash breaks the hash chain")
        validate_signature(find_signer_state(state, entry), entry, Role.REPLICA)
    except InvalidRecordError as error:
        raise InvalidRecordError(f"entry {entry.index} ({entry.record.type}): {error}") from error
    return state


def apply_entry(state: RingState, entry: LedgerEntry) -> None:
    """Advance state in place. Call only with an entry that validate_entry accepted."""
    apply_record(state, entry.record)
    if isinstance(entry.record, LapStarted) and state.has_rule(LedgerRule.CLAIM_TIMES):
        state.claim_unix_seconds |= dict.fromkeys(entry.record.claimants, entry.unix_seconds)
    state.length, state.head_hash = entry.index + 1, entry.compute_hash()


def fold_entry(state: RingState | None, entry: LedgerEntry) -> RingState:
    """Validate and apply entry. state is unchanged if entry is invalid."""
    state = validate_entry(state, entry)
    apply_entry(state, entry)
    return state


def fold_ledger(entries: Iterable[LedgerEntry]) -> RingState:
    state = None
    for entry in entries:
        state = fold_entry(state, entry)
    if state is None:
        raise InvalidRecordError("the ledger is empty")
    return state
