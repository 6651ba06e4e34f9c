"""`ringvet checkpoint`: list accepted checkpoints and flag poisoned ones."""

import json
from typing import Annotated

import typer

from ringvet.cli.member_options import (
    ConfigOption,
    JsonOption,
    ReasonOption,
    load_member_config,
    print_table,
    submit_action,
)

app = typer.Typer(help="List accepted checkpoints, and flag poisoned ones.", no_args_is_help=True)


@app.command("list")
def list_checkpoints(
    bank: Annotated[str | None, typer.Option(help="Only the turns of this bank.")] = None,
    limit: Annotated[int, typer.Option(min=1, help="Number of newest checkpoints to list.")] = 40,
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """List accepted checkpoints, oldest first."""
    from ringvet.consortium.connection import fetch_state
    from ringvet.consortium.status import get_checkpoint_status

    state = fetch_state(load_member_config(config))
    checkpoints = [
        item for item in state.checkpoints.values() if item.id and bank in (None, item.bank)
    ]
    statuses = [(item, get_checkpoint_status(state, item.id)) for item in checkpoints[-limit:]]
    if as_json:
        fields = {"id", "kind", "parent_id", "digest", "bank", "anomaly"}
        items = [item.model_dump(include=fields) | {"status": status} for item, status in statuses]
        print(json.dumps(items, indent=2))
        return
    rows = [
        [str(item.id), item.kind, item.bank or "-", f"{item.anomaly:.2f}", item.digest[:12], status]
        for item, status in statuses
    ]
    print_table(["ID", "KIND", "BANK", "ANOMALY", "DIGEST", "STATUS"], rows)


@app.command("flag")
def flag_checkpoint(
    checkpoint_id: Annotated[int, typer.Argument(metavar="ID", min=0)],
    reason: ReasonOption = "",
    config: ConfigOption = None,
) -> None:
    """Take a checkpoint out of the model. Later turns are replayed without it and vetted again."""
    from ringvet.protocol.commands import FlagCheckpoint

    confirmation = f"Checkpoint {checkpoint_id} is flagged, with the checkpoints built on it."
    submit_action(config, confirmation, FlagCheckpoint, checkpoint_id=checkpoint_id, reason=reason)
