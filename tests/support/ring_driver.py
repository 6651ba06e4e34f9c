"""Builds signed ledgers in memory, for tests of the ring state fold."""

import itertools
import json
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cache

from ringvet.consortium.authority import DEFAULT_VALIDITY, Authority
from ringvet.consortium.kits import PrivateKeys
from ringvet.protocol import records
from ringvet.protocol.commands import Command
from ringvet.protocol.continuous import is_lap_plan_due
from ringvet.protocol.decisions import compute_anomaly, find_required_attempt, rank_window
from ringvet.protocol.document import compute_digest
from ringvet.protocol.identity import Identity, Role, parse_certificate
from ringvet.protocol.ledger import LedgerEntry, fold_entry
from ringvet.protocol.order import select_verifiers
from ringvet.protocol.records import AttemptKind
from ringvet.protocol.rules import RingRules
from ringvet.protocol.statements import Assessment, Completion, Receipt, Verdict

RUN_ID = "test-run"
REPLICAS = ("replica-0", "replica-1", "replica-2")
AUTHORITY = Authority.create()


@dataclass(frozen=True)
class KeyHolder:
    identity: Identity
    certificate: str
    keys: PrivateKeys

    def sign(self, data):
        return self.keys.signing_key.sign(data)


@cache
def get_member(name, key_number=0):
    role = Role(name.partition("-")[0])
    keys = PrivateKeys()
    request = keys.create_request(name, role, "localhost:1" if role is Role.REPLICA else None)
    certificate = AUTHORITY.issue_certificate(request, DEFAULT_VALIDITY)
    return KeyHolder(parse_certificate(certificate), certificate, keys)


def create_digest(*parts):
    return compute_digest(repr(parts).encode())


class RingDriver:
    """The build methods return the record that an honest leader would append next."""

    def __init__(self, bank_count=20, version=records.LEDGER_VERSION, **rules):
        self._first_version = version
        self.banks = [f"bank-{index:02}" for index in range(bank_count)]
        self.state, self.entries, self._is_audit_selected = None, [], False
        self.data_revisions = {}
        self._command_ids = itertools.count()
        names = (*REPLICAS, *self.banks, "operator")
        charter = records.Charter(
            run_id=RUN_ID,
            root_certificate=AUTHORITY.root.certificate_pem,
            certificates=tuple(get_member(name).certificate for name in names),
            rules=RingRules(**{"order": "fixed", **rules}),
            settings="{}",
            seed=0,
        )
        self.append(records.RunStarted(charter=charter, initial_digest=create_digest(0)))

    @property
    def attempt(self):
        """The open attempt that the build methods refer to."""
        state = self.state
        return state.audit if self._is_audit_selected else state.attempt or state.audit

    @contextmanager
    def select_audit(self, is_selected=True):
        """Make the build methods refer to the open release, even beside a turn."""
        self._is_audit_selected = is_selected
        try:
            yield
        finally:
            self._is_audit_selected = False

    def build_entry(self, record, signer=REPLICAS[0], **overrides):
        fields = {
            "version": self.state.version if self.state else self._first_version,
            "index": len(self.entries),
            "previous_hash": self.state.head_hash if self.state else "",
            "record": record,
            "unix_seconds": 0.0,
        }
        return LedgerEntry.create(get_member(signer), RUN_ID, **(fields | overrides))

    def append_entry(self, entry):
        self.state = fold_entry(self.state, entry)
        self.entries.append(entry)

    def append(self, record):
        self.append_entry(self.build_entry(record))
        while is_lap_plan_due(self.state):
            lap = self.state.planned_lap + 1
            self.append_entry(
                self.build_entry(records.LapPlanned(lap=lap, seed=create_digest(lap)))
            )

    def parse_entries(self):
        """Return the ledger as the history checker reads it."""
        return [json.loads(entry.to_bytes()) for entry in self.entries]

    def build_opening(self, release=False):
        state = self.state
        default_kind = AttemptKind.RELEASE if release else AttemptKind.TRAIN
        kind, source = find_required_attempt(state) or (default_kind, None)
        fields = {"bank": source.bank, "source_id": source.id} if source else {}
        if kind is AttemptKind.TRAIN:
            fields = {"bank": state.slots[0].bank, "lap": state.slots[0].lap}
        parent_id = source.parent_id if kind is AttemptKind.REVIEW else state.tip.id
        return records.AttemptOpened(
            kind=kind, parent_id=parent_id, context=b"", timeout_seconds=1, **fields
        )

    def build_sealing(self):
        attempt = self.attempt
        opening, fields = attempt.opening, {}
        digest, artifacts = create_digest(attempt.id), {"delta": create_digest("delta", attempt.id)}
        if source := self.state.checkpoints.get(opening.source_id):
            digest, artifacts = source.digest, source.artifacts
        elif opening.kind is AttemptKind.RESTORE:
            digest, artifacts = self.state.tip.digest, {}
        elif opening.kind is AttemptKind.TRAIN:
            fields["completion"] = self.build_completion(opening.bank)
        return records.CandidateSealed(
            attempt_id=attempt.id, digest=digest, artifacts=artifacts, **fields
        )

    def build_completion(self, bank, end_layer_attempt_id=None):
        return Completion.create(
            get_member(bank),
            RUN_ID,
            attempt_id=self.attempt.id,
            end_layer_attempt_id=end_layer_attempt_id,
            data_revision=self.data_revisions.get(bank),
        )

    def build_verifier_selection(self, panel=False, unavailable=()):
        attempt = self.attempt
        panel = panel or attempt.opening.kind in (AttemptKind.RELEASE, AttemptKind.REVIEW)
        seed = create_digest("panel", attempt.id) if panel else None
        return records.VerifiersSelected(
            attempt_id=attempt.id,
            verifiers=select_verifiers(
                self.state, attempt.opening.bank, unavailable, seed, attempt is self.state.audit
            ),
            unavailable=tuple(unavailable),
            panel_seed=seed,
        )

    def build_attestation(self, signer, passed=True, checkpoint=None, **overrides):
        checkpoint = checkpoint or self.attempt.describe_candidate()
        fields = {
            "attempt_id": checkpoint.id,
            "parent_digest": self.state.checkpoints[checkpoint.parent_id].digest,
            "digest": checkpoint.digest,
            "assessment": Assessment(
                passed=passed, score=(checkpoint.id % 9) / 10 if passed else 5
            ),
        }
        statement_type = Receipt if signer.startswith("replica-") else Verdict
        return statement_type.create(get_member(signer), RUN_ID, **(fields | overrides))

    def build_verdicts(self, failing=(), silent=()):
        return tuple(
            self.build_attestation(bank, bank not in failing)
            for bank in self.attempt.verifiers
            if bank not in silent and self.state.is_active(bank)
        )

    def build_acceptance(self, verdicts=None, receipts=None):
        attempt = self.attempt
        verdicts = self.build_verdicts() if verdicts is None else verdicts
        receipts = (
            tuple(map(self.build_attestation, REPLICAS[:2])) if receipts is None else receipts
        )
        assigned_verifiers = [
            item for item in verdicts if item.signer in (attempt.panel or attempt.committee)
        ]
        anomaly = (
            compute_anomaly(attempt, verdicts, receipts) if assigned_verifiers and receipts else 0.0
        )
        base_id, pruned_id = rank_window(self.state, attempt, anomaly)
        return records.CheckpointAccepted(
            attempt_id=attempt.id,
            anomaly=anomaly,
            verdicts=verdicts,
            receipts=receipts,
            base_id=base_id,
            pruned_id=pruned_id,
            experts=self.state.list_experts() if attempt.opening.kind == "release" else {},
        )

    def build_refusal(self, reason, verdicts=()):
        attempt_id = self.attempt.id
        return records.AttemptRefused(attempt_id=attempt_id, reason=reason, verdicts=verdicts)

    def build_command(self, action, signer="operator"):
        command_id = str(next(self._command_ids))
        command = Command.create(get_member(signer), RUN_ID, command_id=command_id, action=action)
        return records.CommandApplied(command=command)

    def open_vote(self, release=False):
        """Open the next attempt, seal it and seat its verifiers. Return the attempt."""
        self.append(self.build_opening(release))
        self.append(self.build_sealing())
        self.append(self.build_verifier_selection())
        return self.attempt

    def accept_attempts(self, count=1, release=False):
        """Accept the next count attempts and return their ids."""
        attempt_ids = []
        for _ in range(count):
            attempt_ids.append(self.open_vote(release).id)
            self.append(self.build_acceptance())
        return attempt_ids
