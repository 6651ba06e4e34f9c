"""The promises about admitting, promoting and removing replicas."""

from collections.abc import Container, Sequence
from math import inf

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256

from ringvet.bench.history.event_checks import Timeline, find_durable_times
from ringvet.bench.history.events import RecordedHistory
from ringvet.bench.history.ledger_checks import Violations, expect
from ringvet.bench.history.ledger_model import LedgerModel
from ringvet.bench.history.membership import Json, Membership, encode_canonically, load_certificate


def is_signed_by_root(replica_set: Json, root_pem: str) -> bool:
    key = load_certificate(root_pem).public_key()
    assert isinstance(key, ec.EllipticCurvePublicKey)
    fields = {name: value for name, value in replica_set.items() if name != "signature"}
    payload = b"ringvet.ReplicaSet\n" + encode_canonically(fields)
    try:
        key.verify(bytes.fromhex(replica_set["signature"]), payload, ec.ECDSA(SHA256()))
    except InvalidSignature:
        return False
    return True


def check_replica_changes(entries: Sequence[Json]) -> Violations:
    """The authority signs each set, a command changes one replica, and none returns."""
    charter = entries[0]["record"]["charter"]
    voters, joining = set(Membership(charter).list_active("replica")), set[str]()
    known_names, revision = set(voters), 0
    for entry in entries:
        change = entry["record"].get("command", {}).get("action", entry["record"])
        if change["type"] not in ("change_replicas", "replicas_restored"):
            continue
        new, subject = change["replica_set"], f"entry {entry['index']}"
        is_signed = is_signed_by_root(new, charter["root_certificate"])
        yield from expect(is_signed, "P2", f"{subject} has replicas that no authority signed")
        yield from expect(new["revision"] > revision, "P2", f"{subject} has an older set")
        new_voters, new_joining = set(new["voter_names"]), set(new["joining_names"])
        if change["type"] == "change_replicas":
            count = len((voters ^ new_voters) | (joining ^ new_joining))
            yield from expect(count == 1, "P1", f"{subject} changes {count} replicas")
            names = sorted(new_voters - voters - joining)
            yield from expect(not names, "P1", f"{subject} promotes {names}, which never joined")
            names = sorted((new_joining - joining) & known_names)
            yield from expect(not names, "P2", f"{subject} admits {names} again")
        voters, joining, revision = new_voters, new_joining, new["revision"]
        known_names |= voters | joining | set(new.get("removed_names", ()))


def check_copies_at_changes(
    history: RecordedHistory, model: LedgerModel, archives: Sequence[Container[str]] = ()
) -> Violations:
    """Before other voters append, a majority of them have synced each earlier accepted delta."""
    timeline = Timeline(history.events["entry_applied"])
    durable_times = find_durable_times(history)
    for index, voters in model.members.replica_changes.items():
        if voters == model.members.list_replicas_at(index):
            continue
        if history.entries[index]["record"]["type"] == "replicas_restored":
            continue  # The objects come from a backup, and are copied afterwards.
        resume_time = timeline.get_first_time(index + 1)
        for attempt in model.attempts.values() if resume_time < inf else ():
            digest = attempt.delta_digest
            is_earlier = attempt.is_accepted and (attempt.closed_index or index) < index
            if digest and is_earlier and sum(digest in archive for archive in archives) < 2:
                count = sum(durable_times[digest].get(name, inf) < resume_time for name in voters)
                description = (
                    f"{count} of the replicas after entry {index} had checkpoint {attempt.id}"
                )
                yield from expect(2 * count > len(voters), "P1", description)
