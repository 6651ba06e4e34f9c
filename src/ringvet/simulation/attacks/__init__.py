"""Simulated malicious banks, which measure the vetting on synthetic data."""
