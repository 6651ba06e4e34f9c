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
    DryRunOption,
    JsonOption,
    ReasonOption,
    ValidityOption,
    YesOption,
    load_member_config,
    print_table,
    submit_action,
)

if TYPE_CHECKING:
    from ringvet.protocol.commands import AdmitMember, MemberStatus, RotateKey

app = typer.Typer(
    help="Admit, move, suspend, withdraw, remove and list members.", no_args_is_help=True
)

RequestArgument = Annotated[
    Path, typer.Argument(metavar="REQUEST", exists=True, help="The member's request.")
]
AuthorityOption = Annotated[
    Path | None,
    typer.Option(help="The authority's directory. Default: authority/ beside the kit."),
]
HealthTimeoutOption = Annotated[
    float, typer.Option("--timeout", min=0, help="Seconds to wait for healthy replicas.")
]


def enrol_member(
    action_type: "type[AdmitMember | RotateKey]",
    request_path: Path,
    config_path: Path | None,
    authority: Path | None,
    valid_days: int,
    is_move: bool = False,
) -> None:
    from ringvet.consortium import membership

    config, validity = load_member_config(config_path), timedelta(valid_days)
    enrolment = membership.enrol_member(
        config, authority, request_path, action_type, validity, is_move
    )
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
    if request.address and action_type.model_fields["type"].default == "admit_member":
        print(f"Once it runs: ringvet member promote {request.name}")


def change_replica(
    config_path: Path | None,
    authority_directory: Path | None,
    name: str,
    is_removal: bool,
    timeout_seconds: float,
) -> None:
    from ringvet.consortium import replica_changes
    from ringvet.consortium.authority import AUTHORITY_DIRECTORY, Authority

    config = load_member_config(config_path)
    authority = Authority.load(
        authority_directory or config.kit_directory.parent / AUTHORITY_DIRECTORY
    )
    replica_set = replica_changes.change_replica(
        config, authority, name, is_removal, timeout_seconds
    )
    print(f"{name!r} is {'removed' if is_removal else 'active'}.")
    if voter_names := replica_set.voter_names:
        print(f"The replicas are {', '.join(voter_names)}.")
        print(f"The ring runs with up to {(len(voter_names) - 1) // 2} of them down.")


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
    """Admit a new bank, replica, operator or auditor, and write its grant."""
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


@app.command("move")
def move_replica(
    request: RequestArgument,
    authority: AuthorityOption = None,
    valid_days: ValidityOption = DEFAULT_VALIDITY_DAYS,
    config: ConfigOption = None,
) -> None:
    """Replace a replica's keys, and tell every member the address in its request."""
    from ringvet.protocol.commands import RotateKey

    enrol_member(RotateKey, request, config, authority, valid_days, is_move=True)


@app.command("promote")
def promote_replica(
    name: str,
    timeout_seconds: HealthTimeoutOption = 30,
    authority: AuthorityOption = None,
    config: ConfigOption = None,
) -> None:
    """Let an admitted replica count in the quorum, once it has caught up."""
    change_replica(config, authority, name, False, timeout_seconds)


@app.command("suspend")
def suspend_member(name: str, config: ConfigOption = None) -> None:
    """Lock a member out until it is resumed."""
    set_status(config, name, "suspended")


@app.command("resume")
def resume_member(name: str, config: ConfigOption = None) -> None:
    """Let a suspended member back in."""
    set_status(config, name, "active")


@app.command("remove")
def remove_member(
    name: str,
    yes: YesOption = False,
    timeout_seconds: HealthTimeoutOption = 30,
    authority: AuthorityOption = None,
    config: ConfigOption = None,
) -> None:
    """Lock a member out permanently. A bank's accepted turns stay in the model."""
    from ringvet.consortium.replica_changes import is_replica

    if not yes:
        typer.confirm(f"Remove {name!r}? This is permanent, unlike `suspend`.", abort=True)
    if is_replica(load_member_config(config), name):
        change_replica(config, authority, name, True, timeout_seconds)
    else:
        set_status(config, name, "removed")


@app.command("withdraw")
def withdraw_banks(
    names: Annotated[list[str], typer.Argument(metavar="BANK...")],
    reason: ReasonOption = "",
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    config: ConfigOption = None,
) -> None:
    """Suspend banks and train the model again without them. The old release scores meanwhile."""
    from ringvet.protocol.commands import WithdrawBanks

    names = sorted(set(names))
    listing = ", ".join(names)
    if not (yes or dry_run):
        question = f"Take every turn of {listing} out of the model? This cannot be undone."
        typer.confirm(question, abort=True)
    confirmation = (
        f"The turns of {listing} are removed, and the later turns are trained again. The current "
        "release and the experts score until the next release, which `ringvet status` awaits."
    )
    submit_action(
        config, confirmation, WithdrawBanks, is_dry_run=dry_run, names=names, reason=reason
    )


@app.command("list")
def list_members(as_json: JsonOption = False, config: ConfigOption = None) -> None:
    """List every member with its role and status."""
    from ringvet.consortium.connection import fetch_state
    from ringvet.consortium.expiry import get_expiry
    from ringvet.protocol.voting import has_good_reputation

    state = fetch_state(load_member_config(config))
    members, joining_names = state.members.values(), state.replica_set.joining_names
    if as_json:
        print(json.dumps([member.model_dump(mode="json") for member in members], indent=2))
        return
    rows = [
        [
            member.identity.role,
            member.identity.name,
            ("joining" if member.identity.name in joining_names else member.status)
            + ("" if has_good_reputation(member.penalty) else ", votes often overruled"),
            member.identity.fingerprint[:16],
            f"{get_expiry(member.identity):%F}",
        ]
        for member in members
    ]
    print_table(["ROLE", "NAME", "STATUS", "CERTIFICATE", "EXPIRES"], rows)
