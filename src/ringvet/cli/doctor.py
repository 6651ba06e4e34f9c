"""`ringvet doctor`: check one member's installation."""

import json

import typer

from ringvet.cli.member_options import ConfigOption, JsonOption, load_member_config

LEVEL_COLORS = {"ok": "green", "warning": "yellow", "failed": "red"}


def run_doctor(as_json: JsonOption = False, config: ConfigOption = None) -> None:
    """Check this member's kit, data and link to each replica. Exits with 1 if a check fails."""
    from ringvet.consortium.doctor import diagnose_member

    findings = []
    for finding in diagnose_member(load_member_config(config)):
        findings.append(finding)
        if not as_json:
            level = typer.style(f"{finding.level:7}", fg=LEVEL_COLORS[finding.level])
            cause = f" [{finding.cause}]" if finding.cause else ""
            typer.echo(f"{level}  {finding.subject}{cause}: {finding.message}")
    if as_json:
        print(json.dumps([finding.model_dump() for finding in findings], indent=2))
    if any(finding.level == "failed" for finding in findings):
        raise typer.Exit(1)
