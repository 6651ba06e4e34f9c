"""Split learning around a ring of banks, with every update vetted for backdoors.

docs/api.md describes the names below. Each is imported when it is first used.
"""

from importlib import import_module
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from ringvet.data.errors import CellError, DataError
    from ringvet.errors import RingvetError
    from ringvet.serving.following.scorer import FollowingScorer
    from ringvet.serving.following.switch import NoModelError
    from ringvet.serving.scorer import Reason, Scorer, ScoreResult

__all__ = [
    "CellError",
    "DataError",
    "FollowingScorer",
    "NoModelError",
    "Reason",
    "RingvetError",
    "ScoreResult",
    "Scorer",
]

_MODULES = {
    "CellError": "data.errors",
    "DataError": "data.errors",
    "FollowingScorer": "serving.following.scorer",
    "NoModelError": "serving.following.switch",
    "RingvetError": "errors",
}

if not TYPE_CHECKING:  # A type checker would accept any attribute of a module with __getattr__.

    def __getattr__(name: str) -> object:
        if name not in __all__:
            raise AttributeError(f"module 'ringvet' has no attribute '{name}'")
        return getattr(import_module(f"ringvet.{_MODULES.get(name, 'serving.scorer')}"), name)
