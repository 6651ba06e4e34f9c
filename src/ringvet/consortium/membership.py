"""The operator's side of enrolment: found a consortium, admit members and rotate their keys."""

import secrets
from collections.abc import Sequence
from contextlib import suppress
from datetime import timedelta
from pathlib import Path

from ringvet.consortium.authority import AUTHORITY_DIRECTORY, Authority
from ringvet.consortium.config import ClientConfig, ReplicaAddress, get_config_path, save_config
from ringvet.consortium.connection import fetch_state, submit_command
from ringvet.consortium.documents import (
    EnrolmentError,
    Grant,
    SigningRequest,
    save_document,
)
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
from ringvet.protocol.identity import Identity, Role, verify_certificate
from ringvet.protocol.records import Charter
from ringvet.protocol.rules import RingRules
from ringvet.storage.files import write_atomically
from ringvet.transport.client import RequestRefusedError
from ringvet.transport.credentials import ROOT_FILE

GRANT_DIRECTORY = Path("grants")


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


def enrol_member(
    config: ClientConfig,
    authority_directory: Path | None,
    request: SigningRequest,
    action_type: type[AdmitMember | RotateKey],
    validity: timedelta,
) -> Path:
    """Put a certificate for request in the ledger, and write the grant unless that is refused.

    A repeated call reuses the certificate, so it is safe after a timeout or for a lost grant.
    """
    request.verify_signature()
    directory = config.kit_directory.parent
    authority_directory = authority_directory or directory / AUTHORITY_DIRECTORY
    authority = Authority.load(authority_directory)
    certificate_path = _get_certificate_path(authority_directory, request)
    if not certificate_path.exists():
        write_atomically(certificate_path, authority.issue_certificate(request, validity).encode())
    certificate = certificate_path.read_text()
    state = fetch_state(config)
    identity = verify_certificate(certificate, state.root_certificate)
    replicas = [
        ReplicaAddress(name=request.name, address=request.address)
        if request.address and replica.name == request.name
        else replica
        for replica in config.replicas
    ]
    charter = load_charter(authority_directory)
    grant = authority.create_grant(request, certificate, replicas, charter)
    caller = config.load_credentials().identity
    if action_type is RotateKey and _is_same_operator(caller, identity):
        # The command locks its own sender out, possibly before the reply arrives.
        _save_grant(directory, request, grant)
        with suppress(RequestRefusedError):
            submit_command(config, RotateKey(certificate=certificate))
    elif not state.is_member(identity):
        submit_command(config, action_type(certificate=certificate))
    return _save_grant(directory, request, grant)


def _is_same_operator(first: Identity, second: Identity) -> bool:
    return first.name == second.name and first.role is second.role is Role.OPERATOR


def _get_certificate_path(authority_directory: Path, request: SigningRequest) -> Path:
    return authority_directory / "issued" / f"{request.compute_fingerprint()}.pem"


def _save_grant(directory: Path, request: SigningRequest, grant: Grant) -> Path:
    path = directory / GRANT_DIRECTORY / f"{request.name}.grant.json"
    save_document(grant, path)
    return path
