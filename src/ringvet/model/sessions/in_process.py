"""Both ends of a turn joined in memory."""

from collections import deque

from ringvet.model.sessions.bank import BankSession
from ringvet.model.sessions.server import ServerSession


def train_in_process(bank_session: BankSession, server_session: ServerSession) -> None:
    """Run a whole turn. The result equals that of the same sessions on any network."""
    frames = deque(bank_session.start())
    while frames:
        for reply in server_session.handle_frame(frames.popleft()):
            frames.extend(bank_session.handle_frame(reply))
