"""`ringvet ledger export`: copy the ledger from the live cluster."""

from pathlib import Path
from typing import Annotated

import typer

from ringvet.cli.member_options import ConfigOption, list_member_inputs, load_member_config


def export_ledger(
    output: Annotated[Path, typer.Option(help="The file to write.")] = Path("ledger.jsonl"),
    start: Annotated[
        int, typer.Option(min=0, help="The first entry's index, to skip a lost segment.")
    ] = 0,
    stop: Annotated[
        int | None, typer.Option(min=1, help="The index before which the export ends.")
    ] = None,
    config: ConfigOption = None,
) -> None:
    """Download the ledger, for `ringvet ledger verify` and for archives."""
    from ringvet.consortium import audit
    from ringvet.consortium.connection import call_ring
    from ringvet.storage.outputs import LEDGER_PATTERN, validate_output_path

    validate_output_path(output, list_member_inputs(config), LEDGER_PATTERN)
    last = call_ring(
        load_member_config(config), lambda client: audit.export_ledger(client, output, start, stop)
    )
    count = last.index + 1 - start
    print(f"Wrote {count:,} entries to {output}. Head hash: {last.compute_hash()}")
