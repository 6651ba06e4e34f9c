"""The tasks of the leading replica."""
