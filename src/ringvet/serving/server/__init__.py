"""The scoring server. See docs/scoring.md."""
