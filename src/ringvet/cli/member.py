"""`ringvet member`: change the membership while the ring runs."""

import json
import shlex
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from ringvet.cli.member_options import (
    DEFAULT_VALIDITY_DAYS,
    ConfigOption,
    JsonOption,
    ValidityOption,
    YesOption,
    load_member_config,
    print_table,
    submit_action,
)

if TYPE_CHECKING:
    from ringvet.protocol.commands import AdmitMember, MemberStatus, RotateKey

app = typer.Typer(help="Admit, suspend, remove and list members.", no_args_is_help=True)

RequestArgument = Annotated[
    Path, typer.Argument(metavar="REQUEST", exists=True, help="The member's request.")
]
AuthorityOption = Annotated[
    Path | None,
    typer.Option(help="The authority's directory. Default: authority/ beside the kit."),
]


def enrol_member(
    action_type: "type[AdmitMember | RotateKey]",
    request_path: Path,
    config_path: Path | None,
    authority: Path | None,
    valid_days: int,
) -> None:
    from ringvet.consortium import membership

    config, validity = load_member_config(config_path), timedelta(valid_days)
    enrolment = membership.enrol_member(config, authority, request_path, action_type, validity)
    request = enrolment.request
    member = f"{request.role} {request.name!r}"
    if enrolment.unsent_reason:
        print(
            f"The ledger takes the new certificate of {member} when the member connects with it: "
            f"{enrolment.unsent_reason}. If the member is then refused, repeat this command."
        )
    else:
        print(f"The ledger holds the new keys of {member}.")
    print(f"Request fingerprint: {request.compute_fingerprint()}")
    print(f"Send {shlex.quote(str(enrolment.grant_path))} to the member.")


def set_status(config: Path | None, name: str, status: "MemberStatus") -> None:
    from ringvet.protocol.commands import SetMemberStatus

    submit_action(config, f"{name!r} is {status}.", SetMemberStatus, name=name, status=status)


@app.command("admit")
def admit_member(
    request: RequestArgument,
    authority: AuthorityOption = None,
    valid_days: ValidityOption = DEFAULT_VALIDITY_DAYS,
    config: ConfigOption = None,
) -> None:
    """Admit a new bank, operator or auditor, and write its grant."""
    from ringvet.protocol.commands import AdmitMember

    enrol_member(AdmitMember, request, config, authority, valid_days)


@app.command("rotate")
def rotate_key(
    request: RequestArgument,
    authority: AuthorityOption = None,
    valid_days: ValidityOption = DEFAULT_VALIDITY_DAYS,
    config: ConfigOption = None,
) -> None:
    """Replace a member's keys, and write its grant. Also works after they have expired."""
    from ringvet.protocol.commands import RotateKey

    enrol_member(RotateKey, request, config, authority, valid_days)


@app.command("suspend")
def suspend_member(name: str, config: ConfigOption = None) -> None:
    """Lock a member out until it is resumed."""
    set_status(config, name, "suspended")


@app.command("resume")
def resume_member(name: str, config: ConfigOption = None) -> None:
    """Let a suspended member back in."""
    set_status(config, name, "active")


@app.command("remove")
def remove_member(name: str, yes: YesOption = False, config: ConfigOption = None) -> None:
    """Lock a member out permanently. Its accepted turns stay in the model."""
    if not yes:
        typer.confirm(f"Remove {name!r}? This is permanent, unlike `suspend`.", abort=True)
    set_status(config, name, "removed")


@app.command("list")
def list_members(as_json: JsonOption = False, config: ConfigOption = None) -> None:
    """List every member with its role and status."""
    from ringvet.consortium.connection import fetch_state
    from ringvet.consortium.expiry import get_expiry
    from ringvet.protocol.voting import has_standing

    members = fetch_state(load_member_config(config)).members.values()
    if as_json:
        print(json.dumps([member.model_dump(mode="json") for member in members], indent=2))
        return
    rows = [
        [
            member.identity.role,
            member.identity.name,
            member.status + ("" if has_standing(member.penalty) else ", votes often overruled"),
            member.identity.fingerprint[:16],
            f"{get_expiry(member.identity):%F}",
        ]
        for member in members
    ]
    print_table(["ROLE", "NAME", "STATUS", "CERTIFICATE", "EXPIRES"], rows)
