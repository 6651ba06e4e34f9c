"""Ledger back ends, the object store and atomic files."""
