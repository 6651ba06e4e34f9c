"""Assembles a bank's model from a release, the experts and its own layers."""
