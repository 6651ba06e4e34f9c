"""Members move to a release with a later ledger version one at a time, while the ring runs."""

from functools import partial
from pathlib import Path

import pytest

from ringvet.bench.history.recorder import wrap_attribute
from ringvet.consortium.upgrade import upgrade_ledger
from ringvet.errors import RingvetError
from ringvet.protocol import records
from ringvet.protocol.state import RingState
from ringvet.protocol.status import ReplicaStatus
from ringvet.replica.recovery.admission import PeerStatus
from tests.support import live_cluster as live
from tests.support.commands import wait_until

VERSION = records.LEDGER_VERSION


def emulate_next_release(directory: Path, role: str, name: str) -> None:
    """If directory has a file called name, support one more version and report one more field."""
    if not (directory / name).exists():
        return
    records.LEDGER_VERSION = VERSION + 1
    for document_type in (ReplicaStatus, PeerStatus):
        wrap_attribute(document_type, "model_dump")(
            lambda original, *arguments, **options: original(*arguments, **options) | {"added": 1}
        )
    wrap_attribute(RingState, "model_dump_json")(
        lambda original, *arguments: '{"added":0,' + original(*arguments)[1:]
    )


def test_ring_trains_with_mixed_releases_and_upgrades_once_all_are_new(tmp_path, monkeypatch):
    (upgraded := tmp_path / "upgraded").mkdir()
    initializer = partial(emulate_next_release, upgraded)
    cluster = live.create_cluster(tmp_path, 3, 1, "none", process_initializer=initializer)

    def upgrade_member(name):
        (upgraded / name).touch()
        cluster.kill(name)
        live.wait_for(cluster, "healthy")

    def is_awaiting(names):
        with pytest.raises(RingvetError, match="the ledger stays at version") as error:
            upgrade_ledger(cluster.operator_config)
        return f": {', '.join(names)}. Upgrade" in str(error.value)

    with cluster:
        live.wait_for(cluster, "complete")
        assert f"has version {VERSION}" in live.run_as_operator(cluster, "consortium", "upgrade")
        for name in ("replica-0", "replica-1", "bank-000"):
            upgrade_member(name)
        live.wait_for(cluster, "connected")
        assert live.train_lap(cluster) == set(cluster.bank_configs)

        monkeypatch.setattr(records, "LEDGER_VERSION", VERSION + 1)
        wait_until(lambda: is_awaiting(["replica-2", "bank-001", "bank-002"]))
        for name in ("replica-2", "bank-001"):
            upgrade_member(name)
        wait_until(lambda: is_awaiting(["bank-002"]))
        assert live.get_state(cluster).version == VERSION

        live.run_as_operator(cluster, "member", "suspend", "bank-002")
        live.run_as_operator(cluster, "consortium", "upgrade")
        assert live.get_state(cluster).version == VERSION + 1
        assert live.train_lap(cluster) == {"bank-000", "bank-001"}

        live.run_as_operator(cluster, "member", "resume", "bank-002")
        log_path = cluster.children["bank-002"].log_path
        wait_until(lambda: "Install the ringvet release" in log_path.read_text())
        upgrade_member("bank-002")
        live.wait_for(cluster, "connected")
        assert live.train_lap(cluster) == set(cluster.bank_configs)

        (upgraded / "replica-2").unlink()
        cluster.kill("replica-2")
        log_path = cluster.children["replica-2"].log_path
        wait_until(lambda: "needs a newer ringvet release" in log_path.read_text())
