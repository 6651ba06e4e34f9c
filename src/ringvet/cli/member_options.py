"""Options and helpers that the commands of deployed members share."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

if TYPE_CHECKING:
    from ringvet.consortium.config import ClientConfig
    from ringvet.protocol.commands import Action
    from ringvet.protocol.identity import Role

ConfigOption = Annotated[
    Path | None,
    typer.Option(
        "--config",
        "-c",
        envvar="RINGVET_CONFIG",
        help="The member's TOML file. Default: the one that enrolment wrote in this directory.",
    ),
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON instead of text.")]
YesOption = Annotated[bool, typer.Option("--yes", "-y", help="Do not ask for confirmation.")]
ValidityOption = Annotated[
    int, typer.Option("--valid-days", min=1, max=7000, help="Lifetime of the certificates.")
]
ReasonOption = Annotated[str, typer.Option(help="Recorded in the ledger, which all members read.")]
DryRunOption = Annotated[
    bool, typer.Option("--dry-run", help="Say what it would undo, and change nothing.")
]
DEFAULT_VALIDITY_DAYS = 730


def load_member_config(path: Path | None) -> "ClientConfig":
    from ringvet.consortium.config import find_config_path, load_config

    return load_config(find_config_path(path))


def list_member_inputs(config_path: Path | None, *roles: "Role") -> list[Path]:
    """Return the member's files that may have any name: its configuration and a bank's data."""
    from ringvet.consortium.config import BankConfig, find_config_path, load_config

    config = load_config(path := find_config_path(config_path, *roles))
    return [path, config.data_path] if isinstance(config, BankConfig) else [path]


def submit_action(
    config_path: Path | None,
    confirmation: str,
    action_type: "type[Action]",
    *,
    repeat_confirmation: str | None = None,
    is_dry_run: bool = False,
    **fields: object,
) -> None:
    """Print confirmation, or any repeat_confirmation if the ledger already held the action.

    With is_dry_run, only print what the action would roll back.
    """
    from pydantic import ValidationError

    from ringvet.consortium.config import describe_validation_error
    from ringvet.consortium.connection import call_ring, submit_command

    try:
        action = action_type.model_validate(fields)
    except ValidationError as error:
        raise typer.BadParameter(describe_validation_error(error)) from error
    config = load_member_config(config_path)
    if is_dry_run:
        preview = call_ring(config, lambda client: client.preview_rollback(action))
        print_table(["Dry run", "nothing was changed"], [*map(list, preview.describe())])
        return
    is_new = submit_command(config, action)
    print(confirmation if is_new else repeat_confirmation or confirmation)


def print_table(headers: list[str], rows: list[list[str]]) -> None:
    from rich.cells import cell_len, set_cell_size

    widths = [max(map(cell_len, column)) for column in zip(headers, *rows, strict=True)]
    for row in (headers, *rows):
        print("  ".join(map(set_cell_size, row, widths)).rstrip())
