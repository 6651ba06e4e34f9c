"""`ringvet ledger export`: copy the ledger from the live cluster."""

from pathlib import Path
from typing import Annotated

import typer

from ringvet.cli.member_options import ConfigOption, list_member_inputs, load_member_config


def export_ledger(
    output: Annotated[Path, typer.Option(help="The file to write.")] = Path("ledger.jsonl"),
    config: ConfigOption = None,
) -> None:
    """Download the whole ledger, for `ringvet ledger verify` and for archives."""
    from ringvet.consortium import audit
    from ringvet.consortium.connection import call_ring
    from ringvet.storage.outputs import LEDGER_PATTERN, validate_output_path

    validate_output_path(output, list_member_inputs(config), LEDGER_PATTERN)
    state = call_ring(
        load_member_config(config), lambda client: audit.export_ledger(client, output)
    )
    print(f"Wrote {state.length:,} entries to {output}. Head hash: {state.head_hash}")
