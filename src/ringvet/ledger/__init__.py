"""The ledger back ends: etcd, SQLite and the entry log."""
