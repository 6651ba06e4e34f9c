"""`ringvet consortium`: found a consortium and control its ring."""

from datetime import timedelta
from pathlib import Path
from typing import Annotated

import typer

from ringvet.cli import amendments
from ringvet.cli.member_options import (
    DEFAULT_VALIDITY_DAYS,
    ConfigOption,
    ReasonOption,
    ValidityOption,
    print_table,
    submit_action,
)
from ringvet.cli.turn_kinds import TURN_KIND_DESCRIPTIONS, TurnKindName
from ringvet.errors import RingvetError

app = typer.Typer(
    help="Found a consortium, and pause, extend or amend its ring.", no_args_is_help=True
)
app.command("amend")(amendments.amend_charter)
app.command("settings")(amendments.show_settings)


@app.command("init")
def initialize_consortium(
    request_paths: Annotated[
        list[Path],
        typer.Argument(metavar="REQUEST...", exists=True, help="The founding members' requests."),
    ],
    schema: Annotated[Path, typer.Option(help="The columns that every bank's file has.")],
    rows_per_bank: Annotated[
        int, typer.Option(min=1, help="The mean row count of a bank, which sizes the turns.")
    ],
    turns: Annotated[
        TurnKindName | None,
        typer.Option(
            help="Required. "
            + " ".join(f"{kind}: {text}" for kind, text in TURN_KIND_DESCRIPTIONS.items())
        ),
    ] = None,
    laps: Annotated[
        int | None,
        typer.Option(min=0, help="Stop after this many laps. Default or 0: train continuously."),
    ] = None,
    model: Annotated[str, typer.Option(help="tiny, small, routed or full.")] = "small",
    settings: Annotated[
        Path | None, typer.Option(help="TOML file that overrides rules and learning settings.")
    ] = None,
    operator: Annotated[str, typer.Option(help="Name of the first operator: you.")] = "operator",
    valid_days: ValidityOption = DEFAULT_VALIDITY_DAYS,
) -> None:
    """Create the authority and the charter here, and a grant for each request."""
    if turns is None:
        lines = [f"--turns {kind}: {text}" for kind, text in TURN_KIND_DESCRIPTIONS.items()]
        raise RingvetError("pass " + "\nOr pass ".join(lines))

    from ringvet.consortium import membership
    from ringvet.consortium.documents import SigningRequest, load_document
    from ringvet.consortium.founding import validate_founders
    from ringvet.consortium.settings import (
        choose_default_settings,
        override_settings,
        validate_deployed_rules,
        validate_vote_size,
    )
    from ringvet.data.schema import load_schema
    from ringvet.protocol.identity import Role, compute_fingerprint

    requests = [load_document(SigningRequest, path) for path in request_paths]
    validate_founders(requests)
    row_counts = [rows_per_bank for request in requests if request.role is Role.BANK]
    learning, rules = choose_default_settings(load_schema(schema), model, row_counts, laps or None)
    learning = learning.model_copy(update={"turn_kind": turns})
    rules = rules.model_copy(update={"is_continuous": not laps})
    if settings:
        learning, rules = override_settings(learning, rules, settings)
        validate_deployed_rules(rules)
        validate_vote_size(rules, len(row_counts))
    charter = membership.initialize_consortium(
        Path(), operator, requests, rules, learning, timedelta(valid_days)
    )
    rows = [[item.role, item.name, item.compute_fingerprint()] for item in requests]
    print_table(["ROLE", "NAME", "REQUEST FINGERPRINT"], rows)
    length = f"{rules.lap_count} laps" + " and then continuous training" * rules.is_continuous
    print(f"\nFounded run {charter.run_id}: {len(row_counts)} banks, {length}, {turns} turns.")
    print(f"Root fingerprint: {compute_fingerprint(charter.root_certificate)}")
    print(f"Send each member its file in {membership.GRANT_DIRECTORY}/.")
    print("Back up authority/ and kit/, and keep them off the replicas' machines.")


@app.command("pause")
def pause_ring(reason: ReasonOption = "", config: ConfigOption = None) -> None:
    """Let the open attempt finish, and start no other."""
    from ringvet.protocol.commands import PauseRing

    submit_action(config, "The ring pauses after the open attempt.", PauseRing, reason=reason)


@app.command("resume")
def resume_ring(config: ConfigOption = None) -> None:
    """End a pause, whether an operator or the circuit breaker began it."""
    from ringvet.protocol.commands import ResumeRing

    submit_action(config, "The ring is resumed.", ResumeRing)


@app.command("upgrade")
def upgrade_ledger(config: ConfigOption = None) -> None:
    """Switch the ledger to this release's version, once every replica and bank runs it."""
    from ringvet.cli.member_options import load_member_config
    from ringvet.consortium import upgrade

    print(upgrade.upgrade_ledger(load_member_config(config)))


@app.command("set-laps")
def set_lap_count(
    laps: Annotated[int, typer.Argument(min=0, help="Total laps; 0 to train continuously.")],
    config: ConfigOption = None,
) -> None:
    """Change the number of laps. A completed run continues if the number grows."""
    from ringvet.protocol.commands import SetLapCount

    confirmation = (
        f"The run ends with lap {laps}. Later turns are trained only to repair a refused release."
        if laps
        else "The ring finishes its laps, and then trains whenever a bank has new rows or labels."
    )
    submit_action(config, confirmation, SetLapCount, lap_count=laps or None, is_continuous=not laps)
