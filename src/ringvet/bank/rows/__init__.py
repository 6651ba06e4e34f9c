"""A bank's stored rows and their checks."""
