"""Which exceptions of its event loop a command logs."""

from unittest.mock import Mock

import pytest

from ringvet.consortium.connection import _handle_loop_exception

POLLER_MESSAGE = "Exception in callback PollerCompletionQueue._handle_events(<loop>)()"


@pytest.mark.parametrize(
    ("message", "error_text", "is_logged"),
    [
        (POLLER_MESSAGE, "Event loop is closed", False),
        (POLLER_MESSAGE, "another error", True),
        ("Task exception was never retrieved", "Event loop is closed", True),
    ],
)
def test_only_grpc_completions_for_a_closed_loop_are_not_logged(message, error_text, is_logged):
    loop = Mock()

    _handle_loop_exception(loop, {"message": message, "exception": RuntimeError(error_text)})

    assert loop.default_exception_handler.called is is_logged
