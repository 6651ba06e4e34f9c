"""Fixtures and helpers that test_stored_deployment.py shares with other tests."""

import subprocess

from tests.support.commands import RINGVET


def start_member(stack, role, directory):
    log_file = stack.enter_context((directory / "log.jsonl").open("w"))
    process = subprocess.Popen([RINGVET, role, "run"], cwd=directory, stderr=log_file)
    stack.enter_context(process)
    stack.callback(process.kill)
