"""Fixtures and helpers that test_bank_end_layer_versions.py shares with other tests."""

import errno
import os
from functools import partial


def deny_listing(monkeypatch, directory):
    """File modes would not stop a test that runs as root."""

    def list_unless_denied(list_entries, path="."):
        if path in (directory, str(directory)):
            raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), str(path))
        return list_entries(path)

    for name in ("listdir", "scandir"):
        monkeypatch.setattr(os, name, partial(list_unless_denied, getattr(os, name)))
