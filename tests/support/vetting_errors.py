"""Fixtures and helpers that test_vetting_errors.py shares with other tests."""

from ringvet.simulation.attacks.in_process_run import run_in_process
from ringvet.simulation.attacks.outcomes import summarize_turns


def run_ring(plan):
    run = run_in_process(plan, None)
    return summarize_turns(run.entries, run.state, plan.scenario)
