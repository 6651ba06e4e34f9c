"""The server tier: coordinator, backbone trainer, replication and recovery."""
