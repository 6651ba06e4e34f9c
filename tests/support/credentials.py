"""Credentials for a client that opens no TLS connection."""

from unittest.mock import Mock

from ringvet.protocol.replica_set import ReplicaSet


def create_mock_credentials():
    return Mock(roster=Mock(replica_set=ReplicaSet()))
