"""The charter of a new consortium, and the grants of its founding members."""

import secrets
from collections import Counter
from collections.abc import Sequence
from datetime import timedelta

from ringvet.consortium.authority import DEFAULT_VALIDITY, Authority
from ringvet.consortium.config import ReplicaAddress
from ringvet.consortium.documents import EnrolmentError, Grant, SigningRequest
from ringvet.data.schema import SIZE_ADVICE
from ringvet.ledger.ledger import MAX_ENTRY_BYTES
from ringvet.protocol.identity import Role
from ringvet.protocol.records import Charter
from ringvet.protocol.rules import RingRules
from ringvet.protocol.validation import MINIMUM_BANK_COUNT

MAX_CHARTER_BYTES = MAX_ENTRY_BYTES - 4096
"""The charter is one ledger entry, which also has a header and a signature."""


def validate_founders(requests: Sequence[SigningRequest]) -> None:
    role_counts = Counter(request.role for request in requests)
    if role_counts[Role.BANK] < MINIMUM_BANK_COUNT or not role_counts[Role.REPLICA]:
        raise EnrolmentError(
            f"a consortium needs at least {MINIMUM_BANK_COUNT} banks and 1 replica, not "
            f"{role_counts[Role.BANK]} and {role_counts[Role.REPLICA]}"
        )
    names = [request.name for request in requests]
    addresses = [request.address for request in requests if request.address]
    for key, values in (("name", names), ("address", addresses)):
        value, count = Counter(values).most_common(1)[0]
        if count > 1:
            raise EnrolmentError(f"{count} members have the {key} {value!r}; each needs its own")


def _validate_charter_size(charter: Charter) -> None:
    byte_count = len(charter.to_bytes())
    if byte_count > MAX_CHARTER_BYTES and len(charter.settings) < MAX_CHARTER_BYTES / 2:
        member_count = len(charter.certificates)
        other_bytes = len(charter.model_copy(update={"certificates": ()}).to_bytes())
        max_count = member_count * (MAX_CHARTER_BYTES - other_bytes) // (byte_count - other_bytes)
        raise EnrolmentError(
            f"the certificates of {member_count:,} members do not fit into the ledger's first "
            f"entry, whose limit is {MAX_CHARTER_BYTES:,} bytes. Found the consortium with at most "
            f"{max_count // 100 * 100:,}, and add the others with `ringvet member admit`."
        )
    if byte_count > MAX_CHARTER_BYTES:
        raise EnrolmentError(
            f"the schema is too large: with the members' certificates it takes {byte_count:,} "
            f"bytes in the ledger, and the limit is {MAX_CHARTER_BYTES:,}. {SIZE_ADVICE}"
        )


def found_consortium(
    authority: Authority,
    requests: Sequence[SigningRequest],
    rules: RingRules,
    settings_json: str,
    seed: int,
    validity: timedelta = DEFAULT_VALIDITY,
) -> tuple[Charter, list[Grant]]:
    """Return the charter, and one grant for each of requests, in order."""
    validate_founders(requests)
    certificates = tuple(authority.issue_certificate(request, validity) for request in requests)
    charter = Charter(
        run_id=secrets.token_hex(8),
        root_certificate=authority.root.certificate_pem,
        certificates=certificates,
        rules=rules,
        settings=settings_json,
        seed=seed,
    )
    _validate_charter_size(charter)
    replicas = [
        ReplicaAddress(name=request.name, address=request.address)
        for request in requests
        if request.address
    ]
    return charter, [
        authority.create_grant(request, certificate, replicas, charter)
        for request, certificate in zip(requests, certificates, strict=True)
    ]
