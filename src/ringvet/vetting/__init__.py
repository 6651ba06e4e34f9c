"""Backdoor detection and repair, without I/O."""
