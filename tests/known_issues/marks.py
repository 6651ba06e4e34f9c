"""The mark of a test that shows an entry of docs/known-issues.md."""

import pytest

BROKEN_PROMISE = pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^promise: "),
    reason="docs/known-issues.md",
)
"""Expects only an assertion whose message starts with "promise: ", so a set-up failure fails."""
