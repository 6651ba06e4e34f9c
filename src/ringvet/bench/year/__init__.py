"""Replays a year of daily files on real processes, with faults and without an operator."""
