"""`ringvet expert`: what became of each bank's expert."""

import json
from typing import TYPE_CHECKING

import typer

from ringvet.cli.member_options import ConfigOption, JsonOption, load_member_config, print_table

if TYPE_CHECKING:
    from ringvet.protocol.experts.listing import ExpertRow

app = typer.Typer(help="List the banks' experts.", no_args_is_help=True)


def format_row(row: "ExpertRow") -> list[str]:
    digests = [(digest or "-")[:12] for digest in (row.accepted_digest, row.release_digest)]
    return [row.bank, str(row.generation), *digests, row.status, row.reason]


@app.command("list")
def list_experts(as_json: JsonOption = False, config: ConfigOption = None) -> None:
    """List each bank's latest submission, its accepted expert, and the one in the release."""
    from ringvet.consortium.connection import fetch_state
    from ringvet.protocol.experts.listing import list_expert_rows

    rows = list_expert_rows(fetch_state(load_member_config(config)))
    if as_json:
        print(json.dumps([row.model_dump() for row in rows], indent=2))
    else:
        headers = ["BANK", "GENERATION", "ACCEPTED", "IN RELEASE", "STATUS", "REASON"]
        print_table(headers, list(map(format_row, rows)))
