"""Extracts the directories that version 1 wrote. See tests/stored/README.md."""

import re
import tarfile
from pathlib import Path

import polars as pl
import pytest

from ringvet.simulation.cluster import find_free_address

ARCHIVE_DIRECTORY = Path(__file__).parent / "stored" / "version-1" / "archives"
STORED_DIRECTORY = "/srv/ringvet"
"""The prefix of the absolute paths in the archived configuration files."""
NEGATIVE_AMOUNT_INDEX = 1


def extract_archive(name, output_directory):
    """Extract name and the inputs that it was trained on, and return the directory of name."""
    for archive_name in ("inputs", name):
        with tarfile.open(ARCHIVE_DIRECTORY / f"{archive_name}.tar.xz") as archive:
            archive.extractall(output_directory, filter="tar")
    for path in output_directory.rglob("*.toml"):
        path.write_text(path.read_text().replace(STORED_DIRECTORY, str(output_directory)))
    return output_directory / name


def assign_free_ports(directory):
    """Move a single replica to a free port, with the two etcd ports that follow it."""
    (replica_path,) = directory.rglob("replica.toml")
    old_port = int(re.search(r'^bind_address = ".*:(\d+)"', replica_path.read_text(), re.M)[1])
    offset = int(find_free_address().rpartition(":")[2]) - old_port
    for path in directory.rglob("*.toml"):
        pattern = r"(?<=127\.0\.0\.1:)\d+"
        path.write_text(re.sub(pattern, lambda port: str(int(port[0]) + offset), path.read_text()))


def read_scores(path, column="fraud_score"):
    return pl.read_csv(path)[column].to_list()


def assert_same_scores(actual_path, expected_path, column="fraud_score"):
    """The tolerance covers rounding on other processors."""
    actual, expected = read_scores(actual_path, column), read_scores(expected_path)
    if column == "backbone_score":
        # A calibrated model also reads this row's amount as 0, and keeps the higher score.
        assert actual.pop(NEGATIVE_AMOUNT_INDEX) >= expected.pop(NEGATIVE_AMOUNT_INDEX) * (1 - 1e-3)
    assert actual == pytest.approx(expected, rel=1e-3)
