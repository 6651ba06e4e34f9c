"""Errors raised for schemas and data files."""

from ringvet.errors import RingvetError


class SchemaError(RingvetError):
    """A schema is invalid, or does not contain a requested column."""


class DataError(RingvetError):
    """A data file cannot be read unambiguously."""
