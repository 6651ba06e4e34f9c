"""`ringvet doctor`: check one member's installation."""

import json
from collections.abc import Iterator
from typing import TYPE_CHECKING

import typer

from ringvet.cli.member_options import ConfigOption, JsonOption, load_member_config

if TYPE_CHECKING:
    from ringvet.consortium.config import ClientConfig
    from ringvet.consortium.findings import DoctorFinding

LEVEL_COLORS = {"ok": "green", "warning": "yellow", "failed": "red"}


def iterate_findings(config: "ClientConfig") -> "Iterator[DoctorFinding]":
    from ringvet.consortium.config import BankConfig
    from ringvet.consortium.doctor import diagnose_member

    yield from diagnose_member(config)
    if isinstance(config, BankConfig):
        from ringvet.bank.doctor import (
            check_end_layer_backups,
            check_settled_rows,
            check_stored_rows,
        )

        yield from check_stored_rows(config)
        yield from check_settled_rows(config)
        yield from check_end_layer_backups(config)


def run_doctor(as_json: JsonOption = False, config: ConfigOption = None) -> None:
    """Check this member's kit, data and link to each replica. Exits with 1 if a check fails."""
    findings = []
    for finding in iterate_findings(load_member_config(config)):
        findings.append(finding)
        if not as_json:
            level = typer.style(f"{finding.level:7}", fg=LEVEL_COLORS[finding.level])
            cause = f" [{finding.cause}]" if finding.cause else ""
            typer.echo(f"{level}  {finding.subject}{cause}: {finding.message}")
    if as_json:
        print(json.dumps([finding.model_dump() for finding in findings], indent=2))
    if any(finding.level == "failed" for finding in findings):
        raise typer.Exit(1)
