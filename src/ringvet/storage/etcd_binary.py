"""Locating the etcd server program."""

import os
import shutil
import sys
from pathlib import Path

from ringvet.errors import RingvetError

ETCD_VARIABLE = "RINGVET_ETCD"


def find_etcd() -> Path | None:
    """Search $RINGVET_ETCD if it is set; otherwise PATH, then the Python environment."""
    if configured := os.environ.get(ETCD_VARIABLE):
        found = shutil.which(configured)
    else:
        found = shutil.which("etcd") or shutil.which("etcd", path=Path(sys.prefix) / "bin")
    return Path(found).absolute() if found else None


def require_etcd() -> Path:
    path = find_etcd()
    if path is None:
        raise RingvetError(
            "more than one replica needs etcd 3.4.23 or later, and none was found. Install it "
            "(`apt-get install etcd-server`, or `make install` in a checkout, which needs no "
            f"root), or set {ETCD_VARIABLE} to its path."
        )
    return path
