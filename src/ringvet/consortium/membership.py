"""The operator's side of enrolment: found a consortium, admit members and rotate their keys."""

import secrets
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import timedelta
from pathlib import Path

from ringvet.consortium.authority import AUTHORITY_DIRECTORY, Authority
from ringvet.consortium.config import (
    COMMAND_DIRECTORY,
    ClientConfig,
    ReplicaAddress,
    get_config_path,
    save_config,
)
from ringvet.consortium.connection import submit_command
from ringvet.consortium.documents import (
    EnrolmentError,
    Grant,
    SigningRequest,
    get_document_path,
    load_document,
    save_document,
)
from ringvet.consortium.expiry import has_expired, list_expired_names
from ringvet.consortium.founding import found_consortium
from ringvet.consortium.kits import (
    CHARTER_FILE,
    KIT_DIRECTORY,
    PrivateKeys,
    load_charter,
    write_kit,
)
from ringvet.consortium.replica_addresses import list_replicas
from ringvet.consortium.replica_changes import admit_replica, require_safe_move
from ringvet.protocol.commands import AdmitMember, RotateKey
from ringvet.protocol.document import Document
from ringvet.protocol.identity import (
    Identity,
    Role,
    parse_certificate,
    read_announced_address,
    verify_certificate,
)
from ringvet.protocol.records import Charter
from ringvet.protocol.rules import RingRules
from ringvet.storage.files import create_directory, write_atomically
from ringvet.transport.client import (
    ClusterUnavailableError,
    OutcomeUnknownError,
    RequestRefusedError,
)
from ringvet.transport.credentials import IDENTITY_FILE, ROOT_FILE, ROSTER_FILE
from ringvet.transport.pool import PermissionDeniedError
from ringvet.transport.roster import ReplicaRoster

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
    config_path = get_config_path(directory, Role.OPERATOR)
    output_paths = [directory / name for name in (AUTHORITY_DIRECTORY, KIT_DIRECTORY, ROOT_FILE)]
    for path in (*output_paths, config_path, *(_get_grant_path(directory, r) for r in requests)):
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
    create_directory(directory / COMMAND_DIRECTORY)
    config = ClientConfig(
        kit_directory=KIT_DIRECTORY,
        command_directory=COMMAND_DIRECTORY,
        replicas=operator_grant.replicas,
    )
    save_config(config, config_path)
    for request, grant in zip(requests, grants, strict=True):
        save_issued_certificate(directory / AUTHORITY_DIRECTORY, request, grant.certificate)
        save_document(grant, _get_grant_path(directory, request))
    return charter


def save_issued_certificate(
    authority_directory: Path, request: SigningRequest, certificate: str
) -> None:
    write_atomically(_get_certificate_path(authority_directory, request), certificate.encode())


@dataclass(frozen=True)
class Enrolment:
    request: SigningRequest
    grant_path: Path
    unsent_reason: str | None = None
    """If set, the ledger takes the certificate only when the member first connects with it."""


def enrol_member(
    config: ClientConfig,
    authority_directory: Path | None,
    request_path: Path,
    action_type: type[AdmitMember | RotateKey],
    validity: timedelta,
    is_move: bool = False,
) -> Enrolment:
    """Put a certificate for the request in the ledger, and write the grant unless that is refused.

    A repeated call is safe after a timeout or for a lost grant, with any copy of the authority. An
    expired certificate, or an operator's lost kit, is replaced even while the ring is unavailable.
    With is_move, a replica's new certificate announces the address in its request.
    """
    request = load_document(SigningRequest, request_path)
    request.verify_signature()
    directory = config.kit_directory.parent
    grant_path = _get_grant_path(directory, request)
    if grant_path.exists() and grant_path.samefile(request_path):
        raise EnrolmentError(f"the grant would overwrite the request {request_path}. Move it.")
    authority_directory = authority_directory or directory / AUTHORITY_DIRECTORY
    authority, charter = Authority.load(authority_directory), load_charter(authority_directory)
    if is_move:
        require_safe_move(config, request)
    issued = _list_issued_identities(authority_directory, charter, request)
    previous = _find_previous_identity(issued, request) if action_type is RotateKey else None
    # A copy of the authority lacks the members that were admitted with another copy.
    is_previous_unknown = (
        action_type is RotateKey
        and request.role is not Role.REPLICA
        and all(item.public_key == request.signing_key for item in issued)
    )
    is_operator = request.role is Role.OPERATOR and (previous is not None or is_previous_unknown)
    is_kit_lost = is_operator and not (config.kit_directory / IDENTITY_FILE).exists()
    credentials = None if is_kit_lost else config.load_credentials()
    caller = credentials.identity if credentials else None
    if is_own := is_operator and caller is not None and caller.name == request.name:
        previous = caller  # A later certificate in issued may never have been installed.
    is_ring_expired = bool(credentials and list_expired_names(credentials))
    is_expired = has_expired(previous) if previous else is_previous_unknown and is_ring_expired
    # Another copy may have renewed the member, unless the caller's kit confirms a general expiry.
    # An expired kit confirms nothing, but these roles' grants take effect also before expiry.
    can_renew_early = request.role in (Role.REPLICA, Role.OPERATOR)
    is_expiry_confirmed = (
        is_expired
        and is_ring_expired
        and caller is not None
        and (
            can_renew_early
            if has_expired(caller)
            else caller in _list_issued_identities(authority_directory, charter, caller)
        )
    )

    certificate_path = _get_certificate_path(authority_directory, request)
    is_new = not certificate_path.exists()
    stored = None if is_new else parse_certificate(certificate_path.read_text())
    if stored and has_expired(stored):
        raise EnrolmentError(
            f"the certificate for this request of {request.name!r} has expired. Ask the member "
            "to run `ringvet enrol request` again."
        )

    if is_move and stored and not read_announced_address(certificate_path.read_text()):
        raise EnrolmentError(
            f"`ringvet member rotate` has used this request of {request.name!r}. Ask the member "
            "to run `ringvet enrol request` again."
        )
    is_new_replica = action_type is AdmitMember and request.role is Role.REPLICA

    def create_grant(path: Path) -> tuple[Identity, Grant]:
        """Use the certificate at path, which is issued if it is absent or has expired."""
        roster = ReplicaRoster(
            config.kit_directory / ROSTER_FILE, charter.root_certificate, charter.certificates[0]
        )
        if not path.exists() or has_expired(parse_certificate(path.read_text())):
            generation = max((item.generation for item in issued), default=0)
            announces_address = is_move or is_new_replica or request.name in roster.addresses
            certificate = authority.issue_certificate(
                request, validity, generation, announces_address
            )
            write_atomically(path, certificate.encode())
        certificate, replicas = path.read_text(), _list_replicas(config, roster, request)
        identity = verify_certificate(certificate, charter.root_certificate)
        return identity, authority.create_grant(
            request, certificate, replicas, charter, roster.replica_set
        )

    identity, grant = create_grant(certificate_path)
    unsent_reason = f"{config.kit_directory} has no key to sign a command" if is_kit_lost else None
    try:
        if is_new_replica:
            replica_set = admit_replica(config, authority, request, grant.certificate)
            grant = authority.create_grant(
                request, grant.certificate, grant.replicas, charter, replica_set
            )
        elif not is_kit_lost:
            timeout_seconds = RENEWAL_TIMEOUT_SECONDS if is_expiry_confirmed else None
            submit_command(config, action_type(certificate=grant.certificate), timeout_seconds)
    except (ClusterUnavailableError, RequestRefusedError) as error:
        is_unavailable = isinstance(error, ClusterUnavailableError)
        is_grantable = is_unavailable or (is_own and isinstance(error, PermissionDeniedError))
        if is_grantable and stored and previous and is_expired and not stored.renews(previous):
            # A certificate that was issued before the previous one expired does not renew it. The
            # member may have installed it, so it is kept for a command that reaches the ring.
            identity, grant = create_grant(certificate_path.with_suffix(".after-expiry.pem"))
        is_renewal = identity.renews(previous) if previous else is_operator or is_expired
        if not (is_grantable and is_renewal):
            if is_new and not isinstance(error, OutcomeUnknownError):
                certificate_path.unlink()  # It must not count as one that a member holds.
            raise
        if not (is_expiry_confirmed and is_unavailable):
            save_document(grant, grant_path)
            condition = f"the {request.role} connects with the new one"
            if not can_renew_early:
                condition = "you repeat this command while the ring answers"
                if caller and has_expired(caller):
                    condition += ". Renew this operator's own certificate first"
            raise type(error)(
                f"{error}\nThe grant is in {GRANT_DIRECTORY}/ all the same. The old key stops "
                f"working at the latest when {condition}."
            ) from error
        unsent_reason = (
            "the old certificate has expired, and the ring did not answer"
            if previous
            else f"the ring did not answer. {authority_directory} lacks the old certificate, and "
            "the new one replaces it in this way only if it has expired"
        )
    save_document(grant, grant_path)
    return Enrolment(request, grant_path, unsent_reason)


def _find_previous_identity(issued: Sequence[Identity], request: SigningRequest) -> Identity | None:
    """Return the certificate that request replaces, or None if a later request has replaced it."""
    others = [item for item in issued if item.public_key != request.signing_key]
    is_replaced = len(others) < len(issued) and issued[-1] in others
    return others[-1] if others and not is_replaced else None


def _list_issued_identities(
    authority_directory: Path, charter: Charter, request: SigningRequest | Identity
) -> list[Identity]:
    """Return the certificates of the member that request names, oldest first."""
    paths = (authority_directory / _ISSUED_DIRECTORY).glob("*.pem")
    identities = map(parse_certificate, (*charter.certificates, *map(Path.read_text, paths)))
    matches = (
        item for item in identities if (item.name, item.role) == (request.name, request.role)
    )
    return sorted(matches, key=lambda identity: identity.sort_key)


def _list_replicas(
    config: ClientConfig, roster: ReplicaRoster, request: SigningRequest
) -> list[ReplicaAddress]:
    replicas = {
        item.name: item.model_copy(update={"follows_moves": True})
        for item in list_replicas(config, roster)
    }
    if request.address:
        replicas[request.name] = ReplicaAddress(name=request.name, address=request.address)
    return list(replicas.values())


def _get_certificate_path(authority_directory: Path, request: SigningRequest) -> Path:
    return authority_directory / _ISSUED_DIRECTORY / f"{request.compute_fingerprint()}.pem"


def _get_grant_path(directory: Path, request: SigningRequest) -> Path:
    return get_document_path(directory / GRANT_DIRECTORY, request.name, "grant")
