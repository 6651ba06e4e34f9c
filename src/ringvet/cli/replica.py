"""`ringvet replica`: run a replica, and back up, restore or replace its state."""

from pathlib import Path
from typing import TYPE_CHECKING

import typer

from ringvet.cli.member_options import ConfigOption, silence_logs

if TYPE_CHECKING:
    from ringvet.consortium.config import ReplicaConfig

app = typer.Typer(help="Run a replica, and back up or restore its state.", no_args_is_help=True)


def load_config(path: Path | None) -> "ReplicaConfig":
    from ringvet.consortium.config import find_config_path, load_replica_config
    from ringvet.protocol.identity import Role

    silence_logs()
    return load_replica_config(find_config_path(path, Role.REPLICA))


@app.command("run")
def run_replica(config: ConfigOption = None) -> None:
    """Serve the ring until SIGTERM or Ctrl-C. Logs JSON lines to standard error."""
    replica_config = load_config(config)
    from ringvet.consortium.service import run_service
    from ringvet.replica import service

    run_service(replica_config, service.run_replica)
