"""The base class of errors that the command line prints without a traceback."""


class RingvetError(Exception):
    """An expected failure whose message names the cause and, where one exists, the fix."""
