"""Commands that score with an export, before and after the ring flags its parts."""

import signal
from types import SimpleNamespace

import psutil
import pytest

from ringvet.consortium.connection import call_ring
from ringvet.model.export import load_manifest
from ringvet.serving import flags
from ringvet.serving.flags import FlaggedModelError
from ringvet.transport.client import ClusterUnavailableError
from ringvet.transport.pool import PermissionDeniedError
from tests.support.live_cluster import (
    create_cluster,
    run_as_bank,
    run_as_operator,
    run_command,
    wait_for,
)

BANK = "bank-000"


def test_export_is_refused_once_its_release_or_expert_is_flagged(tmp_path, monkeypatch):
    model, scores = tmp_path / "model", tmp_path / "scores.csv"

    def predict(*options):
        return run_command("predict", model, tmp_path / "test.csv", "--output", scores, *options)

    with create_cluster(tmp_path, 4, 2) as cluster:
        wait_for(cluster, "complete")
        wait_for(cluster, "experts")
        run_as_bank(cluster, BANK, "export", "--output", model)
        manifest = load_manifest(model)
        release_id = manifest.release["checkpoint_id"]
        author = next(name for name in manifest.expert_digests if name != BANK)
        assert "not checked for later flags" in predict()
        monkeypatch.chdir(cluster.kits.banks[BANK].parent)
        assert "No part is flagged" in predict()

        paused_replica = psutil.Process(cluster.get_pid("replica-0"))
        paused_replica.send_signal(signal.SIGSTOP)
        assert "No part of" in run_command("model", "check", model)
        paused_replica.send_signal(signal.SIGCONT)

        run_as_operator(cluster, "checkpoint", "flag", release_id)
        scores.unlink()
        with pytest.raises(FlaggedModelError, match=f"release {release_id} is flagged"):
            predict()
        assert not scores.exists()

        run_as_operator(cluster, "checkpoint", "flag", "--bank", author)
        with pytest.raises(FlaggedModelError, match=f"the expert of '{author}' is flagged"):
            run_command("model", "check", model)

        suspended_path = cluster.kits.banks[author].with_name("bank.toml")
        with pytest.raises(FlaggedModelError, match=f"the expert of '{author}' is flagged"):
            run_command("model", "check", model, "--config", suspended_path)
        run_as_operator(cluster, "member", "remove", author, "--yes")
        with pytest.raises(PermissionDeniedError):
            call_ring(cluster.bank_configs[author], lambda client: client.get_model_status([]))

        config, later_entry = cluster.bank_configs[BANK], SimpleNamespace(epoch=0, index=10**6)
        with monkeypatch.context() as patches:
            patches.setattr(flags, "load_witness", lambda _: later_entry)
            with pytest.raises(ClusterUnavailableError, match="may lack a flag"):
                position = flags.load_witnessed_position(config)
                call_ring(config, lambda client: flags.fetch_model_status(client, [], position))

        parts = flags.get_shared_parts(manifest.release | {"run_id": "pilot", "digest": "0"}, {})
        check = flags.check_models(config, [parts])
        assert not check.flagged_parts and "from run 'pilot'" in check.failure

    monkeypatch.setattr(flags, "CHECK_TIMEOUT_SECONDS", 0.1)
    with pytest.raises(FlaggedModelError, match=f"release {release_id} is flagged"):
        predict()
    assert "not checked for later flags" in predict("--offline")
    for path in (config.state_directory / flags.FLAG_DIRECTORY).iterdir():
        path.unlink()
    assert "is not checked for new flags: no replica answered" in predict()
    with pytest.raises(ClusterUnavailableError, match="cannot be checked"):
        run_command("model", "check", model)
