"""A flag that reaches a scorer while its state directory is read-only."""

import errno
from pathlib import Path

from ringvet.serving import flags
from ringvet.serving.following import follower
from ringvet.transport.pool import ClusterUnavailableError
from tests.known_issues.marks import BROKEN_PROMISE
from tests.unit.serving.test_following_server import (
    EXPERT_FLAGGED,
    FLAGGED_AUTHOR,
    list_expert_authors,
    server,  # noqa: F401
    stored_bank,  # noqa: F401
)


def fail_with_read_only_disk(*_arguments, **_options):
    raise OSError(errno.EROFS, "Read-only file system")


@BROKEN_PROMISE
def test_flag_survives_a_restart_after_the_repair_of_a_read_only_disk(server, monkeypatch):  # noqa: F811
    with monkeypatch.context() as patch:
        for module in (flags, follower):
            patch.setattr(module, "write_atomically", fail_with_read_only_disk)
        for name in ("touch", "unlink"):
            patch.setattr(Path, name, fail_with_read_only_disk)
        assert list_expert_authors(server.poll_ring(EXPERT_FLAGGED)) == ["a", "c"]

    server.restart()
    authors = list_expert_authors(server.poll_ring(ClusterUnavailableError("the ring is down")))

    assert FLAGGED_AUTHOR not in authors, "promise: a flagged expert does not score again"
