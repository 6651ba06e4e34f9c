"""The results of `ringvet doctor`."""

from typing import Literal, Self

from ringvet.protocol.document import Document


class DoctorFinding(Document):
    subject: str
    level: Literal["ok", "warning", "failed"]
    cause: str | None
    """A stable code for scripts, listed in docs/operations.md."""
    message: str

    @classmethod
    def succeed(cls, subject: str, message: str) -> Self:
        return cls(subject=subject, level="ok", cause=None, message=message)

    @classmethod
    def warn(cls, subject: str, cause: str, message: str) -> Self:
        return cls(subject=subject, level="warning", cause=cause, message=message)

    @classmethod
    def fail(cls, subject: str, cause: str, message: str) -> Self:
        return cls(subject=subject, level="failed", cause=cause, message=message)
