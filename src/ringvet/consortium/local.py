"""All kits of a consortium on one machine, for simulations and tests."""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from ringvet.consortium.authority import Authority
from ringvet.consortium.documents import save_document
from ringvet.consortium.founding import found_consortium
from ringvet.consortium.kits import CHARTER_FILE, PrivateKeys, write_kit
from ringvet.protocol.document import Document
from ringvet.protocol.identity import Role
from ringvet.protocol.rules import RingRules

OPERATOR_NAME = "ringvet-operator"
AUDITOR_NAME = "ringvet-auditor"

# Writing a kit mostly waits for fsync, and the file system commits concurrent calls together.
_WRITER_THREAD_COUNT = 32


@dataclass(frozen=True)
class LocalKits:
    """Kit directories, by member name where a role has several members."""

    banks: dict[str, Path]
    replicas: dict[str, Path]
    operator: Path
    auditor: Path
    authority_directory: Path

    @classmethod
    def locate(
        cls, directory: Path, bank_names: Sequence[str], replica_names: Sequence[str]
    ) -> Self:
        """Return the paths that provision_local_consortium uses, to resume a run."""
        return cls(
            banks={name: directory / "banks" / name / "kit" for name in bank_names},
            replicas={name: directory / "replicas" / name / "kit" for name in replica_names},
            operator=directory / "operator" / "kit",
            auditor=directory / "auditor" / "kit",
            authority_directory=directory / "operator" / "authority",
        )


def provision_local_consortium(
    directory: Path,
    bank_names: Sequence[str],
    replica_names: Sequence[str],
    rules: RingRules,
    settings: Document,
    seed: int,
    replica_hosts: Sequence[str] = (),
) -> LocalKits:
    """Enrol every member under directory, and write the charter there last.

    seed is public and initialises only the backbone. replica_hosts gives each replica's host if
    the kits will be copied to other machines.
    """
    kits = LocalKits.locate(directory, bank_names, replica_names)
    hosts = replica_hosts or ["127.0.0.1"] * len(replica_names)
    # Only the host enters a certificate. The caller configures the real ports.
    addresses = {
        name: f"{host}:{index + 1}"
        for index, (name, host) in enumerate(zip(replica_names, hosts, strict=True))
    }
    members = [
        *((name, Role.REPLICA, kits.replicas[name]) for name in replica_names),
        *((name, Role.BANK, kits.banks[name]) for name in bank_names),
        (OPERATOR_NAME, Role.OPERATOR, kits.operator),
        (AUDITOR_NAME, Role.AUDITOR, kits.auditor),
    ]
    keys = [PrivateKeys() for _ in members]
    requests = [
        member_keys.create_request(name, role, addresses[name] if role is Role.REPLICA else None)
        for member_keys, (name, role, _) in zip(keys, members, strict=True)
    ]
    authority = Authority.create()
    charter, grants = found_consortium(authority, requests, rules, settings.model_dump_json(), seed)
    with ThreadPoolExecutor(_WRITER_THREAD_COUNT) as executor:
        list(executor.map(write_kit, [path for _, _, path in members], keys, grants))
    authority.save(kits.authority_directory)
    save_document(charter, kits.authority_directory / CHARTER_FILE)
    save_document(charter, directory / CHARTER_FILE)
    return kits
