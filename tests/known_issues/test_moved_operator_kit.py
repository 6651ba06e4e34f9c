"""An operator's kit moves to another parent directory. See journal/moved-operator-kit.md."""

from ringvet.consortium.acknowledged_commands import load_entries, store_entry
from ringvet.consortium.config import ClientConfig, ReplicaAddress, load_config, save_config
from ringvet.protocol.commands import FlagCheckpoint
from tests.known_issues.marks import BROKEN_PROMISE
from tests.ledger_cluster import run_in_event_loop
from tests.ring_driver import RingDriver
from tests.unit.test_recovery_losses import create_client


@BROKEN_PROMISE
@run_in_event_loop
async def test_stored_commands_are_found_after_kit_directory_changes(tmp_path):
    config_path, kit_directory = tmp_path / "operator.toml", tmp_path / "kit"
    replicas = (ReplicaAddress(name="replica-0", address="127.0.0.1:1"),)
    kit_directory.mkdir()
    save_config(ClientConfig(kit_directory=kit_directory, replicas=replicas), config_path)
    ring = RingDriver(5)
    flag = FlagCheckpoint(checkpoint_id=ring.accept_attempts()[0])
    ring.append(ring.build_command(flag))
    await store_entry(load_config(config_path), create_client(ring), flag)
    assert load_entries(load_config(config_path)) == ring.entries[-1:]

    (tmp_path / "secrets").mkdir()
    kit_directory = kit_directory.rename(tmp_path / "secrets/kit")
    save_config(ClientConfig(kit_directory=kit_directory, replicas=replicas), config_path)

    entries = load_entries(load_config(config_path))
    assert entries == ring.entries[-1:], "promise: an operator's next call exposes a lost command"
