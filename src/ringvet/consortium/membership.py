"""The operator's side of enrolment: found a consortium, admit members and rotate their keys."""

import secrets
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import timedelta
from pathlib import Path

from ringvet.consortium.authority import AUTHORITY_DIRECTORY, Authority
from ringvet.consortium.config import ClientConfig, ReplicaAddress, get_config_path, save_config
from ringvet.consortium.connection import submit_command
from ringvet.consortium.documents import (
    EnrolmentError,
    Grant,
    SigningRequest,
    get_document_path,
    save_document,
)
from ringvet.consortium.expiry import has_expired
from ringvet.consortium.founding import found_consortium
from ringvet.consortium.kits import (
    CHARTER_FILE,
    KIT_DIRECTORY,
    PrivateKeys,
    load_charter,
    write_kit,
)
from ringvet.protocol.commands import AdmitMember, RotateKey
from ringvet.protocol.document import Document
from ringvet.protocol.identity import Identity, Role, parse_certificate, verify_certificate
from ringvet.protocol.records import Charter
from ringvet.protocol.rules import RingRules
from ringvet.storage.files import write_atomically
from ringvet.transport.client import ClusterUnavailableError, RequestRefusedError
from ringvet.transport.credentials import ROOT_FILE

GRANT_DIRECTORY = Path("grants")
RENEWAL_TIMEOUT_SECONDS = 1.0
"""Short, because every member may need renewing while the ring is unavailable."""

_ISSUED_DIRECTORY = "issued"


def initialize_consortium(
    directory: Path,
    operator_name: str,
    requests: Sequence[SigningRequest],
    rules: RingRules,
    settings: Document,
    validity: timedelta,
) -> Charter:
    """Create in directory the authority, the first operator's kit and a grant for each request."""
    for path in (directory / AUTHORITY_DIRECTORY, directory / KIT_DIRECTORY):
        if path.exists():
            raise EnrolmentError(
                f"{path} already exists. Run `ringvet consortium init` in a new directory, or "
                "add members to the existing consortium with `ringvet member admit`."
            )
    authority, operator_keys = Authority.create(), PrivateKeys()
    charter, (operator_grant, *grants) = found_consortium(
        authority,
        [operator_keys.create_request(operator_name, Role.OPERATOR), *requests],
        rules,
        settings.model_dump_json(),
        secrets.randbits(31),
        validity,
    )
    authority.save(directory / AUTHORITY_DIRECTORY)
    save_document(charter, directory / AUTHORITY_DIRECTORY / CHARTER_FILE)
    write_atomically(directory / ROOT_FILE, charter.root_certificate.encode())
    write_kit(directory / KIT_DIRECTORY, operator_keys, operator_grant)
    config = ClientConfig(kit_directory=KIT_DIRECTORY, replicas=operator_grant.replicas)
    save_config(config, get_config_path(directory, Role.OPERATOR))
    for request, grant in zip(requests, grants, strict=True):
        certificate_path = _get_certificate_path(directory / AUTHORITY_DIRECTORY, request)
        write_atomically(certificate_path, grant.certificate.encode())
        _save_grant(directory, request, grant)
    return charter


@dataclass(frozen=True)
class Enrolment:
    grant_path: Path
    is_in_ledger: bool
    """False if the ledger takes the certificate only when the member first connects with it."""


def enrol_member(
    config: ClientConfig,
    authority_directory: Path | None,
    request: SigningRequest,
    action_type: type[AdmitMember | RotateKey],
    validity: timedelta,
) -> Enrolment:
    """Put a certificate for request in the ledger, and write the grant unless that is refused.

    A repeated call reuses the certificate, so it is safe after a timeout or for a lost grant. An
    expired certificate is renewed even while the ring is unavailable.
    """
    request.verify_signature()
    directory, caller = config.kit_directory.parent, config.load_credentials().identity
    authority_directory = authority_directory or directory / AUTHORITY_DIRECTORY
    authority, charter = Authority.load(authority_directory), load_charter(authority_directory)
    issued = _list_issued_identities(authority_directory, charter, request)
    certificate_path = _get_certificate_path(authority_directory, request)
    if is_new := not certificate_path.exists():
        generation = issued[-1].generation if issued else 0
        certificate = authority.issue_certificate(request, validity, generation)
        write_atomically(certificate_path, certificate.encode())
    certificate = certificate_path.read_text()
    identity = verify_certificate(certificate, charter.root_certificate)
    if has_expired(identity):
        raise EnrolmentError(
            f"the certificate for this request of {request.name!r} has expired. Ask the member "
            "to run `ringvet enrol request` again."
        )
    grant = authority.create_grant(request, certificate, _list_replicas(config, request), charter)
    predecessors = [item for item in issued if identity.is_newer_than(item)]
    previous = predecessors[-1] if predecessors and action_type is RotateKey else None
    is_renewal = previous is not None and identity.generation >= previous.expiry_unix_seconds
    is_own = (identity.name, identity.role) == (caller.name, caller.role)
    if previous and (is_own or identity.role is Role.REPLICA):
        # The command may lock its sender out or stop the ring, and then only the grant helps.
        _save_grant(directory, request, grant)
    is_in_ledger = True
    try:
        timeout_seconds = RENEWAL_TIMEOUT_SECONDS if is_renewal else None
        submit_command(config, action_type(certificate=certificate), timeout_seconds)
    except ClusterUnavailableError as error:
        if not is_renewal and previous and identity.role is Role.REPLICA:
            raise type(error)(
                f"{error}\nThe grant is in {GRANT_DIRECTORY}/ all the same. The old key stops "
                "working at the latest when the replica starts with the new one."
            ) from error
        if not is_renewal:
            raise
        is_in_ledger = False
    except RequestRefusedError:
        if is_new and not previous:
            certificate_path.unlink()  # It must not count as a member's, which could be renewed.
        raise
    return Enrolment(_save_grant(directory, request, grant), is_in_ledger)


def _list_issued_identities(
    authority_directory: Path, charter: Charter, request: SigningRequest
) -> list[Identity]:
    """Return the certificates of the member that request names, oldest first."""
    paths = (authority_directory / _ISSUED_DIRECTORY).glob("*.pem")
    identities = map(parse_certificate, (*charter.certificates, *map(Path.read_text, paths)))
    matches = (
        item for item in identities if (item.name, item.role) == (request.name, request.role)
    )
    return sorted(matches, key=lambda identity: identity.generation)


def _list_replicas(config: ClientConfig, request: SigningRequest) -> list[ReplicaAddress]:
    return [
        ReplicaAddress(name=request.name, address=request.address)
        if request.address and replica.name == request.name
        else replica
        for replica in config.replicas
    ]


def _get_certificate_path(authority_directory: Path, request: SigningRequest) -> Path:
    return authority_directory / _ISSUED_DIRECTORY / f"{request.compute_fingerprint()}.pem"


def _save_grant(directory: Path, request: SigningRequest, grant: Grant) -> Path:
    path = get_document_path(directory / GRANT_DIRECTORY, request.name, "grant")
    save_document(grant, path)
    return path
