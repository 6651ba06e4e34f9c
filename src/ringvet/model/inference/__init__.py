"""Scoring in compiled code, without torch."""
