"""`ringvet checkpoint`: list accepted checkpoints, flag poisoned ones, reset the reference."""

import json
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from ringvet.cli.member_options import (
    ConfigOption,
    DryRunOption,
    JsonOption,
    ReasonOption,
    load_member_config,
    print_table,
    submit_action,
)

if TYPE_CHECKING:
    from ringvet.protocol.state import Checkpoint, RingState
    from ringvet.transport.client import RingClient

app = typer.Typer(help="List accepted checkpoints, and flag poisoned ones.", no_args_is_help=True)


async def fetch_archived_state(client: "RingClient") -> "RingState":
    """Return the state with its archive, which only a fold of the whole ledger has."""
    from ringvet.protocol.ledger import fold_entry, fold_ledger

    state = fold_ledger(await client.read_entries(0, 1))
    async for entry in client.iterate_entries(state.length):
        fold_entry(state, entry)
    return state


def format_row(item: "Checkpoint", status: str) -> list[str]:
    bank, lap = item.bank or "-", str(item.slot.lap) if item.slot else "-"
    return [str(item.id), item.kind, bank, lap, f"{item.anomaly:.2f}", item.digest[:12], status]


@app.command("list")
def list_checkpoints(
    bank: Annotated[str | None, typer.Option(help="Only the turns of this bank.")] = None,
    limit: Annotated[int, typer.Option(min=1, help="Number of newest checkpoints to list.")] = 40,
    show_all: Annotated[
        bool, typer.Option("--all", help="List every checkpoint. Reads the whole ledger.")
    ] = False,
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """List accepted checkpoints, oldest first."""
    from ringvet.consortium.connection import call_ring, fetch_state
    from ringvet.protocol.listing import get_checkpoint_statuses

    member_config = load_member_config(config)
    state = (
        call_ring(member_config, fetch_archived_state) if show_all else fetch_state(member_config)
    )
    if bank is not None and bank not in state.members:
        raise typer.BadParameter(f"{bank!r} is not a member; `ringvet member list` shows the names")
    statuses = get_checkpoint_statuses(state)
    matching = [
        item
        for item in map(state.get_checkpoint, statuses)
        if item.id and bank in (None, item.bank)
    ]
    shown = matching if show_all else matching[-limit:]
    if as_json:
        fields = {"id", "kind", "parent_id", "digest", "bank", "anomaly"}
        items = [
            item.model_dump(include=fields)
            | {"lap": item.slot and item.slot.lap, "status": statuses[item.id]}
            for item in shown
        ]
        print(json.dumps(items, indent=2))
    else:
        rows = [format_row(item, statuses[item.id]) for item in shown]
        print_table(["ID", "KIND", "BANK", "LAP", "ANOMALY", "DIGEST", "STATUS"], rows)
    omissions = {
        f"beyond --limit {limit}": len(matching) - len(shown),
        "of all banks in the archive": state.archived_count - len(state.archive),
    }
    if omitted := [f"{count:,} {cause}" for cause, count in omissions.items() if count]:
        message = f"Older checkpoints are not listed: {' and '.join(omitted)}. --all lists them."
        typer.echo(message, err=True)


def print_rollback(config_path: Path | None) -> None:
    """Print the lines of `ringvet status` that a flag changes. The flag holds without them."""
    from ringvet.cli.status import describe_progress
    from ringvet.consortium.connection import fetch_state
    from ringvet.consortium.status import summarize_progress
    from ringvet.transport.client import ClusterUnavailableError

    with suppress(ClusterUnavailableError):
        state = fetch_state(load_member_config(config_path))
        lines = dict(describe_progress(summarize_progress(state)))
        print_table(
            ["Rollback", lines.get("Rollback", "no turn is left to train again")],
            [[label, lines[label]] for label in ("Tip", "Release")],
        )


@app.command("flag")
def flag_checkpoint(
    checkpoint_id: Annotated[
        int | None, typer.Argument(metavar="[ID]", min=0, help="A turn or a release, of any age.")
    ] = None,
    banks: Annotated[
        list[str] | None,
        typer.Option(
            "--bank", help="Flag this bank's turns and expert, and suspend it. Repeatable."
        ),
    ] = None,
    reason: ReasonOption = "",
    dry_run: DryRunOption = False,
    config: ConfigOption = None,
) -> None:
    """Take a checkpoint or a bank out of the model. The turns after it are trained again."""
    from ringvet.protocol.commands import FlagBanks, FlagCheckpoint

    if (checkpoint_id is None) == (not banks):
        raise typer.BadParameter("give either a checkpoint's ID or --bank")
    if banks:
        confirmation = (
            f"Every turn of {', '.join(banks)} is flagged, with the checkpoints built on them. A "
            "flagged bank loses its expert, and takes no turn until `ringvet member resume`."
        )
        submit_action(
            config,
            confirmation,
            FlagBanks,
            is_dry_run=dry_run,
            names=sorted(set(banks)),
            reason=reason,
        )
    else:
        confirmation = f"Checkpoint {checkpoint_id} is flagged, with the checkpoints built on it."
        submit_action(
            config,
            confirmation,
            FlagCheckpoint,
            is_dry_run=dry_run,
            checkpoint_id=checkpoint_id,
            reason=reason,
        )
    if not dry_run:
        print_rollback(config)


@app.command("reset-reference")
def reset_reference(reason: ReasonOption = "", config: ConfigOption = None) -> None:
    """Let the next release be worse than the earlier ones, and resume a paused ring."""
    from ringvet.protocol.commands import ResetReference

    submit_action(
        config,
        "The next release is not compared with earlier ones, and becomes the reference.",
        ResetReference,
        repeat_confirmation=(
            "This reset is already recorded, and no release is being refused, so nothing changed. "
            "To reset the reference again, give another --reason."
        ),
        reason=reason,
    )
