"""`ringvet bank sample-alerts`."""

from pathlib import Path
from typing import Annotated

import typer

from ringvet.cli.bank import load_model
from ringvet.cli.bank_rows import FilesArgument, load_config
from ringvet.cli.input_options import add_input_flags
from ringvet.cli.member_options import ConfigOption, list_member_inputs
from ringvet.data.options import InputOptions

app = typer.Typer()


@app.command("sample-alerts")
@add_input_flags
def sample_alerts(
    paths: FilesArgument,
    output: Annotated[Path, typer.Option(help="CSV file of ids, with an empty label column.")],
    config: ConfigOption = None,
    *,
    input_flags: InputOptions,
) -> None:
    """List the alerts to review among newly imported files. Their labels correct a flood."""
    from ringvet.protocol.identity import Role
    from ringvet.storage.outputs import validate_output_path

    validate_output_path(output, [*paths, *list_member_inputs(config, Role.BANK)])
    model, options = load_model(config, None, input_flags)
    from ringvet.serving.alert_labels import write_alert_sample

    summary = write_alert_sample(load_config(config), model, paths, options, output)
    print(
        f"Sampled {summary.sampled_count:,} alerts among {summary.window_row_count:,} rows, and "
        f"wrote the {summary.unlabelled_count:,} without a label to {output}. Label them from the "
        f"top, and run `ringvet bank import-labels {output}`."
    )
