"""The checker's own reading of an exported ledger."""

import json
import re
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import unquote

from blake3 import blake3
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

Json = dict[str, Any]

CLOSING_TYPES = ("checkpoint_accepted", "attempt_refused", "review_concluded")
SERVED_RELEASE_COUNT = 2


def encode_canonically(document: Json) -> bytes:
    return json.dumps(document, sort_keys=True, separators=(",", ":")).encode()


def compute_entry_hash(entry: Json) -> str:
    return blake3(encode_canonically(entry)).hexdigest()


@dataclass
class AttemptModel:
    """One attempt. The *_index fields are ledger indices, or None if that never happened."""

    id: int
    opening: Json
    candidate: Json = field(default_factory=dict)
    committee: list[str] = field(default_factory=list)
    panel: list[str] = field(default_factory=list)
    unavailable: set[str] = field(default_factory=set)
    decision: Json = field(default_factory=dict)
    """The record that closed the attempt. Empty if it is open or a flag aborted it."""
    closed_index: int | None = None
    pruned_index: int | None = None
    flagged_index: int | None = None

    @property
    def kind(self) -> str:
        return str(self.opening["kind"])

    @property
    def delta_digest(self) -> str | None:
        digest: str | None = self.candidate.get("artifacts", {}).get("delta")
        return digest

    @property
    def turn(self) -> tuple[int, str] | None:
        """The lap and the bank, which a turn keeps when it is trained again."""
        return (self.opening["lap"], self.opening["bank"]) if self.kind == "train" else None

    @property
    def is_accepted(self) -> bool:
        return self.id == 0 or self.decision.get("type") == "checkpoint_accepted"


class LedgerModel:
    """The state after a prefix of the ledger. It records what the entries say, valid or not."""

    def __init__(self, first_entry: Json) -> None:
        record = first_entry["record"]
        self.run_id: str = record["charter"]["run_id"]
        self.rules: Json = record["charter"]["rules"]
        self.settings: Json = json.loads(record["charter"]["settings"])
        self.members: dict[str, tuple[str, str]] = {}
        """The role and the public key of each member."""
        self.inactive_members: set[str] = set()
        for certificate in record["charter"]["certificates"]:
            self._admit_member(certificate)
        initial = AttemptModel(0, {"kind": "initial"}, {"digest": record["initial_digest"]})
        self.attempts = {0: initial}
        self.open_attempt: AttemptModel | None = None
        self.lineage = [0]
        self.window = [0]
        self.releases: list[int] = []
        self.poisoned_ids: set[int] = set()

    def list_members(self, role: str) -> list[str]:
        return [
            name
            for name, (member_role, _) in self.members.items()
            if member_role == role and name not in self.inactive_members
        ]

    def is_signed(self, statement: Json, type_name: str, role: str) -> bool:
        """Return whether an active member with role signed statement for this run."""
        signer = statement["signer"]
        member_role, public_key = self.members.get(signer, ("", ""))
        is_active = member_role == role and signer not in self.inactive_members
        if not is_active or statement["run_id"] != self.run_id:
            return False
        fields = {name: value for name, value in statement.items() if name != "signature"}
        payload = f"ringvet.{type_name}\n".encode() + encode_canonically(fields)
        try:
            key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(public_key))
            key.verify(bytes.fromhex(statement["signature"]), payload)
        except InvalidSignature:
            return False
        return True

    def get_parent_digest(self, attempt: AttemptModel) -> str:
        return str(self.attempts[attempt.opening["parent_id"]].candidate["digest"])

    def apply_entry(self, entry: Json) -> None:
        index, record = entry["index"], entry["record"]
        attempt = self.attempts.get(record.get("attempt_id", -1))
        if attempt and record["type"] in CLOSING_TYPES:
            attempt.decision, attempt.closed_index, self.open_attempt = record, index, None
        match record["type"]:
            case "attempt_opened":
                self.open_attempt = self.attempts[index] = AttemptModel(index, record)
            case "candidate_sealed" if attempt:
                attempt.candidate = record
            case "verifiers_selected" if attempt:
                seats = attempt.panel if record["panel_seed"] else attempt.committee
                seats[:] = record["verifiers"]
                attempt.unavailable.update(record["unavailable"])
            case "checkpoint_accepted" if attempt:
                self._accept_checkpoint(attempt, index)
            case "review_concluded" if attempt and record["confirmed"]:
                self._flag_checkpoints([attempt.opening["source_id"]], index)
            case "checkpoints_flagged":
                self._flag_checkpoints(record["checkpoint_ids"], index)
            case "command_applied":
                self._apply_action(record["command"]["action"], index)

    def _accept_checkpoint(self, attempt: AttemptModel, index: int) -> None:
        if attempt.kind == "release":
            self.releases.append(attempt.id)
            for release_id in self.releases[-SERVED_RELEASE_COUNT - 1 : -SERVED_RELEASE_COUNT]:
                self.attempts[release_id].pruned_index = index
            return
        self.window.append(attempt.id)
        if (pruned_id := attempt.decision["pruned_id"]) in self.window:
            self.window.remove(pruned_id)
            self.attempts[pruned_id].pruned_index = index
        ancestors = [attempt.decision["base_id"]]
        while ancestors[-1] not in (0, self.lineage[-1]):
            ancestors.append(self.attempts[ancestors[-1]].opening["parent_id"])
        self.lineage[-1 if ancestors[-1] else 0 :] = reversed(ancestors)

    def _flag_checkpoints(self, checkpoint_ids: list[int], index: int) -> None:
        if self.open_attempt:
            self.open_attempt.closed_index, self.open_attempt = index, None
        turns = {self.attempts[item].turn for item in checkpoint_ids} - {None}
        flagged_ids = {*checkpoint_ids, *(a.id for a in self.attempts.values() if a.turn in turns)}
        self.poisoned_ids |= flagged_ids
        for attempt in self.attempts.values():
            if attempt.id in flagged_ids or attempt.opening.get("parent_id") in flagged_ids:
                flagged_ids.add(attempt.id)
                attempt.flagged_index = attempt.flagged_index or index
        for ids in (self.lineage, self.window, self.releases):
            ids[:] = [item for item in ids if item not in flagged_ids]
        for release_id in self.releases[-SERVED_RELEASE_COUNT:]:
            self.attempts[release_id].pruned_index = None

    def _apply_action(self, action: Json, index: int) -> None:
        match action["type"]:
            case "admit_member" | "rotate_key":
                self._admit_member(action["certificate"])
            case "set_member_status" if action["status"] == "active":
                self.inactive_members.discard(action["name"])
            case "set_member_status":
                self.inactive_members.add(action["name"])
            case "flag_checkpoint":
                self._flag_checkpoints([action["checkpoint_id"]], index)
            case "flag_banks":
                self.inactive_members.update(names := action["names"])
                turns = (item for item in self.attempts.values() if item.turn)
                self._flag_checkpoints([t.id for t in turns if t.opening["bank"] in names], index)
            case "reset_reference" if self.open_attempt and self.open_attempt.kind == "release":
                self.open_attempt.closed_index, self.open_attempt = index, None

    def _admit_member(self, pem: str) -> None:
        extensions = x509.load_pem_x509_certificates(pem.encode())[0].extensions
        names = extensions.get_extension_for_class(x509.SubjectAlternativeName).value
        (uri,) = names.get_values_for_type(x509.UniformResourceIdentifier)
        ((role, public_key, name),) = re.findall(r"urn:ringvet:v1:(\w+):(\w+):(.+)", uri)
        self.members[unquote(name)] = role, public_key
