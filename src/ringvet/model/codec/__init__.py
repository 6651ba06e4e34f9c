"""The encoding of deltas."""
