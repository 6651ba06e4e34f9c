"""`ringvet enrol`: a member's side of joining and of key rotation."""

import shlex
from pathlib import Path
from typing import Annotated, Literal

import typer

from ringvet.cli.turn_kinds import TURN_KIND_DESCRIPTIONS

app = typer.Typer(help="Join a consortium, or renew this member's keys.", no_args_is_help=True)

DirectoryOption = Annotated[
    Path, typer.Option("--directory", "-C", help="The member's directory. Created if missing.")
]


@app.command("request")
def create_request(
    role: Annotated[Literal["bank", "replica", "operator", "auditor"], typer.Argument()],
    name: Annotated[str, typer.Argument(help="The member's name in the ledger.")],
    address: Annotated[
        str | None, typer.Option(metavar="HOST:PORT", help="Where others reach this replica.")
    ] = None,
    directory: DirectoryOption = Path(),
) -> None:
    """Generate new private keys, and a signing request to send to the operator."""
    from ringvet.consortium.enrolment import write_request
    from ringvet.protocol.identity import Role

    request, path = write_request(directory, name, Role(role), address)
    print(f"Send {shlex.quote(str(path))} to the operator. It holds public keys only.")
    print(f"Request fingerprint: {request.compute_fingerprint()}")


@app.command("install")
def install_grant(
    grant_path: Annotated[
        Path, typer.Argument(metavar="GRANT", exists=True, help="The operator's answer.")
    ],
    data: Annotated[
        Path | None,
        typer.Option(exists=True, help="A bank's CSV file, Parquet file or Parquet directory."),
    ] = None,
    root_fingerprint: Annotated[
        str | None, typer.Option(help="Refuse a grant from any other root certificate.")
    ] = None,
    directory: DirectoryOption = Path(),
) -> None:
    """Install the operator's grant, and write this member's configuration file."""
    from ringvet.consortium import documents, enrolment, kits
    from ringvet.protocol.identity import Role, compute_fingerprint, read_announced_address

    grant = documents.load_document(documents.Grant, grant_path)
    installation = enrolment.install_grant(directory, grant, data, root_fingerprint)
    role, name = installation.identity.role, installation.identity.name
    print(f"Installed the certificate of {role} {name!r}. Settings: {installation.config_path}")
    print(f"Root fingerprint: {compute_fingerprint(grant.root_certificate)}")
    turn_kind = kits.load_settings(installation.kit_directory).turn_kind
    print(f"The charter has {turn_kind} turns: {TURN_KIND_DESCRIPTIONS[turn_kind]}")
    if role is Role.BANK:
        print("`ringvet bank consent --dry-run` shows what amendments have changed since.")
    if installation.is_rotation and (address := read_announced_address(grant.certificate)):
        print(f"Members reach this replica at {address}.")
        print("Check bind_address, etcd_peer_bind_address and etcd_client_bind_address.")
    if installation.has_later_request:
        print("Warning: this grant answers an earlier request. The latest one is still pending.")
    if role not in (Role.BANK, Role.REPLICA):
        print("Next: ringvet status")
    elif installation.is_rotation:
        print(f"Next: restart `ringvet {role} run`, which still uses the old key")
    else:
        print(f"Next: ringvet {role} run")
