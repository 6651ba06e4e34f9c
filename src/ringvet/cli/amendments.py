"""`ringvet consortium amend` and `settings`, and `ringvet bank consent`."""

import tomllib
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from ringvet.cli.member_options import ConfigOption, YesOption, load_member_config, print_table
from ringvet.cli.turn_kinds import TURN_KIND_DESCRIPTIONS
from ringvet.errors import RingvetError

if TYPE_CHECKING:
    from ringvet.protocol.state import RingState

_CONSENT_NOTES = {
    "none": "It needs no consent.",
    "each": "Each bank keeps its own values, and reads an added column as missing, until it runs "
    "`ringvet bank consent`.",
    "all": "It takes effect once every active bank has run `ringvet bank consent`.",
}
_ADDED_COLUMN_WARNING = (
    "Warning: in split turns, the leader can read an added column's value in each training row. "
    "The secret rotation that partly hides the other columns does not cover added ones."
)


def parse_assignments(assignments: list[str]) -> dict[str, Any]:
    """A value is read as in a TOML file, or else as text."""
    values = {}
    for assignment in assignments:
        key, separator, text = (item.strip() for item in assignment.partition("="))
        if not (key and separator and text) or key in values:
            problem = "repeats a key" if key in values else "is not KEY=VALUE"
            raise typer.BadParameter(f"{assignment!r} {problem}", param_hint="--set")
        try:
            values[key] = tomllib.loads(f"value = {text}")["value"]
        except tomllib.TOMLDecodeError:
            values[key] = text
    return values


def print_amendment_status(state: "RingState") -> None:
    from ringvet.consortium.status import summarize_progress
    from ringvet.consortium.status_warnings import describe_amendments

    for text in describe_amendments(summarize_progress(state)):
        print(f"Amendment {text}.")


def amend_charter(
    schema: Annotated[
        Path | None, typer.Option(help="The present schema with further columns or levels.")
    ] = None,
    assignments: Annotated[
        list[str] | None,
        typer.Option("--set", metavar="KEY=VALUE", help="Such as training.damping=0.5."),
    ] = None,
    dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Check and print the changes, but make none.")
    ] = False,
    replace: Annotated[
        bool, typer.Option("--replace", help="Replace the pending amendment.")
    ] = False,
    withdraw: Annotated[
        bool, typer.Option("--withdraw", help="Withdraw the pending amendment.")
    ] = False,
    timeout: Annotated[
        float, typer.Option(min=0, help="Seconds to wait for the open attempts to end.")
    ] = 60,
    config: ConfigOption = None,
) -> None:
    """Add columns or levels, or change settings, while the ring runs."""
    if withdraw == bool(schema or assignments):
        raise typer.BadParameter("pass --schema or --set, or else --withdraw")
    values = parse_assignments(assignments or [])

    from ringvet.consortium import amendments
    from ringvet.consortium.connection import fetch_state
    from ringvet.data.schema import load_schema

    member_config, target = load_member_config(config), load_schema(schema) if schema else None
    state = fetch_state(member_config)
    amendment = amendments.plan_amendment(state, target, values)
    lines = amendments.describe_amendment(state, amendment)
    if lines and not replace:
        amendments.require_no_other_amendment(state, amendment)
    if (withdraw or replace) and state.amendments.pending:
        print(f"withdraw amendment {state.amendments.latest_id}")
    elif withdraw:
        print("No amendment is pending.")
    if lines:
        print(*lines, _CONSENT_NOTES[amendment.consent], sep="\n")
    elif not withdraw:
        print("The ring already has this schema and these values.")
    if dry_run:
        print("This was a dry run, and nothing has changed.")
        return
    print_amendment_status(
        amendments.submit_amendment(member_config, state, amendment, timeout, replace or withdraw)
    )


def show_settings(
    schema_output: Annotated[
        Path | None, typer.Option(help="Write the present schema to this new file instead.")
    ] = None,
    config: ConfigOption = None,
) -> None:
    """Show the settings in force, whether each can be amended, and any pending amendment."""
    from ringvet.consortium.amendable_keys import KEY_RULES, list_values
    from ringvet.consortium.amendable_ranges import KEY_RANGES
    from ringvet.consortium.amendments import describe_amendment
    from ringvet.consortium.connection import fetch_state
    from ringvet.data.schema import save_schema
    from ringvet.data.schema_growth import collapse_schema
    from ringvet.settings import LearningSettings

    state = fetch_state(load_member_config(config))
    settings = LearningSettings.model_validate_json(state.settings)
    if schema_output:
        if schema_output.exists():
            raise RingvetError(f"{schema_output} exists. Delete it, or choose another name.")
        save_schema(collapse_schema(settings.data_schema), schema_output)
        return
    values = list_values(settings, state.rules) | {"rules.lap_count": state.lap_count}
    ranges = {key: f"{minimum:g} to {maximum:g}" for key, (minimum, maximum) in KEY_RANGES.items()}
    rows = [
        [key, str(value), ranges.get(key, ""), KEY_RULES[key].describe()]
        for key, value in values.items()
    ]
    print_table(["KEY", "VALUE", "RANGE", "AMENDMENT"], rows)
    print_amendment_status(state)
    if pending := state.amendments.pending:
        print(*describe_amendment(state, pending), sep="\n")


def give_consent(
    amendment_id: Annotated[
        int | None,
        typer.Option("--amendment", help="Fail unless this is the ring's latest amendment."),
    ] = None,
    dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Only show what awaits this bank's consent.")
    ] = False,
    yes: YesOption = False,
    config: ConfigOption = None,
) -> None:
    """Show the amendments that would make this bank reveal more, and consent to them."""
    from ringvet.bank import amendments
    from ringvet.cli.bank_rows import load_config
    from ringvet.consortium.connection import call_ring, fetch_state
    from ringvet.storage.files import refuse_root_in_foreign_directory

    bank = load_config(config)
    state, name = fetch_state(bank), bank.load_credentials().identity.name
    latest_id = state.amendments.latest_id
    if amendment_id not in (None, latest_id):
        raise RingvetError(f"the latest amendment is {latest_id}, not {amendment_id}")
    adopted = call_ring(bank, lambda client: amendments.fetch_bank_settings(bank, client, state))
    lines = amendments.describe_awaited_consent(adopted, state, name)
    pending = state.amendments.pending
    awaited_id = (
        latest_id if pending and pending.consent != "none" else state.amendments.revealing_id
    )
    if not lines and state.amendments.has_consented(name, awaited_id):
        print("Nothing awaits this bank's consent.")
        return
    subject = f"Amendment {latest_id} and earlier ones" if latest_id else "The charter's settings"
    print(f"{subject} ask this bank to accept:")
    print(*(f"  {line}" for line in lines or ["what it has already accepted"]), sep="\n")
    if (kind := amendments.get_proposed_settings(state).turn_kind) != adopted.settings.turn_kind:
        print(f"With {kind} turns, {TURN_KIND_DESCRIPTIONS[kind]}")
    if amendments.exposes_added_columns(adopted, state):
        print(_ADDED_COLUMN_WARNING)
    if dry_run:
        return
    refuse_root_in_foreign_directory(bank.state_directory)
    if not yes:
        typer.confirm("Consent?", abort=True)
    call_ring(bank, lambda client: amendments.give_consent(bank, client, state))
    location = "in the ledger" if latest_id else "stored"
    print(f"The consent is {location}. A running bank applies it by itself.")
