"""Renews the expired certificates of a run, which holds its own authority and every kit."""

from ringvet.consortium.authority import Authority
from ringvet.consortium.expiry import has_expired
from ringvet.consortium.kits import PrivateKeys, load_charter, write_kit
from ringvet.consortium.membership import save_issued_certificate
from ringvet.simulation.cluster import LocalCluster
from ringvet.transport.credentials import Credentials


def renew_expired_kits(cluster: LocalCluster) -> None:
    """Call before the members start. The ledger records each renewal when its member connects."""
    kits, directory = cluster.kits, cluster.kits.authority_directory
    addresses = {replica.name: replica.address for replica in cluster.addresses}
    for kit in (*kits.replicas.values(), *kits.banks.values(), kits.operator, kits.auditor):
        if not kit.is_dir() or not has_expired(old := Credentials.load(kit).identity):
            continue
        authority, charter, keys = Authority.load(directory), load_charter(directory), PrivateKeys()
        address = addresses.get(old.name)
        request = keys.create_request(old.name, old.role, address, old.request_unix_microseconds)
        certificate = authority.issue_certificate(request, last_generation=old.generation)
        save_issued_certificate(directory, request, certificate)
        grant = authority.create_grant(request, certificate, cluster.addresses, charter)
        write_kit(kit, keys, grant)
