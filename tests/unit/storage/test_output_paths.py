"""Commands whose --output is a symbolic link, a named pipe or a file descriptor."""

import os
from pathlib import Path

import pytest

from ringvet.storage.files import NotRegularFileError, write_atomically
from tests.support.scoring_paths import VERSION_1_EXPORT, run_command

PREDICT = ("predict", VERSION_1_EXPORT, VERSION_1_EXPORT / "rows.csv")
for_each_command = pytest.mark.parametrize(
    "command", [PREDICT, ("report", VERSION_1_EXPORT / "ledger.jsonl")], ids=lambda item: item[0]
)


@for_each_command
@pytest.mark.parametrize("target_exists", [True, False])
def test_output_reaches_the_target_of_symbolic_links(tmp_path, command, target_exists):
    target = tmp_path / "shared" / "target"
    target.parent.mkdir()
    if target_exists:
        target.write_text("stale")
    (tmp_path / "shared" / "latest").symlink_to("target")
    (tmp_path / "link").symlink_to("shared/latest")

    run_command(*command, "--output", tmp_path / "link")
    run_command(*command, "--output", tmp_path / "expected")

    assert (tmp_path / "link").resolve() == target
    # Two reports differ in their nonce.
    assert target.stat().st_size == (tmp_path / "expected").stat().st_size
    assert Path(f"{target}.model.json").exists() == (command == PREDICT)


@for_each_command
def test_named_pipe_is_refused_and_kept(tmp_path, command):
    os.mkfifo(tmp_path / "pipe")

    with pytest.raises(NotRegularFileError, match="Name a regular file"):
        run_command(*command, "--output", tmp_path / "pipe")

    assert [path.is_fifo() for path in tmp_path.iterdir()] == [True]


@for_each_command
def test_file_descriptor_of_a_regular_file_is_refused_and_its_content_is_kept(tmp_path, command):
    (tmp_path / "log").write_text("earlier output")
    with (tmp_path / "log").open("a") as file:
        (tmp_path / "stdout").symlink_to(f"/proc/self/fd/{file.fileno()}")

        with pytest.raises(NotRegularFileError, match="file descriptor"):
            run_command(*command, "--output", tmp_path / "stdout")

    assert (tmp_path / "stdout").is_symlink()
    assert (tmp_path / "log").read_text() == "earlier output"


def test_cycle_of_symbolic_links_is_an_error(tmp_path):
    (tmp_path / "link").symlink_to("link")

    with pytest.raises(OSError, match="symbolic links"):
        write_atomically(tmp_path / "link", b"")
