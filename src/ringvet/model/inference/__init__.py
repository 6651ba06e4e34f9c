"""Scoring in compiled code, without torch (journal/compiled-scoring.md)."""
