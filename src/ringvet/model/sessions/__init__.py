"""Both ends of one turn of U-shaped split training. No I/O: frames in, frames out, in order."""

# The first backward pass imports this and SymPy, which would delay a process's first turn.
import torch.fx.experimental.symbolic_shapes  # noqa: F401

from ringvet.model.sessions.backbone_trainer import BackboneTrainer
from ringvet.model.sessions.bank import BankSession
from ringvet.model.sessions.frames import InvalidFrameError
from ringvet.model.sessions.in_process import train_in_process
from ringvet.model.sessions.server import ServerSession

__all__ = [
    "BackboneTrainer",
    "BankSession",
    "InvalidFrameError",
    "ServerSession",
    "train_in_process",
]
