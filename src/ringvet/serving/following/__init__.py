"""Keeps a scorer on the newest unflagged model. See docs/scoring.md."""
