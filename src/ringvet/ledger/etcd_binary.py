"""Locating the etcd server program, and checking its version."""

import os
import platform
import re
import shutil
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple, Self

from ringvet.errors import RingvetError

ETCD_VARIABLE = "RINGVET_ETCD"
VERSION_TIMEOUT_SECONDS = 20.0
MIN_PATCH_BY_RELEASE = {(3, 4): 23, (3, 5): 6}
"""Admission reads the WAL, so a release is added only once the tests have passed on it."""
SUPPORTED_VERSIONS = "3.4 from 3.4.23, or 3.5 from 3.5.6"
_INSTALL_HINT = (
    "Install it (`apt-get install etcd-server` on Debian 12 or Ubuntu 24.04 and later, or "
    f"`make install` in a checkout, which needs no root), or set {ETCD_VARIABLE} to its path."
)


class EtcdVersionError(RingvetError):
    """The etcd program is unsupported, or older than its data or its cluster."""


class EtcdVersion(NamedTuple):
    major: int
    minor: int
    patch: int

    @classmethod
    def parse(cls, text: str) -> Self | None:
        match = re.match(r"(\d+)\.(\d+)\.(\d+)", text)
        return cls(*map(int, match.groups())) if match else None

    @property
    def release(self) -> tuple[int, int]:
        return self.major, self.minor

    def __str__(self) -> str:
        return f"{self.major}.{self.minor}.{self.patch}"


class EtcdProgram(NamedTuple):
    path: Path
    version: EtcdVersion

    def __str__(self) -> str:
        return f"{self.path} (etcd {self.version})"


def build_environment() -> dict[str, str]:
    """Return etcd's environment, without the ETCD_ variables, which it would read as flags."""
    environment = {key: value for key, value in os.environ.items() if key[:5] != "ETCD_"}
    environment |= {"NO_PROXY": "*", "no_proxy": "*", "GOMAXPROCS": "4"}
    if platform.machine() in ("aarch64", "arm64"):
        environment["ETCD_UNSUPPORTED_ARCH"] = "arm64"
    return environment


def find_etcd() -> Path | None:
    """Search $RINGVET_ETCD if it is set; otherwise PATH, then the Python environment."""
    if configured := os.environ.get(ETCD_VARIABLE):
        found = shutil.which(configured)
    else:
        found = shutil.which("etcd") or shutil.which("etcd", path=Path(sys.prefix) / "bin")
    return Path(found).absolute() if found else None


def _read_supported_version(path: Path) -> EtcdVersion:
    """Return the version of the etcd at path, or raise EtcdVersionError."""
    requirement = f"More than one replica needs etcd {SUPPORTED_VERSIONS}. {_INSTALL_HINT}"
    try:
        output = subprocess.run(
            [path, "--version"],
            env=build_environment(),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            timeout=VERSION_TIMEOUT_SECONDS,
            check=False,
        ).stdout.decode(errors="replace")
    except (OSError, subprocess.TimeoutExpired) as error:
        raise EtcdVersionError(f"cannot run {path}: {error}. {requirement}") from error
    version = EtcdVersion.parse(output.partition("etcd Version: ")[2])
    if version is None:
        raise EtcdVersionError(
            f"`{path} --version` printed no etcd version: {output[:200]!r}. {requirement}"
        )
    if version.patch < MIN_PATCH_BY_RELEASE.get(version.release, sys.maxsize):
        raise EtcdVersionError(f"{path} is etcd {version}, which is unsupported. {requirement}")
    return version


def require_etcd() -> EtcdProgram:
    """Raise RingvetError if etcd is missing or unsupported."""
    path = find_etcd()
    if path is None:
        raise RingvetError(
            f"more than one replica needs etcd {SUPPORTED_VERSIONS}, and none was found. "
            f"{_INSTALL_HINT}"
        )
    return EtcdProgram(path, _read_supported_version(path))
