"""Kits: the directory in which a member keeps its keys, certificates and what its grant held."""

import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.types import PrivateKeyTypes
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from pydantic import ValidationError

from ringvet.archive.cipher import KEY_BYTES
from ringvet.consortium.config import describe_validation_error
from ringvet.consortium.documents import (
    ARCHIVE_KEY_INFO,
    SEED_CIPHER,
    SEED_CIPHER_INFO,
    TLS_CURVE,
    EnrolmentError,
    Grant,
    SigningRequest,
    load_document,
    save_document,
)
from ringvet.protocol.identity import Identity, Role, verify_certificate
from ringvet.protocol.records import Charter
from ringvet.settings import LearningSettings
from ringvet.storage.files import PRIVATE_FILE_MODE, create_directory, write_atomically
from ringvet.transport.credentials import (
    IDENTITY_FILE,
    ROOT_FILE,
    ROSTER_FILE,
    KitError,
    find_pem_blocks,
    read_kit_file,
)
from ringvet.transport.roster import ReplicaRoster

KIT_DIRECTORY = Path("kit")
CHARTER_FILE = "charter.json"
SETTINGS_FILE = "settings.json"
SEED_FILE = "end-layer.seed"
SEED_BYTES = 32
ARCHIVE_KEY_FILE = "archive.key"


def encode_private_key(key: PrivateKeyTypes) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


@dataclass(frozen=True)
class PrivateKeys:
    """The keys behind one signing request. They never leave the member's machine."""

    tls_key: ec.EllipticCurvePrivateKey = field(
        default_factory=lambda: ec.generate_private_key(TLS_CURVE), repr=False
    )
    signing_key: Ed25519PrivateKey = field(default_factory=Ed25519PrivateKey.generate, repr=False)
    decryption_key: X25519PrivateKey = field(default_factory=X25519PrivateKey.generate, repr=False)

    @property
    def public_signing_key(self) -> str:
        return self.signing_key.public_key().public_bytes_raw().hex()

    def create_request(
        self, name: str, role: Role, address: str | None = None, last_unix_microseconds: int = 0
    ) -> SigningRequest:
        """Return a request that is dated after last_unix_microseconds, whatever the clock says."""
        try:
            request = SigningRequest(
                name=name,
                role=role,
                address=address,
                tls_key=self.tls_key.public_key().public_bytes(
                    serialization.Encoding.X962, serialization.PublicFormat.UncompressedPoint
                ),
                signing_key=self.public_signing_key,
                encryption_key=self.decryption_key.public_key().public_bytes_raw().hex(),
                unix_microseconds=max(time.time_ns() // 1000, last_unix_microseconds + 1),
            )
        except ValidationError as error:
            raise EnrolmentError(describe_validation_error(error)) from error
        return request.sign_with(self.signing_key.sign)


def load_pending_keys(path: Path) -> list[PrivateKeys]:
    """Return the keys of the requests that await a grant, oldest first."""
    if not path.exists():
        return []
    blocks = find_pem_blocks(read_kit_file(path, is_private=True), "PRIVATE KEY")
    try:
        keys = [serialization.load_pem_private_key(block, password=None) for block in blocks]
    except ValueError:
        keys = []
    pending = []
    while True:
        match keys:
            case [
                ec.EllipticCurvePrivateKey() as tls_key,
                Ed25519PrivateKey() as signing_key,
                X25519PrivateKey() as decryption_key,
                *keys,
            ]:
                pending.append(PrivateKeys(tls_key, signing_key, decryption_key))
            case [] if pending:
                return pending
            case _:
                raise KitError(f"{path} is damaged. Delete it and make a new request.")


def save_pending_keys(pending: Sequence[PrivateKeys], path: Path) -> None:
    if not pending:
        path.unlink()
        return
    create_directory(path.parent, mode=0o700)
    keys: list[PrivateKeyTypes] = [
        key for item in pending for key in (item.tls_key, item.signing_key, item.decryption_key)
    ]
    write_atomically(path, b"".join(map(encode_private_key, keys)), PRIVATE_FILE_MODE)


def write_kit(directory: Path, keys: PrivateKeys, grant: Grant) -> Identity:
    """Write the kit that keys and grant form. A crash leaves any earlier kit usable."""
    grant.verify_signature()
    identity = verify_certificate(grant.certificate, grant.root_certificate)
    if identity.public_key != keys.public_signing_key:
        raise EnrolmentError(
            f"the grant of {identity.name!r} answers another request than the one pending in "
            f"{directory}. Install it in the directory in which its request was made."
        )
    create_directory(directory, mode=0o700)
    _require_same_settings(directory, grant)
    write_atomically(directory / ROOT_FILE, grant.root_certificate.encode())
    write_atomically(directory / SETTINGS_FILE, grant.settings.encode())
    if grant.encrypted_seed:
        seed = SEED_CIPHER.decrypt(grant.encrypted_seed, keys.decryption_key, SEED_CIPHER_INFO)
        write_atomically(directory / SEED_FILE, seed, PRIVATE_FILE_MODE)
    if grant.encrypted_archive_key:
        key = SEED_CIPHER.decrypt(
            grant.encrypted_archive_key, keys.decryption_key, ARCHIVE_KEY_INFO
        )
        write_atomically(directory / ARCHIVE_KEY_FILE, key, PRIVATE_FILE_MODE)
    if grant.charter:
        save_document(grant.charter, directory / CHARTER_FILE)
        roster = ReplicaRoster(directory / ROSTER_FILE, grant.root_certificate, grant.certificate)
        roster.add_certificates(grant.charter.certificates)
        roster.adopt_replica_set(grant.replica_set)
    key_pem = encode_private_key(keys.tls_key) + encode_private_key(keys.signing_key)
    identity_pem = key_pem + grant.certificate.encode()
    write_atomically(directory / IDENTITY_FILE, identity_pem, PRIVATE_FILE_MODE)
    return identity


def _require_same_settings(directory: Path, grant: Grant) -> None:
    """A member has agreed to the settings in its kit, so a renewal must not replace them."""
    with suppress(OSError, ValidationError):
        is_renewal = (directory / ROOT_FILE).read_text() == grant.root_certificate
        stored = LearningSettings.model_validate_json((directory / SETTINGS_FILE).read_bytes())
        if is_renewal and stored != LearningSettings.model_validate_json(grant.settings):
            raise EnrolmentError(
                f"the grant has other settings than {directory / SETTINGS_FILE}. Every grant has "
                "those of the charter, and only an amendment changes them. Ask the operator."
            )


def load_charter(kit_directory: Path) -> Charter:
    path = kit_directory / CHARTER_FILE
    if not path.exists():
        raise KitError(f"{path} does not exist. Only the kit of a replica holds the charter.")
    return load_document(Charter, path)


def load_settings(kit_directory: Path) -> LearningSettings:
    return load_document(LearningSettings, kit_directory / SETTINGS_FILE)


def load_archive_key(kit_directory: Path) -> bytes:
    path = kit_directory / ARCHIVE_KEY_FILE
    if not path.exists() or len(key := read_kit_file(path, is_private=True)) != KEY_BYTES:
        raise KitError(
            f"[archive] needs {path}, which is missing or damaged. Copy it from another replica, "
            "or renew this replica's keys: every grant of a replica holds it."
        )
    return key


def load_end_layer_seed(kit_directory: Path) -> bytes:
    path = kit_directory / SEED_FILE
    seed = read_kit_file(path, is_private=True)
    if len(seed) != SEED_BYTES:
        raise KitError(f"{path} has {len(seed)} bytes, not {SEED_BYTES}. Restore it from a backup.")
    return seed
