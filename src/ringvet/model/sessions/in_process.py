"""Both ends of a turn joined in memory."""

from collections import deque
from collections.abc import Iterator

from ringvet.model.sessions.bank import BankSession
from ringvet.model.sessions.server import ServerSession


def train_in_process(bank_session: BankSession, server_session: ServerSession) -> None:
    """Run a whole turn. The result equals that of the same sessions on any network."""
    for _ in iterate_training_steps(bank_session, server_session):
        pass


def iterate_training_steps(
    bank_session: BankSession, server_session: ServerSession
) -> Iterator[int]:
    """Run a whole turn, and yield the index of each step that server_session completes."""
    frames = deque(bank_session.start())
    while frames:
        step = server_session.completed_step_count
        for reply in list(server_session.compute_replies(frames.popleft())):
            frames.extend(bank_session.handle_frame(reply))
        yield from range(step, server_session.completed_step_count)
