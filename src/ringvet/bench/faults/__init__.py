"""Seeded fault injection into a local cluster. See benchmarks/README.md."""
