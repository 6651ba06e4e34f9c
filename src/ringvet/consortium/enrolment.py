"""A member's side of enrolment and key rotation: make a signing request, install the grant."""

from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from ringvet.consortium.config import (
    COMMAND_DIRECTORY,
    BankConfig,
    ClientConfig,
    ReplicaConfig,
    get_config_path,
    load_bank_config,
    load_config,
    save_config,
    split_address,
)
from ringvet.consortium.documents import (
    EnrolmentError,
    Grant,
    SigningRequest,
    get_document_path,
    is_beyond_clock_skew,
    load_document,
    save_document,
)
from ringvet.consortium.kits import (
    KIT_DIRECTORY,
    PrivateKeys,
    load_pending_keys,
    save_pending_keys,
    write_kit,
)
from ringvet.protocol.identity import Identity, Role, compute_fingerprint, parse_certificate
from ringvet.storage.files import create_directory
from ringvet.transport.credentials import IDENTITY_FILE, ROOT_FILE, Credentials

_PENDING_KEYS_FILE = "pending-keys.pem"
_STATE_DIRECTORY = Path("state")


@dataclass(frozen=True)
class Installation:
    identity: Identity
    config_path: Path
    kit_directory: Path
    is_rotation: bool
    has_later_request: bool


def write_request(
    directory: Path, name: str, role: Role, address: str | None
) -> tuple[SigningRequest, Path]:
    """Generate keys in directory, and write their request.

    Pending keys are never requested again, since the kit may have been stolen. They are kept, since
    their grant may still arrive.
    """
    kit_directory = _find_kit_directory(directory, role)
    path = get_document_path(directory, name, "request")
    last_time = _find_last_request_time(_load_own_identity(kit_directory, name, role), path)
    keys, keys_path = PrivateKeys(), kit_directory / _PENDING_KEYS_FILE
    request = keys.create_request(name, role, address, last_time)
    save_pending_keys([*load_pending_keys(keys_path), keys], keys_path)
    save_document(request, path)
    return request, path


def _find_kit_directory(directory: Path, role: Role) -> Path:
    path = get_config_path(directory, role)
    return load_config(path).kit_directory if path.exists() else directory / KIT_DIRECTORY


def _find_last_request_time(installed: Identity | None, request_path: Path) -> int:
    """Return the Unix time in microseconds that a new request must exceed, even after a clock step.

    A time that the authority would refuse is ignored, or it would pass to every later request.
    """
    times = [installed.request_unix_microseconds] if installed else []
    with suppress(OSError, EnrolmentError):
        times.append(load_document(SigningRequest, request_path).unix_microseconds)
    return max((item for item in times if not is_beyond_clock_skew(item)), default=0)


def _load_own_identity(kit_directory: Path, name: str, role: Role) -> Identity | None:
    """Return the installed identity, if any. Raise EnrolmentError if it is another member's."""
    if not (kit_directory / IDENTITY_FILE).exists():
        return None
    current = Credentials.load(kit_directory).identity
    if (current.name, current.role) != (name, role):
        raise EnrolmentError(
            f"{kit_directory} belongs to {current.role} {current.name!r}. "
            "Give each member its own directory."
        )
    return current


def install_grant(
    directory: Path, grant: Grant, data_path: Path | None, root_fingerprint: str | None
) -> Installation:
    """Complete the kit in directory, and write a configuration file unless there is one."""
    identity = parse_certificate(grant.certificate)
    kit_directory = _find_kit_directory(directory, identity.role)
    keys_path = kit_directory / _PENDING_KEYS_FILE
    if not (pending := load_pending_keys(keys_path)):
        raise EnrolmentError(
            f"no request is pending in {kit_directory.absolute()}. The grant is already "
            "installed, or `ringvet enrol request` ran in another directory."
        )
    _validate_root(kit_directory, grant, root_fingerprint)
    config_path = get_config_path(directory, identity.role)
    if data_path and identity.role is Role.BANK and config_path.exists():
        stored_path = load_bank_config(config_path).data_path
        if stored_path.resolve() != data_path.resolve():
            raise EnrolmentError(
                f"--data is {data_path}, but data_path in {config_path} is {stored_path}. "
                "Change data_path, or leave out --data."
            )
    if data_path and data_path.absolute().is_relative_to(directory.absolute()):
        data_path = data_path.absolute().relative_to(directory.absolute())
    elif data_path:
        data_path = data_path.absolute()
    config = None if config_path.exists() else _create_config(identity, grant, data_path)
    is_rotation = _load_own_identity(kit_directory, identity.name, identity.role) is not None
    public_keys = [keys.public_signing_key for keys in pending]
    index = public_keys.index(identity.public_key) if identity.public_key in public_keys else 0
    write_kit(kit_directory, pending[index], grant)  # Raises unless the keys match.
    if config:
        if config.command_directory:
            create_directory(directory / config.command_directory)
        save_config(config, config_path)
    save_pending_keys(later_keys := pending[index + 1 :], keys_path)
    return Installation(identity, config_path, kit_directory, is_rotation, bool(later_keys))


def _validate_root(kit_directory: Path, grant: Grant, expected_fingerprint: str | None) -> None:
    expected = [expected_fingerprint.lower()] if expected_fingerprint is not None else []
    if (kit_directory / ROOT_FILE).exists():
        expected.append(compute_fingerprint((kit_directory / ROOT_FILE).read_text()))
    actual = compute_fingerprint(grant.root_certificate)
    for fingerprint in expected:
        if fingerprint != actual:
            raise EnrolmentError(
                f"the grant is from the root certificate {actual}, not {fingerprint}. "
                "It belongs to another consortium; ask the operator."
            )


def _create_config(identity: Identity, grant: Grant, data_path: Path | None) -> ClientConfig:
    if identity.role is Role.BANK:
        if data_path is None:
            raise EnrolmentError("a bank needs --data FILE, the transactions that it trains on")
        return BankConfig(
            kit_directory=KIT_DIRECTORY,
            state_directory=_STATE_DIRECTORY,
            data_path=data_path,
            replicas=grant.replicas,
        )
    if identity.role is Role.REPLICA:
        address = next(item.address for item in grant.replicas if item.name == identity.name)
        return ReplicaConfig(
            kit_directory=KIT_DIRECTORY,
            state_directory=_STATE_DIRECTORY,
            bind_address=choose_bind_address(address),
            replicas=grant.replicas,
        )
    command_directory = COMMAND_DIRECTORY if identity.role is Role.OPERATOR else None
    return ClientConfig(
        kit_directory=KIT_DIRECTORY, command_directory=command_directory, replicas=grant.replicas
    )


def choose_bind_address(address: str) -> str:
    """Return loopback for a replica that is advertised on loopback, else every interface."""
    host, port = split_address(address)
    if host == "localhost":
        return f"127.0.0.1:{port}"
    if host.startswith("127.") or host == "::1":
        return address
    return f"[::]:{port}" if ":" in host else f"0.0.0.0:{port}"
