"""An operator's stored commands are found, or their absence is an error."""

import asyncio
from pathlib import Path

import pytest

from ringvet.consortium import acknowledged_commands
from ringvet.consortium.acknowledged_commands import import_commands, load_entries, store_entry
from ringvet.consortium.config import ConfigError, load_config, save_config
from ringvet.protocol.commands import FlagCheckpoint
from tests.support.consortium_enrolment import (
    initialize_consortium,
    make_requests,  # noqa: F401  (an autouse fixture)
)
from tests.support.recovery_losses import create_client
from tests.support.ring_driver import RingDriver

CONFIG_PATH = Path("operator/operator.toml")


@pytest.fixture
def ring():
    """Return a ring whose last entry is a flag that the operator has stored."""
    initialize_consortium()
    ring = RingDriver(5)
    flag = FlagCheckpoint(checkpoint_id=ring.accept_attempts()[0])
    ring.append(ring.build_command(flag))
    asyncio.run(store_entry(load_config(CONFIG_PATH), create_client(ring), flag))
    return ring


def update_config(**fields):
    save_config(load_config(CONFIG_PATH).model_copy(update=fields), CONFIG_PATH)


def move_kit():
    Path("secrets").mkdir()
    update_config(kit_directory=Path("operator/kit").rename("secrets/kit").absolute())


def test_stored_commands_are_found_after_kit_directory_changes(ring):
    move_kit()

    assert load_entries(load_config(CONFIG_PATH)) == ring.entries[-1:]


def test_missing_command_directory_is_an_error(ring):
    Path("operator/acknowledged-commands").rename("moved")

    with pytest.raises(ConfigError, match="acknowledged-commands does not exist"):
        load_entries(load_config(CONFIG_PATH))
    update_config(command_directory=Path("moved").absolute())
    assert load_entries(load_config(CONFIG_PATH)) == ring.entries[-1:]


def test_moved_kit_is_an_error_if_the_configuration_names_no_directory(ring):
    update_config(command_directory=None)
    assert load_entries(load_config(CONFIG_PATH)) == ring.entries[-1:]
    move_kit()

    with pytest.raises(ConfigError, match="Set command_directory"):
        load_entries(load_config(CONFIG_PATH))


def test_imported_command_equals_a_stored_one(ring):
    config = load_config(CONFIG_PATH)
    other_config = config.model_copy(update={"command_directory": Path("imported")})

    asyncio.run(import_commands(other_config, ring.entries))

    (command,) = acknowledged_commands.load_commands(config)
    assert acknowledged_commands.load_commands(other_config) == [command]
