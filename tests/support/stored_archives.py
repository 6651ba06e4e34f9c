"""Extracts the directories that version 1 wrote. See tests/stored/README.md."""

import re
import tarfile
from pathlib import Path

import polars as pl
import pytest

from ringvet.simulation.cluster import find_free_address

ARCHIVE_DIRECTORY = Path(__file__).parents[1] / "stored" / "version-1" / "archives"
STORED_DIRECTORY = "/srv/ringvet"
"""The prefix of the absolute paths in the archived configuration files."""
NEGATIVE_AMOUNT_INDEX = 1
SCORE_TOLERANCE = 1e-3
"""Relative. It covers rounding on other processors."""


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


def assert_same_scores(actual_path, expected_path):
    expected = read_scores(expected_path)
    assert read_scores(actual_path) == pytest.approx(expected, rel=SCORE_TOLERANCE)


def append_clamped_row(input_path):
    """Return a copy of the CSV file that ends with its row of negative amount, clamped to 0."""
    lines = input_path.read_bytes().splitlines(keepends=True)
    clamped_line, match_count = re.subn(rb"-35[.,]50?", b"0", lines[1 + NEGATIVE_AMOUNT_INDEX])
    assert match_count == 1
    (output_path := input_path.with_stem("clamped")).write_bytes(b"".join([*lines, clamped_line]))
    return output_path


def assert_same_backbone_scores(actual_path, expected_path):
    """actual_path holds a calibrated model's scores of the result of append_clamped_row."""
    *actual, clamped_score = read_scores(actual_path, "backbone_score")
    expected = read_scores(expected_path)
    assert clamped_score != pytest.approx(expected[NEGATIVE_AMOUNT_INDEX], rel=SCORE_TOLERANCE)
    expected[NEGATIVE_AMOUNT_INDEX] = max(expected[NEGATIVE_AMOUNT_INDEX], clamped_score)
    assert actual == pytest.approx(expected, rel=SCORE_TOLERANCE)
