"""Seeded fault injection into a local cluster. See docs/fault-testing.md."""
