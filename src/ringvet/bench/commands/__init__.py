"""ringvet bench."""

import typer

from ringvet.bench.commands import (
    backbones,
    defence,
    faults,
    membership,
    publication,
    quality,
    speed,
    year,
)

app = typer.Typer(help="Reproduce the figures in the documentation.", no_args_is_help=True)
app.command("defence")(defence.measure_defence)
app.command("poisoned-files")(defence.measure_poisoned_files)
app.command("floor")(defence.measure_floor)
app.command("ring")(speed.measure_ring)
app.command("ring-report")(speed.report_ring)
app.command("codec")(speed.measure_codec)
app.command("variants")(speed.measure_variants)
app.command("backbones")(backbones.compare_backbones)
app.command("faults")(faults.run_faults)
app.command("year")(year.replay_year)
app.command("failover")(faults.measure_failover)
app.command("quality")(quality.measure_quality)
app.command("rollback")(quality.measure_rollback)
app.command("privacy")(quality.measure_privacy)
app.command("delta-privacy")(quality.measure_delta_privacy)
app.command("publication")(publication.measure_publication)
app.command("membership")(membership.measure_membership)
