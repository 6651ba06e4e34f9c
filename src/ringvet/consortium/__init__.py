"""Enrolment, kits and configuration files."""
