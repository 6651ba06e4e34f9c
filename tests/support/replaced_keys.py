"""Fixtures and helpers that test_replaced_keys.py shares with other tests."""

from datetime import timedelta

from ringvet.consortium.kits import PrivateKeys
from ringvet.protocol.commands import RotateKey
from ringvet.protocol.identity import Role
from tests.support.ring_driver import AUTHORITY, get_member


def issue_certificates(name, *key_numbers):
    """Return certificates with rising generations, all issued after the founder's expired."""
    founder = get_member(name)
    keys = {0: founder.keys} | {number: PrivateKeys() for number in key_numbers if number}
    role, first_generation = founder.identity.role, founder.identity.expiry_unix_seconds
    address = "localhost:1" if role is Role.REPLICA else None
    return [
        AUTHORITY.issue_certificate(
            keys[number].create_request(name, role, address), timedelta(1), generation
        )
        for generation, number in enumerate(key_numbers, first_generation)
    ]


def rotate_keys(ring, *certificates):
    for certificate in certificates:
        ring.append(ring.build_command(RotateKey(certificate=certificate)))
