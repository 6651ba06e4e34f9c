"""The mark of a test that shows an entry of the README's known issues."""

import pytest

BROKEN_PROMISE = pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^promise: "),
    reason="README.md, Known issues",
)
"""Expects only an assertion whose message starts with "promise: ", so a set-up failure fails."""
