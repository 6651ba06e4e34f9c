"""Named steps at which a fault test can crash, pause or fail the process."""

from collections.abc import Callable

FailpointHook = Callable[[str], None]

_hook: FailpointHook | None = None


def set_failpoint_hook(hook: FailpointHook | None) -> None:
    """Call hook with the name of every failpoint that this process reaches. None removes it."""
    global _hook
    _hook = hook


def reach_failpoint(name: str) -> None:
    """Do nothing unless a hook is installed."""
    if _hook is not None:
        _hook(name)
