"""ringvet bench."""

import typer

from ringvet.cli.bench import defence

app = typer.Typer(help="Reproduce the figures in the documentation.", no_args_is_help=True)
app.command("defence")(defence.measure_defence)
