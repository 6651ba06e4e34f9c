"""Records what the processes of a run did, and checks the record against the promises.

The checker reads raw JSON and imports nothing from ringvet.protocol, so that a mistake in the ring
state fold or in the vote rule cannot hide itself. See benchmarks/README.md.
"""
